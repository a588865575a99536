package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.state.Timing;
import java.util.ArrayDeque;

/**
 * Finds the end of a loss from the upper bounds of successive measurements, for a route whose lower bounds are loose. The bounds
 * tolerate some loss, so they fall while the route loses less. A greater loss could look the same only if every earlier bound were
 * looser than the latest one by all that was lost since, which at 1% is 240 ms of packets for the oldest.
 */
final class BoundHistory {
    private static final long MIN_DURATION_NS = 30_000 * Timing.MS;

    /** A pause between two measurements is no evidence. */
    private static final int MIN_MEASUREMENT_COUNT = 8;

    private static final int MAX_SPAN_COUNT = 256;

    private record Sample(long index, long bound, long sentCount, long timeNs) {}

    /** Successive samples, none of which has a lower bound than {@code last}. */
    private record Span(Sample first, Sample last) {}

    private final ArrayDeque<Span> spans = new ArrayDeque<>(0);
    private long sampleCount;

    void addBound(long bound, long sentCount, long timeNs) {
        Sample sample = new Sample(sampleCount++, bound, sentCount, timeNs);
        Sample first = sample;
        while (!spans.isEmpty() && spans.getLast().last.bound >= bound) {
            first = spans.removeLast().first;
        }
        spans.add(new Span(first, sample));
        if (spans.size() > MAX_SPAN_COUNT) {
            spans.removeFirst();
        }
    }

    /** Returns how many packets were sent since a bound was last below the latest one, or 0 if that was too recently to tell. */
    long countLossFreePackets() {
        Span span = spans.peekLast();
        return span == null
                        || span.last.timeNs - span.first.timeNs < MIN_DURATION_NS
                        || span.last.index - span.first.index < MIN_MEASUREMENT_COUNT
                ? 0
                : span.last.sentCount - span.first.sentCount;
    }

    void clear() {
        spans.clear();
    }
}
