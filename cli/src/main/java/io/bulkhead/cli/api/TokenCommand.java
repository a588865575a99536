package io.bulkhead.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.cli.deployment.TokenAddCommand;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.model.FlowSpecs;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "token",
        description = "Manage API tokens. All but add need the admin role.",
        subcommands = {
            TokenCommand.Create.class,
            TokenCommand.ListTokens.class,
            TokenCommand.Revoke.class,
            TokenCommand.Resume.class,
            TokenAddCommand.class
        })
public final class TokenCommand {
    @Command(name = "create", description = "Create a token and print its secret, which cannot be read again.")
    static final class Create extends ApiCommand {
        @Parameters(paramLabel = "NAME", description = "Identifies the holder in the audit log. It is never reused.")
        private String name;

        @Option(names = "--role", required = true, paramLabel = "ROLE", description = "viewer, operator or admin.")
        private String role;

        @Option(
                names = "--lifetime",
                paramLabel = "DURATION",
                defaultValue = "90d",
                converter = DurationConverter.class,
                description = "The time until it expires (default: ${DEFAULT-VALUE}).")
        private Duration lifetime;

        @Override
        protected int execute(BulkheadClient client) throws IOException {
            JsonNode token = client.sendJson(
                    "POST", "/v1/tokens", Map.of("name", name, "role", role, "lifetime_seconds", lifetime.toSeconds()));
            printResult(token, () -> printLine(token.path("secret").asText()));
            if (getOutput().checkError()) {
                printMessage("Revoking token " + name + ", whose secret is lost; create one with another name");
                client.sendJson("DELETE", "/v1/tokens/" + name, null);
            }
            return 0;
        }
    }

    @Command(name = "list", description = "List the tokens, without their secrets.")
    static final class ListTokens extends ApiCommand {
        @Override
        protected int execute(BulkheadClient client) throws IOException {
            printTable(
                    client.getJson("/v1/tokens", Map.of()),
                    "tokens",
                    new Table<JsonNode>()
                            .addColumn("NAME", Table.selectText("name"))
                            .addColumn("ROLE", Table.selectText("role"))
                            .addColumn("STATE", Table.selectText("state"))
                            .addColumn("CREATED", Table.selectTime("created_at_ms"))
                            .addColumn("EXPIRES", Table.selectTime("expires_at_ms")));
            return 0;
        }
    }

    @Command(name = "revoke", description = "Revoke a token for good, on every gateway.")
    static final class Revoke extends ApiCommand {
        @Parameters(paramLabel = "NAME", description = "The token's name.")
        private String name;

        @Override
        protected int execute(BulkheadClient client) throws IOException {
            client.sendJson("DELETE", "/v1/tokens/" + FlowSpecs.validateId("name", name), null);
            printResult(Map.of("name", name), () -> printLine("Revoked " + name));
            return 0;
        }
    }

    @Command(
            name = "resume",
            description = "Reinstate tokens that a restore has suspended. Leave out those revoked after the backup.")
    static final class Resume extends ApiCommand {
        @Parameters(paramLabel = "NAME", arity = "1..*", description = "The tokens' names.")
        private List<String> names;

        @Override
        protected int execute(BulkheadClient client) throws IOException {
            for (String name : names) {
                client.sendJson("DELETE", "/v1/tokens/" + FlowSpecs.validateId("name", name) + "/suspension", null);
            }
            printResult(Map.of("names", names), () -> printLine("Resumed " + String.join(", ", names)));
            return 0;
        }
    }
}
