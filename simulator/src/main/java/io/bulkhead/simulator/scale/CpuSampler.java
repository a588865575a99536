package io.bulkhead.simulator.scale;

import io.bulkhead.simulator.runtime.Host;
import io.bulkhead.simulator.runtime.Scheduler;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Attributes the CPU time of the thread that creates it to the tier of the running host. It samples, because most tasks are
 * shorter than a read of the thread's CPU clock. Collections and compilation are not included.
 */
final class CpuSampler implements AutoCloseable {
    private static final long INTERVAL_US = 1_000;

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final long threadId = Thread.currentThread().getId();
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private final Scheduler scheduler;
    private final Map<Host, Tier> tiersByHost;
    private Map<Tier, Long> timesNs = new EnumMap<>(Tier.class);
    private long sampledCpuNs = threads.getThreadCpuTime(threadId);

    @SuppressWarnings("FutureReturnValueIgnored")
    CpuSampler(Scheduler scheduler, Map<Host, Tier> tiersByHost) {
        this.scheduler = scheduler;
        this.tiersByHost = tiersByHost;
        executor.scheduleWithFixedDelay(this::addSample, 0, INTERVAL_US, TimeUnit.MICROSECONDS);
    }

    /** Returns the CPU time of each tier since the last call. */
    synchronized Map<Tier, Long> takeTimesNs() {
        addSample();
        Map<Tier, Long> taken = timesNs;
        timesNs = new EnumMap<>(Tier.class);
        return taken;
    }

    private synchronized void addSample() {
        Host host = scheduler.findRunningHost();
        long cpuNs = threads.getThreadCpuTime(threadId);
        timesNs.merge(
                host == null ? Tier.OTHER : tiersByHost.getOrDefault(host, Tier.OTHER),
                cpuNs - sampledCpuNs,
                Long::sum);
        sampledCpuNs = cpuNs;
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
