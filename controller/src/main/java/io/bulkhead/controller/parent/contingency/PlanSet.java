package io.bulkhead.controller.parent.contingency;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.UpdateEngine;
import io.bulkhead.protocol.Risk;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Has a plan for each selected risk, and tells the plans what has changed. */
final class PlanSet implements RouteTable.Listener {
    /** A message costs far more than a request in it, so only the largest plan is built without this pause between steps. */
    private static final long STEP_INTERVAL_NS = 50 * Timing.MS;

    /** The negotiations of all plans at a time, so their rate falls with the load. A failure waits behind them in every queue. */
    private static final int MAX_RUNNING_COUNT = 250;

    /** For each negotiation: the flows that a step may look up in a plan, and the entries of closed plans that it may remove. */
    private static final int LOOKUPS_PER_START = 64;

    private static final int REMOVALS_PER_START = 4;

    /** While real work is waiting, plans get one part in this many. A domain can cause that, so it is not 0. */
    private static final int BUSY_DIVISOR = 10;

    /** The first negotiations of the largest plan are not paced, since it is worth a short delay of operators' requests. */
    private static final int MAX_UNPACED_COUNT = 16_384;

    /** A bulk load or a storm changes flows more often than this. */
    private static final long BULK_CHANGE_INTERVAL_NS = 200_000;

    /** If most domains acknowledge later than this, their machines are saturated. Dormant hops alone wait 120 ms for their batch. */
    private static final long MAX_LAG_NS = 250 * Timing.MS;

    /** The flows that an activation leaves, and the retries after them, may need the controller for this much longer. */
    private static final int REPAIR_DEADLINE_COUNT = 3;

    final RiskRanking ranking;
    private final ParentContext parent;
    private final UpdateEngine engine;

    /** By plan ID, in the order of their creation. */
    private final Long2ObjectLinkedOpenHashMap<Plan> plans = new Long2ObjectLinkedOpenHashMap<>();

    private final ArrayDeque<Plan> closedPlans = new ArrayDeque<>();
    private final ObjectLinkedOpenHashSet<Flow> changedFlows = new ObjectLinkedOpenHashSet<>();
    private final Set<Route> lostRoutes = new ObjectLinkedOpenHashSet<>();
    private final Exclusions exclusions;
    private final int[] reportedCounts;

    /** By domain: the earliest time at which it may again cause work in proportion to the size of a plan. */
    private final long[] nextAttachmentsNs;

    private @Nullable Plan largestPlan;

    /** The negotiations that the largest plan may still start without pacing. */
    private int unpacedCount;

    private int largestFlowCount;

    /** Each change of a flow adds to a backlog that drains in real time. */
    private long backlogEndNs;

    private long selectedNs;
    private long nextStepNs;

    PlanSet(ParentContext parent, UpdateEngine engine) {
        this.parent = parent;
        this.engine = engine;
        exclusions = new Exclusions(parent);
        ranking = new RiskRanking(parent);
        selectedNs = parent.getTimeNs();
        nextStepNs = selectedNs;
        backlogEndNs = selectedNs;
        reportedCounts = new int[parent.topology().getDomainCount()];
        nextAttachmentsNs = new long[reportedCounts.length];
        Arrays.fill(nextAttachmentsNs, selectedNs);
        parent.routes().addListener(this);
        parent.flows().addChangeListener(flow -> {
            long nowNs = parent.getTimeNs();
            backlogEndNs =
                    Math.min(Math.max(backlogEndNs, nowNs) + BULK_CHANGE_INTERVAL_NS, nowNs + 4 * STEP_INTERVAL_NS);
            if (!plans.isEmpty()) {
                changedFlows.add(flow.owner);
            }
        });
    }

    Collection<Plan> getPlans() {
        return plans.values();
    }

    @Nullable
    Plan findPlan(long planId) {
        return plans.get(planId);
    }

    @Nullable
    Plan findPlan(Risk risk) {
        return getPlans().stream()
                .filter(plan -> plan.overlay.risk.equals(risk))
                .findAny()
                .orElse(null);
    }

    @Override
    public void onPlannedRouteLost(Route route) {
        lostRoutes.add(route);
    }

    /** Returns whether {@code plan} has a result for each present flow that its risk would move. */
    boolean isCurrent(Plan plan) {
        reviewRoutes();
        return changedFlows.isEmpty()
                && plan.demands.isComplete()
                && plan.getEntries().stream()
                        .allMatch(entry ->
                                entry.isPlannable || entry.flow.getSpec().getPinned());
    }

    /** Must precede the admission of {@code plan}, and the step that sends its Activate. */
    void refreshPlan(Plan plan, long nowNs) {
        changedFlows.forEach(plan::reviewFlow);
        reviewRoutes();
        plan.demands.requestMissingHolds(nowNs);
    }

    private void reviewRoutes() {
        if (!lostRoutes.isEmpty()) {
            Set<Route> routes = new ObjectLinkedOpenHashSet<>(lostRoutes);
            lostRoutes.clear();
            getPlans().forEach(plan -> plan.onRoutesLost(routes));
        }
        if (exclusions.refresh()) {
            getPlans().forEach(plan -> plan.demands.restartEntries(exclusions::isViolatedBy, Entry.ANY_DOMAIN));
        }
    }

    void closePlan(Plan plan) {
        plans.remove(plan.id);
        plan.close();
        closedPlans.add(plan);
    }

    void advancePlans(long nowNs) {
        boolean isBulk = backlogEndNs > nowNs + STEP_INTERVAL_NS;
        boolean isBusy = isBulk
                || engine.failures.hasRecentFailure(
                        nowNs - REPAIR_DEADLINE_COUNT * parent.getSettings().deadlineNs())
                || engine.getUpdateCount() > parent.getSettings().busyUpdateCount()
                || parent.deadlines().getMedianLagNs() > MAX_LAG_NS;
        if (nowNs >= nextStepNs) {
            nextStepNs = nowNs + STEP_INTERVAL_NS;
            int maxStartCount = MAX_RUNNING_COUNT / (isBusy ? BUSY_DIVISOR : 1);
            attachDomains(nowNs);
            reviewRoutes();
            reviewFlows(LOOKUPS_PER_START * maxStartCount);
            if (!closedPlans.isEmpty() && closedPlans.element().removeEntries(REMOVALS_PER_START * maxStartCount)) {
                closedPlans.remove();
            }
            if (!isBulk || nowNs - selectedNs > 5 * parent.getSettings().deadlineNs()) {
                selectedNs = nowNs;
                selectRisks(nowNs);
            }
            startDemands(maxStartCount, nowNs);
        } else if (!isBusy) {
            buildLargestPlan(nowNs);
        }
        getPlans().forEach(plan -> plan.overlay.sendCommands());
    }

    private void attachDomains(long nowNs) {
        for (Child child : parent.children().getAll()) {
            if (child.getSession() != null
                    && !plans.isEmpty()
                    && nowNs >= nextAttachmentsNs[child.number]
                    && !plans.get(plans.firstLongKey()).overlay.isAttached(child.number)) {
                nextAttachmentsNs[child.number] =
                        nowNs + 10 * parent.getSettings().deadlineNs();
                getPlans().stream()
                        .filter(plan -> !plan.overlay.isAttached(child.number))
                        .forEach(plan -> plan.attachDomain(child));
            }
        }
    }

    private void reviewFlows(int maxLookupCount) {
        for (int count = Math.min(changedFlows.size(), maxLookupCount / Math.max(1, plans.size()));
                count > 0;
                count--) {
            Flow flow = changedFlows.removeFirst();
            getPlans().forEach(plan -> plan.reviewFlow(flow));
            // An entry needs the flow's record in the log, and no notice follows that.
            if (!flow.isLogged()) {
                changedFlows.add(flow);
            }
        }
    }

    /** Closes the plans whose risks have become small, and opens one plan when the others have nearly been built. */
    private void selectRisks(long nowNs) {
        Map<Risk, Plan> unselectedPlans = new LinkedHashMap<>();
        getPlans().forEach(plan -> unselectedPlans.put(plan.overlay.risk, plan));
        List<RiskRanking.RankedRisk> selected = ranking.selectRisks(unselectedPlans::containsKey);
        selected.forEach(ranked -> unselectedPlans.remove(ranked.risk()));
        unselectedPlans.values().forEach(this::closePlan);
        // A domain can delay the population of each plan by a deadline, so several may wait for that.
        long backlog = getPlans().stream()
                .mapToLong(plan -> plan.demands.getQueuedCount() + (plan.isPopulated() ? 0 : MAX_RUNNING_COUNT))
                .sum();
        for (RiskRanking.RankedRisk ranked :
                backlog > 8 * MAX_RUNNING_COUNT ? selected.stream().limit(1).toList() : selected) {
            Risk risk = ranked.risk();
            // A domain that keeps naming new risks gets few plans.
            if (findPlan(risk) == null
                    && (!risk.hasInteriorId()
                            || parent.children()
                                    .getChild(risk.getDomain())
                                    .planLimit
                                    .tryAcquire(nowNs))) {
                Plan plan = new Plan(parent, engine.plannedCommits, risk, exclusions, reportedCounts);
                plans.put(plan.id, plan);
                break;
            }
        }
        Plan largest = selected.isEmpty() ? null : findPlan(selected.get(0).risk());
        int flowCount = largest == null ? 0 : selected.get(0).flowCount();
        largestFlowCount = largest == largestPlan ? largestFlowCount : 0;
        unpacedCount = (largest == largestPlan ? unpacedCount : 0) + 2 * Math.max(0, flowCount - largestFlowCount);
        largestFlowCount = Math.max(largestFlowCount, flowCount);
        largestPlan = largest;
    }

    /** The plans with the fewest queued entries come first, so one that is being built does not delay the changes of the others. */
    private void startDemands(int maxCount, long nowNs) {
        getPlans().stream()
                .filter(plan -> !plan.isPopulated())
                .limit(2)
                .forEach(plan -> plan.populate(LOOKUPS_PER_START * maxCount / 2, nowNs));
        int runningCount = getPlans().stream()
                .mapToInt(plan -> plan.demands.getRunningCount())
                .sum();
        int remainingCount = parent.routes().hasRoomForPlans()
                ? Math.max(maxCount - runningCount, MAX_RUNNING_COUNT / BUSY_DIVISOR)
                : 0;
        for (Plan plan : getPlans().stream()
                .sorted(Comparator.comparingInt(candidate -> candidate.demands.getQueuedCount()))
                .toList()) {
            remainingCount -= plan.demands.advanceDemands(remainingCount, nowNs);
        }
    }

    private void buildLargestPlan(long nowNs) {
        Plan plan = largestPlan;
        if (plan != null
                && unpacedCount > 0
                && plans.containsKey(plan.id)
                && parent.routes().hasRoomForPlans()
                && (!plan.isPopulated()
                        || plan.demands.getQueuedCount() + plan.demands.getRunningCount() > MAX_RUNNING_COUNT
                        || changedFlows.size() > MAX_RUNNING_COUNT)) {
            reviewFlows(LOOKUPS_PER_START * MAX_RUNNING_COUNT);
            plan.populate(LOOKUPS_PER_START * MAX_RUNNING_COUNT, nowNs);
            int maxStartCount = Math.min(
                    parent.getSettings().maxStartsPerStep(), MAX_UNPACED_COUNT - plan.demands.getRunningCount());
            unpacedCount -=
                    plan.demands.advanceDemands(changedFlows.size() > MAX_RUNNING_COUNT ? 0 : maxStartCount, nowNs);
        }
    }
}
