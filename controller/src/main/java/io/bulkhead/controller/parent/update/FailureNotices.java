package io.bulkhead.controller.parent.update;

import com.google.protobuf.ByteString;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.recovery.RetainedLabels;
import io.bulkhead.controller.parent.state.DelayQueue;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.protocol.UpstreamNotice;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.TokenBucket;
import io.bulkhead.routing.BoundaryTopology;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The failed routes whose sources have not acknowledged the failure. A removed route has no hop that could repeat the
 * notice, so its first domain with a session is asked to, for as long as the source has no session.
 *
 * <p>A failure is logged unless its source acknowledges it at once, as it does for the thousands of routes of a storm. A
 * flow's record loses the failed path only together with that write, or a new leader would know of neither.
 */
public final class FailureNotices implements RouteTable.Listener {
    private static final long REPEAT_INTERVAL_NS = 500 * Timing.MS;

    /** For each child, so that a liar cannot keep its neighbours busy. */
    private static final int MAX_RELAYS_PER_SECOND = 10_000;

    private static final long LOG_DELAY_NS = 200 * Timing.MS;

    private static final class Failure {
        final RouteRecord route;
        final int source;
        boolean isLogged;

        @Nullable
        Session awaitedSession;

        Failure(RouteRecord route, int source) {
            this.route = route;
            this.source = source;
        }
    }

    private final ParentContext parent;
    private final BoundaryTopology topology;
    private final RetainedLabels retainedLabels;
    private final Map<Integer, Failure> failuresByLabel = new LinkedHashMap<>();
    private final DelayQueue<Failure> recentFailures = new DelayQueue<>(LOG_DELAY_NS);
    private final Map<Integer, TokenBucket> relayLimits = new HashMap<>();
    private Consumer<UpstreamNotice> upwardSender = notice -> {};
    private long repeatedNs;

    FailureNotices(ParentContext parent, RetainedLabels retainedLabels) {
        this.retainedLabels = retainedLabels;
        this.parent = parent;
        topology = parent.topology();
        repeatedNs = parent.getTimeNs();
        parent.routes().addListener(this);
    }

    /** A region's parent may have issued the label again. */
    @Override
    public void onRouteAdded(Route route) {
        Failure failure = failuresByLabel.get(route.label);
        if (failure != null) {
            removeFailure(failure);
        }
    }

    /** Requires the flows to be restored. The children report again the failure of a route that one of those still has. */
    void restoreFailures(StoreContents store) {
        for (ByteString value : new TreeMap<>(store.getTable(LogBatch.FAILED_ROUTE_TABLE)).values()) {
            RouteRecord route = LogBatch.parseValue(RouteRecord.parser(), value);
            Failure failure = new Failure(route, topology.getFromDomain(route.getLinks(0)));
            failure.isLogged = true;
            failuresByLabel.put(route.getLabel(), failure);
            if (parent.routes().findRoute(route.getLabel()) != null) {
                removeFailure(failure);
            }
        }
    }

    /** No other domain could pass on the failure of a route without links. */
    private void logFailure(Failure failure) {
        if (!failure.isLogged
                && failuresByLabel.get(failure.route.getLabel()) == failure
                && failure.route.getLinksCount() > 0) {
            failure.isLogged = true;
            parent.batch().put(LogBatch.FAILED_ROUTE_TABLE, failure.route.getLabel(), failure.route);
        }
    }

    private void removeFailure(Failure failure) {
        if (failuresByLabel.remove(failure.route.getLabel(), failure) && failure.isLogged) {
            parent.batch().delete(LogBatch.FAILED_ROUTE_TABLE, failure.route.getLabel());
        }
    }

    void notifySource(Route route) {
        if (route.getSourceDomain() == topology.getOutsideDomain()) {
            return;
        }
        Failure failure = new Failure(route.getRecord(), route.getSourceDomain());
        failuresByLabel.put(route.label, failure);
        Session source = parent.children().findSession(route.getSourceDomain());
        if (source != null) {
            retainedLabels.sendFailedRoute(route.getSourceDomain(), source, route.label);
            awaitAcknowledgement(source, failure);
            recentFailures.add(failure, parent.getTimeNs());
            for (Path path : route.paths) {
                // A direction remembers only one failure.
                FlowTask task = FlowTask.of(path.direction);
                if (task.failedRouteLabel != route.label) {
                    logLatestFailure(path.direction);
                }
                task.failedRouteLabel = route.label;
                task.failureEpoch = path.direction.getEpoch();
            }
        } else {
            logFailure(failure);
        }
    }

    void logFailuresOfFlows(List<Flow> writtenFlows) {
        if (recentFailures.getSize() > 0) {
            writtenFlows.forEach(flow -> flow.getDirections().forEach(this::logLatestFailure));
        }
    }

    /** New paths need a later answer of the source, which has then had the notice. So a storm's repairs add no write. */
    private void logLatestFailure(Flow direction) {
        FlowTask task = FlowTask.of(direction);
        Failure failure = task.failureEpoch == direction.getEpoch() ? failuresByLabel.get(task.failedRouteLabel) : null;
        if (failure != null) {
            logFailure(failure);
        }
    }

    private void awaitAcknowledgement(Session source, Failure failure) {
        failure.awaitedSession = source;
        source.runWhenAppliedLazily(() -> removeFailure(failure));
    }

    /** Returns whether the source of the failed {@code route} may still send on it. */
    public boolean isUnacknowledged(Route route) {
        return failuresByLabel.containsKey(route.label);
    }

    public void repeatNotices(long nowNs) {
        recentFailures.drainDue(nowNs, this::logFailure);
        if (nowNs - repeatedNs < REPEAT_INTERVAL_NS) {
            return;
        }
        repeatedNs = nowNs;
        for (Failure failure : failuresByLabel.values()) {
            int label = failure.route.getLabel();
            Session source = parent.children().findSession(failure.source);
            if (source == null && parent.routes().findRoute(label) == null) {
                failure.route.getLinksList().stream()
                        .filter(link -> isReachable(topology.getToDomain(link)))
                        .findFirst()
                        .ifPresent(link -> sendNotice(label, link));
            } else if (source != null && source != failure.awaitedSession) {
                // The answer to its Hello has named each failed route that it still used.
                awaitAcknowledgement(source, failure);
            }
        }
    }

    private boolean isReachable(int domain) {
        return domain == topology.getOutsideDomain() || parent.children().findSession(domain) != null;
    }

    /** In a region: passes a notice of its parent to the child that has the entry port. */
    public void relayParentNotice(UpstreamNotice notice) {
        int link = topology.findExit(topology.getOutsideDomain(), notice.getEntryPort());
        if (link >= 0) {
            sendNotice(notice.getRouteLabel(), link);
        }
    }

    /** The port must be one of {@code child}, so the notice reaches no other child's routes. */
    public void relayChildNotice(Child child, UpstreamNotice notice, long nowNs) {
        int link = topology.findExit(child.number, notice.getEntryPort());
        TokenBucket limit = relayLimits.computeIfAbsent(
                child.number, unused -> TokenBucket.withRate(MAX_RELAYS_PER_SECOND, MAX_RELAYS_PER_SECOND));
        if (link >= 0 && child.isRegion && limit.tryAcquire(nowNs)) {
            sendNotice(notice.getRouteLabel(), link);
        }
    }

    /** In a region: {@code upwardSender} gets the notices whose next domain is outside it. */
    public void setUpwardSender(Consumer<UpstreamNotice> upwardSender) {
        this.upwardSender = upwardSender;
    }

    private void sendNotice(int routeLabel, int directedLink) {
        UpstreamNotice notice = UpstreamNotice.newBuilder()
                .setRouteLabel(routeLabel)
                .setEntryPort(directedLink >> 1)
                .build();
        int domain = topology.getToDomain(directedLink);
        Session session = parent.children().findSession(domain);
        if (domain == topology.getOutsideDomain()) {
            upwardSender.accept(notice);
        } else if (session != null) {
            session.getOutbox().addUpstreamNotices(notice);
        }
    }
}
