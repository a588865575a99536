package io.bulkhead.controller.domain.ingress;

import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_REMOVALS;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import io.bulkhead.controller.domain.RetiringPath;
import io.bulkhead.controller.domain.RetiringPathOrBuilder;
import io.bulkhead.controller.domain.StoredRemoval;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.NetworkState;
import io.bulkhead.controller.domain.state.ReportBuffer;
import io.bulkhead.controller.domain.state.StoreTables;
import io.bulkhead.controller.domain.state.UpdatePipeline;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.RemovedPath;
import io.bulkhead.replication.StoreContents;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The removed flows that their ingress switch may still forward. The parent keeps such a flow's delete pending, so
 * the next leader must know of them too.
 */
public final class RemovalTable {
    private final UpdatePipeline pipeline;
    private final ReportBuffer reports;
    private final NetworkState network;
    private final PathResources resources;
    private final Long2ObjectMap<StoredRemoval> pendingRemovals = new Long2ObjectLinkedOpenHashMap<>();

    /** Of the pending removals whose capacity is free. */
    private final LongSet fencedKeys = new LongOpenHashSet();

    RemovalTable(DomainContext context, PathResources resources) {
        network = context.interior.network;
        this.resources = resources;
        pipeline = context.pipeline;
        reports = context.reports;
    }

    void restore(StoreContents store) {
        for (StoredRemoval removal : StoreTables.readTable(store, DOMAIN_TABLE_REMOVALS, StoredRemoval.parser())) {
            resources.restoreRetiringPaths(removal.getRetiringPathsList(), new ArrayList<>());
            awaitSwitch(removal);
        }
    }

    /** Notes that the open batch removes the flow's ingress entries. */
    void addRemoval(IngressFlow flow) {
        StoredRemoval.Builder builder = StoredRemoval.newBuilder()
                .setFlowKey(flow.key)
                .setIngressSwitch(flow.getIngressSwitch())
                .addAllRetiringPaths(flow.retiringPaths);
        if (flow.destination != null && !flow.isWithinOneSwitch()) {
            builder.setDestinationSwitch(flow.destination.getSwitchNumber());
        }
        logRemoval(builder.build());
    }

    private void logRemoval(StoredRemoval removal) {
        pipeline.addWrite(StoreTables.createWrite(DOMAIN_TABLE_REMOVALS, removal.getFlowKey(), removal));
        awaitSwitch(removal);
    }

    /** Forgets the removals on a switch whose flows are adopted. The parent repeats them. */
    void cancelRemovalsAt(int switchNumber) {
        for (StoredRemoval removal : List.copyOf(pendingRemovals.values())) {
            if (removal.getIngressSwitch() == switchNumber) {
                pendingRemovals.remove(removal.getFlowKey());
                fencedKeys.remove(removal.getFlowKey());
                pipeline.addWrite(StoreTables.createWrite(DOMAIN_TABLE_REMOVALS, removal.getFlowKey(), null));
            }
        }
    }

    private void awaitSwitch(StoredRemoval removal) {
        pendingRemovals.put(removal.getFlowKey(), removal);
        fencedKeys.remove(removal.getFlowKey());
        int ingressSwitch = removal.getIngressSwitch();
        pipeline.onConfirmed(() -> {
            // A fence does not block the switch's own boundary ports, so only the switch can confirm.
            network.runWhenSettled(ingressSwitch, true, () -> confirmRemoval(removal));
            if (!isPending(removal) || PathResources.needsNoInteriorLink(removal.getRetiringPathsList())) {
                return;
            }
            Runnable awaitFence = () -> network.runWhenSettled(ingressSwitch, false, () -> confirmFence(removal));
            if (removal.hasDestinationSwitch()) {
                // No fence lies between two switches that are cut off together.
                network.runWhenSettled(removal.getDestinationSwitch(), true, awaitFence);
            } else {
                awaitFence.run();
            }
        });
    }

    @SuppressWarnings("ReferenceEquality") // A repeated removal may be equal, but has its own confirmation.
    private boolean isPending(StoredRemoval removal) {
        return pendingRemovals.get(removal.getFlowKey()) == removal;
    }

    private void confirmRemoval(StoredRemoval removal) {
        long flowKey = removal.getFlowKey();
        if (isPending(removal)) {
            pendingRemovals.remove(flowKey);
            fencedKeys.remove(flowKey);
            pipeline.defer(() -> pipeline.addWrite(StoreTables.createWrite(DOMAIN_TABLE_REMOVALS, flowKey, null)));
            reports.addRemovedFlow(flowKey);
        }
    }

    /** The record loses its paths, which would keep a change of the network from removing the switch. */
    private void confirmFence(StoredRemoval removal) {
        long flowKey = removal.getFlowKey();
        if (isPending(removal) && !network.isSwitchReady(removal.getIngressSwitch())) {
            fencedKeys.add(flowKey);
            StoredRemoval fenced = removal.toBuilder().clearRetiringPaths().build();
            pipeline.defer(() -> {
                if (isPending(removal)) {
                    pipeline.addWrite(StoreTables.createWrite(DOMAIN_TABLE_REMOVALS, flowKey, fenced));
                }
            });
            reports.addFencedFlow(flowKey);
        }
    }

    /** A path that leaves by its ingress switch's own boundary port needs its capacity only until its route has failed. */
    public void onRoutesFailed(List<Integer> labels) {
        if (labels.isEmpty() || pendingRemovals.isEmpty()) {
            return;
        }
        IntSet failedLabels = new IntOpenHashSet(labels);
        Predicate<RetiringPathOrBuilder> hasFailed =
                path -> path.getNeedsNoInteriorLink() && failedLabels.contains(path.getRouteLabel());
        for (StoredRemoval removal : List.copyOf(pendingRemovals.values())) {
            if (removal.getRetiringPathsList().stream().anyMatch(hasFailed)) {
                StoredRemoval.Builder changed = removal.toBuilder();
                changed.getRetiringPathsBuilderList().stream()
                        .filter(hasFailed)
                        .forEach(RetiringPath.Builder::clearNeedsNoInteriorLink);
                logRemoval(changed.build());
                pipeline.markAwaited();
            }
        }
    }

    /** Adds the labels that the records of release 0.3.0 lack. Their exit ports are closed until then. */
    public void labelPaths(List<RemovedPath> removedPaths) {
        Multimaps.index(removedPaths, RemovedPath::getFlowKey).asMap().forEach((flowKey, paths) -> {
            StoredRemoval removal = pendingRemovals.get((long) flowKey);
            if (removal != null) {
                labelPaths(removal, new ArrayList<>(paths));
            }
        });
    }

    /** Each of {@code unmatched} stands for one path, since another on the same leg may have had a route that the parent has forgotten. */
    private void labelPaths(StoredRemoval removal, List<RemovedPath> unmatched) {
        for (RetiringPath path : removal.getRetiringPathsList()) {
            unmatched.remove(RemovedPath.newBuilder()
                    .setFlowKey(removal.getFlowKey())
                    .setFirstLegId(path.getLegId())
                    .setRouteLabel(path.getRouteLabel())
                    .build());
        }
        StoredRemoval.Builder labeled = removal.toBuilder();
        for (RetiringPath.Builder path : labeled.getRetiringPathsBuilderList()) {
            int index = Iterables.indexOf(unmatched, removed -> removed.getFirstLegId() == path.getLegId());
            if (path.getRouteLabel() == DataPlane.NO_LABEL && index >= 0) {
                path.setRouteLabel(unmatched.remove(index).getRouteLabel());
                resources.labelStalePath(path.getLegId(), path.getRouteLabel());
            }
        }
        if (!labeled.build().equals(removal)) {
            logRemoval(labeled.build());
        }
    }

    public void addPendingRemovals(Hello.Builder hello) {
        hello.addAllPendingRemovals(pendingRemovals.keySet());
        pendingRemovals.values().stream()
                .flatMap(removal -> removal.getRetiringPathsList().stream())
                .filter(RetiringPath::getNeedsNoInteriorLink)
                .map(RetiringPath::getRouteLabel)
                .distinct()
                .forEach(hello::addPendingRemovalRoutes);
    }

    /** Answers the removal of a flow that is in no table, unless its confirmation is still to come. */
    void confirmAbsentFlow(long flowKey) {
        if (!pendingRemovals.containsKey(flowKey)) {
            pipeline.onConfirmed(() -> reports.addRemovedFlow(flowKey));
        } else if (fencedKeys.contains(flowKey)) {
            pipeline.onConfirmed(() -> reports.addFencedFlow(flowKey));
        }
    }
}
