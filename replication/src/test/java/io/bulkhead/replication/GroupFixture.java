package io.bulkhead.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a group of three replicas that are not yet started. */
@Timeout(60)
abstract class GroupFixture {
    @TempDir
    Path directory;

    TestGroup group;

    @BeforeEach
    void createGroup() throws Exception {
        group = new TestGroup(directory, 3, TestGroup.TUNING);
    }

    @AfterEach
    void closeGroup() throws Exception {
        group.close();
        assertThat(group.getReplicas()).extracting(TestReplica::getFailure).containsOnlyNulls();
    }

    /** Checks for several election timeouts that no running replica leads. */
    void assertStaysLeaderless() {
        TestGroup.awaitCondition()
                .during(TestGroup.TUNING.electionTimeout().multipliedBy(4))
                .failFast(() -> group.getReplicas().stream().anyMatch(replica -> replica.getTerm() != null))
                .until(() -> true);
    }
}
