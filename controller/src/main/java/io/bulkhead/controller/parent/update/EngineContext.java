package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.Settings;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.recovery.LaterDeletes;
import io.bulkhead.controller.parent.recovery.RemovedPaths;
import io.bulkhead.controller.parent.recovery.RetainedHops;
import io.bulkhead.controller.parent.recovery.RetainedLabels;
import io.bulkhead.controller.parent.state.DrainingPathLog;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowLog;
import io.bulkhead.controller.parent.state.PathEditor;
import io.bulkhead.controller.parent.state.RequestEditor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The components that the steps of an update share. */
final class EngineContext {
    final ParentContext parent;
    final Settings settings;
    final Children children;
    final DrainingPathLog drainLog;
    final PathEditor paths;
    final RequestEditor requests;
    final FlowLog log;
    final FlowSchedule schedule;

    final DomainFaultScores faultScores;
    final RerouteTimeline timeline;
    final RetainedHops retainedHops;
    final RetainedLabels retainedLabels;
    final LaterDeletes laterDeletes;
    final RemovedPaths removedPaths;
    final HopSender hops;
    final RequestWindow window;

    /** Gets each direction of a flow that an operator has just added. */
    Consumer<Flow> creationListener = direction -> {};

    /** Runs when a flow is refused for lack of capacity. */
    Runnable shortageListener = () -> {};

    /** Null in a region. */
    PreemptionEvents.@Nullable Listener preemptionListener;

    EngineContext(ParentContext parent) {
        this.parent = parent;
        settings = parent.getSettings();
        children = parent.children();
        drainLog = new DrainingPathLog(parent.batch());
        paths = new PathEditor(
                parent.routes(), parent.ledger(), parent.counters(), drainLog, settings.drainNs(), parent::getTimeNs);
        log = new FlowLog(parent.environment(), parent.flows(), parent.counters());
        requests = new RequestEditor(parent.topology(), parent.flows(), parent.counters(), log);
        schedule = new FlowSchedule(log);

        faultScores = new DomainFaultScores(parent);

        timeline = new RerouteTimeline(parent.environment());
        retainedHops = new RetainedHops(parent);
        retainedLabels = new RetainedLabels(parent);
        laterDeletes = new LaterDeletes(parent);
        removedPaths = new RemovedPaths(parent.batch());
        hops = new HopSender(children, parent.routes(), retainedHops);
        window = new RequestWindow(this);
    }
}
