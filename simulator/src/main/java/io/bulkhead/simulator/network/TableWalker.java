package io.bulkhead.simulator.network;

import io.bulkhead.model.network.Endpoint;
import io.bulkhead.softswitch.pipeline.DropReason;
import io.bulkhead.softswitch.pipeline.FlowEntry;
import io.bulkhead.softswitch.pipeline.FlowTable;
import io.bulkhead.softswitch.pipeline.Frame;
import io.bulkhead.softswitch.pipeline.Meter;
import io.bulkhead.softswitch.pipeline.Pipeline;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs one frame through the switches' real pipelines in no time, without touching their meters. */
final class TableWalker implements Pipeline.Context {
    /** The parent keeps an unused hop for a while at a rate below this. It is the metered rate of a 10 kbit/s flow. */
    private static final long MIN_FLOW_RATE_KBPS = 8;

    private final boolean followsStandby;
    private long version;
    private @Nullable Frame outputFrame;
    private int outputPort;
    private boolean isThrottled;
    private int loadedWireCount;

    private TableWalker(boolean followsStandby) {
        this.followsStandby = followsStandby;
    }

    /** Returns null if the ingress switch has no such entry. */
    static @Nullable Walk walk(
            SwitchNode ingress, Endpoint source, Endpoint destination, Frame frame, boolean standby) {
        TableWalker walker = new TableWalker(standby);
        List<Wire> wires = new ArrayList<>();
        SwitchNode node = ingress;
        Frame output = walker.forwardFrame(node, source.port(), frame);
        if (walker.version == 0) {
            return null;
        }
        while (output != null) {
            Wire wire = node.wires.get(walker.outputPort);
            if (wire == null) {
                boolean isDelivered = destination.equals(node.endpoints.get(walker.outputPort))
                        && output.getEthType() == Frame.ETH_TYPE_IPV4;
                return new Walk(
                        walker.version, ingress, wires, isDelivered, walker.loadedWireCount, walker.isThrottled);
            }
            boolean isLoop = wires.contains(wire);
            wires.add(wire);
            walker.loadedWireCount += walker.isThrottled ? 0 : 1;
            node = wire.to();
            output = isLoop ? null : walker.forwardFrame(node, wire.toPort(), output);
        }
        return new Walk(walker.version, ingress, wires, false, walker.loadedWireCount, walker.isThrottled);
    }

    private @Nullable Frame forwardFrame(SwitchNode node, int inPort, Frame frame) {
        outputFrame = null;
        new Pipeline(node.core.getTables(), this).forwardFrame(frame, inPort, 0);
        return outputFrame;
    }

    @Override
    public @Nullable FlowEntry findEntry(FlowTable table, long[] key) {
        FlowEntry entry = table.findBest(key, null);
        // Only ingress entries have a cookie.
        if (entry != null && entry.getCookie() != 0) {
            entry = followsStandby ? table.findBest(key, entry) : entry;
            version = entry == null ? 0 : entry.getCookie();
        }
        return entry;
    }

    @Override
    public boolean admit(Meter meter, Frame frame, long nowNs) {
        isThrottled |= meter.getRate() < MIN_FLOW_RATE_KBPS;
        return true;
    }

    @Override
    public void output(Frame frame, int port, long nowNs) {
        outputFrame = frame;
        outputPort = port;
    }

    @Override
    public void sendToController(Frame frame, @Nullable FlowEntry entry) {
        // The walk ends here, because there is no output frame.
    }

    @Override
    public void drop(Frame frame, DropReason reason) {
        // The walk ends here, because there is no output frame.
    }

    @Override
    public boolean isPortUp(int port) {
        return true;
    }
}
