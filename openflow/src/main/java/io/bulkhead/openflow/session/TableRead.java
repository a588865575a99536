package io.bulkhead.openflow.session;

import io.bulkhead.openflow.wire.FlowMods;
import io.bulkhead.openflow.wire.MeterMods;
import io.bulkhead.openflow.wire.Wire;
import java.util.ArrayList;
import java.util.List;
import org.projectfloodlight.openflow.protocol.OFPortDesc;
import org.projectfloodlight.openflow.protocol.OFPortDescStatsReply;

/** One read of a switch's flow entries, meters and ports. Its results count only when all three are complete. */
final class TableRead {
    /** Bounds the memory that a switch can claim. Each label has at most a few entries and meters. */
    static final int MAX_ITEM_COUNT = 1_000_000;

    final List<byte[]> entries = new ArrayList<>();
    final List<byte[]> meters = new ArrayList<>();
    final List<OFPortDesc> ports = new ArrayList<>();

    private final long flowXid;
    private final long meterXid;
    private final long portXid;
    private boolean hasEntries;
    private boolean hasMeters;
    private boolean hasPorts;

    TableRead(SwitchSession session) {
        flowXid = session.sendRequest(Requests.FLOW_READ);
        meterXid = session.sendRequest(Requests.METER_READ);
        portXid = session.sendRequest(Requests.PORT_READ);
    }

    void addReply(byte[] reply) {
        long xid = Wire.getXid(reply);
        if (xid == flowXid) {
            FlowMods.readEntries(reply, entries::add);
            hasEntries = Wire.isLastPart(reply);
        } else if (xid == meterXid) {
            MeterMods.readMeters(reply, meters::add);
            hasMeters = Wire.isLastPart(reply);
        } else if (xid == portXid && Wire.decodeMessage(reply) instanceof OFPortDescStatsReply part) {
            ports.addAll(part.getEntries());
            hasPorts = Wire.isLastPart(reply);
        }
    }

    /** Applies a port status that arrived after the port's description, so that the result is never older. */
    void updatePort(OFPortDesc port, boolean isDeleted) {
        boolean wasRead = ports.removeIf(other -> other.getPortNo().equals(port.getPortNo()));
        if (!isDeleted && (wasRead || hasPorts)) {
            ports.add(port);
        }
    }

    boolean isComplete() {
        return hasEntries && hasMeters && hasPorts;
    }

    boolean isOversized() {
        return entries.size() + meters.size() + ports.size() > MAX_ITEM_COUNT;
    }
}
