package io.bulkhead.simulator.check;

import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.SwitchNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Measures, for each domain, the time in which it could act: it had one running leader that reached all its switches. */
final class DomainClocks {
    private final Fabric fabric;
    private final Cluster cluster;
    private final Map<String, Long> timesNs = new HashMap<>();

    DomainClocks(Fabric fabric, Cluster cluster) {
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
        for (Group group : cluster.getGroups()) {
            if (group.isHealthy() && !impairedIds.contains(group.getId())) {
                timesNs.merge(group.getId(), durationNs, Long::sum);
            }
        }
    }

    long getTimeNs(String domainId) {
        return timesNs.getOrDefault(domainId, 0L);
    }

    /** Returns whether a report of a failure would reach the domain's leader now. */
    boolean canReceiveReport(String domainId) {
        return cluster.getGroup(domainId).hasReachableLeader();
    }
}
