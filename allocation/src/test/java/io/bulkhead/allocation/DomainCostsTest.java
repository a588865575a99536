package io.bulkhead.allocation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.Site;
import io.bulkhead.protocol.AccessCosts;
import io.bulkhead.protocol.CostAdvertisement;
import io.bulkhead.protocol.UplinkCosts;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.InvalidClaimException;
import io.bulkhead.routing.Latency;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class DomainCostsTest {
    /** Domain 0 has ports 0 and 2, one degree of latitude (371 us of light) apart, and endpoints 0 and 1. */
    private static final BoundaryTopology TOPOLOGY = new BoundaryTopology(ParentInventory.newBuilder()
            .addDomains(DomainEntry.newBuilder().setNumber(0).setId("a"))
            .addDomains(DomainEntry.newBuilder().setNumber(1).setId("b"))
            .addDomains(DomainEntry.newBuilder().setNumber(2).setId("c"))
            .addBoundaryLinks(createLink(0, 0, 1, 45))
            .addBoundaryLinks(createLink(2, 0, 2, 46))
            .addBoundaryLinks(createLink(3, 1, 2, 47))
            .addEndpoints(EndpointEntry.newBuilder().setNumber(0).setId("e0").setDomain(0))
            .addEndpoints(EndpointEntry.newBuilder().setNumber(1).setId("e1").setDomain(0))
            .addEndpoints(EndpointEntry.newBuilder().setNumber(2).setId("e2").setDomain(1))
            .build());

    private static final CostAdvertisement VALID = CostAdvertisement.newBuilder()
            .addAllPorts(List.of(2, 0))
            .addAllPortLatenciesUs(List.of(0, 600, 600, 0))
            .addAccessCosts(AccessCosts.newBuilder().addEndpoints(0).addAllLatenciesUs(List.of(500, 100)))
            .build();

    private static BoundaryLink.Builder createLink(int number, int domainA, int domainB, double latitude) {
        return BoundaryLink.newBuilder()
                .setNumber(number)
                .setId("l" + number)
                .setDomainA(domainA)
                .setDomainB(domainB)
                .setSiteA(Site.newBuilder().setLatitude(latitude));
    }

    private static void assertRejected(String kind, String detail, Consumer<CostAdvertisement.Builder> change) {
        CostAdvertisement.Builder advertisement = VALID.toBuilder();
        change.accept(advertisement);
        assertThatExceptionOfType(InvalidClaimException.class)
                .isThrownBy(() -> DomainCosts.parse(TOPOLOGY, 0, advertisement.build()))
                .satisfies(exception -> assertThat(exception.getKind()).isEqualTo(kind))
                .withMessageContaining(detail);
    }

    @Test
    void ordersPortsByNumberAndTreatsOmittedEndpointsAsUnreachable() throws InvalidClaimException {
        DomainCosts costs = DomainCosts.parse(TOPOLOGY, 0, VALID);

        assertThat(costs.accesses[costs.accessIndexes[0]].latenciesUs()).containsExactly(100, 500, 0);
        assertThat(costs.accesses[costs.accessIndexes[1]].latenciesUs())
                .containsExactly(Latency.UNREACHABLE, Latency.UNREACHABLE, 0);
    }

    @Test
    void rejectsPortsThatAreNotTheDomainsOwn() {
        for (int port : new int[] {1, 3, 99, -1}) {
            assertRejected(
                    InvalidClaimException.PHANTOM_PORT,
                    "port " + Integer.toUnsignedString(port),
                    advertisement -> advertisement.setPorts(0, port));
        }
    }

    @Test
    void rejectsEndpointsThatAreNotTheDomainsOwn() {
        for (int endpoint : new int[] {2, 99, -1}) {
            assertRejected(
                    InvalidClaimException.PHANTOM_ENDPOINT,
                    "endpoint " + Integer.toUnsignedString(endpoint),
                    advertisement -> advertisement.getAccessCostsBuilder(0).setEndpoints(0, endpoint));
        }
    }

    @Test
    void rejectsALatencyBelowThatOfLight() {
        assertRejected(
                InvalidClaimException.IMPOSSIBLE_LATENCY,
                "from l2 to l0 is 369 us, but light needs 370 us",
                advertisement -> advertisement.setPortLatenciesUs(1, 369));
    }

    @Test
    void rejectsDuplicatesAndWrongSizes() {
        String kind = InvalidClaimException.MALFORMED;
        assertRejected(kind, "duplicate port 0", advertisement -> advertisement.setPorts(0, 0));
        assertRejected(kind, "has 5 values, expected 4", advertisement -> advertisement.addPortLatenciesUs(1));
        assertRejected(
                kind,
                "has 3 values, expected 2",
                advertisement -> advertisement.getAccessCostsBuilder(0).addLatenciesUs(1));
        assertRejected(
                kind, "duplicate endpoint 0", advertisement -> advertisement.addAccessCosts(VALID.getAccessCosts(0)));
    }

    @Test
    void rejectsMalformedGroupsAndUplinks() {
        String kind = InvalidClaimException.MALFORMED;
        UplinkCosts uplink = UplinkCosts.newBuilder()
                .setId(1)
                .addAllLatenciesUs(List.of(1, 1))
                .build();
        assertRejected(kind, "port_groups has 1 values", advertisement -> advertisement.addPortGroups(1));
        assertRejected(
                kind,
                "uplinks has 9 values",
                advertisement -> advertisement.getAccessCostsBuilder(0).addAllUplinks(Collections.nCopies(9, uplink)));
        assertRejected(
                kind,
                "uplink ID is 0",
                advertisement -> advertisement
                        .getAccessCostsBuilder(0)
                        .addUplinks(uplink.toBuilder().clearId()));
        assertRejected(
                kind,
                "uplinks.latencies_us has 3 values",
                advertisement -> advertisement
                        .getAccessCostsBuilder(0)
                        .addUplinks(uplink.toBuilder().addLatenciesUs(1)));
    }
}
