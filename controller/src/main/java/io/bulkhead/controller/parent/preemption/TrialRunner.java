package io.bulkhead.controller.parent.preemption;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.bulkhead.allocation.Step;
import io.bulkhead.controller.parent.allocation.Allocator;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.inspection.InspectedPart;
import io.bulkhead.controller.parent.inspection.PathInspector;
import io.bulkhead.controller.parent.preemption.Trial.Phase;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowRules;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.PathState;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.PreemptionEvents;
import io.bulkhead.controller.parent.update.UpdateEngine;
import io.bulkhead.protocol.LegProperties;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes each {@link Trial} through its phases. No path is withdrawn before the trial holds legs that it makes room for. A hold
 * carries no packet, and the flow itself is admitted as any other, so no link is overloaded whatever a trial does.
 */
final class TrialRunner implements Allocator.Listener<Trial> {
    /** Above the keys of flows, plans and dry runs. */
    private static final long FIRST_KEY = 5L << 60;

    private static final long INSPECTION_INTERVAL_NS = 20 * Timing.MS;

    final TrialBudget budget = new TrialBudget();

    private final ParentContext parent;
    private final UpdateEngine engine;
    private final PathInspector inspector;
    private final Set<Flow> preemptibleFlows;
    private final TrialQueue queue;
    private final Consumer<Flow> onEnded;
    private final Allocator<Trial> allocator;

    private final Map<Flow, Trial> trials = new LinkedHashMap<>();

    /** The victims whose reservations may not have been released yet. */
    private final Set<Path> withdrawnPaths = new LinkedHashSet<>();

    private long nextKey = FIRST_KEY;

    private long victimCount;

    TrialRunner(
            ParentContext parent,
            UpdateEngine engine,
            PathInspector inspector,
            Set<Flow> preemptibleFlows,
            TrialQueue queue,
            Consumer<Flow> onEnded) {
        this.parent = parent;
        this.engine = engine;
        this.inspector = inspector;
        this.preemptibleFlows = preemptibleFlows;
        this.queue = queue;
        this.onEnded = onEnded;
        allocator =
                engine.getAllocator().createSibling(this, parent.getSettings().deadlineNs() / 4);
    }

    long getVictimCount() {
        return victimCount;
    }

    boolean hasTrial(Flow flow) {
        return trials.containsKey(flow);
    }

    /** Returns whether the flow has a trial for its present request. */
    boolean isPlacing(Flow flow) {
        Trial trial = trials.get(flow);
        return trial != null && trial.isCurrent();
    }

    void startTrial(Flow flow, TrialBudget.Account account, long nowNs) {
        BitSet lastResorts = (BitSet) parent.trust().getLastResorts().clone();
        lastResorts.or(queue.getPreviousDomains(flow));
        lastResorts.clear(flow.source.getDomain());
        lastResorts.clear(flow.destination.getDomain());
        Trial trial = new Trial(nextKey, flow, account, queue.computeRank(flow), lastResorts, nowNs);
        nextKey += 2;

        trials.put(flow, trial);
        beginNegotiation(trial);
    }

    private void beginNegotiation(Trial trial) {
        budget.chargeNegotiation(trial, parent.getTimeNs());
        allocator.beginNegotiation(
                trial,
                trial.createNegotiation(
                        parent.network().addDrainedDomains(parent.trust().getExcludedDomains())));
    }

    /** Returns whether searches remain for the next step. */
    boolean advanceTrials(long nowNs) {
        if (trials.isEmpty()) {
            withdrawnPaths.clear();
            return false;
        }
        List.copyOf(trials.values()).forEach(trial -> advanceTrial(trial, nowNs));
        return allocator.advanceDemands(parent.network()::getView, 0, nowNs);
    }

    private void advanceTrial(Trial trial, long nowNs) {
        boolean isOverdue = parent.deadlines().getWaitNs(trial.phaseStartNs)
                > 2 * parent.getSettings().deadlineNs() + parent.getSettings().drainNs();
        if (trial.phase == Phase.INSTALLING) {
            // A refusal gets the time for one retry.
            boolean isSettled = !trial.isCurrent()
                    || nowNs - trial.phaseStartNs > parent.getSettings().deadlineNs() / 2;
            if (isOverdue || (isSettled && PreemptionEvents.isIdle(trial.flow))) {
                endTrial(trial, trial.handedOverDomains, nowNs);
            }
        } else if (!trial.isCurrent()) {
            endTrial(trial, new BitSet(0), nowNs);
        } else if (trial.phase == Phase.DRAINING && (isOverdue || trial.hasRoom)) {
            handOver(trial, nowNs);
        } else if (isOverdue || trial.hasFailed) {
            endTrial(trial, trial.getDomains(), nowNs);
        } else if (trial.phase == Phase.DRAINING && !trial.isInspecting && nowNs >= trial.nextInspectionNs) {
            inspectHolds(trial, nowNs);
        }
    }

    @Override
    public @Nullable Trial findDemand(long flowKey) {
        return flowKey < FIRST_KEY
                ? null
                : trials.values().stream()
                        .filter(trial -> trial.key == (flowKey & ~1L))
                        .findFirst()
                        .orElse(null);
    }

    /** The next step ends the trial, since this one may have sent its requests. */
    @Override
    public void onDomainAbsent(Trial trial, int domain, long nowNs) {
        trial.hasFailed = true;
    }

    @Override
    public void onFinished(Trial trial, Step step, long nowNs) {
        if (step instanceof Step.Agreed && trial.narrowCredits()) {
            beginNegotiation(trial);
        } else if (step instanceof Step.Agreed agreed) {
            trial.setPaths(agreed);
            parent.ledger().reserve(trial.reservedLinks, trial.getBandwidthKbps());
            trial.enterPhase(Phase.SELECTING, nowNs);
            inspectCandidates(trial);
        } else if (!(step instanceof Step.Refused refused)) {
            endTrial(trial, trial.getDomains(), nowNs);
        } else if ((refused.capacityLimited()
                        && trial.extendCredits(
                                refused.shortage(), parent.topology(), filter -> listCandidates(trial, filter)))
                || trial.admitLastResorts()) {
            beginNegotiation(trial);
        } else {
            trial.cut = refused.shortage().cut;
            trial.isConclusive = !trial.hasSkippedCandidate && !refused.hasReachedLimit();
            endTrial(trial, new BitSet(0), nowNs);
        }
    }

    /** Returns the paths that the trial may withdraw, and those that others have withdrawn. */
    private List<Path> listCandidates(Trial trial, Predicate<Path> filter) {
        budget.chargeScan(trial, preemptibleFlows.size(), parent.getTimeNs());
        withdrawnPaths.removeIf(path -> path.getState() == PathState.RELEASED);
        List<Path> candidates =
                new ArrayList<>(withdrawnPaths.stream().filter(filter).toList());
        for (Flow flow : preemptibleFlows) {
            for (Flow direction : flow.getDirections()) {
                for (Path path : direction.getPaths()) {
                    if (!filter.test(path)) {
                        continue;
                    }
                    if (path.isPlacedHere() && canWithdraw(trial, flow)) {
                        candidates.add(path);
                    } else {
                        trial.hasSkippedCandidate |= flow.getPriority() < trial.flow.getPriority();
                    }
                }
            }
        }
        return candidates;
    }

    private boolean canWithdraw(Trial trial, Flow flow) {
        int priority = trial.flow.getPriority();
        return flow.getPriority() < priority
                && !FlowRules.hasLivePath(flow, path -> path.getPolicy().getPriority() >= priority)
                && engine.preemption.canYield(flow);
    }

    /** The holds have overbooked exactly the links on which the flow needs its credits. */
    private void inspectCandidates(Trial trial) {
        List<Path> paths = trial.creditedPaths.isEmpty()
                ? List.of()
                : listCandidates(trial, path -> ElementSet.entersDomain(path, trial.getDomains()));
        budget.chargeInspection(trial, paths.size(), parent.getTimeNs());
        List<InspectedPart> parts = new ArrayList<>(trial.heldParts);
        paths.forEach(path -> parts.add(Trial.toPart(path.getRecord(), path.direction.source.getNumber())));
        inspector.inspectParts(parts, results -> {
            if (trial.phase == Phase.SELECTING && !trial.hasFailed && trial.isCurrent()) {
                withdrawVictims(trial, paths, results);
            }
        });
    }

    private void withdrawVictims(Trial trial, List<Path> paths, List<LegProperties> results) {
        List<LegProperties> heldParts = results.subList(0, trial.heldParts.size());
        VictimSelector selector = new VictimSelector(heldParts, trial.getBandwidthKbps());
        for (int index = 0; index < paths.size(); index++) {
            Path path = paths.get(index);
            LegProperties properties = results.get(heldParts.size() + index);
            if (withdrawnPaths.contains(path) || path.getState() != PathState.LIVE) {
                selector.addWithdrawnPath(path, properties);
            } else if (canWithdraw(trial, path.flow)) {
                selector.addCandidate(path, properties);
            }
        }
        long otherHoldsKbps = trials.values().stream()
                .filter(other -> other != trial && other.phase != Phase.INSTALLING)
                .mapToLong(Trial::getBandwidthKbps)
                .sum();
        List<Path> victims = selector.selectVictims(otherHoldsKbps);
        if (victims == null || !heldParts.stream().allMatch(LegProperties::getIsComplete)) {
            trial.hasFailed = true;
            return;
        }
        ListMultimap<Flow, Path> victimsByFlow = LinkedListMultimap.create();
        victims.forEach(path -> victimsByFlow.put(path.flow, path));
        Multimaps.asMap(victimsByFlow).forEach((flow, withdrawn) -> {
            for (Flow direction : flow.getDirections()) {
                direction.getPaths().stream()
                        .filter(path -> Path.findVersion(withdrawn, path.version) != null)
                        .forEach(withdrawnPaths::add);
            }
            engine.preemption.withdrawPaths(flow, withdrawn, trial.flow);
        });
        trial.victims.addAll(victims);
        victimCount += victimsByFlow.keySet().size();
        trial.enterPhase(Phase.DRAINING, parent.getTimeNs());
    }

    /** Each child releases a victim's reservation by its own clock, so the trial asks until none of its links is overbooked. */
    private void inspectHolds(Trial trial, long nowNs) {
        if (trial.victims.stream().anyMatch(path -> path.getState() != PathState.RELEASED)) {
            return;
        }
        trial.isInspecting = true;
        trial.nextInspectionNs = nowNs + INSPECTION_INTERVAL_NS;
        inspector.inspectParts(trial.heldParts, results -> {
            trial.isInspecting = false;
            trial.hasRoom = results.stream().allMatch(part -> part.getOverbookingsCount() == 0);
        });
    }

    private void handOver(Trial trial, long nowNs) {
        trial.handedOverDomains = trial.getDomains();
        releaseHolds(trial);
        trial.enterPhase(Phase.INSTALLING, nowNs);

        engine.preemption.retryFlow(trial.flow);
    }

    private void releaseHolds(Trial trial) {
        parent.ledger().release(trial.reservedLinks, trial.getBandwidthKbps());
        trial.reservedLinks = new int[0];
        allocator.endDemand(trial);
    }

    /** The flow's next trial first avoids {@code domains}, unless the flow has paths now. */
    private void endTrial(Trial trial, BitSet domains, long nowNs) {
        boolean isInterrupted = trial.phase != Phase.NEGOTIATING || !domains.isEmpty();
        releaseHolds(trial);
        trial.enterPhase(Phase.ENDED, nowNs);
        trials.remove(trial.flow);
        trial.victims.forEach(path -> engine.preemption.resumeFlow(path.flow));
        queue.recordTrial(trial, trial.isCurrent() ? domains : new BitSet(0), nowNs);
        if (isInterrupted && trial.isCurrent()) {
            queue.addFlow(trial.flow, nowNs);
        }
        onEnded.accept(trial.flow);
    }
}
