package io.bulkhead.deployment;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/** The JVM options of each kind of process. The lab and the systemd units both use them. */
public enum JvmOptions {
    /**
     * G1, because a full collection of the flow table would pause for longer than an election timeout. The young generation is large so that few collections fall into a reroute storm, and what survives one is long-lived.
     */
    PARENT(
            "-Xms3g",
            "-Xmx3g",
            "-Xmn1g",
            "-XX:+UseG1GC",
            "-XX:ParallelGCThreads=8",
            "-XX:MaxTenuringThreshold=1",
            "-XX:TieredStopAtLevel=1"),
    /**
     * A domain's live data is small, so the serial collector pauses briefly and needs no threads of its own. The optimizing compiler is off: a domain's hot path runs for under a second per failure, less than it takes to compile.
     */
    DOMAIN(
            "-Xms256m",
            "-Xmx448m",
            "-Xmn160m",
            "-XX:MaxTenuringThreshold=1",
            "-XX:+UseSerialGC",
            "-XX:ActiveProcessorCount=2",
            "-XX:TieredStopAtLevel=1"),
    GATEWAY("-Xms1g", "-Xmx1g", "-Xmn384m", "-XX:MaxTenuringThreshold=1", "-XX:+UseG1GC", "-XX:ActiveProcessorCount=4"),
    /** Frames die young and table entries live long, so survivors are promoted at once. Lookups miss the TLB. */
    SWITCH_HOST(
            "-Xmx4g",
            "-XX:+UseParallelGC",
            "-XX:InitialTenuringThreshold=1",
            "-XX:MaxTenuringThreshold=1",
            "-Dio.netty.buffer.checkAccessible=false");

    private static final List<String> COMMON = List.of(
            "-XX:+ExitOnOutOfMemoryError",
            // The counters are a memory-mapped file, whose writeback can stall a safepoint.
            "-XX:+PerfDisableSharedMem",
            // Page faults and TLB misses are costly in virtual machines.
            "-XX:+UseTransparentHugePages",
            // Above what the classes need, or loading them causes a full collection.
            "-XX:MetaspaceSize=128m",
            "-Dio.netty.leakDetection.level=disabled");

    private static final int MAX_OPTIMIZING_JVMS_PER_CORE = 6;

    /** Below this, the young generations alone exhaust the memory, and the processes stall on page faults. */
    private static final long MIN_MEMORY_BYTES_PER_JVM = 400L << 20;

    private final String options;

    JvmOptions(String... options) {
        this.options = String.join(" ", options);
    }

    public List<String> getOptions() {
        List<String> all = new ArrayList<>(COMMON);
        all.addAll(List.of(options.split(" ")));
        return all;
    }

    /**
     * Returns the options for one of {@code jvmCount} processes on this machine. On a crowded machine they omit the
     * optimizing compiler, which would take almost half of the CPU time of the start.
     * Where memory is short, heaps start small.
     */
    public List<String> getOptionsForSharedMachine(int jvmCount) {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        return getOptionsForSharedMachine(jvmCount, system.getAvailableProcessors(), system.getTotalMemorySize());
    }

    List<String> getOptionsForSharedMachine(int jvmCount, int coreCount, long memoryBytes) {
        List<String> all = new ArrayList<>(getOptions());
        if (jvmCount > MAX_OPTIMIZING_JVMS_PER_CORE * coreCount) {
            all.add("-XX:TieredStopAtLevel=1");
        }
        if (memoryBytes < jvmCount * MIN_MEMORY_BYTES_PER_JVM) {
            all.removeIf(option -> option.startsWith("-Xms") || option.startsWith("-Xmn"));
            all.addAll(List.of("-Xms96m", "-Xmn32m"));
        }
        return all;
    }
}
