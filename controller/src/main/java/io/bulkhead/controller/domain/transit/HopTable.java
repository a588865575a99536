package io.bulkhead.controller.domain.transit;

import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_HOPS;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.bulkhead.controller.DisplacedTraffic;
import io.bulkhead.controller.domain.DomainTable;
import io.bulkhead.controller.domain.StoredHop;
import io.bulkhead.controller.domain.StoredHopRates;
import io.bulkhead.controller.domain.allocation.HoldTable;
import io.bulkhead.controller.domain.allocation.PortLoads;
import io.bulkhead.controller.domain.allocation.SwitchAdmission;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.controller.domain.state.LegTable;
import io.bulkhead.controller.domain.state.LegTable.InstalledLeg;
import io.bulkhead.controller.domain.state.ReportBuffer;
import io.bulkhead.controller.domain.state.RouteTable;
import io.bulkhead.controller.domain.state.RouteTable.Route;
import io.bulkhead.controller.domain.state.StoreTables;
import io.bulkhead.controller.domain.state.StreamTable;
import io.bulkhead.controller.domain.state.StreamTable.Delivery;
import io.bulkhead.controller.domain.state.SwitchGenerations;
import io.bulkhead.controller.domain.state.UpdatePipeline;
import io.bulkhead.model.MeterLimit;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.model.QueueModel;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.PathSurvey;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The routes that enter this domain by a boundary port. The parent admitted their rates against holds. */
public final class HopTable {
    public static final class InstalledHop {
        public final InstalledLeg installedLeg;
        public final Route route;
        public final int entryPort;

        /** Its rate is 0 once it has been removed. */
        Hop hop;

        /** What it reserved at its removal. */
        long removedKbps;

        boolean isDirty;
        boolean isProgrammed;
        boolean isLogged;

        InstalledHop(Hop hop, InstalledLeg installedLeg, Route route) {
            this.hop = hop;
            this.installedLeg = installedLeg;
            this.route = route;
            entryPort = hop.getEntryPort();
        }

        public long getDuplicatedKbps() {
            return hop.getDuplicatedKbps();
        }

        public long getReservedKbps() {
            return hop.getIsDormant() ? 0 : QueueModel.getReservedKbps(hop.getRateKbps(), getFlowLimits(hop));
        }

        /** Returns whether an activation may raise its rate. */
        public boolean isUsable() {
            return isLogged && hop.getRateKbps() != 0 && !route.isFailed();
        }

        /** Requires a leg without an exit port. */
        public int getEndpoint() {
            return hop.getEndpoint();
        }

        public Leg getLeg() {
            return installedLeg.leg;
        }
    }

    private final Interior interior;
    private final UpdatePipeline pipeline;
    private final DataPlane dataPlane;
    private final LegTable legs;
    private final StreamTable streams;
    private final HoldTable holds;
    private final SwitchGenerations generations;
    private final SwitchAdmission admission;
    private final RouteTable routes;
    private final DisplacedTraffic displacedTraffic;
    private final ReportBuffer reports;
    private final Long2ObjectMap<InstalledHop> hops = new Long2ObjectLinkedOpenHashMap<>();

    /** Apart from the others, which a failure must find quickly. */
    private final Long2ObjectMap<InstalledHop> dormantHops = new Long2ObjectOpenHashMap<>();

    /** The keys of the {@link StoredHopRates} that the next records of the dirty hops replace. */
    private final LongList activationKeys = new LongArrayList();

    /** The hops that share interior capacity with the paths that they are to replace. */
    private final Set<InstalledHop> overbookedHops = new LinkedHashSet<>();

    /** The keys of {@link #retainHop}. */
    private final LongSet retainedKeys = new LongOpenHashSet();

    private List<InstalledHop> dirtyHops = new ArrayList<>();

    public HopTable(DomainContext context) {
        interior = context.interior;
        pipeline = context.pipeline;
        dataPlane = context.dataPlane;
        legs = context.legs;
        streams = context.streams;
        holds = context.holds;
        generations = context.generations;
        admission = context.admission;
        routes = context.routes;
        displacedTraffic = context.displacedTraffic;
        reports = context.reports;
    }

    private static long getKey(Hop hop) {
        return getKey(hop.getRouteLabel(), hop.getEntryPort());
    }

    private static long getKey(int routeLabel, int entryPort) {
        return (long) routeLabel << Integer.SIZE | Integer.toUnsignedLong(entryPort);
    }

    public @Nullable InstalledHop findHop(int routeLabel, int entryPort) {
        InstalledHop installed = hops.get(getKey(routeLabel, entryPort));
        return installed != null ? installed : dormantHops.get(getKey(routeLabel, entryPort));
    }

    private Long2ObjectMap<InstalledHop> getTable(Hop hop) {
        return hop.getIsDormant() ? dormantHops : hops;
    }

    public void restore(StoreContents store) {
        for (StoredHop stored : StoreTables.readTable(store, DOMAIN_TABLE_HOPS, StoredHop.parser())) {
            InstalledLeg leg = legs.acquire(legs.getRestoredLeg(stored.getHop().getLegId()));
            InstalledHop installed = addHop(stored.getHop(), leg);
            if (stored.getOverbooksLeg()) {
                overbookedHops.add(installed);
            }
            installed.isLogged = true;
            programHop(installed);
        }
        for (long planId : new TreeSet<>(
                store.getTable(DomainTable.DOMAIN_TABLE_ACTIVATED_HOPS_VALUE).keySet())) {
            StoredHopRates stored = StoreTables.readRecord(
                    store, DomainTable.DOMAIN_TABLE_ACTIVATED_HOPS, planId, StoredHopRates.parser());
            activationKeys.add(planId);
            for (int index = 0; index < stored.getKeysCount(); index++) {
                InstalledHop installed =
                        findHop((int) (stored.getKeys(index) >>> Integer.SIZE), (int) stored.getKeys(index));
                if (installed != null) {
                    activateRate(installed, stored.getRatesKbps(index));
                    if (stored.getOverbookedKeysList().contains(stored.getKeys(index))) {
                        overbookedHops.add(installed);
                    }
                    programHop(installed);
                }
            }
        }
    }

    /** Sets the rate of a hop for an activation, which has admitted it. 0 removes the hop. */
    public void activateRate(InstalledHop installed, long rateKbps) {
        if (rateKbps == 0) {
            removeHop(installed);
        } else {
            // The parent sends the exact limits with its next command.
            long increaseKbps = rateKbps - installed.getReservedKbps();
            MeterLimit flowLimits = getFlowLimits(installed.hop).burstKbit() == 0
                    ? MeterLimit.ZERO
                    : getFlowLimits(installed.hop)
                            .add(QueueModel.estimateFlowLimits(increaseKbps))
                            .subtract(new MeterLimit(
                                    QueueModel.estimateFlowLimits(-increaseKbps).rateKbps(), 0));
            setHop(
                    installed,
                    installed.hop.toBuilder()
                            .setIsDormant(false)
                            .setFlowRateKbps(Math.max(0, flowLimits.rateKbps()))
                            .setFlowBurstKbit(flowLimits.burstKbit())
                            .setRateKbps(rateKbps)
                            .build());
        }
    }

    private static MeterLimit getFlowLimits(Hop hop) {
        return new MeterLimit(hop.getFlowRateKbps(), hop.getFlowBurstKbit());
    }

    /** Programs the changes of all installed hops now. {@link #createActivationWrite} must have been appended. */
    public void programAheadOfLog() {
        for (InstalledHop installed : dirtyHops) {
            if (installed.isProgrammed) {
                programHop(installed, true);
            }
        }
    }

    /** Returns the one record that stands for the changes of all installed hops. */
    public Write createActivationWrite(long planId) {
        StoredHopRates.Builder record = StoredHopRates.newBuilder();
        for (InstalledHop installed : dirtyHops) {
            if (installed.isProgrammed) {
                record.addKeys(getKey(installed.hop)).addRatesKbps(installed.hop.getRateKbps());
                if (overbookedHops.contains(installed)) {
                    record.addOverbookedKeys(getKey(installed.hop));
                }
            }
        }
        // The records are restored in the order of their keys.
        long key = activationKeys.isEmpty() ? planId : activationKeys.getLong(activationKeys.size() - 1) + 1;
        activationKeys.add(key);
        return StoreTables.createWrite(DomainTable.DOMAIN_TABLE_ACTIVATED_HOPS, key, record.build());
    }

    /** Forgets the hops of a switch that is ahead of the log. */
    public void discardHopsAt(int switchNumber) {
        for (InstalledHop installed : ImmutableList.copyOf(Iterables.concat(hops.values(), dormantHops.values()))) {
            if (installed.getLeg().getStartSwitch() == switchNumber) {
                removeHop(installed);
                programHop(installed);
            }
        }
    }

    public void adoptHop(DataPlane.HopRule rule, Leg leg) {
        Hop.Builder hop = Hop.newBuilder()
                .setRouteLabel(rule.routeLabel())
                .setEntryPort(rule.boundaryPort())
                .setLegId(leg.getId())
                .setRateKbps(rule.rateKbps())
                .setIsOverbooked(rule.queueClass() == QueueClasses.OVERBOOKED);
        if (!hop.getIsOverbooked()) {
            hop.setQueueClass(rule.queueClass());
        }
        Delivery delivery = leg.hasExitPort()
                ? null
                : streams.findDelivery(leg.getEndSwitch(), rule.start().endpoint());
        if (delivery != null) {
            hop.setEndpoint(delivery.endpoint()).setStream(delivery.header());
        } else if (!leg.hasExitPort()) {
            hop.setEndpoint(rule.start().endpoint());
        }
        if (isValid(hop.build(), leg)) {
            InstalledHop installed = addHop(hop.build(), legs.acquire(leg));
            legs.logLeg(installed.installedLeg);
            programHop(installed);
            markDirty(installed);
        }
    }

    /** Keeps a hop with an unknown leg in its switch, and keeps new hops from taking its label. */
    public void retainHop(DataPlane.HopRule rule) {
        retainedKeys.add(getKey(rule.routeLabel(), rule.boundaryPort()));
        LegStart start = rule.start();
        int limitClass = rule.queueClass() == QueueClasses.OVERBOOKED ? QueueClasses.STANDARD : rule.queueClass();
        dataPlane.putHop(
                rule.boundaryPort(),
                rule.routeLabel(),
                rule.queueClass(),
                QueueModel.getHopLimit(rule.rateKbps(), limitClass),
                rule.isLastHop()
                        ? new LegStart(DataPlane.NO_LABEL, start.endpoint(), start.segmentLabel(), start.outPort())
                        : start);
    }

    /** Ends {@link #retainHop}, and removes the hop from its switch unless it has been adopted. */
    public void releaseRetainedHop(DataPlane.HopRule rule) {
        retainedKeys.remove(getKey(rule.routeLabel(), rule.boundaryPort()));
        if (findHop(rule.routeLabel(), rule.boundaryPort()) == null) {
            dataPlane.removeHop(rule.boundaryPort(), rule.routeLabel());
        }
    }

    /** Follows a change of their legs' labels. */
    public void reprogramHops() {
        Iterables.concat(hops.values(), dormantHops.values()).forEach(this::programHop);
    }

    public void applyHop(Hop hop, long nowNs) {
        InstalledHop present = findHop(hop.getRouteLabel(), hop.getEntryPort());
        if (present == null) {
            if (hop.getRateKbps() != 0) {
                createHop(hop, nowNs);
            }
        } else if (hop.getRateKbps() == 0) {
            removeHop(present);
        } else if (hop.getLegId() != present.hop.getLegId()
                || !isValid(hop, present.getLeg())
                || (present.hop.getIsDormant() && isBroken(hop, present.getLeg()))) {
            routes.failRoute(hop.getRouteLabel(), "the parent named another leg, or a broken one", nowNs);
        } else {
            long previousKbps = present.getReservedKbps();
            setHop(present, hop);
            if (present.getReservedKbps() > previousKbps) {
                detectOverbooking(present);
            }
        }
    }

    private void createHop(Hop hop, long nowNs) {
        Leg leg = holds.findLeg(hop.getLegId());
        int entrySwitch = interior.graph.findPortSwitch(hop.getEntryPort());
        if (retainedKeys.contains(getKey(hop))
                || ((leg == null || generations.isAhead(entrySwitch)) && generations.isUnread(entrySwitch))) {
            // The switch may have the hop, or another with its label, although the log has lost it.
            reports.addUnconfirmedRoute(hop.getRouteLabel());
            return;
        }
        if (leg == null
                || !isValid(hop, leg)
                || isBroken(hop, leg)
                || routes.isKnownFailed(hop.getRouteLabel(), leg)
                || !admission.admitHop(leg)) {
            routes.failRoute(hop.getRouteLabel(), "a new hop has no usable leg", nowNs);
            return;
        }
        InstalledLeg installedLeg = legs.acquire(leg);
        legs.logLeg(installedLeg);
        InstalledHop installed = addHop(hop, installedLeg);
        detectOverbooking(installed);
        markDirty(installed);
        if (legs.hasRejectedSegment(installedLeg) || streams.isRejected(findDelivery(hop))) {
            routes.failRoute(hop.getRouteLabel(), "a switch rejected a segment", nowNs);
        }
    }

    /** A hop whose own hold fitted is not the cause of a negative residual, and keeps its class. */
    public void detectOverbooking(InstalledHop installed) {
        if (interior.isOverbooked(installed.getLeg()) && !holds.isHeldWithinCapacity(installed.getLeg())) {
            overbookedHops.add(installed);
            markDirty(installed);
        }
    }

    /** Restores the queue class of each hop whose links are within their capacity again. */
    public void reviewOverbookedHops() {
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
                : leg.hasExitPort() && !hop.hasStream();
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
        getTable(hop).put(getKey(hop), installed);
        admission.changeHopCount(leg.leg, 1);
        streams.acquire(findDelivery(hop));
        interior.reserve(leg.leg, installed.getReservedKbps());
        return installed;
    }

    /** Returns null unless {@code hop} is the last of a stream's route, and has not been removed. */
    private static @Nullable Delivery findDelivery(Hop hop) {
        return hop.hasStream() && hop.getRateKbps() != 0 ? new Delivery(hop.getEndpoint(), hop.getStream()) : null;
    }

    private void setHop(InstalledHop installed, Hop hop) {
        long previousKbps = installed.getReservedKbps();
        if (hop.getIsDormant() != installed.hop.getIsDormant()) {
            getTable(installed.hop).remove(getKey(hop));
            getTable(hop).put(getKey(hop), installed);
        }
        streams.acquire(findDelivery(hop));
        streams.release(findDelivery(installed.hop));
        installed.hop = hop;
        long increaseKbps = installed.getReservedKbps() - previousKbps;
        if (increaseKbps > 0) {
            interior.reserve(installed.getLeg(), increaseKbps);
        } else if (increaseKbps < 0) {
            interior.release(installed.getLeg(), -increaseKbps);
        }
        markDirty(installed);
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
            } else {
                removedHops.add(installed);
            }
            programHop(installed);
            pipeline.addWrite(StoreTables.createWrite(DOMAIN_TABLE_HOPS, getKey(hop), stored));
        }

        activationKeys.forEach((long planId) ->
                pipeline.addWrite(StoreTables.createWrite(DomainTable.DOMAIN_TABLE_ACTIVATED_HOPS, planId, null)));
        activationKeys.clear();
        // A move into their capacity waits only for the early changes.
        pipeline.onEarlyChangesConfirmed(() -> removedHops.forEach(this::keepCapacityIfUnconfirmed));
        pipeline.onConfirmed(() -> {
            changedHops.forEach(this::confirmChange);
            removedHops.forEach(this::confirmRemoval);
        });
    }

    private void confirmChange(InstalledHop installed) {
        installed.isLogged = true;
        if (installed.hop.getRateKbps() != 0 && isUnconfirmed(installed)) {
            reports.addUnconfirmedRoute(installed.route.label);
        }
    }

    private void keepCapacityIfUnconfirmed(InstalledHop installed) {
        int entrySwitch = installed.getLeg().getStartSwitch();
        if (!interior.network.isSwitchSettled(entrySwitch, false)) {
            reports.addUnconfirmedRoute(installed.route.label);
            // A hop whose removal was not deferred was shut without the word of its sources, which may still send.
            if (installed.removedKbps > 1) {
                int label = generations.isAhead(entrySwitch) ? PortLoads.DISCARDED_LABEL : installed.route.label;
                interior.addStalePath(installed.getLeg(), installed.removedKbps, label);
                interior.network.runWhenSettled(
                        entrySwitch,
                        false,
                        () -> interior.removeStalePath(installed.getLeg(), installed.removedKbps, label));
            }
        }
    }

    private void confirmRemoval(InstalledHop installed) {
        interior.network.runWhenSettled(
                installed.getLeg().getStartSwitch(), false, () -> legs.release(installed.installedLeg));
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
        programHop(installed, false);
    }

    /** A hop that {@code isActivation} must be dirty, so that its batch completes the change. */
    private void programHop(InstalledHop installed, boolean isActivation) {
        Hop hop = installed.hop;
        if (hop.getRateKbps() == 0) {
            if (installed.isProgrammed) {
                dataPlane.removeHop(hop.getEntryPort(), hop.getRouteLabel());
            }
            installed.isProgrammed = false;
            return;
        }
        installed.isProgrammed = true;
        LegStart start = streams.redirectLeg(
                legs.createStart(installed.installedLeg, hop.getRouteLabel(), hop.getEndpoint()), findDelivery(hop));
        int queueClass = hop.getIsOverbooked() || overbookedHops.contains(installed)
                ? QueueClasses.OVERBOOKED
                : hop.getQueueClass();
        MeterLimit limit = hop.getIsDormant()
                ? DataPlane.DORMANT_LIMIT
                : QueueModel.getHopLimit(hop.getRateKbps(), getFlowLimits(hop), hop.getQueueClass());
        if (isActivation && !hop.getIsDormant()) {
            dataPlane.activateHop(hop.getEntryPort(), hop.getRouteLabel(), queueClass, limit, start);
        } else {
            dataPlane.putHop(hop.getEntryPort(), hop.getRouteLabel(), queueClass, limit, start);
        }
    }

    private void removeHop(InstalledHop installed) {
        Hop hop = installed.hop;
        getTable(hop).remove(getKey(hop));
        admission.changeHopCount(installed.getLeg(), -1);
        overbookedHops.remove(installed);
        installed.route.entryPorts.remove(hop.getEntryPort());
        routes.release(installed.route);
        installed.removedKbps = installed.getReservedKbps();
        setHop(installed, hop.toBuilder().setRateKbps(0).build());
    }

    /** Fails the route of a hop that its switch lacks. After a rejected modification, the flows on the route stay. */
    public void rejectHop(int routeLabel, int entryPort, boolean isModification, long nowNs) {
        InstalledHop installed = findHop(routeLabel, entryPort);
        if (installed == null || installed.route.isFailed()) {
            return;
        }
        if (isModification) {
            reports.addUnconfirmedRoute(routeLabel);
        } else {
            admission.recordRejectedHop(installed.getLeg());
            routes.failRoute(routeLabel, "a switch rejected a hop", nowNs);
        }
    }

    /** Fails the routes that end at a stream's entry which their last switch lacks. */
    public void rejectStreamHops(long nowNs) {
        for (InstalledHop installed : ImmutableList.copyOf(Iterables.concat(hops.values(), dormantHops.values()))) {
            if (streams.isRejected(findDelivery(installed.hop))) {
                rejectHop(installed.route.label, installed.entryPort, false, nowNs);
            }
        }
    }

    /** Fails the routes of broken hops. The hops stay, with their capacity, until the parent removes them. */
    public void failBrokenHops(long nowNs) {
        for (InstalledHop installed : hops.values()) {
            boolean isBroken = installed.installedLeg.isBroken || interior.network.isPortDown(installed.entryPort);
            if (isBroken && !installed.route.isFailed()) {
                displacedTraffic.addBandwidth(
                        QueueClasses.toHighestPriority(installed.hop.getQueueClass()),
                        installed.getReservedKbps(),
                        nowNs);
                routes.failRepairableRoute(installed.route, nowNs);
            }
        }
    }

    public void repairRoutes() {
        IntSet brokenLabels = new IntOpenHashSet();
        for (InstalledHop installed : hops.values()) {
            if (installed.route.isFailed() && isBroken(installed.hop, installed.getLeg())) {
                brokenLabels.add(installed.route.label);
            }
        }
        routes.repairRoutes(brokenLabels);
    }

    /** Passes on each hop's leg and number of flows. */
    public void visitLoads(ObjIntConsumer<Leg> visitor) {
        hops.values().forEach(installed -> visitor.accept(installed.getLeg(), installed.hop.getFlowCount()));
    }

    public void surveyHops(PathSurvey.Builder survey) {
        hops.values()
                .forEach(installed -> survey.addHopsBuilder()
                        .setHop(installed.hop)
                        .setExitPort(installed.getLeg().getExitPort()));
    }

    public void addHops(Hello.Builder hello) {
        dormantHops.values().forEach(installed -> hello.addHops(installed.hop));
        for (InstalledHop installed : hops.values()) {
            hello.addHops(installed.hop);
            if (isUnconfirmed(installed)) {
                hello.getReportBuilder().addUnconfirmedRoutes(installed.route.label);
            }
        }
    }

    public Collection<InstalledHop> getHops() {
        return hops.values();
    }

    public int getHopCount() {
        return hops.size();
    }
}
