package io.bulkhead.model.match;

import io.bulkhead.model.EthernetHeader;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.LanHost;
import io.bulkhead.model.Prefix;
import io.bulkhead.model.network.Addresses;
import io.bulkhead.model.network.Endpoint;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A frame of a flow as a device sends it, and as the network must deliver it. The lab and the simulator check the switches with
 * it, so it is derived from the request and the network alone, and shares no code with the switches' entries.
 */
public final class SampleFrame {
    /** The Ethernet minimum, without a VLAN tag. */
    private static final int LENGTH = 60;

    private static final long GATEWAY_MAC = Addresses.parseMac("06:42:48:00:00:01");
    private static final List<Long> QUEUE_MACS =
            List.of(Addresses.parseMac("06:42:48:00:01:02"), Addresses.parseMac("06:42:48:00:01:03"));
    private static final int SOURCE_MAC_OFFSET = 6;
    private static final int HEADER_LENGTH = 14;
    private static final int VLAN_TAG_LENGTH = 4;
    private static final int IP_HEADER_LENGTH = 20;
    private static final int CHECKSUM_OFFSET = 10;
    private static final int CLIENT_PORT = 49_152;

    /** For a flow that takes any protocol. RFC 3692 reserves it for tests. */
    private static final int TEST_PROTOCOL = 253;

    private final byte[] sent;
    private final byte[] delivered;

    /**
     * @param direction its {@code source} sends the frame
     * @param isReply the flow's port is the source port. The destination port is then 0, which no flow matches.
     */
    public SampleFrame(FlowSpec direction, boolean isReply, Endpoint source, Endpoint destination) {
        int sourceIp = selectIp(source, direction.hasSourcePrefix() ? direction.getSourcePrefix() : null);
        long sourceMac = findMac(source, sourceIp);
        if (direction.hasEthernet()) {
            sent = createFrame(direction.getEthernet(), sourceMac, new byte[LENGTH - HEADER_LENGTH]);
            delivered = sent;
            return;
        }
        int destinationIp = direction.getGroupIp() != 0
                ? direction.getGroupIp()
                : selectIp(destination, direction.hasDestinationPrefix() ? direction.getDestinationPrefix() : null);
        byte[] packet = createPacket(direction, isReply, sourceIp, destinationIp);
        boolean isMulticast = direction.getGroupIp() != 0;
        long lastMac =
                isMulticast ? 0x0100_5e00_0000L + (destinationIp & 0x7f_ffff) : findMac(destination, destinationIp);
        sent = createFrame(createIpHeader(source, isMulticast ? lastMac : GATEWAY_MAC), sourceMac, packet);
        delivered = createFrame(createIpHeader(destination, lastMac), GATEWAY_MAC, packet);
    }

    public byte[] getSent() {
        return sent;
    }

    public byte[] getDelivered() {
        return delivered;
    }

    /**
     * Gives {@code frame} the source address that a device sees, and returns it. An IP packet leaves a switch's tables with the
     * address of queue 2 or 3, which the port replaces with the gateway's (docs/switches.md).
     */
    public static byte[] removeQueueMark(byte[] frame) {
        ByteBuffer bytes = ByteBuffer.wrap(frame);
        long sourceMac = frame.length < HEADER_LENGTH ? 0 : bytes.getLong(SOURCE_MAC_OFFSET) >>> Short.SIZE;
        if (QUEUE_MACS.contains(sourceMac)) {
            bytes.putShort(SOURCE_MAC_OFFSET + Integer.BYTES, (short) GATEWAY_MAC);
        }
        return frame;
    }

    /** Prefers the last of the endpoint's hosts that is within {@code prefix}. */
    private static int selectIp(Endpoint endpoint, @Nullable Prefix prefix) {
        List<Prefix> prefixes = prefix == null ? endpoint.listPrefixes() : List.of(prefix);
        Prefix last = prefixes.get(prefixes.size() - 1);
        int ip = last.getAddress() | ~Prefixes.getMask(last) >>> 1;
        for (LanHost host : endpoint.lan().hosts()) {
            ip = Prefixes.containsIp(prefixes, host.getIp()) ? host.getIp() : ip;
        }
        return ip;
    }

    private static long findMac(Endpoint endpoint, int ip) {
        long otherMac = endpoint.isLan() ? endpoint.lan().nextHopMac() : endpoint.mac();
        return endpoint.lan().hosts().stream()
                .filter(host -> host.getIp() == ip)
                .mapToLong(LanHost::getMac)
                .findFirst()
                .orElse(otherMac);
    }

    private static EthernetHeader createIpHeader(Endpoint endpoint, long destinationMac) {
        EthernetHeader.Builder header = EthernetHeader.newBuilder()
                .setDestinationMac(destinationMac)
                .setEtherType(PacketMatches.IPV4_ETHER_TYPE);
        return (endpoint.lan().vlanId() == 0
                        ? header
                        : header.setVlanId(endpoint.lan().vlanId()))
                .build();
    }

    private static byte[] createFrame(EthernetHeader header, long sourceMac, byte[] payload) {
        ByteBuffer frame = ByteBuffer.allocate(LENGTH + (header.hasVlanId() ? VLAN_TAG_LENGTH : 0));
        for (long mac : new long[] {header.getDestinationMac(), sourceMac}) {
            frame.putShort((short) (mac >>> Integer.SIZE)).putInt((int) mac);
        }
        if (header.hasVlanId()) {
            frame.putShort((short) 0x8100).putShort((short) (header.getPcp() << 13 | header.getVlanId()));
        }
        return frame.putShort((short) header.getEtherType()).put(payload).array();
    }

    /** The packet has no transport checksum. It is a first fragment if the flow has a port and allows fragments. */
    private static byte[] createPacket(FlowSpec direction, boolean isReply, int sourceIp, int destinationIp) {
        int number = IpProtocols.getNumber(direction);
        ByteBuffer packet = ByteBuffer.allocate(LENGTH - HEADER_LENGTH);
        // Version and header length, total length, identification and flags, TTL, protocol, checksum.
        packet.putShort((short) 0x4500).putShort((short) packet.capacity());
        packet.putInt(direction.getAllowFragments() ? 0x2000 : 0);
        packet.put((byte) 64)
                .put((byte) (number == IpProtocols.ANY ? TEST_PROTOCOL : number))
                .putShort((short) 0);
        packet.putInt(sourceIp).putInt(destinationIp);
        packet.putShort((short) (isReply ? direction.getPort() : CLIENT_PORT));
        packet.putShort((short) (isReply ? 0 : direction.getPort()));
        if (number == IpProtocols.TCP) {
            // Sequence and acknowledgement numbers; a header of five words with the ACK flag.
            packet.putLong(0).putShort((short) 0x5010);
        } else {
            packet.putShort((short) (packet.capacity() - IP_HEADER_LENGTH));
        }
        int sum = 0;
        for (int offset = 0; offset < IP_HEADER_LENGTH; offset += Short.BYTES) {
            sum += Short.toUnsignedInt(packet.getShort(offset));
        }
        sum = (sum & 0xffff) + (sum >>> Short.SIZE);
        return packet.putShort(CHECKSUM_OFFSET, (short) ~(sum + (sum >>> Short.SIZE)))
                .array();
    }
}
