package io.bulkhead.lab.judge;

import java.util.List;

/** The latencies of operator requests, with their send times. */
public final class RequestLatencies {
    record Sample(long sentUs, long latencyUs) {}

    private final List<Sample> samples;

    RequestLatencies(List<Sample> samples) {
        this.samples = samples;
    }

    public Durations selectAll() {
        return selectSentBetween(0, Tolerances.NEVER);
    }

    /** Selects the requests sent from {@code fromUs} until just before {@code untilUs}. */
    public Durations selectSentBetween(long fromUs, long untilUs) {
        return new Durations(samples.stream()
                .filter(sample -> sample.sentUs() >= fromUs && sample.sentUs() < untilUs)
                .mapToLong(Sample::latencyUs));
    }
}
