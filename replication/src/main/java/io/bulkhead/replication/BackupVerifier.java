package io.bulkhead.replication;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.SizeInBytes;

/** Checks the copied files of a replica. A restored replica would cut its log at a damaged entry, and no peer could repair that. */
final class BackupVerifier {
    private BackupVerifier() {}

    /** Throws unless {@code files} have an intact snapshot, if any, and every entry from there to the end of the log. */
    static void verifyFiles(List<Path> files) throws IOException {
        long nextIndex = 0;
        for (Path file : files) {
            if (SnapshotStore.isSnapshot(file) && file.resolveSibling("").endsWith("sm")) {
                SnapshotStore.readVerifiedBytes(file);
                nextIndex = Math.max(
                        nextIndex,
                        SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile())
                                        .getIndex()
                                + 1);
            }
        }
        List<LogSegmentPath> segments = files.stream()
                .map(LogSegmentPath::matchLogSegment)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
                .toList();
        for (LogSegmentPath segment : segments) {
            for (LogEntryProto entry : readSegment(segment)) {
                if (entry.getIndex() > nextIndex) {
                    throw new IOException("entry " + nextIndex + " is in neither the log nor a snapshot");
                }
                nextIndex = Math.max(nextIndex, entry.getIndex() + 1);
            }
        }
    }

    private static List<LogEntryProto> readSegment(LogSegmentPath segment) throws IOException {
        List<LogEntryProto> entries = new ArrayList<>();
        LogSegment.readSegmentFile(
                segment.getPath().toFile(),
                segment.getStartEnd(),
                SizeInBytes.valueOf(RatisSettings.MAX_REQUEST_BYTES),
                CorruptionPolicy.EXCEPTION,
                null,
                entries::add);
        // Ratis takes a length that points beyond the file for a torn write, and reports nothing.
        int offset = SegmentedRaftLogFormat.getHeaderLength();
        for (LogEntryProto entry : entries) {
            int length = entry.getSerializedSize();
            offset += CodedOutputStream.computeUInt32SizeNoTag(length) + length + Integer.BYTES;
        }
        byte[] bytes = Files.readAllBytes(segment.getPath());
        for (; offset < bytes.length; offset++) {
            if (!SegmentedRaftLogFormat.isTerminator(bytes[offset])) {
                throw new IOException(
                        "segment " + segment.getPath().getFileName() + " is unreadable at byte " + offset);
            }
        }
        return entries;
    }
}
