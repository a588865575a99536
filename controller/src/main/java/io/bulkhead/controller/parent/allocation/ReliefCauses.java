package io.bulkhead.controller.parent.allocation;

import io.bulkhead.allocation.Shortage;
import io.bulkhead.controller.parent.child.NetworkChanges;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.replication.TokenBucket;
import io.bulkhead.routing.ShortageWatch;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Finds what may have lifted a refusal. A cause is a domain or a boundary link, as an element of {@link NetworkChanges}.
 * Each is charged for the searches that it causes in vain.
 */
final class ReliefCauses {
    static final int NONE = -1;

    /** The refusal has expired, or the policy has changed. */
    static final int OBSOLETE = -2;

    /** Beyond this rate of failed searches, the changes that an element reports are considered later. */
    private static final int FAILURE_BURST_COUNT = 8_192;

    private static final long FAILURE_INTERVAL_NS = 2 * Timing.MS;

    /** An excluded domain carries only its own flows, and its failed searches count this many times. */
    private static final int EXCLUDED_FAILURE_WEIGHT = 16;

    private final ParentContext parent;
    private final NetworkChanges changes;
    private final TokenBucket[] budgets;
    private final BitSet exhaustedElements = new BitSet();

    ReliefCauses(ParentContext parent) {
        this.parent = parent;
        changes = parent.changes();
        budgets = new TokenBucket[changes.getElementCount()];
        Arrays.setAll(budgets, element -> new TokenBucket(FAILURE_BURST_COUNT, FAILURE_INTERVAL_NS));
    }

    void chargeFailure(int cause, long nowNs) {
        if (cause >= 0) {
            budgets[cause].chargeTokens(
                    parent.trust().getExcludedDomains().get(cause) ? EXCLUDED_FAILURE_WEIGHT : 1, nowNs);
            exhaustedElements.set(cause, !budgets[cause].hasToken(nowNs));
        }
    }

    void refillBudgets(long nowNs) {
        for (int element : exhaustedElements.stream().toArray()) {
            exhaustedElements.set(element, !budgets[element].hasToken(nowNs));
        }
    }

    boolean isTopologyNewer(long seenVersion) {
        return changes.getTopologyVersion() > seenVersion;
    }

    /** Returns an element, {@link #NONE} or {@link #OBSOLETE}. It reads every condition, which keeps them subscribed. */
    int findCause(Shortage shortage, long seenVersion, int bandwidthKbps, long[] availableKbps) {
        if (changes.getPolicyVersion() > seenVersion) {
            return OBSOLETE;
        }
        int cause = shortage.findRelievedDomain(
                (domain, id) -> parent.children().isConditionTrue(domain, id) || !hasBudget(domain));
        if (cause == NONE) {
            cause = changes.findChangedElement(seenVersion, this::hasBudget);
        }
        if (cause == NONE) {
            int bandwidthClass = ShortageWatch.getBandwidthClass(Integer.toUnsignedLong(bandwidthKbps));
            cause = shortage.findUnwatchedDomain(
                    domain -> changes.isUnblocked(domain, bandwidthClass, seenVersion) && hasBudget(domain));
        }
        if (cause != NONE) {
            return cause;
        }
        int link = shortage.findRelievedLink(
                availableKbps, candidate -> hasBudget(changes.getLinkElement(candidate >> 1)));
        return link < 0 ? NONE : changes.getLinkElement(link >> 1);
    }

    private boolean hasBudget(int element) {
        return !exhaustedElements.get(element);
    }
}
