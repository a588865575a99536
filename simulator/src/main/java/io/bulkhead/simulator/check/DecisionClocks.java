package io.bulkhead.simulator.check;

import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Measures the time in which a decision could travel to a domain's switches: every group on its way was healthy, and every switch connected. */
final class DecisionClocks {
    /** The way of a decision that a domain makes itself, or that a group above it makes. */
    record Channel(String domainId, boolean isFromParent) {}

    static final long TICK_NS = 20 * Scheduler.MILLISECOND_NS;

    private final Fabric fabric;
    private final Cluster cluster;

    /** The times of the ticks at which each channel was free of faults. */
    private final Map<Channel, LongList> tickTimesNs = new HashMap<>();

    DecisionClocks(Fabric fabric, Cluster cluster) {
        this.fabric = fabric;
        this.cluster = cluster;
    }

    void advanceClocks(long nowNs) {
        Set<String> impairedIds = new HashSet<>();
        for (SwitchNode node : fabric.getSwitches()) {
            if (!node.isControllable()) {
                impairedIds.add(node.getDomain());
            }
        }
        boolean areParentsHealthy = cluster.areParentsHealthy();
        for (Group group : cluster.getGroups()) {
            if (group.isHealthy() && !impairedIds.contains(group.getId())) {
                getTickTimesNs(new Channel(group.getId(), false)).add(nowNs);
                if (areParentsHealthy) {
                    getTickTimesNs(new Channel(group.getId(), true)).add(nowNs);
                }
            }
        }
    }

    private LongList getTickTimesNs(Channel channel) {
        return tickTimesNs.computeIfAbsent(channel, unused -> new LongArrayList());
    }

    long getTimeNs(Channel channel) {
        return getTickTimesNs(channel).size() * TICK_NS;
    }

    /** Returns the scheduler's time at which the channel's clock showed {@code durationNs} less than now. */
    long findEarlierTimeNs(Channel channel, long durationNs) {
        LongList timesNs = getTickTimesNs(channel);
        long index = timesNs.size() - durationNs / TICK_NS;
        return index < 0 ? 0 : timesNs.getLong((int) index);
    }

    /** Returns whether a report of a failure would reach a group that decides. */
    boolean canReceiveReport(Channel channel) {
        return channel.isFromParent()
                ? cluster.hasReachableAncestor(channel.domainId())
                : cluster.getGroup(channel.domainId()).hasReachableLeader();
    }
}
