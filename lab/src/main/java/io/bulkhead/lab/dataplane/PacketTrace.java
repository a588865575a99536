package io.bulkhead.lab.dataplane;

import io.bulkhead.lab.dataplane.replay.FlowHeaders;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.match.SampleFrame;
import io.bulkhead.softswitch.pipeline.Frame;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A view of the annotations of a flow's packet: fixed fields, and then the index of each link that it entered. */
record PacketTrace(IntArrayList words) {
    private static final int FLOW_INDEX = 0;
    private static final int SEQUENCE = 1;
    private static final int SOURCE = 2;
    private static final int DESTINATION = 3;
    private static final int SENT_NS = 4;
    private static final int COOKIE = 6;
    private static final int IS_FURTHER_COPY = 8;
    private static final int DELIVERED_HASH = 9;
    private static final int RECEIVER = 10;
    private static final int IS_FOREIGN_COPY = 12;
    private static final int FIRST_LINK = 13;
    private static final int INITIAL_CAPACITY = FIRST_LINK + 16;

    /** Bounds the trace of a packet in a forwarding loop. */
    private static final int MAX_LINK_COUNT = 1000;

    static void attach(Frame frame, int flowIndex, int sequence, FlowHeaders headers, int deliveredHash, long sentNs) {
        int[] words = new int[INITIAL_CAPACITY];
        words[FLOW_INDEX] = flowIndex;
        words[SEQUENCE] = sequence;
        words[DELIVERED_HASH] = deliveredHash;
        words[SOURCE] = headers.source();
        words[DESTINATION] = headers.destination();
        PacketTrace trace = new PacketTrace(IntArrayList.wrap(words, FIRST_LINK));
        trace.setLong(SENT_NS, sentNs);
        trace.setLong(RECEIVER, headers.receiver());
        frame.setAnnotations(trace.words);
    }

    /** Returns null for a frame that no flow sent, such as a probe. */
    static @Nullable PacketTrace find(Frame frame) {
        IntArrayList words = frame.getAnnotations();
        return words == null ? null : new PacketTrace(words);
    }

    /** Keeps the cookie of the ingress entry, or the tunnel ID that it gave this copy. Call it whenever a switch has finished with {@code frame}. */
    void recordCookie(Frame frame) {
        if (words.size() == FIRST_LINK) {
            long version = frame.getTunnelId() == 0 ? frame.getCookie() : frame.getTunnelId();
            setLong(COOKIE, version);
            words.set(IS_FURTHER_COPY, version == frame.getCookie() ? 0 : 1);
            long receiver = Receivers.findCopyTag(frame.getCookie(), frame.getPreviousTunnelId());
            words.set(IS_FOREIGN_COPY, frame.getTunnelId() == 0 || receiver == getLong(RECEIVER) ? 0 : 1);
        }
    }

    /** Returns whether this copy is for another receiver of the stream, which has packets of its own. */
    boolean isForeignCopy() {
        return words.getInt(IS_FOREIGN_COPY) != 0;
    }

    /** Returns whether the ingress entry has sent another copy before this one. */
    boolean isFurtherCopy() {
        return words.getInt(IS_FURTHER_COPY) != 0;
    }

    /** Returns whether {@code frame} has the bytes with which its destination must get it. */
    boolean isIntact(Frame frame) {
        return FlowHeaders.hashFrame(ByteBuffer.wrap(SampleFrame.removeQueueMark(frame.toByteArray())))
                == words.getInt(DELIVERED_HASH);
    }

    void addLink(int linkIndex) {
        if (words.size() < FIRST_LINK + MAX_LINK_COUNT) {
            words.add(linkIndex);
        }
    }

    int getFlowIndex() {
        return words.getInt(FLOW_INDEX);
    }

    int getSequence() {
        return words.getInt(SEQUENCE);
    }

    int getSource() {
        return words.getInt(SOURCE);
    }

    int getDestination() {
        return words.getInt(DESTINATION);
    }

    long getSentNs() {
        return getLong(SENT_NS);
    }

    long getCookie() {
        return getLong(COOKIE);
    }

    int[] copyLinks() {
        return Arrays.copyOfRange(words.elements(), FIRST_LINK, words.size());
    }

    boolean hasLinks(int[] linkIndexes) {
        return Arrays.equals(words.elements(), FIRST_LINK, words.size(), linkIndexes, 0, linkIndexes.length);
    }

    private long getLong(int index) {
        return (long) words.getInt(index) << 32 | Integer.toUnsignedLong(words.getInt(index + 1));
    }

    private void setLong(int index, long value) {
        words.set(index, (int) (value >>> 32));
        words.set(index + 1, (int) value);
    }
}
