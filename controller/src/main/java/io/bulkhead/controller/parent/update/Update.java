package io.bulkhead.controller.parent.update;

import com.google.common.base.Preconditions;
import com.google.common.primitives.Ints;
import io.bulkhead.allocation.Shortage;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.NetworkChanges;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.BoundaryLedger;
import io.bulkhead.controller.parent.state.Counters;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.PathState;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.routing.RepairRanks;
import it.unimi.dsi.fastutil.ints.Int2IntArrayMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** One attempt to give a flow new paths. From its commit on, the {@link PathState}s of those paths take over. */
final class Update extends Attempt {
    enum Phase {
        /** Searches, or waits for domains to hold legs. */
        RESERVING,
        /** Waits for domains to install hops. */
        PREPARING,
        /** Waits for probes. */
        VERIFYING,
        COMMITTED,
        CANCELLED;

        boolean isFinal() {
            return this == COMMITTED || this == CANCELLED;
        }

        boolean canPrecede(Phase next) {
            return !isFinal() && (next == CANCELLED || next.ordinal() == ordinal() + 1);
        }
    }

    final Flow flow;
    final int generation;

    // The request that it serves, which a later one may have replaced.
    final FlowSpec spec;
    final long revision;

    final long startNs;

    /** The {@link NetworkChanges#getVersion} when the update began. */
    final long seenVersion;

    /** The retry that started it, if any. */
    final @Nullable Retry retry;

    /** What the last refusal lacked, if the topology is the same. */
    final Shortage earlierShortage;

    final Avoidance avoidance;

    /** It was queued behind all first attempts. */
    final boolean isRetry;

    /** It is the first update since a contingency plan refused the flow. */
    final boolean checksPlannedRefusal;

    /** A region that had no room for the route of an earlier agreement. */
    @Nullable
    Child fullRegion;

    /** Seeks one path for a disconnected flow that has no diverse pair. */
    boolean isSinglePath;

    @Nullable
    Path survivor;

    /** For a pinned flow: the index, among its lost paths, of the one that is sought. */
    int lostPathIndex;

    @Nullable
    Restoration restoration;

    /** The {@link Counters#getLastVersion} when the negotiation began. */
    long lastPathVersion;

    /** A probe must have crossed each new route since this time. */
    long minProofNs;

    /** A slow transit region that the flow cannot avoid, and that has both of its deadlines in this update; or -1. */
    int unavoidableRegion = -1;

    /** See {@link YieldingRepairs}. */
    boolean hasYielded;

    List<Path> newPaths = List.of();
    private final YieldingRepairs yieldingRepairs;
    private Phase phase = Phase.RESERVING;

    /** By domain: what its finished rounds have cost, in the unit of {@link FailureHistory}. */
    private final Int2IntMap penalties = new Int2IntArrayMap();

    Update(EngineContext context, Flow flow, long nowNs) {
        super(
                flow.key,
                flow.getReverse() == null ? 0 : flow.getReverse().key,
                flow.getSpec().getBandwidthKbps());
        ParentContext parent = context.parent;
        FlowTask task = FlowTask.of(flow);
        this.flow = flow;
        yieldingRepairs = context.yieldingRepairs;
        generation = task.generation;
        spec = flow.getSpec();
        isPinned = spec.getPinned();
        if (flow.getCause() == ChangeCause.PATH_FAILURE) {
            repairRank = OptionalInt.of(RepairRanks.computeRank(flow.getPaths().isEmpty(), flow.getPriority()));
        }
        revision = flow.getRevision();
        startNs = nowNs;
        seenVersion = parent.changes().getVersion();
        retry = task.dueRetry;
        task.dueRetry = null;
        checksPlannedRefusal = task.isRefusedByPlan && flow.getState() == FlowState.REFUSED;
        task.isRefusedByPlan = false;
        if (checksPlannedRefusal) {
            // The plan's negotiation was the first attempt.
            task.failedUpdateCount = Math.max(1, task.failedUpdateCount);
        }
        earlierShortage = retry == null
                        || retry.shortage == null
                        || retry.cause == RetryCauses.OBSOLETE
                        || parent.changes().getTopologyVersion() > retry.seenVersion
                ? Shortage.NONE
                : retry.shortage;
        avoidance = new Avoidance(parent, context.implications, flow, nowNs);
        isRetry = PlanningQueue.isRetry(flow);
        // Most retries fail, and their holds would keep the last capacity from the few flows that can use it.
        setTrial((checksPlannedRefusal || flow.getCause() == ChangeCause.RETRY)
                && flow.getState() == FlowState.REFUSED
                && task.failedUpdateCount > 0
                && !task.isResumed);
        task.isResumed = false;
    }

    /** A trial holds nothing, and only finds out whether a real attempt is worthwhile. */
    void setTrial(boolean isTrial) {
        isDryRun = isTrial;
        isSinglePath = isTrial && flow.isDisconnected();
        avoidance.setAdmitsLastResorts(isTrial && !avoidance.hasLateLastResort);
    }

    void addPenalty(int domain, int penalty) {
        if (penalty > 0) {
            penalties.put(domain, getPenalty(domain) + penalty);
        }
    }

    int getPenalty(int domain) {
        return penalties.get(domain);
    }

    /** Returns whether a new attempt could use {@code directedLink}, once this one has ended. */
    boolean hasCapacity(BoundaryLedger ledger, int directedLink) {
        return Ints.contains(heldLinks, directedLink)
                || newPaths.stream().anyMatch(path -> path.route != null && path.route.usesLink(directedLink))
                || canAdmit(ledger, new int[] {directedLink}, false);
    }

    Phase getPhase() {
        return phase;
    }

    void enterPhase(Phase next) {
        Preconditions.checkState(phase.canPrecede(next), "an update cannot change from %s to %s", phase, next);
        phase = next;
    }

    @Override
    protected boolean isNegotiating() {
        return phase == Phase.RESERVING;
    }

    @Override
    boolean tryYield(int[] links, Runnable resumer) {
        return yieldingRepairs.tryYield(this, links, resumer);
    }

    @Override
    protected boolean canAdmit(BoundaryLedger ledger, int[] links, boolean isReverse) {
        return ledger.canAdmit(isReverse ? flow.getReverse() : flow, links, bandwidthKbps);
    }
}
