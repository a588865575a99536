package io.bulkhead.lab.evidence;

import io.bulkhead.model.RequestSplitter;
import java.util.ArrayList;
import java.util.Comparator;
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
        List<PacketRecord> packets) {
    /** Returns this evidence with a request for each of a stream's {@code destinations}, as the other files name them. */
    public Evidence splitRequests() {
        RequestSplitter splitter = new RequestSplitter();
        List<RequestRecord> parts = new ArrayList<>();
        for (RequestRecord request : requests.stream()
                .sorted(Comparator.comparingLong(RequestRecord::sentUs))
                .toList()) {
            splitter.splitRequest(request.flowId(), request.flow())
                    .forEach(part -> parts.add(new RequestRecord(
                            part.flowId(), part.spec(), request.sentUs(), request.ackedUs(), request.revision())));
        }
        return new Evidence(scenario, endUs, events, parts, states, paths, packets);
    }
}
