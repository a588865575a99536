package io.bulkhead.controller.domain;

import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_HOPS;

import io.bulkhead.controller.domain.LegTable.InstalledLeg;
import io.bulkhead.controller.domain.RouteTable.Route;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.Hop;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;

/** The routes that enter this domain by a boundary port. The parent admitted their rates against holds. */
final class HopTable {
    private record InstalledHop(Hop hop, InstalledLeg installedLeg, Route route, int meterId) {
        Leg leg() {
            return installedLeg.leg;
        }
    }

    private final Interior interior;
    private final UpdatePipeline pipeline;
    private final DataPlane dataPlane;
    private final LegTable legs;
    private final HoldTable holds;
    private final RouteTable routes;
    private final ReportBuffer reports;
    private final IdPool[] meterPools;
    private final Long2ObjectMap<InstalledHop> hops = new Long2ObjectLinkedOpenHashMap<>();

    HopTable(DomainContext context) {
        interior = context.interior;
        pipeline = context.pipeline;
        dataPlane = context.dataPlane;
        legs = context.legs;
        holds = context.holds;
        routes = context.routes;
        reports = context.reports;
        meterPools = context.meterPools;
    }

    private static long getKey(Hop hop) {
        return (long) hop.getRouteLabel() << Integer.SIZE | Integer.toUnsignedLong(hop.getEntryPort());
    }

    void restore(StoreContents store) {
        for (StoredHop stored : StoreTables.readTable(store, DOMAIN_TABLE_HOPS, StoredHop.parser())) {
            InstalledLeg leg = legs.acquire(legs.getRestoredLeg(stored.getHop().getLegId()));
            int meterId = meterPools[leg.leg.getStartSwitch()].restore(stored.getMeterId());
            programHop(addHop(stored.getHop(), leg, meterId));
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
        writeHop(addHop(hop, installedLeg, meterPools[leg.getStartSwitch()].allocate()));
    }

    private boolean isValid(Hop hop, Leg leg) {
        boolean isEndValid = hop.hasEndpoint()
                ? !leg.hasExitPort() && interior.graph.findEndpointSwitch(hop.getEndpoint()) == leg.getEndSwitch()
                : leg.hasExitPort();
        return isEndValid
                && hop.getRateKbps() > 0
                && hop.getRouteLabel() >= DataPlane.MIN_LABEL
                && hop.getRouteLabel() <= DataPlane.MAX_LABEL
                && interior.graph.findPortSwitch(hop.getEntryPort()) == leg.getStartSwitch();
    }

    private boolean isBroken(Hop hop, Leg leg) {
        return interior.network.isPortDown(hop.getEntryPort()) || interior.isBroken(leg);
    }

    private InstalledHop addHop(Hop hop, InstalledLeg leg, int meterId) {
        Route route = routes.acquire(hop.getRouteLabel(), leg.leg);
        route.entryPorts.add(hop.getEntryPort());
        InstalledHop installed = new InstalledHop(hop, leg, route, meterId);
        hops.put(getKey(hop), installed);
        interior.reserve(leg.leg, hop.getRateKbps());
        return installed;
    }

    private void changeRate(InstalledHop present, long rateKbps) {
        long increaseKbps = rateKbps - present.hop.getRateKbps();
        if (increaseKbps >= 0) {
            interior.reserve(present.leg(), increaseKbps);
        } else {
            interior.release(present.leg(), -increaseKbps);
            pipeline.markRelease();
        }
        Hop hop = present.hop.toBuilder().setRateKbps(rateKbps).build();
        InstalledHop changed = new InstalledHop(hop, present.installedLeg, present.route, present.meterId);
        hops.put(getKey(hop), changed);
        writeHop(changed);
    }

    private void writeHop(InstalledHop installed) {
        StoredHop stored = StoredHop.newBuilder()
                .setHop(installed.hop)
                .setMeterId(installed.meterId)
                .build();
        pipeline.addWrite(StoreTables.createWrite(DOMAIN_TABLE_HOPS, getKey(installed.hop), stored));
        pipeline.addSwitchChange(() -> programHop(installed));
        pipeline.onConfirmed(() -> {
            if (isUnconfirmed(installed)) {
                reports.addUnconfirmedRoute(installed.route.label);
            }
        });
    }

    private boolean isUnconfirmed(InstalledHop installed) {
        Leg leg = installed.leg();
        for (int index = 0; index <= leg.getLinkCount(); index++) {
            if (!interior.network.isSwitchReady(interior.getSwitch(leg, index))) {
                return true;
            }
        }
        return interior.conflictsWithStalePaths(leg, List.of());
    }

    private void programHop(InstalledHop installed) {
        Hop hop = installed.hop;
        LegStart start = legs.createStart(installed.installedLeg, hop.getRouteLabel(), hop.getEndpoint());
        dataPlane.putHop(hop.getEntryPort(), hop.getRouteLabel(), installed.meterId, hop.getRateKbps(), start);
    }

    private void removeHop(InstalledHop installed) {
        Hop hop = installed.hop;
        int entrySwitch = installed.leg().getStartSwitch();
        hops.remove(getKey(hop));
        installed.route.entryPorts.remove(hop.getEntryPort());
        routes.release(installed.route);
        interior.release(installed.leg(), hop.getRateKbps());
        pipeline.markRelease();
        pipeline.addWrite(StoreTables.createWrite(DOMAIN_TABLE_HOPS, getKey(hop), null));
        pipeline.addSwitchChange(() -> dataPlane.removeHop(hop.getEntryPort(), hop.getRouteLabel()));
        pipeline.onConfirmed(() -> {
            if (!interior.network.isSwitchSettled(entrySwitch, false)) {
                reports.addUnconfirmedRoute(hop.getRouteLabel());
            }
            interior.network.runWhenSettled(entrySwitch, false, () -> {
                legs.release(installed.installedLeg);
                meterPools[entrySwitch].release(installed.meterId);
            });
        });
    }

    /** Fails the routes of broken hops. The hops stay, with their capacity, until the parent removes them. */
    void failBrokenHops(long nowNs) {
        for (InstalledHop installed : hops.values()) {
            if (!installed.route.isFailed() && isBroken(installed.hop, installed.leg())) {
                routes.failRoute(installed.route.label, nowNs);
            }
        }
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
