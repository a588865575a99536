package io.bulkhead.controller.domain;

import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_HOPS;

import io.bulkhead.controller.domain.LegTable.InstalledLeg;
import io.bulkhead.controller.domain.RouteTable.Route;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.Hop;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The routes that enter this domain by a boundary port. The parent admitted their rates against holds. */
final class HopTable {
    private static final class InstalledHop {
        final InstalledLeg installedLeg;
        final Route route;
        final int entryPort;

        /** Its rate is 0 once it has been removed. */
        Hop hop;

        boolean isDirty;
        boolean isProgrammed;

        InstalledHop(Hop hop, InstalledLeg installedLeg, Route route) {
            this.hop = hop;
            this.installedLeg = installedLeg;
            this.route = route;
            entryPort = hop.getEntryPort();
        }

        Leg getLeg() {
            return installedLeg.leg;
        }
    }

    private final Interior interior;
    private final UpdatePipeline pipeline;
    private final DataPlane dataPlane;
    private final LegTable legs;
    private final HoldTable holds;
    private final SwitchAdmission admission;
    private final RouteTable routes;
    private final ReportBuffer reports;
    private final Long2ObjectMap<InstalledHop> hops = new Long2ObjectLinkedOpenHashMap<>();

    /** The hops that share interior capacity with the paths that they are to replace. */
    private final Set<InstalledHop> overbookedHops = new LinkedHashSet<>();

    private List<InstalledHop> dirtyHops = new ArrayList<>();

    HopTable(DomainContext context) {
        interior = context.interior;
        pipeline = context.pipeline;
        dataPlane = context.dataPlane;
        legs = context.legs;
        holds = context.holds;
        admission = context.admission;
        routes = context.routes;
        reports = context.reports;
    }

    private static long getKey(Hop hop) {
        return (long) hop.getRouteLabel() << Integer.SIZE | Integer.toUnsignedLong(hop.getEntryPort());
    }

    void restore(StoreContents store) {
        for (StoredHop stored : StoreTables.readTable(store, DOMAIN_TABLE_HOPS, StoredHop.parser())) {
            InstalledLeg leg = legs.acquire(legs.getRestoredLeg(stored.getHop().getLegId()));
            InstalledHop installed = addHop(stored.getHop(), leg);
            if (stored.getOverbooksLeg()) {
                overbookedHops.add(installed);
            }
            programHop(installed);
        }
    }

    void applyHop(Hop hop, long nowNs) {
        InstalledHop present = hops.get(getKey(hop));
        if (present == null) {
            if (hop.getRateKbps() != 0) {
                createHop(hop, nowNs);
            }
        } else if (hop.getRateKbps() == 0) {
            removeHop(present);
        } else if (hop.getLegId() != present.hop.getLegId()) {
            routes.failRoute(hop.getRouteLabel(), nowNs);
        } else {
            if (hop.getIsOverbooked() != present.hop.getIsOverbooked()) {
                present.hop = present.hop.toBuilder()
                        .setIsOverbooked(hop.getIsOverbooked())
                        .build();
            }
            changeRate(present, hop.getRateKbps());
        }
    }

    private void createHop(Hop hop, long nowNs) {
        Leg leg = holds.findLeg(hop.getLegId());
        if (leg == null || !isValid(hop, leg) || isBroken(hop, leg) || routes.isKnownFailed(hop.getRouteLabel(), leg)) {
            routes.failRoute(hop.getRouteLabel(), nowNs);
            return;
        }
        InstalledLeg installedLeg = legs.acquire(leg);
        legs.logLeg(installedLeg);
        InstalledHop installed = addHop(hop, installedLeg);
        detectOverbooking(installed);
        markDirty(installed);
        if (installedLeg.hasRejectedSegment()) {
            routes.failRoute(hop.getRouteLabel(), nowNs);
        }
    }

    /** A hop whose own hold fitted is not the cause of a negative residual, and keeps its class. */
    private void detectOverbooking(InstalledHop installed) {
        if (interior.isOverbooked(installed.getLeg()) && !holds.isHeldWithinCapacity(installed.getLeg())) {
            overbookedHops.add(installed);
        }
    }

    /** Restores the queue class of each hop whose links are within their capacity again. */
    void reviewOverbookedHops() {
        for (InstalledHop installed : List.copyOf(overbookedHops)) {
            if (!interior.isOverbooked(installed.getLeg())) {
                overbookedHops.remove(installed);
                markDirty(installed);
            }
        }
    }

    private boolean isValid(Hop hop, Leg leg) {
        boolean isEndValid = hop.hasEndpoint()
                ? !leg.hasExitPort() && interior.graph.findEndpointSwitch(hop.getEndpoint()) == leg.getEndSwitch()
                : leg.hasExitPort();
        return isEndValid
                && hop.getRateKbps() > 0
                && Integer.compareUnsigned(hop.getQueueClass(), QueueClasses.COUNT) < 0
                && hop.getRouteLabel() >= DataPlane.MIN_LABEL
                && hop.getRouteLabel() <= DataPlane.MAX_LABEL
                && interior.graph.findPortSwitch(hop.getEntryPort()) == leg.getStartSwitch();
    }

    private boolean isBroken(Hop hop, Leg leg) {
        return interior.network.isPortDown(hop.getEntryPort()) || interior.isBroken(leg);
    }

    private InstalledHop addHop(Hop hop, InstalledLeg leg) {
        Route route = routes.acquire(hop.getRouteLabel(), leg.leg);
        route.entryPorts.add(hop.getEntryPort());
        InstalledHop installed = new InstalledHop(hop, leg, route);
        hops.put(getKey(hop), installed);
        admission.changeHopCount(leg.leg, 1);
        interior.reserve(leg.leg, hop.getRateKbps());
        return installed;
    }

    private void changeRate(InstalledHop present, long rateKbps) {
        long increaseKbps = rateKbps - present.hop.getRateKbps();
        if (increaseKbps > 0) {
            interior.reserve(present.getLeg(), increaseKbps);
            detectOverbooking(present);
        } else if (increaseKbps < 0) {
            interior.release(present.getLeg(), -increaseKbps);
        }
        present.hop = present.hop.toBuilder().setRateKbps(rateKbps).build();
        markDirty(present);
    }

    private void markDirty(InstalledHop installed) {
        if (dirtyHops.isEmpty()) {
            pipeline.addEarlyChange(this::writeDirtyHops);
        }
        if (!installed.isDirty) {
            installed.isDirty = true;
            dirtyHops.add(installed);
        }
    }

    /** No traffic relies on a hop's change before its acknowledgement, so the switch need not wait for the log. */
    private void writeDirtyHops() {
        List<InstalledHop> changedHops = dirtyHops;
        List<InstalledHop> removedHops = new ArrayList<>();
        dirtyHops = new ArrayList<>();
        for (InstalledHop installed : changedHops) {
            installed.isDirty = false;
            Hop hop = installed.hop;
            StoredHop stored = null;
            if (hop.getRateKbps() != 0) {
                stored = StoredHop.newBuilder()
                        .setHop(hop)
                        .setOverbooksLeg(overbookedHops.contains(installed))
                        .build();
                programHop(installed);
            } else {
                removedHops.add(installed);
                if (installed.isProgrammed) {
                    dataPlane.removeHop(hop.getEntryPort(), hop.getRouteLabel());
                }
            }
            pipeline.addWrite(StoreTables.createWrite(DOMAIN_TABLE_HOPS, getKey(hop), stored));
        }

        pipeline.onConfirmed(() -> {
            changedHops.forEach(this::confirmChange);
            removedHops.forEach(this::confirmRemoval);
        });
    }

    private void confirmChange(InstalledHop installed) {
        if (installed.hop.getRateKbps() != 0 && isUnconfirmed(installed)) {
            reports.addUnconfirmedRoute(installed.route.label);
        }
    }

    private void confirmRemoval(InstalledHop installed) {
        int entrySwitch = installed.getLeg().getStartSwitch();
        if (!interior.network.isSwitchSettled(entrySwitch, false)) {
            reports.addUnconfirmedRoute(installed.route.label);
        }
        interior.network.runWhenSettled(entrySwitch, false, () -> legs.release(installed.installedLeg));
    }

    private boolean isUnconfirmed(InstalledHop installed) {
        Leg leg = installed.getLeg();
        boolean areAllReady = interior.network.areAllSwitchesReady();
        for (int index = 0; !areAllReady && index <= leg.getLinkCount(); index++) {
            if (!interior.network.isSwitchReady(interior.getSwitch(leg, index))) {
                return true;
            }
        }
        return interior.conflictsWithStalePaths(leg, List.of());
    }

    private void programHop(InstalledHop installed) {
        installed.isProgrammed = true;
        Hop hop = installed.hop;
        LegStart start = legs.createStart(installed.installedLeg, hop.getRouteLabel(), hop.getEndpoint());
        int queueClass = hop.getIsOverbooked() || overbookedHops.contains(installed)
                ? QueueClasses.OVERBOOKED
                : hop.getQueueClass();
        dataPlane.putHop(hop.getEntryPort(), hop.getRouteLabel(), queueClass, hop.getRateKbps(), start);
    }

    private void removeHop(InstalledHop installed) {
        Hop hop = installed.hop;
        hops.remove(getKey(hop));
        admission.changeHopCount(installed.getLeg(), -1);
        overbookedHops.remove(installed);
        installed.route.entryPorts.remove(hop.getEntryPort());
        routes.release(installed.route);
        changeRate(installed, 0);
    }

    /** Fails the route of a hop that its switch lacks. After a rejected modification, the flows on the route stay. */
    void rejectHop(int routeLabel, int entryPort, boolean isModification, long nowNs) {
        InstalledHop installed = hops.get(getKey(Hop.newBuilder()
                .setRouteLabel(routeLabel)
                .setEntryPort(entryPort)
                .build()));
        if (installed == null || installed.route.isFailed()) {
            return;
        }
        if (isModification) {
            reports.addUnconfirmedRoute(routeLabel);
        } else {
            admission.recordRejectedHop(installed.getLeg());
            routes.failRoute(routeLabel, nowNs);
        }
    }

    /** Fails the routes of broken hops. The hops stay, with their capacity, until the parent removes them. */
    void failBrokenHops(long nowNs) {
        for (InstalledHop installed : hops.values()) {
            boolean isBroken = installed.installedLeg.isBroken || interior.network.isPortDown(installed.entryPort);
            if (isBroken && !installed.route.isFailed()) {
                routes.failRepairableRoute(installed.route, nowNs);
            }
        }
    }

    void repairRoutes() {
        IntSet brokenLabels = new IntOpenHashSet();
        for (InstalledHop installed : hops.values()) {
            if (installed.route.isFailed() && isBroken(installed.hop, installed.getLeg())) {
                brokenLabels.add(installed.route.label);
            }
        }
        routes.repairRoutes(brokenLabels);
    }

    void addHops(Hello.Builder hello) {
        for (InstalledHop installed : hops.values()) {
            hello.addHops(installed.hop);
            if (isUnconfirmed(installed)) {
                hello.getReportBuilder().addUnconfirmedRoutes(installed.route.label);
            }
        }
    }

    int getHopCount() {
        return hops.size();
    }
}
