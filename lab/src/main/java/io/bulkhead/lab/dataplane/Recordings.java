package io.bulkhead.lab.dataplane;

import io.bulkhead.lab.dataplane.replay.PathReplay;
import io.bulkhead.lab.dataplane.replay.TableChange;
import io.bulkhead.softswitch.link.Wiring;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** Turns the files of every partition's {@link Recorder} into evidence. */
record Recordings(StateDirectory directory, int partitionCount, Wiring wiring, FlowRegistry flows, long timeZeroNs) {
    private static final int CHANGE_HEADER_LENGTH = Long.BYTES + Integer.BYTES + Short.BYTES;

    /** The next change of a partition, and the rest of its file. */
    private record Cursor(TableChange change, ByteBuffer rest) {}

    void writePaths(long endNs, Path outputDirectory) throws IOException {
        Queue<Cursor> cursors = new PriorityQueue<>(Comparator.comparingLong(cursor -> cursor.change.timeNs()));
        for (int partition = 0; partition < partitionCount; partition++) {
            addNextChange(mapFile(directory.getTableChangesFile(partition)), endNs, cursors);
        }
        try (EvidenceWriter writer = new EvidenceWriter(outputDirectory.resolve(EvidenceWriter.PATHS_FILE))) {
            PathReplay replay = new PathReplay(wiring, flows.getDeclarations(), timeZeroNs, writer::writePaths);
            while (!cursors.isEmpty()) {
                Cursor cursor = cursors.remove();
                replay.applyChange(cursor.change);
                addNextChange(cursor.rest, endNs, cursors);
            }
            replay.advanceTime(endNs);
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
    private static void addNextChange(ByteBuffer changes, long endNs, Queue<Cursor> cursors) {
        if (changes.remaining() < CHANGE_HEADER_LENGTH) {
            return;
        }
        long timeNs = changes.getLong();
        if (timeNs <= endNs) {
            int switchIndex = changes.getInt();
            byte[] message = new byte[Short.toUnsignedInt(changes.getShort())];
            changes.get(message);
            cursors.add(new Cursor(new TableChange(timeNs, switchIndex, message), changes));
        }
    }

    private static ByteBuffer mapFile(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size());
        }
    }
}
