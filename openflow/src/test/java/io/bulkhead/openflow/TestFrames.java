package io.bulkhead.openflow;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Builds and inspects Ethernet frames. */
final class TestFrames {
    record Label(int value, int trafficClass, int ttl) {}

    static final int FRAME_LENGTH = 1000;

    private static final int HEADER_LENGTH = 14;

    private TestFrames() {}

    static byte[] createUdpFrame(int sourceIp, int destinationIp, int port) {
        ByteBuffer frame = ByteBuffer.allocate(FRAME_LENGTH).position(12).putShort((short) 0x0800);
        // The DSCP is the one from which a label would inherit the probes' traffic class.
        frame.put((byte) 0x45).put((byte) 0x04).putShort((short) (FRAME_LENGTH - HEADER_LENGTH));
        frame.putInt(0).put((byte) 64).put((byte) 17).putShort((short) 0);
        frame.putInt(sourceIp).putInt(destinationIp).putShort((short) 1).putShort((short) port);
        return frame.array();
    }

    static byte[] createArpRequest(int targetIp) {
        ByteBuffer frame = ByteBuffer.allocate(60).position(12).putShort((short) 0x0806);
        frame.putShort((short) 1).putShort((short) 0x0800).put((byte) 6).put((byte) 4);
        return frame.putShort((short) 1).putInt(38, targetIp).array();
    }

    /** Returns a UDP frame under {@code labels}, the outermost first. */
    static byte[] createLabelledFrame(Label... labels) {
        ByteBuffer frame = ByteBuffer.allocate(FRAME_LENGTH + 4 * labels.length);
        frame.position(12).putShort((short) 0x8847);
        for (int index = 0; index < labels.length; index++) {
            Label label = labels[index];
            int bottomOfStack = index == labels.length - 1 ? 0x100 : 0;
            frame.putInt(label.value() << 12 | label.trafficClass() << 9 | bottomOfStack | label.ttl());
        }
        return frame.put(createUdpFrame(1, 2, 3), HEADER_LENGTH, FRAME_LENGTH - HEADER_LENGTH)
                .array();
    }

    static List<Label> getLabels(byte[] bytes) {
        ByteBuffer frame = ByteBuffer.wrap(bytes).position(12);
        List<Label> labels = new ArrayList<>();
        boolean hasMore = frame.getShort() == (short) 0x8847;
        while (hasMore) {
            int entry = frame.getInt();
            labels.add(new Label(entry >>> 12, entry >> 9 & 7, entry & 0xff));
            hasMore = (entry & 0x100) == 0;
        }
        return labels;
    }

    static long getDestinationMac(byte[] frame) {
        return ByteBuffer.wrap(frame).getLong() >>> 16;
    }
}
