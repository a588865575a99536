package io.bulkhead.controller.parent.contingency;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.UpdateEngine;
import io.bulkhead.protocol.Contingency;
import io.bulkhead.protocol.ContingencyList;
import io.bulkhead.protocol.CutAssessment;
import io.bulkhead.protocol.PlanReport;
import io.bulkhead.protocol.Risk;
import io.bulkhead.routing.InvalidClaimException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What operators can ask about risks: which there are, the state of their plans, and what a cut would do. */
public final class RiskReports {
    public static final int MAX_WHAT_IF_COUNT = 2;

    /** A gateway waits 10 s for the reply. */
    private static final long WHAT_IF_TIMEOUT_NS = 9_000 * Timing.MS;

    /** While flows keep changing, a few entries are always being planned again. */
    private static final int MIN_READY_PERCENT = 99;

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
            PlanBuilder builder = findBuilder(ranked.risk());
            if (builder != null) {
                int entryCount = builder.plan.entries.getEntryCount();
                int readyCount = builder.plan.entries.countReadyEntries();
                boolean isReady = builder.isPopulated() && 100L * readyCount >= (long) MIN_READY_PERCENT * entryCount;
                if (entryCount > 0 || !isReady) {
                    contingency
                            .setPlanState(isReady ? Contingency.PlanState.READY : Contingency.PlanState.BUILDING)
                            .setPlannedFlowCount(readyCount);
                }
            }
        }
        return list.build();
    }

    private @Nullable PlanBuilder findBuilder(Risk risk) {
        return plans.getBuilders().stream()
                .filter(builder -> builder.plan.overlay.risk.equals(risk))
                .findAny()
                .orElse(null);
    }

    /** Returns false if {@link #MAX_WHAT_IF_COUNT} are in progress. {@code onResult} gets null after a timeout. */
    public boolean assessCut(Risk risk, Consumer<@Nullable CutAssessment> onResult) {
        PlanBuilder builder = findBuilder(risk);
        return whatIfs.size() < MAX_WHAT_IF_COUNT
                && whatIfs.add(new WhatIf(
                        parent,
                        engine.plannedCommits,
                        risk,
                        flow -> builder == null ? null : builder.plan.findEntry(flow),
                        onResult));
    }

    void handleReport(Child child, PlanReport report) {
        try {
            for (WhatIf whatIf : whatIfs) {
                if (whatIf.builder.plan.id == report.getPlan()) {
                    whatIf.applyReport(child.number, report);
                }
            }
        } catch (InvalidClaimException e) {
            parent.trust().quarantine(child.number, e.getKind(), e.getDetail());
        }
    }

    void onSessionEnded(Child child) {
        whatIfs.forEach(whatIf -> whatIf.builder.abandonAttempts(attempt -> attempt.hasDomain(child.number)));
    }

    void advanceWhatIfs(long nowNs) {
        for (WhatIf whatIf : List.copyOf(whatIfs)) {
            if (engine.getUpdateCount() <= parent.getSettings().busyUpdateCount()) {
                whatIf.startAttempts(nowNs);
            }
            if (whatIf.isComplete() || nowNs - whatIf.startNs > WHAT_IF_TIMEOUT_NS) {
                whatIfs.remove(whatIf);
                whatIf.onResult.accept(whatIf.isComplete() ? whatIf.createAssessment() : null);
                whatIf.close();
            } else {
                whatIf.builder.checkTimeouts(nowNs);
                whatIf.builder.advanceAttempts(nowNs);
                whatIf.builder.plan.overlay.sendCommands();
            }
        }
    }
}
