package io.bulkhead.controller.domain.plan;

import com.google.common.collect.Lists;
import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.controller.domain.ingress.IngressTable;
import io.bulkhead.controller.domain.ingress.IngressUpdater;
import io.bulkhead.controller.domain.ingress.PathResources;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.LegTable;
import io.bulkhead.controller.domain.transit.HopTable;
import io.bulkhead.protocol.CostCorrection;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.PlanCommand;
import io.bulkhead.protocol.PlannedEntry;
import io.bulkhead.protocol.PlannedIngress;
import io.bulkhead.protocol.PlannedPath;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.allocation.ReserveRow;
import io.bulkhead.routing.Credits;
import io.bulkhead.routing.Leg;
import io.bulkhead.routing.LegOffer;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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

    private static final LegAnswer INCONCLUSIVE = LegAnswer.newBuilder()
            .setCorrection(CostCorrection.newBuilder().setInconclusive(true))
            .build();

    public final RiskCatalog risks;
    public final PlanActivator activator;

    private final DomainContext context;
    private final HopTable hops;
    private final IngressTable flows;

    private final Long2ObjectMap<PlanPart> plans = new Long2ObjectLinkedOpenHashMap<>();

    /** The plans whose part has just failed, until the parent has decided about them. */
    private final Set<PlanPart> expectedPlans = new LinkedHashSet<>();

    private final Long2ObjectMap<PlanHold> holds = new Long2ObjectOpenHashMap<>();

    /** The plans with new entries, which may have displaced others. */
    private final Set<PlanPart> grownPlans = new LinkedHashSet<>();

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

    /** Replaces the hold under the request's key, in the overlay of its plan. */
    public LegAnswer reserve(ReserveRow row) {
        releaseHold(row.flowKey());
        PlanPart plan = plans.get(row.template().getPlan());
        if (plan == null) {
            return INCONCLUSIVE;
        }
        Credits credits = plan.getLedger().findCredits(row);
        LegOffer offer = plan.getLedger().findOffer(row, credits);
        if (!plan.isWhatIf && !offer.legs().stream().allMatch(context.admission::hasRoomForPlans)) {
            return INCONCLUSIVE;
        }
        if (!offer.legs().isEmpty() && !row.template().getDryRun()) {
            PlanHold hold = new PlanHold(plan, row, offer, credits);
            hold.installedLegs =
                    plan.isWhatIf ? List.of() : List.copyOf(Lists.transform(hold.legs, context.legs::acquire));
            holds.put(hold.key, hold);
            plan.getLedger().addHold(hold);
        }
        return offer.answer();
    }

    /** Ignores a key that no plan has. */
    public void releaseHold(long key) {
        PlanHold hold = holds.remove(key);
        if (hold != null) {
            hold.plan.getLedger().removeHold(hold);
            hold.installedLegs.forEach(context.legs::release);
        }
    }

    private void revokeHold(PlanHold hold) {
        releaseHold(hold.key);
        hold.plan.getReport().addLostHolds(hold.key);
        hasUrgentReport = true;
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
            plan.getLedger().chargeRealLeg(command.getLegIds(index), command.getLegChangesKbps(index));
        }
        command.getEntriesList().forEach(this::addEntry);
        if (!command.getGoSlots().isEmpty()) {
            activator.commitSlots(BitSet.valueOf(command.getGoSlots().asReadOnlyByteBuffer()));
        }
        if (command.getIsDismissed() || command.getCloses()) {
            expectedPlans.remove(plan);
        }
        if (command.getCloses()) {
            closePlan(plan);
        }
    }

    /** Follows the requests of the same Commands, whose holds precede the less urgent entries. */
    public void applyActivation(PlanCommand command, long nowNs) {
        PlanPart plan = plans.get(command.getPlan());
        if (plan != null && command.hasActivate()) {
            expectActivation(plan, nowNs);
            activator.activatePlan(plan, command.getActivate(), ready -> {
                plan.getReport().setReady(ready);
                hasUrgentReport = true;
            });
        }
    }

    private void addEntry(PlannedEntry entry) {
        PlanHold hold = holds.get(entry.getHoldKey());
        if (hold == null) {
            return;
        }
        List<HopTable.@Nullable InstalledHop> entryHops = new ArrayList<>(2);
        for (int index = 0; index < Math.min(entry.getRouteLabelsCount(), entry.getEntryPortsCount()); index++) {
            entryHops.add(hops.findHop(entry.getRouteLabels(index), entry.getEntryPorts(index)));
        }
        List<PlanHold.@Nullable Start> starts = new ArrayList<>(1);
        entry.getIngressesList().forEach(ingress -> starts.add(resolveStart(hold, ingress)));
        if (entryHops.contains(null) || starts.contains(null)) {
            revokeHold(hold);
            return;
        }
        hold.slot = entry.getSlot();
        hold.hops = List.copyOf(entryHops);
        hold.starts = List.copyOf(starts);
        hold.plan.getLedger().confirmHold(hold);
        grownPlans.add(hold.plan);
    }

    private PlanHold.@Nullable Start resolveStart(PlanHold hold, PlannedIngress ingress) {
        IngressFlow flow = flows.findFlow(ingress.getFlowKey());
        List<LegTable.InstalledLeg> legs = new ArrayList<>(ingress.getPathsCount());
        for (PlannedPath path : ingress.getPathsList()) {
            for (LegTable.InstalledLeg installed : hold.installedLegs) {
                if (flow != null
                        && installed.leg.getId() == path.getFirstLegId()
                        && IngressUpdater.isFirstLeg(flow, installed.leg, path.getRouteLabel())) {
                    context.legs.logLeg(installed);
                    legs.add(installed);
                    break;
                }
            }
        }
        boolean isValid = legs.size() == ingress.getPathsCount() && legs.size() <= (ingress.getKeepsSurvivor() ? 1 : 2);
        return flow != null && isValid ? new PlanHold.Start(ingress, flow, List.copyOf(legs)) : null;
    }

    private void closePlan(PlanPart plan) {
        plans.remove(plan.id);
        grownPlans.remove(plan);
        activator.endActivation(plan);
        plan.close();
        for (PlanHold hold : plan.listHolds()) {
            holds.remove(hold.key);
            hold.installedLegs.forEach(context.legs::release);
        }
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
        if (!expectedPlans.isEmpty() && !isActivationRecent(nowNs)) {
            expectedPlans.clear();
        }
        return !expectedPlans.isEmpty();
    }

    /** Ends the holds that have become unusable or were displaced, and tells the parent which risks are worth a plan. */
    public void reviewPlans(long nowNs) {
        if (nowNs - reviewedNs >= REVIEW_INTERVAL_NS) {
            reviewedNs = nowNs;
            risks.rankRisks(nowNs);
            if (isNetworkChanged || context.admission.hasShortage()) {
                // A faulty link is a last resort, and the change may have brought another.
                BitSet faultyLinks = isNetworkChanged ? context.interior.copyFaultyLinks() : new BitSet();
                isNetworkChanged = false;
                for (PlanPart plan : plans.values()) {
                    plan.reportCosts();
                    plan.listHolds().stream()
                            .filter(hold -> !plan.isWhatIf && !isUsable(hold, faultyLinks))
                            .forEach(this::revokeHold);
                }
            }
            grownPlans.addAll(plans.values());
        }
        if (!grownPlans.isEmpty()) {
            grownPlans.forEach(plan -> plan.findDisplacedEntries().forEach(this::revokeHold));
            grownPlans.clear();
        }
    }

    private boolean isUsable(PlanHold hold, BitSet faultyLinks) {
        return hold.legs.stream().allMatch(this::isUsable)
                && (faultyLinks.isEmpty()
                        || Arrays.stream(hold.getLinks()).noneMatch(link -> faultyLinks.get(link >> 1)));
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
