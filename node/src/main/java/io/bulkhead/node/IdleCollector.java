package io.bulkhead.node;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Causes a young collection while the process is idle, so that a reroute storm finds room for all that it allocates.
 * A collection in a storm copies many live objects on a busy machine, and stalls every flow that crosses the domain.
 */
final class IdleCollector {
    static final long POLL_INTERVAL_MS = 1_000;

    /** The serial collector's name for the pool of new objects. */
    private static final String EDEN_POOL_NAME = "Eden Space";

    private static final long MAX_IDLE_BYTES_PER_POLL = 8 << 20;
    private static final int MAX_USED_PERCENT = 20;
    private static final int FILLER_BYTES = 256 << 10;

    private final Supplier<MemoryUsage> edenUsage;
    private long previousUsedBytes;

    /** Keeps the compiler from removing the allocation. */
    @SuppressWarnings("unused")
    private volatile byte[] filler = new byte[0];

    IdleCollector(Supplier<MemoryUsage> edenUsage) {
        this.edenUsage = edenUsage;
    }

    /** Returns nothing if the JVM uses another collector. */
    static Optional<IdleCollector> create() {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().equals(EDEN_POOL_NAME))
                .findAny()
                .map(pool -> new IdleCollector(pool::getUsage));
    }

    /** Call this every {@link #POLL_INTERVAL_MS}. */
    synchronized void poll() {
        long usedBytes = edenUsage.get().getUsed();
        long allocatedBytes = usedBytes - previousUsedBytes;
        boolean isIdle = allocatedBytes >= 0 && allocatedBytes <= MAX_IDLE_BYTES_PER_POLL;
        if (isIdle && 100 * usedBytes > MAX_USED_PERCENT * edenUsage.get().getCommitted()) {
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
