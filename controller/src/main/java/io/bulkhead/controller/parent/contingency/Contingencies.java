package io.bulkhead.controller.parent.contingency;

import io.bulkhead.allocation.DomainCosts;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.update.PlannedCommits;
import io.bulkhead.controller.parent.update.UpdateEngine;
import io.bulkhead.protocol.Overcommitment;
import io.bulkhead.protocol.PlanReport;
import io.bulkhead.protocol.Report;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.routing.InvalidClaimException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ObjDoubleConsumer;

/**
 * The parent's contingency plans. {@link PlanSet} builds them in the background, and {@link Trigger} activates one when its
 * risk fails. A plan is a cache: whatever it does not cover is negotiated after the failure.
 */
public final class Contingencies {
    public final RiskReports reports;

    private final ParentContext parent;
    private final PlannedCommits commits;
    private final PlanSet plans;
    private final PlanAuditor auditor;
    private final Trigger trigger;
    private final boolean isEnabled;

    /** The overlays with a report of damage, until the trigger has decided about them. */
    private final Set<Overlay> damagedOverlays = new LinkedHashSet<>();

    public Contingencies(ParentContext parent, UpdateEngine engine) {
        this.parent = parent;
        commits = engine.plannedCommits;
        plans = new PlanSet(parent, engine);
        reports = new RiskReports(parent, engine, plans);
        auditor = new PlanAuditor(parent);
        trigger = new Trigger(parent, engine, plans);
        isEnabled = !parent.topology().hasRegions()
                && !parent.topology().getInventory().hasOutsideDomain();
    }

    /** The engine must have restored the flows. */
    public void restoreCommits(StoreContents store) {
        Activation.restoreCommits(parent, commits, store);
    }

    /** Returns whether the update engine must not run, and the children's other input must wait. */
    public boolean isActivating() {
        return trigger.isSuspending();
    }

    /** Returns whether the domains need all their time for an activation, so that even measurements wait. */
    public boolean isCommittingLargeCut(long nowNs) {
        return trigger.isCommittingLargeCut(nowNs);
    }

    /** Returns whether the next step should follow without waiting for an input. */
    public boolean hasWork() {
        return trigger.hasWork();
    }

    /** Takes the parts of a report that an activation waits for. */
    public void applyUrgentReport(Child child, Session session, Report whole, long nowNs) {
        int domain = child.number;
        // The engine probes a route before it believes a proven liar that the route has failed.
        boolean isCredible = session.isCurrent(whole, parent.deadlines().getCongestionNs(), nowNs)
                && !parent.trust().hasMisbehaved(domain);
        for (PlanReport report : whole.getPlansList()) {
            PlanBuilder builder = plans.findBuilder(report.getPlan());
            if (builder == null || !builder.plan.overlay.isAttached(domain)) {
                continue;
            }
            Overlay overlay = builder.plan.overlay;
            boolean isDamage =
                    report.getState() == PlanReport.State.DAMAGED || report.getState() == PlanReport.State.FAILED;
            if (isDamage && isCredible && overlay.hasAnswered(domain)) {
                trigger.onDamageReported(overlay, domain, nowNs);
            }
            overlay.applyReport(domain, report);
            if (isDamage && !(isCredible && isActivating())) {
                overlay.dismissFailure(domain);
            } else if (isDamage) {
                damagedOverlays.add(overlay);
            }
            if (report.hasReady()) {
                trigger.onReady(builder.plan, domain, report.getReady(), nowNs);
            }
        }
    }

    /** The end of the child's session is among the inputs that wait for the activation. */
    public void onSessionEnding(Child child, long nowNs) {
        trigger.onSessionLost(child.number, nowNs);
    }

    /** Takes the rest of a report. */
    public void handleReport(Child child, Report report, long nowNs) {
        report.getUnusableRoutesList().forEach(label -> commits.removeDormantRoute(label, child.number));
        report.getFailedRoutesList().forEach(label -> commits.removeDormantRoute(label, child.number));
        if (report.hasInteriorRisks()) {
            plans.ranking.setInteriorRisks(child.number, report.getInteriorRisks());
        }
        for (PlanReport planReport : report.getPlansList()) {
            reports.handleReport(child, planReport);
            PlanBuilder builder = plans.findBuilder(planReport.getPlan());
            if (builder != null && builder.plan.overlay.isAttached(child.number)) {
                handlePlanReport(child, builder.plan, planReport, nowNs);
            }
        }
        for (PlanBuilder builder :
                report.getReceivedProbesCount() == 0 ? List.<PlanBuilder>of() : plans.getBuilders()) {
            for (int index = 0; builder.verifier.hasRoutes() && index < report.getReceivedProbesCount(); index++) {
                builder.verifier.onProbeReceived(child.number, report.getReceivedProbes(index));
            }
        }
    }

    private void handlePlanReport(Child child, Plan plan, PlanReport report, long nowNs) {
        for (int slot : report.getInvalidSlotsList()) {
            if (slot >= 0
                    && plan.entries.liveSlots.get(slot)
                    && plan.entries.sourceDomains.getInt(slot) == child.number) {
                plan.invalidateEntry(plan.entries.getEntry(slot));
            }
        }
        for (Overcommitment overcommitment : report.getOvercommitmentsList()) {
            if (!plan.hasStaleEntries() && child.planScanLimit.tryAcquire(nowNs)) {
                auditor.freeOvercommittedLegs(plan, child.number, overcommitment);
            }
        }
        try {
            if (report.hasCosts() && child.planScanLimit.tryAcquire(nowNs)) {
                plan.overlay.setCosts(
                        child.number,
                        DomainCosts.parse(parent.topology(), child.number, report.getCosts())
                                .restrictTransit(parent.topology().getContract(child.number)));
            }
        } catch (InvalidClaimException e) {
            parent.trust().quarantine(child.number, e.getKind(), e.getDetail());
        }
    }

    /** The child's holds end with its session. Its entries stay, and fire again once it has a new one. */
    public void onSessionEnded(Child child) {
        reports.onSessionEnded(child);
        plans.getBuilders().forEach(builder -> builder.abandonAttempts(attempt -> attempt.hasDomain(child.number)));
    }

    public void advanceActivation(long nowNs) {
        trigger.advance(nowNs);
        if (!isActivating()) {
            // A report of a failure is evidence only while it is current.
            for (Overlay overlay : damagedOverlays) {
                parent.children().getAll().forEach(child -> overlay.dismissFailure(child.number));
            }
            damagedOverlays.clear();
            plans.invalidateEntries();
        }
    }

    public void checkTimeouts(long nowNs) {
        plans.getBuilders().forEach(builder -> builder.checkTimeouts(nowNs));
        auditor.auditPlans(plans.getBuilders(), nowNs);
    }

    public void advancePlans(long nowNs) {
        reports.advanceWhatIfs(nowNs);
        if (isEnabled) {
            plans.advancePlans(nowNs);
        }
    }

    public void collectMetrics(ObjDoubleConsumer<String> collector) {
        trigger.collectMetrics(collector);
        collector.accept("bulkhead_plans", plans.getBuilders().size());
        collector.accept(
                "bulkhead_plan_entries",
                plans.getBuilders().stream()
                        .mapToInt(builder -> builder.plan.entries.getEntryCount())
                        .sum());
        collector.accept(
                "bulkhead_plan_entries_ready",
                plans.getBuilders().stream()
                        .mapToInt(builder -> builder.plan.entries.countReadyEntries())
                        .sum());
    }
}
