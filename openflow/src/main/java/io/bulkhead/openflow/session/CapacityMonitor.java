package io.bulkhead.openflow.session;

import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.SwitchCapacity;
import io.bulkhead.openflow.pipeline.TableCapacity;
import java.util.List;
import java.util.Objects;

/** Tests periodically whether one switch's full tables have room again, and reports its capacity to the listener. */
final class CapacityMonitor {
    private static final int TEST_INTERVAL_TICKS = SwitchDriver.toTicks(1000);

    private final int switchNumber;
    private final TableCapacity tableCapacity;
    private final DataPlane.Listener listener;
    private SwitchCapacity reportedCapacity = SwitchCapacity.UNLIMITED;
    private int remainingTestTicks;

    CapacityMonitor(int switchNumber, TableCapacity tableCapacity, DataPlane.Listener listener) {
        this.switchNumber = switchNumber;
        this.tableCapacity = tableCapacity;
        this.listener = listener;
    }

    /** Counts one tick, and returns the changes of a test if one is due and the switch {@code isIdle}. */
    List<byte[]> pollTestChanges(boolean isIdle) {
        if (remainingTestTicks > 0) {
            remainingTestTicks--;
        } else if (isIdle) {
            remainingTestTicks = TEST_INTERVAL_TICKS;
            return tableCapacity.startTest().toMessages();
        }
        return List.of();
    }

    /** Reports {@code capacity} if it has changed or has rejected rules. */
    void reportCapacity(SwitchCapacity capacity) {
        if (!capacity.rejectedRules().isEmpty() || !Objects.equals(capacity, reportedCapacity)) {
            reportedCapacity = capacity;
            listener.onSwitchCapacity(switchNumber, capacity);
        }
    }
}
