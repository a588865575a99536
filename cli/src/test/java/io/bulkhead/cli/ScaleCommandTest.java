package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.runCommand;
import static io.bulkhead.cli.TestDeployment.tryCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScaleCommandTest {
    /** The phase, its virtual time and the parent's CPU time precede the regions' CPU time. */
    private static final String NO_REGION_TIME = "(?m)^load +[0-9.]+ +[0-9.]+ +0\\.00 ";

    @TempDir
    private Path workload;

    @BeforeEach
    void generateWorkload() {
        runCommand(
                "lab",
                "generate",
                "--domains",
                6,
                "--regions",
                2,
                "--switches",
                48,
                "--flows",
                300,
                "--output",
                workload);
    }

    @Test
    void measuresACutWithThreeTiersAndWithTwo() {
        String threeTiers = runCommand("lab", "scale", workload);
        String twoTiers = runCommand("lab", "scale", workload, "--no-regions");

        assertThat(threeTiers).doesNotContainPattern(NO_REGION_TIME);
        assertThat(twoTiers).containsPattern(NO_REGION_TIME);
        assertThat(new String[] {threeTiers, twoTiers})
                .allSatisfy(output -> assertThat(output)
                        .contains("6 domains, 48 switches, 300 flows", "no violation")
                        .containsPattern("[1-9][0-9]+ flows affected, [1-9][0-9]+ restored"));
    }

    @Test
    void rejectsAnUnknownSrlg() {
        TestDeployment.Result result = tryCommand("lab", "scale", workload, "--srlg", "duct-0");

        assertThat(result.exitCode()).isNotZero();
        assertThat(result.output()).contains("--srlg=duct-0; expected an SRLG of the network");
    }
}
