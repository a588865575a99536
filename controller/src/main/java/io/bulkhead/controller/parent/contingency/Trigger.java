package io.bulkhead.controller.parent.contingency;

import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.UpdateEngine;
import io.bulkhead.protocol.Ready;
import io.bulkhead.replication.TokenBucket;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjDoubleConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the domains' reports of a failure into the activation of one plan. From the first report until the flows have caught
 * up with the activation, the update engine is suspended, and the children's other input waits.
 */
final class Trigger {
    private static final Logger LOG = LoggerFactory.getLogger(Trigger.class);

    /** The parts of one risk fail together, so a longer pause in the reports means that no more will follow. */
    private static final long REPORT_GAP_NS = 40 * Timing.MS;

    /** A domain can make each of its neighbours report a failure, so all suspensions together get one part in this many of the time. */
    private static final int TIME_PER_SUSPENDED_TIME = 5;

    private enum State {
        IDLE,
        /** Waits for the reports that tell one risk from the others that share a link with it. */
        COLLECTING,
        COMMITTING,
        SETTLING
    }

    private final ParentContext parent;
    private final UpdateEngine engine;
    private final PlanSet plans;
    private final RecentFailures recentFailures;

    /** By domain: how often its reports may suspend the engine. */
    private final TokenBucket[] suspensionLimits;

    private final BitSet reporters = new BitSet();
    private State state = State.IDLE;
    private @Nullable Activation activation;

    /** Each suspension adds a multiple of its duration to a backlog that drains in real time. */
    private long backlogEndNs;

    private long firstReportNs;
    private long lastReportNs;
    private long activationCount;
    private long committedCount;

    Trigger(ParentContext parent, UpdateEngine engine, PlanSet plans) {
        this.parent = parent;
        this.engine = engine;
        this.plans = plans;
        recentFailures = new RecentFailures(parent);
        suspensionLimits = new TokenBucket[parent.topology().getDomainCount()];
        Arrays.setAll(
                suspensionLimits,
                domain -> new TokenBucket(2, 5 * parent.getSettings().deadlineNs()));
        backlogEndNs = parent.getTimeNs();
    }

    boolean isSuspending() {
        return state != State.IDLE;
    }

    boolean hasWork() {
        return state == State.SETTLING || (activation != null && activation.hasDueRefusals());
    }

    /** A domain has lost some or all of its part of a planned risk. */
    void onDamageReported(int domain, long nowNs) {
        if (state == State.IDLE
                && backlogEndNs - nowNs < parent.getSettings().deadlineNs()
                && suspensionLimits[domain].tryAcquire(nowNs)) {
            state = State.COLLECTING;
            firstReportNs = nowNs;
            reporters.clear();
        }
        if (state == State.COLLECTING && !reporters.get(domain)) {
            reporters.set(domain);
            lastReportNs = nowNs;
        }
    }

    void onReady(Plan plan, int domain, Ready ready, long nowNs) {
        if (state == State.COMMITTING && Objects.requireNonNull(activation).plan == plan) {
            activation.onReady(domain, ready, nowNs);
        }
    }

    void onSessionLost(int domain, long nowNs) {
        if (state == State.COMMITTING) {
            Objects.requireNonNull(activation).onSessionLost(domain, nowNs);
        }
    }

    void advance(long nowNs) {
        if (state == State.COLLECTING) {
            selectPlan(nowNs);
        } else if (activation != null && state == State.COMMITTING) {
            // The step that sends the last Go does nothing else.
            if (!activation.advanceCommit(engine.plannedCommits, nowNs)) {
                state = State.SETTLING;
                committedCount += activation.getCommittedCount();
                LOG.info(
                        "Committed {} entries of plan {}, {} ms after the first report",
                        activation.getCommittedCount(),
                        activation.plan.id,
                        (nowNs - firstReportNs) / Timing.MS);
            }
        } else if (activation != null && activation.settle(engine, nowNs)) {
            plans.closePlan(activation.plan);
            activation = null;
            endSuspension(nowNs);
        }
        if (activation != null) {
            activation.plan.overlay.sendCommands();
        }
    }

    private void endSuspension(long nowNs) {
        state = State.IDLE;
        backlogEndNs = Math.max(backlogEndNs, firstReportNs) + TIME_PER_SUSPENDED_TIME * (nowNs - firstReportNs);
    }

    private void selectPlan(long nowNs) {
        List<Plan> damaged = plans.listDamagedPlans();
        Plan largest = damaged.stream()
                .max(Comparator.comparingInt(plan -> plan.entries.getEntryCount()))
                .orElse(null);
        boolean mayGrow =
                nowNs - lastReportNs < REPORT_GAP_NS + parent.deadlines().getMedianLagNs()
                        && nowNs - firstReportNs < parent.getSettings().deadlineNs() / 4;
        if (largest != null && !largest.overlay.isWhollyFailed() && mayGrow) {
            return;
        }
        plans.invalidateEntries();
        Plan selected = largest != null && largest.overlay.isWhollyFailed()
                ? largest
                : damaged.stream()
                        .max(Comparator.comparingInt(plan -> plan.entries
                                .findTriggeredSlots(plan.overlay.getFailedWitnesses())
                                .cardinality()))
                        .orElse(null);
        Admission admission = selected == null
                ? null
                : new Admission(
                        parent,
                        selected,
                        selected.overlay.getFailedWitnesses(),
                        engine.plannedCommits.collectOfferedLabels(),
                        recentFailures.listFailures());
        if (selected == null || admission == null || admission.admittedSlots.isEmpty()) {
            endSuspension(nowNs);
            return;
        }
        activation = new Activation(parent, selected, admission, nowNs);
        activationCount++;
        state = State.COMMITTING;
        LOG.info(
                "Activating {} of the {} entries of plan {}, {} ms after the first report",
                admission.admittedSlots.cardinality(),
                selected.entries.getEntryCount(),
                selected.id,
                (nowNs - firstReportNs) / Timing.MS);
    }

    void collectMetrics(ObjDoubleConsumer<String> collector) {
        collector.accept("bulkhead_plan_activations_total", (double) activationCount);
        collector.accept("bulkhead_plan_commits_total", (double) committedCount);
    }
}
