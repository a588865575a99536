package io.bulkhead.attestation;

import com.google.protobuf.MessageLite;
import io.bulkhead.attestation.wire.ReplicaOutput;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.ClockMarker;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.protocol.ReplicaTime;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Bounds each replica's clock from both sides, so that two children can measure how long the parent took to pass a
 * {@link ClockMarker} between them. Otherwise its leader could hide a slow route by delaying the markers.
 */
final class ReplicaClocks {
    /** Two clocks drift apart by far less than a millisecond in this time. */
    private static final long MAX_BOUND_AGE_NS = TimeUnit.SECONDS.toNanos(2);

    private static final int RETAINED_INPUT_COUNT = 256;

    /** A bound of a replica's clock minus the local one. */
    private record Bound(long offsetNs, long measuredNs) {
        boolean isFresh(long nowNs) {
            return nowNs - measuredNs <= MAX_BOUND_AGE_NS;
        }
    }

    private final LongSupplier clock;
    private final long[] inputTimesNs = new long[RETAINED_INPUT_COUNT];
    private final Map<Integer, Bound> lowerBounds = new TreeMap<>();
    private final Map<Integer, Bound> upperBounds = new TreeMap<>();
    private long firstInputId = Long.MAX_VALUE;
    private long lastInputId;

    ReplicaClocks(LongSupplier clock) {
        this.clock = clock;
    }

    /** The IDs must be consecutive. */
    void recordInput(long inputId) {
        firstInputId = Math.max(Math.min(firstInputId, inputId), inputId - RETAINED_INPUT_COUNT + 1);
        lastInputId = inputId;
        inputTimesNs[Math.floorMod(inputId, RETAINED_INPUT_COUNT)] = clock.getAsLong();
    }

    void recordTimes(String replica, ReplicaOutput message) {
        if (!message.hasTimeNs()) {
            return;
        }
        long nowNs = clock.getAsLong();
        lowerBounds.put(replica.hashCode(), new Bound(message.getTimeNs() - nowNs, nowNs));
        if (message.getInputId() >= firstInputId && message.getInputId() <= lastInputId) {
            long sentNs = inputTimesNs[Math.floorMod(message.getInputId(), RETAINED_INPUT_COUNT)];
            upperBounds.put(replica.hashCode(), new Bound(message.getInputTimeNs() - sentNs, sentNs));
        }
    }

    MessageLite stampInput(MessageLite message) {
        if (!(message instanceof ChildMessage input) || input.getReport().getReceivedProbesCount() == 0) {
            return message;
        }
        long nowNs = clock.getAsLong();
        ChildMessage.Builder stamped = input.toBuilder();
        upperBounds.forEach((replica, bound) -> {
            if (bound.isFresh(nowNs)) {
                stamped.getReportBuilder()
                        .addSentBeforeBuilder()
                        .setReplica(replica)
                        .setTimeNs(nowNs + bound.offsetNs);
            }
        });
        return stamped.build();
    }

    @SuppressWarnings("unchecked") // M is ParentMessage.
    <M> M stampOutput(M message) {
        if (!(message instanceof ParentMessage output) || output.getCommands().getClockMarkersCount() == 0) {
            return message;
        }
        ParentMessage.Builder stamped = output.toBuilder();
        for (ClockMarker.Builder marker : stamped.getCommandsBuilder().getClockMarkersBuilderList()) {
            marker.setTransitNs(computeMinElapsedNs(marker.getSentBeforeList()));
        }
        return (M) stamped.build();
    }

    /** The second highest estimate is at most one honest replica's, and at least another's. */
    private long computeMinElapsedNs(List<ReplicaTime> times) {
        long nowNs = clock.getAsLong();
        Map<Integer, Long> estimatesNs = new TreeMap<>();
        for (ReplicaTime time : times) {
            Bound bound = lowerBounds.get(time.getReplica());
            if (bound != null && bound.isFresh(nowNs)) {
                estimatesNs.put(time.getReplica(), Math.max(0, nowNs + bound.offsetNs - time.getTimeNs()));
            }
        }
        return estimatesNs.values().stream()
                .sorted(Comparator.reverseOrder())
                .skip(QuorumClient.QUORUM_SIZE - 1)
                .findFirst()
                .orElse(0L);
    }
}
