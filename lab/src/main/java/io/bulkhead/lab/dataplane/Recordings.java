package io.bulkhead.lab.dataplane;

import io.bulkhead.lab.dataplane.replay.PathReplay;
import io.bulkhead.lab.dataplane.replay.TableChange;
import io.bulkhead.softswitch.link.Wiring;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Turns the files of every partition's {@link Recorder} into evidence. */
record Recordings(StateDirectory directory, int partitionCount, Wiring wiring, FlowRegistry flows, long timeZeroNs) {
    private static final int CHANGE_HEADER_LENGTH = Long.BYTES + Integer.BYTES + Short.BYTES;

    void writePaths(long endNs, Path outputDirectory) throws IOException {
        try (EvidenceWriter writer = new EvidenceWriter(outputDirectory.resolve(EvidenceWriter.PATHS_FILE))) {
            PathReplay replay = new PathReplay(wiring, flows.getDeclarations(), timeZeroNs, writer::writePaths);
            for (int partition = 0; partition < partitionCount; partition++) {
                replayChanges(mapFile(directory.getTableChangesFile(partition)), endNs, replay);
            }
            replay.reportPaths(endNs);
        }
    }

    void writePackets(Path outputDirectory) throws IOException {
        try (EvidenceWriter writer = new EvidenceWriter(outputDirectory.resolve(EvidenceWriter.PACKETS_FILE))) {
            for (int partition = 0; partition < partitionCount; partition++) {
                ByteBuffer runs = mapFile(directory.getPacketRunsFile(partition));
                while (runs.hasRemaining()) {
                    writer.writePackets(PacketRun.readRecord(runs, wiring.getNetwork(), flows, timeZeroNs));
                }
            }
        }
    }

    /** A host may be appending to the file, so a change after {@code endNs} may be incomplete. */
    private static void replayChanges(ByteBuffer changes, long endNs, PathReplay replay) {
        while (changes.remaining() >= CHANGE_HEADER_LENGTH) {
            long timeNs = changes.getLong();
            if (timeNs > endNs) {
                return;
            }
            int switchIndex = changes.getInt();
            byte[] message = new byte[Short.toUnsignedInt(changes.getShort())];
            changes.get(message);
            replay.applyChange(new TableChange(timeNs, switchIndex, message));
        }
    }

    private static ByteBuffer mapFile(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size());
        }
    }
}
