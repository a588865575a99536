package io.bulkhead.lab.dataplane;

import io.bulkhead.lab.dataplane.replay.PathReplay;
import io.bulkhead.lab.evidence.PacketRecord;
import io.bulkhead.lab.evidence.PacketRecord.Outcome;
import io.bulkhead.model.network.Network;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Consecutive packets of one flow with the same cookie, links and outcome. */
final class PacketRun {
    private final int flowIndex;
    private final long cookie;
    private final int[] linkIndexes;
    private final Outcome outcome;
    private final long firstSentNs;
    private long lastSentNs;
    private int lastSequence;
    private int count = 1;

    PacketRun(PacketTrace trace, Outcome outcome) {
        flowIndex = trace.getFlowIndex();
        cookie = trace.getCookie();
        linkIndexes = trace.copyLinks();
        this.outcome = outcome;
        firstSentNs = trace.getSentNs();
        lastSentNs = firstSentNs;
        lastSequence = trace.getSequence();
    }

    /** Adds the packet and returns true, if it is the next one of this run. */
    boolean tryAppend(PacketTrace trace, Outcome packetOutcome) {
        if (trace.getSequence() != lastSequence + 1
                || packetOutcome != outcome
                || trace.getCookie() != cookie
                || !trace.hasLinks(linkIndexes)) {
            return false;
        }
        lastSequence++;
        lastSentNs = trace.getSentNs();
        count++;
        return true;
    }

    @SuppressWarnings("EnumOrdinal") // One build writes and reads the file.
    void writeTo(ByteBuf output) {
        output.writeInt(flowIndex)
                .writeLong(cookie)
                .writeInt(count)
                .writeLong(firstSentNs)
                .writeLong(lastSentNs);
        output.writeByte(outcome.ordinal()).writeShort(linkIndexes.length);
        for (int linkIndex : linkIndexes) {
            output.writeInt(linkIndex);
        }
    }

    @SuppressWarnings("EnumOrdinal")
    static PacketRecord readRecord(ByteBuffer input, Network network, FlowRegistry flows, long timeZeroNs) {
        String flowId = flows.getFlowId(input.getInt());
        long cookie = input.getLong();
        int count = input.getInt();
        long firstSentUs = LabClock.toEvidenceTimeUs(input.getLong(), timeZeroNs);
        long lastSentUs = LabClock.toEvidenceTimeUs(input.getLong(), timeZeroNs);
        Outcome outcome = Outcome.values()[input.get()];
        List<String> links = new ArrayList<>();
        for (int remaining = input.getShort(); remaining > 0; remaining--) {
            links.add(network.links().get(input.getInt()).id());
        }
        String pathId = cookie == 0 ? null : PathReplay.formatPathId(cookie);
        return new PacketRecord(flowId, pathId, count, firstSentUs, lastSentUs, links, outcome);
    }
}
