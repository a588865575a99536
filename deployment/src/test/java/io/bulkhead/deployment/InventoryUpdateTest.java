package io.bulkhead.deployment;

import static io.bulkhead.deployment.TestNetworks.TWO_DOMAINS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.deployment.inventory.InventoryChange;
import io.bulkhead.deployment.inventory.InventoryDiff;
import io.bulkhead.deployment.inventory.InventoryNumbers;
import io.bulkhead.deployment.inventory.LaterElements;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.model.network.LinkCapacities;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class InventoryUpdateTest {
    private static final String WITH_LAN = TWO_DOMAINS.replace("\"ip\": \"10.0.0.1\"", """
            "prefixes": ["10.0.2.0/24"], "gateway_ip": "10.0.2.1", "vlan_id": 5,
            "hosts": [{"ip": "10.0.2.9", "mac": "02:00:00:00:00:01"}]""");

    private final Path root;
    private final ParentInventory parent;
    private final DomainInventory north;

    private record Update(ParentInventory parent, DomainInventory north) {}

    InventoryUpdateTest(@TempDir Path root) throws IOException {
        this.root = root;
        Inventories split = TestNetworks.split(root, TWO_DOMAINS);
        parent = split.parent();
        north = split.domains().get(0);
    }

    @Test
    void theSameNetworkGivesTheSameInventories() throws IOException {
        assertThat(renumber(TWO_DOMAINS + "\n")).isEqualTo(new Update(parent, north));
    }

    @Test
    void insertionsAndRemovalsKeepAllOtherNumbers() throws IOException {
        Update update = renumber(TWO_DOMAINS
                .replace("\"domains\": [", "\"domains\": [{\"id\": \"east\"},")
                .replace("\"switches\": [", "\"switches\": [{\"id\": \"north-c\", \"domain\": \"north\"},")
                .replaceAll(".*\"ring-1\".*\n", "")
                .replace("{\"id\": \"pmu\"", "{\"id\": \"rtu\""));

        assertThat(InventoryDiff.compare(parent, update.parent))
                .map(InventoryChange::toString)
                .containsExactly("remove endpoint pmu", "add domain east", "add endpoint rtu");
        assertThat(InventoryDiff.compare(north, update.north))
                .map(InventoryChange::toString)
                .containsExactly("remove link ring-1", "remove endpoint pmu", "add switch north-c", "add endpoint rtu");
        assertThat(update.north.getLinksList()).containsExactly(north.getLinks(1));
    }

    @Test
    void anSrlgThatBecomesSharedDoesNotModifyItsInteriorLink() throws IOException {
        Update update =
                renumber(TWO_DOMAINS.replace("\"latency_us\": 30,", "\"latency_us\": 30, \"srlgs\": [\"duct\"],"));

        assertThat(update.north.getLinks(1).getSharedSrlgsList()).containsExactly(0);
        assertThat(InventoryDiff.compare(north, update.north)).isEmpty();
        assertThat(InventoryDiff.compare(parent, update.parent))
                .map(InventoryChange::toString)
                .containsExactly("modify domain north (contract)", "modify boundary link lease (srlgs [] -> [duct])");
    }

    @Test
    void auditLogLimitReachesTheParentWithoutDisruption() throws IOException {
        Update update = renumber(TWO_DOMAINS.replace("\"domains\": [", "\"audit_log_mib\": 64, \"domains\": ["));

        assertThat(InventoryDiff.compare(parent, update.parent))
                .singleElement()
                .hasToString("modify setting audit_log_mib (default -> 64)")
                .matches(change -> !change.isDisruptive());
    }

    @Test
    void hostMtuReachesADomainWithoutDisruption() throws IOException {
        Update update = renumber(TWO_DOMAINS.replace("\"domains\": [", "\"host_mtu\": 1492, \"domains\": ["));

        assertThat(InventoryDiff.compare(north, update.north))
                .singleElement()
                .hasToString("modify setting host_mtu (1500 -> 1492)")
                .matches(change -> !change.isDisruptive());
    }

    @Test
    void planBudgetOfZeroReachesTheParent() throws IOException {
        Update update = renumber(TWO_DOMAINS.replace("\"domains\": [", "\"plan_budget\": 0, \"domains\": ["));

        assertThat(InventoryDiff.compare(parent, update.parent))
                .singleElement()
                .hasToString("modify setting plan_budget (default -> 0)");
    }

    @Test
    void lessCapacityIsDisruptiveAndMoreIsNot() throws IOException {
        Update more = renumber(TWO_DOMAINS.replace("\"capacity_mbps\": 100", "\"capacity_mbps\": 200"));

        assertThat(InventoryDiff.compare(north, more.north)).hasSize(2).noneMatch(InventoryChange::isDisruptive);
        assertThat(InventoryDiff.compare(more.parent, parent))
                .singleElement()
                .matches(InventoryChange::isDisruptive)
                .hasToString(
                        "modify boundary link lease (capacity_kbps 200000 -> 100000, reservable_kbps 120000 -> 60000)");
    }

    @Test
    void lowerReservableRateIsNotDisruptiveAndToleratesEarlierReservations() throws IOException {
        Update less = renumber(
                TWO_DOMAINS.replace("\"capacity_mbps\": 100", "\"capacity_mbps\": 100, \"reservable_mbps\": 10"));

        assertThat(InventoryDiff.compare(north, less.north)).hasSize(2).noneMatch(InventoryChange::isDisruptive);
        assertThat(InventoryDiff.compare(parent, less.parent))
                .singleElement()
                .matches(change -> !change.isDisruptive())
                .hasToString("modify boundary link lease (reservable_kbps 60000 -> 10000)");
        assertThat(LinkCapacities.getToleratedKbps(less.parent.getBoundaryLinks(0)))
                .isEqualTo(60_000);
        assertThat(LinkCapacities.getToleratedKbps(less.north.getLinks(0))).isEqualTo(60_000);
    }

    @Test
    void srlgsLatenciesAndDatapathIdsChangeInService() throws IOException {
        Update update = renumber(TWO_DOMAINS
                .replace(", \"srlgs\": [\"duct\"]", "")
                .replace("\"latency_us\": 30", "\"latency_us\": 35")
                .replace("\"datapath_id\": 1", "\"datapath_id\": 153"));

        assertThat(InventoryDiff.compare(north, update.north)).hasSize(3).noneMatch(InventoryChange::isDisruptive);
        assertThat(InventoryDiff.compare(parent, update.parent)).isNotEmpty().noneMatch(InventoryChange::isDisruptive);
    }

    @Test
    void devicesOfLanChangeInService() throws IOException {
        Update update = renumber(WITH_LAN.replace("02:00:00:00:00:01", "02:00:00:00:00:02")
                .replace("10.0.2.1", "10.0.2.2")
                .replace("\"hosts\"", "\"next_hop_mac\": \"02:00:00:00:00:03\", \"hosts\""));

        assertThat(InventoryDiff.compare(renumber(WITH_LAN).north, update.north))
                .singleElement()
                .matches(change -> !change.isDisruptive());
    }

    @ParameterizedTest
    @CsvSource({
        "10.0.2.1, 10.0.2.2, false",
        "10.0.2.1, 10.0.20.1, true",
        "10.0.20.1, 10.0.2.1, false",
        "10.0.20.1, 10.0.20.2, false"
    })
    void gatewayThatLeavesItsLanIsDisruptive(String oldIp, String newIp, boolean isDisruptive) throws IOException {
        DomainInventory previous = renumber(WITH_LAN.replace("10.0.2.1", oldIp)).north;

        assertThat(InventoryDiff.compare(previous, renumber(WITH_LAN.replace("10.0.2.1", newIp)).north))
                .extracting(InventoryChange::isDisruptive)
                .containsExactly(isDisruptive);
    }

    @ParameterizedTest
    @CsvSource({"/24, /23", "'\"vlan_id\": 5', '\"vlan_id\": 6'"})
    void prefixOrVlanOfLanIsDisruptive(String oldText, String newText) throws IOException {
        Update update = renumber(WITH_LAN.replace(oldText, newText));

        assertThat(InventoryDiff.compare(renumber(WITH_LAN).north, update.north))
                .singleElement()
                .matches(InventoryChange::isDisruptive);
    }

    @Test
    void exchangeOfDatapathIdsIsDisruptive() throws IOException {
        Update update = renumber(TWO_DOMAINS
                .replace("\"datapath_id\": 1", "\"datapath_id\":2")
                .replace("\"datapath_id\": 2", "\"datapath_id\": 1"));

        assertThat(InventoryDiff.compare(north, update.north)).hasSize(2).allMatch(InventoryChange::isDisruptive);
    }

    @Test
    void externalDomainMayOmitALinkOfItsBoundaryFile() throws IOException {
        DomainBoundary boundary = DomainBoundary.extract(parent, "carrier", "parent", List.of());
        Inventories split = TestNetworks.split(root, TWO_DOMAINS.replaceAll(",\n.*\"lease\".*", "],"));

        assertThat(boundary.findOmittedIds(boundary.selectInventory(split.domains())))
                .containsExactly("lease");
    }

    @Test
    void parentRemembersTheIdsOfRemovedDomains() throws IOException {
        ParentInventory extended =
                renumber(TWO_DOMAINS.replace("\"domains\": [", "\"domains\": [{\"id\": \"east\"},")).parent;

        assertThat(InventoryNumbers.renumberParent(parent, extended).getRemovedDomainsList())
                .containsExactly("east");
    }

    @Test
    void backupOfAnotherDeploymentGetsTheLaterElements() throws IOException {
        Inventories initialized = TestNetworks.split(root, addEndpoints("north-a", "north-b"));

        DomainInventory merged =
                LaterElements.addLaterElements(north, initialized.domains().get(0));

        assertThat(merged.getLegIdKey()).isEqualTo(north.getLegIdKey());
        assertThat(merged.getEndpointsList())
                .isEqualTo(initialized.domains().get(0).getEndpointsList());
        assertThat(LaterElements.addLaterElements(parent, initialized.parent())).isEqualTo(initialized.parent());
    }

    @Test
    void laterEndpointsOfOneSwitchAreOmittedFromABackup() throws IOException {
        Inventories initialized = TestNetworks.split(root, addEndpoints("north-b", "north-b"));

        assertThat(LaterElements.addLaterElements(north, initialized.domains().get(0)))
                .isEqualTo(north);
    }

    @Test
    void backupKeepsALinkThatTheNewNetworkLacks() throws IOException {
        assertThat(mergeWithoutSecondRing().getLinksList()).isEqualTo(north.getLinksList());
    }

    @Test
    void backupGetsTheLaterElementsOfANetworkThatAlsoLostOne() throws IOException {
        assertThat(mergeWithoutSecondRing().getEndpointsList())
                .map(AccessPort::getId)
                .contains("rtu-1", "rtu-2");
    }

    @Test
    void backupKeepsItsChangedElementsBesideTheLaterOnes() throws IOException {
        Inventories initialized = TestNetworks.split(
                root,
                addEndpoints("north-a", "north-b")
                        .replace("\"capacity_mbps\": 100", "\"capacity_mbps\": 50")
                        .replace("10.0.0.1", "10.0.0.9"));

        DomainInventory domain =
                LaterElements.addLaterElements(north, initialized.domains().get(0));
        ParentInventory top = LaterElements.addLaterElements(parent, initialized.parent());

        assertThat(InventoryDiff.compare(north, domain))
                .map(Object::toString)
                .containsExactly("add endpoint rtu-1", "add endpoint rtu-2");
        assertThat(InventoryDiff.compare(parent, top))
                .map(Object::toString)
                .containsExactly("add endpoint rtu-1", "add endpoint rtu-2");
    }

    @Test
    void backupGetsNoElementThatHasThePortOfItsOwn() throws IOException {
        String network = addEndpoints("north-a", "north-b");
        for (String changed : List.of(
                network.replaceAll(".*\"ring-2\".*\n", "").replace("\"port\": 10", "\"port\": 2"),
                network.replace("\"port\": 9", "\"port\": 8").replace("\"port\": 10", "\"port\": 9"),
                network.replace("ring-2", "ring-3"))) {
            assertThat(LaterElements.addLaterElements(
                            north, TestNetworks.split(root, changed).domains().get(0)))
                    .isEqualTo(north);
        }
    }

    @Test
    void backupGetsNoEndpointThatHasTheAddressOfItsOwn() throws IOException {
        Inventories initialized = TestNetworks.split(
                root,
                addEndpoints("north-a", "north-b")
                        .replace("10.0.0.1", "10.0.0.9")
                        .replace("10.0.0.3", "10.0.0.1"));

        assertThat(LaterElements.addLaterElements(north, initialized.domains().get(0)))
                .isEqualTo(north);
        assertThat(LaterElements.addLaterElements(parent, initialized.parent())).isEqualTo(parent);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void backupGetsALaterEndpointAtThePortOfARemovedLink() throws IOException {
        String network = addEndpoints("north-a", "north-b")
                .replaceAll(".*\"ring-2\".*\n", "")
                .replace("\"port\": 10", "\"port\": 2");

        assertThat(LaterElements.addLaterElements(
                                north,
                                TestNetworks.split(root, network).domains().get(0))
                        .getEndpointsList())
                .map(AccessPort::getId)
                .contains("rtu-1");
    }

    private DomainInventory mergeWithoutSecondRing() throws IOException {
        String network = addEndpoints("north-a", "north-b").replaceAll(".*\"ring-2\".*\n", "");
        return LaterElements.addLaterElements(
                north, TestNetworks.split(root, network).domains().get(0));
    }

    private static String addEndpoints(String firstSwitch, String secondSwitch) {
        return TWO_DOMAINS.replace("\"10.0.0.2\"}", """
                "10.0.0.2"},
                {"id": "rtu-1", "switch": "%s", "port": 10, "ip": "10.0.0.3"},
                {"id": "rtu-2", "switch": "%s", "port": 11, "ip": "10.0.0.4"}""".formatted(firstSwitch, secondSwitch));
    }

    private Update renumber(String json) throws IOException {
        Inventories split = TestNetworks.split(root, json);
        ParentInventory newParent = InventoryNumbers.renumberParent(split.parent(), parent);
        DomainBoundary boundary = DomainBoundary.extract(newParent, "north", "parent", List.of());
        return new Update(
                newParent, InventoryNumbers.renumberDomain(boundary.selectInventory(split.domains()), north, boundary));
    }
}
