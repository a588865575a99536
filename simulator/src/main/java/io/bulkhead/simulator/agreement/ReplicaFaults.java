package io.bulkhead.simulator.agreement;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;

import io.bulkhead.agreement.Quorums;
import io.bulkhead.simulator.runtime.Host;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;

/** Crashes, pauses and partitions of any number of replicas. At most one disk at a time is old or empty. */
public final class ReplicaFaults {
    private final ReplicaGroup group;
    private final Scheduler scheduler;
    private final boolean[] isFaulty = new boolean[Quorums.REPLICA_COUNT];
    private int activeCount;

    public ReplicaFaults(ReplicaGroup group) {
        this.group = group;
        scheduler = group.getScheduler();
    }

    public boolean isActive() {
        return activeCount > 0;
    }

    /** Hits the leader, another replica, or several, for about {@code durationNs}. */
    public void injectFault(long durationNs) {
        if (scheduler.drawChance(0.2)) {
            group.copyDisks();
        }
        int leader = group.getLeader();
        int first = leader >= 0 && scheduler.drawChance(0.5)
                ? leader
                : scheduler.getRandom().nextInt(Quorums.REPLICA_COUNT);
        int kind = scheduler.getRandom().nextInt(8);
        int count = scheduler.drawElement(List.of(1, 1, 1, 2, Quorums.REPLICA_COUNT));
        for (int offset = 0; offset < count; offset++) {
            int index = (first + offset) % Quorums.REPLICA_COUNT;
            if (!isFaulty[index]) {
                startFault(index, kind, scheduler.getRandom().nextLong(durationNs / 2, durationNs));
            }
        }
    }

    private void startFault(int index, int kind, long durationNs) {
        Host host = group.getProcesses().get(index).getHost();
        ReplicaGroup.DiskFault disk = group.hasRecovered()
                ? scheduler.drawElement(List.of(ReplicaGroup.DiskFault.values()))
                : ReplicaGroup.DiskFault.KEPT;
        switch (kind) {
            case 0 ->
                scheduleFault(index, "pause", durationNs, () -> host.setPaused(true), () -> host.setPaused(false));
            case 1 ->
                scheduleFault(
                        index, "isolate", durationNs, () -> host.setIsolated(true), () -> host.setIsolated(false));
            case 2 -> scheduleFault(index, "reset the connections of", 0, host::closeConnections, () -> {});
            case 3, 4, 5 ->
                scheduleFault(
                        index, "cut some links of", durationNs, () -> cutLinks(index, 0.7), () -> cutLinks(index, 0));
            default -> scheduleFault(index, "kill", durationNs, host::kill, () -> group.restartReplica(index, disk));
        }
    }

    /** Cuts each direction to an honest peer with {@code probability}. The liar keeps its links, to play each side. */
    private void cutLinks(int index, double probability) {
        for (int peer = 0; peer < Quorums.REPLICA_COUNT; peer++) {
            boolean isHonest = peer != group.getLiarIndex();
            group.setDropping(index, peer, isHonest && scheduler.drawChance(probability));
            group.setDropping(peer, index, isHonest && scheduler.drawChance(probability));
        }
    }

    private void scheduleFault(int index, String name, long durationNs, Runnable start, Runnable end) {
        scheduler.trace(
                () -> "%s %s for %d ms".formatted(name, group.getProcesses().get(index), durationNs / MILLISECOND_NS));
        isFaulty[index] = true;
        activeCount++;
        start.run();
        scheduler.schedule(durationNs, () -> {
            end.run();
            isFaulty[index] = false;
            activeCount--;
        });
    }
}
