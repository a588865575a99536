package io.bulkhead.controller.parent;

import io.bulkhead.controller.Environment;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.ChangeCause;
import java.util.Comparator;
import java.util.PriorityQueue;

/** Retries flows whose update failed, once something has changed that could make it succeed. */
final class RetryQueue {
    private static final long MIN_DELAY_NS = 25 * Timing.MS;

    /** With the jitter, freed capacity is offered to each refused flow within a second. */
    private static final long MAX_DELAY_NS = 600 * Timing.MS;

    /** Holds of concurrent updates come and go uncounted, so the first retries are unconditional. */
    private static final int UNCONDITIONAL_RETRY_COUNT = 3;

    /** Released holds are not counted as freed capacity, so even a quiet network retries this often. */
    private static final long IDLE_RETRY_INTERVAL_NS = 4_000 * Timing.MS;

    private final Environment environment;
    private final FlowTable flows;
    private final PriorityQueue<Retry> retries = new PriorityQueue<>(Comparator.comparingLong(Retry::dueNs));
    private Retry.Versions versions = new Retry.Versions(0, 0);
    private boolean isTopologyChanged;
    private boolean isCapacityFreed;

    private long versionChangedNs;

    RetryQueue(Environment environment, FlowTable flows) {
        this.environment = environment;
        this.flows = flows;
        versionChangedNs = environment.getTimeNs();
    }

    Retry.Versions getVersions() {
        return versions;
    }

    void onTopologyChanged() {
        isTopologyChanged = true;
    }

    void onCapacityFreed() {
        isCapacityFreed = true;
    }

    void add(Flow flow, Retry.Condition condition, Retry.Versions seenVersions, long nowNs) {
        int failureCount = flow.failedUpdateCount++;
        boolean isUnconditional =
                condition == Retry.Condition.CAPACITY_OR_TOPOLOGY && failureCount < UNCONDITIONAL_RETRY_COUNT;
        long delayNs = Math.min(MAX_DELAY_NS, MIN_DELAY_NS << Math.min(2 * failureCount, 8));
        enqueue(flow, nowNs + delayNs, isUnconditional ? Retry.Condition.NONE : condition, seenVersions);
    }

    /** Has the flow reconciled again at {@code dueNs}, without counting a failure. */
    void postpone(Flow flow, long dueNs) {
        enqueue(flow, dueNs, Retry.Condition.NONE, versions);
    }

    void scheduleDue(long nowNs) {
        isCapacityFreed |= nowNs - versionChangedNs >= IDLE_RETRY_INTERVAL_NS;
        if (isTopologyChanged || isCapacityFreed) {
            versionChangedNs = nowNs;

            versions = new Retry.Versions(versions.topology() + (isTopologyChanged ? 1 : 0), versions.capacity() + 1);
            isTopologyChanged = false;
            isCapacityFreed = false;
        }
        while (!retries.isEmpty() && retries.element().dueNs() <= nowNs) {
            Retry retry = retries.remove();
            Flow flow = retry.flow();
            if (!retry.equals(flow.retry)) {
                continue;
            }
            if (isWorthwhile(retry)) {
                flow.retry = null;
                if (flow.state == FlowState.REFUSED && flow.failedUpdateCount > 1) {
                    flow.cause = ChangeCause.RETRY;
                }
                flows.schedule(flow);
            } else {
                enqueue(flow, nowNs + MAX_DELAY_NS, retry.condition(), retry.versions());
            }
        }
    }

    private boolean isWorthwhile(Retry retry) {
        return switch (retry.condition()) {
            case NONE -> true;
            case CAPACITY_OR_TOPOLOGY -> versions.capacity() != retry.versions().capacity();
            case TOPOLOGY -> versions.topology() != retry.versions().topology();
        };
    }

    /** The jitter keeps two flows from blocking each other with their holds in every retry. */
    private void enqueue(Flow flow, long dueNs, Retry.Condition condition, Retry.Versions seenVersions) {
        long jitterNs = environment.getRandom().nextLong(1 + Math.max(0, dueNs - environment.getTimeNs()) / 2);
        Retry retry = new Retry(flow, dueNs + jitterNs, condition, seenVersions);
        flow.retry = retry;
        retries.add(retry);
    }
}
