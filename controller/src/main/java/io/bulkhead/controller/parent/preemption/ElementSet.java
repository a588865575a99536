package io.bulkhead.controller.parent.preemption;

import io.bulkhead.allocation.CapacityDeficit;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.routing.BoundaryTopology;
import java.util.BitSet;
import java.util.stream.IntStream;

/** A set of domains and undirected boundary links. */
final class ElementSet {
    private final BitSet domains = new BitSet();
    private final BitSet links = new BitSet();

    /** Returns whether that has added any element. */
    boolean addShortage(CapacityDeficit shortage, BoundaryTopology topology) {
        int previousCount = domains.cardinality() + links.cardinality();
        IntStream.range(0, topology.getDomainCount())
                .filter(shortage::hasDomain)
                .forEach(domains::set);
        IntStream.range(0, topology.getLinkCount()).filter(shortage::hasLink).forEach(links::set);
        return domains.cardinality() + links.cardinality() > previousCount;
    }

    void addPath(Path path) {
        domains.set(path.direction.source.getDomain());
        for (int index = 0; path.route != null && index < path.route.links.length; index++) {
            links.set(path.route.getPort(index));
            domains.set(path.route.domains[index + 1]);
        }
    }

    void clear() {
        domains.clear();
        links.clear();
    }

    boolean intersects(ElementSet other) {
        return domains.intersects(other.domains) || links.intersects(other.links);
    }

    boolean isCrossedBy(Path path) {
        for (int index = 0; path.route != null && index < path.route.links.length; index++) {
            if (links.get(path.route.getPort(index))) {
                return true;
            }
        }
        return entersDomain(path, domains);
    }

    static boolean entersDomain(Path path, BitSet domains) {
        if (path.route == null) {
            return domains.get(path.direction.source.getDomain());
        }
        for (int domain : path.route.domains) {
            if (domains.get(domain)) {
                return true;
            }
        }
        return false;
    }
}
