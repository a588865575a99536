package io.bulkhead.controller.region;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.bulkhead.allocation.RegionLeg;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.model.MeterLimit;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.InheritedRouteRecord;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The routes of a region's parent that cross the region. Each is one {@link Route} with the parent's label, so its
 * packets and its failure notices pass from domain to domain as they would with two tiers.
 *
 * <p>A failed route keeps its hops until the parent removes it: they carry the notice upstream if the parent is absent.
 */
final class InheritedRoutes implements RouteTable.Listener {
    /** The parent sends all visits of a route together, so only one that {@code isAdopted} can lack some. */
    private record Entry(Route route, List<RegionLeg> legs, boolean isAdopted) {
        boolean hasLeg(Hop hop) {
            return legs.stream().anyMatch(leg -> leg.id() == hop.getLegId());
        }
    }

    private final RegionContext context;
    private final RegionLegs legs;
    private final UpwardReport report;
    private final Int2ObjectMap<Entry> entries = new Int2ObjectLinkedOpenHashMap<>();

    /** The routes whose rates the parent has sent to this leader. Those of the others are from the log. */
    private final IntSet currentLabels = new IntOpenHashSet();

    /** By label: the leg IDs that the parent has named during the present recovery. */
    private final SetMultimap<Integer, Long> namedLegIds = HashMultimap.create();

    /** As in the latest Hello. A child may have an unknown hop at such a port. */
    private List<Integer> unreadPorts = List.of();

    private Runnable renameListener = () -> {};

    InheritedRoutes(RegionContext context, StoreContents store, RegionLegs legs, UpwardReport report) {
        this.context = context;
        this.legs = legs;
        this.report = report;
        context.routes().addListener(this);
        context.engine().failureReports.setDeferralListener(this::onRouteFailed);
        store.getTable(LogBatch.INHERITED_ROUTE_TABLE).values().stream()
                .map(value -> LogBatch.parseValue(InheritedRouteRecord.parser(), value))
                .sorted(Comparator.comparingInt(stored -> stored.getRoute().getLabel()))
                .forEach(this::restoreRoute);
    }

    private void restoreRoute(InheritedRouteRecord stored) {
        List<RegionLeg> routeLegs = RegionLeg.splitRoute(context.topology(), stored.getRoute());
        Route route = addRoute(
                stored.getRoute(),
                routeLegs,
                stored.getRateKbps(),
                false,
                context.environment().getTimeNs());
        setFlowLimits(route, stored.getFlowRateKbps(), stored.getFlowBurstKbit());
        route.setLegLatencyUs(stored.getLegLatencyUs());
        route.setDuplicatedKbps(stored.getDuplicatedKbps());
        if (stored.getIsAdopted()) {
            route.setUnnamed(context.counters().isRecovering());
            entries.put(
                    route.label, new Entry(route, routeLegs, context.counters().isRecovering()));
            logRoute(route);
        }
    }

    /** {@code listener} hears of each route whose leg IDs, as the parent knows them, have changed. */
    void setRenameListener(Runnable listener) {
        renameListener = listener;
    }

    int getCount() {
        return entries.size();
    }

    @Nullable
    Route findRoute(int label) {
        Entry entry = entries.get(label);
        return entry == null ? null : entry.route();
    }

    @Override
    public void onRouteFailed(Route route) {
        if (route.isInherited) {
            report.addFailedRoute(route.label);
        }
    }

    @Override
    public void onLegRenamed(Route route) {
        Entry entry = route.isInherited ? entries.get(route.label) : null;
        if (entry != null) {
            List<RegionLeg> routeLegs = RegionLeg.splitRoute(context.topology(), route.getRecord());
            entries.put(route.label, new Entry(route, routeLegs, entry.isAdopted()));
            namedLegIds.removeAll(route.label);
            legs.acquireLegs(routeLegs);
            legs.releaseLegs(entry.legs());
            logRoute(route);
            renameListener.run();
        }
    }

    void failRoute(int label, long nowNs) {
        Route route = findRoute(label);
        if (route != null) {
            route.setUnnamed(false);
            context.failures().failRoute(route, "the parent reported their failure", nowNs);
        }
    }

    /** Returns the routes whose hops the children must confirm. */
    List<Route> applyHops(List<Hop> hops, long nowNs) {
        List<Route> changedRoutes = new ArrayList<>();
        for (int start = 0, end = 1; start < hops.size(); start = end++) {
            while (end < hops.size() && continuesRoute(hops.get(start), hops.get(end))) {
                end++;
            }
            Route route = applyRoute(hops.subList(start, end), nowNs);
            if (route != null) {
                setFlowLimits(
                        route,
                        hops.get(start).getFlowRateKbps(),
                        hops.get(start).getFlowBurstKbit());
                route.setDuplicatedKbps(hops.get(end - 1).getDuplicatedKbps());
                currentLabels.add(route.label);
                logRoute(route);
                changedRoutes.add(route);
            }
        }
        return changedRoutes;
    }

    /** A child that could add itself to another's route could then report that route as failed. */
    boolean isPossibleVisit(RouteRecord visit) {
        Entry entry = entries.get(visit.getLabel());
        List<RegionLeg> visitLegs = RegionLeg.splitRoute(context.topology(), visit);
        return namedLegIds.containsKey(visit.getLabel())
                ? visitLegs.stream().allMatch(leg -> namedLegIds.containsEntry(visit.getLabel(), leg.id()))
                : entry == null || entry.isAdopted() || entry.legs().containsAll(visitLegs);
    }

    /** Removes the traced visits that {@code namedHops} omit, and returns whether there were any. The others may fail from now on. */
    boolean applyNames(List<Hop> namedHops, long nowNs) {
        namedHops.forEach(hop -> namedLegIds.put(hop.getRouteLabel(), hop.getLegId()));
        boolean hasFalseVisit = false;
        for (int label :
                namedHops.stream().mapToInt(Hop::getRouteLabel).distinct().toArray()) {
            Entry entry = entries.get(label);
            if (entry != null) {
                hasFalseVisit |= removeVisits(entry, leg -> !namedLegIds.containsEntry(label, leg.id()), nowNs);
            }
            Route route = findRoute(label);
            if (route != null) {
                route.setUnnamed(false);
                context.engine().failureReports.requestFailures(route);
            }
        }
        return hasFalseVisit;
    }

    void adoptRoute(InheritedRouteRecord traced, long nowNs) {
        RouteRecord record = traced.getRoute();
        List<RegionLeg> tracedLegs = RegionLeg.splitRoute(context.topology(), record);
        Entry entry = entries.get(record.getLabel());
        if (entry == null) {
            Route added = addRoute(record, tracedLegs, traced.getRateKbps(), false, nowNs);
            added.setUnnamed(true);
            entries.put(added.label, new Entry(added, tracedLegs, true));
            logRoute(added);
            return;
        }
        Route route = entry.route();
        // The parent issues a label again if no path was committed on it.
        boolean mayBeReissued = route.paths.isEmpty()
                && !currentLabels.contains(route.label)
                && Collections.disjoint(tracedLegs, entry.legs());
        if (route.isInUse()
                && !entry.legs().containsAll(tracedLegs)
                && (mayBeReissued || tracedLegs.containsAll(entry.legs()))) {
            route = replaceRoute(new Entry(route, entry.legs(), true), record, tracedLegs, nowNs);
            route.setUnnamed(true);
        }
        if (!currentLabels.contains(route.label)) {
            context.engine().requests.setInheritedRate(route, traced.getRateKbps(), false);
        }
        logRoute(route);
    }

    private void setFlowLimits(Route route, long rateKbps, long burstKbit) {
        context.engine().requests.setInheritedFlowLimits(route, new MeterLimit(rateKbps, burstKbit));
    }

    private void logRoute(Route route) {
        context.batch()
                .put(
                        LogBatch.INHERITED_ROUTE_TABLE,
                        route.label,
                        InheritedRouteRecord.newBuilder()
                                .setRoute(route.getRecord())
                                .setFlowRateKbps(route.getFlowLimits().rateKbps())
                                .setFlowBurstKbit(route.getFlowLimits().burstKbit())
                                .setRateKbps(route.getRateKbps())
                                .setLegLatencyUs(route.getLegLatencyUs())
                                .setDuplicatedKbps(route.getDuplicatedKbps())
                                .setIsAdopted(Objects.requireNonNull(entries.get(route.label))
                                        .isAdopted())
                                .build());
    }

    private static boolean continuesRoute(Hop first, Hop next) {
        return next.getRouteLabel() == first.getRouteLabel() && next.getRateKbps() == first.getRateKbps();
    }

    /** Returns the route if it is in use now. */
    private @Nullable Route applyRoute(List<Hop> hops, long nowNs) {
        Hop first = hops.get(0);
        Entry entry = entries.get(first.getRouteLabel());
        if (entry == null) {
            return first.getRateKbps() == 0 ? null : createRoute(hops, nowNs);
        }
        if (first.getRateKbps() == 0) {
            removeVisits(entry, leg -> hops.stream().anyMatch(hop -> hop.getEntryPort() == getEntryPort(leg)), nowNs);
        } else if (hops.stream().anyMatch(hop -> unreadPorts.contains(hop.getEntryPort()) && !entry.hasLeg(hop))) {
            report.addUnconfirmedRoute(first.getRouteLabel());
        } else if (!entry.hasLeg(first)) {
            context.failures().failRoute(entry.route(), "the parent named another leg", nowNs);
        } else {
            context.engine().requests.setInheritedRate(entry.route(), first.getRateKbps(), first.getIsOverbooked());
            return entry.route().isFailed() ? null : entry.route();
        }
        return null;
    }

    private @Nullable Route createRoute(List<Hop> hops, long nowNs) {
        int label = hops.get(0).getRouteLabel();
        RouteRecord.Builder record = RouteRecord.newBuilder()
                .setLabel(label)
                .setQueueClass(hops.get(0).getQueueClass());
        List<RegionLeg> routeLegs = new ArrayList<>(hops.size());
        for (Hop hop : hops) {
            RegionLeg leg = legs.findLeg(hop.getLegId());
            if (leg == null && unreadPorts.contains(hop.getEntryPort())) {
                report.addUnconfirmedRoute(label);
                return null;
            }
            if (leg == null || !isValid(hop, leg)) {
                report.addFailedRoute(label);
                return null;
            }
            routeLegs.add(leg);
            // This appends the links and leg IDs, and takes the prefix of the one leg that can have it.
            record.mergeFrom(leg.route()).setEndpoint(hop.getEndpoint());
            if (hop.hasStream()) {
                record.setStream(hop.getStream());
            }
        }
        return addRoute(
                record.build(),
                routeLegs,
                hops.get(0).getRateKbps(),
                hops.get(0).getIsOverbooked(),
                nowNs);
    }

    private boolean isValid(Hop hop, RegionLeg leg) {
        return context.counters().isLabelOfAncestor(hop.getRouteLabel())
                && hop.getRateKbps() > 0
                && hop.getEntryPort() == getEntryPort(leg)
                && (hop.hasEndpoint()
                        ? endsAtEndpoint(leg) && context.topology().findEndpoint(hop.getEndpoint()) != null
                        : !endsAtEndpoint(leg));
    }

    private int getEntryPort(RegionLeg leg) {
        RouteRecord route = leg.route();
        BoundaryTopology topology = context.topology();
        return route.getLinksCount() > 0 && topology.getFromDomain(route.getLinks(0)) == topology.getOutsideDomain()
                ? route.getLinks(0) >> 1
                : Route.NO_PORT;
    }

    private boolean endsAtEndpoint(RegionLeg leg) {
        int linkCount = leg.route().getLinksCount();
        BoundaryTopology topology = context.topology();
        return linkCount == 0
                || topology.getToDomain(leg.route().getLinks(linkCount - 1)) != topology.getOutsideDomain();
    }

    private Route addRoute(
            RouteRecord record, List<RegionLeg> routeLegs, long rateKbps, boolean isOverbooked, long nowNs) {
        Route route = context.engine().requests.addInheritedRoute(record, rateKbps, isOverbooked, nowNs);
        entries.put(route.label, new Entry(route, routeLegs, false));
        legs.acquireLegs(routeLegs);
        route.setLegLatencyUs(legs.sumLatenciesUs(routeLegs));
        return route;
    }

    /** The parent removes only some visits if a child has invented them, and the others then stay. Returns false if none is removed. */
    private boolean removeVisits(Entry entry, Predicate<RegionLeg> isRemoved, long nowNs) {
        List<RegionLeg> keptLegs =
                entry.legs().stream().filter(isRemoved.negate()).toList();
        if (keptLegs.size() == entry.legs().size()) {
            return false;
        }
        Route route = entry.route();
        if (keptLegs.isEmpty()
                || (!route.paths.isEmpty() && !keptLegs.contains(entry.legs().get(0)))) {
            removeRoute(entry, nowNs);
            return true;
        }
        RouteRecord.Builder record = RouteRecord.newBuilder()
                .setLabel(route.label)
                .setQueueClass(route.getRecord().getQueueClass());
        keptLegs.forEach(leg -> record.mergeFrom(leg.route()));
        if (keptLegs.stream().anyMatch(this::endsAtEndpoint)) {
            record.setEndpoint(route.getRecord().getEndpoint());
            if (route.getRecord().hasStream()) {
                record.setStream(route.getRecord().getStream());
            }
        }
        logRoute(replaceRoute(entry, record.build(), keptLegs, nowNs));
        return true;
    }

    private Route replaceRoute(Entry entry, RouteRecord record, List<RegionLeg> routeLegs, long nowNs) {
        Route route = context.engine().requests.replaceInheritedRoute(entry.route(), record, nowNs);
        route.setUnnamed(entry.route().isUnnamed());
        entries.put(route.label, new Entry(route, routeLegs, entry.isAdopted()));
        legs.acquireLegs(routeLegs);
        route.setLegLatencyUs(Math.max(entry.route().getLegLatencyUs(), legs.sumLatenciesUs(routeLegs)));
        legs.releaseLegs(entry.legs());
        return route;
    }

    void removeRoute(int label, long nowNs) {
        Entry entry = entries.get(label);
        if (entry != null) {
            removeRoute(entry, nowNs);
        }
    }

    private void removeRoute(Entry entry, long nowNs) {
        Route route = entry.route();
        route.setUnnamed(false);
        if (!route.paths.isEmpty()) {
            context.failures().failRoute(route, "the parent removed their hops", nowNs);
        }
        context.engine().requests.setInheritedRate(route, 0, false);
        entries.remove(route.label);
        currentLabels.remove(route.label);
        legs.releaseLegs(entry.legs());
        context.batch().delete(LogBatch.INHERITED_ROUTE_TABLE, route.label);
    }

    void addHops(Hello.Builder hello) {
        unreadPorts = List.copyOf(hello.getUnreadPortsList());
        visitHops((hop, exitPort) -> hello.addHops(hop));
        entries.values().stream()
                .map(Entry::route)
                .filter(Route::isUnnamed)
                .forEach(route -> hello.addUnnamedRoutes(route.label));
        if (!context.counters().isRecovering()) {
            namedLegIds.clear();
        }
        reportFailedRoutes();
    }

    /** Answers the parent's query. The failures that may have ended are reported only once a child repeats them. */
    void repeatFailures(long nowNs) {
        context.engine().failureReports.recheckInheritedRoutes(nowNs);
        reportFailedRoutes();
    }

    private void reportFailedRoutes() {
        entries.values().stream()
                .map(Entry::route)
                .filter(route ->
                        route.isFailed() || context.engine().failureReports.isDeferred(route))
                .forEach(route -> report.addFailedRoute(route.label));
    }

    /** Passes on each hop with its exit port. */
    void visitHops(ObjIntConsumer<Hop.Builder> visitor) {
        for (Entry entry : entries.values()) {
            Route route = entry.route();
            for (RegionLeg leg : entry.legs()) {
                Hop.Builder hop = Hop.newBuilder()
                        .setRouteLabel(route.label)
                        .setEntryPort(getEntryPort(leg))
                        .setLegId(leg.id())
                        .setQueueClass(route.getRecord().getQueueClass())
                        .setIsOverbooked(route.isOverbooked())
                        .setFlowRateKbps(route.getFlowLimits().rateKbps())
                        .setFlowBurstKbit(route.getFlowLimits().burstKbit())
                        .setRateKbps(route.getRateKbps());
                if (endsAtEndpoint(leg)) {
                    route.setDelivery(hop);
                }
                visitor.accept(
                        hop,
                        endsAtEndpoint(leg)
                                ? Route.NO_PORT
                                : leg.route().getLinks(leg.route().getLinksCount() - 1) >> 1);
            }
        }
    }
}
