package io.bulkhead.openflow.pipeline;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.Hashing;
import io.bulkhead.model.QueueModel;
import io.bulkhead.openflow.wire.Field;
import io.bulkhead.openflow.wire.FlowMods;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The meters of a stream whose receivers have different rates, as after a refused modification. An entry has one meter, so the
 * active entry sends the copies of the highest rate, and passes the packet to a <em>stage</em> in the next table for the next rate.
 * A stage is never modified: it matches a hash of its contents as metadata, so one write of the active entry still moves all copies.
 */
final class RateStages {
    static final long NO_STAGE = 0;

    private static final int MAX_GROUP_COUNT = Pipeline.EXIT_TABLE - Pipeline.HOP_TABLE + 1;

    private final Pipeline pipeline;
    private final StagedRules rules;
    private final long keyKind;

    /** By the key of the active entry. */
    private final ListMultimap<Long, Long> keysByIngress = ArrayListMultimap.create();

    RateStages(Pipeline pipeline, StagedRules rules, long keyKind) {
        this.pipeline = pipeline;
        this.rules = rules;
        this.keyKind = keyKind;
    }

    static boolean isStage(byte[] entry) {
        return FlowMods.getTable(entry) > Pipeline.HOP_TABLE
                && FlowMods.getPriority(entry) == IngressMatches.ACTIVE_PRIORITY;
    }

    /** Returns the stages among {@code entries}, by the metadata that they match. */
    static Map<Long, byte[]> indexStages(List<byte[]> entries) {
        Map<Long, byte[]> stages = new HashMap<>();
        for (byte[] entry : entries) {
            if (isStage(entry)) {
                stages.put(Field.METADATA.findValue(entry, FlowMods.MATCH_OFFSET), entry);
            }
        }
        return stages;
    }

    /** Stages the rules for {@code flows} in place of the stream's earlier stages, and returns its active entry. */
    Rule putStages(long ingressKey, List<FlowIngress> flows) {
        List<Long> obsoleteKeys = new ArrayList<>(keysByIngress.removeAll(ingressKey));
        List<List<FlowIngress>> groups = groupByRate(flows);
        long nextTag = NO_STAGE;
        for (int index = groups.size() - 1; index > 0; index--) {
            List<Copy> copies = FlowIngress.listActiveCopies(groups.get(index));
            long rateKbps = groups.get(index).stream()
                    .mapToLong(FlowIngress::rateKbps)
                    .min()
                    .orElseThrow();
            long tag = computeTag(copies, rateKbps, index, nextTag);
            long key = keyKind | tag << 1;
            byte[] entry = pipeline.compileStage(Pipeline.HOP_TABLE + index, tag, copies, nextTag);
            rules.stage(key, createRule(copies, entry, rateKbps));
            keysByIngress.put(ingressKey, key);
            obsoleteKeys.remove((Long) key);
            nextTag = tag;
        }
        obsoleteKeys.forEach(key -> rules.stage(key, null));
        List<Copy> copies = FlowIngress.listActiveCopies(groups.get(0));
        long rateKbps = flows.stream().mapToLong(FlowIngress::rateKbps).max().orElseThrow();
        return createRule(copies, pipeline.compileCopies(true, copies, nextTag), rateKbps);
    }

    void removeStages(long ingressKey) {
        keysByIngress.removeAll(ingressKey).forEach(key -> rules.stage(key, null));
    }

    /** The highest rate is first. A copy for this switch needs the packet without a label, and crosses no link, so it has that rate. */
    private List<List<FlowIngress>> groupByRate(List<FlowIngress> flows) {
        long maxRateKbps = flows.stream().mapToLong(FlowIngress::rateKbps).max().orElseThrow();
        List<List<FlowIngress>> groups = new ArrayList<>();
        Map<Long, List<FlowIngress>> flowsByRate = new TreeMap<>(Comparator.reverseOrder());
        for (FlowIngress flow : flows) {
            long rateKbps = pipeline.endsHere(flow.first().start()) ? maxRateKbps : flow.rateKbps();
            flowsByRate.computeIfAbsent(rateKbps, unused -> new ArrayList<>()).add(flow);
        }
        for (List<FlowIngress> group : flowsByRate.values()) {
            if (groups.size() < MAX_GROUP_COUNT) {
                groups.add(group);
            } else {
                groups.get(MAX_GROUP_COUNT - 1).addAll(group);
            }
        }
        return groups;
    }

    /** The result is odd, and so differs from {@link #NO_STAGE}. */
    private long computeTag(List<Copy> copies, long rateKbps, int index, long nextTag) {
        return Hashing.farmHashFingerprint64()
                                .newHasher()
                                .putLong(IngressMatches.computeTag(copies.get(0).match()))
                                .putLong(rateKbps)
                                .putBytes(pipeline.compileStage(Pipeline.HOP_TABLE + index, NO_STAGE, copies, nextTag))
                                .hash()
                                .asLong()
                        >>> (Long.SIZE - IngressMatches.TAG_BIT_COUNT)
                | 1;
    }

    private static Rule createRule(List<Copy> copies, byte[] entry, long rateKbps) {
        return new Rule(
                copies.get(0).getId(), entry, Meters.createRuleMeter(QueueModel.getFlowLimit(rateKbps)), copies);
    }
}
