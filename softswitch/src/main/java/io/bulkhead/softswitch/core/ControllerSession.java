package io.bulkhead.softswitch.core;

import io.bulkhead.softswitch.pipeline.Messages;
import org.projectfloodlight.openflow.protocol.OFAsyncSet;
import org.projectfloodlight.openflow.protocol.OFControllerRole;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFType;

/** A switch's state for one controller connection. */
public final class ControllerSession {
    /** The specification's defaults: a slave receives only port status. Bit n of a mask selects reason n. */
    private static final OFAsyncSet DEFAULT_ASYNC_CONFIG = Messages.FACTORY
            .buildAsyncSet()
            .setPacketInMaskEqualMaster(0b11)
            .setPortStatusMaskEqualMaster(0b111)
            .setPortStatusMaskSlave(0b111)
            .setFlowRemovedMaskEqualMaster(0b1111)
            .build();

    private final MessageSender sender;
    OFControllerRole role = OFControllerRole.ROLE_EQUAL;
    OFAsyncSet asyncConfig = DEFAULT_ASYNC_CONFIG;
    boolean hasReceivedHello;
    boolean isOpen = true;

    ControllerSession(MessageSender sender) {
        this.sender = sender;
    }

    public OFControllerRole getRole() {
        return role;
    }

    void send(OFMessage message) {
        sender.send(Messages.encode(message));
    }

    void sendEncoded(byte[] message) {
        sender.send(message);
    }

    /** Sends a packet-in, port status or flow-removed message if the controller subscribes to {@code reason}. */
    void sendAsynchronous(OFType type, int reason, byte[] message) {
        if (hasReceivedHello && (getAsyncMask(type) >>> reason & 1) != 0) {
            sender.send(message);
        }
    }

    private long getAsyncMask(OFType type) {
        boolean isSlave = role == OFControllerRole.ROLE_SLAVE;
        return switch (type) {
            case PACKET_IN -> isSlave ? asyncConfig.getPacketInMaskSlave() : asyncConfig.getPacketInMaskEqualMaster();
            case PORT_STATUS ->
                isSlave ? asyncConfig.getPortStatusMaskSlave() : asyncConfig.getPortStatusMaskEqualMaster();
            default -> isSlave ? asyncConfig.getFlowRemovedMaskSlave() : asyncConfig.getFlowRemovedMaskEqualMaster();
        };
    }

    OFMessage describeAsyncConfig(long xid) {
        return Messages.FACTORY
                .buildAsyncGetReply()
                .setXid(xid)
                .setPacketInMaskEqualMaster(asyncConfig.getPacketInMaskEqualMaster())
                .setPacketInMaskSlave(asyncConfig.getPacketInMaskSlave())
                .setPortStatusMaskEqualMaster(asyncConfig.getPortStatusMaskEqualMaster())
                .setPortStatusMaskSlave(asyncConfig.getPortStatusMaskSlave())
                .setFlowRemovedMaskEqualMaster(asyncConfig.getFlowRemovedMaskEqualMaster())
                .setFlowRemovedMaskSlave(asyncConfig.getFlowRemovedMaskSlave())
                .build();
    }
}
