package io.bulkhead.controller.domain.transit;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.domain.NeighbourMessage;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.controller.domain.state.NetworkState;
import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.network.Network;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.Report;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;

/** The channels to the neighbouring domains, one for each boundary port. */
public final class Neighbours {
    private final NetworkState network;
    private final Environment environment;
    private final Int2ObjectMap<NeighbourChannel> channels = new Int2ObjectLinkedOpenHashMap<>();

    /** The same channels, for the loops of every step. */
    private final NeighbourChannel[] allChannels;

    private long droppedFrameCount;

    public Neighbours(Interior interior, DataPlane dataPlane, Environment environment) {
        this.network = interior.network;
        this.environment = environment;
        int hostMtu = Network.getHostMtu(interior.inventory);
        for (BoundaryPort port : interior.inventory.getPortsList()) {
            channels.put(
                    port.getNumber(),
                    new NeighbourChannel(port.getNumber(), hostMtu, dataPlane, environment.getTimeNs()));
        }
        allChannels = channels.values().toArray(new NeighbourChannel[0]);
    }

    public void updatePortStates(long nowNs) {
        for (Int2ObjectMap.Entry<NeighbourChannel> entry : channels.int2ObjectEntrySet()) {
            int port = entry.getIntKey();
            entry.getValue()
                    .setState(network.isPortDown(port), network.isPortUsable(port), environment.getRandom(), nowNs);
        }
    }

    /** Returns an empty message for a frame that is dropped. */
    public NeighbourMessage receiveFrame(int port, byte[] payload) {
        NeighbourChannel channel = channels.get(port);
        NeighbourMessage message = channel == null ? null : channel.receiveFrame(payload, environment.getTimeNs());
        if (message == null) {
            droppedFrameCount++;
            return NeighbourMessage.getDefaultInstance();
        }
        return message;
    }

    public void notifyUpstream(int entryPort, int routeLabel) {
        NeighbourChannel channel = channels.get(entryPort);
        if (channel != null) {
            channel.addFailedRoute(routeLabel);
        }
    }

    public void sendDueFrames(long nowNs) {
        for (NeighbourChannel channel : allChannels) {
            channel.sendDueFrames(nowNs);
        }
    }

    public boolean hasDuePortStatus(long nowNs) {
        for (NeighbourChannel channel : allChannels) {
            if (channel.isReportDue(nowNs)) {
                return true;
            }
        }
        return false;
    }

    /** Adds the status of every port, or only of those that changed. */
    public void addPortStatuses(Report.Builder report, boolean includeUnchanged, long nowNs) {
        for (NeighbourChannel channel : allChannels) {
            if (includeUnchanged || channel.isReportDue(nowNs)) {
                report.addPorts(channel.takeStatus(nowNs));
            }
        }
    }

    public long getDroppedFrameCount() {
        return droppedFrameCount;
    }
}
