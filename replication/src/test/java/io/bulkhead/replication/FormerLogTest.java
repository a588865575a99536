package io.bulkhead.replication;

import static io.bulkhead.replication.TestGroup.waitUntil;
import static io.bulkhead.replication.TestReplica.put;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A group loses all disks and starts a new log. Then one of the former disks returns. */
class FormerLogTest extends GroupFixture {
    private static final long FORMER_KEY = 1_000;

    @Test
    @ExpectedToFail(value = "each log of a region starts at term 1", withExceptions = AssertionError.class)
    void newLogOfARegionRepeatsNoTerm() throws Exception {
        long formerTerm = 0;
        while (formerTerm < 5) {
            group.startAll();
            formerTerm = group.awaitTermAfter(formerTerm).log().getTerm();
            group.stopAll();
        }

        restartWithoutDisks();

        assertThat(group.awaitTermAfter(0).log().getTerm()).isGreaterThan(formerTerm);
    }

    @Test
    void domainDiscardsAFormerLog() throws Exception {
        group.close();
        group = new TestGroup(directory, 3, TestGroup.TUNING, true);
        group.startAll();
        TestReplica returning = group.awaitLeader();
        group.awaitTermAfter(0).commit(List.of(put(FORMER_KEY, "former")));
        group.stopAll();
        Path formerDisk = directory.resolve("former");
        returning.copyDiskTo(formerDisk);
        restartWithoutDisks();
        group.commitValues(10);
        for (TestReplica replica : group.getReplicas()) {
            group.awaitCaughtUp(replica);
        }

        group.stopAll();
        returning.replaceDiskWith(formerDisk);
        group.startAll();

        group.assertHoldsAllValues(returning);
    }

    /** Real processes take longer to restart than the second to which the first term is rounded. */
    private void restartWithoutDisks() throws Exception {
        for (TestReplica replica : group.getReplicas()) {
            replica.eraseDisk();
        }
        long lossSecond = Instant.now().getEpochSecond();
        waitUntil(() -> Instant.now().getEpochSecond() > lossSecond);
        group.startAll();
    }
}
