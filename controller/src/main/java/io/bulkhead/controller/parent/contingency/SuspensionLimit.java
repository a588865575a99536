package io.bulkhead.controller.parent.contingency;

import io.bulkhead.controller.parent.state.Timing;
import java.util.BitSet;

/**
 * Limits the time for which activations suspend the update engine. A domain can make each of its neighbours report a failure,
 * so all share one allowance. A failure that the domain which used it up cannot have caused is admitted beyond it.
 */
final class SuspensionLimit {
    /** A cut during a suspension waits for its end, so one domain gets one part in this many of the time. */
    private static final int TIME_PER_SUSPENDED_TIME = 20;

    /** Covers the CPU time of an admission. */
    private static final long MIN_CHARGE_NS = 20 * Timing.MS;

    private final long deadlineNs;

    /** The domains of which each could have caused all suspensions since the last that was within the allowance. */
    private BitSet suspects = new BitSet();

    /** Each suspension adds a multiple of its duration to a backlog that drains in real time. */
    private long backlogEndNs;

    SuspensionLimit(long deadlineNs, long nowNs) {
        this.deadlineNs = deadlineNs;
        backlogEndNs = nowNs;
    }

    /** Each of {@code causes} could have caused the failure alone. */
    boolean tryAdmit(BitSet causes, long nowNs) {
        long usedNs = (backlogEndNs - nowNs) / TIME_PER_SUSPENDED_TIME;
        if (usedNs < deadlineNs / 10 || (!suspects.intersects(causes) && usedNs < 2 * deadlineNs)) {
            suspects = (BitSet) causes.clone();
            return true;
        }
        // A link implicates both its ends, so a second failure may be needed to tell which.
        if (!suspects.stream().allMatch(causes::get) && usedNs < deadlineNs * 2 / 3) {
            narrowSuspects(causes);
            return true;
        }
        return false;
    }

    /** Takes a further report of the admitted failure. */
    void narrowSuspects(BitSet causes) {
        suspects.and(causes);
    }

    void chargeSuspension(long startNs, long nowNs) {
        backlogEndNs =
                Math.max(backlogEndNs, startNs) + TIME_PER_SUSPENDED_TIME * Math.max(nowNs - startNs, MIN_CHARGE_NS);
    }

    /** Returns whether no single domain could have caused the present suspension. */
    boolean hasNoSuspect() {
        return suspects.isEmpty();
    }
}
