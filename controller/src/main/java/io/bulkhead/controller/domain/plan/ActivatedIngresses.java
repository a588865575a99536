package io.bulkhead.controller.domain.plan;

import com.google.common.collect.Iterables;
import io.bulkhead.controller.domain.ingress.FlowPath;
import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.controller.domain.ingress.IngressTable;
import io.bulkhead.controller.domain.ingress.IngressUpdater;
import io.bulkhead.controller.domain.ingress.PathResources;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.model.PathPolicies;
import io.bulkhead.protocol.PlannedIngress;
import io.bulkhead.protocol.PlannedPath;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The flows of one activation, whose new paths have their capacity and await Go. Their entries are encoded meanwhile. */
final class ActivatedIngresses {
    /** Takes under a millisecond, so Ready and Go do not wait for the encoding. */
    private static final int ENCODED_PER_STEP = 256;

    private static final class Candidate {
        final IngressFlow flow;
        final PlannedIngress ingress;
        final List<FlowPath> newPaths;

        /** The flow's paths when {@link #encodedEntries} were computed. */
        List<FlowPath> oldPaths = List.of();

        @Nullable
        Runnable encodedEntries;

        /** Empty if the flow keeps its paths. */
        List<FlowPath> selectedPaths = List.of();

        Candidate(IngressFlow flow, PlannedIngress ingress, List<FlowPath> newPaths) {
            this.flow = flow;
            this.ingress = ingress;
            this.newPaths = newPaths;
        }

        boolean isSuperseded() {
            return flow.isRemoved || flow.receivedEpoch >= ingress.getEpoch();
        }

        List<FlowPath> listPaths() {
            return ingress.getKeepsSurvivor() && !flow.paths.isEmpty()
                    ? List.of(flow.paths.get(0), newPaths.get(0))
                    : newPaths;
        }
    }

    private final DomainContext context;
    private final IngressTable flows;
    private final PathResources resources;
    private final IngressUpdater updater;
    private final Int2ObjectMap<List<Candidate>> candidatesBySwitch = new Int2ObjectLinkedOpenHashMap<>();
    private final ArrayDeque<Candidate> unencodedCandidates = new ArrayDeque<>();
    private long commitCount;

    ActivatedIngresses(DomainContext context, IngressTable flows, PathResources resources, IngressUpdater updater) {
        this.context = context;
        this.flows = flows;
        this.resources = resources;
        this.updater = updater;
    }

    /** Stages the paths of {@code ingress}. {@code legs} returns the first leg for each path's index. */
    void addFlow(IngressFlow flow, PlannedIngress ingress, IntFunction<Leg> legs) {
        FlowPath[] paths = new FlowPath[ingress.getPathsCount()];
        for (int index = 0; index < paths.length; index++) {
            PlannedPath path = ingress.getPaths(index);
            paths[index] = resources.createPath(
                    flow,
                    path.getVersion(),
                    legs.apply(index),
                    path.getRouteLabel(),
                    flow.getSpec().getBandwidthKbps(),
                    PathPolicies.fromSpec(flow.getSpec()));
        }
        flow.stagedCount++;
        Candidate candidate = new Candidate(flow, ingress, List.of(paths));
        candidatesBySwitch
                .computeIfAbsent(flow.getIngressSwitch(), unused -> new ArrayList<>())
                .add(candidate);
        unencodedCandidates.add(candidate);
    }

    boolean isEmpty() {
        return candidatesBySwitch.isEmpty();
    }

    /** Encodes the entries of some flows, and returns whether others remain. */
    boolean encodeEntries() {
        for (int count = 0; count < ENCODED_PER_STEP && !unencodedCandidates.isEmpty(); count++) {
            var unused = encodeEntries(unencodedCandidates.remove());
        }
        return !unencodedCandidates.isEmpty();
    }

    private Runnable encodeEntries(Candidate candidate) {
        IngressFlow flow = candidate.flow;
        // The adoption of a switch that is ahead of the log can change the labels of any leg.
        if (candidate.encodedEntries == null
                || !flow.paths.equals(candidate.oldPaths)
                || context.generations.isAnyAhead()) {
            candidate.oldPaths = flow.paths;

            candidate.encodedEntries = flows.prepareEntries(flow, candidate.listPaths());
        }
        return candidate.encodedEntries;
    }

    /** Writes the entries of {@code slots}, one switch at a time, and only then changes the flows. */
    void commitSlots(IntPredicate slots) {
        unencodedCandidates.clear();
        List<Candidate> committed = new ArrayList<>();
        for (List<Candidate> candidates : candidatesBySwitch.values()) {
            for (Candidate candidate : candidates) {
                if (slots.test(candidate.ingress.getSlot())) {
                    committed.add(candidate);
                    putEntriesIfIntact(candidate);
                }
            }
            context.dataPlane.sendChanges(candidates.get(0).flow.getIngressSwitch());
        }
        candidatesBySwitch
                .values()
                .forEach(candidates -> candidates.removeIf(candidate -> slots.test(candidate.ingress.getSlot())));
        candidatesBySwitch.values().removeIf(List::isEmpty);
        finishFlows(committed);
    }

    private void putEntriesIfIntact(Candidate candidate) {
        boolean isIntact = !candidate.isSuperseded();
        for (int index = 0; isIntact && index < candidate.newPaths.size(); index++) {
            isIntact = updater.canAdopt(candidate.flow, candidate.newPaths.get(index));
        }
        if (isIntact) {
            candidate.selectedPaths = candidate.listPaths();
            encodeEntries(candidate).run();
            candidate.flow.setProgrammedPaths(candidate.selectedPaths);
        }
    }

    /**
     * Ends the wait of the flows at one switch, and returns whether there were any. A standby that an earlier leader added
     * carries no traffic, so only an active path is adopted.
     */
    boolean adoptActivePaths(int switchNumber, LongSet activeVersions) {
        unencodedCandidates.clear();
        List<Candidate> candidates = candidatesBySwitch.remove(switchNumber);
        if (candidates == null) {
            return false;
        }
        for (Candidate candidate : candidates) {
            candidate.flow.undecidedEpoch = 0;
            int activeIndex = Iterables.indexOf(candidate.newPaths, path -> activeVersions.contains(path.version));
            if (activeIndex >= 0) {
                // The paths before the active one have failed.
                candidate.selectedPaths =
                        List.copyOf(candidate.newPaths.subList(activeIndex, candidate.newPaths.size()));
            }
        }
        finishFlows(candidates);
        context.dataPlane.flush(() -> {});
        return true;
    }

    /** Begins each entry's epoch. The flow's status then answers the commit. */
    private void finishFlows(List<Candidate> candidates) {
        for (Candidate candidate : candidates) {
            IngressFlow flow = candidate.flow;
            if (!candidate.isSuperseded()) {
                flow.receivedEpoch = candidate.ingress.getEpoch();
                flow.epoch = flow.receivedEpoch;
                if (!candidate.selectedPaths.isEmpty()) {
                    commitCount++;
                    flows.commitAheadOfLog(flow, candidate.selectedPaths, candidate.ingress.getRevision());
                }
            }
            updater.endStagedUpdate(flow, candidate.newPaths);
        }
    }

    /** Frees the paths of the flows that had no Go. */
    void releaseFlows() {
        candidatesBySwitch
                .values()
                .forEach(candidates ->
                        candidates.forEach(candidate -> updater.endStagedUpdate(candidate.flow, candidate.newPaths)));
        candidatesBySwitch.clear();
        unencodedCandidates.clear();
    }

    long getCommitCount() {
        return commitCount;
    }
}
