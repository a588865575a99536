package io.bulkhead.openflow.wire;

import java.util.function.Consumer;

/**
 * What a switch reports of one port. A port status starts every switchover, and loading openflowj's classes for the
 * first one would delay it by milliseconds.
 */
public record PortState(int number, boolean isUp, long speedKbps) {
    private static final int REASON_OFFSET = 8;
    private static final int DELETE_REASON = 1;
    private static final int STATUS_PORT_OFFSET = 16;

    // The layout of an ofp_port.
    private static final int CONFIG_OFFSET = 32;
    private static final int STATE_OFFSET = 36;
    private static final int SPEED_OFFSET = 56;
    private static final int PORT_LENGTH = 64;
    private static final long PORT_DOWN_FLAG = 1;
    private static final long NO_RECEIVE_FLAG = 4;
    private static final long NO_FORWARD_FLAG = 32;
    private static final long LINK_DOWN_FLAG = 1;
    private static final long LIVE_FLAG = 4;

    public static PortState createAbsent(int number) {
        return new PortState(number, false, 0);
    }

    /** A deleted port is down. */
    public static PortState readStatus(byte[] portStatus) {
        PortState port = readPort(portStatus, STATUS_PORT_OFFSET);
        return portStatus[REASON_OFFSET] == DELETE_REASON ? createAbsent(port.number) : port;
    }

    /** Passes the ports in one part of a port description reply to {@code consumer}. */
    public static void readPorts(byte[] reply, Consumer<PortState> consumer) {
        for (int offset = Wire.MULTIPART_BODY_OFFSET; offset < reply.length; offset += PORT_LENGTH) {
            consumer.accept(readPort(reply, offset));
        }
    }

    /** A switch clears LIVE when BFD fails on a port that still has a signal. A port that is blocked in one direction counts as down. */
    private static PortState readPort(byte[] message, int offset) {
        Wire.checkLength(message, offset + PORT_LENGTH);
        boolean isUp =
                (Wire.readU32(message, offset + CONFIG_OFFSET) & (PORT_DOWN_FLAG | NO_RECEIVE_FLAG | NO_FORWARD_FLAG))
                                == 0
                        && (Wire.readU32(message, offset + STATE_OFFSET) & (LINK_DOWN_FLAG | LIVE_FLAG)) == LIVE_FLAG;
        return new PortState((int) Wire.readU32(message, offset), isUp, Wire.readU32(message, offset + SPEED_OFFSET));
    }
}
