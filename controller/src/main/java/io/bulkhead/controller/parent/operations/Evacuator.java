package io.bulkhead.controller.parent.operations;

import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowRules;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.MigrationScheduler;
import io.bulkhead.controller.parent.update.Move;
import io.bulkhead.controller.parent.update.StateRecovery;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.BlockedFlow;
import io.bulkhead.protocol.Drain;
import io.bulkhead.protocol.DrainProgress;
import io.bulkhead.protocol.Footprint;
import io.bulkhead.protocol.Scope;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves flows off the drained elements. It scans for them periodically and keeps only soft state, so a new leader, or a
 * path that was being installed when the drain began, needs no special case.
 */
final class Evacuator {
    private static final long SCAN_INTERVAL_NS = 500 * Timing.MS;
    private static final long MAX_RETRY_DELAY_NS = 16_000 * Timing.MS;

    /** The first refusal may be due to the holds of other moves. */
    private static final int BLOCKING_REFUSAL_COUNT = 2;

    private record Failure(Refusal refusal, int count, long retryAtNs) {}

    private final BoundaryTopology topology;
    private final FlowTable flows;
    private final RouteTable routes;
    private final Children children;
    private final DrainTable drains;
    private final MigrationScheduler migrations;
    private final StateRecovery recovery;
    private final ArrayDeque<Flow> candidates = new ArrayDeque<>();
    private final Map<Flow, Failure> failures = new HashMap<>();
    private long nextScanNs;

    /** Since the last scan. */
    private boolean hasMovedFlow;

    Evacuator(
            BoundaryTopology topology,
            FlowTable flows,
            RouteTable routes,
            Children children,
            DrainTable drains,
            MigrationScheduler migrations,
            StateRecovery recovery,
            long nowNs) {
        this.topology = topology;
        this.flows = flows;
        this.routes = routes;
        this.children = children;
        this.drains = drains;
        this.migrations = migrations;
        this.recovery = recovery;
        nextScanNs = nowNs;
    }

    /** Has every flow tried again at once. */
    void onDrainsChanged(long nowNs) {
        failures.clear();
        candidates.clear();
        nextScanNs = nowNs;
    }

    void startMoves(long nowNs) {
        if (candidates.isEmpty() && nowNs >= nextScanNs && migrations.canStartMove()) {
            nextScanNs = nowNs + SCAN_INTERVAL_NS;
            drains.sendSharedSrlgs();
            Set<Flow> found = drains.getSelection().findFlows(routes, children);
            failures.keySet().retainAll(found);
            if (hasMovedFlow) {
                // A move reserves twice on the links that both its paths cross, which leaves no room for other moves
                // meanwhile.
                hasMovedFlow = false;
                failures.values().removeIf(failure -> failure.refusal().getReason() == RefusalReason.NO_CAPACITY);
            }
            candidates.addAll(found);
        }
        while (!candidates.isEmpty() && migrations.canStartMove()) {
            Flow flow = candidates.remove();
            Failure failure = failures.get(flow);
            if (shouldActivateStandby(flow) && MigrationScheduler.isIdle(flow)) {
                migrations.activateStandby(flow);
            } else if ((failure == null || nowNs >= failure.retryAtNs())
                    && MigrationScheduler.isMovable(flow)
                    && flow.isAligned()
                    && !flow.getSpec().getPinned()
                    && drains.getSelection().isCrossedByAny(flow.getPaths())) {
                migrations.startMove(
                        drains.getSelection().createEvacuation(flow), nowNs, move -> recordResult(move, nowNs));
            }
        }
    }

    /** A flow that cannot move can still take its traffic off the drained elements. */
    private boolean shouldActivateStandby(Flow flow) {
        List<Path> paths = flow.getPaths();
        return (findObstacle(flow) != null || failures.containsKey(flow))
                && flow.isRoutedHere()
                && flow.isAligned()
                && !flow.hasInvalidPath()
                && paths.size() == 2
                && drains.getSelection().listAvoidingPaths(flow).equals(paths.subList(1, 2))
                && FlowRules.listUnimpairedPaths(flow).contains(paths.get(1));
    }

    private void recordResult(Move move, long startNs) {
        Failure previous = failures.remove(move.flow);
        if (move.refusal != null && !move.hasNewPaths()) {
            int count = previous == null ? 1 : previous.count() + 1;
            long delayNs = Math.min(MAX_RETRY_DELAY_NS, SCAN_INTERVAL_NS << Math.min(count - 1, 8));
            failures.put(move.flow, new Failure(move.refusal, count, startNs + delayNs));
        }
        hasMovedFlow |= move.hasNewPaths();
    }

    /** Returns why {@link #startMoves} skips the flow, unless that is only for now. */
    private static @Nullable Refusal findObstacle(Flow flow) {
        if (!flow.wasPlaced() || !flow.isAligned()) {
            // Its own retries move it, since it has no paths that are known to meet its present specification.
            return flow.getState() == FlowState.REFUSED ? flow.getRefusal() : null;
        }
        return flow.getSpec().getPinned()
                ? createRefusal(RefusalReason.PINNED, "the flow is pinned; reoptimize it by name to move it")
                : null;
    }

    DrainProgress getProgress(Scope scope) {
        DrainProgress.Builder progress = DrainProgress.newBuilder();
        Selection selection = new Selection(topology);
        selection.addScope(scope);
        Drain drain = scope.hasElement() ? drains.findDrain(scope.getElement()) : null;
        if (drain != null) {
            progress.setDrain(drain);
        }
        int srlg = Selection.findSharedSrlg(topology, scope.getElement());
        if (drains.hasSharedSrlg(srlg)) {
            progress.addAllUnconfirmedDomains(drains.addSrlgLegs(srlg, selection));
        }
        progress.addAllUnconfirmedDomains(recovery.listUntracedChildren(selection.links, selection::hasPartOf));
        if (topology.getOutsideDomain() != BoundaryTopology.NO_DOMAIN) {
            long movingCount = findDelegatedFlows(selection)
                    .filter(flow -> findBlockingRefusal(flow, selection) == null)
                    .count();
            return progress.setMovingFlowCount((int) movingCount)
                    .setFootprint(Footprint.newBuilder()
                            .addAllLegIds(listLegsForParent(selection))
                            .addAllEndpoints(selection.listEndpoints()))
                    .build();
        }
        for (Flow flow : selection.findFlows(routes, children)) {
            Refusal refusal = findBlockingRefusal(flow, selection);
            if (refusal == null) {
                progress.setMovingFlowCount(progress.getMovingFlowCount() + 1);
            } else {
                progress.addBlockedFlows(
                        BlockedFlow.newBuilder().setId(flow.getSpec().getId()).setRefusal(refusal));
            }
        }
        return progress.build();
    }

    private Stream<Flow> findDelegatedFlows(Selection selection) {
        return selection.findFlows(routes, children).stream()
                .filter(flow -> flow.getInherited() != null && flow.getInherited().isDelegated);
    }

    /** Returns the legs that a region's parent must move: its own, and those of the flows that cannot move inside. */
    List<Long> listLegsForParent(Selection selection) {
        LongSortedSet legIds = selection.collectInheritedLegIds(routes);
        findDelegatedFlows(selection)
                .filter(flow -> findBlockingRefusal(flow, selection) != null)
                .flatMap(flow -> flow.getPaths().stream())
                .filter(selection::isCrossedBy)
                .forEach(path -> legIds.add(path.computeLegId()));
        return List.copyOf(legIds);
    }

    private @Nullable Refusal findBlockingRefusal(Flow flow, Selection selection) {
        if (selection.hasEndpointOf(flow)) {
            return createRefusal(RefusalReason.NO_PATH, "the flow has an endpoint in the domain");
        }
        if (flow.isDeleteRequested()) {
            Flow counterpart = flows.findAwaitedCounterpart(flow);
            return counterpart == null ? null : counterpart.getRefusal();
        }
        if (shouldActivateStandby(flow)
                || flow.getDirections().stream()
                        .noneMatch(direction -> selection.isCrossedByAny(direction.getPaths()))) {
            return null;
        }
        Failure failure = failures.get(flow);
        return failure != null && failure.count() >= BLOCKING_REFUSAL_COUNT ? failure.refusal() : findObstacle(flow);
    }

    private static Refusal createRefusal(RefusalReason reason, String detail) {
        return Refusal.newBuilder().setReason(reason).setDetail(detail).build();
    }
}
