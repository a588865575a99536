package io.bulkhead.controller.parent.recovery;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.UInt64Value;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.SurveyedFlow;
import io.bulkhead.replication.StoreContents;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.TreeMap;

/**
 * The top group's record of the latest paths whose removal with their flow a source has confirmed. A source that lied still has
 * them, and a recovery could not otherwise tell them from the paths of a request that the log has lost.
 *
 * <p>A record names one path exactly, since a log with old disks can issue a version again.
 */
public final class RemovedPaths {
    static final int MAX_COUNT = 1 << 14;

    private final LogBatch batch;

    /** The oldest first. Their keys in the store are consecutive. */
    private final LongLinkedOpenHashSet fingerprints = new LongLinkedOpenHashSet();

    private long nextKey;

    public RemovedPaths(LogBatch batch) {
        this.batch = batch;
    }

    public void restorePaths(StoreContents store) {
        new TreeMap<>(store.getTable(LogBatch.REMOVED_PATH_TABLE)).forEach((key, value) -> {
            fingerprints.add(LogBatch.parseValue(UInt64Value.parser(), value).getValue());
            nextKey = key + 1;
        });
    }

    /** A region records nothing, since its parent decides about the entries that it lacks. */
    public void addPaths(Flow direction) {
        if (direction.getInherited() == null) {
            EntryMatch match = new EntryMatch(direction);
            for (Path path : direction.copyHeldPaths()) {
                addPath(match, path.version, path.route == null ? DataPlane.NO_LABEL : path.route.label);
            }
        }
    }

    void addPath(EntryMatch match, long version, int routeLabel) {
        long fingerprint = computeFingerprint(match, version, routeLabel);
        if (fingerprints.add(fingerprint)) {
            batch.put(LogBatch.REMOVED_PATH_TABLE, nextKey++, UInt64Value.of(fingerprint));
        }
        if (fingerprints.size() > MAX_COUNT) {
            batch.delete(LogBatch.REMOVED_PATH_TABLE, nextKey - fingerprints.size());
            fingerprints.removeFirstLong();
        }
    }

    /** Returns whether {@code entry} has paths, and only removed ones. */
    boolean coversEntry(SurveyedFlow entry) {
        EntryMatch match = new EntryMatch(entry.getRequest());
        return entry.getPathsCount() > 0
                && entry.getPathsList().stream()
                        .allMatch(path -> fingerprints.contains(
                                computeFingerprint(match, path.getVersion(), path.getRouteLabel())));
    }

    private static long computeFingerprint(EntryMatch match, long version, int routeLabel) {
        Hasher hasher = Hashing.farmHashFingerprint64()
                .newHasher()
                .putLong(version)
                .putInt(routeLabel)
                .putInt(match.destinationIp())
                .putInt(match.protocol())
                .putInt(match.port())
                .putBoolean(match.isReverse())
                .putUnencodedChars(match.source());
        if (match.packets() != null) {
            hasher.putBytes(match.packets().toByteArray());
        }
        return hasher.hash().asLong();
    }
}
