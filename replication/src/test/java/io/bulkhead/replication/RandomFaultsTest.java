package io.bulkhead.replication;

import static io.bulkhead.replication.TestReplica.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.replication.TestReplica.Term;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Appends through every replica that believes that it leads, while one replica at a time fails. */
class RandomFaultsTest extends GroupFixture {
    private static final int FAULT_COUNT = Integer.getInteger("faultCount", 20);

    private final Set<Long> acknowledgedKeys = ConcurrentHashMap.newKeySet();
    private long nextKey = 1;

    @Test
    void acknowledgedAppendsSurviveAndAreAtomic() throws Exception {
        Random random = new Random(1);
        group.startAll();
        for (TestReplica replica : group.getReplicas()) {
            replica.stop();
            replica.copyDiskTo(getOldDisk(replica));
            group.startAll();
        }
        ScheduledExecutorService client = Executors.newSingleThreadScheduledExecutor();
        var unused = client.scheduleWithFixedDelay(this::appendEverywhere, 0, 1, TimeUnit.MILLISECONDS);
        try {
            for (int i = 0; i < FAULT_COUNT; i++) {
                injectFault(random.nextBoolean() ? group.awaitLeader() : group.get(random.nextInt(3)), random);
                group.startAll();
                awaitProgress();
            }
        } finally {
            client.shutdown();
            assertThat(client.awaitTermination(10, TimeUnit.SECONDS)).isTrue();
        }
        group.stopAll();
        group.startAll();

        Map<Long, String> values = group.awaitTermAfter(0).getValues();
        assertThat(acknowledgedKeys).allMatch(values::containsKey);
        assertThat(values.keySet()).allMatch(key -> values.containsKey(-key));
    }

    private void injectFault(TestReplica replica, Random random) throws Exception {
        switch (random.nextInt(6)) {
            case 0 -> replica.getReplica().stepDown();
            case 1 -> group.stopAll();
            case 2 -> {
                group.setIsolated(replica, true);
                awaitProgress();
                group.setIsolated(replica, false);
            }
            case 3 -> {
                replica.stop();
                replica.eraseDisk();
            }
            case 4 -> {
                replica.stop();
                replica.replaceDiskWith(getOldDisk(replica));
            }
            default -> {
                replica.stop();
                awaitProgress();
            }
        }
    }

    private void appendEverywhere() {
        for (TestReplica replica : group.getReplicas()) {
            Term term = replica.getTerm();
            if (term != null) {
                long key = nextKey++;
                term.log().append(List.of(put(key, "x".repeat(100)), put(-key, "")), () -> acknowledgedKeys.add(key));
            }
        }
    }

    private void awaitProgress() {
        int count = acknowledgedKeys.size();
        TestGroup.waitUntil(() -> acknowledgedKeys.size() > count + 50);
    }

    private Path getOldDisk(TestReplica replica) {
        return directory.resolve("old-" + replica.getConfig().replicaId());
    }
}
