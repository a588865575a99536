package io.bulkhead.controller.domain.recovery;

import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.controller.domain.state.NetworkState;
import io.bulkhead.controller.domain.state.SwitchGenerations;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.model.SwitchEntry;
import io.bulkhead.protocol.Hello;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import java.util.List;

/** Tells the parent which switches are unread, and keeps free the capacity that rules lost from the log may use there. */
public final class UnreadSwitches {
    private final Interior interior;
    private final SwitchGenerations generations;
    private final Object2LongMap<Leg> reservationsKbps = new Object2LongLinkedOpenHashMap<>();
    /** The switches whose ports and endpoints the latest Hello listed. */
    private final IntSet listedSwitches = new IntOpenHashSet();

    private int countAtHello;

    /** The latest Hello had a survey, and a listed switch without a fence. */
    private boolean awaitsFence;

    private boolean isHelloAwaited;

    public UnreadSwitches(DomainContext context) {
        interior = context.interior;
        generations = context.generations;
    }

    public void describeSwitches(Hello.Builder hello) {
        countAtHello = generations.countUnreadSwitches();
        isHelloAwaited = false;
        listedSwitches.clear();
        // A survey omits the removed flows that a silent switch may still forward.
        interior.inventory.getSwitchesList().stream()
                .mapToInt(SwitchEntry::getNumber)
                .filter(number -> hello.hasSurvey()
                        ? !isReadyAndAdopted(number)
                        : generations.isUnread(number) || generations.isPartlyAdopted(number))
                .forEach(listedSwitches::add);
        interior.inventory.getPortsList().stream()
                .filter(port -> listedSwitches.contains(port.getSwitchNumber()))
                .forEach(port -> hello.addUnreadPorts(port.getNumber()));
        interior.inventory.getEndpointsList().stream()
                .filter(endpoint -> listedSwitches.contains(endpoint.getSwitchNumber()))
                .forEach(endpoint -> hello.addUnreadEndpoints(endpoint.getNumber()));
        hello.setAreUnreadSwitchesFenced(hello.hasSurvey() && areListedSwitchesFenced());
        awaitsFence = hello.hasSurvey() && !hello.getAreUnreadSwitchesFenced();
        if (hello.getUnreadPortsCount() + hello.getUnreadEndpointsCount() == 0) {
            reserveCapacity(0);
        }
    }

    /** The legs of a fenced switch are never adopted, so its return brings no path across the fence. */
    private boolean areListedSwitchesFenced() {
        NetworkState network = interior.network;
        return listedSwitches
                .intStream()
                .allMatch(number -> !network.isSwitchReady(number) && network.isSwitchSettled(number, false));
    }

    private boolean isReadyAndAdopted(int switchNumber) {
        return interior.network.isSwitchReady(switchNumber) && !generations.isPartlyAdopted(switchNumber);
    }

    /** Replaces the earlier reservation. The legs are unknown, so every link may carry {@code bandwidthKbps}. */
    public void reserveCapacity(long bandwidthKbps) {
        isHelloAwaited = bandwidthKbps > 0;
        reservationsKbps.forEach(interior::release);
        reservationsKbps.clear();
        for (InteriorLink link : isHelloAwaited ? interior.inventory.getLinksList() : List.<InteriorLink>of()) {
            reserveLink(2 * link.getNumber(), bandwidthKbps);
            reserveLink(2 * link.getNumber() + 1, bandwidthKbps);
        }
    }

    public void awaitRead() {
        isHelloAwaited = true;
    }

    private void reserveLink(int link, long bandwidthKbps) {
        long reservedKbps = Math.min(bandwidthKbps, interior.router.getLedger().getResidualKbps(link));
        if (reservedKbps > 0) {
            Leg leg = interior.graph.createLeg(interior.graph.getFromSwitch(link), new int[] {link}, Leg.NO_EXIT_PORT);
            interior.reserve(leg, reservedKbps);
            reservationsKbps.put(leg, reservedKbps);
        }
    }

    /** Returns, once, whether a switch has been read or fenced for which the parent awaits a new Hello. */
    public boolean takeNewRead() {
        boolean isRead = isHelloAwaited
                && (generations.countUnreadSwitches() < countAtHello
                        || listedSwitches.intStream().anyMatch(this::isReadyAndAdopted)
                        || (awaitsFence && areListedSwitchesFenced()));
        isHelloAwaited &= !isRead;
        return isRead;
    }
}
