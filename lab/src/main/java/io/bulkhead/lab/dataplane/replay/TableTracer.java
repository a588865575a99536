package io.bulkhead.lab.dataplane.replay;

import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Network;
import io.bulkhead.softswitch.core.SwitchLimits;
import io.bulkhead.softswitch.link.Wiring;
import io.bulkhead.softswitch.pipeline.DropReason;
import io.bulkhead.softswitch.pipeline.FlowEntry;
import io.bulkhead.softswitch.pipeline.FlowTable;
import io.bulkhead.softswitch.pipeline.Frame;
import io.bulkhead.softswitch.pipeline.Messages;
import io.bulkhead.softswitch.pipeline.Meter;
import io.bulkhead.softswitch.pipeline.OpenFlowException;
import io.bulkhead.softswitch.pipeline.Pipeline;
import io.bulkhead.softswitch.pipeline.SwitchTables;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.protocol.OFFlowRemovedReason;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFType;

/** A copy of every switch's tables, which traces packets as if all links were up and no meter dropped anything. */
final class TableTracer {
    /** Ends a forwarding loop that no TTL ends. */
    private static final int MAX_LINK_COUNT = 1000;

    private static final int NO_LINK_END = -1;

    private final Wiring wiring;
    private final Network network;
    private final DependencyIndex dependencies;
    private final TracedSwitch[] switches;

    TableTracer(Wiring wiring) {
        this.wiring = wiring;
        network = wiring.getNetwork();
        dependencies = new DependencyIndex(network.switches().size());
        switches = new TracedSwitch[network.switches().size()];
        Arrays.setAll(switches, TracedSwitch::new);
    }

    /** Applies changes that precede the first trace. Switches are independent until then, so they run in parallel. */
    void applyInitialChanges(List<TableChange> changes) {
        changes.stream().collect(Collectors.groupingBy(TableChange::switchIndex)).values().parallelStream()
                .forEach(switchChanges -> switchChanges.forEach(this::applyChange));
    }

    /** Marks the walks that {@code change} may alter as stale. */
    void applyChange(TableChange change) {
        int switchIndex = change.switchIndex();
        if (change.isReboot()) {
            switches[switchIndex] = new TracedSwitch(switchIndex);
            dependencies.invalidateSwitch(switchIndex);
            return;
        }
        OFMessage message = Messages.decode(change.message());
        try {
            switches[switchIndex].tables.applyChange(message, change.message(), change.timeNs());
        } catch (OpenFlowException e) {
            throw new IllegalArgumentException(
                    "switch " + network.switches().get(switchIndex).id() + " recorded an invalid change " + message, e);
        }
        if (message.getType() == OFType.GROUP_MOD) {
            dependencies.invalidateSwitch(switchIndex);
        }
    }

    /** Traces a packet with {@code headers}, as if its ingress switch did not have the entry {@code ignored}. */
    Walk traceFlow(FlowHeaders headers, @Nullable FlowEntry ignored, Runnable onStale) {
        Walk walk = new Walk(onStale);
        dependencies.startWalk(walk);
        TracedSwitch current = switches[wiring.getSwitchOfEndpoint(headers.source())];
        int inPort = network.endpoints().get(headers.source()).port();
        Frame frame = current.forwardFrame(new Frame(headers.createFrame(network)), inPort, ignored);
        walk.ingressEntry = current.stampingEntry;
        while (frame != null && walk.linkIndexes.size() < MAX_LINK_COUNT) {
            int linkEnd = current.linkEndByPort.get(current.outPort);
            if (linkEnd == NO_LINK_END) {
                Endpoint destination = network.endpoints().get(headers.destination());
                walk.isComplete = current.index == wiring.getSwitchOfEndpoint(headers.destination())
                        && current.outPort == destination.port()
                        && FlowHeaders.isAddressedTo(frame, destination);
                break;
            }
            walk.linkIndexes.add(Wiring.getLinkIndex(linkEnd));
            int farEnd = Wiring.getOppositeEnd(linkEnd);
            current = switches[wiring.getSwitchOfLinkEnd(farEnd)];
            frame = current.forwardFrame(frame, wiring.getPortOfLinkEnd(farEnd), null);
        }
        return walk;
    }

    private final class TracedSwitch implements Pipeline.Context, SwitchTables.Listener {
        final int index;
        final SwitchTables tables = new SwitchTables(SwitchLimits.UNLIMITED, SwitchLimits.UNLIMITED, this);
        final Int2IntOpenHashMap linkEndByPort = new Int2IntOpenHashMap(4);

        // The results of forwardFrame.
        @Nullable
        FlowEntry stampingEntry;

        int outPort;

        private final Pipeline pipeline = new Pipeline(tables, this);
        private @Nullable FlowEntry ignoredEntry;
        private @Nullable Frame outputFrame;

        TracedSwitch(int index) {
            this.index = index;
            linkEndByPort.defaultReturnValue(NO_LINK_END);
            wiring.getLinkEnds(index).forEach(linkEnd -> linkEndByPort.put(wiring.getPortOfLinkEnd(linkEnd), linkEnd));
        }

        /** Returns the first frame that the switch outputs, if any. */
        @Nullable
        Frame forwardFrame(Frame frame, int inPort, @Nullable FlowEntry ignored) {
            ignoredEntry = ignored;
            stampingEntry = null;
            outputFrame = null;
            pipeline.forwardFrame(frame, inPort, 0);
            return outputFrame;
        }

        @Override
        public @Nullable FlowEntry findEntry(FlowTable table, long[] key) {
            dependencies.addLookup(index, table.getId(), key);
            FlowEntry entry = table.findBest(key, ignoredEntry);
            if (entry != null && entry.getCookie() != 0) {
                stampingEntry = entry;
            }
            return entry;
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

        @Override
        public void onEntryPut(FlowEntry entry) {
            dependencies.invalidateEntry(index, entry);
        }

        @Override
        public void onEntryRemoved(FlowEntry entry, OFFlowRemovedReason reason, long nowNs) {
            dependencies.invalidateEntry(index, entry);
        }
    }
}
