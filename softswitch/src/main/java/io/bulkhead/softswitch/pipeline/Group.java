package io.bulkhead.softswitch.pipeline;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.protocol.OFBucket;
import org.projectfloodlight.openflow.protocol.OFGroupDescStatsEntry;
import org.projectfloodlight.openflow.protocol.OFGroupMod;
import org.projectfloodlight.openflow.protocol.OFGroupModFailedCode;
import org.projectfloodlight.openflow.protocol.OFGroupStatsEntry;
import org.projectfloodlight.openflow.protocol.OFGroupType;
import org.projectfloodlight.openflow.types.OFGroup;
import org.projectfloodlight.openflow.types.OFPort;
import org.projectfloodlight.openflow.types.U64;

/** A group of type ALL, INDIRECT or FF (fast failover, watching ports). */
public final class Group {
    static final class Bucket {
        final long[] actions;
        final OFPort watchPort;
        long packetCount;
        long byteCount;

        private Bucket(long[] actions, OFPort watchPort) {
            this.actions = actions;
            this.watchPort = watchPort;
        }
    }

    /** After the 16-byte headers of a group-mod and of its first bucket. */
    private static final int FIRST_ACTION_OFFSET = 32;

    final List<Bucket> buckets = new ArrayList<>();
    long packetCount;
    long byteCount;

    private final OFGroupMod definition;
    private final long createdNs;

    Group(OFGroupMod groupMod, GroupTable groups, long nowNs) throws OpenFlowException {
        definition = groupMod;
        createdNs = nowNs;
        OFGroupType type = groupMod.getGroupType();
        if (type == OFGroupType.SELECT) {
            throw new OpenFlowException(OFGroupModFailedCode.BAD_TYPE);
        }
        if (type == OFGroupType.INDIRECT && groupMod.getBuckets().size() != 1) {
            throw new OpenFlowException(OFGroupModFailedCode.INVALID_GROUP);
        }
        for (OFBucket bucket : groupMod.getBuckets()) {
            if (type == OFGroupType.FF && !bucket.getWatchGroup().equals(OFGroup.ANY)) {
                throw new OpenFlowException(OFGroupModFailedCode.WATCH_UNSUPPORTED);
            }
            OFPort watchPort = type == OFGroupType.FF ? bucket.getWatchPort() : OFPort.ANY;
            buckets.add(new Bucket(compileActions(bucket, groups), watchPort));
        }
    }

    private static long[] compileActions(OFBucket bucket, GroupTable groups) throws OpenFlowException {
        byte[] message = Messages.encode(Messages.FACTORY
                .buildGroupAdd()
                .setGroup(OFGroup.ANY)
                .setGroupType(OFGroupType.ALL)
                .setBuckets(List.of(bucket))
                .build());
        return Actions.compile(message, FIRST_ACTION_OFFSET, message.length, groups);
    }

    public int getId() {
        return definition.getGroup().getGroupNumber();
    }

    boolean executesAllBuckets() {
        return definition.getGroupType() == OFGroupType.ALL;
    }

    @Nullable
    Bucket findLiveBucket(IntPredicate isPortUp) {
        for (Bucket bucket : buckets) {
            if (bucket.watchPort.equals(OFPort.ANY) || isPortUp.test(bucket.watchPort.getPortNumber())) {
                return bucket;
            }
        }
        return null;
    }

    boolean refersTo(Group other) {
        long action = Actions.encodeGroup(other.getId());
        return buckets.stream().anyMatch(bucket -> Actions.contains(bucket.actions, action));
    }

    public OFGroupDescStatsEntry getDescription() {
        return Messages.FACTORY
                .buildGroupDescStatsEntry()
                .setGroup(definition.getGroup())
                .setGroupType(definition.getGroupType())
                .setBuckets(definition.getBuckets())
                .build();
    }

    public OFGroupStatsEntry getStatistics(int referenceCount, long nowNs) {
        return Messages.FACTORY
                .buildGroupStatsEntry()
                .setGroup(definition.getGroup())
                .setRefCount(referenceCount)
                .setPacketCount(U64.of(packetCount))
                .setByteCount(U64.of(byteCount))
                .setDurationSec((nowNs - createdNs) / 1_000_000_000)
                .setDurationNsec((nowNs - createdNs) % 1_000_000_000)
                .setBucketStats(buckets.stream()
                        .map(bucket ->
                                Messages.FACTORY.bucketCounter(U64.of(bucket.packetCount), U64.of(bucket.byteCount)))
                        .toList())
                .build();
    }
}
