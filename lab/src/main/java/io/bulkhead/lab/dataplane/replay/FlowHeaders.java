package io.bulkhead.lab.dataplane.replay;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Network;
import io.bulkhead.softswitch.pipeline.Frame;
import java.nio.ByteBuffer;

/** What a flow matches. {@code source} and {@code destination} are indexes in the network's endpoints. */
public record FlowHeaders(int source, int destination, IpProtocol protocol, int port) {
    /** The Ethernet minimum. Twenty a second, with two labels, are 11 kbit/s and fit the smallest reservations. */
    private static final int FRAME_LENGTH = 60;

    private static final int IP_HEADER_LENGTH = 20;
    private static final int CHECKSUM_OFFSET = Frame.ETHERNET_HEADER_LENGTH + 10;
    private static final int DESTINATION_IP_OFFSET = Frame.ETHERNET_HEADER_LENGTH + 16;
    private static final short SOURCE_PORT = (short) 49152;

    public static FlowHeaders of(FlowSpec flow, Network network) {
        return new FlowHeaders(
                network.getEndpointIndex(flow.getSource()),
                network.getEndpointIndex(flow.getDestination()),
                flow.getProtocol(),
                flow.getPort());
    }

    /** Returns whether {@code frame} is a plain IPv4 packet that {@code endpoint} would accept. */
    public static boolean isAddressedTo(Frame frame, Endpoint endpoint) {
        return frame.getEthType() == Frame.ETH_TYPE_IPV4
                && ByteBuffer.wrap(frame.toByteArray()).getInt(DESTINATION_IP_OFFSET) == endpoint.ip();
    }

    /** Returns an Ethernet frame of this flow, without a transport checksum. */
    public byte[] createFrame(Network network) {
        return createFrame(network, SOURCE_PORT, (short) port);
    }

    /** Returns a frame with {@code port} as its source port. Its destination port is 0, which no flow matches. */
    byte[] createReplyFrame(Network network) {
        return createFrame(network, (short) port, (short) 0);
    }

    public FlowHeaders swapEndpoints() {
        return new FlowHeaders(destination, source, protocol, port);
    }

    private byte[] createFrame(Network network, short sourcePort, short destinationPort) {
        Endpoint sender = network.endpoints().get(source);
        Endpoint receiver = network.endpoints().get(destination);
        boolean isTcp = protocol == IpProtocol.TCP;
        int packetLength = FRAME_LENGTH - Frame.ETHERNET_HEADER_LENGTH;
        ByteBuffer frame = ByteBuffer.allocate(FRAME_LENGTH);
        frame.putShort((short) (receiver.mac() >>> 32)).putInt((int) receiver.mac());
        frame.putShort((short) (sender.mac() >>> 32)).putInt((int) sender.mac());
        frame.putShort((short) Frame.ETH_TYPE_IPV4);
        // Version and header length, total length, identification and flags, TTL, protocol, checksum.
        frame.putShort((short) 0x4500).putShort((short) packetLength).putInt(0);
        frame.put((byte) 64).put((byte) (isTcp ? 6 : 17)).putShort((short) 0);
        frame.putInt(sender.ip()).putInt(receiver.ip());
        frame.putShort(sourcePort).putShort(destinationPort);
        if (isTcp) {
            // Sequence and acknowledgement numbers; a header of five words with the ACK flag.
            frame.putLong(0).putShort((short) 0x5010);
        } else {
            frame.putShort((short) (packetLength - IP_HEADER_LENGTH));
        }
        return frame.putShort(CHECKSUM_OFFSET, computeIpChecksum(frame)).array();
    }

    private static short computeIpChecksum(ByteBuffer frame) {
        int sum = 0;
        for (int offset = 0; offset < IP_HEADER_LENGTH; offset += Short.BYTES) {
            sum += Short.toUnsignedInt(frame.getShort(Frame.ETHERNET_HEADER_LENGTH + offset));
        }
        sum = (sum & 0xFFFF) + (sum >>> 16);
        return (short) ~(sum + (sum >>> 16));
    }
}
