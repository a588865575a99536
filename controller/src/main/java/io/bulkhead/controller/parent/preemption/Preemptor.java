package io.bulkhead.controller.parent.preemption;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.inspection.PathInspector;
import io.bulkhead.controller.parent.state.DelayQueue;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.PinnedPaths;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.PreemptionEvents;
import io.bulkhead.controller.parent.update.UpdateEngine;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjDoubleConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which refused flows get a {@link Trial}, and when. Only the top group preempts, since every refusal ends there. It
 * logs nothing: a new leader starts from the refusals. Without a preemptible flow it does no work.
 */
public final class Preemptor implements PreemptionEvents.Listener {
    private static final long SCAN_INTERVAL_NS = 1_000 * Timing.MS;

    /** A refusal that is not shown while its flow's trial may succeed. */
    private record Deferral(Flow flow, Refusal refusal, long revision) {}

    private final ParentContext parent;
    private final PreemptionEvents events;
    private final TrialQueue queue;
    private final TrialRunner runner;
    private final Set<Flow> preemptibleFlows = new LinkedHashSet<>();
    private final Map<Flow, Deferral> deferrals = new LinkedHashMap<>();
    private final DelayQueue<Deferral> deferralTimeouts;
    private int minPriority = FlowSpecs.MAX_PRIORITY;
    private boolean hasNewPreemptibleFlow;
    private long scannedVersion;
    private long nextScanNs = Long.MIN_VALUE;

    public Preemptor(ParentContext parent, UpdateEngine engine, PathInspector inspector) {
        this.parent = parent;
        events = engine.preemption;
        queue = new TrialQueue(parent);
        deferralTimeouts = new DelayQueue<>(parent.getSettings().deadlineNs());
        runner = new TrialRunner(parent, engine, inspector, preemptibleFlows, queue, this::endDeferral);
        if (!parent.topology().getInventory().hasOutsideDomain()) {
            events.setListener(this);
        }
    }

    static boolean lacksPaths(Flow flow) {
        return !flow.isDeleteRequested()
                && flow.getDirections().stream()
                        .allMatch(direction -> direction.getPaths().isEmpty());
    }

    @Override
    public void onPreemptibleFlow(Flow flow) {
        // A new flow takes only free capacity, so its withdrawal helps no flow that is refused already.
        hasNewPreemptibleFlow |= preemptibleFlows.add(flow) && !flow.getPaths().isEmpty();
        minPriority = Math.min(minPriority, flow.getPriority());
        flow.getDirections().forEach(direction -> direction.getPaths().forEach(queue::onCandidateChanged));
    }

    @Override
    public boolean onRefused(Flow flow, Refusal refusal) {
        if (!mayPreempt(flow, refusal)) {
            return false;
        }
        long nowNs = parent.getTimeNs();
        boolean isDeferred = runner.isPlacing(flow) || (queue.addFlow(flow, nowNs) && !runner.hasTrial(flow));
        if (isDeferred) {
            Deferral deferral = new Deferral(flow, refusal, flow.getRevision());
            deferrals.put(flow, deferral);
            deferralTimeouts.add(deferral, nowNs);
        }
        return isDeferred;
    }

    private boolean mayPreempt(Flow flow, @Nullable Refusal refusal) {
        return flow.getPriority() > minPriority
                && refusal != null
                && mayLackCapacity(flow, refusal.getReason())
                && lacksPaths(flow)
                && !PinnedPaths.isPinned(flow);
    }

    /** A refusal names an unavailable domain or the search's limit even if other paths lack only capacity. */
    private boolean mayLackCapacity(Flow flow, RefusalReason reason) {
        return switch (reason) {
            case NO_CAPACITY, NO_DIVERSE_PATH, PREEMPTED, SEARCH_LIMIT -> true;
            case DOMAIN_UNAVAILABLE ->
                parent.children().findSession(flow.source.getDomain()) != null
                        && parent.children().findSession(flow.destination.getDomain()) != null;
            default -> false;
        };
    }

    private void endDeferral(Flow flow) {
        Deferral deferral = deferrals.remove(flow);
        if (deferral != null) {
            events.publishRefusal(flow, deferral.refusal(), deferral.revision());
        }
    }

    /** Must precede the engine's step, so that a flow asks for capacity in the commands that release its trial's holds. */
    public boolean advanceTrials(boolean mayStartTrials, long nowNs) {
        if (preemptibleFlows.isEmpty() && queue.isEmpty()) {
            return false;
        }
        deferralTimeouts.drainDue(nowNs, deferral -> {
            if (deferral.equals(deferrals.get(deferral.flow()))) {
                endDeferral(deferral.flow());
            }
        });
        if (nowNs >= nextScanNs) {
            nextScanNs = nowNs + SCAN_INTERVAL_NS;
            scanFlows(nowNs);
        }
        queue.advanceTime(nowNs);
        while (mayStartTrials) {
            TrialQueue.Turn turn = queue.pollTurn(runner.budget, nowNs);
            if (turn == null) {
                break;
            }
            Flow flow = turn.flow();
            if (!lacksPaths(flow) || flow.getPriority() <= minPriority || PinnedPaths.isPinned(flow)) {
                queue.dropFlow(flow);
                endDeferral(flow);
            } else if (!runner.hasTrial(flow)) {
                runner.startTrial(flow, turn.account(), nowNs);
            }
        }
        return runner.advanceTrials(nowNs);
    }

    /** A request or a change of the topology can let preemption place a flow whose refusal stays as it is. */
    private void scanFlows(long nowNs) {
        preemptibleFlows.removeIf(flow -> !flow.isPreemptible() || flow.isDeleteRequested());
        minPriority =
                preemptibleFlows.stream().mapToInt(Flow::getPriority).min().orElse(FlowSpecs.MAX_PRIORITY);
        if (hasNewPreemptibleFlow) {
            queue.resetDelays();
        }
        long version = parent.changes().getVersion() + parent.counters().getSequence();
        if ((hasNewPreemptibleFlow || version != scannedVersion)
                && parent.flows().countFlows(FlowState.REFUSED) > 0) {
            for (Child source : parent.children().getAll()) {
                for (Flow flow : source.ingressFlows) {
                    if (flow.getState() == FlowState.REFUSED
                            && mayPreempt(flow, flow.getRefusal())
                            && !flow.isReverse()
                            && !runner.hasTrial(flow)) {
                        queue.addFlow(flow, nowNs);
                    }
                }
            }
        }
        hasNewPreemptibleFlow = false;
        scannedVersion = version;
    }

    public void collectMetrics(ObjDoubleConsumer<String> collector) {
        collector.accept("bulkhead_preemptions_total", (double) runner.getVictimCount());
    }
}
