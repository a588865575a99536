package io.bulkhead.openflow.session;

import java.util.ArrayList;
import java.util.List;
import org.projectfloodlight.openflow.protocol.OFFlowStatsEntry;
import org.projectfloodlight.openflow.protocol.OFFlowStatsReply;
import org.projectfloodlight.openflow.protocol.OFMeterConfig;
import org.projectfloodlight.openflow.protocol.OFMeterConfigStatsReply;
import org.projectfloodlight.openflow.protocol.OFPortDesc;
import org.projectfloodlight.openflow.protocol.OFPortDescStatsReply;
import org.projectfloodlight.openflow.protocol.OFStatsReply;

/** One read of a switch's flow entries, meters and ports. Its results count only when all three are complete. */
final class TableRead {
    /** Bounds the memory that a switch can claim. Each label has at most a few entries and meters. */
    static final int MAX_ITEM_COUNT = 1_000_000;

    final List<OFFlowStatsEntry> entries = new ArrayList<>();
    final List<OFMeterConfig> meters = new ArrayList<>();
    final List<OFPortDesc> ports = new ArrayList<>();

    private final long flowXid;
    private final long meterXid;
    private final long portXid;
    private boolean hasEntries;
    private boolean hasMeters;
    private boolean hasPorts;

    TableRead(SwitchSession session) {
        flowXid = session.sendRequest(Requests.buildFlowRead());
        meterXid = session.sendRequest(Requests.buildMeterRead());
        portXid = session.sendRequest(Requests.buildPortRead());
    }

    void addReply(OFStatsReply reply) {
        boolean isLastPart = SwitchSession.isLastPart(reply);
        if (reply instanceof OFFlowStatsReply part && reply.getXid() == flowXid) {
            entries.addAll(part.getEntries());
            hasEntries = isLastPart;
        } else if (reply instanceof OFMeterConfigStatsReply part && reply.getXid() == meterXid) {
            meters.addAll(part.getEntries());
            hasMeters = isLastPart;
        } else if (reply instanceof OFPortDescStatsReply part && reply.getXid() == portXid) {
            ports.addAll(part.getEntries());
            hasPorts = isLastPart;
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
