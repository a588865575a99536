package io.bulkhead.controller.parent.allocation;

import io.bulkhead.allocation.Shortage;
import io.bulkhead.controller.parent.child.NetworkChanges;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.replication.TokenBucket;
import io.bulkhead.routing.ShortageWatch;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Finds what may have lifted a refusal. A cause is a domain or a boundary link, as an element of {@link NetworkChanges}.
 * Each is charged for the searches that it causes in vain.
 */
final class ReliefCauses {
    static final int NONE = -1;

    /** The refusal has expired, or the policy has changed. */
    static final int OBSOLETE = -2;

    /** A recheck costs one token, and a negotiation that fails this many. */
    static final int NEGOTIATION_COST = 8;

    /** For one element: 512 failed negotiations at once, and then 500 a second. Its other retries take turns. */
    private static final int BURST_COUNT = 512 * NEGOTIATION_COST;

    private static final long INTERVAL_NS = 2 * Timing.MS / NEGOTIATION_COST;

    /** An excluded domain carries only its own flows, and its failed searches count this many times. */
    private static final int EXCLUDED_FAILURE_WEIGHT = 16;

    private final ParentContext parent;
    private final NetworkChanges changes;
    private final TokenBucket[] budgets;

    ReliefCauses(ParentContext parent) {
        this.parent = parent;
        changes = parent.changes();
        budgets = new TokenBucket[changes.getElementCount()];
        Arrays.setAll(budgets, element -> new TokenBucket(BURST_COUNT, INTERVAL_NS));
    }

    boolean hasBudget(int cause, long nowNs) {
        return cause < 0 || budgets[cause].hasTokens(NEGOTIATION_COST * getWeight(cause), nowNs);
    }

    /** Charges a recheck and the negotiation that may follow it. */
    void chargeRetry(int cause, long nowNs) {
        if (cause >= 0) {
            budgets[cause].chargeTokens(NEGOTIATION_COST * getWeight(cause), nowNs);
        }
    }

    /** No negotiation has followed, or one that was successful. */
    void refundNegotiation(int cause) {
        if (cause >= 0) {
            budgets[cause].addTokens((NEGOTIATION_COST - 1) * getWeight(cause));
        }
    }

    private long getWeight(int cause) {
        return parent.trust().getExcludedDomains().get(cause) ? EXCLUDED_FAILURE_WEIGHT : 1;
    }

    boolean isTopologyNewer(long seenVersion) {
        return changes.getTopologyVersion() > seenVersion;
    }

    /**
     * Returns an element that satisfies {@code filter}, {@link #NONE} or {@link #OBSOLETE}. It reads every condition, which keeps them
     * subscribed.
     */
    int findCause(Shortage shortage, long seenVersion, int bandwidthKbps, long[] availableKbps, IntPredicate filter) {
        if (changes.getPolicyVersion() > seenVersion) {
            return OBSOLETE;
        }
        int cause = shortage.findRelievedDomain(
                (domain, id) -> parent.children().isConditionTrue(domain, id) || !filter.test(domain));
        if (cause == NONE) {
            cause = changes.findChangedElement(seenVersion, filter);
        }
        if (cause == NONE) {
            int bandwidthClass = ShortageWatch.getBandwidthClass(Integer.toUnsignedLong(bandwidthKbps));
            cause = shortage.findUnwatchedDomain(
                    domain -> changes.isUnblocked(domain, bandwidthClass, seenVersion) && filter.test(domain));
        }
        if (cause != NONE) {
            return cause;
        }
        int link = shortage.findRelievedLink(
                availableKbps, candidate -> filter.test(changes.getLinkElement(candidate >> 1)));
        return link < 0 ? NONE : changes.getLinkElement(link >> 1);
    }
}
