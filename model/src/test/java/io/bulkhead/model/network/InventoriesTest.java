package io.bulkhead.model.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.SharedSrlg;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class InventoriesTest {
    private final Network network = new Network(
            List.of(new Domain("north", null, null), new Domain("south", null, null)),
            List.of(
                    new Switch("north-switch-1", "north"),
                    new Switch("south-switch-1", "south"),
                    new Switch("north-switch-2", "north"),
                    new Switch("south-switch-2", "south")),
            List.of(
                    new Link("north-link", "north-switch-1", "north-switch-2", 1, 10, List.of("north-duct", "river")),
                    new Link("south-link", "south-switch-1", "south-switch-2", 2, 10, List.of("river")),
                    new Link("boundary", "north-switch-2", "south-switch-1", 3, 10, List.of("bridge"))),
            List.of(new Endpoint("pmu", "north-switch-1", 1), new Endpoint("pdc", "south-switch-2", 2)));
    private final Inventories inventories = Inventories.split(network, new Random(1));

    @Test
    void parentLearnsNoInteriorElement() {
        assertThat(inventories.parent().toString())
                .contains("boundary")
                .doesNotContain("switch-", "north-link", "south-link", "north-duct");
    }

    @Test
    void domainLearnsNothingOfAnotherDomain() {
        assertThat(inventories.domains().get(0).toString()).contains("pmu").doesNotContain("south", "pdc");
    }

    @Test
    void sharesSrlgsThatContainABoundaryLinkOrSpanDomains() {
        DomainInventory north = inventories.domains().get(0);

        assertThat(inventories.parent().getSharedSrlgsList())
                .extracting(SharedSrlg::getId)
                .containsExactly("river", "bridge");
        assertThat(north.getPrivateSrlgsList()).containsExactly("north-duct");
        assertThat(north.getLinks(0).getSharedSrlgsList()).containsExactly(0);
        assertThat(north.getLinks(0).getPrivateSrlgsList()).containsExactly(0);
    }

    @Test
    void boundaryLinkNumberNamesThePortAtEachEnd() {
        BoundaryLink link = inventories.parent().getBoundaryLinks(0);
        BoundaryPort portA = inventories.domains().get(link.getDomainA()).getPorts(0);
        BoundaryPort portB = inventories.domains().get(link.getDomainB()).getPorts(0);

        assertThat(List.of(portA.getNumber(), portB.getNumber())).containsOnly(link.getNumber());
        assertThat(List.of(portA.getSwitchNumber(), portB.getSwitchNumber())).containsExactly(1, 0);
        assertThat(portA.getSwitchPort()).isEqualTo(network.getLink("boundary").portA());
    }
}
