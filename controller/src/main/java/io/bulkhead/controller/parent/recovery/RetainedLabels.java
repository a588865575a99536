package io.bulkhead.controller.parent.recovery;

import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.protocol.RouteRecord;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The route labels of the ingress entries that a recovery has not adopted. A source removes every path with a failed label, so it
 * must not hear one for a route that the log merely lacks, or for another route that took the label while its switches were unread.
 */
public final class RetainedLabels {
    private record Key(int source, int label) {}

    private final ParentContext context;
    private final Map<Key, ChildSurveys.Trace> traces = new HashMap<>();

    public RetainedLabels(ParentContext context) {
        this.context = context;
    }

    public void clearLabels() {
        traces.clear();
    }

    public void addLabel(int source, int label, ChildSurveys.Trace trace) {
        traces.put(new Key(source, label), trace);
    }

    /** Returns whether an entry that is not adopted uses {@code route}. */
    public boolean hasRoute(Route route) {
        ChildSurveys.Trace trace = traces.get(new Key(route.getSourceDomain(), route.label));
        RouteRecord traced = trace == null ? null : trace.findRoute();
        return trace != null && (traced == null || route.isInherited || route.hasSameLegs(traced));
    }

    /** Returns whether such an entry in {@code source} has {@code label}, and is not on {@code known}. */
    public boolean isOtherRoute(int source, int label, @Nullable Route known) {
        return !traces.isEmpty()
                && traces.containsKey(new Key(source, label))
                && (known == null || known.getSourceDomain() != source || !hasRoute(known));
    }

    public void sendFailedRoute(int source, Session session, int label) {
        if (!isOtherRoute(source, label, context.routes().findRoute(label))) {
            session.getOutbox().addFailedRoutes(label);
        }
    }
}
