package io.bulkhead.openflow.session;

import io.bulkhead.openflow.wire.FlowMods;
import io.bulkhead.openflow.wire.MeterMods;
import io.bulkhead.openflow.wire.PortState;
import io.bulkhead.openflow.wire.Wire;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** One read of a switch's flow entries, meters and ports. Its results count only when all three are complete. */
final class TableRead {
    /** The flows and hops that the heap admits have less than one entry or meter for this many bytes. */
    private static final int HEAP_BYTES_PER_ITEM = 400;

    /** Bounds the memory that a switch can claim. */
    static final long MAX_ITEM_COUNT = Math.max(1_000_000, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_ITEM);

    final List<byte[]> entries = new ArrayList<>();
    final List<byte[]> meters = new ArrayList<>();

    /** The switch's messages are in order, so a port's last description or status is the newest. */
    final Int2ObjectMap<PortState> ports = new Int2ObjectOpenHashMap<>();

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
        } else if (xid == portXid) {
            PortState.readPorts(reply, this::updatePort);
            hasPorts = Wire.isLastPart(reply);
        }
    }

    /** Adds the entry or meter of an addition that was sent after the read. A barrier is ignored. */
    void addWrittenRule(byte[] message) {
        if (Wire.getType(message) == Wire.FLOW_MOD) {
            entries.add(message);
        } else if (Wire.getType(message) == Wire.METER_MOD) {
            meters.add(message);
        }
    }

    void updatePort(PortState port) {
        ports.put(port.number(), port);
    }

    boolean isComplete() {
        return hasEntries && hasMeters && hasPorts;
    }

    boolean isOversized() {
        return entries.size() + meters.size() + ports.size() > MAX_ITEM_COUNT;
    }
}
