package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.runCommand;
import static io.bulkhead.cli.TestDeployment.tryCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ObjectArrays;
import io.bulkhead.deployment.Certificates;
import io.bulkhead.deployment.ControllerConfig;
import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.Placement;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.deployment.SiteLayout;
import io.bulkhead.transport.Address;
import io.bulkhead.transport.PortAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No process runs, so a recovery prepares the master copy and then times out. */
final class SiteCommandTest {
    private static final Path EXAMPLE = Path.of("../examples/three-domains/network.json");
    private static final String TWO_CENTRES = "127.0.1.1 site=north\n127.0.1.2 site=north\n127.0.1.3 Site = North\n"
            + "127.0.2.1 site=south\n127.0.2.2 site=south\n";

    private final PortAllocator ports = new PortAllocator();

    @TempDir
    Path root;

    @AfterEach
    void releasePorts() throws IOException {
        ports.close();
    }

    @Test
    void spreadsEachGroupOverTheSitesAndSaysWhatALossStops() throws IOException {
        String output = runInit(TWO_CENTRES).output();

        assertThat(output)
                .containsPattern(
                        "The loss of north stops the parent.* 'bulkhead site recover north', and loses no request")
                .containsPattern("The loss of south stops the parent.*, and loses no request")
                .doesNotContain("all gateways");
        assertThat(runCommand("site", "list", "--directory", getDeployment().root()))
                .containsPattern("gateway-2 +127\\S+ +(north|south)")
                .contains("The loss of south stops the parent");
    }

    @Test
    void exampleHostListSurvivesEitherCentre() throws IOException {
        assertThat(runInit(Files.readString(Path.of("../examples/sites/two-centres.txt")))
                        .output()
                        .lines())
                .filteredOn(line -> line.endsWith("loses no request.") && !line.contains("gateways"))
                .hasSize(2);
    }

    @Test
    void siteWithThreeParentReplicasIsNotGivenUpUnconfirmed() throws IOException {
        String hosts = "127.0.1.1 site=north\n127.0.1.2 site=north\n127.0.1.3 site=north\n127.0.2.1 site=south\n";
        assertThat(runInit(hosts).output()).contains("recover north', and can lose acknowledged requests");

        TestDeployment.Result result = recoverSite("north");

        assertThat(result.output()).contains("only copies of acknowledged requests", "--yes");
        assertThat(SiteLayout.read(getDeployment()).listSites()).containsExactly("north", "south");
    }

    @ParameterizedTest
    @CsvSource({
        "127.0.1.1 site=a|127.0.1.2, line 2: only one of the hosts",
        "127.0.1.1 site=a site=b, names two sites",
        "127.0.1.1 site=a parent|127.0.1.1 site=b west, already in site a",
        "127.0.1.1 site=, site '' must consist of"
    })
    void rejectsAnAmbiguousHostList(String hosts, String expectedMessage) throws IOException {
        assertThat(runInit(hosts.replace('|', '\n')).output()).contains(expectedMessage);
        assertThat(getDeployment().root()).doesNotExist();
    }

    @Test
    void recoveryMovesEveryReferenceAndIsRepeatedWithTheSameKeys() throws IOException {
        runInit(TWO_CENTRES);
        Deployment deployment = getDeployment();
        assertThat(recoverSite("east").output()).contains("no site 'east'; its sites are [north, south]");
        assertThat(recoverSite("north", "south").output()).contains("no site of the deployment would remain");
        String moved = SiteLayout.read(deployment)
                .assessLoss(List.of("south"))
                .lost()
                .get(0)
                .process();
        X509Certificate lostCertificate = new Certificates(deployment).readCertificate(moved);

        List<String> westHosts = listHosts("west");

        TestDeployment.Result first = recoverSite("South");
        X509Certificate newCertificate = new Certificates(deployment).readCertificate(moved);
        TestDeployment.Result second = recoverSite("south");

        assertThat(first.exitCode()).isEqualTo(4);
        assertThat(first.output()).contains(moved + " (does not answer)", "switches-west", "client.json");
        assertThat(second).isEqualTo(first);
        assertThat(deployment.openAuthority().isRevoked(lostCertificate)).isTrue();
        assertThat(deployment.openAuthority().isRevoked(newCertificate)).isFalse();
        assertThat(new Certificates(deployment).readCertificate(moved)).isEqualTo(newCertificate);
        for (String name : deployment.listProcessNames()) {
            assertThat(deployment.getProcess(name).getConfigFile()).content().doesNotContain("127.0.2.", "south");
        }
        assertThat(deployment.getClientFile()).content().doesNotContain("127.0.2.");
        assertThat(deployment.readListenAddresses().values().stream().flatMap(List::stream))
                .doesNotHaveDuplicates();
        assertThat(listHosts("west")).isSubsetOf(westHosts);
    }

    @Test
    void gatewaysThatBindAWildcardAddressAreRecovered() throws IOException {
        runInit(TWO_CENTRES);
        Deployment deployment = getDeployment();
        var placements = SiteLayout.read(deployment).listPlacements();
        for (String name : List.of("gateway-1", "gateway-2")) {
            ObjectNode config = deployment.getProcess(name).readConfig(ObjectNode.class);
            String listen = config.path("listen").asText().replaceFirst(".*:", "0.0.0.0:");
            deployment.getProcess(name).writeConfig(config.put("listen", listen));
        }
        assertThat(SiteLayout.read(deployment).listPlacements()).isEqualTo(placements);

        assertThat(recoverSite("south").exitCode()).isEqualTo(4);

        assertThat(SiteLayout.read(deployment).listPlacements())
                .allMatch(placement -> placement.host().startsWith("127.0.1."));
        assertThat(deployment.getClientFile()).content().doesNotContain("127.0.2.");
    }

    @Test
    void interruptedRecoveryIsCompletedByItsRepeat() throws IOException {
        runInit(TWO_CENTRES);
        Deployment deployment = getDeployment();
        Path lastConfig = deployment.getProcess("switches-west").getConfigFile();
        String content = Files.readString(lastConfig);
        Files.writeString(lastConfig, "{");
        assertThat(recoverSite("south").exitCode()).isOne();
        Files.writeString(lastConfig, content);

        assertThat(recoverSite("north").output()).contains("[south] was interrupted");
        assertThat(recoverSite("south").exitCode()).isEqualTo(4);

        assertThat(lastConfig).content().doesNotContain("127.0.2.");
    }

    @Test
    void directoriesOfAnEarlierReleaseAreRecoveredByHostOntoListedHosts() throws IOException {
        runInit("127.0.1.1\n127.0.1.2\n127.0.2.1\n127.0.2.2\n");
        Deployment deployment = getDeployment();
        for (String name : deployment.readListenAddresses().keySet()) {
            ObjectNode config = deployment.getProcess(name).readConfig(ObjectNode.class);
            deployment.getProcess(name).writeConfig(config.without("site"));
        }
        Path spares = Files.writeString(root.resolve("spares.txt"), "127.0.3.1\n127.0.3.2\n");

        assertThat(recoverSite("127.0.2.1", "127.0.2.2", "--hosts", spares.toString())
                        .exitCode())
                .isEqualTo(4);

        assertThat(SiteLayout.read(deployment).listSites())
                .containsExactly("127.0.1.1", "127.0.1.2", "127.0.3.1", "127.0.3.2");
    }

    @Test
    void movedReplicaNeedsItsSiteAndKeepsTheWildcardAddressesOfOthers() throws IOException {
        runInit(TWO_CENTRES);
        Deployment deployment = getDeployment();
        for (String name : ProcessNames.getReplicaNames("parent")) {
            ObjectNode config = deployment.getProcess(name).readConfig(ObjectNode.class);
            ObjectNode listen = config.withObject("/listen");
            listen.put(
                    "raft",
                    "0.0.0.0:" + Address.parse(listen.path("raft").asText()).port());
            deployment.getProcess(name).writeConfig(config);
        }
        String moved = "controller-parent-1";
        assertThat(tryCommand("replica", "replace", moved, "--directory", deployment.root(), "--host", "127.0.3.1")
                        .output())
                .contains("name its site with --site");

        runCommand(
                "replica", "replace", moved, "--directory", deployment.root(), "--host", "127.0.3.1", "--site", "east");

        assertThat(SiteLayout.read(deployment).getPlacement(moved))
                .isEqualTo(new Placement(moved, "127.0.3.1", "east"));
        ControllerConfig peer = deployment.getProcess("controller-parent-2").readConfig(ControllerConfig.class);
        assertThat(peer.replicas().get(moved).host()).isEqualTo("127.0.3.1");
        assertThat(peer.listen().values())
                .map(Address::host)
                .contains("0.0.0.0")
                .doesNotContain("127.0.3.1");
    }

    @Test
    void groupWithoutASurvivorNeedsAHostList() throws IOException {
        runInit(TWO_CENTRES + "127.0.3.1 site=field west\n");

        assertThat(recoverSite("field").output()).contains("no surviving host runs a peer of controller-west-1");
    }

    private List<String> listHosts(String group) throws IOException {
        SiteLayout layout = SiteLayout.read(getDeployment());
        return ProcessNames.getReplicaNames(group).stream()
                .map(name -> layout.getPlacement(name).host())
                .toList();
    }

    private Deployment getDeployment() {
        return new Deployment(root.resolve("grid"));
    }

    private TestDeployment.Result runInit(String hosts) throws IOException {
        Path file = Files.writeString(root.resolve("hosts.txt"), hosts);
        return tryCommand(
                "init",
                EXAMPLE,
                "--directory",
                getDeployment().root(),
                "--hosts",
                file,
                "--first-port",
                ports.allocatePort());
    }

    private TestDeployment.Result recoverSite(String... arguments) {
        return tryCommand(ObjectArrays.concat(
                new Object[] {
                    "site", "recover", "--directory", getDeployment().root(), "--installer", "true", "--wait", "0s"
                },
                arguments,
                Object.class));
    }
}
