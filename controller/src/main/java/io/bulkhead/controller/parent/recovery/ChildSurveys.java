package io.bulkhead.controller.parent.recovery;

import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowLimits;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.MeterLimit;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.model.QueueModel;
import io.bulkhead.model.match.PacketMatches;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.InheritedRouteRecord;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.protocol.SurveyedFlow;
import io.bulkhead.protocol.SurveyedHop;
import io.bulkhead.protocol.SurveyedPath;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the children of a group that has lost state say that they forward. A route is traced from exit port to exit port, so a child's
 * word counts only for routes that reach it.
 */
public final class ChildSurveys {
    private static final int MAX_PATH_COUNT = 2;

    /** A flow of this bandwidth may have a hop that shows 1 kbit/s, if the hop's meter is throttled or of an earlier release. */
    private static final int MAX_KBPS_AT_LEAST_RATE = 8;

    private static final int MIN_ENTRY_LIMIT = 160_000;

    /** A request, a status, and a hop for each of two paths. */
    private static final int ENTRIES_PER_FLOW = 4;

    private final ParentContext context;
    private final BoundaryTopology topology;
    private final Int2ObjectMap<Hello> hellos = new Int2ObjectOpenHashMap<>();

    /** By child, and then by route label and entry port. */
    private final Int2ObjectMap<Table<Integer, Integer, SurveyedHop>> hops = new Int2ObjectOpenHashMap<>();

    /** The routes that {@link #takeInheritedRoutes} has returned. */
    private final Set<RouteRecord> takenRoutes = new HashSet<>();

    private final BitSet unreadEndpoints = new BitSet();

    /** The directed links whose first port is on a switch that its child has not read. */
    private final BitSet unreadExits = new BitSet();

    /** The hops that the packets of one label reach, up to an endpoint or the region's boundary. */
    public static final class Trace {
        public final List<RetainedHops.Key> hops = new ArrayList<>();
        public long minRateKbps = Long.MAX_VALUE;

        /** The child at whose unread port the trace ends, if it does. */
        public @Nullable Child unreadChild;

        private final RouteRecord.Builder route;
        private boolean isComplete;

        /** One of its hops has lost its last flow, and passes only the packets that were queued. */
        private boolean isRetired;

        private Trace(int label) {
            route = RouteRecord.newBuilder().setLabel(label);
        }

        /** Returns whether its packets are dropped at a port that is read, or will be once its route has drained. */
        public boolean isBroken() {
            return isRetired || (!isComplete && unreadChild == null);
        }

        public @Nullable RouteRecord findRoute() {
            return isComplete ? route.build() : null;
        }
    }

    /** The parts of one route of a region's parent. */
    private static final class Visits {
        final List<RouteRecord> entering = new ArrayList<>();

        @Nullable
        RouteRecord prefix;

        @Nullable
        Long minHopRateKbps;

        long pathsKbps;

        /** The least rate counts, so that no child can raise the meter of another. */
        void addHopRates(Trace trace) {
            if (!trace.hops.isEmpty() && (minHopRateKbps == null || trace.minRateKbps < minHopRateKbps)) {
                minHopRateKbps = trace.minRateKbps;
            }
        }
    }

    public ChildSurveys(ParentContext context) {
        this.context = context;
        topology = context.topology();
    }

    /** Returns the surveys of a group that knows of no loss. They have only the unread elements. */
    public static ChildSurveys fromSessions(ParentContext context) {
        ChildSurveys surveys = new ChildSurveys(context);
        context.children().getAll().stream()
                .filter(Child::hasHadSession)
                .forEach(child -> surveys.addHello(child, child.unread.toHello()));
        return surveys;
    }

    public void addHello(Child child, Hello hello) {
        hellos.put(child.number, hello);
        indexUnread(child, hello);
        Table<Integer, Integer, SurveyedHop> table = getHops(child.number);
        table.clear();
        for (SurveyedHop surveyed : hello.getSurvey().getHopsList()) {
            Hop hop = surveyed.getHop();
            if (isRouteLabel(hop.getRouteLabel())
                    && hop.getRateKbps() > 0
                    && (!hop.hasStream() || PacketMatches.isValidStreamHeader(hop.getStream()))
                    && Integer.compareUnsigned(hop.getQueueClass(), QueueClasses.COUNT) < 0) {
                table.put(hop.getRouteLabel(), hop.getEntryPort(), surveyed);
            }
        }
        if (topology.getInventory().hasOutsideDomain() && countEntries(child) > computeMaxEntryCount()) {
            addHello(child, hello.toBuilder().clearSurvey().build());
        }
    }

    /** More entries than the region can have flows for are crafted, and would make its own Hello too large. */
    public long computeMaxEntryCount() {
        long maxFlowCount =
                FlowLimits.REGION.computeMaxFlowCount(context.environment().getMaxHeapBytes());
        return Math.max(MIN_ENTRY_LIMIT, ENTRIES_PER_FLOW * maxFlowCount);
    }

    private void indexUnread(Child child, Hello hello) {
        Set<Integer> ports = new HashSet<>(hello.getUnreadPortsList());
        for (int port = 0; port < topology.getLinkCount(); port++) {
            int exit = topology.findExit(child.number, port);
            if (exit >= 0) {
                unreadExits.set(exit, ports.contains(port));
            }
        }
        Set<Integer> endpoints = new HashSet<>(hello.getUnreadEndpointsList());
        topology.getInventory().getEndpointsList().stream()
                .filter(endpoint -> endpoint.getDomain() == child.number)
                .forEach(endpoint ->
                        unreadEndpoints.set(endpoint.getNumber(), endpoints.contains(endpoint.getNumber())));
    }

    private static boolean isRouteLabel(int label) {
        return label >= DataPlane.MIN_LABEL && label <= DataPlane.MAX_LABEL;
    }

    private Table<Integer, Integer, SurveyedHop> getHops(int domain) {
        return hops.computeIfAbsent(domain, unused -> TreeBasedTable.<Integer, Integer, SurveyedHop>create());
    }

    public List<Hop> listHops(Child child) {
        return getHops(child.number).values().stream().map(SurveyedHop::getHop).toList();
    }

    /** Forgets the hops that the group has removed since their survey. */
    public void retainHops(Child child, BiPredicate<RetainedHops.Key, Hop> isInstalled) {
        getHops(child.number)
                .values()
                .removeIf(surveyed ->
                        !isInstalled.test(new RetainedHops.Key(child.number, surveyed.getHop()), surveyed.getHop()));
    }

    public boolean hasSurvey(int domain) {
        return hellos.containsKey(domain);
    }

    private Hello getHello(int domain) {
        return hellos.getOrDefault(domain, Hello.getDefaultInstance());
    }

    /** A domain lists what its log has for an unread switch, which may be dead. A region lists nothing for an absent child. */
    public boolean isComplete(boolean requiresAllSwitches) {
        return context.children().getAll().stream()
                .allMatch(child -> hasSurvey(child.number)
                        && (countUnread(child) == 0 || !(child.isRegion || requiresAllSwitches)));
    }

    public boolean isFullyRead(Child child) {
        return hasSurvey(child.number) && countUnread(child) == 0;
    }

    /** Returns whether the survey of {@code child} lists all its ingress entries, if it has one. */
    public boolean hasAllEndpoints(Child child) {
        return getHello(child.number).getUnreadEndpointsCount() == 0;
    }

    /** Returns whether the unread switches of {@code domain} can send only by their own ports. */
    private boolean areUnreadSwitchesFenced(int domain) {
        return getHello(domain).getAreUnreadSwitchesFenced();
    }

    /** Returns whether an unread switch of its source may send on {@code route}. */
    public boolean isReachableFromUnreadSwitch(Route route) {
        return isReachableFromUnreadSwitch(route.getSourceDomain(), route.links.length == 0 ? -1 : route.links[0]);
    }

    /** {@code link} leaves {@code domain}, or is -1 for a region's prefix. */
    boolean isReachableFromUnreadSwitch(int domain, int link) {
        return !areUnreadSwitchesFenced(domain) || (link >= 0 && isExitUnread(link));
    }

    public int countUnread(Child child) {
        return getHello(child.number).getUnreadPortsCount()
                + getHello(child.number).getUnreadEndpointsCount();
    }

    /** Returns the most hops, requests and statuses that the survey of {@code child} can add to a region's Hello. */
    public long countEntries(Child child) {
        List<SurveyedFlow> flows = listFlows(child);
        long prefixCount = flows.stream()
                .flatMap(flow -> flow.getPathsList().stream())
                .map(SurveyedPath::getRouteLabel)
                .distinct()
                .count();
        return prefixCount + 2L * flows.size() + getHops(child.number).size();
    }

    public boolean isEndpointUnread(EndpointEntry endpoint) {
        return !hasSurvey(endpoint.getDomain()) || unreadEndpoints.get(endpoint.getNumber());
    }

    public boolean isExitUnread(int link) {
        int domain = topology.getFromDomain(link);
        return domain != topology.getOutsideDomain() && (!hasSurvey(domain) || unreadExits.get(link));
    }

    private boolean isEntryUnread(RetainedHops.Key hop) {
        int exit = topology.findExit(hop.domain(), hop.entryPort());
        return exit >= 0 && isExitUnread(exit);
    }

    /** Returns the keys of the flows whose ingress switch may have other paths than the survey lists. */
    public Set<Long> findUnconfirmedKeys(int domain) {
        return getHello(domain).getReport().getIngressesList().stream()
                .filter(IngressStatus::getUnconfirmed)
                .map(IngressStatus::getFlowKey)
                .collect(Collectors.toSet());
    }

    /**
     * Returns the hops, among {@code keys} or after one of them, that lead to an unread port or follow a child that may have paths
     * or hops which it has not listed.
     */
    public Set<RetainedHops.Key> findUndecidedHops(Set<RetainedHops.Key> keys, UncertainSources uncertainSources) {
        Set<RetainedHops.Key> undecided = new HashSet<>();
        for (RetainedHops.Key key : keys) {
            SurveyedHop surveyed = getHops(key.domain()).get(key.routeLabel(), key.entryPort());
            if (surveyed == null) {
                continue;
            }
            int exit = topology.findExit(key.domain(), key.entryPort());
            int upstream = exit < 0 ? key.domain() : topology.getToDomain(exit);
            int link = exit < 0 ? -1 : exit ^ 1;
            Trace trace = followHop(new Trace(key.routeLabel()), key.domain(), surveyed);
            if (trace.unreadChild != null
                    || trace.hops.stream().anyMatch(this::isEntryUnread)
                    || uncertainSources.mayUseLink(upstream, link)
                    || (getHello(upstream).getUnreadPortsCount() > 0 && isReachableFromUnreadSwitch(upstream, link))) {
                undecided.addAll(trace.hops);
            }
        }
        return undecided;
    }

    /** Adds to a region's Hello the ports and endpoints at which it may have hops and flows that it does not list. */
    public void describeUnread(Hello.Builder hello, Set<RetainedHops.Key> retainedHops) {
        Set<Integer> ports = new TreeSet<>();
        // The region's own routes hide no hop of its parent, and the survey lists their flows.
        retainedHops.stream()
                .filter(key -> context.counters().isLabelOfAncestor(key.routeLabel()))
                .filter(key -> topology.findExit(key.domain(), key.entryPort()) >= 0)
                .forEach(key -> ports.add(key.entryPort()));
        for (BoundaryLink link : topology.getInventory().getBoundaryLinksList()) {
            if (isExitUnread(2 * link.getNumber()) || isExitUnread(2 * link.getNumber() + 1)) {
                ports.add(link.getNumber());
            }
        }
        topology.getInventory().getEndpointsList().stream()
                .filter(this::isEndpointUnread)
                .forEach(endpoint -> hello.addUnreadEndpoints(endpoint.getNumber()));
        // A fenced switch's own port to another child leads on to ports that are read.
        hello.setAreUnreadSwitchesFenced(context.children().getAll().stream()
                        .allMatch(child -> isFullyRead(child) || areUnreadSwitchesFenced(child.number))
                && ports.stream().allMatch(topology::isOuterLink));
        // NO_PORT stands for the prefixes, which are traced from the paths at an endpoint.
        if (!ports.isEmpty() || hello.getUnreadEndpointsCount() > 0) {
            hello.addUnreadPorts(Route.NO_PORT).addAllUnreadPorts(Sets.filter(ports, topology::isOuterLink));
        }
    }

    /** Returns the well-formed flows that start in {@code child}. */
    public List<SurveyedFlow> listFlows(Child child) {
        return getHello(child.number).getSurvey().getFlowsList().stream()
                .filter(flow -> isEndpointOf(
                                topology.findEndpoint(
                                        flow.getRequest().getSpec().getSource()),
                                child.number)
                        && flow.getRequest().getSpec().getProtocol() != IpProtocol.UNRECOGNIZED
                        && (!flow.getRequest().hasMatch()
                                || PacketMatches.isValid(flow.getRequest().getMatch()))
                        && flow.getPathsCount() <= MAX_PATH_COUNT
                        && flow.getPathsList().stream().allMatch(path -> path.getBandwidthKbps() > 0))
                .toList();
    }

    private static boolean isEndpointOf(@Nullable EndpointEntry endpoint, int domain) {
        return endpoint != null && endpoint.getDomain() == domain;
    }

    public Trace traceRoute(Child source, SurveyedPath path) {
        Trace trace = new Trace(path.getRouteLabel());
        if (!source.isRegion) {
            followExit(trace, source.number, path.getExitPort());
            // A hop that was adopted from its switch shows only its rate.
            trace.isRetired |= trace.minRateKbps == 1
                    && path.getBandwidthKbps() > MAX_KBPS_AT_LEAST_RATE
                    && trace.hops.stream().noneMatch(this::isEntryUnread);
            return trace;
        }
        SurveyedHop prefix = getHops(source.number).get(path.getRouteLabel(), Route.NO_PORT);
        if (prefix == null) {
            return trace;
        }
        trace.route.setPrefixId(prefix.getHop().getLegId());
        return followHop(trace, source.number, prefix);
    }

    private Trace followExit(Trace trace, int domain, int exitPort) {
        int link = topology.findExit(domain, exitPort);
        if (link < 0 || trace.route.getLinksList().contains(link)) {
            return trace;
        }
        int next = topology.getToDomain(link);
        SurveyedHop hop = getHops(next).get(trace.route.getLabel(), exitPort);
        if (hop != null) {
            trace.route.addLinks(link).addLegIds(hop.getHop().getLegId());
            return followHop(trace, next, hop);
        }
        trace.route.addLinks(link).addLegIds(0);
        trace.isComplete = next == topology.getOutsideDomain();
        trace.unreadChild = isExitUnread(link ^ 1) ? context.children().getChild(next) : null;
        return trace;
    }

    private Trace followHop(Trace trace, int domain, SurveyedHop surveyed) {
        Hop hop = surveyed.getHop();
        trace.hops.add(new RetainedHops.Key(domain, hop));
        trace.minRateKbps = Math.min(trace.minRateKbps, hop.getRateKbps());
        trace.isRetired |= QueueModel.getReservedKbps(
                        hop.getRateKbps(), new MeterLimit(hop.getFlowRateKbps(), hop.getFlowBurstKbit()))
                == 0;
        trace.route.setQueueClass(hop.getQueueClass());
        if (!hop.hasEndpoint()) {
            return followExit(trace, domain, surveyed.getExitPort());
        }
        trace.route.setEndpoint(hop.getEndpoint());
        if (hop.hasStream()) {
            trace.route.setStream(hop.getStream());
        }
        trace.isComplete = isEndpointOf(topology.findEndpoint(hop.getEndpoint()), domain);
        return trace;
    }

    /** Returns, once each, the routes of a region's parent, with all their traced visits that {@code isPossibleVisit} accepts. */
    public List<InheritedRouteRecord> takeInheritedRoutes(Predicate<RouteRecord> isPossibleVisit) {
        Map<Integer, Visits> visitsByLabel = new TreeMap<>();
        context.children().getAll().forEach(child -> addVisits(child, isPossibleVisit, visitsByLabel));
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
                        .setRateKbps(Objects.requireNonNullElse(visits.minHopRateKbps, visits.pathsKbps))
                        .build());
            }
        });
        routes.removeIf(traced -> !takenRoutes.add(traced.getRoute()));
        return routes;
    }

    private void addVisits(Child child, Predicate<RouteRecord> isPossibleVisit, Map<Integer, Visits> visitsByLabel) {
        for (SurveyedFlow flow : listFlows(child)) {
            for (SurveyedPath path : flow.getPathsList()) {
                Trace trace = traceRoute(child, path);
                RouteRecord prefix = trace.findRoute();
                if (prefix != null && isPossibleVisit.test(prefix)) {
                    Visits visits = visitsByLabel.computeIfAbsent(prefix.getLabel(), unused -> new Visits());
                    visits.prefix = prefix;
                    visits.addHopRates(trace);
                    visits.pathsKbps += path.getBandwidthKbps();
                }
            }
        }
        for (SurveyedHop surveyed : getHops(child.number).values()) {
            Hop hop = surveyed.getHop();
            Trace trace = new Trace(hop.getRouteLabel());
            RouteRecord visit = topology.findExit(child.number, hop.getEntryPort()) < 0
                    ? null
                    : followExit(trace, topology.getOutsideDomain(), hop.getEntryPort())
                            .findRoute();
            if (visit != null && isPossibleVisit.test(visit)) {
                Visits visits = visitsByLabel.computeIfAbsent(visit.getLabel(), unused -> new Visits());
                visits.entering.add(visit);
                visits.addHopRates(trace);
            }
        }
    }
}
