package io.bulkhead.allocation;

import com.google.common.base.Suppliers;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.Latency;
import io.bulkhead.routing.SearchTree;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The abstract graph at one instant. Immutable and thread-safe. */
public final class TopologyView {
    final BoundaryTopology topology;
    private final @Nullable DomainCosts[] costs;
    private final BitSet barredDomains;

    /** By link: it is usable and both its domains are available. */
    private final boolean[] usableLinks;

    /** By directed link: the least latency from the far end of each directed link to its own far end. */
    private final AtomicReferenceArray<int @Nullable []> distancesUs;

    /** By domain: where its access rows start in {@code remainingUs}. */
    private final int[] firstAccessRows;

    private final AtomicReferenceArray<int @Nullable []> remainingUs;
    private final Supplier<TopologyView> optimisticView;
    private final Supplier<TopologyView> transposedView;

    /**
     * Copies its arguments.
     *
     * @param costs by domain number; null for an unavailable domain
     * @param usableLinks by boundary link number
     */
    public TopologyView(BoundaryTopology topology, @Nullable DomainCosts[] costs, BitSet usableLinks) {
        this(topology, costs, usableLinks, new BitSet());
    }

    private TopologyView(
            BoundaryTopology topology, @Nullable DomainCosts[] costs, BitSet usableLinks, BitSet barredDomains) {
        this.barredDomains = barredDomains;
        this.topology = topology;
        this.costs = costs.clone();
        if (topology.getOutsideDomain() != BoundaryTopology.NO_DOMAIN && costs[topology.getOutsideDomain()] == null) {
            this.costs[topology.getOutsideDomain()] = DomainCosts.createOutsideCosts(topology);
        }
        this.usableLinks = new boolean[topology.getLinkCount()];
        for (int link = 0; link < this.usableLinks.length; link++) {
            // The state of a region's port is a matter for the group above.
            this.usableLinks[link] = (usableLinks.get(link) || topology.isOuterLink(link))
                    && isAvailable(topology.getFromDomain(2 * link))
                    && isAvailable(topology.getToDomain(2 * link));
        }
        distancesUs = new AtomicReferenceArray<>(topology.getDirectedLinkCount());
        firstAccessRows = new int[costs.length];
        int rowCount = 0;
        for (int domain = 0; domain < costs.length; domain++) {
            firstAccessRows[domain] = rowCount;
            DomainCosts domainCosts = costs[domain];
            rowCount += domainCosts == null ? 0 : domainCosts.accessLatenciesUs.length;
        }
        remainingUs = new AtomicReferenceArray<>(rowCount);
        optimisticView = Suppliers.memoize(this::createOptimisticView);
        transposedView = Suppliers.memoize(this::createTransposedView);
    }

    /**
     * Returns this view for searches that avoid transit through {@code domains}, which the caller must not change. They are
     * faster in it, because its estimates do not lead them there.
     */
    public TopologyView withoutTransit(BitSet domains) {
        return new TopologyView(topology, costs, copyUsableLinks(), domains);
    }

    /** Returns a region's view with transit through its outside domain. */
    public TopologyView withOutsideCosts(DomainCosts outsideCosts) {
        @Nullable DomainCosts[] allCosts = costs.clone();
        allCosts[topology.getOutsideDomain()] = outsideCosts;
        return new TopologyView(topology, allCosts, copyUsableLinks(), barredDomains);
    }

    private BitSet copyUsableLinks() {
        BitSet links = new BitSet();
        for (int link = 0; link < usableLinks.length; link++) {
            links.set(link, usableLinks[link]);
        }
        return links;
    }

    boolean isAvailable(int domain) {
        return costs[domain] != null;
    }

    /** Returns whether {@code domain} is available, and so is every domain in it. */
    boolean isFullyAvailable(int domain) {
        return isAvailable(domain) && !getCosts(domain).omitsDomains;
    }

    DomainCosts getCosts(int domain) {
        return Objects.requireNonNull(costs[domain]);
    }

    boolean isUsable(int directedLink) {
        return usableLinks[directedLink >> 1];
    }

    int[] getAccessLatenciesUs(int domain, int endpoint) {
        DomainCosts domainCosts = getCosts(domain);
        return domainCosts.accessLatenciesUs[domainCosts.accessRows[topology.getEndpointIndex(endpoint)]];
    }

    /** Returns this view with every unavailable domain at its best: all its links usable, and no interior latency. */
    TopologyView getOptimisticView() {
        return optimisticView.get();
    }

    private TopologyView createOptimisticView() {
        BitSet links = copyUsableLinks();
        @Nullable DomainCosts[] bestCosts = costs.clone();
        for (int domain = 0; domain < costs.length; domain++) {
            if (!isFullyAvailable(domain)) {
                bestCosts[domain] = DomainCosts.createZeroCosts(topology, domain);
            }
            if (!isAvailable(domain)) {
                Arrays.stream(topology.exits[domain]).forEach(exit -> links.set(exit >> 1));
            }
        }
        return Arrays.equals(costs, bestCosts) && barredDomains.isEmpty()
                ? this
                : new TopologyView(topology, bestCosts, links);
    }

    /** Returns the least latency from the far end of each directed link to an endpoint. Read-only. */
    int[] getRemainingUs(int domain, int endpoint) {
        int slot = firstAccessRows[domain] + getCosts(domain).accessRows[topology.getEndpointIndex(endpoint)];
        int[] remaining = remainingUs.get(slot);
        if (remaining == null) {
            remaining = computeRemainingUs(domain, getAccessLatenciesUs(domain, endpoint));
            remainingUs.set(slot, remaining);
        }
        return remaining;
    }

    /** Returns, at index {@code link ^ 1}, the least latency from an endpoint to the near end of each directed link. Read-only. */
    int[] getElapsedUs(int domain, int endpoint) {
        return transposedView.get().getRemainingUs(domain, endpoint);
    }

    private TopologyView createTransposedView() {
        @Nullable DomainCosts[] transposed = new DomainCosts[costs.length];
        for (int domain = 0; domain < costs.length; domain++) {
            if (isAvailable(domain)) {
                transposed[domain] = getCosts(domain).transposeCosts();
            }
        }
        return Arrays.equals(costs, transposed)
                ? this
                : new TopologyView(topology, transposed, copyUsableLinks(), barredDomains);
    }

    private int[] computeRemainingUs(int domain, int[] accessLatenciesUs) {
        int[] remaining = new int[topology.getDirectedLinkCount()];
        Arrays.fill(remaining, Latency.UNREACHABLE);
        for (int portIndex = 0; portIndex < accessLatenciesUs.length; portIndex++) {
            int entry = topology.exits[domain][portIndex] ^ 1;
            if (isUsable(entry) && accessLatenciesUs[portIndex] < Latency.UNREACHABLE) {
                lowerLatencies(remaining, getDistancesUs(entry), accessLatenciesUs[portIndex]);
            }
        }
        return remaining;
    }

    private static void lowerLatencies(int[] latenciesUs, int[] otherUs, int offsetUs) {
        for (int index = 0; index < latenciesUs.length; index++) {
            latenciesUs[index] = Math.min(latenciesUs[index], otherUs[index] + offsetUs);
        }
    }

    /** Threads that race compute the same result, which is cheaper than making one wait. */
    int[] getDistancesUs(int targetLink) {
        int[] distances = distancesUs.get(targetLink);
        if (distances == null) {
            distances = computeDistancesUs(targetLink);
            distancesUs.set(targetLink, distances);
        }
        return distances;
    }

    private int[] computeDistancesUs(int targetLink) {
        SearchTree tree = new SearchTree(topology.getDirectedLinkCount());
        tree.setLabel(targetLink, 0, 0, SearchTree.NO_NODE);
        for (int link = tree.settleNext(); link != SearchTree.NO_NODE; link = tree.settleNext()) {
            int domain = topology.fromDomains[link];
            if (barredDomains.get(domain)) {
                continue;
            }
            int[] exits = topology.exits[domain];
            int[] portLatenciesUs = getCosts(domain).portLatenciesUs;
            int exitIndex = topology.exitIndexes[link];
            long linkCost = tree.getCost(link) + topology.getLatencyUs(link);
            for (int entryIndex = 0; entryIndex < exits.length; entryIndex++) {
                int entry = exits[entryIndex] ^ 1;
                long cost = linkCost + portLatenciesUs[entryIndex * exits.length + exitIndex];
                if (cost < tree.getCost(entry)
                        && cost < Latency.UNREACHABLE
                        && entryIndex != exitIndex
                        && isUsable(entry)) {
                    tree.setLabel(entry, cost, 0, link);
                }
            }
        }
        int[] distances = new int[tree.getNodeCount()];
        Arrays.setAll(distances, tree::getDistanceUs);
        return distances;
    }
}
