package io.bulkhead.lab.dataplane.replay;

import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Network;
import io.bulkhead.softswitch.link.Wiring;
import io.bulkhead.softswitch.pipeline.DropReason;
import io.bulkhead.softswitch.pipeline.FlowEntry;
import io.bulkhead.softswitch.pipeline.FlowTable;
import io.bulkhead.softswitch.pipeline.Frame;
import io.bulkhead.softswitch.pipeline.Group;
import io.bulkhead.softswitch.pipeline.GroupTable;
import io.bulkhead.softswitch.pipeline.Meter;
import io.bulkhead.softswitch.pipeline.Pipeline;
import io.bulkhead.softswitch.pipeline.SwitchTables;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Traces packets through past tables, as if all links were up and no meter dropped anything. For one thread. */
final class TableTracer implements Pipeline.Context {
    /** Ends a forwarding loop that no TTL ends. */
    private static final int MAX_LINK_COUNT = 1000;

    /**
     * The result of a trace, which holds until {@code untilNs}.
     *
     * @param ingressEntry the entry that stamps the packet with a path version; null if the ingress switch has none
     */
    record Walk(@Nullable FlowEntry ingressEntry, List<String> linkIds, boolean isComplete, long untilNs) {}

    private final Wiring wiring;
    private final Network network;
    private final List<SwitchHistory> histories;

    /** Its own tables stay empty: every lookup goes to a history. */
    private final Pipeline pipeline = new Pipeline(new SwitchTables(0, 0, (entry, reason, nowNs) -> {}), this);

    // The state of the current trace.
    private Interval interval = new Interval(0);
    private int switchIndex;
    private @Nullable FlowEntry ignoredEntry;
    private @Nullable FlowEntry stampingEntry;
    private @Nullable Frame outputFrame;
    private int outPort;

    TableTracer(Wiring wiring, List<SwitchHistory> histories) {
        this.wiring = wiring;
        this.histories = histories;
        network = wiring.getNetwork();
    }

    /** Traces a packet of {@code flow} at {@code timeNs}, as if the entry {@code ignored} did not exist. */
    Walk traceFlow(FlowDeclaration flow, @Nullable FlowEntry ignored, long timeNs) {
        FlowHeaders headers = flow.headers();
        interval = new Interval(timeNs);
        ignoredEntry = ignored;
        stampingEntry = null;
        switchIndex = wiring.getSwitchOfEndpoint(headers.source());
        Frame frame = forwardFrame(
                new Frame(flow.isReverse() ? headers.createReplyFrame(network) : headers.createFrame(network)),
                network.endpoints().get(headers.source()).port());
        FlowEntry ingressEntry = stampingEntry;
        List<String> linkIds = new ArrayList<>();
        while (frame != null && linkIds.size() < MAX_LINK_COUNT) {
            int linkEnd = wiring.findLinkEnd(switchIndex, outPort);
            if (linkEnd == Wiring.NO_LINK_END) {
                return new Walk(ingressEntry, linkIds, isDelivered(frame, headers.destination()), interval.untilNs);
            }
            linkIds.add(network.links().get(Wiring.getLinkIndex(linkEnd)).id());
            int farEnd = Wiring.getOppositeEnd(linkEnd);
            switchIndex = wiring.getSwitchOfLinkEnd(farEnd);
            frame = forwardFrame(frame, wiring.getPortOfLinkEnd(farEnd));
        }
        return new Walk(ingressEntry, linkIds, false, interval.untilNs);
    }

    /** Returns the first frame that the current switch outputs, if any. */
    private @Nullable Frame forwardFrame(Frame frame, int inPort) {
        outputFrame = null;
        pipeline.forwardFrame(frame, inPort, 0);
        return outputFrame;
    }

    private boolean isDelivered(Frame frame, int endpointIndex) {
        Endpoint destination = network.endpoints().get(endpointIndex);
        return switchIndex == wiring.getSwitchOfEndpoint(endpointIndex)
                && outPort == destination.port()
                && FlowHeaders.isAddressedTo(frame, destination);
    }

    @Override
    public @Nullable FlowEntry findEntry(FlowTable table, long[] key) {
        FlowEntry entry = histories.get(switchIndex).findEntry(table.getId(), key, ignoredEntry, interval);
        if (entry != null && entry.getCookie() != 0) {
            stampingEntry = entry;
        }
        return entry;
    }

    @Override
    public @Nullable Group findGroup(GroupTable groups, int groupId) {
        return histories.get(switchIndex).findGroup(groupId, interval);
    }

    @Override
    public void output(Frame frame, int port, long nowNs) {
        if (outputFrame == null) {
            outputFrame = frame;
            outPort = port;
        }
    }

    @Override
    public boolean admit(Meter meter, Frame frame, long nowNs) {
        return true;
    }

    @Override
    public boolean isPortUp(int port) {
        return true;
    }

    @Override
    public void sendToController(Frame frame, @Nullable FlowEntry entry) {}

    @Override
    public void drop(Frame frame, DropReason reason) {}
}
