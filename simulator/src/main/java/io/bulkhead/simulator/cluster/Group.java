package io.bulkhead.simulator.cluster;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;

import com.google.protobuf.ByteString;
import io.bulkhead.controller.Controller;
import io.bulkhead.controller.leadership.HandoverPolicy;
import io.bulkhead.controller.leadership.HandoverPolicy.Downstream;
import io.bulkhead.controller.leadership.SurveyResponder;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Survey;
import io.bulkhead.simulator.runtime.Host;
import io.bulkhead.simulator.runtime.ReplicatedStore;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A controller group: one replicated store, and a succession of leaders that suffer faults. */
public final class Group {
    /** What can happen to a leader. */
    public enum Fault {
        KILL,
        PAUSE,
        ISOLATE,
        /** It loses an election while it still reaches its peers and switches, and notices only later. */
        DEPOSE
    }

    /** The hosts that a leader can lose while it keeps its own group. */
    public enum Peers {
        SWITCHES,
        CHILDREN,
        PARENT
    }

    /** Starts a follower on a host, and returns how it creates its controller once it is elected. */
    interface ReplicaFactory extends Function<Host, BiFunction<Leader, StoreContents, Controller>> {}

    private static final long MIN_ELECTION_NS = 100 * MILLISECOND_NS;
    private static final long MAX_ELECTION_NS = 500 * MILLISECOND_NS;

    private final Scheduler scheduler;
    private final String id;
    private final ReplicaFactory replicaFactory;
    private final Function<Peers, List<Host>> peerSource;
    private ReplicatedStore store;
    private ReplicatedStore backup;
    private @Nullable Leader leader;
    private int replicaCount;
    private int activeFaultCount;
    private boolean isElecting;
    private @Nullable Leader partitionedLeader;
    private @Nullable Host standbyHost;

    Group(Scheduler scheduler, String id, Function<Peers, List<Host>> peerSource, ReplicaFactory replicaFactory) {
        this.peerSource = peerSource;
        this.scheduler = scheduler;
        this.id = id;
        this.replicaFactory = replicaFactory;
        store = new ReplicatedStore(scheduler);
        backup = store.copyDisk();
        startElection(0);
    }

    public String getId() {
        return id;
    }

    /**
     * Applies {@code fault} for {@code durationNs}. It does nothing while the group has no leader.
     *
     * @param hitsAllReplicas if true no other replica can take over until the fault ends
     */
    public void injectFault(Fault fault, long durationNs, boolean hitsAllReplicas) {
        Leader target = leader;
        if (target == null || isElecting || !target.host.isReachable()) {
            return;
        }
        scheduler.trace(() -> "%s %s for %d ms%s"
                .formatted(fault, target.host, durationNs / MILLISECOND_NS, hitsAllReplicas ? ", all replicas" : ""));
        activeFaultCount++;
        target.host.setPaused(fault == Fault.PAUSE);
        target.host.setIsolated(fault == Fault.ISOLATE);
        if (fault == Fault.KILL) {
            target.host.kill();
        }
        boolean isOutlasted = !hitsAllReplicas && durationNs > MAX_ELECTION_NS;
        boolean isReplaced = fault == Fault.KILL || fault == Fault.DEPOSE || isOutlasted;
        if (isReplaced) {
            startElection(hitsAllReplicas ? durationNs : 0);
        }
        scheduler.schedule(durationNs, () -> {
            target.host.setIsolated(false);
            target.host.setPaused(false);
            scheduler.schedule(isReplaced ? scheduler.drawDuration(MILLISECOND_NS, MAX_ELECTION_NS) : 0, () -> {
                activeFaultCount--;
                if (isReplaced) {
                    target.host.kill();
                }
            });
        });
    }

    /** Cuts the leader off from {@code peers} for {@code durationNs}. The real policy decides whether a follower takes over. */
    public void isolateLeaderFrom(Peers peers, long durationNs) {
        Leader target = leader;
        if (target == null || !isHealthy() || peerSource.apply(peers).isEmpty()) {
            return;
        }
        scheduler.trace(
                () -> "isolate %s from its %s for %d ms".formatted(target.host, peers, durationNs / MILLISECOND_NS));
        activeFaultCount++;
        partitionedLeader = target;
        target.host.setIsolatedFrom(host -> peerSource.apply(peers).contains(host));
        Host follower = createHost();
        standbyHost = follower;
        startHandoverPolicy(target, follower, replicaFactory.apply(follower));
        scheduler.schedule(durationNs, () -> {
            activeFaultCount--;
            partitionedLeader = null;
            target.host.setIsolatedFrom(host -> false);
            if (standbyHost != null) {
                standbyHost.kill();
                standbyHost = null;
            }
        });
    }

    /** Returns the host of the latest leader, if there has been one. */
    public Stream<Host> streamLeaderHost() {
        return leader == null ? Stream.empty() : Stream.of(leader.host);
    }

    /** Makes the store that of a release without {@code table}. The group must have no leader. */
    public void clearTable(int table) {
        store.clearTable(table);
    }

    /** Makes the values of {@code table} those of an earlier release. The group must have no leader. */
    public void editTable(int table, UnaryOperator<ByteString> editor) {
        store.editTable(table, editor);
    }

    public StoreContents copyStore() {
        return store.copyContents();
    }

    public void saveBackup() {
        backup = store.copyDisk();
    }

    /** Kills all replicas, and restarts them after {@code durationNs} with empty disks or with the last backup. It does nothing unless the group is healthy. */
    public void loseDisks(boolean restoresBackup, long durationNs) {
        if (isHealthy() && hasReachableLeader()) {
            scheduler.trace(() -> id + (restoresBackup ? " gets old disks" : " gets empty disks"));
            injectFault(Fault.KILL, durationNs, true);
            store = restoresBackup ? backup.copyDisk() : new ReplicatedStore(scheduler);
        }
    }

    /** As {@link #loseDisks} with the last backup, which the operator restores, so that the term rises. */
    public void restoreBackup(long durationNs) {
        backup.raiseTermForRestore();
        loseDisks(true, durationNs);
    }

    /** Lets the leader run only briefly between stalls, for {@code durationNs}. */
    public void slowDown(long durationNs) {
        if (leader == null) {
            return;
        }
        Host host = leader.host;
        scheduler.trace(() -> "slow down %s for %d ms".formatted(host, durationNs / MILLISECOND_NS));
        activeFaultCount++;
        for (long startNs = 0; startNs < durationNs; ) {
            long stallNs = Math.min(durationNs - startNs, scheduler.drawDuration(10 * MILLISECOND_NS, MAX_ELECTION_NS));
            scheduler.schedule(startNs, () -> host.stallFor(stallNs));
            startNs += stallNs + scheduler.drawDuration(MILLISECOND_NS / 10, 5 * MILLISECOND_NS);
        }
        scheduler.schedule(durationNs, () -> activeFaultCount--);
    }

    /** Delays each message to and from the present leader. That is no fault, so it relaxes no check. */
    public void setMessageDelay(long delayNs) {
        if (leader != null) {
            leader.host.setMessageDelay(delayNs);
        }
    }

    /** As {@link #setMessageDelay}, but as a fault that lasts for {@code durationNs}. */
    public void delayMessages(long delayNs, long durationNs) {
        streamLeaderHost().forEach(host -> {
            scheduler.trace(() -> "delay the messages of %s by %d ms for %d ms"
                    .formatted(host, delayNs / MILLISECOND_NS, durationNs / MILLISECOND_NS));
            activeFaultCount++;
            host.setMessageDelay(delayNs);
            scheduler.schedule(durationNs, () -> host.setMessageDelay(0));
            // The last delayed message is in flight until then.
            scheduler.schedule(durationNs + delayNs, () -> activeFaultCount--);
        });
    }

    public boolean hasReachableLeader() {
        return leader != null && leader.host.isReachable() && !leader.equals(partitionedLeader);
    }

    /** Resets every connection of the leader. */
    public void closeConnections() {
        if (leader != null) {
            Host host = leader.host;
            scheduler.trace(() -> "reset the connections of " + host);
            host.closeConnections();
        }
    }

    private void startElection(long delayNs) {
        isElecting = true;
        scheduler.schedule(delayNs, () -> {
            Host host = createHost();
            BiFunction<Leader, StoreContents, Controller> controllerFactory = replicaFactory.apply(host);
            scheduler.schedule(
                    scheduler.drawDuration(MIN_ELECTION_NS, MAX_ELECTION_NS),
                    () -> electLeader(host, controllerFactory));
        });
    }

    private Host createHost() {
        return new Host(scheduler, id + "#" + ++replicaCount);
    }

    private void electLeader(Host host, BiFunction<Leader, StoreContents, Controller> controllerFactory) {
        scheduler.trace(() -> host + " is elected");
        Leader elected = new Leader(scheduler, host, store.startTerm(host));
        leader = elected;
        isElecting = false;
        elected.startController(controllerFactory.apply(elected, store.copyContents()));
    }

    private void startHandoverPolicy(
            Leader target, Host follower, BiFunction<Leader, StoreContents, Controller> controllerFactory) {
        SurveyResponder responder = new SurveyResponder(new PingLinks(scheduler, follower, peerSource));
        HandoverPolicy.Followers followers = new HandoverPolicy.Followers() {
            @Override
            public void sendSurvey(Survey survey, ObjIntConsumer<String> onScore) {
                follower.schedule(MILLISECOND_NS, () -> {
                    int score = responder.answerSurvey(survey);
                    target.host.schedule(MILLISECOND_NS, () -> onScore.accept(follower.toString(), score));
                });
            }

            /** The model's followers have no connections, so a relay just restores the leader's. */
            @Override
            public void startRelay(String replicaId, Set<String> reachedChildren) {
                scheduler.trace(() -> follower + " relays a child to " + target.host);
                partitionedLeader = null;
                target.host.setIsolatedFrom(host -> false);
            }

            @Override
            public void stopRelay(Set<String> reachedChildren) {}

            @Override
            public void transferLeadership(String replicaId, String reason) {
                if (target.equals(leader) && follower.equals(standbyHost) && !isElecting && target.host.isReachable()) {
                    scheduler.trace(() -> target.host + " hands over: " + reason);
                    standbyHost = null;
                    target.host.kill();
                    electLeader(follower, controllerFactory);
                }
            }
        };
        Downstream downstream = peerSource.apply(Peers.SWITCHES).isEmpty() ? Downstream.CHILDREN : Downstream.SWITCHES;
        HandoverPolicy policy =
                new HandoverPolicy(new PingLinks(scheduler, target.host, peerSource), downstream, followers);
        target.host.repeat(HandoverPolicy.TICK_INTERVAL_MS * MILLISECOND_NS, () -> {
            if (follower.isAlive()) {
                policy.tick(target.getLog().getTerm());
            }
        });
    }

    /** Returns whether the group has a leader, and no fault or deposed leader is left. */
    public boolean isHealthy() {
        return !isElecting && activeFaultCount == 0;
    }

    /** Returns the metrics of the latest leader. */
    public Map<String, Double> collectMetrics() {
        Map<String, Double> metrics = new TreeMap<>();
        Objects.requireNonNull(Objects.requireNonNull(leader).getController()).collectMetrics(metrics::put);
        return metrics;
    }
}
