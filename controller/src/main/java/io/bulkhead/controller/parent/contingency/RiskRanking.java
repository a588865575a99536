package io.bulkhead.controller.parent.contingency;

import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.RiskLoads;
import io.bulkhead.model.BoundaryLink;
import io.bulkhead.protocol.InteriorRisk;
import io.bulkhead.protocol.InteriorRiskList;
import io.bulkhead.protocol.Risk;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Ranks the risks by the flows that they carry. A link in an SRLG fails with it, and is no risk of its own. */
final class RiskRanking {
    /** One domain's word decides only this many of the candidates. */
    static final int MAX_RISKS_PER_DOMAIN = 8;

    record RankedRisk(Risk risk, int flowCount) {}

    private final ParentContext parent;
    private final Int2ObjectMap<List<InteriorRisk>> interiorRisks = new Int2ObjectLinkedOpenHashMap<>();

    RiskRanking(ParentContext parent) {
        this.parent = parent;
    }

    void setInteriorRisks(int domain, InteriorRiskList reported) {
        interiorRisks.put(
                domain,
                reported.getRisksList().stream().limit(MAX_RISKS_PER_DOMAIN).toList());
    }

    /** Returns the risks of at least {@code minFlowCount} flows, the largest first. */
    List<RankedRisk> listRisks(int minFlowCount) {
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
            // A domain cannot take the budget by claiming more flows than cross it.
            long maxFlowCount = domainPathCounts[domain]
                    + (long) parent.children().getChild(domain).ingressFlows.size();
            for (InteriorRisk risk : reported) {
                int flowCount = (int) Math.min(Integer.toUnsignedLong(risk.getFlowCount()), maxFlowCount);
                if (flowCount >= minFlowCount) {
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
