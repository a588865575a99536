package io.bulkhead.controller.parent.operations;

import io.bulkhead.allocation.RegionLeg;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.PathState;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.update.Move;
import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.SharedSrlg;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.Footprint;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.protocol.Scope;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/** Boundary links, domains and legs that are drained. */
public final class Selection {
    final BitSet links = new BitSet();
    final BitSet domains = new BitSet();

    private final BoundaryTopology topology;

    /** The sets are trees, because a domain could choose leg IDs whose hashes collide. */
    private final Int2ObjectMap<LongSet> legsByDomain = new Int2ObjectOpenHashMap<>();

    /** The endpoints of the selected domains in this group's regions. */
    private final IntSet endpoints = new IntOpenHashSet();

    Selection(BoundaryTopology topology) {
        this.topology = topology;
    }

    /** Returns the number of {@code element} if it is a shared SRLG, and otherwise -1. */
    static int findSharedSrlg(BoundaryTopology topology, Element element) {
        return topology.getInventory().getSharedSrlgsList().stream()
                .filter(srlg ->
                        element.getKind() == Element.Kind.SRLG && srlg.getId().equals(element.getId()))
                .mapToInt(SharedSrlg::getNumber)
                .findAny()
                .orElse(-1);
    }

    /** Adds a domain, a boundary link or the boundary links of an SRLG. Returns whether the inventory has it. */
    boolean addElement(Element element) {
        DomainEntry domain = element.getKind() == Element.Kind.DOMAIN ? topology.findDomain(element.getId()) : null;
        if (domain != null) {
            domains.set(domain.getNumber());
            return true;
        }
        int srlg = findSharedSrlg(topology, element);
        boolean isKnown = srlg >= 0;
        for (BoundaryLink link : topology.getInventory().getBoundaryLinksList()) {
            boolean isNamed =
                    element.getKind() == Element.Kind.LINK && link.getId().equals(element.getId());
            if (isNamed && !topology.isOuterLink(link.getNumber())) {
                links.set(link.getNumber());
                isKnown = true;
            }
        }
        addSharedSrlg(srlg);
        return isKnown;
    }

    void addSharedSrlg(int srlg) {
        for (BoundaryLink link : topology.getInventory().getBoundaryLinksList()) {
            if (link.getSharedSrlgsList().contains(srlg)) {
                links.set(link.getNumber());
            }
        }
    }

    boolean isEmpty() {
        return links.isEmpty() && domains.isEmpty() && legsByDomain.isEmpty();
    }

    /** A leg ID counts only in {@code domain}, so that no domain can select a flow that does not cross it. */
    void addLegs(int domain, List<Long> legIds) {
        if (!legIds.isEmpty()) {
            legsByDomain.computeIfAbsent(domain, unused -> new LongRBTreeSet()).addAll(legIds);
        }
    }

    void addScope(Scope scope) {
        if (scope.hasElement()) {
            addElement(scope.getElement());
        }
        for (Footprint footprint : scope.getFootprintsList()) {
            DomainEntry domain = topology.findDomain(footprint.getDomain());
            if (domain != null) {
                addLegs(domain.getNumber(), footprint.getLegIdsList());
                footprint.getEndpointsList().forEach(endpoint -> addEndpoint(domain.getNumber(), endpoint));
            }
        }
    }

    private void addEndpoint(int domain, int number) {
        EndpointEntry endpoint = topology.findEndpoint(number);
        if (endpoint != null && endpoint.getDomain() == domain) {
            endpoints.add(number);
            legsByDomain.computeIfAbsent(domain, unused -> new LongRBTreeSet());
        }
    }

    /** Returns the numbers of the endpoints in the selected domains. */
    List<Integer> listEndpoints() {
        return topology.getInventory().getEndpointsList().stream()
                .filter(this::hasEndpoint)
                .map(EndpointEntry::getNumber)
                .toList();
    }

    private boolean hasEndpoint(EndpointEntry endpoint) {
        return domains.get(endpoint.getDomain()) || endpoints.contains(endpoint.getNumber());
    }

    /** Returns the IDs by which a region's parent knows the selected legs: first legs, and the legs of its routes. */
    LongSortedSet collectInheritedLegIds(RouteTable routes) {
        LongSortedSet legIds = new LongAVLTreeSet();
        legsByDomain.values().forEach(legIds::addAll);
        for (Route route : isEmpty() ? List.<Route>of() : routes.getRoutes()) {
            if (route.isInherited && isCrossedBy(route.getRecord(), route.getSourceDomain())) {
                for (RegionLeg leg : RegionLeg.splitRoute(topology, route.getRecord())) {
                    if (isCrossedBy(leg.route(), route.getSourceDomain())) {
                        legIds.add(leg.id());
                    }
                }
            }
        }
        return legIds;
    }

    /** {@code route} may be a part of one. A selected domain counts unless the route ends there. */
    private boolean isCrossedBy(RouteRecord route, int sourceDomain) {
        for (int index = 0; index < route.getLinksCount(); index++) {
            int domain = topology.getToDomain(route.getLinks(index));
            if (links.get(route.getLinks(index) >> 1)
                    || (domains.get(domain) && index < route.getLinksCount() - 1)
                    || hasLeg(domain, route.getLegIds(index))) {
                return true;
            }
        }
        return hasLeg(sourceDomain, route.getPrefixId());
    }

    boolean hasEndpointOf(Flow flow) {
        return hasEndpoint(flow.source) || hasEndpoint(flow.destination);
    }

    /** Returns the selected domains in which {@code flow} has no endpoint. */
    public List<String> listTransitDomainIds(Flow flow) {
        return domains.stream()
                .filter(domain -> !flow.hasEndpointIn(domain))
                .mapToObj(domain -> topology.getDomain(domain).getId())
                .toList();
    }

    /** Returns whether {@code path} has a selected link or leg, or a selected domain in which it has no endpoint. */
    boolean isCrossedBy(Path path) {
        Route route = path.route;
        for (int index = 0; route != null && index < route.links.length; index++) {
            int domain = route.domains[index + 1];
            if (links.get(route.getPort(index))
                    || (domains.get(domain) && !path.flow.hasEndpointIn(domain))
                    || hasLeg(domain, route.getRecord().getLegIds(index))) {
                return true;
            }
        }
        int sourceDomain = path.direction.source.getDomain();
        return hasLeg(sourceDomain, path.getRecord().getFirstLegId())
                || hasLeg(sourceDomain, path.getRecord().getRoute().getPrefixId());
    }

    boolean isCrossedByAny(List<Path> paths) {
        return paths.stream().anyMatch(this::isCrossedBy);
    }

    /** Returns the paths of {@code flow} that do not cross the selection. */
    public List<Path> listAvoidingPaths(Flow flow) {
        return flow.getPaths().stream().filter(path -> !isCrossedBy(path)).toList();
    }

    /** Returns whether {@code domain}, or one of its legs, is selected. */
    boolean hasPartOf(int domain) {
        return domains.get(domain) || legsByDomain.containsKey(domain);
    }

    private boolean hasLeg(int domain, long legId) {
        LongSet legIds = legsByDomain.get(domain);
        return legIds != null && legId != 0 && legIds.contains(legId);
    }

    /** Returns the flows with a present, prepared or retiring path in the selection. It visits no other domain's. */
    Set<Flow> findFlows(RouteTable routes, Children children) {
        Set<Flow> found = new ObjectLinkedOpenHashSet<>();
        for (BoundaryLink link : topology.getInventory().getBoundaryLinksList()) {
            for (int directedLink = 2 * link.getNumber(); directedLink <= 2 * link.getNumber() + 1; directedLink++) {
                int domain = topology.getToDomain(directedLink);
                boolean selectsAll = links.get(link.getNumber()) || domains.get(domain);
                if (selectsAll || legsByDomain.containsKey(domain)) {
                    for (Route route : routes.copyRoutesOnLink(directedLink)) {
                        if (selectsAll
                                || endpoints.contains(route.getRecord().getEndpoint())
                                || hasLeg(domain, route.getRecord().getLegIds(route.findLinkIndex(directedLink)))) {
                            route.paths.forEach(path -> found.add(path.flow));
                        }
                    }
                }
            }
        }
        for (Child child : children.getAll()) {
            if (hasPartOf(child.number)) {
                child.ingressFlows.stream().filter(this::usesIngress).forEach(flow -> found.add(flow.owner));
            }
        }
        return found;
    }

    private boolean usesIngress(Flow flow) {
        return (hasEndpointOf(flow) && !flow.getPaths().isEmpty())
                || flow.copyHeldPaths().stream()
                        .anyMatch(path -> path.getState() != PathState.DRAINING && isCrossedBy(path));
    }

    Move createEvacuation(Flow flow) {
        return Move.createEvacuation(flow, listAvoidingPaths(flow), listTransitDomainIds(flow));
    }
}
