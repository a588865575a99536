package io.bulkhead.openflow.session;

import static io.bulkhead.openflow.wire.Wire.FACTORY;

import io.bulkhead.openflow.pipeline.Frames;
import io.bulkhead.openflow.wire.MessageWriter;
import io.bulkhead.openflow.wire.PacketMessages;
import io.bulkhead.openflow.wire.Wire;
import java.util.List;
import org.projectfloodlight.openflow.protocol.OFControllerRole;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.types.OFGroup;
import org.projectfloodlight.openflow.types.OFPort;
import org.projectfloodlight.openflow.types.TableId;
import org.projectfloodlight.openflow.types.U32;
import org.projectfloodlight.openflow.types.U64;

/** The messages that the driver sends, apart from table changes. The session gives each request its xid. */
final class Requests {
    /** Marks a message whose failure does not affect the tables. */
    static final long UNTRACKED_XID = 1;

    private static final long ALL_METERS = 0xffffffffL;
    private static final long PACKET_IN_BY_ACTION = 0b010;
    private static final long EVERY_PORT_STATUS = 0b111;

    static final byte[] HELLO = encode(FACTORY.buildHello()
            .setElements(List.of(FACTORY.helloElemVersionbitmap(List.of(U32.of(1L << Wire.VERSION))))));

    /** The slave masks stay 0: a follower receives no asynchronous message. */
    static final byte[] ASYNC_CONFIGURATION = encode(FACTORY.buildAsyncSet()
            .setPacketInMaskEqualMaster(PACKET_IN_BY_ACTION)
            .setPortStatusMaskEqualMaster(EVERY_PORT_STATUS));

    static final byte[] FEATURES = encode(FACTORY.buildFeaturesRequest());
    static final byte[] TABLE_FEATURES = encode(FACTORY.buildTableFeaturesStatsRequest());
    static final byte[] METER_FEATURES = encode(FACTORY.buildMeterFeaturesStatsRequest());
    static final byte[] ECHO = encode(FACTORY.buildEchoRequest());
    static final byte[] BARRIER = encode(FACTORY.buildBarrierRequest());
    static final byte[] FLOW_READ = encode(FACTORY.buildFlowStatsRequest()
            .setTableId(TableId.ALL)
            .setOutPort(OFPort.ANY)
            .setOutGroup(OFGroup.ANY));

    /** The entries of the first table that have no cookie, which excludes the flows'. */
    static final byte[] FIXED_ENTRY_READ = encode(FACTORY.buildFlowStatsRequest()
            .setTableId(TableId.ZERO)
            .setCookieMask(U64.NO_MASK)
            .setOutPort(OFPort.ANY)
            .setOutGroup(OFGroup.ANY));

    static final byte[] TABLE_COUNTER_READ = encode(FACTORY.buildTableStatsRequest());
    static final byte[] METER_READ =
            encode(FACTORY.buildMeterConfigStatsRequest().setMeterId(ALL_METERS));
    static final byte[] PORT_READ = encode(FACTORY.buildPortDescStatsRequest());
    static final byte[] PORT_COUNTER_READ =
            encode(FACTORY.buildPortStatsRequest().setPortNo(OFPort.ANY));
    static final byte[] COUNTER_READ = encode(FACTORY.buildMeterStatsRequest().setMeterId(ALL_METERS));

    static final byte[] GENERATION_READ = createRoleRequest(OFControllerRole.ROLE_NOCHANGE, U64.ZERO);

    private static final byte[] MASTER_REQUEST = createRoleRequest(OFControllerRole.ROLE_MASTER, U64.ZERO);
    private static final int GENERATION_OFFSET = 16;

    private Requests() {}

    static byte[] createRoleRequest(OFControllerRole role, U64 generationId) {
        return encode(FACTORY.buildRoleRequest().setRole(role).setGenerationId(generationId));
    }

    static byte[] createMasterRequest(long generation) {
        byte[] request = Wire.copyMessage(MASTER_REQUEST);
        Wire.writeU32(request, GENERATION_OFFSET, generation >>> Integer.SIZE);
        Wire.writeU32(request, GENERATION_OFFSET + Integer.BYTES, generation);
        return request;
    }

    static byte[] createCounterRead(long meterId) {
        byte[] request = Wire.copyMessage(COUNTER_READ);
        Wire.writeU32(request, Wire.MULTIPART_BODY_OFFSET, meterId);
        return request;
    }

    static byte[] createEchoReply(byte[] request) {
        byte[] reply = new MessageWriter(Wire.ECHO_REPLY, request.length)
                .writeBytes(request, Wire.HEADER_LENGTH, request.length - Wire.HEADER_LENGTH)
                .finishMessage();
        Wire.setXid(reply, Wire.getXid(request));
        return reply;
    }

    static byte[] createPacketOut(int switchPort, byte[] frame) {
        return createPacketOut(OFPort.CONTROLLER.getPortNumber(), switchPort, frame);
    }

    static byte[] createPacketOut(int inPort, int switchPort, byte[] frame) {
        byte[] message = PacketMessages.createPacketOut(inPort, switchPort, Frames.getQueueId(frame), frame);
        Wire.setXid(message, UNTRACKED_XID);
        return message;
    }

    private static byte[] encode(OFMessage.Builder message) {
        return Wire.encodeMessage(message.setXid(UNTRACKED_XID).build());
    }
}
