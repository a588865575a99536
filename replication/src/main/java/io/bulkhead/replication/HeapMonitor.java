package io.bulkhead.replication;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.util.List;

/** Predicts the full collections of the serial collector, which pause a leader for longer than its followers would wait. */
final class HeapMonitor {
    /** Empty under other collectors, which collect the old generation concurrently or are not used by a replica. */
    private static final List<MemoryPoolMXBean> OLD_POOLS = listPools("Tenured Gen");

    private static final List<MemoryPoolMXBean> YOUNG_POOLS = listPools("Eden Space", "Survivor Space");

    private static final long MAX_YOUNG_BYTES =
            YOUNG_POOLS.stream().mapToLong(pool -> pool.getUsage().getMax()).sum();

    private HeapMonitor() {}

    private static List<MemoryPoolMXBean> listPools(String... names) {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> List.of(names).contains(pool.getName()))
                .toList();
    }

    /** Returns whether the survivors of the next young collection may not fit into the old generation. */
    static boolean isFullCollectionNear() {
        // Reading the pools costs a fifth of a heartbeat.
        if (OLD_POOLS.isEmpty() || Runtime.getRuntime().freeMemory() >= 2 * MAX_YOUNG_BYTES) {
            return false;
        }
        long youngBytes = YOUNG_POOLS.stream()
                .map(MemoryPoolMXBean::getUsage)
                .mapToLong(MemoryUsage::getCommitted)
                .sum();
        return OLD_POOLS.stream()
                .map(MemoryPoolMXBean::getUsage)
                .anyMatch(usage -> usage.getCommitted() - usage.getUsed() < youngBytes);
    }
}
