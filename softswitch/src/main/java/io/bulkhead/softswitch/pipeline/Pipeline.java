package io.bulkhead.softswitch.pipeline;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.types.OFPort;

/** Forwards frames through one switch's tables. A live switch and an offline trace differ only in their Context. */
public final class Pipeline {
    /** The switch around the pipeline. A method that receives a frame must not call back into the pipeline. */
    public interface Context {
        /** Takes ownership of {@code frame}. {@code port} is a port number, or OFPP_ALL. */
        void output(Frame frame, int port, long nowNs);

        /** Only reads {@code frame}. {@code entry} is the last one that it matched, if any. */
        void sendToController(Frame frame, @Nullable FlowEntry entry);

        /** Called for a frame of which no copy was output. */
        void drop(Frame frame, DropReason reason);

        boolean isPortUp(int port);

        /** Returns what {@link #output} does for {@code port}, or null if the cache must not bypass that method. */
        default @Nullable Egress findEgress(int port) {
            return null;
        }

        default @Nullable FlowEntry findEntry(FlowTable table, long[] key) {
            return table.findBest(key, null);
        }

        default @Nullable Group findGroup(GroupTable groups, int groupId) {
            return groups.findGroup(groupId);
        }

        default boolean admit(Meter meter, Frame frame, long nowNs) {
            return meter.admit(frame.getLength(), frame.getLagNs(), nowNs);
        }
    }

    private static final int IN_PORT = OFPort.IN_PORT.getPortNumber();
    private static final int CONTROLLER = OFPort.CONTROLLER.getPortNumber();
    private static final int TABLE = OFPort.TABLE.getPortNumber();
    private static final int MPLS_TTL_BITS = 0xFF;

    private final SwitchTables tables;
    private final Context context;

    /** The outcome of the current frame so far; null once a copy has been output. */
    private @Nullable DropReason dropReason;

    /** Takes the result of the current frame; null if that is not a single output to a port. */
    private @Nullable CachedFrame recording;

    /** How often an entry has output the current frame to the TABLE port. Only the first does so, which ends any loop. */
    private int resubmitCount;

    public Pipeline(SwitchTables tables, Context context) {
        this.tables = tables;
        this.context = context;
    }

    /** Takes ownership of {@code frame}, which has arrived on {@code inPort}. */
    public void forwardFrame(Frame frame, int inPort, long nowNs) {
        CachedFrame cached = frame.getCached();
        if (cached != null && cached.isValid(tables, inPort)) {
            forwardCachedFrame(frame, cached, inPort, nowNs);
            return;
        }
        startFrame(frame, inPort);
        if (cached != null) {
            cached.clearResult();
            recording = cached;
        }
        runTables(frame, nowNs);
        finishFrame(frame);
    }

    private void forwardCachedFrame(Frame frame, CachedFrame cached, int inPort, long nowNs) {
        frame.enterSwitch(inPort);
        for (int index = 0; index < cached.getEntryCount(); index++) {
            FlowEntry entry = cached.getEntry(index);
            int length = cached.getLengthAtEntry(index);
            entry.countFrame(frame, length);
            if (entry.meter != null && !entry.meter.admit(length, frame.getLagNs(), nowNs)) {
                context.drop(frame, DropReason.METERED);
                return;
            }
        }
        frame.setQueueId(cached.queueId);
        frame.shareBytes(Objects.requireNonNull(cached.output), cached.outputLength);
        Objects.requireNonNull(cached.egress).transmit(frame, nowNs);
    }

    /** Executes the actions that {@code packetOut} has from {@code startOffset} to {@code endOffset}. */
    public void injectFrame(Frame frame, int inPort, byte[] packetOut, int startOffset, int endOffset, long nowNs)
            throws OpenFlowException {
        long[] compiled = Actions.compile(packetOut, startOffset, endOffset, tables.getGroups());
        startFrame(frame, inPort);
        executeActions(compiled, frame, null, true, nowNs);
        finishFrame(frame);
    }

    private void startFrame(Frame frame, int inPort) {
        frame.unshareBytes();
        frame.enterSwitch(inPort);
        recording = null;
        resubmitCount = 0;
        dropReason = DropReason.NO_OUTPUT;
    }

    private void finishFrame(Frame frame) {
        if (dropReason != null) {
            context.drop(frame, dropReason);
        }
    }

    private void recordDrop(DropReason reason) {
        if (dropReason != null) {
            dropReason = reason;
        }
    }

    private void runTables(Frame frame, long nowNs) {
        long[] actionSet = Actions.NONE;
        int tableId = 0;
        while (true) {
            FlowEntry entry = matchFrame(tables.getFlowTable(tableId), frame);
            if (entry == null) {
                recordDrop(DropReason.NO_RULE);
                return;
            }
            if (entry.meter != null && !context.admit(entry.meter, frame, nowNs)) {
                recordDrop(DropReason.METERED);
                return;
            }
            actionSet = mergeActions(entry.clearsActions ? Actions.NONE : actionSet, entry.writtenActions);
            boolean isLastTable = entry.nextTable == FlowEntry.NO_TABLE;
            if (!executeActions(entry.appliedActions, frame, entry, isLastTable && actionSet.length == 0, nowNs)) {
                return;
            }
            if (isLastTable) {
                executeActions(actionSet, frame, entry, true, nowNs);
                return;
            }
            if (entry.metadataMask != 0) {
                frame.writeMetadata(entry.metadata, entry.metadataMask);
            }
            tableId = entry.nextTable;
        }
    }

    private @Nullable FlowEntry matchFrame(FlowTable table, Frame frame) {
        FlowEntry entry = context.findEntry(table, frame.getKey());
        if (entry == null) {
            table.missCount++;
            return null;
        }
        entry.countFrame(frame, frame.getLength());
        if (recording != null && !recording.addEntry(entry, frame.getLength())) {
            recording = null;
        }
        return entry;
    }

    /** Returns an action set: at most one action of each type, in execution order. A group overrides an output. */
    private static long[] mergeActions(long[] actionSet, long[] written) {
        if (written.length == 0) {
            return actionSet;
        }
        long[] byOpcode = new long[Actions.OPCODE_LIMIT];
        for (long[] actions : List.of(actionSet, written)) {
            for (long action : actions) {
                byOpcode[Actions.getOpcode(action)] = action;
            }
        }
        if (byOpcode[Actions.GROUP] != 0) {
            byOpcode[Actions.OUTPUT] = 0;
        }
        return Arrays.stream(byOpcode).filter(action -> action != 0).toArray();
    }

    /**
     * Returns false if the frame's TTL expired.
     *
     * @param isLastUse whether the final action may take the frame itself instead of a copy
     */
    private boolean executeActions(
            long[] actions, Frame frame, @Nullable FlowEntry entry, boolean isLastUse, long nowNs) {
        for (int index = 0; index < actions.length; index++) {
            long action = actions[index];
            int argument = (int) action;
            boolean mayTakeFrame = isLastUse && index == actions.length - 1;
            switch (Actions.getOpcode(action)) {
                case Actions.POP_MPLS -> frame.popLabel(argument);
                case Actions.PUSH_MPLS -> frame.pushLabel(argument);
                case Actions.SET_MPLS_TTL -> frame.setLabelBits(argument, MPLS_TTL_BITS);
                case Actions.SET_MPLS_LABEL -> setLabelField(frame, Field.MPLS_LABEL, argument);
                case Actions.SET_MPLS_TC -> setLabelField(frame, Field.MPLS_TC, argument);

                case Actions.SET_TUNNEL_ID_HIGH ->
                    frame.setTunnelId((long) argument << Integer.SIZE | Integer.toUnsignedLong((int) actions[++index]));
                case Actions.POP_VLAN -> frame.popVlanTag();
                case Actions.PUSH_VLAN -> frame.pushVlanTag(argument);
                case Actions.SET_VLAN_VID -> frame.setVlanId(argument);
                case Actions.SET_VLAN_PCP -> frame.setVlanPriority(argument);
                case Actions.SET_QUEUE -> frame.setQueueId(argument);
                case Actions.DECREMENT_MPLS_TTL -> {
                    if (!frame.decrementLabelTtl()) {
                        recordDrop(DropReason.TTL_EXPIRED);
                        return false;
                    }
                }
                case Actions.GROUP -> {
                    recording = null;
                    executeGroup(argument, mayTakeFrame ? frame : frame.copy(), entry, nowNs);
                }
                case Actions.OUTPUT -> {
                    recording = mayTakeFrame ? recording : null;
                    executeOutput(argument, mayTakeFrame ? frame : frame.copy(), entry, nowNs);
                }
                default -> frame.writeField(Actions.getHeaderField(action), action);
            }
        }
        return true;
    }

    private static void setLabelField(Frame frame, Field field, int value) {
        frame.setLabelBits(value << field.shift, (int) field.maxValue << field.shift);
    }

    private void executeOutput(int port, Frame frame, @Nullable FlowEntry entry, long nowNs) {
        if (port == CONTROLLER) {
            context.sendToController(frame, entry);
        } else if (port == TABLE) {
            if (entry == null || resubmitCount++ == 0) {
                runTables(frame, nowNs);
            } else {
                recordDrop(DropReason.TTL_EXPIRED);
            }
        } else if (port != frame.getInPort()) {
            // The specification sends a frame back only for an explicit IN_PORT.
            dropReason = null;
            int outPort = port == IN_PORT ? frame.getInPort() : port;
            Egress egress = recording == null ? null : context.findEgress(outPort);
            if (recording != null && egress != null && frame.getTunnelId() == 0 && frame.getPreviousTunnelId() == 0) {
                recording.finishResult(tables, frame, egress);
            }
            context.output(frame, outPort, nowNs);
        }
    }

    private void executeGroup(int groupId, Frame frame, @Nullable FlowEntry entry, long nowNs) {
        Group group = context.findGroup(tables.getGroups(), groupId);
        if (group == null) {
            throw new IllegalStateException("an action refers to the deleted group " + groupId);
        }
        group.packetCount++;
        group.byteCount += frame.getLength();
        if (group.executesAllBuckets()) {
            for (Group.Bucket bucket : group.buckets) {
                executeBucket(bucket, frame.copy(), entry, nowNs);
            }
            return;
        }
        Group.Bucket bucket = group.findLiveBucket(context::isPortUp);
        if (bucket != null) {
            executeBucket(bucket, frame, entry, nowNs);
        }
    }

    private void executeBucket(Group.Bucket bucket, Frame frame, @Nullable FlowEntry entry, long nowNs) {
        bucket.packetCount++;
        bucket.byteCount += frame.getLength();
        executeActions(bucket.actions, frame, entry, true, nowNs);
    }
}
