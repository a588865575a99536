package io.bulkhead.lab.workload;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import java.util.List;

/** A network and the flows that are loaded before time 0, in file order. */
public record Workload(Network network, List<FlowSpec> flows) {
    public Workload {
        flows = List.copyOf(flows);
    }
}
