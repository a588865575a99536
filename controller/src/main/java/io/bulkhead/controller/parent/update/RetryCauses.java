package io.bulkhead.controller.parent.update;

import io.bulkhead.allocation.Cut;
import io.bulkhead.allocation.RefusalProof;
import io.bulkhead.allocation.Shortage;
import io.bulkhead.controller.parent.child.NetworkChanges;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.Retry.VersionedProof;
import io.bulkhead.replication.TokenBucket;
import io.bulkhead.routing.ShortageWatch;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Decides whether a refused flow may fit by now. A cause is the domain or boundary link whose change suggests so, as an
 * element of {@link NetworkChanges}. Each is charged for the retries that it causes in vain.
 */
final class RetryCauses {
    static final int NONE = -1;

    /** The refusal has expired, or the policy has changed. */
    static final int OBSOLETE = -2;

    /** Beyond this rate of failed retries, the changes that an element reports are considered later. */
    private static final int FAILURE_BURST_COUNT = 8_192;

    private static final long FAILURE_INTERVAL_NS = 2 * Timing.MS;

    /** An excluded domain carries only its own flows, and its failed retries count this many times. */
    private static final int EXCLUDED_FAILURE_WEIGHT = 16;

    private final ParentContext parent;
    private final NetworkChanges changes;
    private final TokenBucket[] budgets;
    private final BitSet allElements = new BitSet();
    private final BitSet exhaustedElements = new BitSet();

    RetryCauses(ParentContext parent) {
        this.parent = parent;
        changes = parent.changes();
        budgets = new TokenBucket[changes.getElementCount()];
        Arrays.setAll(budgets, element -> new TokenBucket(FAILURE_BURST_COUNT, FAILURE_INTERVAL_NS));
        allElements.set(0, budgets.length);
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

    /** Returns an element, {@link #NONE} or {@link #OBSOLETE}. It reads every condition, which keeps them subscribed. */
    int findCause(Retry retry, Shortage shortage, long nowNs) {
        if (nowNs >= retry.expiryNs || changes.getPolicyVersion() > retry.seenVersion) {
            return OBSOLETE;
        }
        boolean isProven = false;
        int proofCause = NONE;
        for (int index = retry.proofs.size() - 1; index >= 0; index--) {
            proofCause = findInvalidation(retry.proofs.get(index));
            isProven |= proofCause == NONE;
        }
        int cause = isProven ? NONE : findChange(retry, shortage);
        return cause == NONE || proofCause == NONE ? cause : proofCause;
    }

    private int findInvalidation(VersionedProof versioned) {
        Cut cut = versioned.proof().cut();
        int cause = cut.findRelievedDomain(
                (domain, id) -> parent.children().isConditionTrue(domain, id) || !hasBudget(domain));
        if (cause == NONE) {
            cause = toElement(cut.findRelievedLink(parent.ledger().getResidualsKbps()));
        }
        if (cause != NONE || changes.getTopologyVersion() <= versioned.seenVersion()) {
            return cause;
        }
        for (BitSet elements : versioned.proof().dependencies()) {
            cause = changes.findChangedElement(elements, versioned.seenVersion(), this::hasBudget);
            if (cause == NONE) {
                break;
            }
        }
        return cause;
    }

    /** Returns the cause of any change to what the failed update has seen. */
    private int findChange(Retry retry, Shortage shortage) {
        int cause = changes.findChangedElement(getDependencies(retry.flow), retry.seenVersion, this::hasBudget);
        if (cause == NONE) {
            int bandwidthClass = ShortageWatch.getBandwidthClass(
                    Integer.toUnsignedLong(retry.flow.getSpec().getBandwidthKbps()));
            cause = shortage.findDomain(
                    domain -> changes.isUnblocked(domain, bandwidthClass, retry.seenVersion) && hasBudget(domain));
        }
        return cause != NONE
                ? cause
                : toElement(shortage.findRelievedLink(parent.ledger().getResidualsKbps()));
    }

    /** While the domain of an endpoint is unavailable, only its return matters. */
    private BitSet getDependencies(Flow flow) {
        for (int domain : new int[] {flow.source.getDomain(), flow.destination.getDomain()}) {
            if (!parent.network().isAvailable(domain)) {
                BitSet elements = new BitSet();
                elements.set(domain);
                return elements;
            }
        }
        return allElements;
    }

    private boolean hasBudget(int element) {
        return !exhaustedElements.get(element);
    }

    private int toElement(int directedLink) {
        return directedLink < 0 ? NONE : RefusalProof.getLinkElement(parent.topology(), directedLink >> 1);
    }
}
