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

    /** A frame that a switch has output. */
    private record Copy(Frame frame, int port) {}

    private final boolean followsStandby;
    private final List<Copy> copies = new ArrayList<>();
    private long cookie;
    private boolean isThrottled;
    private int loadedWireCount;

    private TableWalker(boolean followsStandby) {
        this.followsStandby = followsStandby;
    }

    /** Returns null if the ingress switch has no such path. A second copy counts as the standby. */
    static @Nullable Walk walk(
            SwitchNode ingress, Endpoint source, Receiver destination, Frame frame, boolean standby) {
        TableWalker walker = new TableWalker(false);
        Copy first = walker.enterNetwork(ingress, source, destination, standby ? frame.copy() : frame);
        if (standby && walker.copies.size() > 1) {
            return walker.followCopy(ingress, destination, walker.copies.get(1), true);
        }
        if (standby) {
            walker = new TableWalker(true);
            first = walker.enterNetwork(ingress, source, destination, frame);
        }
        return walker.cookie == 0 ? null : walker.followCopy(ingress, destination, first, false);
    }

    /** An entry that serves only other receivers counts as none. */
    private @Nullable Copy enterNetwork(SwitchNode ingress, Endpoint source, Receiver destination, Frame frame) {
        forwardFrame(ingress, source.port(), frame);
        if (copies.removeIf(copy -> !destination.ownsCopy(copy.frame)) && copies.isEmpty()) {
            cookie = 0;
        }
        return copies.isEmpty() ? null : copies.get(0);
    }

    private Walk followCopy(SwitchNode ingress, Receiver destination, @Nullable Copy first, boolean isDuplicate) {
        long version = first == null || first.frame.getTunnelId() == 0 ? cookie : first.frame.getTunnelId();
        List<Wire> wires = new ArrayList<>();
        SwitchNode node = ingress;
        Copy output = first;
        while (output != null) {
            Wire wire = node.wires.get(output.port);
            if (wire == null) {
                boolean isDelivered = destination.accepts(node, output.port, output.frame);
                return new Walk(version, isDuplicate, ingress, wires, isDelivered, loadedWireCount, isThrottled);
            }
            boolean isLoop = wires.contains(wire);
            wires.add(wire);
            loadedWireCount += isThrottled ? 0 : 1;
            node = wire.to();
            output = isLoop ? null : forwardFrame(node, wire.toPort(), output.frame);
        }
        return new Walk(version, isDuplicate, ingress, wires, false, loadedWireCount, isThrottled);
    }

    /** Returns the first of the {@link #copies}. */
    private @Nullable Copy forwardFrame(SwitchNode node, int inPort, Frame frame) {
        copies.clear();
        new Pipeline(node.core.getTables(), this).forwardFrame(frame, inPort, 0);
        return copies.isEmpty() ? null : copies.get(0);
    }

    @Override
    public @Nullable FlowEntry findEntry(FlowTable table, long[] key) {
        FlowEntry entry = table.findBest(key, null);
        // Only ingress entries have a positive cookie.
        if (entry != null && entry.getCookie() > 0) {
            entry = followsStandby ? table.findBest(key, entry) : entry;
            cookie = entry == null ? 0 : entry.getCookie();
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
        copies.add(new Copy(frame, port));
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
