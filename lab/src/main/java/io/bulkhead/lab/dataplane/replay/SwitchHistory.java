package io.bulkhead.lab.dataplane.replay;

import com.google.common.collect.ObjectArrays;
import io.bulkhead.softswitch.core.SwitchLimits;
import io.bulkhead.softswitch.pipeline.FlowEntry;
import io.bulkhead.softswitch.pipeline.Group;
import io.bulkhead.softswitch.pipeline.Messages;
import io.bulkhead.softswitch.pipeline.OpenFlowException;
import io.bulkhead.softswitch.pipeline.SwitchTables;
import io.bulkhead.softswitch.pipeline.Tuple;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.protocol.OFFlowRemovedReason;
import org.projectfloodlight.openflow.types.OFGroup;

/**
 * Every flow entry and group that one switch has had from {@code startNs} on, with the interval in which it existed.
 * One thread applies the changes; after that, any number of threads may look up any instant.
 */
final class SwitchHistory implements SwitchTables.Listener {
    /** An entry that existed in [fromNs, untilNs). */
    private static final class Version {
        final FlowEntry entry;
        final long fromNs;
        long untilNs = Long.MAX_VALUE;

        Version(FlowEntry entry, long fromNs) {
            this.entry = entry;
            this.fromNs = fromNs;
        }
    }

    private final long startNs;
    private final Tuple[][] tuplesByTable = new Tuple[SwitchTables.TABLE_COUNT][0];
    private final Long2ObjectOpenHashMap<Version[]> versionsByHash = new Long2ObjectOpenHashMap<>();
    private final NavigableMap<Long, List<Group>> groupsByTime = new TreeMap<>(Map.of(Long.MIN_VALUE, List.of()));
    private SwitchTables tables = createTables();
    private long changeNs;

    SwitchHistory(long startNs) {
        this.startNs = startNs;
    }

    /** Changes come in time order. */
    void applyChange(TableChange change) {
        changeNs = change.timeNs();
        if (change.isReboot()) {
            tables = createTables();
            for (Version[] versions : versionsByHash.values()) {
                Arrays.stream(versions).forEach(version -> version.untilNs = Math.min(version.untilNs, changeNs));
            }
            return;
        }
        byte[] message = change.message();
        try {
            tables.applyChange(message, changeNs);
        } catch (OpenFlowException e) {
            throw new IllegalArgumentException(
                    "switch index " + change.switchIndex() + " recorded the invalid change "
                            + HexFormat.of().formatHex(message),
                    e);
        }
        if (Messages.getType(message) == Messages.GROUP_MOD) {
            groupsByTime.put(changeNs, tables.getGroups().selectGroups(OFGroup.ALL));
        }
    }

    /** Returns the best entry for {@code key} at the start of {@code interval}, which it ends when that may change. */
    @Nullable
    FlowEntry findEntry(int tableId, long[] key, @Nullable FlowEntry ignored, Interval interval) {
        FlowEntry best = null;
        for (Tuple tuple : tuplesByTable[tableId]) {
            Version[] versions =
                    tuple.canMatch(key) ? versionsByHash.get(tuple.mask().computeHash(key) + tableId) : null;
            for (int index = 0; versions != null && index < versions.length; index++) {
                Version version = versions[index];
                FlowEntry entry = version.entry;
                if (version.untilNs <= interval.fromNs
                        || entry == ignored
                        || entry.getTableId() != tableId
                        || !entry.matches(key)) {
                    continue;
                }
                boolean exists = version.fromNs <= interval.fromNs;
                interval.endBy(exists ? version.untilNs : version.fromNs);
                if (exists && (best == null || entry.getPriority() > best.getPriority())) {
                    best = entry;
                }
            }
        }
        return best;
    }

    /** As {@link #findEntry}, for a group. */
    @Nullable
    Group findGroup(int groupId, Interval interval) {
        interval.endBy(Objects.requireNonNullElse(groupsByTime.higherKey(interval.fromNs), Long.MAX_VALUE));
        List<Group> groups =
                Objects.requireNonNull(groupsByTime.floorEntry(interval.fromNs)).getValue();
        return groups.stream()
                .filter(group -> group.getId() == groupId)
                .findFirst()
                .orElse(null);
    }

    @Override
    public void onEntryPut(FlowEntry entry, @Nullable FlowEntry replaced) {
        if (replaced != null) {
            endVersion(replaced);
        }
        Tuple[] tuples = tuplesByTable[entry.getTableId()];
        if (!Arrays.asList(tuples).contains(entry.getTuple())) {
            tuplesByTable[entry.getTableId()] = ObjectArrays.concat(tuples, entry.getTuple());
        }
        Version version = new Version(entry, changeNs);
        Version[] versions = versionsByHash.get(computeHash(entry));
        versionsByHash.put(
                computeHash(entry),
                versions == null ? new Version[] {version} : ObjectArrays.concat(versions, version));
    }

    @Override
    public void onEntryRemoved(FlowEntry entry, OFFlowRemovedReason reason, long nowNs) {
        endVersion(entry);
    }

    private void endVersion(FlowEntry entry) {
        Version[] versions = versionsByHash.get(computeHash(entry));
        for (Version version : versions) {
            if (version.entry == entry) {
                version.untilNs = changeNs;
            }
        }
        if (changeNs <= startNs) {
            versionsByHash.put(
                    computeHash(entry),
                    Arrays.stream(versions)
                            .filter(version -> version.entry != entry)
                            .toArray(Version[]::new));
        }
    }

    private SwitchTables createTables() {
        return new SwitchTables(SwitchLimits.UNLIMITED, SwitchLimits.UNLIMITED, this);
    }

    private static long computeHash(FlowEntry entry) {
        return entry.computeHash() + entry.getTableId();
    }
}
