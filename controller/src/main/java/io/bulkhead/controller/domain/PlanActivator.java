package io.bulkhead.controller.domain;

import com.google.common.collect.Iterables;
import io.bulkhead.protocol.Activate;
import io.bulkhead.protocol.PlanCommand;
import io.bulkhead.protocol.PlannedIngress;
import io.bulkhead.protocol.PlannedPath;
import io.bulkhead.protocol.Ready;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * This domain's part of a plan's two-phase commit. Both phases bypass the {@link UpdatePipeline}: Activate is one record and one
 * flush, and Go reaches the switches ahead of the flows' records. A new leader adopts the activated paths that it finds in use.
 */
final class PlanActivator {

    /** A flow whose new paths have their capacity, and await Go. */
    private record Prepared(IngressFlow flow, PlannedIngress ingress, List<FlowPath> paths) {}

    private final DomainContext context;
    private final Interior interior;
    private final HopTable hops;
    private final IngressTable flows;
    private final PathResources resources;
    private final IngressUpdater updater;

    /** By slot. */
    private final Int2ObjectMap<Prepared> prepared = new Int2ObjectOpenHashMap<>();

    /** By ingress switch, until it has been read: the flows that an earlier leader may have committed. */
    private final Int2ObjectMap<List<Prepared>> undecided = new Int2ObjectOpenHashMap<>();

    private @Nullable PlanPart activePlan;

    /** The plans whose records are in the log, and not deleted by the open batch. */
    private final LongList loggedPlanIds = new LongArrayList();

    private long commitCount;

    PlanActivator(
            DomainContext context, HopTable hops, IngressTable flows, PathResources resources, IngressUpdater updater) {
        this.context = context;
        this.hops = hops;
        this.flows = flows;
        this.resources = resources;
        this.updater = updater;
        interior = context.interior;
    }

    /** The flows must have been restored. */
    void restore(StoreContents store) {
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
                    undecided
                            .computeIfAbsent(flow.getIngressSwitch(), unused -> new ArrayList<>())
                            .add(prepareFlow(flow, ingress, legs::get));
                }
            }
        }
        deleteRecordsIfUnused();
    }

    /** A standby that an earlier leader added carries no traffic, so only an active path is adopted. */
    void adoptActivePaths(int switchNumber, LongSet activeVersions) {
        List<Prepared> candidates = undecided.remove(switchNumber);
        if (candidates == null) {
            return;
        }
        for (Prepared candidate : candidates) {
            candidate.flow().undecidedEpoch = 0;
            int activeIndex = Iterables.indexOf(candidate.paths(), path -> activeVersions.contains(path.version));
            // The paths before the active one have failed.
            finishFlow(
                    candidate,
                    activeIndex < 0
                            ? List.of()
                            : candidate
                                    .paths()
                                    .subList(activeIndex, candidate.paths().size()));
        }
        context.dataPlane.flush(() -> {});
        deleteRecordsIfUnused();
    }

    void activatePlan(PlanPart plan, Activate activate, Consumer<Ready> onReady) {
        Ready.Builder ready = Ready.newBuilder();
        HopActivation hopChanges = new HopActivation(context, hops, resources.getWithdrawnPaths(), activate, ready);
        StoredActivation.Builder record = StoredActivation.newBuilder();
        boolean isFree = activePlan == null && undecided.isEmpty();
        for (int index = 0; index < activate.getSlotsCount(); index++) {
            int slot = activate.getSlots(index);
            PlanPart.Entry entry = isFree ? plan.entries.get(slot) : null;
            if (entry != null && isApplicable(entry) && admitFirstLegs(entry, hopChanges)) {
                prepared.put(
                        slot,
                        prepareFlow(
                                entry.flow(),
                                entry.ingress(),
                                leg -> entry.legs().get(leg).leg));
                record.addIngresses(entry.ingress());
            } else {
                ready.addRejectedSlots(slot);
            }
        }
        List<Write> writes = new ArrayList<>(List.of(hopChanges.applyChanges(plan.id)));
        if (record.getIngressesCount() > 0) {
            activePlan = plan;
            loggedPlanIds.add(plan.id);
            writes.add(StoreTables.createWrite(DomainTable.DOMAIN_TABLE_ACTIVATED_INGRESSES, plan.id, record.build()));
        }
        int[] outstandingCount = {2};
        int lossCount = interior.network.getSwitchLossCount();
        Runnable onDone = () -> {
            if (--outstandingCount[0] == 0) {
                // A switch that was lost meanwhile has confirmed nothing.
                if (interior.network.getSwitchLossCount() != lossCount) {
                    ready.addAllRejectedLabels(activate.getRouteLabelsList())
                            .addAllRejectedSlots(activate.getSlotsList());
                }
                onReady.accept(ready.build());
            }
        };
        if (!removeNeededEntries(hopChanges)) {
            outstandingCount[0]++;
            context.pipeline.expedite();
            context.pipeline.onConfirmed(onDone);
        }
        context.generations.appendGeneration(writes, generation -> {
            context.dataPlane.setGeneration(generation);
            context.dataPlane.flush(onDone);
        });
        context.dataPlane.flush(onDone);
    }

    /**
     * Removes the entries of the withdrawn paths whose capacity is needed now. Go replaces most of the others. Returns false if
     * one of them must wait for its batch.
     */
    private boolean removeNeededEntries(HopActivation hopChanges) {
        boolean isComplete = true;
        for (FlowPath path : resources.getWithdrawnPaths()) {
            if (hopChanges.isNeeded(path.getLeg())) {
                flows.programEntries(path.flow, path.flow.programmedPaths);
                isComplete &= path.isBroken();
            }
        }
        return isComplete;
    }

    private static boolean isApplicable(PlanPart.Entry entry) {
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

    private boolean admitFirstLegs(PlanPart.Entry entry, HopActivation capacity) {
        int bandwidthKbps = entry.flow().getSpec().getBandwidthKbps();
        for (int index = 0; index < entry.legs().size(); index++) {
            LegTable.InstalledLeg installed = entry.legs().get(index);
            if (!capacity.canAdmit(installed, bandwidthKbps)
                    || (installed.leg.hasExitPort()
                            && context.routes.isKnownFailed(
                                    entry.ingress().getPaths(index).getRouteLabel(), installed.leg))) {
                return false;
            }
        }
        return true;
    }

    private Prepared prepareFlow(IngressFlow flow, PlannedIngress ingress, IntFunction<Leg> legs) {
        List<FlowPath> paths = new ArrayList<>(ingress.getPathsCount());
        for (int index = 0; index < ingress.getPathsCount(); index++) {
            PlannedPath path = ingress.getPaths(index);
            paths.add(resources.createPath(
                    flow,
                    path.getVersion(),
                    legs.apply(index),
                    path.getRouteLabel(),
                    flow.getSpec().getBandwidthKbps()));
        }
        flow.stagedCount++;
        return new Prepared(flow, ingress, paths);
    }

    void commitSlots(PlanCommand command) {
        for (int index = 0; index < command.getGoSlotsCount(); index++) {
            Prepared update = prepared.remove(command.getGoSlots(index));
            if (update == null) {
                continue;
            }
            List<FlowPath> paths =
                    new ArrayList<>(update.ingress().getKeepsSurvivor() ? update.flow().paths : List.of());
            boolean isIntact = true;
            for (FlowPath path : update.paths()) {
                isIntact &= updater.canAdopt(update.flow(), path);
                paths.add(path);
            }
            finishFlow(update, isIntact ? paths : List.of());
        }
        context.dataPlane.flush(() -> {});
    }

    /** Begins the entry's epoch, with {@code paths} unless that is empty. The flow's status then answers the commit. */
    private void finishFlow(Prepared update, List<FlowPath> paths) {
        IngressFlow flow = update.flow();
        if (!flow.isRemoved && flow.receivedEpoch < update.ingress().getEpoch()) {
            flow.receivedEpoch = update.ingress().getEpoch();
            flow.epoch = flow.receivedEpoch;
            if (!paths.isEmpty()) {
                commitCount++;
                flows.commitAheadOfLog(
                        flow, List.copyOf(paths), update.ingress().getRevision());
            }
        }
        releaseFlow(update);
    }

    private void releaseFlow(Prepared update) {
        updater.endStagedUpdate(update.flow(), update.paths());
    }

    /** Takes back the ingresses of {@code plan} that had no Go. */
    void endActivation(PlanPart plan) {
        if (activePlan == plan) {
            activePlan = null;
            prepared.values().forEach(this::releaseFlow);
            prepared.clear();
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

    long getCommitCount() {
        return commitCount;
    }
}
