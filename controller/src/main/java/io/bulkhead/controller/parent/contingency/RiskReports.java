package io.bulkhead.controller.parent.contingency;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.UpdateEngine;
import io.bulkhead.protocol.Contingency;
import io.bulkhead.protocol.ContingencyList;
import io.bulkhead.protocol.CutAssessment;
import io.bulkhead.protocol.Risk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What operators can ask about risks: which there are, the state of their plans, and what a cut would do. */
public final class RiskReports {
    public static final int MAX_WHAT_IF_COUNT = 2;

    /** A gateway waits 10 s for the reply. */
    private static final long WHAT_IF_TIMEOUT_NS = 9_000 * Timing.MS;

    /** While flows keep changing, a few entries are always being planned again. */
    private static final int MIN_READY_PERCENT = 99;

    private static final int MAX_WHAT_IF_DEMAND_COUNT = 16_384;

    /** Answers a what-if with a plan that is only negotiated. */
    private record WhatIf(Plan plan, long startNs, Consumer<@Nullable CutAssessment> onResult) {}

    private final ParentContext parent;
    private final UpdateEngine engine;
    private final PlanSet plans;
    private final List<WhatIf> whatIfs = new ArrayList<>();

    RiskReports(ParentContext parent, UpdateEngine engine, PlanSet plans) {
        this.parent = parent;
        this.engine = engine;
        this.plans = plans;
    }

    /** Returns the risks that carry a path, the largest first. */
    public ContingencyList listContingencies() {
        ContingencyList.Builder list = ContingencyList.newBuilder();
        for (RiskRanking.RankedRisk ranked : plans.ranking.listRisks(1, Integer.MAX_VALUE)) {
            Contingency.Builder contingency =
                    list.addContingenciesBuilder().setRisk(ranked.risk()).setPathCount(ranked.flowCount());
            Plan plan = plans.findPlan(ranked.risk());
            if (plan != null) {
                int entryCount = plan.plannableCount;
                int readyCount = plan.countEntries(Entry.State.READY);
                boolean isReady = plan.isPopulated() && 100L * readyCount >= (long) MIN_READY_PERCENT * entryCount;
                if (entryCount > 0 || !isReady) {
                    contingency
                            .setPlanState(isReady ? Contingency.PlanState.READY : Contingency.PlanState.BUILDING)
                            .setPlannedFlowCount(readyCount);
                }
            }
        }
        return list.build();
    }

    /** Returns false if {@link #MAX_WHAT_IF_COUNT} are in progress. {@code onResult} gets null after a timeout. */
    public boolean assessCut(Risk risk, Consumer<@Nullable CutAssessment> onResult) {
        return whatIfs.size() < MAX_WHAT_IF_COUNT
                && whatIfs.add(new WhatIf(
                        new Plan(
                                parent,
                                engine.plannedCommits,
                                risk,
                                null,
                                new int[parent.topology().getDomainCount()]),
                        parent.getTimeNs(),
                        onResult));
    }

    Stream<Plan> streamWhatIfPlans() {
        return whatIfs.stream().map(WhatIf::plan);
    }

    void advanceWhatIfs(long nowNs) {
        for (WhatIf whatIf : List.copyOf(whatIfs)) {
            Plan plan = whatIf.plan();
            Plan installed = plans.findPlan(plan.overlay.risk);
            // The cut would activate the installed plan, so that has the answer.
            Plan complete = installed != null && plan.isPopulated() && plans.isCurrent(installed) ? installed : plan;
            if (complete.demands.isComplete() || nowNs - whatIf.startNs() > WHAT_IF_TIMEOUT_NS) {
                whatIfs.remove(whatIf);
                whatIf.onResult()
                        .accept(complete.demands.isComplete() ? createAssessment(complete, plan.overlay) : null);
                plan.close();
                continue;
            }
            boolean isBusy = engine.getUpdateCount() > parent.getSettings().busyUpdateCount();
            plan.populate(isBusy ? 0 : Integer.MAX_VALUE, nowNs);
            plan.demands.checkTimeouts(nowNs);
            plan.demands.advanceDemands(
                    isBusy
                            ? 0
                            : Math.min(
                                    parent.getSettings().maxStartsPerStep(),
                                    MAX_WHAT_IF_DEMAND_COUNT - plan.demands.getRunningCount()),
                    nowNs);
            plan.overlay.sendCommands();
        }
    }

    private CutAssessment createAssessment(Plan plan, Overlay overlay) {
        CutAssessment.Builder assessment = CutAssessment.newBuilder();
        for (Entry entry : plan.getEntries()) {
            String id = entry.flow.getSpec().getId();
            if (!entry.hasNewPaths && !entry.hasSurvivor) {
                assessment.addStrandedFlows(id);
            } else if (!entry.hasNewPaths || entry.refusal != null) {
                assessment.addDegradedFlows(id);
            } else {
                assessment.addReroutedFlows(id);
            }
        }
        for (Child child : parent.children().getAll()) {
            if (!overlay.hasAnswered(child.number)) {
                assessment.addUnansweredDomains(child.id);
            } else if (overlay.isIncomplete(child.number)) {
                assessment.addUntracedDomains(child.id);
            }
        }
        return assessment.build();
    }
}
