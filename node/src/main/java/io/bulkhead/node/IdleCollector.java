package io.bulkhead.node;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import org.jspecify.annotations.Nullable;

/**
 * Empties the parent's young generation in quiet times, so that the garbage of a reroute storm fits into it. A collection
 * in the storm would stop all four replicas for 200 ms. See journal/parent-garbage.md.
 */
final class IdleCollector {
    static final long SAMPLE_INTERVAL_MS = 500;

    /** A smaller eden holds no large storm anyway. */
    private static final long MIN_EDEN_BYTES = 1L << 30;

    private static final long MAX_QUIET_USED_BYTES = 320L << 20;

    /** A storm or a load allocates several times as much. */
    private static final long MAX_QUIET_BYTES_PER_SAMPLE = 48L << 20;

    private static final int MIN_QUIET_SAMPLE_COUNT = 4;

    /** Below the size of G1's humongous objects, which bypass the eden. */
    private static final int FILLER_BYTES = 64 << 10;

    private long lastUsedBytes;
    private int quietSampleCount;

    /** Keeps the compiler from eliminating the allocation. */
    @SuppressWarnings("UnusedVariable")
    private volatile byte @Nullable [] filler;

    /** Runs until the thread is interrupted. It returns at once unless the collector is G1. */
    static void runLoop() {
        ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().equals("G1 Eden Space"))
                .findAny()
                .ifPresent(new IdleCollector()::watchEden);
    }

    private void watchEden(MemoryPoolMXBean eden) {
        try {
            while (true) {
                Thread.sleep(SAMPLE_INTERVAL_MS);
                MemoryUsage usage = eden.getUsage();
                if (recordSample(usage.getUsed(), usage.getCommitted())) {
                    fillEden(eden);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns whether the eden should be collected now. */
    boolean recordSample(long usedBytes, long capacityBytes) {
        boolean isQuiet = usedBytes >= lastUsedBytes && usedBytes - lastUsedBytes <= MAX_QUIET_BYTES_PER_SAMPLE;
        quietSampleCount = isQuiet ? Math.min(quietSampleCount + 1, MIN_QUIET_SAMPLE_COUNT) : 0;
        lastUsedBytes = usedBytes;
        return capacityBytes >= MIN_EDEN_BYTES
                && usedBytes > MAX_QUIET_USED_BYTES
                && quietSampleCount == MIN_QUIET_SAMPLE_COUNT;
    }

    /** The JVM has no call for a young collection alone. {@link System#gc} would also mark the whole heap. */
    private void fillEden(MemoryPoolMXBean eden) {
        long previousBytes = 0;
        for (long usedBytes = 0;
                usedBytes >= previousBytes;
                usedBytes = eden.getUsage().getUsed()) {
            previousBytes = usedBytes;
            filler = new byte[FILLER_BYTES];
        }
    }
}
