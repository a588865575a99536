package io.bulkhead.allocation;

import com.google.common.base.Suppliers;
import io.bulkhead.allocation.DomainCosts.Access;
import io.bulkhead.allocation.LinkSearch.End;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.Latency;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The abstract graph at one instant. Immutable and thread-safe. */
public final class TopologyView {
    final BoundaryTopology topology;
    private final @Nullable DomainCosts[] costs;
    private final BitSet unconfirmedLinks;
    private final BitSet excludedDomains;

    /** Stands for this view in caches, which must not keep it alive. */
    final Object id = new Object();

    /** By directed link. Unreachable unless the link is usable and both its domains are available. */
    final int[] linkLatenciesUs;

    /** By domain, and one more: the offset of its ports in an array that has the exits of all domains in sequence. */
    final int[] portOffsets;

    /** {@link #linkLatenciesUs} in the order of {@link #portOffsets}. */
    final int[] exitLatenciesUs;

    /** The results of {@link #getDistancesUs}. */
    private final AtomicReferenceArray<int @Nullable []> distancesUs;

    private final Supplier<TopologyView> optimisticView;

    /**
     * Copies its arguments.
     *
     * @param costs by domain number; null for an unavailable domain
     * @param usableLinks by boundary link number
     */
    public TopologyView(BoundaryTopology topology, @Nullable DomainCosts[] costs, BitSet usableLinks) {
        this(topology, costs, usableLinks, new BitSet());
    }

    /** @param unconfirmedLinks those that are neither up nor down, which the caller must not change */
    public TopologyView(
            BoundaryTopology topology, @Nullable DomainCosts[] costs, BitSet usableLinks, BitSet unconfirmedLinks) {
        this(topology, costs, usableLinks, unconfirmedLinks, new BitSet());
    }

    private TopologyView(
            BoundaryTopology topology,
            @Nullable DomainCosts[] costs,
            BitSet usableLinks,
            BitSet unconfirmedLinks,
            BitSet excludedDomains) {
        this.unconfirmedLinks = unconfirmedLinks;
        this.excludedDomains = excludedDomains;
        this.topology = topology;
        this.costs = costs.clone();
        if (topology.getOutsideDomain() != BoundaryTopology.NO_DOMAIN && costs[topology.getOutsideDomain()] == null) {
            this.costs[topology.getOutsideDomain()] =
                    DomainCosts.createUniformCosts(topology, topology.getOutsideDomain(), Latency.UNREACHABLE);
        }
        linkLatenciesUs = new int[topology.getDirectedLinkCount()];
        for (int link = 0; link < linkLatenciesUs.length; link++) {
            // The state of a region's port is a matter for the group above.
            boolean isUsable = (usableLinks.get(link >> 1) || topology.isOuterLink(link >> 1))
                    && isAvailable(topology.getFromDomain(link))
                    && isAvailable(topology.getToDomain(link));
            linkLatenciesUs[link] = isUsable ? topology.getLatencyUs(link) : Latency.UNREACHABLE;
        }
        portOffsets = new int[topology.getDomainCount() + 1];
        for (int domain = 0; domain < topology.getDomainCount(); domain++) {
            portOffsets[domain + 1] = portOffsets[domain] + topology.exits[domain].length;
        }
        exitLatenciesUs = listByExit(link -> linkLatenciesUs[link]);
        distancesUs = new AtomicReferenceArray<>(topology.getDirectedLinkCount());
        optimisticView = Suppliers.memoize(this::createOptimisticView);
    }

    /**
     * Returns this view for searches that avoid transit through {@code domains}, which the caller must not change. They are
     * faster in it, because its estimates do not lead them there.
     */
    public TopologyView withoutTransit(BitSet domains) {
        return new TopologyView(topology, costs, copyUsableLinks(), unconfirmedLinks, domains);
    }

    /** Returns a region's view with transit through its outside domain. */
    public TopologyView withOutsideCosts(DomainCosts outsideCosts) {
        @Nullable DomainCosts[] allCosts = costs.clone();
        allCosts[topology.getOutsideDomain()] = outsideCosts;
        return new TopologyView(topology, allCosts, copyUsableLinks(), unconfirmedLinks, excludedDomains);
    }

    private BitSet copyUsableLinks() {
        BitSet links = new BitSet();
        for (int link = 0; link < topology.getLinkCount(); link++) {
            links.set(link, isUsable(2 * link));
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
        return linkLatenciesUs[directedLink] < Latency.UNREACHABLE;
    }

    /** In the outside domain, where {@code endpoint} means nothing, the result reaches no port. */
    End getEnd(int domain, int endpoint) {
        DomainCosts domainCosts = getCosts(domain);
        int index = domain == topology.getOutsideDomain()
                ? 0
                : domainCosts.accessIndexes[topology.getEndpointIndex(endpoint)];
        return new End(domain, endpoint, domainCosts.accesses[index]);
    }

    /** Returns the near end of {@code directedLink}, which reaches no other port. */
    End getEndBefore(int directedLink) {
        int domain = topology.getFromDomain(directedLink);
        Access access = new Access(topology.exits[domain].length, Latency.UNREACHABLE);
        access.latenciesUs()[topology.exitIndexes[directedLink]] = 0;
        return new End(domain, 0, access);
    }

    /** Returns this view with every unknown element at its best. An unavailable domain has all its links, and no interior latency. */
    TopologyView getOptimisticView() {
        return optimisticView.get();
    }

    boolean hasSilentSwitches(int domain) {
        return isAvailable(domain) && getCosts(domain).withSilentSwitches != null;
    }

    /** Returns the view in which the silent switches answer, or null if there are none. */
    @Nullable
    TopologyView findViewWithSilentSwitches() {
        @Nullable DomainCosts[] bestCosts = listCostsWithSilentSwitches();
        return Arrays.equals(costs, bestCosts)
                ? null
                : new TopologyView(topology, bestCosts, listLinksWithSilentSwitches(), new BitSet(), excludedDomains);
    }

    private @Nullable DomainCosts[] listCostsWithSilentSwitches() {
        @Nullable DomainCosts[] bestCosts = costs.clone();
        Arrays.setAll(
                bestCosts, domain -> hasSilentSwitches(domain) ? getCosts(domain).withSilentSwitches : costs[domain]);
        return bestCosts;
    }

    /** A silent switch sends no token, so its boundary links are unconfirmed. */
    private BitSet listLinksWithSilentSwitches() {
        BitSet links = copyUsableLinks();
        unconfirmedLinks.stream()
                .filter(link -> hasSilentSwitches(topology.getFromDomain(2 * link))
                        || hasSilentSwitches(topology.getToDomain(2 * link)))
                .forEach(links::set);
        return links;
    }

    private TopologyView createOptimisticView() {
        BitSet links = listLinksWithSilentSwitches();
        @Nullable DomainCosts[] bestCosts = listCostsWithSilentSwitches();
        for (int domain = 0; domain < costs.length; domain++) {
            if (!isFullyAvailable(domain)) {
                bestCosts[domain] = DomainCosts.createUniformCosts(topology, domain, 0);
            }
            if (!isAvailable(domain) || getCosts(domain).awaitsDomain) {
                Arrays.stream(topology.exits[domain]).forEach(exit -> links.set(exit >> 1));
            }
        }
        return Arrays.equals(costs, bestCosts) && excludedDomains.isEmpty()
                ? this
                : new TopologyView(topology, bestCosts, links);
    }

    /**
     * Returns the least latency from the near end of each directed link to the far end of {@code targetLink}, in the order of
     * {@link #portOffsets}. Read-only.
     */
    int[] getDistancesUs(int targetLink) {
        int[] distances = distancesUs.get(targetLink);
        if (distances == null) {
            // Threads that race compute the same result, which is cheaper than making one wait.
            int[] reversedUs = computeDistancesUs(targetLink ^ 1, excludedDomains);
            distances = listByExit(link -> reversedUs[link ^ 1]);
            distancesUs.set(targetLink, distances);
        }
        return distances;
    }

    int getPortOffset(int directedLink) {
        return portOffsets[topology.getFromDomain(directedLink)] + topology.exitIndexes[directedLink];
    }

    private int[] listByExit(IntUnaryOperator getValueOfLink) {
        int[] values = new int[portOffsets[portOffsets.length - 1]];
        int offset = 0;
        for (int[] exits : topology.exits) {
            for (int exit : exits) {
                values[offset++] = getValueOfLink.applyAsInt(exit);
            }
        }
        return values;
    }

    /** Runs {@link LinkSearch#computeDistancesUs} from the near end of {@code firstLink}, whatever the capacity. */
    int[] computeDistancesUs(int firstLink, BitSet avoidedDomains) {
        return new SearchGraph(this, link -> true)
                .computeDistancesUs(
                        getEndBefore(firstLink), null, PathConstraints.NONE.withoutDomains(avoidedDomains), false);
    }
}
