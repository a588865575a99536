package io.bulkhead.controller.parent.contingency;

/** Admits risks to planning, the largest first. */
final class PlanBudget {
    /** The smaller plans of a large network take most of the planning, for cuts whose negotiation is short. */
    static final int DEFAULT_MAX_ENTRY_COUNT = 50_000;

    private final long maxEntryCount;
    private final boolean isDefault;
    private long entryCount;
    private boolean hasBoundaryRisk;
    private boolean hasInteriorRisk;

    /** {@code isDefault} says that the inventory sets no budget. */
    PlanBudget(long maxEntryCount, boolean isDefault) {
        this.maxEntryCount = maxEntryCount;
        this.isDefault = isDefault;
    }

    /**
     * Returns whether the risk fits. The largest interior risk and the largest other one may exceed the default limit. They are
     * separate, since a domain could displace the other with a false risk.
     */
    boolean tryAdmit(RiskRanking.RankedRisk ranked) {
        boolean isInterior = ranked.risk().hasInteriorId();
        boolean isLimited = isDefault && (isInterior ? hasInteriorRisk : hasBoundaryRisk);
        long total = entryCount + ranked.flowCount();
        if (total > maxEntryCount || (isLimited && total > DEFAULT_MAX_ENTRY_COUNT)) {
            return false;
        }
        entryCount = total;
        hasInteriorRisk |= isInterior;
        hasBoundaryRisk |= !isInterior;
        return true;
    }
}
