package io.bulkhead.lab.evidence;

import java.util.List;

/**
 * The contents of the five evidence files, each in file order, which need not be time order.
 *
 * @param events without the {@code end} line, whose fields are {@code scenario} and {@code endUs}
 */
public record Evidence(
        String scenario,
        long endUs,
        List<EventRecord> events,
        List<RequestRecord> requests,
        List<StateRecord> states,
        List<PathRecord> paths,
        List<PacketRecord> packets) {}
