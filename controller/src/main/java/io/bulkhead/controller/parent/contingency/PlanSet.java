package io.bulkhead.controller.parent.contingency;

import com.google.common.collect.Iterables;
import io.bulkhead.controller.Settings;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.UpdateEngine;
import io.bulkhead.protocol.Risk;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the risks to plan for, and keeps their plans current in the time that real updates leave. */
final class PlanSet implements RouteTable.Listener {
    private static final int MAX_PLAN_COUNT = 64;

    /** A risk is worth a plan if it carries one in this many flows. */
    private static final int FLOWS_PER_AFFECTED_FLOW = 25;

    private static final long SELECTION_INTERVAL_NS = 100 * Timing.MS;

    private static final int MAX_CHANGES_PER_STEP = 1_024;

    /** Each changed flow is looked up in each plan. */
    private static final int MAX_LOOKUPS_PER_STEP = 16_384;

    /** The plan of the largest risk is not paced, since it is worth a short delay of operators' requests. */
    private static final int LARGEST_PLAN_ATTEMPT_COUNT = 16_384;

    /** The next plan opens before the others have started all their entries, since a domain can delay each opening by a deadline. */
    private static final int BUDGET_PER_UNSTARTED_ENTRY = 16;

    /** A message costs far more than a request in it, so only the largest plan is built without this pause between steps. */
    private static final long STEP_INTERVAL_NS = 100 * Timing.MS;

    /** While plans are built, a longer pause would make bursts that delay real work. */
    private static final long BUILDING_STEP_INTERVAL_NS = 25 * Timing.MS;

    private static final int MAX_SCANNED_PER_STEP = 4_096;

    final RiskRanking ranking;

    private final ParentContext parent;
    private final UpdateEngine engine;
    private final EntryIndex index = new EntryIndex();
    private final PlanPacer pacer;

    /** By plan ID, in the order of their creation. */
    private final Long2ObjectLinkedOpenHashMap<PlanBuilder> builders = new Long2ObjectLinkedOpenHashMap<>();

    private final List<Plan> closedPlans = new ArrayList<>();
    private final IntArrayList lostLabels = new IntArrayList();

    /** By domain: the earliest time at which it may again cause work in proportion to the size of a plan. */
    private final long[] nextAttachmentsNs;

    private long selectedNs;
    private long nextStepNs;

    /** The ID of the last largest plan whose negotiations had all ended at some time. */
    private long builtPlanId;

    /** The plan of the largest risk, as of the last selection. */
    private long largestPlanId;

    /** The index of the plan whose changed flows are negotiated first. */
    private int turn;

    PlanSet(ParentContext parent, UpdateEngine engine) {
        this.parent = parent;
        this.engine = engine;
        ranking = new RiskRanking(parent);

        selectedNs = parent.getTimeNs();
        pacer = new PlanPacer(parent, engine.failures);
        nextStepNs = selectedNs;
        nextAttachmentsNs = new long[parent.topology().getDomainCount()];
        Arrays.fill(nextAttachmentsNs, selectedNs);
        parent.routes().addListener(this);
        parent.flows().addChangeListener(flow -> {
            pacer.onFlowChanged(flow, parent.getTimeNs());
            if (!builders.isEmpty()) {
                index.onFlowChanged(flow);
            }
        });
    }

    Collection<PlanBuilder> getBuilders() {
        return builders.values();
    }

    @Nullable
    PlanBuilder findBuilder(long planId) {
        return builders.get(planId);
    }

    List<Plan> listDamagedPlans() {
        return builders.values().stream()
                .map(builder -> builder.plan)
                .filter(plan -> plan.overlay.isDamaged())
                .toList();
    }

    /** Includes the flows at risk that have no live entry in {@code plan}, unless the budget denied them one. */
    Stream<Flow> streamUnplannedFlows(Plan plan) {
        return Stream.of(
                        plan.entries.staleSlots.stream().mapToObj(slot -> plan.entries.getEntry(slot).flow.owner),
                        index.getUnplannedFlows().stream().filter(flow -> plan.findEntry(flow) == null),
                        builders.get(plan.id).unplannableFlows.stream())
                .flatMap(flows -> flows);
    }

    @Override
    public void onPlannedRouteLost(Route route) {
        lostLabels.add(route.label);
    }

    /** Keeps the entries from firing whose flows or routes have changed. */
    void invalidateEntries() {
        index.invalidateChangedFlows();
        if (!lostLabels.isEmpty()) {
            builders.values().forEach(builder -> builder.plan.invalidateRoutes(lostLabels));
            lostLabels.clear();
        }
    }

    void closePlan(Plan plan) {
        Objects.requireNonNull(builders.remove(plan.id)).abandonAttempts(attempt -> true);
        plan.close();
        closedPlans.add(plan);
    }

    /** {@link #invalidateEntries} must have run at the start of the step, when the changed flows were logged. */
    void advancePlans(long nowNs) {
        if (nowNs >= nextStepNs || isBuildingLargestPlan()) {
            nextStepNs = nowNs + (countUnstartedEntries() > 0 ? BUILDING_STEP_INTERVAL_NS : STEP_INTERVAL_NS);
            runStep(nowNs);
        }
        builders.values().forEach(builder -> builder.plan.overlay.sendCommands());
    }

    private boolean isBuildingLargestPlan() {
        PlanBuilder largest = builders.get(largestPlanId);
        if (largest == null || (largest.hasStartedAll() && largest.getAttemptCount() == 0)) {
            builtPlanId = largestPlanId;
        }
        return builtPlanId != largestPlanId;
    }

    private void runStep(long nowNs) {
        if (pacer.mayPlan(nowNs)) {
            attachDomains(nowNs);
            if (removeStaleEntries()) {
                selectRisks(nowNs);
                startAttempts(nowNs);
            } else {
                nextStepNs = nowNs;
            }
        }
        builders.values().forEach(builder -> builder.advanceAttempts(nowNs));
    }

    private void attachDomains(long nowNs) {
        for (Child child : parent.children().getAll()) {
            Session session = child.getSession();
            if (session != null
                    && !builders.isEmpty()
                    && nowNs >= nextAttachmentsNs[child.number]
                    && !builders.get(builders.firstLongKey()).plan.overlay.isAttached(child.number)) {
                nextAttachmentsNs[child.number] =
                        nowNs + 10 * parent.getSettings().deadlineNs();
                builders.values().stream()
                        .filter(builder -> !builder.plan.overlay.isAttached(child.number))
                        .forEach(builder -> builder.plan.attachDomain(child.number, session));
            }
        }
    }

    /** Returns whether none is left. Until then the overlays are wrong. */
    private boolean removeStaleEntries() {
        int budget = MAX_CHANGES_PER_STEP;
        for (PlanBuilder builder : builders.values()) {
            budget -= builder.plan.removeStaleEntries(budget);
        }
        for (Plan plan : closedPlans) {
            budget -= plan.removeStaleEntries(budget);
        }
        closedPlans.removeIf(plan -> plan.entries.getEntryCount() == 0);
        return budget > 0;
    }

    /** Opens one plan at a time, and closes those whose risks have become small. */
    private void selectRisks(long nowNs) {
        if (nowNs - selectedNs < SELECTION_INTERVAL_NS) {
            return;
        }
        selectedNs = nowNs;
        Settings settings = parent.getSettings();
        int flowCount = RiskRanking.countFlows(parent);
        int minFlowCount = Math.max(settings.minPlannedFlowCount(), flowCount / FLOWS_PER_AFFECTED_FLOW);
        Map<Risk, PlanBuilder> unselectedPlans = new LinkedHashMap<>();
        builders.values().forEach(builder -> unselectedPlans.put(builder.plan.overlay.risk, builder));
        long budget = RiskRanking.computeEntryBudget(parent);
        boolean hasBacklog = countUnstartedEntries() > budget / BUDGET_PER_UNSTARTED_ENTRY;
        PlanBudget admitted =
                new PlanBudget(budget, !parent.topology().getInventory().hasPlanBudget());
        Risk largest = null;
        RiskRanking.RankedRisk missing = null;
        // The lower threshold keeps a plan from coming and going with a few flows.
        for (RiskRanking.RankedRisk ranked :
                Iterables.limit(ranking.listCandidates(minFlowCount - minFlowCount / 4), MAX_PLAN_COUNT)) {
            PlanBuilder builder = unselectedPlans.get(ranked.risk());
            if ((builder == null && ranked.flowCount() < minFlowCount) || !admitted.tryAdmit(ranked)) {
                continue;
            }
            largest = largest == null ? ranked.risk() : largest;
            if (builder != null && !builder.plan.needsRebuild(nowNs) && !builder.isOutgrown(ranked.flowCount())) {
                unselectedPlans.remove(ranked.risk());
            } else if (missing == null
                    && (!hasBacklog || Objects.equals(ranked.risk(), largest))
                    && mayOpen(ranked.risk(), nowNs)) {
                missing = ranked;
            }
        }
        unselectedPlans.values().forEach(builder -> closePlan(builder.plan));
        if (missing != null) {
            openPlan(missing);
        }
        for (PlanBuilder builder : builders.values()) {
            if (Objects.equals(builder.plan.overlay.risk, largest)) {
                largestPlanId = builder.plan.id;
            }
        }
    }

    /** A domain that keeps naming new risks gets few plans. */
    private boolean mayOpen(Risk risk, long nowNs) {
        return !risk.hasInteriorId()
                || parent.children().getChild(risk.getDomain()).planLimit.tryAcquire(nowNs);
    }

    private void openPlan(RiskRanking.RankedRisk ranked) {
        Plan plan = new Plan(parent, engine.plannedCommits, index, ranked.risk(), false);
        PlanBuilder builder = new PlanBuilder(parent, engine.plannedCommits, plan, ranked.flowCount(), flow -> null);
        builder.setRoundListener(pacer::onRoundAnswered);
        builders.put(plan.id, builder);
        plan.attachDomains();
    }

    private long countUnstartedEntries() {
        return builders.values().stream()
                .mapToLong(PlanBuilder::countUnstartedEntries)
                .sum();
    }

    private void startAttempts(long nowNs) {
        int maxCount = MAX_LOOKUPS_PER_STEP / Math.max(1, builders.size());
        for (int count = 0; count < maxCount; count++) {
            Flow flow = index.pollUnplannedFlow();
            if (flow == null) {
                break;
            }
            builders.values().forEach(builder -> builder.addFlow(flow));
            nextStepNs = count + 1 < maxCount ? nextStepNs : nowNs;
        }
        boolean hasScanned = false;
        for (PlanBuilder builder : builders.values()) {
            if (builder.plan.id == largestPlanId) {
                builder.populateIfDue(Integer.MAX_VALUE, nowNs);
            } else if (!hasScanned) {
                hasScanned = builder.populateIfDue(MAX_SCANNED_PER_STEP, nowNs);
            }
        }
        if (builders.isEmpty() || !parent.routes().hasRoomForPlans()) {
            return;
        }
        PlanBuilder largest = builders.getOrDefault(largestPlanId, builders.get(builders.firstLongKey()));
        largest.startInitialAttempts(
                Math.min(
                        LARGEST_PLAN_ATTEMPT_COUNT - largest.getAttemptCount(),
                        parent.getSettings().maxStartsPerStep()),
                nowNs);
        // A domain can cause any number of changes, so they have priority for only a part of the allowance.
        int budget = pacer.takeAllowance(engine.getUpdateCount(), nowNs);
        budget -= largest.startChangeAttempts(budget / 2, nowNs);
        if (largest.countUnstartedEntries() > 0) {
            // The other plans yield to it, but do not stop, since a domain can hold up its negotiations.
            budget /= 4;
        }
        budget -= startChangeAttempts(budget / 2, nowNs);
        for (PlanBuilder builder : builders.values()) {
            budget -= builder.startInitialAttempts(budget, nowNs);
        }
        startChangeAttempts(budget, nowNs);
    }

    /** The plans take turns. Returns the number of negotiations. */
    private int startChangeAttempts(int maxCount, long nowNs) {
        List<PlanBuilder> all = List.copyOf(builders.values());
        int count = 0;
        for (int visited = 0; visited < all.size() && count < maxCount; visited++) {
            turn = (turn + 1) % all.size();
            count += all.get(turn).startChangeAttempts(maxCount - count, nowNs);
        }
        return count;
    }
}
