package io.bulkhead.openflow.session;

import io.bulkhead.openflow.wire.Wire;
import org.projectfloodlight.openflow.protocol.OFControllerRole;
import org.projectfloodlight.openflow.protocol.OFRoleReply;
import org.projectfloodlight.openflow.types.U64;

/**
 * Puts a follower's connection in the slave role. The request needs a generation ID, and a higher one than the
 * leader's would fence the leader, so it reads the switch's own and repeats it.
 */
final class SlaveRole implements SessionHandler {
    private static final U64 UNDEFINED_GENERATION = U64.NO_MASK;

    private final SwitchSession session;
    private long readXid;
    private long slaveXid = SwitchSession.NO_XID;

    SlaveRole(SwitchSession session) {
        this.session = session;
        readXid = readGeneration(session);
    }

    @Override
    public void onMessage(byte[] encoded) {
        if (Wire.getType(encoded) == Wire.ROLE_REPLY && Wire.getXid(encoded) == readXid) {
            OFRoleReply reply = (OFRoleReply) Wire.decodeMessage(encoded);
            U64 generation = reply.getGenerationId().equals(UNDEFINED_GENERATION) ? U64.ZERO : reply.getGenerationId();
            slaveXid = session.sendRequest(Requests.createRoleRequest(OFControllerRole.ROLE_SLAVE, generation));
        } else if (Wire.getType(encoded) == Wire.ERROR
                && Wire.getXid(encoded) == slaveXid
                && SwitchError.read(encoded).isStaleGeneration()) {
            readXid = readGeneration(session);
        }
    }

    private static long readGeneration(SwitchSession session) {
        return session.sendRequest(Requests.GENERATION_READ);
    }
}
