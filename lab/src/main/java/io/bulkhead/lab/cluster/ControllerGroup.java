package io.bulkhead.lab.cluster;

import io.bulkhead.deployment.ControllerStatus;
import io.bulkhead.lab.process.ProcessGroup.Signal;
import io.bulkhead.lab.proxy.ControlProxy;
import io.bulkhead.lab.workload.Action.Disk;
import io.bulkhead.lab.workload.Action.Failure;
import io.bulkhead.lab.workload.Action.Peers;
import io.bulkhead.lab.workload.Action.ReplicaSelector;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The replicas of one controller group, and the failures that are in effect on them. Thread-safe. */
public final class ControllerGroup {
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private record ActiveFailure(Layout.Replica replica, Failure failure) {}

    private final String name;
    private final List<Layout.Replica> replicas;
    private final Machines machines;
    private final ControlProxy proxy;
    private final Set<ActiveFailure> activeFailures = new HashSet<>();

    ControllerGroup(String name, List<Layout.Replica> replicas, Machines machines, ControlProxy proxy) {
        this.name = name;
        this.replicas = replicas;
        this.machines = machines;
        this.proxy = proxy;
    }

    /** Returns the selected replicas. A leader or follower is one without a failure, so this may await an election. */
    public List<Layout.Replica> selectReplicas(ReplicaSelector selector) throws IOException, InterruptedException {
        if (selector == ReplicaSelector.ALL) {
            return replicas;
        }
        List<Layout.Replica> healthy = listHealthyReplicas();
        if (2 * healthy.size() <= replicas.size()) {
            throw new IOException("group " + name + " has no leader: a majority of its replicas has failed");
        }
        Layout.Replica leader = awaitLeader(healthy);
        return selector == ReplicaSelector.LEADER
                ? List.of(leader)
                : healthy.stream()
                        .filter(replica -> !replica.equals(leader))
                        .limit(1)
                        .toList();
    }

    /** Copies each replica's disk for {@link Disk#OLD}, one at a time so that the group keeps a majority. */
    public synchronized void saveDisks() throws IOException, InterruptedException {
        for (Layout.Replica replica : replicas) {
            machines.commandReplicas(List.of(replica), ShareCommand.SaveDisks::new);
        }
    }

    List<Layout.Replica> listReplicas() {
        return replicas;
    }

    /** Returns whether every replica has caught up, and one of them leads. */
    boolean isReady() {
        List<ControllerStatus> statuses = replicas.stream()
                .flatMap(replica -> MonitoringClient.findStatus(replica).stream())
                .filter(ControllerStatus::ready)
                .toList();
        return statuses.size() == replicas.size() && statuses.stream().anyMatch(ControllerStatus::leader);
    }

    synchronized List<Layout.Replica> listHealthyReplicas() {
        return replicas.stream()
                .filter(replica -> activeFailures.stream()
                        .noneMatch(active -> active.replica().equals(replica)))
                .toList();
    }

    synchronized void applyFailure(List<Layout.Replica> targets, Failure failure, @Nullable Peers from)
            throws IOException, InterruptedException {
        switch (failure) {
            case KILL -> machines.commandReplicas(targets, ShareCommand.Kill::new);
            case PAUSE -> sendSignal(targets, Signal.STOP);
            case ISOLATE -> proxy.isolate(getIsolationKeys(targets, from));
        }
        targets.forEach(replica -> activeFailures.add(new ActiveFailure(replica, failure)));
    }

    /** Undoes {@code failure}, and returns the replicas that had it. */
    synchronized List<Layout.Replica> undoFailure(Failure failure, Disk disk) throws IOException, InterruptedException {
        List<Layout.Replica> targets = replicas.stream()
                .filter(replica -> activeFailures.contains(new ActiveFailure(replica, failure)))
                .toList();
        switch (failure) {
            case KILL -> restartReplicas(targets, disk);
            case PAUSE -> sendSignal(targets, Signal.CONT);
            case ISOLATE -> {
                proxy.reconnect(getIsolationKeys(targets, null));
                for (Peers from : Peers.values()) {
                    proxy.reconnect(getIsolationKeys(targets, from));
                }
            }
        }
        activeFailures.removeIf(active -> active.failure() == failure);
        return targets;
    }

    static List<String> getNames(List<Layout.Replica> replicas) {
        return replicas.stream().map(Layout.Replica::name).toList();
    }

    private static List<String> getIsolationKeys(List<Layout.Replica> replicas, @Nullable Peers from) {
        return replicas.stream()
                .map(replica -> Layout.getIsolationKey(replica.name(), from))
                .toList();
    }

    private void restartReplicas(List<Layout.Replica> targets, Disk disk) throws IOException, InterruptedException {
        machines.commandReplicas(targets, names -> new ShareCommand.Restart(names, disk));
        targets.forEach(replica -> activeFailures.remove(new ActiveFailure(replica, Failure.PAUSE)));
    }

    private void sendSignal(List<Layout.Replica> targets, Signal signal) throws IOException, InterruptedException {
        machines.commandReplicas(targets, names -> new ShareCommand.SendSignal(names, signal));
    }

    private Layout.Replica awaitLeader(List<Layout.Replica> candidates) throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        while (System.nanoTime() - startNs < ELECTION_TIMEOUT.toNanos()) {
            Optional<ControllerStatus> leader = candidates.stream()
                    .flatMap(replica -> MonitoringClient.findStatus(replica).stream())
                    .filter(ControllerStatus::leader)
                    .max(Comparator.comparingLong(ControllerStatus::term));
            if (leader.isPresent()) {
                return candidates.get(getNames(candidates).indexOf(leader.get().name()));
            }
            Thread.sleep(POLL_INTERVAL.toMillis());
        }
        throw new IOException("group " + name + " elected no leader within " + ELECTION_TIMEOUT.toSeconds() + " s");
    }
}
