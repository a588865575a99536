package io.bulkhead.softswitch.link;

import io.bulkhead.model.QueueModel;
import io.bulkhead.softswitch.pipeline.Frame;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Serializes frames onto one direction of a link, from queues with strict priority: the lowest queue ID goes first. */
final class Transmitter {
    /** Each queue holds 100 ms of traffic, and at least this much, so that slow links absorb a burst of probes. */
    private static final int MIN_QUEUE_BYTES = 256 * 1024;

    private static final long MIN_QUEUE_NS = 100_000_000;

    /** What a queue other than the default one holds in addition, for the simultaneous bursts of many meters. */
    private static final long BURST_BUFFER_NS = QueueModel.BUFFER_MS * 1_000_000;

    private static final class OutputQueue {
        final ArrayDeque<Frame> frames = new ArrayDeque<>();

        /** The serialization time of {@link #frames}. */
        long backlogNs;
    }

    private final double nsPerByte;
    private final long maxBacklogNs;
    private final @Nullable OutputQueue[] queues = new OutputQueue[Frame.QUEUE_COUNT];

    /** Bit n is set while queue n has frames. */
    private int waitingQueueMask;

    private long idleFromNs = Long.MIN_VALUE;

    /** Frames that a paused thread delayed arrive together. An ideal link would have sent them by this time. */
    private long lagEndNs = Long.MIN_VALUE;

    Transmitter(long capacityKbps) {
        nsPerByte = 8e6 / capacityKbps;
        maxBacklogNs = Math.max(MIN_QUEUE_NS, (long) (MIN_QUEUE_BYTES * nsPerByte));
    }

    /** Returns whether the queue of {@code frame} accepts it. */
    boolean admitFrame(Frame frame, long nowNs) {
        lagEndNs = Math.max(lagEndNs, nowNs + frame.getLagNs());
        OutputQueue queue = idleFromNs <= nowNs ? null : queues[frame.getQueueId()];
        if (queue == null) {
            return true;
        }
        return idleFromNs + queue.backlogNs - lagEndNs
                <= maxBacklogNs + (frame.getQueueId() == 0 ? 0 : BURST_BUFFER_NS);
    }

    /** Returns when the last bit of the latest started frame leaves. */
    long getIdleFromNs() {
        return idleFromNs;
    }

    boolean hasWaitingFrames() {
        return waitingQueueMask != 0;
    }

    void enqueueFrame(Frame frame) {
        OutputQueue queue = queues[frame.getQueueId()];
        if (queue == null) {
            queue = new OutputQueue();
            queues[frame.getQueueId()] = queue;
        }
        queue.frames.add(frame);
        queue.backlogNs += getSerializationNs(frame);
        waitingQueueMask |= 1 << frame.getQueueId();
    }

    void startFrame(Frame frame, long startNs) {
        idleFromNs = startNs + getSerializationNs(frame);
    }

    /** Starts and returns the first waiting frame, directly after the previous one. */
    Frame startNextFrame() {
        int queueId = Integer.numberOfTrailingZeros(waitingQueueMask);
        OutputQueue queue = Objects.requireNonNull(queues[queueId]);
        Frame frame = queue.frames.remove();
        queue.backlogNs -= getSerializationNs(frame);
        if (queue.frames.isEmpty()) {
            waitingQueueMask &= ~(1 << queueId);
        }
        startFrame(frame, idleFromNs);
        return frame;
    }

    /** Rounding up gives each frame its own arrival time, which keeps the link in order. */
    private long getSerializationNs(Frame frame) {
        return (long) (frame.getLength() * nsPerByte) + 1;
    }
}
