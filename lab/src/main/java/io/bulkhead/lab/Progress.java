package io.bulkhead.lab;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Optional;

/** Reports the steps of a long operation, each with the elapsed time. Thread-safe. */
public final class Progress {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(3);

    /** A condition that is polled. */
    @FunctionalInterface
    public interface Condition {
        /** Returns a description of what is outstanding, or nothing once the condition holds. */
        Optional<String> findOutstanding() throws IOException, InterruptedException;
    }

    private final PrintWriter writer;
    private final long startNs = System.nanoTime();

    public Progress(PrintWriter writer) {
        this.writer = writer;
    }

    public void report(String message) {
        writer.printf("[%6.1f s] %s%n", (System.nanoTime() - startNs) / 1e9, message);
        writer.flush();
    }

    /**
     * Polls {@code condition} until it holds, and reports what is outstanding every few seconds.
     *
     * @throws IOException if the description of what is outstanding does not change for {@code stallTimeout}
     */
    public void waitUntil(Condition condition, Duration stallTimeout) throws IOException, InterruptedException {
        long reportNs = System.nanoTime();
        long changeNs = reportNs;
        String previous = "";
        for (Optional<String> outstanding = condition.findOutstanding();
                outstanding.isPresent();
                outstanding = condition.findOutstanding()) {
            long nowNs = System.nanoTime();
            if (!outstanding.get().equals(previous)) {
                previous = outstanding.get();
                changeNs = nowNs;
            } else if (nowNs - changeNs > stallTimeout.toNanos()) {
                throw new IOException("no progress for " + stallTimeout.toSeconds() + " s: " + previous);
            }
            if (nowNs - reportNs > REPORT_INTERVAL.toNanos()) {
                report("  " + previous);
                reportNs = nowNs;
            }
            Thread.sleep(POLL_INTERVAL.toMillis());
        }
    }
}
