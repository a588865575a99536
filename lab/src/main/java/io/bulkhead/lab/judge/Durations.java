package io.bulkhead.lab.judge;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Locale;
import java.util.stream.LongStream;

/** A distribution of durations, some of which may be infinite. Percentiles are nearest-rank. */
public final class Durations {
    private final long[] sortedUs;

    Durations(LongStream durationsUs) {
        sortedUs = durationsUs.sorted().toArray();
    }

    public int getCount() {
        return sortedUs.length;
    }

    /** Returns the duration in milliseconds: infinity for one that never ended, and NaN if there are none. */
    public double getPercentileMs(int percent) {
        return sortedUs.length == 0 ? Double.NaN : toMs(getPercentileUs(percent));
    }

    /** Returns, for example, {@code p50 3.1 ms, p99 8.0 ms, max never (n = 120)}. */
    public String format() {
        if (sortedUs.length == 0) {
            return "none";
        }
        return String.format(
                Locale.ROOT,
                "p50 %s, p99 %s, max %s (n = %,d)",
                format(getPercentileUs(50)),
                format(getPercentileUs(99)),
                format(getPercentileUs(100)),
                sortedUs.length);
    }

    /** JSON has no infinity, so that is the string {@code "inf"}. */
    ObjectNode toJson() {
        ObjectNode json = JsonNodeFactory.instance.objectNode().put("count", sortedUs.length);
        for (int percent : new int[] {50, 99, 100}) {
            String name = percent == 100 ? "max_ms" : "p" + percent + "_ms";
            double valueMs = getPercentileMs(percent);
            if (Double.isFinite(valueMs)) {
                json.put(name, valueMs);
            } else {
                json.put(name, Double.isNaN(valueMs) ? null : "inf");
            }
        }
        return json;
    }

    static String format(long durationUs) {
        double valueMs = toMs(durationUs);
        return Double.isFinite(valueMs) ? String.format(Locale.ROOT, "%,.1f ms", valueMs) : "never";
    }

    /** Returns the time from {@code startUs} to {@code endUs}, which may be earlier or never. */
    static long between(long startUs, long endUs) {
        return endUs >= Tolerances.NEVER ? Tolerances.NEVER : Math.max(0, endUs - startUs);
    }

    private static double toMs(long durationUs) {
        return durationUs >= Tolerances.NEVER ? Double.POSITIVE_INFINITY : durationUs / 1000.0;
    }

    int countAtMost(long durationUs) {
        return (int) LongStream.of(sortedUs).takeWhile(us -> us <= durationUs).count();
    }

    /** There must be at least one duration. */
    long getPercentileUs(int percent) {
        return sortedUs[(int) Math.max(0, ((long) sortedUs.length * percent + 99) / 100 - 1)];
    }
}
