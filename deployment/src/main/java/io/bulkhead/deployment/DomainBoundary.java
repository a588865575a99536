package io.bulkhead.deployment;

import io.bulkhead.model.AccessPort;
import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.SharedSrlg;
import io.bulkhead.transport.Address;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All that the parent's operator tells the operator of a domain that keeps its interior to itself: where the parent
 * is, and the numbers of the elements that both know, by ID.
 */
public record DomainBoundary(
        String domain,
        String parentGroup,
        List<Address> parents,
        Map<String, Integer> boundaryLinks,
        Map<String, Integer> endpoints,
        Map<String, Integer> sharedSrlgs) {

    public static DomainBoundary extract(
            ParentInventory parent, String domain, String parentGroup, List<Address> parents) {
        int number = parent.getDomainsList().stream()
                .filter(entry -> entry.getId().equals(domain))
                .map(DomainEntry::getNumber)
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException("the network has no domain " + domain));
        return new DomainBoundary(
                domain,
                parentGroup,
                parents,
                parent.getBoundaryLinksList().stream()
                        .filter(link -> link.getDomainA() == number || link.getDomainB() == number)
                        .collect(Collectors.toMap(BoundaryLink::getId, BoundaryLink::getNumber)),
                parent.getEndpointsList().stream()
                        .filter(endpoint -> endpoint.getDomain() == number)
                        .collect(Collectors.toMap(EndpointEntry::getId, EndpointEntry::getNumber)),
                parent.getSharedSrlgsList().stream()
                        .collect(Collectors.toMap(SharedSrlg::getId, SharedSrlg::getNumber)));
    }

    /** Returns the numbers that a running domain has, without its parent. */
    public static DomainBoundary extract(DomainInventory running) {
        return new DomainBoundary(
                running.getId(),
                "",
                List.of(),
                running.getPortsList().stream()
                        .collect(Collectors.toMap(BoundaryPort::getLinkId, BoundaryPort::getNumber)),
                running.getEndpointsList().stream().collect(Collectors.toMap(AccessPort::getId, AccessPort::getNumber)),
                running.getSharedSrlgsList().stream()
                        .collect(Collectors.toMap(SharedSrlg::getId, SharedSrlg::getNumber)));
    }

    /**
     * Returns this domain's inventory among {@code split}, after checking that the boundary has all its links and
     * endpoints. It may lack some, since either operator may remove one first.
     */
    public DomainInventory selectInventory(List<DomainInventory> split) {
        DomainInventory inventory = split.stream()
                .filter(candidate -> candidate.getId().equals(domain))
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException("the network has no domain " + domain));
        checkIds(
                "boundary links",
                inventory.getPortsList().stream().map(BoundaryPort::getLinkId),
                boundaryLinks.keySet());
        checkIds("endpoints", inventory.getEndpointsList().stream().map(AccessPort::getId), endpoints.keySet());
        return inventory;
    }

    /** Returns the IDs of the boundary's links and endpoints that {@code inventory} lacks. */
    public Set<String> findOmittedIds(DomainInventory inventory) {
        Set<String> links = new TreeSet<>(boundaryLinks.keySet());
        inventory.getPortsList().forEach(port -> links.remove(port.getLinkId()));
        Set<String> omitted = new TreeSet<>(endpoints.keySet());
        inventory.getEndpointsList().forEach(endpoint -> omitted.remove(endpoint.getId()));
        omitted.addAll(links);
        return omitted;
    }

    private void checkIds(String kind, Stream<String> ids, Set<String> expected) {
        Set<String> actual = ids.collect(Collectors.toCollection(TreeSet::new));
        if (!expected.containsAll(actual)) {
            throw new IllegalArgumentException("the " + kind + " of domain " + domain + " are " + actual
                    + ", but the boundary file expects " + new TreeSet<>(expected));
        }
    }
}
