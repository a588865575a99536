package io.bulkhead.controller.parent.operations;

import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.update.MigrationScheduler;
import io.bulkhead.controller.parent.update.Move;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The first part of an operator's reoptimization while flows are {@linkplain Baselines blocked}: it moves other flows, also to
 * longer paths, until those fit. One flow's move makes room for the next, so each stage makes passes while they have an effect.
 */
final class Unblocker {
    /** In each stage. A child can keep its own flows blocked, or on detours. */
    private static final int MAX_PASS_COUNT = 5;

    private enum Stage {
        /** Flows return to the links of their baselines. */
        RETURN,
        /** The same, although one of those has flapped. */
        RETURN_TO_FAULTY_LINKS,
        /** The flows that the {@link LinkClearer} chooses take any other path. */
        CLEAR_LINKS,
        DONE
    }

    private final ParentContext context;
    private final Baselines baselines;
    private final LinkClearer clearer;
    private final MigrationScheduler migrations;
    private final Runnable onMoved;
    private final ArrayDeque<Flow> queuedFlows = new ArrayDeque<>();
    private Map<Flow, BitSet> avoidedLinksByFlow = Map.of();
    private Stage stage = Stage.DONE;
    private int passCount;
    private int activeCount;
    private boolean isRepeatUseful;
    private long nextPassNs;

    Unblocker(ParentContext context, Baselines baselines, MigrationScheduler migrations, Runnable onMoved) {
        this.context = context;
        this.baselines = baselines;
        this.migrations = migrations;
        this.onMoved = onMoved;
        clearer = new LinkClearer(context, baselines);
    }

    void start(long nowNs) {
        queuedFlows.clear();
        clearer.reset();
        enterStage(Stage.RETURN);
        nextPassNs = nowNs;
    }

    boolean isActive() {
        return stage != Stage.DONE;
    }

    /** Of the present pass. */
    int getRemainingCount() {
        return queuedFlows.size() + activeCount;
    }

    void startMoves(long nowNs) {
        while (isActive() && getRemainingCount() == 0 && nowNs >= nextPassNs) {
            advancePass();
        }
        if (queuedFlows.isEmpty()) {
            return;
        }
        BitSet unfitLinks = context.trust().getLinkFaults().addAvoidedLinks(new BitSet(), stage == Stage.RETURN, true);
        BitSet usableLinks = baselines.findWorkingLinks();
        usableLinks.andNot(unfitLinks);
        while (!queuedFlows.isEmpty() && migrations.canStartMove()) {
            Flow flow = queuedFlows.remove();
            BitSet avoidedLinks = findAvoidedLinks(flow, usableLinks);
            if (avoidedLinks == null || flow.getSpec().getPinned()) {
                continue;
            }
            if (!isMovable(flow)) {
                requestRepeat();
            } else {
                avoidedLinks.or(unfitLinks);
                activeCount++;
                migrations.startMove(
                        Move.createRelocation(
                                flow, avoidedLinks, context.trust().getLastResortLeaves()),
                        nowNs,
                        this::countResult);
            }
        }
    }

    private void enterStage(Stage next) {
        stage = next;
        passCount = 0;
        isRepeatUseful = true;
    }

    private void advancePass() {
        avoidedLinksByFlow = Map.of();
        if (baselines.listRecoverableFlows().isEmpty()) {
            if (baselines.hasUndecidedFlow() && passCount++ < MAX_PASS_COUNT) {
                requestRepeat();
            } else {
                enterStage(Stage.DONE);
            }
        } else if (!isRepeatUseful || passCount++ >= MAX_PASS_COUNT) {
            enterStage(Stage.values()[stage.ordinal() + 1]);
        } else if (stage == Stage.CLEAR_LINKS) {
            avoidedLinksByFlow = clearer.chooseFlows(this::isMovable);
            queuedFlows.addAll(avoidedLinksByFlow.keySet());
            isRepeatUseful = !queuedFlows.isEmpty();
        } else {
            queuedFlows.addAll(baselines.listDetouredFlows());
            isRepeatUseful = false;
        }
    }

    /** Returns null if {@code flow} cannot return, or need not. */
    private @Nullable BitSet findAvoidedLinks(Flow flow, BitSet usableLinks) {
        if (stage == Stage.CLEAR_LINKS) {
            return avoidedLinksByFlow.get(flow);
        }
        Baseline baseline = baselines.findBaseline(flow);
        return baseline != null && baseline.isWithin(usableLinks) && baseline.isLeftBy(flow)
                ? baseline.findOtherLinks(context.topology().getLinkCount())
                : null;
    }

    /** A flow that has lost its standby moves its other path. */
    private boolean isMovable(Flow flow) {
        return MigrationScheduler.isMovable(flow)
                && !flow.getPaths().isEmpty()
                && !flow.getSpec().getPinned()
                && flow.isAligned()
                && context.children().getSource(flow).getSession() != null
                && context.children().findSession(flow.destination.getDomain()) != null;
    }

    private void countResult(Move move) {
        activeCount--;
        if (move.hasNewPaths()) {
            onMoved.run();
        }
        // A child that is absent, slow or failing over may have caused a failure, and then a later pass succeeds.
        if (move.hasNewPaths() || move.refusal == null || hasTroubledChild()) {
            requestRepeat();
        }
    }

    private boolean hasTroubledChild() {
        return !context.trust().getLastResortLeaves().isEmpty()
                || context.children().getAll().stream()
                        .anyMatch(child -> child.hasUnreachableDomain()
                                || context.network().isJoining(child, context.getTimeNs()));
    }

    private void requestRepeat() {
        isRepeatUseful = true;
        nextPassNs = context.getTimeNs() + Reoptimizer.SETTLING_NS;
    }
}
