package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.TIMEOUT;
import static io.bulkhead.cli.TestDeployment.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.client.ApiException;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.ClientConfig;
import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.lab.process.Directories;
import io.bulkhead.transport.PortAllocator;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No token that was revoked after a backup works after its restore, whichever gateways remember the revocation. */
final class RestoredTokensIT {
    private static final Path EXAMPLE = Path.of("../examples/three-domains/network.json");
    private static final List<String> PARENTS = ProcessNames.getReplicaNames("parent");
    private static final List<String> FIRST_GATEWAY = List.of("gateway-1");
    private static final List<String> SECOND_GATEWAY = List.of("gateway-2");

    private TestDeployment servers;
    private ClientConfig config;
    private Path backup;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void suspendsEveryTokenWhoseRevocationMayBeLost(
            boolean returnsWithOldFiles, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws IOException {
        try (PortAllocator ports = new PortAllocator();
                TestDeployment started = new TestDeployment(root)) {
            servers = started;
            Deployment deployment = servers.deployment;
            runCommand("init", EXAMPLE, "--directory", deployment.root(), "--first-port", ports.allocatePort());
            config = ClientConfig.readFile(deployment.getClientFile());
            String admin = config.token();
            servers.start(PARENTS);
            servers.start(FIRST_GATEWAY);
            servers.start(SECOND_GATEWAY);
            awaitAnswer(0, admin, "active");
            awaitAnswer(1, admin, "active");
            String successor = createSuccessor(admin);
            assertThat(send(0, admin, "GET", "/v1/caller", null)
                            .path("expires_at_ms")
                            .asLong())
                    .isGreaterThan(System.currentTimeMillis());
            backUpParent(root);

            // Both gateways keep their files, and so prove that the configured token was not revoked.
            restoreParent();
            awaitAnswer(0, successor, "the token is suspended");
            awaitAnswer(0, admin, "active");
            send(0, admin, "DELETE", "/v1/tokens/successor/suspension", null);
            awaitAnswer(1, successor, "active");

            Path gatewayDirectory = deployment.getProcess("gateway-1").path();
            Map<Path, byte[]> oldFiles = new HashMap<>();
            try (DirectoryStream<Path> files = Files.newDirectoryStream(gatewayDirectory, "revoked-tokens.*")) {
                for (Path file : files) {
                    oldFiles.put(file, Files.readAllBytes(file));
                }
            }

            // Only the first gateway learns of the revocation, and is down after the restore.
            servers.stop(SECOND_GATEWAY);
            send(0, successor, "DELETE", "/v1/tokens/admin", null);
            servers.stop(FIRST_GATEWAY);
            restoreParent();
            servers.start(SECOND_GATEWAY);
            assertThat(awaitAnswer(1, admin, "gateway-1")).startsWith("503");

            // It returns without its file, or with a copy from before the revocation.
            if (returnsWithOldFiles) {
                for (Map.Entry<Path, byte[]> file : oldFiles.entrySet()) {
                    Files.write(file.getKey(), file.getValue());
                }
            } else {
                Files.delete(deployment.getProcess("gateway-1").getRevokedTokensFile());
            }
            String secret = runCommand(
                            "token", "add", deployment.getProcess("gateway-1").path())
                    .lines()
                    .reduce((first, last) -> last)
                    .orElseThrow();
            servers.start(FIRST_GATEWAY);
            awaitAnswer(0, secret, "active");
            awaitAnswer(0, admin, "401");
            awaitAnswer(1, admin, "401");
            awaitAnswer(1, successor, "401");
        }
    }

    /** A directory that is renamed keeps its files' status change times, as a file system snapshot does. */
    @Test
    void suspendsConfiguredTokenIfTheGatewayReturnsToASnapshot(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root)
            throws IOException {
        try (PortAllocator ports = new PortAllocator();
                TestDeployment started = new TestDeployment(root)) {
            servers = started;
            runCommand("init", EXAMPLE, "--directory", servers.deployment.root(), "--first-port", ports.allocatePort());
            config = ClientConfig.readFile(servers.deployment.getClientFile());
            String admin = config.token();
            servers.start(PARENTS);
            servers.start(FIRST_GATEWAY);
            awaitAnswer(0, admin, "active");
            String successor = createSuccessor(admin);
            backUpParent(root);

            servers.stop(FIRST_GATEWAY);
            Path directory = servers.deployment.getProcess("gateway-1").path();
            Path snapshot = Files.move(directory, root.resolve("snapshot"));
            try (Stream<Path> files = Files.walk(snapshot)) {
                for (Path file : files.toList()) {
                    Files.copy(file, directory.resolve(snapshot.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
                }
            }
            servers.start(FIRST_GATEWAY);
            awaitAnswer(0, successor, "active");
            send(0, successor, "DELETE", "/v1/tokens/admin", null);

            servers.stop(FIRST_GATEWAY);
            Directories.deleteTree(directory);
            Files.move(snapshot, directory);
            restoreParent();
            servers.start(FIRST_GATEWAY);
            awaitAnswer(0, admin, "401");
        }
    }

    private String createSuccessor(String admin) throws IOException {
        return send(0, admin, "POST", "/v1/tokens", Map.of("name", "successor", "role", "admin"))
                .path("secret")
                .asText();
    }

    private void backUpParent(Path root) throws IOException {
        backup = root.resolve("backup");
        List<String> leaders = new ArrayList<>();
        for (String name : PARENTS) {
            leaders.add(servers.readStatus(name).leader() ? 0 : leaders.size(), name);
        }
        runCommand("backup", servers.deployment.getProcess(leaders.get(0)).path(), backup);
    }

    private void restoreParent() throws IOException {
        servers.stop(PARENTS);
        for (String name : PARENTS) {
            Directories.deleteTree(servers.deployment.getProcess(name).getDataDirectory());
            runCommand("restore", servers.deployment.getProcess(name).path(), backup);
        }
        servers.start(PARENTS);
    }

    /** Fails at once if the token is active, and is not expected to be. */
    private String awaitAnswer(int gatewayIndex, String secret, String expected) {
        return await().atMost(TIMEOUT)
                .until(
                        () -> {
                            try {
                                String state = send(gatewayIndex, secret, "GET", "/v1/caller", null)
                                        .path("state")
                                        .asText();
                                assertThat(state).isEqualTo(expected);
                                return state;
                            } catch (IOException e) {
                                return e instanceof ApiException error
                                        ? error.getProblem().status() + " "
                                                + error.getProblem().detail()
                                        : "";
                            }
                        },
                        answer -> answer.contains(expected));
    }

    private JsonNode send(int gatewayIndex, String secret, String method, String path, @Nullable Object body)
            throws IOException {
        ClientConfig single = new ClientConfig(List.of(config.urls().get(gatewayIndex)), secret, config.caFile());
        try (BulkheadClient client = new BulkheadClient(single, Duration.ZERO)) {
            return method.equals("GET") ? client.getJson(path, Map.of()) : client.sendJson(method, path, body);
        }
    }
}
