package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.runCommand;
import static io.bulkhead.cli.TestDeployment.tryCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.agreement.DiskStore;
import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.transport.PortAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RestoreIT {
    private static final int SERVICE_USER_ID = 65_534;
    private static final Path EXAMPLE = Path.of("../examples/three-domains/network.json");

    @ParameterizedTest
    @ValueSource(strings = {"west", "parent"})
    void rejectsTheBackupOfAnotherDeployment(String group, @TempDir Path root) throws IOException {
        List<String> replicas = ProcessNames.getReplicaNames(group);
        Path backup = root.resolve("backup");
        Deployment other = new Deployment(root.resolve("other"));
        long legIdKey;
        try (PortAllocator ports = new PortAllocator();
                TestDeployment servers = new TestDeployment(root)) {
            int firstPort = ports.allocatePort();
            runCommand("init", EXAMPLE, "--directory", servers.deployment.root(), "--first-port", firstPort);
            runCommand("init", EXAMPLE, "--directory", other.root(), "--first-port", firstPort);
            legIdKey = servers.deployment
                    .getProcess("controller-west-1")
                    .readDomainInventory()
                    .getLegIdKey();
            servers.start(replicas);
            servers.waitUntilReady(replicas);
            runCommand("backup", servers.deployment.getProcess(replicas.get(0)).path(), backup);
        }

        ProcessDirectory replica = other.getProcess(replicas.get(0));
        TestDeployment.Result result = tryCommand("restore", replica.path(), backup);
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.output()).contains("is a backup of deployment");
        assertThat(replica.getDataDirectory()).doesNotExist();

        if (group.equals("west")) {
            assertThat(replica.readDomainInventory().getLegIdKey()).isNotEqualTo(legIdKey);
        }
        boolean isSuperuser = System.getProperty("user.name").equals("root");
        if (isSuperuser) {
            Files.setAttribute(replica.path(), "unix:uid", SERVICE_USER_ID);
        }
        runCommand("restore", "--other-deployment", replica.path(), backup);
        if (group.equals("west")) {
            assertThat(replica.readDomainInventory().getLegIdKey()).isEqualTo(legIdKey);
            assertThat(replica.readDomainInventory().getRevision()).isPositive();
        }
        try (Stream<Path> files = Files.walk(replica.getDataDirectory())) {
            for (Path file : files.toList()) {
                assertThat(Files.getOwner(file)).isEqualTo(Files.getOwner(replica.path()));
            }
        }
    }

    @Test
    void rejectsAnotherDeploymentWithOtherNumbers(@TempDir Path root) throws IOException {
        runCommand("init", EXAMPLE, "--directory", root.resolve("former"));
        runCommand("init", EXAMPLE, "--directory", root.resolve("present"));
        ProcessDirectory former = new Deployment(root.resolve("former")).getProcess("controller-parent-1");
        ProcessDirectory present = new Deployment(root.resolve("present")).getProcess("controller-parent-1");
        // As if `network apply` had removed the first endpoint.
        ParentInventory.Builder inventory =
                former.readParentInventory().toBuilder().setRevision(2);
        inventory.getEndpointsBuilderList().forEach(endpoint -> endpoint.setNumber(endpoint.getNumber() + 1));
        former.writeInventory(inventory.build());
        DiskStore.open(former.getDataDirectory(), "group=parent").close();
        Path backup = root.resolve("backup");
        runCommand("backup", former.path(), backup);

        TestDeployment.Result result = tryCommand("restore", "--other-deployment", present.path(), backup);

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.output())
                .contains("endpoint " + inventory.getEndpoints(0).getId() + " had number 1");
        assertThat(present.getDataDirectory()).doesNotExist();
        runCommand("restore", "--other-deployment", "--skip-number-check", present.path(), backup);
        assertThat(present.readParentInventory()).isEqualTo(inventory.build());
    }

    @Test
    void rejectsATimeBeforeTheBackups(@TempDir Path root) throws IOException {
        Deployment deployment = new Deployment(root.resolve("deployment"));
        runCommand("init", EXAMPLE, "--directory", deployment.root());
        ProcessDirectory replica = deployment.getProcess("controller-parent-1");
        DiskStore.open(replica.getDataDirectory(), "group=parent").close();
        runCommand("backup", replica.path(), root.resolve("present"));
        String label = DiskStore.readBackupLabel(root.resolve("present")).replaceFirst("time_ms=", "time_ms=1");
        DiskStore.backUp(replica.getDataDirectory(), root.resolve("future"), label);

        assertThat(tryCommand(
                                "restore",
                                deployment.getProcess("controller-parent-2").path(),
                                root.resolve("future"))
                        .output())
                .contains("is before the backup's");
    }
}
