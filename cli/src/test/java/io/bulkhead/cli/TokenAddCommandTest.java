package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.GatewayConfig;
import io.bulkhead.deployment.ProcessDirectory;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenAddCommandTest {
    @Test
    void addedTokensOutlastTheMasterCopysConfiguration(@TempDir Path root) throws IOException {
        Path directory = root.resolve("grid");
        runCommand("init", "../examples/three-domains/network.json", "--directory", directory);
        ProcessDirectory gateway = Deployment.open(directory).getProcess("gateway-1");
        GatewayConfig masterConfig = gateway.readConfig(GatewayConfig.class);

        runCommand("token", "add", gateway.path());
        runCommand("token", "add", gateway.path());
        gateway.writeConfig(masterConfig);

        assertThat(gateway.readEffectiveGatewayConfig().tokens())
                .hasSize(masterConfig.tokens().size() + 2)
                .containsAll(masterConfig.tokens());
    }
}
