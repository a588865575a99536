package io.bulkhead.softswitch.pipeline;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One element of an exact-match cache: the bytes of a frame that recurs, and what the tables of one switch last did with
 * them. Each element points to that of the output, so a frame from {@link #createFrame} needs no lookup while its entries
 * are unchanged. It is still counted and metered at each of them. Only the thread of the receiving switch changes an element.
 */
public final class CachedFrame {
    final byte[] bytes;

    // Fields instead of arrays, each of which would be one more cache miss. A pass through more tables is not cached.
    private @Nullable FlowEntry entry0;
    private @Nullable FlowEntry entry1;
    private @Nullable FlowEntry entry2;
    private @Nullable FlowEntry entry3;

    /** The length of the frame at each entry, in 16 bits each. */
    private long lengths;

    /** Null unless the result is complete. */
    private @Nullable SwitchTables tables;

    private long tablesVersion;
    private int inPort;
    private int entryCount;

    @Nullable
    Egress egress;

    int queueId;
    int outputLength;

    @Nullable
    CachedFrame output;

    /** Takes ownership of {@code bytes}. */
    public CachedFrame(byte[] bytes) {
        this.bytes = bytes;
    }

    public Frame createFrame() {
        return new Frame(this);
    }

    /** Returns whether a lookup of the bytes, arriving at {@code port}, would find the same entries in {@code current}. */
    boolean isValid(SwitchTables current, int port) {
        return tables == current
                && inPort == port
                && isUnchanged(entry0)
                && isUnchanged(entry1)
                && isUnchanged(entry2)
                && isUnchanged(entry3);
    }

    int getEntryCount() {
        return entryCount;
    }

    FlowEntry getEntry(int index) {
        return Objects.requireNonNull(index == 0 ? entry0 : index == 1 ? entry1 : index == 2 ? entry2 : entry3);
    }

    int getLengthAtEntry(int index) {
        return (char) (lengths >>> (Short.SIZE * index));
    }

    void clearResult() {
        tables = null;
        entry0 = null;
        entry1 = null;
        entry2 = null;
        entry3 = null;
        entryCount = 0;
        lengths = 0;
    }

    /** Returns false if the element is full. */
    boolean addEntry(FlowEntry entry, int frameLength) {
        switch (entryCount) {
            case 0 -> entry0 = entry;
            case 1 -> entry1 = entry;
            case 2 -> entry2 = entry;
            case 3 -> entry3 = entry;
            default -> {
                return false;
            }
        }
        lengths |= (long) frameLength << (Short.SIZE * entryCount++);
        return true;
    }

    /** Completes the result with the only output, and links {@code frame} to the element of its new bytes. */
    void finishResult(SwitchTables current, Frame frame, Egress outPort) {
        for (int index = 0; index < entryCount; index++) {
            getEntry(index).table.markCached(getEntry(index));
        }
        // An unchanged output keeps the results of the later switches.
        if (output == null || outPort != egress || !frame.hasBytes(output.bytes)) {
            output = new CachedFrame(frame.toByteArray());
        }
        tables = current;
        tablesVersion = current.getVersion();
        inPort = frame.getInPort();
        egress = outPort;
        queueId = frame.getQueueId();
        outputLength = frame.getLength();
        frame.shareBytes(output, outputLength);
    }

    private boolean isUnchanged(@Nullable FlowEntry entry) {
        return entry == null || entry.changeVersion <= tablesVersion;
    }
}
