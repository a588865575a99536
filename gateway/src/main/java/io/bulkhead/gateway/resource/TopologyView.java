package io.bulkhead.gateway.resource;

import static java.util.stream.Collectors.toMap;

import io.bulkhead.gateway.parent.InventoryIndex;
import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.Site;
import io.bulkhead.model.network.LinkCapacities;
import io.bulkhead.protocol.DomainRevisions;
import io.bulkhead.protocol.DomainStatus;
import io.bulkhead.protocol.LinkStatus;
import io.bulkhead.protocol.Overview;
import io.bulkhead.protocol.TrustState;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@code Topology} schema: the parent's inventory, joined with the state of each element. */
record TopologyView(List<Domain> domains, List<Link> boundaryLinks) {
    record Domain(
            String id,
            String kind,
            @Nullable String region,
            TrustState state,
            boolean drained,
            List<Evidence> evidence,
            long revision) {}

    record Evidence(String kind, String detail, long observedAtMs) {}

    record Link(
            String id,
            LinkEnd a,
            LinkEnd b,
            LinkStatus.State state,
            boolean drained,
            int latencyUs,
            long capacityKbps,
            long reservableKbps,
            List<String> srlgs) {}

    /** {@code reservedKbps} is for the direction that leaves this end. */
    record LinkEnd(
            String domain,
            long reservedKbps,
            @Nullable Double latitude,
            @Nullable Double longitude) {
        LinkEnd(String domain, long reservedKbps, @Nullable Site site) {
            this(
                    domain,
                    reservedKbps,
                    site == null ? null : site.getLatitude(),
                    site == null ? null : site.getLongitude());
        }
    }

    static TopologyView create(Overview overview, InventoryIndex index) {
        Map<Integer, DomainStatus> domainStatuses =
                overview.getDomainsList().stream().collect(toMap(DomainStatus::getNumber, status -> status));
        Map<Integer, LinkStatus> linkStatuses =
                overview.getLinksList().stream().collect(toMap(LinkStatus::getNumber, status -> status));
        DomainStatus unreachable =
                DomainStatus.newBuilder().setState(TrustState.UNREACHABLE).build();
        ParentInventory inventory = index.getInventory();
        return new TopologyView(
                inventory.getDomainsList().stream()
                        .map(domain -> describeDomain(
                                domain.getId(),
                                domain.getKind(),
                                null,
                                domainStatuses.getOrDefault(domain.getNumber(), unreachable)))
                        .toList(),
                inventory.getBoundaryLinksList().stream()
                        .map(link -> describeLink(
                                link,
                                linkStatuses.getOrDefault(link.getNumber(), LinkStatus.getDefaultInstance()),
                                index))
                        .toList());
    }

    /** Returns the top group's children, and then the domains of its regions. */
    static List<Domain> listAllDomains(Overview overview, InventoryIndex index) {
        return Stream.concat(
                        create(overview, index).domains().stream(),
                        overview.getMembersList().stream()
                                .map(member ->
                                        describeDomain(member.getId(), "", member.getRegion(), member.getStatus())))
                .toList();
    }

    private static Domain describeDomain(String id, String kind, @Nullable String region, DomainStatus status) {
        List<Evidence> evidence = status.getEvidenceList().stream()
                .map(item -> new Evidence(item.getKind(), item.getDetail(), item.getObservedAtMs()))
                .toList();
        return new Domain(
                id,
                kind,
                region,
                status.getState(),
                status.getDrained(),
                evidence,
                DomainRevisions.computeRevision(status));
    }

    private static Link describeLink(BoundaryLink link, LinkStatus status, InventoryIndex index) {
        return new Link(
                link.getId(),
                new LinkEnd(
                        index.getDomainId(link.getDomainA()),
                        status.getReservedAToBKbps(),
                        link.hasSiteA() ? link.getSiteA() : null),
                new LinkEnd(
                        index.getDomainId(link.getDomainB()),
                        status.getReservedBToAKbps(),
                        link.hasSiteB() ? link.getSiteB() : null),
                status.getState(),
                status.getDrained(),
                link.getLatencyUs(),
                link.getCapacityKbps(),
                LinkCapacities.getReservableKbps(link),
                link.getSharedSrlgsList().stream().map(index::getSrlgId).toList());
    }
}
