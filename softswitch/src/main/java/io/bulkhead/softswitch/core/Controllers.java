package io.bulkhead.softswitch.core;

import static io.bulkhead.softswitch.pipeline.Messages.FACTORY;

import io.bulkhead.softswitch.pipeline.Bytes;
import io.bulkhead.softswitch.pipeline.FlowEntry;
import io.bulkhead.softswitch.pipeline.Frame;
import io.bulkhead.softswitch.pipeline.Messages;
import io.bulkhead.softswitch.pipeline.OpenFlowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.protocol.OFControllerRole;
import org.projectfloodlight.openflow.protocol.OFFlowRemovedReason;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFPortDesc;
import org.projectfloodlight.openflow.protocol.OFPortReason;
import org.projectfloodlight.openflow.protocol.OFRoleRequest;
import org.projectfloodlight.openflow.protocol.OFRoleRequestFailedCode;
import org.projectfloodlight.openflow.protocol.OFType;
import org.projectfloodlight.openflow.protocol.ver13.OFFlowRemovedReasonSerializerVer13;
import org.projectfloodlight.openflow.protocol.ver13.OFPacketInReasonSerializerVer13;
import org.projectfloodlight.openflow.protocol.ver13.OFPortReasonSerializerVer13;
import org.projectfloodlight.openflow.protocol.ver13.OFTypeSerializerVer13;
import org.projectfloodlight.openflow.types.U64;

/** The controller connections of one switch: their roles, and the asynchronous messages that they receive. */
final class Controllers {
    private static final int FLOW_REMOVED_MATCH_OFFSET = 48;

    // A packet-in has a match of the input port and, unless it is 0, the metadata.
    private static final int PACKET_IN_MATCH_OFFSET = 24;
    private static final int PACKET_IN_PADDING_LENGTH = 2;
    private static final short OXM_MATCH_TYPE = 1;
    private static final int IN_PORT_OXM_HEADER = 0x8000_0004;
    private static final int METADATA_OXM_HEADER = 0x8000_0408;
    private static final int IN_PORT_MATCH_LENGTH = 12;
    private static final int METADATA_MATCH_LENGTH = 24;

    private final List<ControllerSession> sessions = new ArrayList<>();

    /** Null until the first request for the master or slave role. */
    private @Nullable U64 generationId;

    void addSession(ControllerSession session) {
        sessions.add(session);
    }

    void removeSession(ControllerSession session) {
        session.isOpen = false;
        sessions.remove(session);
    }

    void removeAllSessions() {
        List.copyOf(sessions).forEach(this::removeSession);
    }

    void clearGenerationId() {
        generationId = null;
    }

    void changeRole(ControllerSession session, OFRoleRequest request) throws OpenFlowException {
        OFControllerRole role = request.getRole();
        if (role == OFControllerRole.ROLE_MASTER || role == OFControllerRole.ROLE_SLAVE) {
            // Generation IDs wrap around, so the specification compares them by their signed difference.
            if (generationId != null && request.getGenerationId().getValue() - generationId.getValue() < 0) {
                throw new OpenFlowException(OFRoleRequestFailedCode.STALE);
            }
            generationId = request.getGenerationId();
        }
        if (role == OFControllerRole.ROLE_MASTER) {
            for (ControllerSession other : sessions) {
                if (other.role == OFControllerRole.ROLE_MASTER) {
                    other.role = OFControllerRole.ROLE_SLAVE;
                }
            }
        }
        if (role != OFControllerRole.ROLE_NOCHANGE) {
            session.role = role;
        }
        session.send(FACTORY.buildRoleReply()
                .setXid(request.getXid())
                .setRole(session.role)
                .setGenerationId(generationId == null ? U64.NO_MASK : generationId)
                .build());
    }

    void sendPortStatus(OFPortDesc port) {
        OFMessage status = FACTORY.buildPortStatus()
                .setXid(0)
                .setReason(OFPortReason.MODIFY)
                .setDesc(port)
                .build();
        broadcast(OFType.PORT_STATUS, OFPortReasonSerializerVer13.MODIFY_VAL, Messages.encode(status));
    }

    /** The switch has no packet buffers, so a packet-in always carries the whole frame. */
    void sendPacketIn(Frame frame, @Nullable FlowEntry entry) {
        byte reason = entry != null && entry.isTableMiss()
                ? OFPacketInReasonSerializerVer13.NO_MATCH_VAL
                : OFPacketInReasonSerializerVer13.ACTION_VAL;
        int matchLength = frame.getMetadata() == 0 ? IN_PORT_MATCH_LENGTH : METADATA_MATCH_LENGTH;
        int frameOffset = PACKET_IN_MATCH_OFFSET + Bytes.alignLength(matchLength) + PACKET_IN_PADDING_LENGTH;
        ByteBuffer packetIn = Messages.startMessage(Messages.PACKET_IN, frameOffset + frame.getLength(), 0);
        packetIn.putInt(Messages.NO_BUFFER).putShort((short) frame.getLength()).put(reason);
        packetIn.put((byte) (entry == null ? 0 : entry.getTableId())).putLong(entry == null ? -1 : entry.getCookie());
        packetIn.putShort(OXM_MATCH_TYPE)
                .putShort((short) matchLength)
                .putInt(IN_PORT_OXM_HEADER)
                .putInt(frame.getInPort());
        if (frame.getMetadata() != 0) {
            packetIn.putInt(METADATA_OXM_HEADER).putLong(frame.getMetadata());
        }
        frame.writeTo(packetIn.position(frameOffset));
        broadcast(OFType.PACKET_IN, reason, Messages.finishMessage(packetIn));
    }

    void sendFlowRemoved(FlowEntry entry, OFFlowRemovedReason reason, long nowNs) {
        byte wireReason = OFFlowRemovedReasonSerializerVer13.toWireValue(reason);
        ByteBuffer match = entry.getEncodedMatch();
        ByteBuffer removal = Messages.startMessage(
                OFTypeSerializerVer13.FLOW_REMOVED_VAL, FLOW_REMOVED_MATCH_OFFSET + match.remaining(), 0);
        removal.putLong(entry.getCookie())
                .putShort((short) entry.getPriority())
                .put(wireReason)
                .put((byte) entry.getTableId());
        Messages.writeDuration(removal, nowNs - entry.getCreatedNs());
        // The timeouts are 0.
        removal.putInt(0)
                .putLong(entry.getPacketCount())
                .putLong(entry.getByteCount())
                .put(match);
        broadcast(OFType.FLOW_REMOVED, wireReason, Messages.finishMessage(removal));
    }

    private void broadcast(OFType type, int reason, byte[] message) {
        for (ControllerSession session : sessions) {
            session.sendAsynchronous(type, reason, message);
        }
    }
}
