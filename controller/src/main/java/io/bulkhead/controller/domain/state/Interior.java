package io.bulkhead.controller.domain.state;

import io.bulkhead.controller.DomainSettings;
import io.bulkhead.controller.domain.allocation.PortLoads;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.model.SwitchEntry;
import io.bulkhead.model.match.PrefixMap;
import io.bulkhead.model.match.Prefixes;
import io.bulkhead.protocol.CostAdvertisement;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.routing.CapacityLedger;
import io.bulkhead.routing.InteriorGraph;
import io.bulkhead.routing.InteriorRouter;
import io.bulkhead.routing.Leg;
import io.bulkhead.routing.Reservation;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The domain's network as legs see it: their ports, their health and their capacity. */
public final class Interior {
    public final DomainInventory inventory;
    public final InteriorGraph graph;
    public final InteriorRouter router;
    public final NetworkState network;
    public final PortLoads portLoads;

    /** By directed link: the port of the switch that it leaves. */
    private final int[] linkPorts;

    private final Int2IntMap boundarySwitchPorts = new Int2IntOpenHashMap();
    private final Int2ObjectMap<AccessPort> endpointsByNumber = new Int2ObjectOpenHashMap<>();
    private final PrefixMap<AccessPort> endpointsByIp = new PrefixMap<>();
    private final Map<String, AccessPort> endpoints = new HashMap<>();

    /** As {@link #router}, without the {@link #impairedLinks}. It is current only while there are any. */
    private final InteriorRouter unimpairedRouter;

    private final BitSet impairedLinks = new BitSet();
    /** As {@link #unimpairedRouter}, without the {@link #faultyLinks}. */
    private final InteriorRouter faultlessRouter;

    /** The impaired links, and those that flows need not leave. */
    private final BitSet faultyLinks = new BitSet();

    private BitSet drainedLinks = new BitSet();
    private BitSet drainedSwitches = new BitSet();
    private long reservedKbps;
    private long releaseCount;
    private long changeCount;
    private int stalePathCount;

    Interior(DomainInventory inventory, DomainSettings settings) {
        this.inventory = inventory;
        graph = new InteriorGraph(inventory);
        router = new InteriorRouter(graph);
        unimpairedRouter = new InteriorRouter(graph, router);
        faultlessRouter = new InteriorRouter(graph, router);
        network = new NetworkState(inventory, graph.getLinkCount(), settings.connectTimeoutNs());
        portLoads = new PortLoads(inventory, network);
        linkPorts = new int[2 * graph.getLinkCount()];
        for (InteriorLink link : inventory.getLinksList()) {
            linkPorts[2 * link.getNumber()] = link.getPortA();
            linkPorts[2 * link.getNumber() + 1] = link.getPortB();
        }
        for (BoundaryPort port : inventory.getPortsList()) {
            boundarySwitchPorts.put(port.getNumber(), port.getSwitchPort());
        }
        for (AccessPort endpoint : inventory.getEndpointsList()) {
            endpointsByNumber.put(endpoint.getNumber(), endpoint);
            Prefixes.listPrefixes(endpoint).forEach(prefix -> endpointsByIp.putPrefix(prefix, endpoint));
            endpoints.put(endpoint.getId(), endpoint);
        }
    }

    public @Nullable AccessPort findEndpoint(String id) {
        return endpoints.get(id);
    }

    int getAccessSwitchPort(int endpoint) {
        return getEndpoint(endpoint).getSwitchPort();
    }

    public AccessPort getEndpoint(int number) {
        return Objects.requireNonNull(endpointsByNumber.get(number));
    }

    public @Nullable AccessPort findEndpointByIp(int ip) {
        return endpointsByIp.findOwner(ip);
    }

    /** Returns the switch port by which {@code leg} leaves its switch at {@code index}. */
    public int getOutPort(Leg leg, int index) {
        return index < leg.getLinkCount() ? linkPorts[leg.getLink(index)] : boundarySwitchPorts.get(leg.getExitPort());
    }

    public int getSwitch(Leg leg, int index) {
        return index == 0 ? leg.getStartSwitch() : graph.getToSwitch(leg.getLink(index - 1));
    }

    /** No later search uses these elements. The legs on them go on forwarding. */
    public boolean isSwitchDrained(int switchNumber) {
        return drainedSwitches.get(switchNumber);
    }

    /** Also true if a switch at its end is drained. */
    public boolean isLinkDrained(InteriorLink link) {
        return drainedLinks.get(link.getNumber())
                || isSwitchDrained(link.getSwitchA())
                || isSwitchDrained(link.getSwitchB());
    }

    void setDrained(BitSet links, BitSet switches) {
        drainedLinks = links;
        drainedSwitches = switches;
        network.markChanged();
    }

    /**
     * Makes a link a last resort for new legs, or ends that. The legs on it go on forwarding.
     *
     * @param isImpaired flows leave it, and take no other such link instead
     * @param isFaulty it flaps, drops some frames or has a slow port, which is still better than an impaired link
     */
    public void setLinkFaults(int linkNumber, boolean isImpaired, boolean isFaulty) {
        if (impairedLinks.get(linkNumber) != isImpaired || faultyLinks.get(linkNumber) != (isImpaired || isFaulty)) {
            impairedLinks.set(linkNumber, isImpaired);
            faultyLinks.set(linkNumber, isImpaired || isFaulty);
            network.markChanged();
        }
    }

    /** Includes the impaired links. */
    public boolean hasFaultyLinks() {
        return !faultyLinks.isEmpty();
    }

    public BitSet copyFaultyLinks() {
        return (BitSet) faultyLinks.clone();
    }

    public <T> T runSearch(Function<InteriorRouter, T> search, Predicate<T> isComplete) {
        return runSearch(search, isComplete, Reserve.getDefaultInstance());
    }

    /**
     * Runs {@code search} without the faulty links, then without the impaired ones, and then with all, until a result
     * {@code isComplete} or {@code reserve} admits no further links.
     */
    public <T> T runSearch(Function<InteriorRouter, T> search, Predicate<T> isComplete, Reserve reserve) {
        boolean avoidsFaultyLinks = reserve.getAvoidsFaultyLinks();
        if (faultyLinks.isEmpty()) {
            return search.apply(router);
        }
        T result = search.apply(faultlessRouter);
        if (!isComplete.test(result) && !avoidsFaultyLinks && !faultyLinks.equals(impairedLinks)) {
            result = search.apply(impairedLinks.isEmpty() ? router : unimpairedRouter);
        }
        boolean isFinal = isComplete.test(result)
                || avoidsFaultyLinks
                || reserve.getExcludesImpairedLinks()
                || impairedLinks.isEmpty();
        return isFinal ? result : search.apply(router);
    }

    public static <T> T runSearch(
            @Nullable InteriorRouter preferredRouter,
            InteriorRouter lastResortRouter,
            Function<InteriorRouter, T> search,
            Predicate<T> isFinal) {
        if (preferredRouter != null) {
            T result = search.apply(preferredRouter);
            if (isFinal.test(result)) {
                return result;
            }
        }
        return search.apply(lastResortRouter);
    }

    /** Copies the network's state to the domain's own routers, and returns whether any element became usable. */
    public boolean updateRouters() {
        if (!faultyLinks.isEmpty()) {
            updateRouter(faultlessRouter);
            faultyLinks.stream().forEach(link -> faultlessRouter.setLinkUsable(link, false));
        }
        if (!impairedLinks.isEmpty()) {
            updateRouter(unimpairedRouter);
            impairedLinks.stream().forEach(link -> unimpairedRouter.setLinkUsable(link, false));
        }
        return updateRouter(router);
    }

    /** Copies the network's state to {@code target}, and returns whether any element became usable. */
    public boolean updateRouter(InteriorRouter target) {
        boolean isImproved = false;
        for (SwitchEntry entry : inventory.getSwitchesList()) {
            boolean isReady = network.isSwitchReady(entry.getNumber()) && !drainedSwitches.get(entry.getNumber());
            isImproved |= target.setSwitchUsable(entry.getNumber(), isReady) && isReady;
        }
        for (InteriorLink link : inventory.getLinksList()) {
            boolean isUsable = network.isLinkUsable(link.getNumber()) && !drainedLinks.get(link.getNumber());
            isImproved |= target.setLinkUsable(link.getNumber(), isUsable) && isUsable;
        }
        return isImproved;
    }

    public CostAdvertisement computeAdvertisement() {
        CostAdvertisement costs = router.computeAdvertisement();
        if (network.areAllSwitchesReady()) {
            return costs;
        }
        InteriorRouter optimistic = new InteriorRouter(graph);
        for (SwitchEntry entry : inventory.getSwitchesList()) {
            optimistic.setSwitchUsable(
                    entry.getNumber(),
                    !network.isSwitchDead(entry.getNumber()) && !drainedSwitches.get(entry.getNumber()));
        }
        for (InteriorLink link : inventory.getLinksList()) {
            optimistic.setLinkUsable(
                    link.getNumber(), !network.isLinkDown(link.getNumber()) && !drainedLinks.get(link.getNumber()));
        }
        CostAdvertisement optimisticCosts = optimistic.computeAdvertisement();
        return optimisticCosts.equals(costs)
                ? costs
                : costs.toBuilder().setWithSilentSwitches(optimisticCosts).build();
    }

    /** Returns whether {@code leg} is known to drop packets. */
    public boolean isBroken(Leg leg) {
        for (int index = 0; index < leg.getLinkCount(); index++) {
            if (network.isLinkDown(leg.getLink(index) >> 1)) {
                return true;
            }
        }
        return leg.hasExitPort() && network.isPortDown(leg.getExitPort());
    }

    /** Returns whether every element of {@code leg} is known to work, and every switch to have its rules. */
    public boolean isUsable(Leg leg) {
        for (int index = 0; index < leg.getLinkCount(); index++) {
            if (!network.isLinkUsable(leg.getLink(index) >> 1)) {
                return false;
            }
        }
        return network.isSwitchReady(leg.getStartSwitch())
                && (!leg.hasExitPort() || network.isPortUsable(leg.getExitPort()));
    }

    /** Returns whether {@code leg} has {@code bandwidthKbps} free, counting the flow's own {@code credits} as free. */
    public boolean hasCapacity(Leg leg, long bandwidthKbps, List<Reservation> credits) {
        for (int index = 0; index < leg.getLinkCount(); index++) {
            int link = leg.getLink(index);
            long shortfallKbps = bandwidthKbps - router.getLedger().getResidualKbps(link);
            if (shortfallKbps > 0 && shortfallKbps > sumCredits(credits, link)) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether the reservations on a link or the exit port of {@code leg} exceed its capacity, as they may during a move. */
    public boolean isOverbooked(Leg leg) {
        return !hasCapacity(leg, 0, List.of()) || portLoads.isOverbooked(leg);
    }

    public static long sumCredits(List<Reservation> credits, int link) {
        long sumKbps = 0;
        for (Reservation credit : credits) {
            for (int index = 0; index < credit.leg().getLinkCount(); index++) {
                if (credit.leg().getLink(index) == link) {
                    sumKbps += credit.bandwidthKbps();
                }
            }
        }
        return sumKbps;
    }

    public void reserve(Leg leg, long bandwidthKbps) {
        router.getLedger().reserve(leg, bandwidthKbps);
        reservedKbps += bandwidthKbps * leg.getLinkCount();
        portLoads.changeLoad(leg, bandwidthKbps);
        changeCount++;
    }

    public void release(Leg leg, long bandwidthKbps) {
        router.getLedger().release(leg, bandwidthKbps);
        reservedKbps -= bandwidthKbps * leg.getLinkCount();
        portLoads.changeLoad(leg, -bandwidthKbps);
        releaseCount++;
        changeCount++;
    }

    /** Counts a path that a silent switch may still use. */
    public void addStalePath(Leg leg, long bandwidthKbps, int routeLabel) {
        stalePathCount++;
        router.getLedger().changeStalePathCount(leg, 1);
        reserve(leg, bandwidthKbps);
        portLoads.addStalePath(leg, routeLabel);
    }

    public void removeStalePath(Leg leg, long bandwidthKbps, int routeLabel) {
        stalePathCount--;
        router.getLedger().changeStalePathCount(leg, -1);
        release(leg, bandwidthKbps);
        portLoads.removeStalePath(leg, routeLabel);
    }

    /** Returns whether a reservation on {@code leg} may have been admitted into capacity that a stale path uses. */
    public boolean conflictsWithStalePaths(Leg leg, List<Reservation> credits) {
        if (stalePathCount == 0) {
            return false;
        }
        CapacityLedger ledger = router.getLedger();
        for (int link : leg.getLinks()) {
            if (ledger.hasStalePaths(link) && ledger.getResidualKbps(link) + sumCredits(credits, link) < 0) {
                return true;
            }
        }
        return leg.hasExitPort() && network.isPortClosed(leg.getExitPort());
    }

    public long getReservedKbps(int directedLink) {
        return graph.getCapacityKbps(directedLink) - router.getLedger().getResidualKbps(directedLink);
    }

    /** Returns the sum of the reservations on all directed links. */
    public long getReservedKbps() {
        return reservedKbps;
    }

    /** Returns a number that changes with every reservation and release. */
    public long getChangeCount() {
        return changeCount;
    }

    /** Returns a number that changes whenever capacity is freed. */
    public long getReleaseCount() {
        return releaseCount;
    }
}
