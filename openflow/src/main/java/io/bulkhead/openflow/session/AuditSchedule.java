package io.bulkhead.openflow.session;

import java.util.ArrayDeque;
import java.util.Queue;

/** Audits a domain's switches in turn, at a bounded rate, and not while many of their rules change. */
final class AuditSchedule {
    private static final int CYCLE_TICKS = SwitchDriver.toTicks(30_000);

    /** 2,000 a second. The cycle of a domain with more than 60,000 entries and meters takes longer. */
    private static final int RULES_PER_TICK = 1000;

    /** More changes than this in one tick are taken for a reroute. */
    private static final int BUSY_CHANGE_COUNT = 100;

    /** Longer than a reroute. Continuous changes, which another domain can cause, must not suspend the audit. */
    private static final int MAX_YIELD_TICKS = SwitchDriver.toTicks(10_000);

    /** The quiet ticks that earn one more tick of yielding, so that bursts of changes cannot suspend the audit either. */
    private static final int QUIET_TICKS_PER_YIELD = 3;

    private final Queue<ManagedSwitch> switches = new ArrayDeque<>();

    /** An audit costs {@link #CYCLE_TICKS}, and each tick adds the number of switches. */
    private int switchCredit;

    private int ruleCredit;
    private int changeCount;
    private int yieldCredit = MAX_YIELD_TICKS * QUIET_TICKS_PER_YIELD;

    void addSwitch(ManagedSwitch managedSwitch) {
        switches.add(managedSwitch);
    }

    void recordChanges(int count) {
        changeCount += count;
    }

    void onTick() {
        boolean isBusy = changeCount > BUSY_CHANGE_COUNT;
        changeCount = 0;
        if (!isBusy) {
            yieldCredit = Math.min(yieldCredit + 1, MAX_YIELD_TICKS * QUIET_TICKS_PER_YIELD);
        } else if (yieldCredit >= QUIET_TICKS_PER_YIELD) {
            yieldCredit -= QUIET_TICKS_PER_YIELD;
            return;
        }
        switchCredit = Math.min(switchCredit, CYCLE_TICKS) + switches.size();
        ruleCredit = Math.min(ruleCredit, 0) + RULES_PER_TICK;
        while (switchCredit >= CYCLE_TICKS && ruleCredit > 0) {
            ManagedSwitch next = switches.remove();
            switches.add(next);
            switchCredit -= CYCLE_TICKS;
            ruleCredit -= next.getAuditedRuleCount();
            next.startAudit();
        }
    }
}
