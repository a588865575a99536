package io.bulkhead.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.bulkhead.replication.TestReplica.Term;
import io.bulkhead.transport.PortAllocator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import org.awaitility.core.ConditionFactory;

/** Replicas in this process, with real disks and TLS, and a proxy between each pair. */
final class TestGroup {

    static final Tuning TUNING = createTuning(Duration.ofMillis(250));

    private final TestAuthority authority = new TestAuthority();
    private final PortAllocator ports = new PortAllocator();
    private final List<TestReplica> replicas = new ArrayList<>();
    private final Map<List<Integer>, TestLink> links = new HashMap<>();
    private final Map<String, Integer> certificates = new ConcurrentHashMap<>();
    private final BitSet isolatedIndexes = new BitSet();
    private final Map<Long, String> committedValues = new TreeMap<>();

    TestGroup(Path directory, int size, Tuning tuning) throws Exception {
        this(directory, size, tuning, false);
    }

    TestGroup(Path directory, int size, Tuning tuning, boolean startsAtClockTerm) throws Exception {
        List<InetSocketAddress> addresses = new ArrayList<>();
        for (int i = 0; i < size; i++) {
            addresses.add(new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.allocatePort()));
        }
        for (int i = 0; i < size; i++) {
            List<Member> peers = new ArrayList<>();
            for (int j = 0; j < size; j++) {
                if (j != i) {
                    TestLink link = new TestLink(addresses.get(j));
                    links.put(List.of(i, j), link);
                    peers.add(new Member("replica-" + j, link.getAddress()));
                }
            }
            String id = "replica-" + i;
            replicas.add(new TestReplica(
                    new ReplicaConfig(
                            "group",
                            id,
                            addresses.get(i),
                            peers,
                            directory.resolve(id),
                            authority.createContext(id),
                            () -> certificates.getOrDefault(id, 0),
                            startsAtClockTerm),
                    tuning));
        }
    }

    /** Has small sizes, so that a few writes cause snapshots and purges. */
    static Tuning createTuning(Duration electionTimeout) {
        return new Tuning(
                Duration.ofMillis(40),
                electionTimeout,
                Tuning.MAX_RATIS_TIMEOUT,
                Duration.ofMillis(1),
                64 << 10,
                0,
                16 << 10);
    }

    static ConditionFactory awaitCondition() {
        return await().pollInSameThread().pollInterval(Duration.ofMillis(2)).atMost(Duration.ofSeconds(30));
    }

    static void waitUntil(Callable<Boolean> condition) {
        awaitCondition().until(condition);
    }

    TestAuthority getAuthority() {
        return authority;
    }

    TestReplica get(int index) {
        return replicas.get(index);
    }

    List<TestReplica> getReplicas() {
        return replicas;
    }

    List<TestReplica> getOthers(TestReplica replica) {
        return replicas.stream().filter(other -> !other.equals(replica)).toList();
    }

    /** Starts the replicas that are not running, and waits until all vote. */
    void startAll() throws IOException {
        for (TestReplica replica : replicas) {
            if (!replica.isRunning()) {
                replica.start();
            }
        }
        waitUntil(
                () -> replicas.stream().allMatch(replica -> replica.getStatus().isReady()));
    }

    void stopAll() throws Exception {
        for (TestReplica replica : replicas) {
            replica.stop();
        }
    }

    void setIsolated(TestReplica replica, boolean isolated) {
        isolatedIndexes.set(replicas.indexOf(replica), isolated);
        links.forEach((ends, link) -> link.setBlocked(ends.stream().anyMatch(isolatedIndexes::get)));
    }

    /** Delays the requests of {@code client} to {@code server}, and their replies. */
    void setDelay(TestReplica client, TestReplica server, Duration delay) {
        Objects.requireNonNull(links.get(List.of(replicas.indexOf(client), replicas.indexOf(server))))
                .setDelay(delay);
    }

    void rotateCertificate(TestReplica replica) {
        certificates.merge(replica.getConfig().replicaId(), 1, Integer::sum);
    }

    /** Returns how many connections {@code client} has opened to {@code server}. */
    int countConnections(TestReplica client, TestReplica server) {
        return Objects.requireNonNull(links.get(List.of(replicas.indexOf(client), replicas.indexOf(server))))
                .getConnectionCount();
    }

    /** Stops {@code replica} without a last message to its peers. */
    void crash(TestReplica replica) throws Exception {
        setIsolated(replica, true);
        replica.stop();
        setIsolated(replica, false);
    }

    TestReplica awaitLeader() {
        Term term = awaitTermAfter(0);
        return replicas.stream()
                .filter(replica -> term.equals(replica.getTerm()))
                .findFirst()
                .orElseGet(this::awaitLeader);
    }

    Term awaitTermAfter(long previousTerm) {
        return awaitCondition()
                .until(
                        () -> replicas.stream()
                                .map(TestReplica::getTerm)
                                .filter(Objects::nonNull)
                                .filter(term -> term.log().getTerm() > previousTerm)
                                .max(Comparator.comparingLong(term -> term.log().getTerm())),
                        Optional::isPresent)
                .orElseThrow();
    }

    /** Commits {@code count} new values of about 1 KB, one at a time. */
    void commitValues(int count) throws Exception {
        Term term = awaitTermAfter(0);
        for (int i = 0; i < count; i++) {
            long key = committedValues.size();
            String value = key + "x".repeat(1000);
            term.commit(List.of(TestReplica.put(key, value)));
            committedValues.put(key, value);
        }
    }

    Map<Long, String> getCommittedValues() {
        return committedValues;
    }

    /** Makes {@code replica} the only one with a disk, and checks that the group still has all committed values. */
    void assertHoldsAllValues(TestReplica replica) throws Exception {
        awaitCaughtUp(replica);
        stopAll();
        for (TestReplica other : getOthers(replica)) {
            other.eraseDisk();
        }
        startAll();
        assertThat(awaitTermAfter(0).getValues()).isEqualTo(committedValues);
    }

    void awaitCaughtUp(TestReplica replica) {
        // A commit is acknowledged before the leader applies it. readContents waits until it has.
        awaitLeader().getReplica().readContents();
        waitUntil(() -> replica.getStatus().isReady()
                && replica.getStatus().appliedIndex()
                        == awaitLeader().getStatus().appliedIndex());
    }

    void close() throws Exception {
        for (TestReplica replica : replicas) {
            replica.shutDown();
        }
        for (TestLink link : links.values()) {
            link.close();
        }
        ports.close();
    }
}
