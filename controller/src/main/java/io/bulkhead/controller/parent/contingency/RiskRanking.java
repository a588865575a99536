package io.bulkhead.controller.parent.contingency;

import com.google.common.primitives.Longs;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.RiskLoads;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.FlowLimits;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.protocol.InteriorRisk;
import io.bulkhead.protocol.InteriorRiskList;
import io.bulkhead.protocol.Risk;
import io.bulkhead.replication.TokenBucket;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** Ranks the risks by the flows that they carry. A link in an SRLG fails with it, and is no risk of its own. */
final class RiskRanking {
    /** A risk is worth a plan if it carries one in this many flows. */
    private static final int FLOWS_PER_AFFECTED_FLOW = 25;

    /** One domain's word decides only this many of the candidates. */
    private static final int MAX_RISKS_PER_DOMAIN = 8;

    // An honest domain sends a list every 2 s while its load changes, and otherwise every 30 s.
    private static final int CHANGE_BURST_COUNT = 32;
    private static final long CHANGE_INTERVAL_NS = 15_000 * Timing.MS;

    private static final Comparator<RankedRisk> LARGEST_FIRST = Comparator.comparingInt(risk -> -risk.flowCount());

    record RankedRisk(Risk risk, int flowCount) {}

    private final ParentContext parent;
    private final Int2ObjectMap<List<InteriorRisk>> interiorRisks = new Int2ObjectLinkedOpenHashMap<>();

    /** The latest lists that have not been applied. */
    private final Int2ObjectMap<List<InteriorRisk>> pendingRisks = new Int2ObjectLinkedOpenHashMap<>();

    /** By domain. Each new list can displace the plans of other domains, which are then built again. */
    private final TokenBucket[] changeLimits;

    RiskRanking(ParentContext parent) {
        this.parent = parent;
        changeLimits = new TokenBucket[parent.topology().getDomainCount()];
        Arrays.setAll(changeLimits, domain -> new TokenBucket(CHANGE_BURST_COUNT, CHANGE_INTERVAL_NS));
    }

    /** Returns the number of flows that the budget of entries is a multiple of. */
    private static int countFlows(ParentContext parent) {
        return parent.flows().countFlows(FlowState.INSTALLED) + parent.flows().countFlows(FlowState.REFUSED);
    }

    static long computeEntryBudget(ParentContext parent) {
        ParentInventory inventory = parent.topology().getInventory();
        int flowCount = countFlows(parent);
        long entriesPerFlow = inventory.hasPlanBudget()
                ? inventory.getPlanBudget()
                : parent.getSettings().planEntriesPerFlow();
        return Math.min(
                flowCount * entriesPerFlow,
                FlowLimits.computeMaxPlanEntryCount(parent.flows().getMaxFlowCount(), flowCount));
    }

    void setInteriorRisks(int domain, InteriorRiskList reported) {
        pendingRisks.put(
                domain,
                reported.getRisksList().stream().limit(MAX_RISKS_PER_DOMAIN).toList());
    }

    private void applyPendingRisks() {
        for (int domain : pendingRisks.keySet().toIntArray()) {
            if (changeLimits[domain].tryAcquire(parent.getTimeNs())) {
                interiorRisks.put(domain, pendingRisks.remove(domain));
            }
        }
    }

    /**
     * Returns the risks that get a plan, the largest first. The parent cannot check an interior risk, so that gets only
     * the budget that the others leave, and that of smaller risks on its own domain's links.
     */
    List<RankedRisk> selectRisks(Predicate<Risk> hasPlan) {
        int minFlowCount =
                Math.max(parent.getSettings().minPlannedFlowCount(), countFlows(parent) / FLOWS_PER_AFFECTED_FLOW);
        int directionCount = parent.children().getAll().stream()
                .mapToInt(child -> child.ingressFlows.size())
                .sum();
        // The lower threshold keeps a plan from coming and going with a few flows.
        List<RankedRisk> candidates = listRisks(minFlowCount - minFlowCount / 4, directionCount);
        candidates.removeIf(ranked -> ranked.flowCount() < minFlowCount && !hasPlan.test(ranked.risk()));
        candidates.sort(Comparator.comparing(ranked -> ranked.risk().hasInteriorId()));
        PlanBudget budget = new PlanBudget(
                computeEntryBudget(parent), !parent.topology().getInventory().hasPlanBudget(), this::isInDomainOfLink);
        candidates.forEach(budget::tryAdmit);
        return budget.admittedRisks.stream().sorted(LARGEST_FIRST).toList();
    }

    private boolean isInDomainOfLink(Risk interior, Risk link) {
        return link.hasBoundaryLink()
                && interior.hasInteriorId()
                && parent.topology().findExit(interior.getDomain(), link.getBoundaryLink()) >= 0;
    }

    /** Returns the risks of at least {@code minFlowCount} flows, the largest first. */
    List<RankedRisk> listRisks(int minFlowCount, int maxCountPerDomain) {
        applyPendingRisks();
        List<RankedRisk> risks = new ArrayList<>();
        RiskLoads loads = parent.routes().getRiskLoads();
        for (int srlg = 0; srlg < loads.getSrlgCount(); srlg++) {
            if (loads.countSrlgPaths(srlg) >= minFlowCount) {
                risks.add(new RankedRisk(Risk.newBuilder().setSharedSrlg(srlg).build(), loads.countSrlgPaths(srlg)));
            }
        }
        int[] domainPathCounts = new int[parent.topology().getDomainCount()];
        for (BoundaryLink link : parent.topology().getInventory().getBoundaryLinksList()) {
            int pathCount = loads.countLinkPaths(link.getNumber());
            domainPathCounts[parent.topology().getFromDomain(2 * link.getNumber())] += pathCount;
            domainPathCounts[parent.topology().getToDomain(2 * link.getNumber())] += pathCount;
            if (link.getSharedSrlgsCount() == 0 && pathCount >= minFlowCount) {
                risks.add(new RankedRisk(
                        Risk.newBuilder().setBoundaryLink(link.getNumber()).build(), pathCount));
            }
        }
        interiorRisks.forEach((domain, reported) -> {
            // A risk counts for at most the flows that cross its domain.
            int remainingCount = maxCountPerDomain;
            long maxFlowCount = domainPathCounts[domain]
                    + (long) parent.children().getChild(domain).ingressFlows.size();
            for (InteriorRisk risk : reported) {
                int flowCount =
                        (int) Longs.min(Integer.toUnsignedLong(risk.getFlowCount()), maxFlowCount, maxCountPerDomain);
                if (flowCount >= minFlowCount && flowCount <= remainingCount) {
                    remainingCount -= flowCount;
                    risks.add(new RankedRisk(
                            Risk.newBuilder()
                                    .setInteriorId(risk.getId())
                                    .setDomain(domain)
                                    .build(),
                            flowCount));
                }
            }
        });
        risks.sort(LARGEST_FIRST);
        return risks;
    }
}
