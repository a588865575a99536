package io.bulkhead.lab.workload;

import io.bulkhead.model.FlowSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Selects the flows that send 20 packets a second instead of one. */
public final class TrafficSample {
    /** Twenty minimal frames a second, with three labels, are 11.5 kbit/s. */
    public static final int MIN_BANDWIDTH_KBPS = 16;

    private static final int DRAWN_FLOW_COUNT = 1000;
    private static final int MIN_STEADY_FLOW_COUNT = 600;
    private static final long SEED = 1;

    private TrafficSample() {}

    /** The packets of all receivers of a stream pass one meter. */
    public static boolean hasBandwidth(FlowSpec flow) {
        return flow.getBandwidthKbps() >= MIN_BANDWIDTH_KBPS * Math.max(1, flow.getDestinationsCount());
    }

    /** Draws from the flows that have the bandwidth in every revision, and then adds installed flows that never change. */
    public static Set<String> selectFlowIds(List<FlowSpec> flows, List<Change> changes, Set<String> installedIds) {
        Set<String> slowIds = Stream.concat(
                        flows.stream(), changes.stream().map(Change::flow).filter(Objects::nonNull))
                .filter(flow -> !hasBandwidth(flow))
                .map(FlowSpec::getId)
                .collect(Collectors.toSet());
        List<String> candidateIds =
                new ArrayList<>(flows.stream().map(FlowSpec::getId).toList());
        candidateIds.removeAll(slowIds);
        Collections.shuffle(candidateIds, new Random(SEED));
        Set<String> changedIds = changes.stream().map(Change::flowId).collect(Collectors.toSet());
        Stream<String> steadyIds =
                candidateIds.stream().filter(id -> installedIds.contains(id) && !changedIds.contains(id));
        return Stream.concat(candidateIds.stream().limit(DRAWN_FLOW_COUNT), steadyIds.limit(MIN_STEADY_FLOW_COUNT))
                .collect(Collectors.toSet());
    }
}
