package io.bulkhead.softswitch.link;

import io.bulkhead.softswitch.core.OpenFlowSwitch;
import io.bulkhead.softswitch.core.Port;
import io.bulkhead.softswitch.core.SwitchLimits;
import io.bulkhead.softswitch.core.SwitchOutput;
import io.bulkhead.softswitch.pipeline.DropReason;
import io.bulkhead.softswitch.pipeline.Frame;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** A switch with what is plugged into it. Its link ports are added before its access ports. */
final class SwitchNode implements SwitchOutput {
    /** Access ports have no capacity limit; this is only the speed that they report. */
    private static final long ACCESS_SPEED_KBPS = 10_000_000;

    final OpenFlowSwitch openFlowSwitch;
    boolean isPowered = true;
    boolean isDeadlineScheduled;

    private final int index;
    private final FabricObserver observer;
    private final IntArrayList endpointIndexes = new IntArrayList();
    private LinkEnd[] linkEnds = {};

    SwitchNode(int index, long datapathId, SwitchLimits limits, FabricObserver observer) {
        this.index = index;
        this.observer = observer;
        openFlowSwitch = new OpenFlowSwitch(datapathId, limits, this);
    }

    void addLinkEnd(LinkEnd linkEnd) {
        linkEnds = Arrays.copyOf(linkEnds, linkEnds.length + 1);
        linkEnds[linkEnd.port.getIndex()] = linkEnd;
        linkEnd.port.attachMedium(linkEnd);
    }

    Port addAccessPort(int number, int endpointIndex) {
        endpointIndexes.add(endpointIndex);
        return openFlowSwitch.addPort(number, ACCESS_SPEED_KBPS);
    }

    void setPowered(boolean isPowered, long nowNs) {
        if (isPowered == this.isPowered) {
            return;
        }
        this.isPowered = isPowered;
        if (!isPowered) {
            openFlowSwitch.disconnectAll();
        } else {
            openFlowSwitch.reboot();
            for (LinkEnd linkEnd : linkEnds) {
                openFlowSwitch.setPortUp(linkEnd.port, false);
            }
            observer.onReboot(index, nowNs);
        }
    }

    /** Only access ports have no medium of their own. */
    @Override
    public void transmit(Port port, Frame frame, long nowNs) {
        observer.onDelivered(frame, endpointIndexes.getInt(port.getIndex() - linkEnds.length));
    }

    @Override
    public void onDrop(Frame frame, DropReason reason) {
        observer.onDropped(frame, reason);
    }

    @Override
    public void onTableChange(byte[] change, long nowNs) {
        observer.onTableChange(index, change, nowNs);
    }
}
