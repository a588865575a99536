package io.bulkhead.openflow.pipeline;

import io.bulkhead.openflow.DataPlane.FlowMatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The flows of each stream that enters at one switch. Their order depends on no leader's history, so a takeover rewrites nothing. */
final class StreamReceivers {
    private final Map<FlowMatch, SortedMap<Long, FlowIngress>> flowsByStream = new HashMap<>();

    /** Returns all flows of the stream of {@code flow}. */
    List<FlowIngress> putFlow(FlowIngress flow) {
        SortedMap<Long, FlowIngress> flows =
                flowsByStream.computeIfAbsent(flow.match().withReceiver(0), unused -> new TreeMap<>());
        flows.put(flow.match().getReceiver(), flow);
        return List.copyOf(flows.values());
    }

    /** Returns the other flows of the stream of {@code match}, if it is one. */
    List<FlowIngress> removeFlow(FlowMatch match) {
        SortedMap<Long, FlowIngress> flows = match.packets() == null ? null : flowsByStream.get(match.withReceiver(0));
        if (flows == null) {
            return List.of();
        }
        flows.remove(match.getReceiver());
        if (flows.isEmpty()) {
            flowsByStream.remove(match.withReceiver(0));
        }
        return List.copyOf(flows.values());
    }
}
