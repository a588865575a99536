package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.runCommand;
import static io.bulkhead.cli.TestDeployment.tryCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.deployment.ControllerConfig;
import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.GatewayConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class InitCommandTest {
    private static final Path EXAMPLE = Path.of("../examples/three-domains/network.json");
    private static final String PARENT_HOSTS =
            "10.0.0.1 parent gateway\n10.0.0.2 parent\n10.0.0.3 parent\n10.0.0.4 parent\n";

    @TempDir
    Path root;

    @Test
    void refusesADomainWhoseMajorityIsOnOneOfItsHosts() throws IOException {
        Path hosts = Files.writeString(root.resolve("hosts.txt"), PARENT_HOSTS + "10.1.0.1\n10.1.0.2\n");
        Path directory = root.resolve("grid");

        TestDeployment.Result refusal = tryCommand("init", EXAMPLE, "--directory", directory, "--hosts", hosts);

        assertThat(refusal.exitCode()).isEqualTo(1);
        assertThat(refusal.output()).contains("share 10.1.0.1, 10.1.0.2");
        assertThat(directory).doesNotExist();
        assertThat(runCommand("init", EXAMPLE, "--directory", directory, "--hosts", hosts, "--allow-shared-hosts"))
                .contains("replicas of west share", "replicas of east share")
                .doesNotContain("replicas of parent");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void publishesMetricsOnlyOnRequest(boolean isPublic) throws IOException {
        Path hosts = Files.writeString(root.resolve("hosts.txt"), PARENT_HOSTS + "10.1.0.1\n10.1.0.2\n10.1.0.3\n");
        Deployment deployment = new Deployment(root.resolve("grid"));

        assertThat(runCommand(
                        "init",
                        EXAMPLE,
                        "--directory",
                        deployment.root(),
                        "--hosts",
                        hosts,
                        "--public-metrics=" + isPublic))
                .doesNotContain("Warning");

        assertThat(deployment
                        .getProcess("controller-west-1")
                        .readConfig(ControllerConfig.class)
                        .publicMetrics())
                .isEqualTo(isPublic);
        assertThat(deployment
                        .getProcess("gateway-2")
                        .readConfig(GatewayConfig.class)
                        .publicMetrics())
                .isEqualTo(isPublic);
    }
}
