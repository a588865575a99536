package io.bulkhead.softswitch.core;

import static io.bulkhead.softswitch.pipeline.Messages.FACTORY;

import io.bulkhead.softswitch.pipeline.FlowEntry;
import io.bulkhead.softswitch.pipeline.Frame;
import io.bulkhead.softswitch.pipeline.OpenFlowException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.protocol.OFControllerRole;
import org.projectfloodlight.openflow.protocol.OFFlowMod;
import org.projectfloodlight.openflow.protocol.OFFlowRemovedReason;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFPacketInReason;
import org.projectfloodlight.openflow.protocol.OFPortDesc;
import org.projectfloodlight.openflow.protocol.OFPortReason;
import org.projectfloodlight.openflow.protocol.OFRoleRequest;
import org.projectfloodlight.openflow.protocol.OFRoleRequestFailedCode;
import org.projectfloodlight.openflow.protocol.match.Match;
import org.projectfloodlight.openflow.protocol.match.MatchField;
import org.projectfloodlight.openflow.protocol.ver13.OFFlowRemovedReasonSerializerVer13;
import org.projectfloodlight.openflow.protocol.ver13.OFPacketInReasonSerializerVer13;
import org.projectfloodlight.openflow.protocol.ver13.OFPortReasonSerializerVer13;
import org.projectfloodlight.openflow.types.OFBufferId;
import org.projectfloodlight.openflow.types.OFMetadata;
import org.projectfloodlight.openflow.types.OFPort;
import org.projectfloodlight.openflow.types.TableId;
import org.projectfloodlight.openflow.types.U64;

/** The controller connections of one switch: their roles, and the asynchronous messages that they receive. */
final class Controllers {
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
        broadcast(
                FACTORY.buildPortStatus()
                        .setXid(0)
                        .setReason(OFPortReason.MODIFY)
                        .setDesc(port)
                        .build(),
                OFPortReasonSerializerVer13.MODIFY_VAL);
    }

    /** The switch has no packet buffers, so a packet-in always carries the whole frame. */
    void sendPacketIn(Frame frame, @Nullable FlowEntry entry) {
        Match.Builder match = FACTORY.buildMatch().setExact(MatchField.IN_PORT, OFPort.of(frame.getInPort()));
        if (frame.getMetadata() != 0) {
            match.setExact(MatchField.METADATA, OFMetadata.ofRaw(frame.getMetadata()));
        }
        OFPacketInReason reason =
                entry != null && entry.isTableMiss() ? OFPacketInReason.NO_MATCH : OFPacketInReason.ACTION;
        OFMessage packetIn = FACTORY.buildPacketIn()
                .setXid(0)
                .setBufferId(OFBufferId.NO_BUFFER)
                .setTotalLen(frame.getLength())
                .setReason(reason)
                .setTableId(entry == null ? TableId.ZERO : TableId.of(entry.getTableId()))
                .setCookie(entry == null ? U64.NO_MASK : U64.of(entry.getCookie()))
                .setMatch(match.build())
                .setData(frame.toByteArray())
                .build();
        broadcast(packetIn, OFPacketInReasonSerializerVer13.toWireValue(reason));
    }

    void sendFlowRemoved(FlowEntry entry, OFFlowRemovedReason reason, long nowNs) {
        OFFlowMod definition = entry.getDefinition();
        long durationNs = nowNs - entry.getCreatedNs();
        OFMessage flowRemoved = FACTORY.buildFlowRemoved()
                .setXid(0)
                .setReason(reason)
                .setTableId(definition.getTableId())
                .setPriority(definition.getPriority())
                .setCookie(definition.getCookie())
                .setMatch(definition.getMatch())
                .setDurationSec(durationNs / 1_000_000_000)
                .setDurationNsec(durationNs % 1_000_000_000)
                .setPacketCount(U64.of(entry.getPacketCount()))
                .setByteCount(U64.of(entry.getByteCount()))
                .build();
        broadcast(flowRemoved, OFFlowRemovedReasonSerializerVer13.toWireValue(reason));
    }

    private void broadcast(OFMessage message, int reason) {
        for (ControllerSession session : sessions) {
            session.sendAsynchronous(message, reason);
        }
    }
}
