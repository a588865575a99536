package io.bulkhead.controller.parent.contingency;

import com.google.common.collect.Lists;
import io.bulkhead.controller.parent.contingency.RiskRanking.RankedRisk;
import io.bulkhead.protocol.Risk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;

/** Admits risks to planning, until their entries reach the budget. */
final class PlanBudget {
    /** The smaller plans of a large network take most of the planning, for cuts whose negotiation is short. */
    static final int DEFAULT_MAX_ENTRY_COUNT = 50_000;

    private static final int MAX_PLAN_COUNT = 64;

    final List<RankedRisk> admittedRisks = new ArrayList<>();
    private final long maxEntryCount;
    private final boolean isDefault;
    private final BiPredicate<Risk, Risk> mayReplace;
    private long entryCount;

    /**
     * @param isDefault the inventory sets no budget
     * @param mayReplace whether its first risk may take the budget of its second, if that is smaller
     */
    PlanBudget(long maxEntryCount, boolean isDefault, BiPredicate<Risk, Risk> mayReplace) {
        this.maxEntryCount = maxEntryCount;
        this.isDefault = isDefault;
        this.mayReplace = mayReplace;
    }

    /**
     * Returns whether the risk fits. The first interior risk and the first other one may exceed the default limit. They are
     * separate, since a domain could displace the other with a false risk.
     */
    boolean tryAdmit(RankedRisk ranked) {
        boolean isLimited = isDefault
                && admittedRisks.stream()
                        .anyMatch(other ->
                                other.risk().hasInteriorId() == ranked.risk().hasInteriorId());
        long limit = isLimited ? Math.min(maxEntryCount, DEFAULT_MAX_ENTRY_COUNT) : maxEntryCount;
        long total = entryCount + ranked.flowCount();
        List<RankedRisk> replaced = new ArrayList<>();
        for (RankedRisk other : Lists.reverse(admittedRisks)) {
            if (total > limit
                    && other.flowCount() < ranked.flowCount()
                    && mayReplace.test(ranked.risk(), other.risk())) {
                replaced.add(other);
                total -= other.flowCount();
            }
        }
        if (total > limit || admittedRisks.size() - replaced.size() >= MAX_PLAN_COUNT) {
            return false;
        }
        admittedRisks.removeAll(replaced);
        admittedRisks.add(ranked);
        entryCount = total;
        return true;
    }
}
