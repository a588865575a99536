package io.bulkhead.softswitch.pipeline;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A mutable Ethernet frame with one owner at a time. Headroom makes a label push move only the Ethernet header. */
public final class Frame {
    public static final int ETHERNET_HEADER_LENGTH = 14;
    public static final int MAX_LENGTH = 9216;

    /** The output queues of each port. */
    public static final int QUEUE_COUNT = 8;

    public static final int ETH_TYPE_IPV4 = 0x0800;
    public static final int ETH_TYPE_MPLS = 0x8847;
    static final int ETH_TYPE_ARP = 0x0806;
    static final int PROTOCOL_TCP = 6;
    static final int PROTOCOL_UDP = 17;
    static final int VLAN_PRESENT = 0x1000;

    private static final int ETH_TYPE_MPLS_MULTICAST = 0x8848;
    private static final int ETH_TYPE_VLAN = 0x8100;
    private static final int ETH_TYPE_SERVICE_VLAN = 0x88a8;
    private static final int VLAN_TAG_LENGTH = 4;
    private static final int VLAN_ID_MASK = 0x0fff;
    private static final int VLAN_PCP_SHIFT = 13;
    private static final int ETH_TYPE_OFFSET = 12;
    private static final int LABEL_LENGTH = 4;
    private static final int HEADROOM = 3 * LABEL_LENGTH;
    private static final int BOTTOM_OF_STACK = 0x100;
    private static final int IPV4_HEADER_LENGTH = 20;
    private static final int TCP_FLAGS_OFFSET = 12;
    private static final int ARP_LENGTH = 28;

    private static final VarHandle SHORTS = MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private static final long[] NO_KEY = {};
    private static final byte[] NO_BUFFER = {};

    private long[] key = NO_KEY;
    private byte[] buffer = NO_BUFFER;
    private int start;
    private int length;

    /** If set, it has the bytes, and {@link #buffer} does not. */
    private @Nullable CachedFrame cached;

    private boolean isKeyStale = true;
    private int inPort;
    private int queueId;
    private long metadata;
    private long cookie;
    private long tunnelId;
    private long previousTunnelId;
    private long lagNs;
    private @Nullable IntArrayList annotations;

    /** Copies {@code bytes}, which start at the destination address and have no frame check sequence. */
    public Frame(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public Frame(byte[] bytes, int offset, int length) {
        if (length < ETHERNET_HEADER_LENGTH) {
            throw new IllegalArgumentException("frame length is " + length + "; expected at least 14");
        }
        copyBytes(bytes, offset, length);
    }

    Frame(CachedFrame cached) {
        shareBytes(cached, cached.bytes.length);
    }

    public int getLength() {
        return length;
    }

    public byte[] toByteArray() {
        return cached != null ? cached.bytes.clone() : Arrays.copyOfRange(buffer, start, buffer.length);
    }

    public void writeTo(ByteBuffer output) {
        output.put(cached != null ? cached.bytes : buffer, cached != null ? 0 : start, length);
    }

    boolean hasBytes(byte[] bytes) {
        return Arrays.equals(buffer, start, buffer.length, bytes, 0, bytes.length);
    }

    @Nullable
    CachedFrame getCached() {
        return cached;
    }

    /** {@code sharedLength} is the length of the bytes of {@code element}, which the caller knows without a cache miss. */
    void shareBytes(CachedFrame element, int sharedLength) {
        cached = element;
        length = sharedLength;
    }

    /** Must precede every lookup and every change of the bytes. */
    void unshareBytes() {
        if (cached != null) {
            copyBytes(cached.bytes, 0, length);
            cached = null;
        }
    }

    private void copyBytes(byte[] bytes, int offset, int byteCount) {
        buffer = new byte[HEADROOM + byteCount];
        System.arraycopy(bytes, offset, buffer, HEADROOM, byteCount);
        start = HEADROOM;
        length = byteCount;
    }

    /** Returns how much later than on an ideal network the frame is being forwarded, as after a slow tunnel. */
    public long getLagNs() {
        return lagNs;
    }

    public void setLagNs(long lagNs) {
        this.lagNs = lagNs;
    }

    /** Returns the port on which the frame entered its current switch. */
    public int getInPort() {
        return inPort;
    }

    /** Returns the last non-zero cookie among the entries that the frame matched in its current switch, or 0. */
    public long getCookie() {
        return cookie;
    }

    /** Returns an observer's out-of-band data. Links carry it, but no table sees it and it takes no capacity. */
    public @Nullable IntArrayList getAnnotations() {
        return annotations;
    }

    public void setAnnotations(@Nullable IntArrayList annotations) {
        this.annotations = annotations;
    }

    public int getEthType() {
        return cached != null ? Bytes.readU16(cached.bytes, ETH_TYPE_OFFSET) : getShort(ETH_TYPE_OFFSET);
    }

    /** Resets the state that belongs to one pass through one switch. */
    void enterSwitch(int port) {
        isKeyStale = true;
        inPort = port;
        queueId = 0;
        metadata = 0;
        cookie = 0;
        tunnelId = 0;
        previousTunnelId = 0;
    }

    public Frame copy() {
        Frame copy = new Frame(toByteArray());
        copy.inPort = inPort;
        copy.queueId = queueId;
        copy.metadata = metadata;
        copy.cookie = cookie;
        copy.tunnelId = tunnelId;
        copy.previousTunnelId = previousTunnelId;
        copy.lagNs = lagNs;
        copy.annotations = annotations == null ? null : annotations.clone();
        return copy;
    }

    /** Returns the output queue that the current switch has selected; 0 by default. */
    public int getQueueId() {
        return queueId;
    }

    public void setQueueId(int queueId) {
        this.queueId = queueId;
    }

    /** Returns the tunnel ID that the current switch has set last, or 0. No port is a tunnel, so it changes no frame. */
    public long getTunnelId() {
        return tunnelId;
    }

    /** Returns, for an observer, the value that {@link #getTunnelId} has replaced. */
    public long getPreviousTunnelId() {
        return previousTunnelId;
    }

    void setTunnelId(long tunnelId) {
        previousTunnelId = this.tunnelId;
        this.tunnelId = tunnelId;
    }

    void setCookie(long cookie) {
        this.cookie = cookie;
    }

    public long getMetadata() {
        return metadata;
    }

    void writeMetadata(long value, long mask) {
        metadata = (metadata & ~mask) | (value & mask);
        isKeyStale = true;
    }

    /** Returns the match fields in the layout of {@link Field}. The array is reused. */
    long[] getKey() {
        if (isKeyStale) {
            key = key == NO_KEY ? new long[Field.KEY_WORD_COUNT] : key;
            extractKey();
            isKeyStale = false;
        }
        return key;
    }

    static boolean isVlanType(int ethType) {
        return ethType == ETH_TYPE_VLAN || ethType == ETH_TYPE_SERVICE_VLAN;
    }

    static boolean isMplsType(int ethType) {
        return ethType == ETH_TYPE_MPLS || ethType == ETH_TYPE_MPLS_MULTICAST;
    }

    /** As on Open vSwitch, the key describes what follows the first VLAN tag. */
    private void extractKey() {
        int tagLength = getTagLength();
        int ethType = getShort(ETH_TYPE_OFFSET + tagLength);
        int payload = ETHERNET_HEADER_LENGTH + tagLength;
        key[0] = (long) inPort << 32;
        key[1] = (long) ethType << 48 | getAddress(0);
        key[2] = 0;
        key[3] = getAddress(6);
        key[4] = metadata;
        key[5] = 0;
        if (tagLength != 0) {
            // The bit that marks the tag as present replaces the drop eligibility.
            key[5] = (long) (getShort(ETHERNET_HEADER_LENGTH) | VLAN_PRESENT) << Field.VLAN_VID.shift;
        }
        if (isMplsType(ethType) && getLength() >= payload + LABEL_LENGTH) {
            key[0] |= getInt(payload) & 0xFFFF_FF00L;
        } else if (ethType == ETH_TYPE_IPV4 && getLength() >= payload + IPV4_HEADER_LENGTH) {
            extractIpv4Fields(payload);
        } else if (hasArpPacket()) {
            key[2] = readField(HeaderField.ARP_SPA) << 32 | readField(HeaderField.ARP_TPA);
            key[5] |= readField(HeaderField.ARP_OP) << 32;
        }
    }

    private int getTagLength() {
        return isVlanType(getEthType()) && getLength() >= ETHERNET_HEADER_LENGTH + VLAN_TAG_LENGTH
                ? VLAN_TAG_LENGTH
                : 0;
    }

    private void extractIpv4Fields(int header) {
        int protocol = getByte(header + 9);
        key[0] |= protocol;
        key[2] = (long) getInt(header + 12) << 32 | Integer.toUnsignedLong(getInt(header + 16));
        int transport = header + 4 * (getByte(header) & 0xF);
        // As on Open vSwitch, even the first fragment has the ports 0.
        boolean isWhole = (getShort(header + 6) & 0x3FFF) == 0;
        if ((protocol == PROTOCOL_TCP || protocol == PROTOCOL_UDP) && isWhole && transport + 4 <= getLength()) {
            key[5] |= Integer.toUnsignedLong(getInt(transport));
        }
        boolean hasTransportHeader = (getShort(header + 6) & 0x1FFF) == 0;
        if (protocol == PROTOCOL_TCP && hasTransportHeader && transport + TCP_FLAGS_OFFSET + 2 <= getLength()) {
            key[3] |= (getShort(transport + TCP_FLAGS_OFFSET) & Field.TCP_FLAGS.maxValue) << Field.TCP_FLAGS.shift;
        }
    }

    /** As OpenFlow requires, the new label starts as a copy of the one below it, or with the TTL of the IP header. */
    void pushLabel(int ethType) {
        int label;
        if (hasLabel()) {
            label = getInt(ETHERNET_HEADER_LENGTH) & ~BOTTOM_OF_STACK;
        } else {
            label = BOTTOM_OF_STACK | (hasIpv4Header() ? getByte(ETHERNET_HEADER_LENGTH + 8) : 0);
        }
        moveEthernetHeader(-LABEL_LENGTH, ethType);
        setInt(ETHERNET_HEADER_LENGTH, label);
    }

    void popLabel(int ethType) {
        if (hasLabel()) {
            moveEthernetHeader(LABEL_LENGTH, ethType);
        }
    }

    /** The new tag starts as a copy of the one below it. */
    void pushVlanTag(int ethType) {
        int control = getTagLength() == 0 ? 0 : getShort(ETHERNET_HEADER_LENGTH);
        int payloadType = getEthType();
        moveEthernetHeader(-VLAN_TAG_LENGTH, ethType);
        setInt(ETHERNET_HEADER_LENGTH, control << Short.SIZE | payloadType);
    }

    void popVlanTag() {
        if (getTagLength() != 0) {
            moveEthernetHeader(VLAN_TAG_LENGTH, getShort(ETH_TYPE_OFFSET + VLAN_TAG_LENGTH));
        }
    }

    void setVlanId(int vlanId) {
        setTagBits(vlanId, VLAN_ID_MASK);
    }

    void setVlanPriority(int priority) {
        setTagBits(priority << VLAN_PCP_SHIFT, -1 << VLAN_PCP_SHIFT);
    }

    private void setTagBits(int bits, int mask) {
        if (getTagLength() != 0) {
            int control = (getShort(ETHERNET_HEADER_LENGTH) & ~mask) | (bits & mask);
            SHORTS.set(buffer, start + ETHERNET_HEADER_LENGTH, (short) control);
            isKeyStale = true;
        }
    }

    /** Replaces the bits of the top label stack entry that {@code mask} selects. */
    void setLabelBits(int bits, int mask) {
        if (hasLabel()) {
            setInt(ETHERNET_HEADER_LENGTH, (getInt(ETHERNET_HEADER_LENGTH) & ~mask) | (bits & mask));
        }
    }

    /** Returns false if the TTL has expired. */
    boolean decrementLabelTtl() {
        if (!hasLabel()) {
            return true;
        }
        int ttl = getByte(ETHERNET_HEADER_LENGTH + 3);
        if (ttl <= 1) {
            return false;
        }
        buffer[start + ETHERNET_HEADER_LENGTH + 3] = (byte) (ttl - 1);
        return true;
    }

    /** Writes the low bytes of {@code value}, if the frame has the field. */
    void writeField(HeaderField field, long value) {
        if (field.offset < ETHERNET_HEADER_LENGTH || hasArpPacket()) {
            int offset = getOffset(field);
            for (int index = 0; index < field.length; index++) {
                buffer[start + offset + index] = (byte) (value >>> (Byte.SIZE * (field.length - 1 - index)));
            }
            isKeyStale = true;
        }
    }

    private long readField(HeaderField field) {
        long value = 0;
        int offset = getOffset(field);
        for (int index = 0; index < field.length; index++) {
            value = value << Byte.SIZE | getByte(offset + index);
        }
        return value;
    }

    private int getOffset(HeaderField field) {
        return field.offset < ETHERNET_HEADER_LENGTH ? field.offset : field.offset + getTagLength();
    }

    private void moveEthernetHeader(int distance, int ethType) {
        if (start + distance < 0) {
            byte[] grown = new byte[HEADROOM + buffer.length];
            System.arraycopy(buffer, 0, grown, HEADROOM, buffer.length);
            buffer = grown;
            start += HEADROOM;
        }
        System.arraycopy(buffer, start, buffer, start + distance, ETH_TYPE_OFFSET);
        start += distance;
        length -= distance;
        SHORTS.set(buffer, start + ETH_TYPE_OFFSET, (short) ethType);
        isKeyStale = true;
    }

    private boolean hasLabel() {
        return isMplsType(getEthType()) && getLength() >= ETHERNET_HEADER_LENGTH + LABEL_LENGTH;
    }

    private boolean hasIpv4Header() {
        return getEthType() == ETH_TYPE_IPV4 && getLength() >= ETHERNET_HEADER_LENGTH + IPV4_HEADER_LENGTH;
    }

    private boolean hasArpPacket() {
        int tagLength = getTagLength();
        return getShort(ETH_TYPE_OFFSET + tagLength) == ETH_TYPE_ARP
                && getLength() >= ETHERNET_HEADER_LENGTH + tagLength + ARP_LENGTH;
    }

    private long getAddress(int offset) {
        return (long) getShort(offset) << 32 | Integer.toUnsignedLong(getInt(offset + 2));
    }

    private int getByte(int offset) {
        return Byte.toUnsignedInt(buffer[start + offset]);
    }

    private int getShort(int offset) {
        return Short.toUnsignedInt((short) SHORTS.get(buffer, start + offset));
    }

    private int getInt(int offset) {
        return (int) INTS.get(buffer, start + offset);
    }

    private void setInt(int offset, int value) {
        INTS.set(buffer, start + offset, value);
        isKeyStale = true;
    }
}
