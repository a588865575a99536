package io.bulkhead.cli.deployment;

import io.bulkhead.deployment.ApiToken;
import io.bulkhead.deployment.GatewayConfig;
import io.bulkhead.deployment.ProcessDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "add",
        description =
                "Add an admin token to gateways' directories, and print its secret. Needs no token: use it when none is active.")
public final class TokenAddCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "DIRECTORY", arity = "1..*", description = "A gateway's directory.")
    private List<Path> directories;

    @Override
    public Integer call() throws IOException {
        String secret = ApiToken.generateSecret();
        // A stored token overrides one with its name, and this command cannot list those.
        String name = "admin-" + HexFormat.of().toHexDigits(new SecureRandom().nextInt());
        ApiToken token = ApiToken.createAdminToken(name, secret, ApiToken.DEFAULT_LIFETIME);
        Map<ProcessDirectory, GatewayConfig> configs = new LinkedHashMap<>();
        for (Path path : directories) {
            ProcessDirectory gateway = new ProcessDirectory(path);
            configs.put(gateway, gateway.readEffectiveGatewayConfig());
        }
        for (Map.Entry<ProcessDirectory, GatewayConfig> gateway : configs.entrySet()) {
            gateway.getKey().addToken(token);
            spec.commandLine()
                    .getErr()
                    .println("Added token " + name + " to " + gateway.getValue().name()
                            + "/added-tokens.json. Restart that gateway.");
        }
        spec.commandLine().getOut().println(secret);
        return 0;
    }
}
