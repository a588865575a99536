package io.bulkhead.controller.parent.contingency;

import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.UpdateEngine;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.ObjDoubleConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the domains' reports of a failure into the activation of a plan. From the first report until the flows have caught
 * up with the activation, the update engine is suspended, and the children's other input waits.
 */
final class Trigger {
    private static final Logger LOG = LoggerFactory.getLogger(Trigger.class);

    /** The parts of one risk fail together, so a longer pause in the reports means that no more will follow. */
    private static final long REPORT_GAP_NS = 40 * Timing.MS;

    /** The time that the domains and the switches need for Go. The flows catch up afterwards, since they may share machines. */
    private static final long GO_TIME_PER_ENTRY_NS = 1_000;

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

    private final SuspensionLimit limit;

    private final BitSet reporters = new BitSet();
    private State state = State.IDLE;
    private @Nullable Activation activation;

    /** The admission of this suspension's first activation, once that has begun. One more can follow it. */
    private @Nullable Admission firstAdmission;

    /** The domains of which each could have caused the first activation alone. A cut across many domains has none. */
    private BitSet firstCauses = new BitSet();

    /** For the whole risk, computed while its last reports are awaited. Later requests are as those during an activation. */
    private @Nullable Admission earlyAdmission;

    private int failedParticipantCount;
    private boolean isSecondActivation;

    private long settlementStartNs;
    private long firstReportNs;
    private long lastReportNs;
    private long activationCount;
    private long committedCount;

    Trigger(ParentContext parent, UpdateEngine engine, PlanSet plans) {
        this.parent = parent;
        this.engine = engine;
        this.plans = plans;
        recentFailures = new RecentFailures(parent);
        limit = new SuspensionLimit(parent.getSettings().deadlineNs(), parent.getTimeNs());
    }

    boolean isSuspending() {
        return state != State.IDLE;
    }

    /** Returns whether flows of a cut across domains await Go. No single domain can cause that, or prolong it. */
    boolean isCommittingLargeCut(long nowNs) {
        return isSuspending()
                && reporters.cardinality() > 2
                && limit.hasNoSuspect()
                && nowNs - firstReportNs < parent.getSettings().deadlineNs() / 5;
    }

    boolean hasWork() {
        return (state == State.SETTLING && parent.getTimeNs() >= settlementStartNs)
                || (activation != null && activation.hasDueRefusals());
    }

    /** A domain has lost some or all of its part of a planned risk. */
    void onDamageReported(Overlay overlay, int domain, long nowNs) {
        if (state == State.IDLE && limit.tryAdmit(overlay.findCauses(domain), nowNs)) {
            beginSuspension(nowNs);
        }
        if (state == State.COLLECTING && !reporters.get(domain)) {
            reporters.set(domain);
            limit.narrowSuspects(overlay.findCauses(domain));
            lastReportNs = nowNs;
        }
    }

    /** Returns the activation that awaits Ready and probes, or null. */
    @Nullable
    Activation findCommittingActivation() {
        return state == State.COMMITTING ? activation : null;
    }

    void advance(long nowNs) {
        if (state == State.COLLECTING) {
            selectPlan(nowNs);
        } else if (activation != null && state == State.COMMITTING) {
            // The step that sends the last Go does nothing else.
            if (!activation.advanceCommit(engine.plannedCommits, nowNs)) {
                state = State.SETTLING;
                settlementStartNs = nowNs + GO_TIME_PER_ENTRY_NS * activation.getCommittedCount();
                committedCount += activation.getCommittedCount();
                LOG.info(
                        "Committed {} entries of plan {}, {} ms after the first report",
                        activation.getCommittedCount(),
                        activation.plan.id,
                        (nowNs - firstReportNs) / Timing.MS);
            }
        } else if (activation != null && nowNs >= settlementStartNs && activation.settle(engine, nowNs)) {
            plans.closePlan(activation.plan);
            activation = null;
            endActivation(nowNs);
        }
        if (activation != null) {
            activation.plan.overlay.sendCommands();
        }
    }

    /** A domain must not displace a real cut with a failure of its own, so a plan with another cause follows at once. */
    private void endActivation(long nowNs) {
        Admission admission = isSecondActivation ? null : firstAdmission;
        endSuspension(nowNs);
        if (admission != null
                && listOtherFailures().stream()
                        .anyMatch(plan -> limit.tryAdmit(plan.overlay.findCommonCauses(), nowNs))) {
            beginSuspension(nowNs);
            firstAdmission = admission;
            isSecondActivation = true;
        }
    }

    private void beginSuspension(long nowNs) {
        state = State.COLLECTING;
        firstReportNs = nowNs;
        lastReportNs = nowNs;
        reporters.clear();
        failedParticipantCount = 0;
    }

    private List<Plan> listOtherFailures() {
        return plans.getPlans().stream()
                .filter(plan -> plan.overlay.getFailedParticipants() != 0
                        && !firstCauses.stream().allMatch(plan.overlay.findCommonCauses()::get))
                .toList();
    }

    private void endSuspension(long nowNs) {
        state = State.IDLE;
        firstAdmission = null;
        earlyAdmission = null;
        isSecondActivation = false;
        limit.chargeSuspension(firstReportNs, nowNs);
    }

    private void selectPlan(long nowNs) {
        List<Plan> damaged = isSecondActivation
                ? listOtherFailures()
                : plans.getPlans().stream()
                        .filter(plan -> plan.overlay.isDamaged())
                        .toList();
        Plan largest = damaged.stream()
                .max(Comparator.comparingInt(plan -> plan.getEntries().size()))
                .orElse(null);
        int participantCount = largest == null ? 0 : Long.bitCount(largest.overlay.getFailedParticipants());
        if (participantCount > failedParticipantCount) {
            failedParticipantCount = participantCount;
            lastReportNs = nowNs;
        }
        // The cut of one link has at most two reporters, and must not wait long for the rest of its SRLG.
        long lagNs = reporters.cardinality() > 2 ? parent.deadlines().getMedianLagNs() : 0;
        boolean mayGrow = nowNs - lastReportNs < REPORT_GAP_NS + lagNs
                && nowNs - firstReportNs < parent.getSettings().deadlineNs() / 4;
        if (largest != null && !largest.overlay.isWhollyFailed() && mayGrow) {
            if (earlyAdmission == null && reporters.cardinality() > 2) {
                earlyAdmission = admitPlan(largest, largest.overlay.getAllParticipants(), nowNs);
            }
            return;
        }
        Plan selected = largest != null && largest.overlay.isWhollyFailed()
                ? largest
                : damaged.stream()
                        .max(Comparator.comparingLong(Trigger::countTriggeredEntries))
                        .orElse(null);
        Admission admission = earlyAdmission;
        if (selected != null
                && (admission == null
                        || admission.plan != selected
                        || admission.failedParticipants != selected.overlay.getFailedParticipants())) {
            admission = admitPlan(selected, selected.overlay.getFailedParticipants(), nowNs);
        }
        if (selected == null
                || admission == null
                || 2 * admission.admittedSlots.cardinality()
                        < parent.getSettings().minPlannedFlowCount()) {
            endSuspension(nowNs);
            return;
        }
        activation = new Activation(parent, admission, nowNs);
        activationCount++;
        if (!isSecondActivation) {
            firstAdmission = admission;
            firstCauses = selected.overlay.findCommonCauses();
        }
        state = State.COMMITTING;
        LOG.info(
                "Activating {} of the {} entries of plan {}, {} ms after the first report",
                admission.admittedSlots.cardinality(),
                selected.getEntries().size(),
                selected.id,
                (nowNs - firstReportNs) / Timing.MS);
    }

    private static long countTriggeredEntries(Plan plan) {
        return plan.getEntries().stream()
                .filter(entry -> entry.isTriggered(plan.overlay.getFailedParticipants()))
                .count();
    }

    private Admission admitPlan(Plan plan, long failedParticipants, long nowNs) {
        plans.refreshPlan(plan, nowNs);
        return new Admission(parent, engine, plan, failedParticipants, recentFailures.listFailures(), firstAdmission);
    }

    void collectMetrics(ObjDoubleConsumer<String> collector) {
        collector.accept("bulkhead_plan_activations_total", (double) activationCount);
        collector.accept("bulkhead_plan_commits_total", (double) committedCount);
    }
}
