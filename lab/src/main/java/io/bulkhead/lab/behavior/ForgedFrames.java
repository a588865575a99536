package io.bulkhead.lab.behavior;

import io.bulkhead.openflow.pipeline.Frames;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Labelled frames that no controller has issued, for the behavior {@code label_flood}. */
final class ForgedFrames {
    /** MPLS reserves the labels below 16. Route, segment and endpoint labels are allocated upwards from there. */
    private static final int FIRST_LABEL = 16;

    private static final int LABEL_COUNT = 1_000;
    private static final int FRAME_LENGTH = 64;
    private static final short MPLS_ETHER_TYPE = (short) 0x8847;
    private static final int BOTTOM_OF_STACK = 1 << 8;
    private static final int TTL = 255;

    private ForgedFrames() {}

    /** Returns, for each label, a data frame, a frame that poses as already inside the next domain, and a probe. */
    static List<byte[]> createFrames() {
        List<byte[]> frames = new ArrayList<>();
        for (int label = FIRST_LABEL; label < FIRST_LABEL + LABEL_COUNT; label++) {
            frames.add(createFrame(label));
            frames.add(createFrame(label, label));
            frames.add(Frames.encodeProbe(label, label));
        }
        return frames;
    }

    private static byte[] createFrame(int... labels) {
        ByteBuffer frame = ByteBuffer.allocate(FRAME_LENGTH)
                .put(Frames.GATEWAY_MAC.getBytes())
                .put(Frames.GATEWAY_MAC.getBytes())
                .putShort(MPLS_ETHER_TYPE);
        for (int index = 0; index < labels.length; index++) {
            frame.putInt(labels[index] << 12 | (index == labels.length - 1 ? BOTTOM_OF_STACK : 0) | TTL);
        }
        return frame.array();
    }
}
