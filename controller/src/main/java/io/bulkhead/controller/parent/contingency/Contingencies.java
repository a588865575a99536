package io.bulkhead.controller.parent.contingency;

import io.bulkhead.allocation.DomainCosts;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.update.PlannedCommits;
import io.bulkhead.controller.parent.update.UpdateEngine;
import io.bulkhead.protocol.PlanReport;
import io.bulkhead.protocol.Ready;
import io.bulkhead.protocol.Report;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.routing.InvalidClaimException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ObjDoubleConsumer;
import java.util.stream.Stream;

/**
 * The parent's contingency plans. {@link PlanSet} builds them in the background, and {@link Trigger} activates one when its
 * risk fails. A plan is a cache: whatever it does not cover is negotiated after the failure.
 */
public final class Contingencies {
    public final RiskReports reports;

    private final ParentContext parent;
    private final PlannedCommits commits;
    private final PlanSet plans;
    private final Trigger trigger;
    private final boolean isEnabled;

    /** The overlays with a report of damage, until the trigger has decided about them. */
    private final Set<Overlay> damagedOverlays = new LinkedHashSet<>();

    public Contingencies(ParentContext parent, UpdateEngine engine) {
        this.parent = parent;
        commits = engine.plannedCommits;
        plans = new PlanSet(parent, engine);
        reports = new RiskReports(parent, engine, plans);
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
        Activation activation = trigger.findCommittingActivation();
        for (int index = 0; activation != null && index < whole.getReceivedProbesCount(); index++) {
            activation.onProbeReceived(domain, whole.getReceivedProbes(index), nowNs);
        }
        for (PlanReport report : whole.getPlansList()) {
            Plan plan = plans.findPlan(report.getPlan());
            if (plan == null || !plan.overlay.isAttached(domain)) {
                continue;
            }
            Overlay overlay = plan.overlay;
            // The engine probes a route before it believes a proven liar that the route has failed.
            boolean isCredible = session.isCurrent(whole, parent.deadlines().getCongestionNs(), nowNs)
                    && !parent.trust().hasMisbehaved(domain);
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
            if (report.hasReady() && activation != null && activation.plan == plan) {
                activation.onReady(domain, report.getReady(), nowNs);
            }
        }
    }

    /** The end of the child's session is among the inputs that wait for the activation, and no Ready can follow. */
    public void onSessionEnding(Child child, long nowNs) {
        Activation activation = trigger.findCommittingActivation();
        if (activation != null) {
            activation.onReady(child.number, Ready.getDefaultInstance(), nowNs);
        }
    }

    /** Takes the rest of a report. */
    public void handleReport(Child child, Report report, long nowNs) {
        report.getFailedRoutesList().forEach(label -> commits.removeDormantRoute(label, child.number));
        if (report.hasInteriorRisks()) {
            plans.ranking.setInteriorRisks(child.number, report.getInteriorRisks());
        }
        for (PlanReport planReport : report.getPlansList()) {
            streamAllPlans()
                    .filter(plan -> plan.id == planReport.getPlan() && plan.overlay.isAttached(child.number))
                    .forEach(plan -> handlePlanReport(child, plan, planReport, nowNs));
        }
        for (Plan plan : report.getReceivedProbesCount() == 0 ? List.<Plan>of() : plans.getPlans()) {
            plan.demands.verifier.onProbesReceived(child.number, report);
        }
    }

    private Stream<Plan> streamAllPlans() {
        return Stream.concat(plans.getPlans().stream(), reports.streamWhatIfPlans());
    }

    private void handlePlanReport(Child child, Plan plan, PlanReport report, long nowNs) {
        if (plan.overlay.isWhatIf && !plan.overlay.hasAnswered(child.number)) {
            plan.overlay.applyReport(child.number, report);
        }
        report.getLostHoldsList().forEach(key -> plan.demands.onHoldLost(key, child.number));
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

    public void onSessionEnded(Child child) {
        streamAllPlans().forEach(plan -> plan.demands.onSessionEnded(child.number));
    }

    public void advanceActivation(long nowNs) {
        trigger.advance(nowNs);
        if (!isActivating()) {
            // A report of a failure is evidence only while it is current.
            for (Overlay overlay : damagedOverlays) {
                parent.children().getAll().forEach(child -> overlay.dismissFailure(child.number));
            }
            damagedOverlays.clear();
        }
    }

    public void checkTimeouts(long nowNs) {
        plans.getPlans().forEach(plan -> plan.demands.checkTimeouts(nowNs));
    }

    public void advancePlans(long nowNs) {
        reports.advanceWhatIfs(nowNs);
        if (isEnabled) {
            plans.advancePlans(nowNs);
        }
    }

    public void collectMetrics(ObjDoubleConsumer<String> collector) {
        trigger.collectMetrics(collector);
        collector.accept("bulkhead_plans", plans.getPlans().size());
        collector.accept(
                "bulkhead_plan_entries",
                plans.getPlans().stream().mapToInt(plan -> plan.plannableCount).sum());
        collector.accept(
                "bulkhead_plan_entries_ready",
                plans.getPlans().stream()
                        .mapToInt(plan -> plan.countEntries(Entry.State.READY))
                        .sum());
    }
}
