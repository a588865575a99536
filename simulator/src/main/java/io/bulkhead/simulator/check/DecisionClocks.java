package io.bulkhead.simulator.check;

import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.SwitchNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Measures the time in which a decision could travel to a domain's switches: every group on its way was healthy, and every switch connected. */
final class DecisionClocks {
    /** The way of a decision that a domain makes itself, or that a group above it makes. */
    record Channel(String domainId, boolean isFromParent) {}

    private final Fabric fabric;
    private final Cluster cluster;
    private final Map<Channel, Long> timesNs = new HashMap<>();

    DecisionClocks(Fabric fabric, Cluster cluster) {
        this.fabric = fabric;
        this.cluster = cluster;
    }

    void advanceClocks(long durationNs) {
        Set<String> impairedIds = new HashSet<>();
        for (SwitchNode node : fabric.getSwitches()) {
            if (!node.isControllable()) {
                impairedIds.add(node.getDomain());
            }
        }
        boolean areParentsHealthy = cluster.areParentsHealthy();
        for (Group group : cluster.getGroups()) {
            if (group.isHealthy() && !impairedIds.contains(group.getId())) {
                timesNs.merge(new Channel(group.getId(), false), durationNs, Long::sum);
                timesNs.merge(new Channel(group.getId(), true), areParentsHealthy ? durationNs : 0, Long::sum);
            }
        }
    }

    long getTimeNs(Channel channel) {
        return timesNs.getOrDefault(channel, 0L);
    }

    /** Returns whether a report of a failure would reach a group that decides. */
    boolean canReceiveReport(Channel channel) {
        return channel.isFromParent()
                ? cluster.hasReachableAncestor(channel.domainId())
                : cluster.getGroup(channel.domainId()).hasReachableLeader();
    }
}
