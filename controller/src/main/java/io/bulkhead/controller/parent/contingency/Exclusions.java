package io.bulkhead.controller.parent.contingency;

import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Route;
import java.util.BitSet;
import java.util.stream.IntStream;

/** What no installed plan may use: links that are down, drained or faulty, and transit domains that are excluded, drained or suspect. */
final class Exclusions {
    private final ParentContext parent;
    private BitSet domains = new BitSet();
    private BitSet links = new BitSet();

    Exclusions(ParentContext parent) {
        this.parent = parent;
    }

    /** Returns whether an element has been added. */
    boolean refresh() {
        BitSet previousDomains = domains;
        BitSet previousLinks = links;
        domains = (BitSet) parent.network()
                .addDrainedDomains(parent.trust().getExcludedDomains())
                .clone();
        parent.trust().getLastResorts().stream()
                .filter(parent.trust()::isSuspect)
                .forEach(domains::set);
        links = (BitSet) parent.network().getDrainedLinks().clone();
        links.or(parent.trust().getLinkFaults().getFaultyLinks());
        IntStream.range(0, parent.topology().getLinkCount())
                .filter(link -> !parent.network().isUsable(link))
                .forEach(links::set);
        return !domains.stream().allMatch(previousDomains::get)
                || !links.stream().allMatch(previousLinks::get);
    }

    boolean isViolatedBy(Entry entry) {
        for (Route route : entry.newRoutes) {
            for (int hop = 0; hop < route.links.length; hop++) {
                if (links.get(route.getPort(hop)) || (hop > 0 && domains.get(route.domains[hop]))) {
                    return true;
                }
            }
        }
        return false;
    }
}
