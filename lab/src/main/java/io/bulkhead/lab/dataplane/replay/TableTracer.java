package io.bulkhead.lab.dataplane.replay;

import io.bulkhead.model.Receivers;
import io.bulkhead.model.match.SampleFrame;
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
import java.util.Arrays;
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
     * @param version the tunnel ID of this copy, or else the entry's cookie
     * @param hasDuplicate whether the entry sends the packet on a second path too
     */
    record Walk(
            @Nullable FlowEntry ingressEntry,
            long version,
            boolean hasDuplicate,
            List<String> linkIds,
            boolean isComplete,
            long untilNs) {}

    private record Copy(Frame frame, int port) {}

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
    private final List<Copy> copies = new ArrayList<>();

    TableTracer(Wiring wiring, List<SwitchHistory> histories) {
        this.wiring = wiring;
        this.histories = histories;
        network = wiring.getNetwork();
    }

    /** Traces a packet of {@code flow} at {@code timeNs}, as if the entry {@code ignored} did not exist. Of several copies, it follows that at {@code copyIndex}. */
    Walk traceFlow(FlowDeclaration flow, @Nullable FlowEntry ignored, int copyIndex, long timeNs) {
        FlowHeaders headers = flow.headers();
        interval = new Interval(timeNs);
        ignoredEntry = ignored;
        stampingEntry = null;
        switchIndex = wiring.getSwitchOfEndpoint(headers.source());
        SampleFrame sample = headers.createSample(network, flow.isReverse());
        forwardFrame(
                new Frame(sample.getSent()),
                network.endpoints().get(headers.source()).port());
        boolean hasOtherReceivers = copies.removeIf(copy ->
                Receivers.findCopyTag(copy.frame.getCookie(), copy.frame.getPreviousTunnelId()) != headers.receiver());
        FlowEntry ingressEntry = hasOtherReceivers && copies.isEmpty() ? null : stampingEntry;
        boolean hasDuplicate = copies.size() > 1;
        Copy copy = findCopy(copyIndex);
        long version = copy == null ? 0 : copy.frame.getTunnelId();
        if (version == 0 && ingressEntry != null) {
            version = ingressEntry.getCookie();
        }
        List<String> linkIds = new ArrayList<>();
        boolean isComplete = false;
        while (copy != null && linkIds.size() < MAX_LINK_COUNT) {
            int linkEnd = wiring.findLinkEnd(switchIndex, copy.port);
            if (linkEnd == Wiring.NO_LINK_END) {
                isComplete = isAtEndpoint(copy.port, headers.destination())
                        && Arrays.equals(SampleFrame.removeQueueMark(copy.frame.toByteArray()), sample.getDelivered());
                break;
            }
            linkIds.add(network.links().get(Wiring.getLinkIndex(linkEnd)).id());
            int farEnd = Wiring.getOppositeEnd(linkEnd);
            switchIndex = wiring.getSwitchOfLinkEnd(farEnd);
            forwardFrame(copy.frame, wiring.getPortOfLinkEnd(farEnd));
            copy = findCopy(0);
        }
        return new Walk(ingressEntry, version, hasDuplicate, linkIds, isComplete, interval.untilNs);
    }

    /** Sets {@link #copies} to the frames that the current switch outputs. */
    private void forwardFrame(Frame frame, int inPort) {
        copies.clear();
        pipeline.forwardFrame(frame, inPort, 0);
    }

    private @Nullable Copy findCopy(int index) {
        return index < copies.size() ? copies.get(index) : null;
    }

    private boolean isAtEndpoint(int outPort, int endpointIndex) {
        return switchIndex == wiring.getSwitchOfEndpoint(endpointIndex)
                && outPort == network.endpoints().get(endpointIndex).port();
    }

    @Override
    public @Nullable FlowEntry findEntry(FlowTable table, long[] key) {
        FlowEntry entry = histories.get(switchIndex).findEntry(table.getId(), key, ignoredEntry, interval);
        // A negative cookie is no version.
        if (entry != null && entry.getCookie() > 0) {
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
        copies.add(new Copy(frame, port));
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
