package io.bulkhead.openflow.pipeline;

import static com.google.common.base.Preconditions.checkArgument;

import io.bulkhead.model.AccessPort;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.RuleId.HopId;
import io.bulkhead.openflow.wire.Wire;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.projectfloodlight.openflow.types.IPv4Address;
import org.projectfloodlight.openflow.types.MacAddress;

/** The Ethernet frames that controllers send and receive. Received frames come from other domains: none is trusted. */
public final class Frames {
    /** The next hop of every endpoint's host. Each switch answers ARP for it without a controller. */
    public static final IPv4Address GATEWAY_IP = IPv4Address.of("169.254.1.1");

    public static final MacAddress GATEWAY_MAC = MacAddress.of("06:42:48:00:00:01");

    public static final int MIN_FRAME_LENGTH = 60;

    /** IEEE 802 Local Experimental EtherType 1. */
    static final int NEIGHBOUR_ETHER_TYPE = 0x88b5;

    /** IEEE 802 Local Experimental EtherType 2. */
    static final int AGE_MARKER_ETHER_TYPE = 0x88b6;

    static final int MPLS_ETHER_TYPE = 0x8847;

    /** The source address of the only probes that a dormant hop passes. */
    static final MacAddress DORMANT_PROBE_MAC = MacAddress.of("06:42:48:00:00:02");

    static final int DATA_TRAFFIC_CLASS = 0;
    static final int PROBE_TRAFFIC_CLASS = 1;
    static final int INITIAL_TTL = 255;

    private static final int MAX_PAYLOAD_LENGTH = 1400;
    private static final int ETHER_TYPE_OFFSET = 12;
    private static final int HEADER_LENGTH = 14;
    private static final int PAYLOAD_OFFSET = HEADER_LENGTH + Short.BYTES;
    private static final int NONCE_OFFSET = HEADER_LENGTH + Integer.BYTES;
    private static final int BOTTOM_OF_STACK = 1 << 8;

    /** Below the labels of routes, segments and endpoints. MPLS reserves it for maintenance packets. */
    static final int LINK_TOKEN_LABEL = 13;

    /** Reserved likewise. */
    static final int LOOPBACK_TOKEN_LABEL = 14;

    /** A locally administered MAC address, with 20 bits each for a boundary port and a route label. */
    private static final long HOP_ADDRESS_PREFIX = 0x0a;

    private static final int SOURCE_ADDRESS_OFFSET = 6;

    private static final int VLAN_ETHER_TYPE = 0x8100;
    private static final int VLAN_TAG_LENGTH = 4;
    private static final int MIN_IP_HEADER_LENGTH = 20;
    private static final int FRAGMENT_OFFSET = HEADER_LENGTH + 6;
    private static final int SOURCE_IP_OFFSET = HEADER_LENGTH + 12;
    private static final int MORE_FRAGMENTS = 0x2000;

    /** The flag {@link #MORE_FRAGMENTS}, and the fragment's offset in its datagram. */
    private static final int FRAGMENT_MASK = 0x3fff;

    private Frames() {}

    /** The payload follows its length, since Ethernet pads short frames. */
    public static byte[] encodeNeighbourMessage(byte[] payload) {
        checkArgument(
                payload.length <= MAX_PAYLOAD_LENGTH,
                "payload has %s bytes; the limit is %s",
                payload.length,
                MAX_PAYLOAD_LENGTH);
        return startFrame(NEIGHBOUR_ETHER_TYPE, PAYLOAD_OFFSET + payload.length)
                .putShort((short) payload.length)
                .put(payload)
                .array();
    }

    public static Optional<byte[]> decodeNeighbourMessage(byte[] frame) {
        if (!hasEtherType(frame, NEIGHBOUR_ETHER_TYPE, PAYLOAD_OFFSET)) {
            return Optional.empty();
        }
        int length = Wire.readU16(frame, HEADER_LENGTH);
        if (length > Math.min(MAX_PAYLOAD_LENGTH, frame.length - PAYLOAD_OFFSET)) {
            return Optional.empty();
        }
        return Optional.of(Arrays.copyOfRange(frame, PAYLOAD_OFFSET, PAYLOAD_OFFSET + length));
    }

    public static byte[] encodeAgeMarker(int length) {
        return startFrame(AGE_MARKER_ETHER_TYPE, length).array();
    }

    public static byte[] encodeProbe(int routeLabel, long nonce) {
        return startFrame(MPLS_ETHER_TYPE, NONCE_OFFSET + Long.BYTES)
                .putInt(routeLabel << 12 | PROBE_TRAFFIC_CLASS << 9 | BOTTOM_OF_STACK | INITIAL_TTL)
                .putLong(nonce)
                .array();
    }

    public static byte[] encodeQueuedProbe(int routeLabel, int queueClass, long nonce) {
        return ByteBuffer.wrap(encodeProbe(routeLabel, nonce))
                .put(MacAddress.of(Queues.getMac(Queues.getQueueId(queueClass))).getBytes())
                .array();
    }

    /** Returns the queue that the destination address of a controller's {@code frame} selects. */
    public static int getQueueId(byte[] frame) {
        return Queues.findQueueId(Wire.readU64(frame, 0) >>> Short.SIZE);
    }

    public static byte[] encodeDormantProbe(int routeLabel, long nonce) {
        return ByteBuffer.wrap(encodeProbe(routeLabel, nonce))
                .put(SOURCE_ADDRESS_OFFSET, DORMANT_PROBE_MAC.getBytes())
                .array();
    }

    /** A token is a probe with a label that no boundary port admits, so it crosses one link. */
    public static byte[] encodeLinkToken(long nonce, int frameLength) {
        return Arrays.copyOf(encodeProbe(LINK_TOKEN_LABEL, nonce), frameLength);
    }

    public static byte[] encodeLoopbackToken(long nonce, int frameLength) {
        return Arrays.copyOf(encodeProbe(LOOPBACK_TOKEN_LABEL, nonce), frameLength);
    }

    /** {@code probe} must have a nonce. */
    public static boolean isLinkToken(byte[] probe) {
        return Wire.readU32(probe, HEADER_LENGTH) >>> 12 == LINK_TOKEN_LABEL;
    }

    public static OptionalLong decodeProbeNonce(byte[] frame) {
        return hasEtherType(frame, MPLS_ETHER_TYPE, NONCE_OFFSET + Long.BYTES)
                ? OptionalLong.of(Wire.readU64(frame, NONCE_OFFSET))
                : OptionalLong.empty();
    }

    /** Returns the source address that a route's last hop writes, since it replaces the route label. */
    static long encodeHopAddress(int boundaryPort, int routeLabel) {
        return HOP_ADDRESS_PREFIX << 40 | (long) boundaryPort << 20 | routeLabel;
    }

    /** Returns the last hop that {@code probe} has passed. The rest of the frame may be malformed. */
    public static Optional<HopId> decodeLastHop(byte[] probe) {
        if (probe.length < HEADER_LENGTH) {
            return Optional.empty();
        }
        long address = Wire.readU64(probe, SOURCE_ADDRESS_OFFSET) >>> Short.SIZE;
        return address >>> 40 == HOP_ADDRESS_PREFIX
                ? Optional.of(new HopId((int) (address >>> 20) & 0xfffff, (int) address & 0xfffff))
                : Optional.empty();
    }

    /** Returns 0 if {@code received} is no IPv4 packet. */
    static int findSourceIp(byte[] received) {
        byte[] frame = removeVlanTag(received);
        return hasEtherType(frame, Pipeline.IPV4, HEADER_LENGTH + MIN_IP_HEADER_LENGTH)
                ? (int) Wire.readU32(frame, SOURCE_IP_OFFSET)
                : 0;
    }

    /** The result lacks the MAC addresses too. */
    private static byte[] removeVlanTag(byte[] frame) {
        return hasEtherType(frame, VLAN_ETHER_TYPE, HEADER_LENGTH)
                ? Arrays.copyOfRange(frame, VLAN_TAG_LENGTH, frame.length)
                : frame;
    }

    /**
     * Returns the matches that the datagram would have had as a plain flow's, by destination port and by source port, if the IPv4
     * packet {@code received} is the first fragment of a UDP datagram.
     */
    static List<FlowMatch> decodeFirstFragment(byte[] received, AccessPort source) {
        byte[] frame = removeVlanTag(received);
        int portsOffset = HEADER_LENGTH + Integer.BYTES * (frame[HEADER_LENGTH] & 0xf);
        if ((Wire.readU16(frame, FRAGMENT_OFFSET) & FRAGMENT_MASK) != MORE_FRAGMENTS
                || frame.length < portsOffset + Integer.BYTES) {
            return List.of();
        }
        int destinationIp = (int) Wire.readU32(frame, SOURCE_IP_OFFSET + Integer.BYTES);
        return List.of(
                new FlowMatch(
                        source.getNumber(),
                        destinationIp,
                        IpProtocol.UDP,
                        Wire.readU16(frame, portsOffset + Short.BYTES)),
                new FlowMatch(
                        source.getNumber(), destinationIp, IpProtocol.UDP, Wire.readU16(frame, portsOffset), true));
    }

    private static ByteBuffer startFrame(int etherType, int length) {
        return ByteBuffer.allocate(Math.max(length, MIN_FRAME_LENGTH))
                .put(GATEWAY_MAC.getBytes())
                .put(GATEWAY_MAC.getBytes())
                .putShort((short) etherType);
    }

    private static boolean hasEtherType(byte[] frame, int etherType, int minLength) {
        return frame.length >= minLength && Wire.readU16(frame, ETHER_TYPE_OFFSET) == etherType;
    }
}
