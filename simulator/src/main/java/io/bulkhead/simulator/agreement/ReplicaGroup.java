package io.bulkhead.simulator.agreement;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.Agreement;
import io.bulkhead.agreement.AgreementStatus;
import io.bulkhead.agreement.Application;
import io.bulkhead.agreement.Keyring;
import io.bulkhead.agreement.Quorums;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.replication.RecoveryMarkers.Permission;
import io.bulkhead.simulator.runtime.Endpoint;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Four replicas with their disks and connections. At most one of them, which is fixed for the run, ever lies. */
public final class ReplicaGroup {
    public static final int NO_LIAR = -1;

    /** What a replica finds when it restarts. */
    public enum DiskFault {
        KEPT,
        EMPTY,
        /** The copy from the last call of {@link #copyDisks}. */
        OLD
    }

    private static final int DIGEST_SIZE_BYTES = 32;

    private final Scheduler scheduler;
    private final int liarIndex;
    private final Function<Instance, Application> applications;
    private final HistoryChecker checker;
    private final ReplicaProcess[] processes = new ReplicaProcess[Quorums.REPLICA_COUNT];
    private final ReplicaDisk[] disks = new ReplicaDisk[Quorums.REPLICA_COUNT];
    private final ReplicaDisk[] oldDisks = new ReplicaDisk[Quorums.REPLICA_COUNT];
    private final SimulatedKeys[] installedKeys = new SimulatedKeys[Quorums.REPLICA_COUNT];
    /** One element for each revocation. */
    private final List<Integer> replacedIndexes = new ArrayList<>();

    private final boolean[][] isDropping = new boolean[Quorums.REPLICA_COUNT][Quorums.REPLICA_COUNT];
    private Adversary adversary = Adversary.NONE;
    private int startCount;
    private long inputCheckNs;

    public ReplicaGroup(Scheduler scheduler, int liarIndex, Function<Instance, Application> applications) {
        this.scheduler = scheduler;
        this.liarIndex = liarIndex;
        this.applications = applications;
        checker = new HistoryChecker(scheduler);
        Arrays.setAll(installedKeys, SimulatedKeys::ofReplica);
        Arrays.setAll(oldDisks, index -> new ReplicaDisk());
    }

    public void start() {
        for (int index = 0; index < Quorums.REPLICA_COUNT; index++) {
            restartReplica(index, DiskFault.EMPTY);
        }
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    public HistoryChecker getChecker() {
        return checker;
    }

    public int getLiarIndex() {
        return liarIndex;
    }

    public Adversary getAdversary() {
        return adversary;
    }

    public void setAdversary(Adversary newAdversary) {
        adversary = newAdversary;
    }

    /** Returns the latest process of each replica, which may have been killed. */
    public List<ReplicaProcess> getProcesses() {
        return List.of(processes);
    }

    /** Returns the leader of the latest view that an honest replica has entered, or -1. */
    public int getLeader() {
        return getProcesses().stream()
                .filter(process -> process.isHonest() && process.getHost().isAlive())
                .map(ReplicaProcess::getStatus)
                .max(Comparator.comparingLong(AgreementStatus::generation).thenComparingLong(AgreementStatus::view))
                .map(AgreementStatus::leader)
                .orElse(-1);
    }

    /** Returns whether every honest replica runs, and has a role in one generation. */
    public boolean isReady() {
        List<ReplicaProcess> honest =
                getProcesses().stream().filter(ReplicaProcess::isHonest).toList();
        long generation = honest.get(0).getStatus().generation();
        return honest.stream()
                .allMatch(process -> process.getHost().isReachable()
                        && process.getStatus().isReady()
                        && process.getStatus().generation() == generation);
    }

    /** Returns whether every replica runs and has proven its disk current, so that another disk may be lost. */
    public boolean hasRecovered() {
        return getProcesses().stream()
                .allMatch(process ->
                        process.getHost().isAlive() && process.getStatus().role() != AgreementStatus.Role.RECOVERING);
    }

    /** Sets whether the messages from {@code sender} to {@code recipient} are lost. Their connection stays open. */
    void setDropping(int sender, int recipient, boolean dropping) {
        isDropping[sender][recipient] = dropping;
    }

    boolean isDropping(int sender, int recipient) {
        return isDropping[sender][recipient];
    }

    /** Makes each check of an input's signature stall its process for {@code durationNs}. */
    void setInputCheckNs(long durationNs) {
        inputCheckNs = durationNs;
    }

    long getInputCheckNs() {
        return inputCheckNs;
    }

    public void copyDisks() {
        Arrays.setAll(oldDisks, index -> disks[index].copy());
    }

    /** Starts the replica from a backup: replica 0's disk at the last call of {@link #copyDisks}. */
    void restoreReplica(int index) {
        disks[index] = oldDisks[0].restore(scheduler.getNowNs() / MILLISECOND_NS);
        restartReplica(index, DiskFault.KEPT);
    }

    /** Stops the replica in order, as SIGTERM does. */
    void shutDownReplica(int index) {
        processes[index].getInstances().forEach(instance -> instance.call(Agreement::shutDown));
        scheduler.runFor(200 * MILLISECOND_NS);
        processes[index].getHost().kill();
    }

    public void forceRecovery(int index, Permission permission) {
        processes[index]
                .getInstances()
                .forEach(instance -> instance.call(agreement -> agreement.permitRecovery(permission)));
    }

    /** Revokes the replica's key, and starts it with a new one and an empty disk. */
    public void replaceReplica(int index) {
        revokeKey(index);
        installNewKey(index);
        restartReplica(index, DiskFault.EMPTY);
    }

    /** As an expiry, too. The replica signs with the revoked key until {@link #installNewKey}. */
    public void revokeKey(int index) {
        replacedIndexes.add(index);
    }

    public void installNewKey(int index) {
        installedKeys[index] = getKeys(index);
    }

    /** @param onInputCheck runs whenever the signature of an input is checked */
    Keyring createKeyring(int index, Runnable onInputCheck) {
        return new Keyring() {
            @Override
            public ByteString sign(ByteString digest) {
                return installedKeys[index].sign(digest);
            }

            @Override
            public boolean isSignedWithCurrentKey(ByteString ownSignature) {
                return ownSignature.equals(sign(ownSignature.substring(ownSignature.size() - DIGEST_SIZE_BYTES)));
            }

            @Override
            public boolean wasSignedByReplica(int replica, ByteString digest, ByteString signature) {
                return IntStream.rangeClosed(0, Collections.frequency(replacedIndexes, replica))
                        .anyMatch(count ->
                                signature.equals(getKeys(replica, count).sign(digest)));
            }

            @Override
            public boolean isSignedByReplica(int replica, ByteString digest, ByteString signature) {
                return signature.equals(getKeys(replica).sign(digest));
            }

            @Override
            public boolean isAuthentic(SignedInput input, ByteString digest) {
                onInputCheck.run();
                return input.getSignature().equals(new SimulatedKeys(input.getOrigin()).sign(digest));
            }
        };
    }

    private SimulatedKeys getKeys(int index) {
        return getKeys(index, Collections.frequency(replacedIndexes, index));
    }

    private static SimulatedKeys getKeys(int index, int replacementCount) {
        return new SimulatedKeys(SimulatedKeys.ofReplica(index).name() + "'".repeat(replacementCount));
    }

    /** Kills the replica if it runs, and starts it again. */
    public void restartReplica(int index, DiskFault fault) {
        if (processes[index] != null) {
            processes[index].getHost().kill();
        }
        disks[index] = switch (fault) {
            case KEPT -> disks[index];
            case EMPTY -> new ReplicaDisk();
            case OLD -> oldDisks[index].copy();
        };
        ReplicaProcess process = new ReplicaProcess(this, index, "parent-" + index + "#" + ++startCount);
        scheduler.trace(() -> "start " + process + " with disk " + fault);
        processes[index] = process;
        process.startInstances(disks[index], applications);
        for (ReplicaProcess peer : processes) {
            if (peer != null && peer.getIndex() != index) {
                scheduleConnect(process, peer);
            }
        }
    }

    private void scheduleConnect(ReplicaProcess client, ReplicaProcess server) {
        scheduler.schedule(scheduler.drawDuration(MILLISECOND_NS, 100 * MILLISECOND_NS), () -> {
            if (client.getHost().isReachable() && server.getHost().isReachable()) {
                Endpoint.Pair<ReplicaMessage, ReplicaMessage> ends =
                        Endpoint.connect(scheduler, client.getHost(), server.getHost());
                client.attachLink(
                        server.getIndex(), ends.client(), ends.server(), () -> scheduleConnect(client, server));
                server.attachLink(client.getIndex(), ends.server(), ends.client(), () -> {});
            } else if (client.getHost().isAlive() && server.getHost().isAlive()) {
                scheduleConnect(client, server);
            }
        });
    }
}
