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

/** Ranks the risks by the flows that they carry. A link in an SRLG fails with it, and is no risk of its own. */
final class RiskRanking {
    /** One domain's word decides only this many of the candidates. */
    static final int MAX_RISKS_PER_DOMAIN = 8;

    // An honest domain sends a list every 2 s while its load changes, and otherwise every 30 s.
    private static final int CHANGE_BURST_COUNT = 32;
    private static final long CHANGE_INTERVAL_NS = 15_000 * Timing.MS;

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
    static int countFlows(ParentContext parent) {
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

    /** As {@link #listRisks}. The interior risks of one domain get at most one entry for each direction of a flow. */
    List<RankedRisk> listCandidates(int minFlowCount) {
        return listRisks(
                minFlowCount,
                parent.children().getAll().stream()
                        .mapToInt(child -> child.ingressFlows.size())
                        .sum());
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
        risks.sort(Comparator.comparingInt(risk -> -risk.flowCount()));
        return risks;
    }
}
