package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowRules;
import io.bulkhead.controller.parent.state.PinnedPaths;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides what the client of a flow without compliant paths is told. */
final class RefusalPolicy {

    private static final int MAX_PENDING_DEADLINE_COUNT = 8;
    private static final long FLOW_LIMIT_POLL_NS = 5_000 * Timing.MS;

    private static final Refusal PINNED_REFUSAL = Refusal.newBuilder()
            .setReason(RefusalReason.PINNED)
            .setDetail(
                    "the flow is pinned, and waits for the repair of a path; reoptimize it by name, or change it, to place it again")
            .build();

    private record DeferredRefusal(Refusal refusal, long revision, long demandedNs) {}

    private final EngineContext context;
    private final Children children;

    private final SourceFlowLimits sourceLimits;

    private final Map<Flow, DeferredRefusal> deferredRefusals = new LinkedHashMap<>();

    RefusalPolicy(EngineContext context) {
        this.context = context;

        children = context.children;

        sourceLimits = new SourceFlowLimits(context);
    }

    /** Returns whether the heap of the flow's source holds it. If not, the flow is refused. */
    boolean admitToSource(Flow flow, long nowNs) {
        String fullId = sourceLimits.tryAdmitFlow(flow, nowNs);
        if (fullId != null) {
            recordRefusal(
                    flow,
                    Refusal.newBuilder()
                            .setReason(RefusalReason.NO_CAPACITY)
                            .setDetail("the heap of " + fullId + " holds no further flow")
                            .build());
            context.schedule.postponeFlow(flow, nowNs + FLOW_LIMIT_POLL_NS);
        }
        return fullId == null;
    }

    /** Returns the domain of an endpoint that no search can use at present, or null. */
    @Nullable
    Child findAbsentEndDomain(Flow flow) {
        if (!context.parent.network().isAvailable(flow.source.getDomain())) {
            return children.getSource(flow);
        }
        return context.parent.network().isAvailable(flow.destination.getDomain())
                ? null
                : children.getChild(flow.destination.getDomain());
    }

    /** Returns for how long the domain of an endpoint may leave a flow without an answer before its client is told. */
    long getSilenceLimitNs() {
        return context.settings.deadlineNs() * 3 / 2;
    }

    static Refusal createUnavailable(Child child, String problem) {
        return Refusal.newBuilder()
                .setReason(RefusalReason.DOMAIN_UNAVAILABLE)
                .setDetail("domain " + child.id + " " + problem)
                .build();
    }

    void publishUnavailable(Flow flow, Child child, String problem) {
        recordRefusal(flow, createUnavailable(child, problem));
    }

    /**
     * Publishes {@code refusal} only if the flow still lacks paths at the {@linkplain #getSilenceLimitNs limit}. A region gives
     * its domains about half a deadline, so most of those that it names as late still complete the update.
     */
    void deferRefusal(Flow flow, Refusal refusal) {
        long demandedNs = Math.min(FlowTask.of(flow).demandedNs, context.parent.getTimeNs());
        deferredRefusals.put(flow, new DeferredRefusal(refusal, flow.getRevision(), demandedNs));
    }

    void publishDeferredRefusals() {
        deferredRefusals.entrySet().removeIf(entry -> resolveDeferredRefusal(entry.getKey(), entry.getValue()));
    }

    /** Returns false if {@code deferred} is neither due nor obsolete. */
    private boolean resolveDeferredRefusal(Flow flow, DeferredRefusal deferred) {
        if (FlowTask.of(flow).demandedNs > deferred.demandedNs()
                || flow.getRevision() != deferred.revision()
                || flow.isDeleteRequested()) {
            return true;
        }
        boolean isDue = context.parent.deadlines().getWaitNs(deferred.demandedNs()) > getSilenceLimitNs();
        if (isDue) {
            publishRefusal(flow, deferred.refusal());
        }
        return isDue;
    }

    /** Liars can take turns, or wait for their penalties to expire, so that no search ever fails. The retries go on. */
    void limitPendingTime(Flow flow, long nowNs) {
        FlowTask task = FlowTask.of(flow);
        boolean isFailing = flow.getState() == FlowState.PENDING
                && (task.failedUpdateCount > 0 || task.updateEndNs > task.demandedNs)
                && !flow.isDeleteRequested()
                && !flow.isCompliant()
                && flow.isRoutedHere();
        task.failingSinceNs = isFailing ? Math.min(task.failingSinceNs, nowNs) : Long.MAX_VALUE;
        if (isFailing
                && context.parent.deadlines().getWaitNs(task.failingSinceNs)
                        > MAX_PENDING_DEADLINE_COUNT * context.settings.deadlineNs()) {
            recordRefusal(
                    flow,
                    Refusal.newBuilder()
                            .setReason(RefusalReason.DOMAIN_UNAVAILABLE)
                            .setDetail("the domains on its paths complete no update")
                            .build());
        }
    }

    void publishPinned(Flow flow) {
        recordRefusal(flow, PINNED_REFUSAL);
    }

    /** A failed move, or a failed attempt to leave an impaired path, leaves its flow as it was. */
    void recordRefusal(Flow flow, Refusal refusal) {
        Move move = FlowTask.of(flow).findMove();
        if (move != null) {
            move.refusal = refusal;
        } else if (!flow.isCompliant() && !staysPreempted(flow, refusal)) {
            context.log.publishState(flow, FlowState.REFUSED, PinnedPaths.isPinned(flow) ? PINNED_REFUSAL : refusal);
        }
    }

    private static boolean staysPreempted(Flow flow, Refusal refusal) {
        Refusal present = flow.getRefusal();
        return present != null
                && present.getReason() == RefusalReason.PREEMPTED
                && (refusal.getReason() == RefusalReason.NO_CAPACITY
                        || refusal.getReason() == RefusalReason.NO_DIVERSE_PATH);
    }

    /** Without {@code hasSearched}, the flow keeps its urgency for the return of an endpoint's domain. */
    void publishFinalRefusal(Flow flow, Refusal refusal, boolean hasSearched) {
        FlowTask task = FlowTask.of(flow);
        if (context.preemptionListener == null || !context.preemptionListener.onRefused(flow, refusal)) {
            publishRefusal(flow, refusal);
        }
        task.failedUpdateCount = hasSearched ? task.failedUpdateCount + 1 : 0;
        if (hasSearched && flow.hasInvalidPath()) {
            task.lacksReplacement = true;
            context.schedule.scheduleFlow(flow);
        }
        if (flow.getDirections().stream()
                .anyMatch(direction -> FlowTask.of(direction).unknownPathKind != UnknownPaths.Kind.NONE)) {
            context.schedule.scheduleFlow(flow);
        }
    }

    void publishRefusal(Flow flow, Refusal refusal) {
        boolean isDegraded =
                flow.isDiverse() && !flow.lacksUsablePath() && flow.getPathsRevision() == flow.getRevision();
        recordRefusal(
                flow,
                isDegraded && FlowTask.of(flow).findMove() == null ? FlowRules.toDiversityRefusal(refusal) : refusal);
    }
}
