package io.bulkhead.agreement;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the models of the protocol with Spin, and that each of their rules is needed. */
@Execution(ExecutionMode.CONCURRENT)
class ModelTest {
    @TempDir
    Path directory;

    @BeforeEach
    void requireSpin() throws Exception {
        assumeTrue(
                runShell("command -v spin && command -v gcc").lines().count() == 2,
                "skipped: spin and gcc are not installed");
    }

    @ParameterizedTest
    @CsvSource({"views, -DLAST_BATCH=4", "generations, -DENTRY_COUNT=2", "generations, -DENTRY_COUNT=1 -DORDERLY_STOP"})
    void committedHistoryNeverChanges(String model, String macros) throws Exception {
        assertThat(checkModel(model, macros, "-O1")).contains("errors: 0").doesNotContain("too small", "not completed");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"SMALL_QUORUM", "COMMIT_ON_OWN_LOCK", "IGNORE_PROMISES", "VOTE_AFTER_RESTART", "FORGET_LOCK"})
    void brokenOrderingIsCaught(String defect) throws Exception {
        assertThat(checkModel("views", "-DLAST_BATCH=3 -D" + defect, "-O0")).contains("assertion violated");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "COMMIT_ON_TWO_DISKS",
                "IGNORE_PROMISES",
                "ACKNOWLEDGE_AFTER_PROMISE",
                "RECOVER_FROM_TWO_PEERS",
                "PROMISE_ALONE",
                "ANY_VOUCHER -DORDERLY_STOP"
            })
    void brokenStoreIsCaught(String defect) throws Exception {
        assertThat(checkModel("generations", "-DENTRY_COUNT=1 -D" + defect, "-O0"))
                .contains("assertion violated");
    }

    private String checkModel(String model, String macros, String optimization)
            throws IOException, InterruptedException {
        Path file = Path.of("src/test/resources/models", model + ".pml").toAbsolutePath();
        return runShell("spin %s -a '%s' && gcc %s -DSAFETY -DNOREDUCE -w -o pan pan.c && ./pan -w22"
                .formatted(macros, file, optimization));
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
