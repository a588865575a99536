package io.bulkhead.controller.parent.preemption;

import io.bulkhead.controller.parent.state.Timing;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;

/**
 * Limits the share of the controller's time that trials take, since most flows that a full network refuses try in vain.
 * Replicas must decide alike, so it charges estimates. The trials in progress have no limit: one that a child stalls blocks no other.
 */
final class TrialBudget {
    /** Every trial is charged to {@link #ORDINARY} too. */
    enum Account {
        ORDINARY(4),
        /** Nothing suggests that the flow's futile trial will now end otherwise. */
        REPEATED(50),
        /** Other domains' trials have exhausted {@link #ORDINARY}, and this one starts nevertheless. */
        BYSTANDER(4),
        /** The same for the trials of other domains in a region. A lying region can exhaust it, so it is apart from {@link #BYSTANDER}. */
        MEMBER_BYSTANDER(4);

        /** The account may take this fraction of the time. */
        private final int shareDivisor;

        Account(int shareDivisor) {
            this.shareDivisor = shareDivisor;
        }
    }

    private static final long NEGOTIATION_NS = 500_000;
    private static final long SCANNED_FLOW_NS = 1_000;
    private static final long CREDIT_NS = 2_000;
    private static final long INSPECTED_PATH_NS = 20_000;
    private static final long BURST_NS = 200 * Timing.MS;

    /** By account: when the charges so far will have been repaid. */
    private final Map<Account, Long> endTimesNs = new EnumMap<>(Account.class);

    boolean hasCredit(Account account, long nowNs) {
        return endTimesNs.getOrDefault(account, Long.MIN_VALUE) <= nowNs;
    }

    void chargeNegotiation(Trial trial, long nowNs) {
        charge(trial, NEGOTIATION_NS + trial.creditedPaths.size() * CREDIT_NS, nowNs);
    }

    void chargeScan(Trial trial, int flowCount, long nowNs) {
        charge(trial, flowCount * SCANNED_FLOW_NS, nowNs);
    }

    void chargeInspection(Trial trial, int pathCount, long nowNs) {
        charge(trial, pathCount * INSPECTED_PATH_NS, nowNs);
    }

    private void charge(Trial trial, long costNs, long nowNs) {
        for (Account account : EnumSet.of(Account.ORDINARY, trial.account)) {
            long startNs = Math.max(endTimesNs.getOrDefault(account, Long.MIN_VALUE), nowNs - BURST_NS);
            endTimesNs.put(account, startNs + account.shareDivisor * costNs);
        }
    }
}
