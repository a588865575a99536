package io.bulkhead.node;

import io.bulkhead.transport.Transport;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Causes a young collection while the process is idle, so that a reroute storm finds room for all that it allocates.
 * A collection in a storm copies many live objects on a busy machine, and stalls every flow that needs the group.
 */
final class IdleCollector {
    private static final long POLL_INTERVAL_MS = 1_000;

    /** How the name of the pool of new objects ends, in each generational collector. */
    private static final String EDEN_POOL_NAME = "Eden Space";

    private static final int MAX_IDLE_PERCENT_PER_POLL = 7;
    private static final int MAX_RISE_PERCENT = 1;
    private static final int MAX_USED_PERCENT = 25;
    private static final int FILLER_BYTES = 256 << 10;

    private final Supplier<MemoryUsage> edenUsage;
    private long previousUsedBytes;
    private long previousAllocatedBytes;

    /** Keeps the compiler from removing the allocation. */
    @SuppressWarnings("unused")
    private volatile byte[] filler = new byte[0];

    IdleCollector(Supplier<MemoryUsage> edenUsage) {
        this.edenUsage = edenUsage;
    }

    /** Does nothing if the JVM's collector has no young generation. */
    static void start(Transport transport, Executor workers) {
        ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().endsWith(EDEN_POOL_NAME))
                .findAny()
                .map(pool -> new IdleCollector(pool::getUsage))
                .ifPresent(collector -> transport.repeat(POLL_INTERVAL_MS, () -> workers.execute(collector::poll)));
    }

    /** Call this every {@link #POLL_INTERVAL_MS}. */
    synchronized void poll() {
        long usedBytes = edenUsage.get().getUsed();
        long allocatedBytes = usedBytes - previousUsedBytes;
        long edenBytes = edenUsage.get().getCommitted();
        boolean isIdle = allocatedBytes >= 0 && 100 * allocatedBytes <= MAX_IDLE_PERCENT_PER_POLL * edenBytes;
        // A storm that has only just begun shows as a rising rate.
        boolean isRising = 100 * (allocatedBytes - previousAllocatedBytes) > MAX_RISE_PERCENT * edenBytes;
        previousAllocatedBytes = allocatedBytes;
        if (isIdle && !isRising && 100 * previousUsedBytes > MAX_USED_PERCENT * edenBytes) {
            usedBytes = fillEden(usedBytes);
        }
        previousUsedBytes = usedBytes;
    }

    /** The JVM has no call for a young collection, and a full one would pause for 100 ms. Returns the bytes in use. */
    private long fillEden(long initialBytes) {
        long usedBytes = initialBytes;
        long previousBytes;
        do {
            previousBytes = usedBytes;
            filler = new byte[FILLER_BYTES];
            usedBytes = edenUsage.get().getUsed();
        } while (usedBytes >= previousBytes);
        return usedBytes;
    }
}
