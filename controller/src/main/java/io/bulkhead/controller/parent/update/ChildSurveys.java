package io.bulkhead.controller.parent.update;

import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.InvalidFieldException;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.InheritedRouteRecord;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.protocol.SurveyedFlow;
import io.bulkhead.protocol.SurveyedHop;
import io.bulkhead.protocol.SurveyedPath;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the children of a restored group say that they forward. A route is traced from exit port to exit port, so a child's
 * word counts only for routes that reach it.
 */
public final class ChildSurveys {
    private static final int MAX_PATH_COUNT = 2;

    private final ParentContext context;
    private final BoundaryTopology topology;
    private final Int2ObjectMap<Hello> hellos = new Int2ObjectOpenHashMap<>();

    /** By child, and then by route label and entry port. */
    private final Int2ObjectMap<Table<Integer, Integer, SurveyedHop>> hops = new Int2ObjectOpenHashMap<>();

    /** The parts of one route of a region's parent. */
    private static final class Visits {
        final List<RouteRecord> entering = new ArrayList<>();

        @Nullable
        RouteRecord prefix;

        long hopRateKbps;
        long pathsKbps;
    }

    public ChildSurveys(ParentContext context) {
        this.context = context;
        topology = context.topology();
    }

    public void addHello(Child child, Hello hello) {
        hellos.put(child.number, hello);
        Table<Integer, Integer, SurveyedHop> table = getHops(child.number);
        table.clear();
        for (SurveyedHop surveyed : hello.getSurvey().getHopsList()) {
            Hop hop = surveyed.getHop();
            if (isRouteLabel(hop.getRouteLabel())
                    && hop.getRateKbps() > 0
                    && Integer.compareUnsigned(hop.getQueueClass(), QueueClasses.COUNT) < 0) {
                table.put(hop.getRouteLabel(), hop.getEntryPort(), surveyed);
            }
        }
    }

    private static boolean isRouteLabel(int label) {
        return label >= DataPlane.MIN_LABEL && label <= DataPlane.MAX_LABEL;
    }

    private Table<Integer, Integer, SurveyedHop> getHops(int domain) {
        return hops.computeIfAbsent(domain, unused -> TreeBasedTable.<Integer, Integer, SurveyedHop>create());
    }

    public boolean isComplete() {
        return hellos.size() == context.children().getAll().size();
    }

    /** Returns whether a flow that {@link #listFlows} omits is not in the child's switches. */
    public boolean hasAllFlows(Child child) {
        Hello hello = hellos.get(child.number);
        return hello != null && hello.getAdoptedFlowsCount() == 0 && hello.getUnreadEndpointsCount() == 0;
    }

    /** Returns the well-formed flows that start in {@code child}. */
    public List<SurveyedFlow> listFlows(Child child) {
        return hellos.getOrDefault(child.number, Hello.getDefaultInstance()).getSurvey().getFlowsList().stream()
                .filter(flow -> isEndpointOf(
                                topology.findEndpoint(
                                        flow.getRequest().getSpec().getSource()),
                                child.number)
                        && isValid(flow.getRequest().getSpec())
                        && flow.getPathsCount() <= MAX_PATH_COUNT
                        && flow.getPathsList().stream().allMatch(path -> path.getBandwidthKbps() > 0))
                .toList();
    }

    private static boolean isValid(FlowSpec spec) {
        try {
            FlowSpecs.validate(spec);
            return true;
        } catch (InvalidFieldException e) {
            return false;
        }
    }

    private static boolean isEndpointOf(@Nullable EndpointEntry endpoint, int domain) {
        return endpoint != null && endpoint.getDomain() == domain;
    }

    /** Returns the route of a path that starts in {@code source}, up to its endpoint or the region's boundary; or null. */
    @Nullable
    RouteRecord traceRoute(Child source, SurveyedPath path) {
        RouteRecord.Builder route = RouteRecord.newBuilder().setLabel(path.getRouteLabel());
        if (!source.isRegion) {
            return followExit(route, source.number, path.getExitPort());
        }
        SurveyedHop prefix = getHops(source.number).get(route.getLabel(), Route.NO_PORT);
        return prefix == null
                ? null
                : followHop(route.setPrefixId(prefix.getHop().getLegId()), source.number, prefix);
    }

    private @Nullable RouteRecord followExit(RouteRecord.Builder route, int domain, int exitPort) {
        int link = topology.findExit(domain, exitPort);
        if (link < 0 || route.getLinksList().contains(link)) {
            return null;
        }
        int next = topology.getToDomain(link);
        if (next == topology.getOutsideDomain()) {
            return route.addLinks(link).addLegIds(0).build();
        }
        SurveyedHop hop = getHops(next).get(route.getLabel(), exitPort);
        return hop == null
                ? null
                : followHop(route.addLinks(link).addLegIds(hop.getHop().getLegId()), next, hop);
    }

    private @Nullable RouteRecord followHop(RouteRecord.Builder route, int domain, SurveyedHop surveyed) {
        Hop hop = surveyed.getHop();
        route.setQueueClass(hop.getQueueClass());
        if (!hop.hasEndpoint()) {
            return followExit(route, domain, surveyed.getExitPort());
        }
        return isEndpointOf(topology.findEndpoint(hop.getEndpoint()), domain)
                ? route.setEndpoint(hop.getEndpoint()).build()
                : null;
    }

    /** Returns the routes of a region's parent, each with all its visits that can be traced. */
    public List<InheritedRouteRecord> traceInheritedRoutes() {
        Map<Integer, Visits> visitsByLabel = new TreeMap<>();
        context.children().getAll().forEach(child -> addVisits(child, visitsByLabel));
        List<InheritedRouteRecord> routes = new ArrayList<>();
        visitsByLabel.forEach((label, visits) -> {
            if (context.counters().isLabelOfAncestor(label)) {
                RouteRecord.Builder route =
                        visits.prefix == null ? RouteRecord.newBuilder() : visits.prefix.toBuilder();
                // The visit that ends at the endpoint is the last, and the order of the others is unknown.
                visits.entering.sort(Comparator.comparing(visit -> visit.getLegIds(visit.getLegIdsCount() - 1) != 0));
                visits.entering.forEach(route::mergeFrom);
                routes.add(InheritedRouteRecord.newBuilder()
                        .setRoute(route)
                        .setRateKbps(Math.max(visits.hopRateKbps, visits.pathsKbps))
                        .build());
            }
        });
        return routes;
    }

    private void addVisits(Child child, Map<Integer, Visits> visitsByLabel) {
        for (SurveyedFlow flow : listFlows(child)) {
            for (SurveyedPath path : flow.getPathsList()) {
                RouteRecord prefix = traceRoute(child, path);
                if (prefix != null) {
                    Visits visits = visitsByLabel.computeIfAbsent(prefix.getLabel(), unused -> new Visits());
                    visits.prefix = prefix;
                    visits.pathsKbps += path.getBandwidthKbps();
                }
            }
        }
        for (SurveyedHop surveyed : getHops(child.number).values()) {
            Hop hop = surveyed.getHop();
            RouteRecord visit = topology.findExit(child.number, hop.getEntryPort()) < 0
                    ? null
                    : followExit(
                            RouteRecord.newBuilder().setLabel(hop.getRouteLabel()),
                            topology.getOutsideDomain(),
                            hop.getEntryPort());
            if (visit != null) {
                Visits visits = visitsByLabel.computeIfAbsent(visit.getLabel(), unused -> new Visits());
                visits.entering.add(visit);
                visits.hopRateKbps = Math.max(visits.hopRateKbps, hop.getRateKbps());
            }
        }
    }
}
