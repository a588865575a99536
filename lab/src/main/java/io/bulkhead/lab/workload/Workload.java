package io.bulkhead.lab.workload;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.network.Network;
import java.util.List;

/** A network and the flows that are loaded before time 0, in file order. */
public record Workload(Network network, List<FlowSpec> flows) {
    /** Returns the flows as the evidence names them: one for each of a stream's {@code destinations}. */
    public static List<FlowSpec> splitFlows(List<FlowSpec> requests) {
        return requests.stream()
                .flatMap(request -> Receivers.listFlows(request).stream())
                .toList();
    }

    public Workload {
        flows = List.copyOf(flows);
    }
}
