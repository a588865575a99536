package io.bulkhead.lab.dataplane;

import io.bulkhead.softswitch.link.Fabric;
import io.bulkhead.softswitch.pipeline.Frame;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Learns the labels that leave by one link end, and fills the link's spare capacity with frames that carry them. */
final class LabelReplay {
    private static final long INTERVAL_MS = 2;

    /** Bounds the CPU time. With {@link #MAX_FRAME_BYTES} it is 120 Mbit/s. */
    private static final int FRAMES_PER_INTERVAL = 20;

    private static final int MIN_FRAME_BYTES = 60;
    private static final int MAX_FRAME_BYTES = 1500;

    /** The labels are flooded in groups, one each second, so that each gets more than its reservation. */
    private static final int GROUP_SIZE = 16;

    private final Fabric fabric;
    private final int linkEnd;
    private final int frameBytes;
    private final IntSet labels = new IntOpenHashSet();
    private final List<byte[]> frames = new ArrayList<>();
    private long sentCount;
    private boolean isStopped;

    LabelReplay(Fabric fabric, int linkEnd, long capacityKbps) {
        this.fabric = fabric;
        this.linkEnd = linkEnd;
        long fillingBytes = capacityKbps * INTERVAL_MS / Byte.SIZE / FRAMES_PER_INTERVAL;
        frameBytes = (int) Math.max(MIN_FRAME_BYTES, Math.min(fillingBytes, MAX_FRAME_BYTES));
        fabric.schedule(fabric.getTimeNs(), this::sendFrames);
    }

    /** An egress filter that admits every frame. The copies have no trace, so they are not recorded as a flow's packets. */
    boolean learnLabel(Frame frame) {
        if (PacketTrace.find(frame) != null) {
            byte[] bytes = frame.toByteArray();
            if (labels.add(ByteBuffer.wrap(bytes).getInt(Frame.ETHERNET_HEADER_LENGTH) >>> 12)) {
                frames.add(Arrays.copyOf(bytes, frameBytes));
            }
        }
        return true;
    }

    void stop() {
        isStopped = true;
    }

    private void sendFrames() {
        if (isStopped) {
            return;
        }
        long firstIndex = fabric.getTimeNs() / 1_000_000_000 * GROUP_SIZE;
        for (int count = 0; count < FRAMES_PER_INTERVAL && !frames.isEmpty(); count++) {
            Frame frame = new Frame(frames.get(Math.floorMod(firstIndex + sentCount++ % GROUP_SIZE, frames.size())));
            frame.setQueueId(Frame.QUEUE_COUNT - 1);
            fabric.sendIntoLink(linkEnd, frame);
        }
        fabric.schedule(fabric.getTimeNs() + INTERVAL_MS * 1_000_000, this::sendFrames);
    }
}
