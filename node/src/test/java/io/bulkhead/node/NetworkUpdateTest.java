package io.bulkhead.node;

import static io.bulkhead.transport.Identity.PARENT_GROUP;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.bulkhead.agreement.DiskStore;
import io.bulkhead.controller.domain.DomainTable;
import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.Hierarchy;
import io.bulkhead.deployment.HostList;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.deployment.administration.NetworkUpdate;
import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.SharedSrlg;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.model.network.NetworkFile;
import io.bulkhead.protocol.Drain;
import io.bulkhead.protocol.DrainList;
import io.bulkhead.protocol.Element;
import io.bulkhead.replication.ReplicaStorage;
import io.bulkhead.replication.Write;
import io.bulkhead.transport.Address;
import io.bulkhead.transport.PortAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.zip.CRC32C;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes the network of a parent and one domain that run in this process. The second domain is external. */
final class NetworkUpdateTest {
    private static final String NETWORK = """
            {"domains": [{"id": "north"}, {"id": "carrier"}],
             "switches": [
              {"id": "n1", "domain": "north", "datapath_id": 1},
              {"id": "n2", "domain": "north", "datapath_id": 2},
              {"id": "c1", "domain": "carrier", "datapath_id": 3}],
             "links": [
              {"id": "ring-1", "a": "n1", "b": "n2", "a_port": 1, "b_port": 1, "latency_us": 10, "capacity_mbps": 100, "srlgs": ["duct", "bridge"]},
              {"id": "lease-1", "a": "n2", "b": "c1", "a_port": 3, "b_port": 1, "latency_us": 30, "capacity_mbps": 100}%s],
             "endpoints": [{"id": "pmu", "switch": "n1", "port": 9, "ip": "10.0.0.1"}]}
            """;

    /** An interior link and a boundary link, which have the highest numbers. */
    private static final String EXTRA_LINKS = """
            ,{"id": "ring-%1$d", "a": "n1", "b": "n2", "a_port": 2, "b_port": 2, "latency_us": 10, "capacity_mbps": 100},
             {"id": "lease-%1$d", "a": "n2", "b": "c1", "a_port": 4, "b_port": 2, "latency_us": 30, "capacity_mbps": 100, "srlgs": ["%2$s"]}
            """;

    private static final List<String> GROUPS = List.of(PARENT_GROUP, "north");

    private final PortAllocator ports = new PortAllocator();
    private final Path root;
    private final Deployment master;

    /** The copies from which the replicas run. */
    private final Deployment hosts;

    private final Map<String, ReplicaProcess> processes = new HashMap<>();
    private String drainedSrlg = "bridge";
    private volatile String committedSrlg = "";

    NetworkUpdateTest(@TempDir Path root) throws IOException {
        this.root = root;
        Inventories split = splitNetwork(NETWORK.formatted(EXTRA_LINKS.formatted(2, "duct")));
        master = Deployment.create(
                root.resolve("master"),
                Hierarchy.TWO_TIERS,
                split.parent(),
                split.domains().subList(0, 1),
                1,
                (process, service) -> new Address(Address.LOOPBACK, ports.allocatePort()));
        hosts = new Deployment(root.resolve("hosts"));
        FileUtils.copyDirectory(master.root().toFile(), hosts.root().toFile());
        startReplicas();
    }

    @AfterEach
    void stopProcesses() throws IOException {
        stopReplicas();
        ports.close();
    }

    @Test
    void newElementsGetNewNumbers() throws IOException {
        applyNetwork("");
        applyNetwork(EXTRA_LINKS.formatted(3, "tunnel"));

        assertThat(readParent(master).getBoundaryLinksList())
                .extracting(BoundaryLink::getNumber)
                .containsExactly(0, 2);
        assertThat(readNorth(master).getLinksList())
                .extracting(InteriorLink::getNumber)
                .containsExactly(0, 2);
    }

    @Test
    void srlgStaysSharedWithoutABoundaryLink() throws IOException {
        applyNetwork("");

        assertThat(readParent(master).getSharedSrlgsList())
                .extracting(SharedSrlg::getId)
                .containsExactly("duct");
        assertThat(readNorth(master).getLinks(0).getSharedSrlgsList()).containsExactly(0);
        assertThat(readParent(master).getDomains(0).getContract().getSharedSrlgsList())
                .containsExactly("duct");
    }

    @Test
    void parentsInventoryDoesNotDependOnPrivateSrlgs() throws IOException {
        String network = NETWORK.formatted(EXTRA_LINKS.formatted(2, "duct"));

        assertThat(splitNetwork(network).parent())
                .isEqualTo(splitNetwork(network.replace("\"bridge\"", "\"tunnel\", \"pole\""))
                        .parent());
    }

    /** An external domain's operator sees only that domain's changes. */
    @Test
    void domainListsAPrivateSrlgThatBecomesShared() throws IOException {
        try (NetworkUpdate update = planUpdate(EXTRA_LINKS.formatted(2, "bridge"))) {
            assertThat(update.getChanges().get("north"))
                    .map(Object::toString)
                    .containsExactly("modify setting srlg bridge (private -> shared)");
        }
    }

    @Test
    void networkOutlastsAnOlderBackupAndEmptyDisks() throws IOException {
        applyNetwork(EXTRA_LINKS.formatted(3, "duct"));
        Path backup = root.resolve("parent.backup");
        DiskStore.backUp(getFirstReplica(hosts, PARENT_GROUP).getDataDirectory(), backup, "");
        applyNetwork("");
        await().atMost(Duration.ofMinutes(1)).untilAsserted(this::assertHostsHaveMasterInventories);

        stopReplicas();
        deleteData();
        for (String name : ProcessNames.getReplicaNames(PARENT_GROUP)) {
            DiskStore.restore(backup, hosts.getProcess(name).getDataDirectory());
        }
        startReplicas();

        try (NetworkUpdate update = planUpdate("")) {
            assertThat(update.getChanges()).isEmpty();
        }
        assertThat(readNorth(hosts).getLinksCount()).isOne();
    }

    /** An upgrade that was taken back has left its files, which the earlier release does not update. */
    @Test
    void storeOfAnEarlierReleaseOutranksTheFiles() throws IOException {
        ParentInventory staleParent =
                readParent(master).toBuilder().setRevision(5).build();
        DomainInventory staleNorth =
                readNorth(master).toBuilder().setRevision(5).build();
        applyNetwork("");
        await().atMost(Duration.ofMinutes(1)).untilAsserted(this::assertHostsHaveMasterInventories);
        stopReplicas();
        for (String name : ProcessNames.getReplicaNames(PARENT_GROUP)) {
            hosts.getProcess(name).writeInventory(staleParent);
            replaceFormat(name, "");
        }
        for (String name : ProcessNames.getReplicaNames("north")) {
            hosts.getProcess(name).writeInventory(staleNorth);
            replaceFormat(name, "format=1 ");
        }

        startReplicas();

        try (NetworkUpdate update = planUpdate("")) {
            assertThat(update.getChanges()).isEmpty();
        }
    }

    @Test
    void networkOutlastsADomainsBackupOfAnEarlierRelease() throws IOException {
        Path data = getFirstReplica(hosts, "north").getDataDirectory();
        Path backup = root.resolve("north.backup");
        stopReplicas();
        replaceFormat(ProcessNames.getReplicaName("north", 1), "format=1 ");
        ReplicaStorage.backUp(data, backup, "");
        deleteData();
        DomainInventory applied = readNorth(master).toBuilder().setRevision(5).build();
        for (String name : ProcessNames.getReplicaNames("north")) {
            hosts.getProcess(name).writeInventory(applied);
        }
        ReplicaStorage.restore(backup, "north", data);

        startReplicas();

        try (NetworkUpdate update = new NetworkUpdate(master)) {
            assertThat(update.fetchDomainInventory("north")).isEqualTo(applied);
        }
        assertThat(readNorth(hosts)).isEqualTo(applied);
    }

    @Test
    void repeatedUpdateRepairsADomainWithOldDirectories() throws IOException {
        DomainInventory first = readNorth(master);
        applyNetwork("");
        stopReplicas();
        deleteData();
        for (String name : ProcessNames.getReplicaNames("north")) {
            hosts.getProcess(name).writeInventory(first);
        }
        startReplicas();

        try (NetworkUpdate update = new NetworkUpdate(master)) {
            assertThat(update.fetchDomainInventory("north")).isEqualTo(first);
        }
        applyNetwork("");

        assertThat(readNorth(master).getLinksCount()).isOne();
        await().atMost(Duration.ofMinutes(1)).untilAsserted(this::assertHostsHaveMasterInventories);
    }

    @Test
    void drainedSrlgCannotPassToTheParent() throws IOException {
        try (NetworkUpdate update = planUpdate(EXTRA_LINKS.formatted(3, "bridge"))) {
            assertThatThrownBy(update::check).hasMessageContaining("the drains of [bridge] in group north would end");
        }
    }

    @Test
    void drainedSrlgCannotPassToTheParentInTwoUpdates() throws IOException {
        applyFile(NETWORK.formatted("").replace(", \"bridge\"", ""));

        assertThatThrownBy(() -> applyNetwork(EXTRA_LINKS.formatted(3, "bridge")))
                .hasMessageContaining("the drains of [bridge] in group north would end");
    }

    @Test
    void drainedSrlgCannotLeaveARemovedDomain() {
        assertThatThrownBy(() -> applyFile(NETWORK.formatted("").replace("north", "south")))
                .hasMessageContaining("the drains of [bridge] in group north would end");
    }

    @Test
    void refusalAfterTheCheckIsRolledBack() throws IOException {
        ParentInventory first = readParent(master);
        try (NetworkUpdate update = planUpdate(EXTRA_LINKS.formatted(3, "duct"))) {
            update.check();
            applyFile(NETWORK.formatted(EXTRA_LINKS.formatted(2, "duct")).replace("ring-2", "ring-4"));

            assertThatThrownBy(() -> update.apply(HostList.createLoopback(HostList.DEFAULT_FIRST_PORT)))
                    .hasMessageContaining("group north refuses the change");
        }

        assertThat(readParent(master).toBuilder().clearRevision().build()).isEqualTo(first);
        await().atMost(Duration.ofMinutes(1)).untilAsserted(this::assertHostsHaveMasterInventories);
    }

    @Test
    void drainAfterTheCheckRollsTheChangeBack() throws IOException {
        restartWithDrain("other");
        ParentInventory first = readParent(master);
        try (NetworkUpdate update = planUpdate(EXTRA_LINKS.formatted(3, "bridge"))) {
            update.check();
            restartWithDrain("bridge");

            assertThatThrownBy(() -> update.apply(HostList.createLoopback(HostList.DEFAULT_FIRST_PORT)))
                    .hasMessageContaining("the drains of [bridge] in group north would end");
        }

        assertThat(readParent(master).toBuilder().clearRevision().build()).isEqualTo(first);
        assertThat(readNorth(master).getPrivateSrlgsList()).contains("bridge");
        await().atMost(Duration.ofMinutes(1)).untilAsserted(this::assertHostsHaveMasterInventories);
    }

    @Test
    void externalEndpointTakesItsPendingDeletesAlongOnlyWithItsSwitch() throws IOException {
        String withoutSwitch = NETWORK.formatted("");
        String withSwitch = withoutSwitch.replace(
                "\"switches\": [", "\"switches\": [{\"id\": \"c2\", \"domain\": \"carrier\", \"datapath_id\": 4},");
        String withEndpoint = withSwitch.replace(
                "\"endpoints\": [", "\"endpoints\": [{\"id\": \"meter\", \"switch\": \"c2\", \"ip\": \"10.0.0.2\"},");
        applyFile(withEndpoint);
        Files.writeString(master.getNetworkFile(), withEndpoint);

        assertThat(listEndpointsOfKeptSwitches(withEndpoint)).isEmpty();
        assertThat(listEndpointsOfKeptSwitches(withSwitch)).containsExactly("meter");
        assertThat(listEndpointsOfKeptSwitches(withoutSwitch)).isEmpty();

        Files.writeString(master.getNetworkFile(), withSwitch);
        assertThat(listEndpointsOfKeptSwitches(withSwitch))
                .as("after an edit of the master copy's own file")
                .containsExactly("meter");
    }

    private List<String> listEndpointsOfKeptSwitches(String json) throws IOException {
        try (NetworkUpdate update = planFile(json)) {
            return update.getEndpointsOfKeptSwitches();
        }
    }

    /** Returns once the domain has committed the drain of {@code srlg} in place of the earlier one. */
    private void restartWithDrain(String srlg) throws IOException {
        stopReplicas();
        drainedSrlg = srlg;
        committedSrlg = "";
        startReplicas();
        await().atMost(Duration.ofMinutes(1)).until(() -> committedSrlg.equals(srlg));
    }

    private Inventories splitNetwork(String json) throws IOException {
        return Inventories.split(
                NetworkFile.read(Files.writeString(root.resolve("network.json"), json)), new Random(1));
    }

    private NetworkUpdate planUpdate(String extraLinks) throws IOException {
        return planFile(NETWORK.formatted(extraLinks));
    }

    private NetworkUpdate planFile(String json) throws IOException {
        NetworkUpdate update = new NetworkUpdate(master);
        update.planNetwork(splitNetwork(json), Hierarchy.TWO_TIERS, Set.of());
        return update;
    }

    private void applyNetwork(String extraLinks) throws IOException {
        applyFile(NETWORK.formatted(extraLinks));
    }

    private void applyFile(String json) throws IOException {
        try (NetworkUpdate update = planFile(json)) {
            update.check();
            update.apply(HostList.createLoopback(HostList.DEFAULT_FIRST_PORT));
        }
    }

    /** Returns once the domain has a leader. */
    private void startReplicas() throws IOException {
        for (String name : ProcessNames.getReplicaNames(PARENT_GROUP)) {
            processes.put(name, new ParentProcess(hosts.getProcess(name), ParentDecorator.NONE));
        }
        for (String name : ProcessNames.getReplicaNames("north")) {
            processes.put(
                    name,
                    new ControllerProcess(hosts.getProcess(name), createDrainingFactory(), RegionFactory.STANDARD));
        }
        try (NetworkUpdate update = new NetworkUpdate(master)) {
            update.fetchDomainInventory("north");
        }
    }

    private void stopReplicas() {
        processes.values().forEach(ReplicaProcess::close);
        processes.clear();
    }

    private void replaceFormat(String name, String prefix) throws IOException {
        Path file = hosts.getProcess(name).getDataDirectory().resolve("identity");
        String line = Files.readAllLines(file).get(0).replaceFirst("format=\\d+ ", prefix);
        CRC32C checksum = new CRC32C();
        checksum.update(line.getBytes(UTF_8));
        Files.writeString(file, line + "\n" + Long.toHexString(checksum.getValue()) + "\n");
    }

    private void deleteData() throws IOException {
        for (String group : GROUPS) {
            for (String name : ProcessNames.getReplicaNames(group)) {
                FileUtils.deleteDirectory(
                        hosts.getProcess(name).getDataDirectory().toFile());
            }
        }
    }

    private void assertHostsHaveMasterInventories() {
        for (String group : GROUPS) {
            for (String name : ProcessNames.getReplicaNames(group)) {
                assertThat(hosts.getProcess(name).getInventoryFile())
                        .hasSameBinaryContentAs(master.getProcess(name).getInventoryFile());
            }
        }
    }

    private static ProcessDirectory getFirstReplica(Deployment deployment, String group) {
        return deployment.getProcess(ProcessNames.getReplicaName(group, 1));
    }

    private static ParentInventory readParent(Deployment deployment) throws IOException {
        return deployment
                .getProcess(ProcessNames.getAdministratorName(PARENT_GROUP))
                .readParentInventory();
    }

    private static DomainInventory readNorth(Deployment deployment) throws IOException {
        return getFirstReplica(deployment, "north").readDomainInventory();
    }

    /** Every term stores a drain of {@link #drainedSrlg}. */
    private DomainFactory createDrainingFactory() {
        String srlg = drainedSrlg;
        DrainList drains = DrainList.newBuilder()
                .addDrains(Drain.newBuilder()
                        .setElement(
                                Element.newBuilder().setKind(Element.Kind.SRLG).setId(srlg)))
                .build();
        return (inventory, store, environment, dataPlane) -> {
            environment
                    .getLog()
                    .append(
                            List.of(new Write(DomainTable.DOMAIN_TABLE_DRAINS_VALUE, 0, drains)),
                            () -> committedSrlg = srlg);
            return DomainFactory.STANDARD.createLeader(inventory, store, environment, dataPlane);
        };
    }
}
