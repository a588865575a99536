package io.bulkhead.controller.parent.contingency;

import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.model.Refusal;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.PlanEntryRecord;
import io.bulkhead.protocol.PlannedIngress;
import io.bulkhead.protocol.PlannedPath;
import io.bulkhead.routing.RepairRanks;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What one plan does for one flow that its risk would damage. */
final class Entry {
    enum State {
        /** Waits for its negotiation, or has one. */
        NEGOTIATING,
        /** Its dormant routes await their probes. */
        VERIFYING,
        /** An activation can use it. */
        READY,
        /** Its flow or one of its routes has changed. It still has its part of the overlay. */
        STALE,
        REMOVED
    }

    /** Flows with no survivor first, and then by priority. */
    static final Comparator<Entry> BY_PRIORITY = Comparator.comparingInt(entry -> entry.rank);

    /** The order of repairs after a real cut. */
    static final Comparator<Entry> BY_URGENCY = BY_PRIORITY.thenComparingInt(entry -> entry.bandwidthKbps);

    final Plan plan;
    final int slot;
    final Flow flow;

    // The state of the flow that the entry applies to.
    final long epoch;
    final long revision;
    final int bandwidthKbps;
    final List<Path> oldPaths;

    /** Those of {@link #oldPaths} that the risk breaks. */
    final List<Path> brokenPaths;

    /** See {@link RepairRanks}. */
    final int rank;

    /** The {@link Overlay#findParticipants} of its broken paths, which it counts against; none in a what-if. */
    long participants;

    State state = State.NEGOTIATING;
    long plannedNs;
    boolean keepsSurvivor;

    /** With their versions and route labels. Empty if the flow can get no new path. */
    List<PathRecord> newPaths = List.of();

    List<Route> newRoutes = List.of();

    /** Set unless the new paths make the flow compliant. */
    @Nullable
    Refusal refusal;

    /** Whether the capacity of other entries might lift {@link #refusal}. */
    boolean isCapacityLimited;

    /**
     * The entry of a bidirectional flow's other direction. The two are negotiated and invalidated together, and activated
     * separately. If only one is committed, the engine aligns the flow, as when an ingress rejects an ordinary commit.
     */
    @Nullable
    Entry opposite;

    /** The same flow's entry in another plan. */
    @Nullable
    Entry next;

    Entry(Plan plan, int slot, Flow flow, List<Path> brokenPaths) {
        this.plan = plan;
        this.slot = slot;
        this.flow = flow;
        this.brokenPaths = brokenPaths;
        epoch = flow.getEpoch();
        revision = flow.getRevision();
        bandwidthKbps = flow.getSpec().getBandwidthKbps();
        oldPaths = flow.getPaths();
        rank = RepairRanks.computeRank(oldPaths.size() == brokenPaths.size(), flow.getPriority());
    }

    /** Returns whether the flow is at rest, and its logged record says so. */
    static boolean isPlannable(Flow flow) {
        return !flow.getPaths().isEmpty()
                && flow.wasPlaced()
                && flow.isLogged()
                && flow.findAwaitedDirection() == null
                && !flow.isDeleteRequested()
                && flow.isAligned()
                && !flow.getSpec().getPinned();
    }

    boolean isCurrent() {
        return isDirectionCurrent() && (opposite == null || opposite.isDirectionCurrent());
    }

    private boolean isDirectionCurrent() {
        return flow.getEpoch() == epoch
                && flow.getRevision() == revision
                && !flow.isDeleteRequested()
                && !flow.isAwaitingIngress()
                && flow.getPaths().equals(oldPaths);
    }

    boolean isLive() {
        return state != State.STALE && state != State.REMOVED;
    }

    @Nullable
    Path findSurvivor() {
        return oldPaths.size() == brokenPaths.size() ? null : oldPaths.get(1 - oldPaths.indexOf(brokenPaths.get(0)));
    }

    boolean movesSurvivor() {
        return !keepsSurvivor && !newPaths.isEmpty();
    }

    /** Returns whether the entry only keeps others from its capacity. A group's other members may move in the same cut. */
    boolean isPlaceholder() {
        return flow.owner.getGroup() != null;
    }

    List<Path> getKeptPaths() {
        return keepsSurvivor ? List.of(Objects.requireNonNull(findSurvivor())) : List.of();
    }

    PlannedIngress createIngress() {
        Path survivor = findSurvivor();
        PlannedIngress.Builder ingress = PlannedIngress.newBuilder()
                .setSlot(slot)
                .setFlowKey(flow.key)
                .setEpoch(epoch + 1)
                .setRevision(revision)
                .setSurvivingVersion(survivor == null ? 0 : survivor.version)
                .setKeepsSurvivor(keepsSurvivor);
        for (PathRecord path : newPaths) {
            ingress.addPaths(PlannedPath.newBuilder()
                    .setVersion(path.getVersion())
                    .setFirstLegId(path.getFirstLegId())
                    .setRouteLabel(path.getRoute().getLabel()));
        }
        return ingress.build();
    }

    /** Both directions have the same versions. */
    long getRecordKey() {
        return flow.isReverse()
                ? -newPaths.get(0).getVersion()
                : newPaths.get(0).getVersion();
    }

    PlanEntryRecord createRecord() {
        return PlanEntryRecord.newBuilder()
                .setPlan(plan.id)
                .setSlot(slot)
                .setFlowKey(flow.key)
                .setEpoch(epoch + 1)
                .setRevision(revision)
                .addAllPaths(newPaths)
                .build();
    }
}
