package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.state.DelayQueue;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.IngressStatus;
import java.util.List;

/**
 * Limits how often domains can make the parent plan or log one flow. An endpoint's domain cannot be avoided, so without
 * a limit it could fail and restore its own flows until they took all of the parent's time and log.
 */
final class FlowDamper {
    /** Far above the updates and statuses of one flow in a fiber cut. */
    private static final int BURST_COUNT = 24;

    /** Below the interval at which a refused flow is retried. */
    private static final long INTERVAL_NS = 500 * Timing.MS;

    private final Retirer retirer;
    private final FailureHandler failures;
    private final DelayQueue<Flow> deferredFlows = new DelayQueue<>(INTERVAL_NS);

    FlowDamper(Retirer retirer, FailureHandler failures) {
        this.retirer = retirer;
        this.failures = failures;
    }

    /** Counts one event against the flow. Each new revision starts with a full burst. */
    static void chargeFlow(Flow flow, long nowNs) {
        long baseNs = FlowTask.of(flow).dampedRevision == flow.getRevision()
                ? FlowTask.of(flow).dampedUntilNs
                : Long.MIN_VALUE;
        FlowTask.of(flow).dampedRevision = flow.getRevision();
        FlowTask.of(flow).dampedUntilNs =
                Math.min(nowNs, Math.max(baseNs, nowNs - BURST_COUNT * INTERVAL_NS)) + INTERVAL_NS;
    }

    static boolean isDamped(Flow flow, long nowNs) {
        return FlowTask.of(flow).dampedRevision == flow.getRevision() && nowNs < FlowTask.of(flow).dampedUntilNs;
    }

    /** A status is complete in itself, so of those that exceed the limit only the latest is applied, later. */
    void handleStatus(Flow direction, IngressStatus status, long nowNs) {
        boolean isRequested = direction.isAwaitingIngress() && status.getEpoch() >= direction.getEpoch();
        if (!isRequested && isDamped(direction.owner, nowNs)) {
            if (FlowTask.of(direction).deferredStatus == null) {
                deferredFlows.add(direction, nowNs);
            }
            FlowTask.of(direction).deferredStatus = truncateStatus(status);
            return;
        }
        if (!isRequested) {
            chargeFlow(direction.owner, nowNs);
        }
        FlowTask.of(direction).deferredStatus = null;
        retirer.onStatus(direction, status, nowNs);
    }

    /** A status follows, so over the limit the report can be ignored. */
    void handleBrokenPath(Flow direction, long version, long nowNs) {
        if (!isDamped(direction.owner, nowNs)) {
            chargeFlow(direction.owner, nowNs);
            failures.failPath(direction, version, nowNs);
        }
    }

    void applyDeferredStatuses(long nowNs) {
        deferredFlows.drainDue(nowNs, direction -> {
            IngressStatus status = FlowTask.of(direction).deferredStatus;
            if (status != null) {
                FlowTask.of(direction).deferredStatus = null;
                chargeFlow(direction.owner, nowNs);
                retirer.onStatus(direction, status, nowNs);
            }
        });
    }

    /** Drops what the parent never reads, and what a child could fill up to the size of a message. */
    private static IngressStatus truncateStatus(IngressStatus status) {
        IngressStatus.Builder truncated = status.toBuilder()
                .clearPaths()
                .clearPenalizedDomains()
                .addAllPaths(List.copyOf(status.getPathsList().subList(0, Math.min(2, status.getPathsCount()))));
        if (status.hasRefusal()) {
            truncated.getRefusalBuilder().clearDetail();
        }
        return truncated.build();
    }
}
