package io.bulkhead.lab;

import io.bulkhead.lab.dataplane.LabClock;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Waits for instants of the {@link LabClock}. */
public final class Deadlines {
    private Deadlines() {}

    public static long addMillis(long timeNs, long millis) {
        return timeNs + TimeUnit.MILLISECONDS.toNanos(millis);
    }

    public static void sleepUntil(long timeNs) throws InterruptedException {
        while (timeNs - LabClock.getTimeNs() > 0) {
            LockSupport.parkNanos(timeNs - LabClock.getTimeNs());
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
        }
    }
}
