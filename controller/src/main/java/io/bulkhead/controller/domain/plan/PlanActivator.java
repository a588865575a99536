package io.bulkhead.controller.domain.plan;

import io.bulkhead.controller.domain.DomainTable;
import io.bulkhead.controller.domain.StoredActivation;
import io.bulkhead.controller.domain.ingress.FlowPath;
import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.controller.domain.ingress.IngressTable;
import io.bulkhead.controller.domain.ingress.IngressUpdater;
import io.bulkhead.controller.domain.ingress.PathResources;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.controller.domain.state.StoreTables;
import io.bulkhead.controller.domain.state.UpdatePipeline;
import io.bulkhead.controller.domain.transit.HopTable;
import io.bulkhead.protocol.Activate;
import io.bulkhead.protocol.PlannedIngress;
import io.bulkhead.protocol.Ready;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This domain's part of a plan's two-phase commit. Both phases bypass the {@link UpdatePipeline}: Activate is one record and one
 * flush, and Go reaches the switches ahead of the flows' records. A new leader adopts the activated paths that it finds in use.
 */
public final class PlanActivator {

    private final DomainContext context;
    private final Interior interior;
    private final HopTable hops;
    private final IngressTable flows;
    private final PathResources resources;
    private final ActivatedIngresses activated;

    /** The flows that an earlier leader may have committed, until their ingress switches have been read. */
    private final ActivatedIngresses undecided;

    private @Nullable PlanPart activePlan;

    /** The plans whose records are in the log, and not deleted by the open batch. */
    private final LongList loggedPlanIds = new LongArrayList();

    public PlanActivator(
            DomainContext context, HopTable hops, IngressTable flows, PathResources resources, IngressUpdater updater) {
        this.context = context;
        this.hops = hops;
        this.flows = flows;
        this.resources = resources;
        activated = new ActivatedIngresses(context, flows, resources, updater);
        undecided = new ActivatedIngresses(context, flows, resources, updater);
        interior = context.interior;
    }

    /** The flows must have been restored. */
    public void restore(StoreContents store) {
        loggedPlanIds.addAll(new TreeSet<>(store.getTable(DomainTable.DOMAIN_TABLE_ACTIVATED_INGRESSES_VALUE)
                .keySet()));
        for (StoredActivation stored :
                StoreTables.readTable(store, DomainTable.DOMAIN_TABLE_ACTIVATED_INGRESSES, StoredActivation.parser())) {
            for (PlannedIngress ingress : stored.getIngressesList()) {
                IngressFlow flow = flows.findFlow(ingress.getFlowKey());
                List<Leg> legs = ingress.getPathsList().stream()
                        .map(path -> context.legs.findLeg(path.getFirstLegId()))
                        .filter(Objects::nonNull)
                        .toList();
                if (flow != null && flow.epoch + 1 == ingress.getEpoch() && legs.size() == ingress.getPathsCount()) {
                    flow.undecidedEpoch = ingress.getEpoch();
                    undecided.addFlow(flow, ingress, legs::get);
                }
            }
        }
        deleteRecordsIfUnused();
    }

    public void adoptActivePaths(int switchNumber, LongSet activeVersions) {
        if (undecided.adoptActivePaths(switchNumber, activeVersions)) {
            // An adopted path may be on a link that is already known to be down.
            interior.network.markFailure();
            deleteRecordsIfUnused();
        }
    }

    void activatePlan(PlanPart plan, Activate activate, Consumer<Ready> onReady) {
        // A new leader adopts switchovers anyway, so Ready need not wait for their switches.
        context.dataPlane.postponeGeneration();
        Ready.Builder ready = Ready.newBuilder();
        HopActivation hopChanges = new HopActivation(context, hops, resources.getWithdrawnPaths(), activate);
        boolean isFree = activePlan == null && undecided.isEmpty();
        List<PlanHold> admitted =
                hopChanges.admitEntries(plan.getLedger(), start -> isFree && isApplicable(start), ready);
        StoredActivation.Builder record = StoredActivation.newBuilder();
        admitted.forEach(hold -> hold.starts.forEach(start -> record.addIngresses(start.ingress())));
        List<Write> writes = new ArrayList<>(List.of(hopChanges.applyChanges(plan.id)));
        if (record.getIngressesCount() > 0) {
            activePlan = plan;
            loggedPlanIds.add(plan.id);
            writes.add(StoreTables.createWrite(DomainTable.DOMAIN_TABLE_ACTIVATED_INGRESSES, plan.id, record.build()));
        }
        int[] outstandingCount = {1};
        int lossCount = interior.network.getSwitchLossCount();
        Runnable onDone = () -> {
            if (--outstandingCount[0] == 0) {
                // A switch that was lost meanwhile has confirmed nothing.
                onReady.accept(
                        interior.network.getSwitchLossCount() == lossCount
                                ? ready.build()
                                : Ready.getDefaultInstance());
            }
        };
        List<FlowPath> neededPaths = hopChanges.selectNeededPaths();
        if (!logRemovals(neededPaths, writes)) {
            outstandingCount[0]++;
            context.pipeline.expedite();
            context.pipeline.onConfirmed(onDone);
        }
        context.generations.appendWithEarlyGeneration(
                writes,
                () -> {
                    hops.programAheadOfLog();
                    neededPaths.forEach(path -> flows.programEntries(path.flow, path.flow.programmedPaths));
                },
                onDone);
        admitted.forEach(hold -> hold.starts.forEach(start -> stagePaths(start, hold.getBandwidthKbps())));
    }

    /** The paths take over the reservations of {@link HopActivation#admitEntries}, while the log and the switches work. */
    private void stagePaths(PlanHold.Start entry, long reservedKbps) {
        activated.addFlow(entry.flow(), entry.ingress(), index -> entry.legs().get(index).leg);
        for (int index = 0; index < entry.legs().size(); index++) {
            interior.release(entry.legs().get(index).leg, reservedKbps);
        }
    }

    /** Returns false if the removal of one of the withdrawn {@code paths} must wait for its batch. */
    private boolean logRemovals(List<FlowPath> paths, List<Write> writes) {
        boolean isComplete = true;
        for (FlowPath path : paths) {
            // Otherwise the next leader would restore the entry.
            Write write = path.isBroken() ? flows.createEarlyWrite(path.flow) : null;
            if (write != null) {
                writes.add(write);
            }
            isComplete &= write != null;
        }
        return isComplete;
    }

    private static boolean isApplicable(PlanHold.Start entry) {
        IngressFlow flow = entry.flow();
        PlannedIngress ingress = entry.ingress();
        boolean hasExpectedPaths = flow.paths.isEmpty()
                ? !ingress.getKeepsSurvivor()
                : flow.paths.size() == 1 && flow.paths.get(0).version == ingress.getSurvivingVersion();
        return hasExpectedPaths
                && !flow.isRemoved
                && flow.stagedCount == 0
                && flow.receivedEpoch + 1 == ingress.getEpoch()
                && flow.request.getRevision() == ingress.getRevision()
                && ingress.getPathsCount() > 0;
    }

    /** Returns whether more entries are to be encoded before Go. */
    public boolean encodeEntries() {
        return activated.encodeEntries();
    }

    void commitSlots(BitSet slots) {
        activated.commitSlots(slots::get);
    }

    /** Takes back the ingresses of {@code plan} that had no Go. */
    void endActivation(PlanPart plan) {
        if (activePlan == plan) {
            activePlan = null;
            activated.releaseFlows();
            deleteRecordsIfUnused();
        }
    }

    /** The open batch has the records of the committed flows, unless an earlier one had. */
    private void deleteRecordsIfUnused() {
        if (undecided.isEmpty()) {
            loggedPlanIds.forEach((long planId) -> context.pipeline.addWrite(
                    StoreTables.createWrite(DomainTable.DOMAIN_TABLE_ACTIVATED_INGRESSES, planId, null)));
            loggedPlanIds.clear();
        }
    }

    public long getCommitCount() {
        return activated.getCommitCount();
    }
}
