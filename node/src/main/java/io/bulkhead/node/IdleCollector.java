package io.bulkhead.node;

import io.bulkhead.transport.Transport;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Causes a young collection while no reroute is in progress, so that the next one finds room for all that it allocates.
 * A collection in a storm copies many live objects on a busy machine, and stalls every flow that needs the group.
 */
final class IdleCollector {
    private static final long POLL_INTERVAL_MS = 250;

    /** How the name of the pool of new objects ends, in each generational collector. */
    private static final String EDEN_POOL_NAME = "Eden Space";

    /** A storm lasts longer than its failures, which is all that a controller calls urgent. */
    static final int MIN_CALM_POLL_COUNT = 16;

    private static final int MAX_USED_PERCENT = 35;
    private static final int FILLER_BYTES = 256 << 10;

    private final Supplier<MemoryUsage> edenUsage;
    private final BooleanSupplier isUrgent;
    private final Executor workers;
    private int remainingCalmPollCount;
    private volatile boolean isFilling;

    /** Keeps the compiler from removing the allocation. */
    @SuppressWarnings("unused")
    private volatile byte[] filler = new byte[0];

    IdleCollector(Supplier<MemoryUsage> edenUsage, BooleanSupplier isUrgent, Executor workers) {
        this.isUrgent = isUrgent;
        this.workers = workers;
        this.edenUsage = edenUsage;
    }

    /** Does nothing if the JVM's collector has no young generation. {@code isUrgent} must be thread-safe. */
    static void start(Transport transport, BooleanSupplier isUrgent, Executor workers) {
        ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().endsWith(EDEN_POOL_NAME))
                .findAny()
                .map(pool -> new IdleCollector(pool::getUsage, isUrgent, workers))
                .ifPresent(collector -> transport.repeat(POLL_INTERVAL_MS, collector::poll));
    }

    /** Call this every {@link #POLL_INTERVAL_MS}. */
    void poll() {
        MemoryUsage usage = edenUsage.get();
        remainingCalmPollCount =
                isUrgent.getAsBoolean() ? MIN_CALM_POLL_COUNT : Math.max(0, remainingCalmPollCount - 1);
        if (remainingCalmPollCount == 0
                && !isFilling
                && 100 * usage.getUsed() > MAX_USED_PERCENT * usage.getCommitted()) {
            isFilling = true;
            workers.execute(() -> fillEden(usage.getUsed()));
        }
    }

    /** The JVM has no call for a young collection, and a full one would pause for 100 ms. */
    private void fillEden(long initialBytes) {
        long previousBytes = initialBytes;
        for (long usedBytes;
                !isUrgent.getAsBoolean() && (usedBytes = edenUsage.get().getUsed()) >= previousBytes;
                previousBytes = usedBytes) {
            filler = new byte[FILLER_BYTES];
        }
        isFilling = false;
    }
}
