package io.bulkhead.replication;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Every Ratis setting that differs from its default. */
final class RatisSettings {
    /** The most entry or snapshot bytes in one request. */
    static final int MAX_REQUEST_BYTES = 2 * EntryCodec.MAX_PAYLOAD_BYTES;

    private RatisSettings() {}

    static RaftProperties create(Path storageDirectory, Tuning tuning, boolean hasPeers) {
        RaftProperties properties = new RaftProperties();
        RaftConfigKeys.Rpc.setType(properties, new PeerTransport.Type());
        RaftServerConfigKeys.setStorageDir(properties, List.of(storageDirectory.toFile()));

        // ElectionMonitor makes these decisions.
        TimeDuration timeout = TimeDuration.valueOf(tuning.ratisTimeout().toMillis(), TimeUnit.MILLISECONDS);
        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, timeout);
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, timeout);
        RaftServerConfigKeys.LeaderElection.setPreVote(properties, false);

        // TermLog bounds the entries in flight, and never retries one.
        RaftServerConfigKeys.Write.setElementLimit(properties, Integer.MAX_VALUE);
        RaftServerConfigKeys.Write.setByteLimit(properties, SizeInBytes.valueOf("1TB"));
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, TimeDuration.ONE_SECOND);

        // Logging the commit index would double the fsyncs. A restarted replica learns it from the leader.
        Log.setLogMetadataEnabled(properties, false);
        // PeerService already passes one request at a time.
        Log.setAppendEntriesComposeEnabled(properties, false);
        // Losing the end of the log to a torn write is the same as an old disk, which the peers repair.
        Log.setCorruptionPolicy(
                properties, hasPeers ? Log.CorruptionPolicy.WARN_AND_RETURN : Log.CorruptionPolicy.EXCEPTION);

        Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(MAX_REQUEST_BYTES));
        Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf(MAX_REQUEST_BYTES));
        Log.setWriteBufferSize(properties, SizeInBytes.valueOf(MAX_REQUEST_BYTES + 2 * Integer.BYTES));
        Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(tuning.segmentBytes()));
        // Each term starts a segment, so a failover waits for this many bytes to be written.
        Log.setPreallocatedSize(properties, SizeInBytes.valueOf("128KB"));
        Log.setSegmentCacheNumMax(properties, 16);
        Log.setPurgeGap(properties, 1);
        return properties;
    }
}
