package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.allocation.Demand;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.protocol.Reserve;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A flow's demand in one generation: before its update starts, during that, and after its refusal. */
final class FlowDemand extends Demand {
    static final long NOT_QUEUED = Long.MIN_VALUE;

    final Flow flow;
    final int generation;

    /** When it was submitted, until its update starts. */
    long queuedNs = NOT_QUEUED;

    /** Its latest update. */
    @Nullable
    Update update;

    FlowDemand(Flow flow, int rank) {
        super(
                flow.key,
                getReverseKey(flow),
                flow.getSpec().getBandwidthKbps(),
                rank,
                flow.source.getDomain(),
                flow.destination.getDomain());
        this.flow = flow;
        generation = FlowTask.of(flow).generation;
    }

    private static long getReverseKey(Flow flow) {
        return flow.getReverse() == null ? 0 : flow.getReverse().key;
    }

    /** Returns whether a new demand of the flow, with {@code rank}, would be equal. */
    boolean isCurrent(int rank) {
        return generation == FlowTask.of(flow).generation
                && hasParameters(getReverseKey(flow), flow.getSpec().getBandwidthKbps(), rank);
    }

    boolean isQueued() {
        return queuedNs != NOT_QUEUED;
    }

    Update getUpdate() {
        return Objects.requireNonNull(update);
    }

    @Override
    protected void configureReserve(Reserve.Builder reserve) {
        Update running = getUpdate();
        reserve.setIsPinned(running.isPinned)
                .setWaitsForLateDomains(running.waitsForLateDomains)
                .setExcludesImpairedLinks(running.excludesImpairedLinks)
                .setAvoidsFaultyLinks(running.avoidsFaultyLinks);
        running.pinnedLegIds.forEach(reserve::addPinnedLegIds);
        if (running.stream != null) {
            reserve.setStream(running.stream);
        }
    }

    @Override
    protected long getCreditKbps(int directedLink, boolean isReverse) {
        Flow direction = isReverse ? flow.getReverse() : flow;
        return direction == null ? 0 : direction.getReservedKbps(directedLink);
    }
}
