package io.bulkhead.lab.dataplane;

import io.bulkhead.lab.evidence.PacketRecord.Outcome;
import io.bulkhead.softswitch.link.FabricObserver;
import io.bulkhead.softswitch.link.Wiring;
import io.bulkhead.softswitch.pipeline.DropReason;
import io.bulkhead.softswitch.pipeline.Frame;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.concurrent.CompletableFuture;

/** Records one partition's table changes, and the outcome of each packet that ends there. {@link Recordings} reads them. */
final class Recorder implements FabricObserver {
    private final Wiring wiring;
    private final RecordFile tableChanges;
    private final RecordFile packetRuns;
    private final Long2ObjectOpenHashMap<PacketRun> openRuns = new Long2ObjectOpenHashMap<>();
    private long finishedPacketCount;

    Recorder(Wiring wiring, StateDirectory directory, int partition) {
        this.wiring = wiring;
        tableChanges = new RecordFile(directory.getTableChangesFile(partition));
        packetRuns = new RecordFile(directory.getPacketRunsFile(partition));
    }

    long getFinishedPacketCount() {
        return finishedPacketCount;
    }

    CompletableFuture<Void> flush() {
        openRuns.values().forEach(run -> run.writeTo(packetRuns.startRecord()));
        openRuns.clear();
        return CompletableFuture.allOf(tableChanges.flush(), packetRuns.flush());
    }

    @Override
    public void onTableChange(int switchIndex, byte[] change, long nowNs) {
        tableChanges
                .startRecord()
                .writeLong(nowNs)
                .writeInt(switchIndex)
                .writeShort(change.length)
                .writeBytes(change);
    }

    @Override
    public void onReboot(int switchIndex, long nowNs) {
        onTableChange(switchIndex, new byte[0], nowNs);
    }

    @Override
    public void onLinkEntered(Frame frame, int linkIndex) {
        PacketTrace trace = PacketTrace.find(frame);
        if (trace != null) {
            trace.recordCookie(frame);
            trace.addLink(linkIndex);
        }
    }

    @Override
    public void onDelivered(Frame frame, int endpointIndex) {
        PacketTrace trace = PacketTrace.find(frame);
        if (trace != null) {
            boolean isAccepted = endpointIndex == wiring.getPortOwner(trace.getDestination()) && trace.isIntact(frame);
            finishPacket(frame, trace, isAccepted ? Outcome.DELIVERED : Outcome.MISDELIVERED);
        }
    }

    @Override
    public void onDropped(Frame frame, DropReason reason) {
        PacketTrace trace = PacketTrace.find(frame);
        if (trace != null) {
            finishPacket(frame, trace, toOutcome(reason));
        }
    }

    private void finishPacket(Frame frame, PacketTrace trace, Outcome outcome) {
        trace.recordCookie(frame);
        finishedPacketCount += trace.isFurtherCopy() ? 0 : 1;
        if (trace.isForeignCopy()) {
            return;
        }
        // A negative key keeps the runs of a further copy apart.
        long key = trace.isFurtherCopy() ? -trace.getCookie() : trace.getFlowIndex();
        PacketRun run = openRuns.get(key);
        if (run == null || !run.tryAppend(trace, outcome)) {
            if (run != null) {
                run.writeTo(packetRuns.startRecord());
            }
            openRuns.put(key, new PacketRun(trace, outcome));
        }
    }

    private static Outcome toOutcome(DropReason reason) {
        return switch (reason) {
            case NO_RULE -> Outcome.NO_RULE;
            case NO_OUTPUT -> Outcome.DROPPED;
            case METERED -> Outcome.METERED;
            case TTL_EXPIRED -> Outcome.TTL_EXPIRED;
            case LINK_DOWN -> Outcome.LINK_DOWN;
            case QUEUE_FULL -> Outcome.QUEUE_FULL;
        };
    }
}
