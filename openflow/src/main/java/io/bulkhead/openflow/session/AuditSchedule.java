package io.bulkhead.openflow.session;

import java.util.ArrayDeque;
import java.util.Queue;

/** Audits each of a domain's switches once in each cycle, whatever their sizes and changes, at evenly spread times. */
final class AuditSchedule {
    private static final int CYCLE_TICKS = SwitchDriver.toTicks(30_000);

    private final Queue<ManagedSwitch> switches = new ArrayDeque<>();

    /** An audit costs {@link #CYCLE_TICKS}, and each tick adds the number of switches. */
    private int credit;

    void addSwitch(ManagedSwitch managedSwitch) {
        switches.add(managedSwitch);
    }

    void onTick() {
        for (credit += switches.size(); credit >= CYCLE_TICKS; credit -= CYCLE_TICKS) {
            ManagedSwitch next = switches.remove();
            switches.add(next);
            next.startAudit();
        }
    }
}
