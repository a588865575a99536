package io.bulkhead.controller.parent.contingency;

import io.bulkhead.allocation.DomainCosts;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.update.PlannedCommits;
import io.bulkhead.protocol.CutAssessment;
import io.bulkhead.protocol.PlanReport;
import io.bulkhead.protocol.Risk;
import io.bulkhead.routing.InvalidClaimException;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers a what-if with a plan that is only negotiated. It covers every affected flow, and is never installed, logged or
 * activated.
 */
final class WhatIf {
    private static final int MAX_ATTEMPT_COUNT = 4_096;

    final PlanBuilder builder;
    final long startNs;
    final Consumer<@Nullable CutAssessment> onResult;

    private final ParentContext parent;
    private final EntryIndex index = new EntryIndex();
    private final Plan plan;
    private final BitSet incompleteDomains = new BitSet();

    /** {@code plannedEntries} gives a flow's entry in the real plan for {@code risk}, which the cut would activate. */
    WhatIf(
            ParentContext parent,
            PlannedCommits commits,
            Risk risk,
            Function<Flow, @Nullable Entry> plannedEntries,
            Consumer<@Nullable CutAssessment> onResult) {
        this.parent = parent;
        this.onResult = onResult;
        startNs = parent.getTimeNs();
        plan = new Plan(parent, commits, index, risk, true);
        builder = new PlanBuilder(parent, commits, plan, 0, plannedEntries);
        plan.attachDomains();
    }

    void applyReport(int domain, PlanReport report) throws InvalidClaimException {
        if (plan.overlay.isAttached(domain) && !plan.overlay.hasAnswered(domain)) {
            plan.overlay.applyReport(domain, report);
            Risk risk = plan.overlay.risk;
            boolean mayHavePart = risk.hasSharedSrlg() || (risk.hasInteriorId() && risk.getDomain() == domain);
            incompleteDomains.set(domain, mayHavePart && report.getIsIncomplete());
            if (report.hasCosts() && plan.overlay.hasAnswered(domain)) {
                plan.overlay.setCosts(
                        domain,
                        DomainCosts.parse(parent.topology(), domain, report.getCosts())
                                .restrictTransit(parent.topology().getContract(domain)));
            }
        }
    }

    void startAttempts(long nowNs) {
        plan.removeStaleEntries(Integer.MAX_VALUE);
        for (Flow flow = index.pollUnplannedFlow(); flow != null; flow = index.pollUnplannedFlow()) {
            builder.addFlow(flow);
        }
        builder.populateIfDue(Integer.MAX_VALUE, nowNs);
        builder.startInitialAttempts(MAX_ATTEMPT_COUNT - builder.getAttemptCount(), nowNs);
        builder.startChangeAttempts(MAX_ATTEMPT_COUNT - builder.getAttemptCount(), nowNs);
    }

    boolean isComplete() {
        return builder.hasStartedAll() && builder.getAttemptCount() == 0 && !plan.hasStaleEntries();
    }

    CutAssessment createAssessment() {
        CutAssessment.Builder assessment = CutAssessment.newBuilder();
        plan.entries.liveSlots.stream().mapToObj(plan.entries::getEntry).forEach(entry -> {
            String id = entry.flow.getSpec().getId();
            if (entry.newPaths.isEmpty() && entry.findSurvivor() == null) {
                assessment.addStrandedFlows(id);
            } else if (entry.newPaths.isEmpty() || entry.refusal != null) {
                assessment.addDegradedFlows(id);
            } else {
                assessment.addReroutedFlows(id);
            }
        });
        for (Child child : parent.children().getAll()) {
            if (!plan.overlay.hasAnswered(child.number)) {
                assessment.addUnansweredDomains(child.id);
            } else if (incompleteDomains.get(child.number)) {
                assessment.addUntracedDomains(child.id);
            }
        }
        return assessment.build();
    }

    void close() {
        builder.abandonAttempts(attempt -> true);
        plan.close();
    }
}
