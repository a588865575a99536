package io.bulkhead.controller;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the models of an update, of a plan's activation and of the allocator's revocations with Spin. */
@Execution(ExecutionMode.CONCURRENT)
class UpdateModelTest {
    private static final Path MODEL_DIRECTORY =
            Path.of("src/test/resources/models").toAbsolutePath();

    @TempDir
    Path directory;

    @BeforeEach
    void requireSpin() throws Exception {
        assumeTrue(
                runShell("command -v spin && command -v gcc").lines().count() == 2,
                "skipped: spin and gcc are not installed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"update.pml", "activation.pml"})
    void noPacketLosesItsPath(String model) throws Exception {
        assertThat(checkModel(model, "UNCHANGED")).contains("errors: 0").doesNotContain("too small", "not completed");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "GO_BEFORE_READY",
                "READY_BEFORE_LOG",
                "GO_BEFORE_LOG",
                "RETIRE_BEFORE_DRAIN",
                "NO_FENCING",
                "NO_VOTE_GATE",
                "REMOVE_DURING_COMMIT",
                "RESELECT_FAILED",
                "IGNORE_STATUS_EPOCH"
            })
    void brokenProtocolIsCaught(String defect) throws Exception {
        assertThat(checkModel("update.pml", defect))
                .containsPattern("assertion violated is_(selection_whole|packet_delivered)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "GO_BEFORE_READY",
                "IGNORE_REJECTION",
                "GO_BEFORE_LOG",
                "NO_RESTORED_COMMIT",
                "SETTLE_WITHOUT_COMMIT",
                "DELETE_PARENT_RECORD_EARLY",
                "HELLO_DURING_ACTIVATION",
                "READY_BEFORE_HOP_LOG",
                "READY_BEFORE_METER",
                "READY_BEFORE_INGRESS_LOG",
                "NO_ADOPTION",
                "ADOPT_WITHOUT_GO",
                "OMIT_UNDECIDED",
                "DELETE_INGRESS_RECORD_EARLY",
                "GO_AFTER_WELCOME"
            })
    void brokenActivationIsCaught(String defect) throws Exception {
        assertThat(checkModel("activation.pml", defect)).contains("assertion violated is_packet_delivered");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UNCHANGED", "DEADLINES -DMAX_INTERIOR_CAPACITY=2", "LIAR"})
    void revocationIsSafeAndEnds(String macros) throws Exception {
        assertThat(checkModel("revocation.pml", macros))
                .contains("errors: 0")
                .doesNotContain("too small", "not completed");
    }

    @ParameterizedTest
    @CsvSource({
        "NO_LEDGER_TEST -DDEADLINES, is_within_capacity",
        "NO_WAIT, is_in_order",
        "NO_FREE_BANDWIDTH, is_in_order",
        "NO_LOWERED_BANDWIDTH -DMAX_INTERIOR_CAPACITY=2, is_in_order",
        "NO_VICTIMS, is_in_order",
        "NO_RANKED_HOLDS, is_in_order",
        "ACCEPT_STALE_ANSWER -DDEADLINES -DMAX_INTERIOR_CAPACITY=2, is_backed_by_hold",
        "IGNORE_LOSS_AFTER_GRANT -DDEADLINES, is_backed_by_hold",
        "REVOKE_COMMITTED -DLIAR, is_revocable",
        "REVOKE_BYSTANDER -DLIAR, crosses_child",
        "NO_DEADLINE -DLIAR, is_resolved"
    })
    void brokenRevocationIsCaught(String macros, String assertion) throws Exception {
        assertThat(checkModel("revocation.pml", macros)).contains("assertion violated " + assertion);
    }

    @Test
    void staleFreeBandwidthKeepsTheOrderOfRank() throws Exception {
        assertThat(checkModel("revocation.pml", "MAX_INTERIOR_CAPACITY=2"))
                .contains("errors: 0")
                .doesNotContain("too small", "not completed");
    }

    /** A deposed leader blocks for ever, so -E accepts blocked processes in an end state. */
    private String checkModel(String model, String macro) throws IOException, InterruptedException {
        return runShell("spin -D" + macro + " -a '" + MODEL_DIRECTORY.resolve(model)
                + "' && gcc -O1 -DSAFETY -w -o pan pan.c && ./pan -E");
    }

    private String runShell(String command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder("sh", "-c", command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        process.waitFor();
        return output;
    }
}
