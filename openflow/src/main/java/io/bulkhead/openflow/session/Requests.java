package io.bulkhead.openflow.session;

import java.util.List;
import org.projectfloodlight.openflow.protocol.OFControllerRole;
import org.projectfloodlight.openflow.protocol.OFFactories;
import org.projectfloodlight.openflow.protocol.OFFactory;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFVersion;
import org.projectfloodlight.openflow.types.OFBufferId;
import org.projectfloodlight.openflow.types.OFGroup;
import org.projectfloodlight.openflow.types.OFPort;
import org.projectfloodlight.openflow.types.TableId;
import org.projectfloodlight.openflow.types.U32;
import org.projectfloodlight.openflow.types.U64;

/** The messages that the driver sends, apart from table changes. A builder gets its xid from the session. */
final class Requests {
    /** Marks a message whose failure does not affect the tables. */
    static final long UNTRACKED_XID = 1;

    private static final OFFactory FACTORY = OFFactories.getFactory(OFVersion.OF_13);
    private static final long ALL_METERS = 0xffffffffL;
    private static final long PACKET_IN_BY_ACTION = 0b010;
    private static final long EVERY_PORT_STATUS = 0b111;

    private Requests() {}

    static OFMessage createHello() {
        U32 versions = U32.of(1L << OFVersion.OF_13.getWireVersion());
        return FACTORY.buildHello()
                .setXid(UNTRACKED_XID)
                .setElements(List.of(FACTORY.helloElemVersionbitmap(List.of(versions))))
                .build();
    }

    /** The slave masks stay 0: a follower receives no asynchronous message. */
    static OFMessage createAsyncConfiguration() {
        return FACTORY.buildAsyncSet()
                .setXid(UNTRACKED_XID)
                .setPacketInMaskEqualMaster(PACKET_IN_BY_ACTION)
                .setPortStatusMaskEqualMaster(EVERY_PORT_STATUS)
                .build();
    }

    static OFMessage createEchoReply(long xid, byte[] data) {
        return FACTORY.buildEchoReply().setXid(xid).setData(data).build();
    }

    static OFMessage createPacketOut(int switchPort, byte[] frame) {
        return FACTORY.buildPacketOut()
                .setXid(UNTRACKED_XID)
                .setBufferId(OFBufferId.NO_BUFFER)
                .setInPort(OFPort.CONTROLLER)
                .setActions(List.of(FACTORY.actions().output(OFPort.of(switchPort), 0)))
                .setData(frame)
                .build();
    }

    static OFMessage.Builder buildFeaturesRequest() {
        return FACTORY.buildFeaturesRequest();
    }

    static OFMessage.Builder buildEchoRequest() {
        return FACTORY.buildEchoRequest();
    }

    static OFMessage.Builder buildBarrierRequest() {
        return FACTORY.buildBarrierRequest();
    }

    static OFMessage.Builder buildRoleRequest(OFControllerRole role, U64 generationId) {
        return FACTORY.buildRoleRequest().setRole(role).setGenerationId(generationId);
    }

    static OFMessage.Builder buildFlowRead() {
        return FACTORY.buildFlowStatsRequest()
                .setTableId(TableId.ALL)
                .setOutPort(OFPort.ANY)
                .setOutGroup(OFGroup.ANY);
    }

    static OFMessage.Builder buildMeterRead() {
        return FACTORY.buildMeterConfigStatsRequest().setMeterId(ALL_METERS);
    }

    static OFMessage.Builder buildPortRead() {
        return FACTORY.buildPortDescStatsRequest();
    }

    static OFMessage.Builder buildCounterRead() {
        return FACTORY.buildMeterStatsRequest().setMeterId(ALL_METERS);
    }
}
