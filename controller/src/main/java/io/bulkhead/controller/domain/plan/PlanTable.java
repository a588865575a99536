package io.bulkhead.controller.domain.plan;

import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.controller.domain.ingress.IngressTable;
import io.bulkhead.controller.domain.ingress.IngressUpdater;
import io.bulkhead.controller.domain.ingress.PathResources;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.LegTable;
import io.bulkhead.controller.domain.transit.HopTable;
import io.bulkhead.protocol.PlanCommand;
import io.bulkhead.protocol.PlannedIngress;
import io.bulkhead.protocol.PlannedPath;
import io.bulkhead.protocol.Report;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The contingency plans of the present session. Nothing in it is logged but the legs: the parent sends the rest again. */
public final class PlanTable {
    /** For the parent to activate a plan, before the flows inside this domain are repaired without it. */
    static final long ACTIVATION_TIMEOUT_NS = 400_000_000;

    /** A neighbour can take a port down at will, so failures start at most one such timeout in this time. */
    private static final long MIN_TIMEOUT_INTERVAL_NS = 5 * ACTIVATION_TIMEOUT_NS;

    /** The switches report the links of one cut within this time. */
    private static final long COALESCING_TIME_NS = 8_000_000;

    private static final long REVIEW_INTERVAL_NS = 500_000_000;

    public final RiskCatalog risks;
    public final PlanActivator activator;

    private final DomainContext context;
    private final HopTable hops;
    private final IngressTable flows;

    private final Long2ObjectMap<PlanPart> plans = new Long2ObjectLinkedOpenHashMap<>();

    /** The plans whose part has just failed, until the parent has decided about them. */
    private final Set<PlanPart> expectedPlans = new LinkedHashSet<>();

    /** The links that were impaired at the last review. A leg that was planned on one since then is a last resort. */
    private BitSet reviewedImpairedLinks = new BitSet();

    private long expectedUntilNs;
    private long nextTimeoutStartNs;
    private long reviewedNs;
    private boolean isNetworkChanged;
    private boolean hasUrgentReport;

    public PlanTable(
            DomainContext context,
            HopTable hops,
            IngressTable flows,
            PathResources resources,
            PlanActivator activator) {
        this.context = context;
        this.hops = hops;
        this.flows = flows;
        this.activator = activator;
        risks = new RiskCatalog(context, hops, resources);
        reviewedNs = context.environment.getTimeNs();
        nextTimeoutStartNs = reviewedNs;
        expectedUntilNs = reviewedNs;
        context.legs.setInstallListener(leg -> plans.values().forEach(plan -> plan.reportIfBroken(leg)));
    }

    public @Nullable PlanPart findPlan(long id) {
        return plans.get(id);
    }

    public void applyCommand(PlanCommand command, long nowNs) {
        if (command.hasRisk() && !plans.containsKey(command.getPlan())) {
            plans.put(command.getPlan(), new PlanPart(context, command, risks.findSelection(command.getRisk())));
            hasUrgentReport = true;
        }
        PlanPart plan = plans.get(command.getPlan());
        if (plan == null) {
            return;
        }
        for (int index = 0; index < Math.min(command.getLegIdsCount(), command.getLegChangesKbpsCount()); index++) {
            plan.chargeLeg(command.getLegIds(index), command.getLegChangesKbps(index));
        }
        for (int index = 0; index < command.getRemovedSlotsCount(); index++) {
            releaseEntry(plan.entries.remove(command.getRemovedSlots(index)));
        }
        command.getIngressesList().forEach(ingress -> addEntry(plan, ingress));
        if (command.hasActivate()) {
            expectActivation(plan, nowNs);
            activator.activatePlan(plan, command.getActivate(), ready -> {
                plan.getReport().setReady(ready);
                hasUrgentReport = true;
            });
        }
        if (command.getGoSlotsCount() > 0) {
            activator.commitSlots(command);
        }
        if (command.getIsDismissed() || command.getCloses()) {
            expectedPlans.remove(plan);
        }
        if (command.getCloses()) {
            closePlan(plan);
        }
    }

    private void addEntry(PlanPart plan, PlannedIngress ingress) {
        IngressFlow flow = flows.findFlow(ingress.getFlowKey());
        List<LegTable.InstalledLeg> legs = new ArrayList<>(ingress.getPathsCount());
        for (PlannedPath path : ingress.getPathsList()) {
            Leg leg = context.holds.findLeg(path.getFirstLegId());
            if (flow != null && leg != null && IngressUpdater.isFirstLeg(flow, leg, path.getRouteLabel())) {
                legs.add(context.legs.acquire(leg));
            }
        }
        if (flow == null
                || legs.size() < ingress.getPathsCount()
                || legs.size() > (ingress.getKeepsSurvivor() ? 1 : 2)) {
            legs.forEach(context.legs::release);
            plan.getReport().addInvalidSlots(ingress.getSlot());
            return;
        }
        legs.forEach(context.legs::logLeg);
        releaseEntry(plan.entries.put(ingress.getSlot(), new PlanPart.Entry(ingress, flow, List.copyOf(legs))));
    }

    private void releaseEntry(PlanPart.@Nullable Entry entry) {
        if (entry != null) {
            entry.legs().forEach(context.legs::release);
        }
    }

    private void closePlan(PlanPart plan) {
        plans.remove(plan.id);
        activator.endActivation(plan);
        plan.entries.values().forEach(this::releaseEntry);
    }

    public void closeAllPlans() {
        for (PlanPart plan : List.copyOf(plans.values())) {
            expectedPlans.remove(plan);
            closePlan(plan);
        }
    }

    /** Returns whether the change has damaged a plan whose activation is expected. */
    public boolean onNetworkChanged(long nowNs) {
        isNetworkChanged = true;
        reviewedNs = nowNs;
        boolean isDamaged = false;
        for (PlanPart plan : plans.values()) {
            if (!plan.onNetworkChanged()) {
                continue;
            }
            expectedPlans.add(plan);
            if (nowNs - nextTimeoutStartNs >= 0) {
                nextTimeoutStartNs = nowNs + MIN_TIMEOUT_INTERVAL_NS;
                expectActivation(plan, nowNs);
            }
            isDamaged = true;
        }
        return isDamaged && isActivationExpected(nowNs);
    }

    private void expectActivation(PlanPart plan, long nowNs) {
        expectedPlans.add(plan);
        expectedUntilNs = nowNs + ACTIVATION_TIMEOUT_NS;
    }

    public boolean isActivationRecent(long nowNs) {
        return nowNs - expectedUntilNs < 0;
    }

    /** Returns whether part of a risk has just failed. The report of the rest must not wait until that part is handled. */
    public boolean isAwaitingPortReports(long nowNs) {
        return nowNs - (nextTimeoutStartNs - MIN_TIMEOUT_INTERVAL_NS) < COALESCING_TIME_NS
                && !expectedPlans.isEmpty()
                && expectedPlans.stream().noneMatch(PlanPart::isFailed);
    }

    /** Returns whether an activation is likely or in progress. It needs the CPU time and the switches, so other work waits. */
    public boolean isActivationExpected(long nowNs) {
        if (!isActivationRecent(nowNs)) {
            expectedPlans.clear();
        }
        return !expectedPlans.isEmpty();
    }

    /** Tells the parent what has overtaken its plans, and which risks are worth one. */
    public void reviewPlans(long nowNs) {
        if (nowNs - reviewedNs < REVIEW_INTERVAL_NS) {
            return;
        }
        reviewedNs = nowNs;
        risks.rankRisks(nowNs);
        if (isNetworkChanged || context.admission.hasShortage()) {
            isNetworkChanged = false;
            BitSet newlyImpairedLinks = context.interior.copyFaultyLinks();
            newlyImpairedLinks.andNot(reviewedImpairedLinks);
            reviewedImpairedLinks = context.interior.copyFaultyLinks();
            Predicate<Leg> isValid = leg -> isUsable(leg)
                    && (newlyImpairedLinks.isEmpty()
                            || Arrays.stream(leg.getLinks()).noneMatch(link -> newlyImpairedLinks.get(link >> 1)));
            hops.reportUnusableDormantHops(isValid);
            for (PlanPart plan : plans.values()) {
                plan.reportCosts();
                plan.entries.forEach((slot, entry) -> {
                    if (!entry.legs().stream().allMatch(installed -> isValid.test(installed.leg))) {
                        plan.getReport().addInvalidSlots(slot);
                    }
                });
            }
        }
        plans.values().forEach(PlanPart::reportOvercommitment);
    }

    /** Real flows come first on a switch that is running out of entries. */
    private boolean isUsable(Leg leg) {
        return context.interior.router.isUsable(leg)
                && !context.interior.isBroken(leg)
                && context.admission.hasRoomForPlans(leg);
    }

    /** Returns whether the parent waits for something that {@link #addReports} adds. The rest goes with the next report. */
    public boolean hasUrgentReport() {
        return hasUrgentReport;
    }

    public void addReports(Report.Builder report, boolean isHello) {
        hasUrgentReport = false;
        risks.addRisks(report, isHello);
        for (PlanPart plan : plans.values()) {
            plan.drainReport(report);
        }
    }
}
