package io.bulkhead.lab.process;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/** Writes a JSON line of each process's resident memory, CPU time and disk use at a fixed interval. */
public final class ResourceMonitor implements AutoCloseable {
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(5);
    private static final String LAB_PROCESS_NAME = "lab";

    private final ProcessGroup processes;
    private final Map<String, Path> dataDirectories;
    private final Writer output;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private final ScheduledFuture<?> sampling;
    private final long startNs = System.nanoTime();
    private long peakResidentBytes;

    /** {@code dataDirectories} is keyed by process name. */
    public ResourceMonitor(ProcessGroup processes, Map<String, Path> dataDirectories, Path outputFile)
            throws IOException {
        this.processes = processes;
        this.dataDirectories = dataDirectories;
        output = Files.newBufferedWriter(outputFile);
        sampling = executor.scheduleWithFixedDelay(
                this::writeSample, 0, SAMPLE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Returns the highest sampled sum over all processes, this one included. Shared pages count once for each. */
    public synchronized long getPeakResidentBytes() {
        return peakResidentBytes;
    }

    /** Takes a last sample. */
    @Override
    public synchronized void close() throws IOException {
        sampling.cancel(false);
        executor.shutdown();
        try (output) {
            appendSample();
        }
    }

    private synchronized void writeSample() {
        try {
            if (!executor.isShutdown()) {
                appendSample();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void appendSample() throws IOException {
        Map<String, ProcessHandle> running = new LinkedHashMap<>(processes.getRunningProcesses());
        running.put(LAB_PROCESS_NAME, ProcessHandle.current());
        ObjectNode details = JsonNodeFactory.instance.objectNode();
        long totalResidentBytes = 0;
        long totalDiskBytes = 0;
        for (Map.Entry<String, ProcessHandle> entry : running.entrySet()) {
            long residentBytes = readResidentBytes(entry.getValue());
            Path dataDirectory = dataDirectories.get(entry.getKey());
            long diskBytes = dataDirectory == null ? 0 : Directories.measureBytes(dataDirectory);
            Duration cpuTime = entry.getValue().info().totalCpuDuration().orElse(Duration.ZERO);
            details.putObject(entry.getKey())
                    .put("resident_bytes", residentBytes)
                    .put("disk_bytes", diskBytes)
                    .put("cpu_ms", cpuTime.toMillis());
            totalResidentBytes += residentBytes;
            totalDiskBytes += diskBytes;
        }
        peakResidentBytes = Math.max(peakResidentBytes, totalResidentBytes);
        ObjectNode sample = JsonNodeFactory.instance
                .objectNode()
                .put("elapsed_ms", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs))
                .put("resident_bytes", totalResidentBytes)
                .put("disk_bytes", totalDiskBytes)
                .set("processes", details);
        output.write(sample + "\n");
        output.flush();
    }

    /** Returns 0 for a process that has just exited. */
    private static long readResidentBytes(ProcessHandle process) {
        try {
            return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status")).stream()
                    .filter(line -> line.startsWith("VmRSS:"))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) * 1024)
                    .sum();
        } catch (IOException exited) {
            return 0;
        }
    }
}
