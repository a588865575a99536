package io.bulkhead.openflow.pipeline;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import io.bulkhead.model.PacketMatch;
import io.bulkhead.model.match.IpProtocols;
import io.bulkhead.model.match.PacketMatches;
import io.bulkhead.model.match.Prefixes;
import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.RuleId;
import io.bulkhead.openflow.RuleId.ClassifierId;
import io.bulkhead.openflow.wire.FlowMods;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The classifiers of one switch; see {@link IngressMatches}. A flow and the one that it replaces may need an entry with the same
 * match. The later flow has it then, and the removal of the earlier one leaves it.
 */
final class Classifiers {
    /** The bits of a key that its kind leaves. */
    private static final int HASH_BIT_COUNT = 59;

    private static final byte[] NO_ENTRY = new byte[0];

    /** A flow has up to 128 of these, so each compiles its entry when that is needed. */
    final class Classifier extends Rule {
        private final long tag;
        private final int index;

        /** That of an earlier flow with the same key. */
        private @Nullable Classifier earlier;

        private Classifier(ClassifierId id, long tag, int index) {
            super(id, NO_ENTRY, null);
            this.tag = tag;
            this.index = index;
        }

        @Override
        byte[] getEntry() {
            return matches.compileClassifier(((ClassifierId) id).match(), tag, index);
        }
    }

    private final IngressMatches matches;
    private final StagedRules rules;
    private final long keyKind;
    private final Set<FlowMatch> flows = new LinkedHashSet<>();
    private final Long2ObjectMap<Classifier> latestByKey = new Long2ObjectOpenHashMap<>();

    Classifiers(SwitchLayout layout, StagedRules rules, long keyKind) {
        this.matches = new IngressMatches(layout);
        this.rules = rules;
        this.keyKind = keyKind;
    }

    /** Does nothing for a plain flow. */
    void putFlow(FlowMatch match) {
        if (match.packets() == null || !flows.add(match)) {
            return;
        }
        for (Classifier classifier : createClassifiers(match)) {
            long key = computeKey(classifier);
            classifier.earlier = latestByKey.put(key, classifier);
            rules.stage(key, classifier);
        }
    }

    void removeFlow(FlowMatch match) {
        if (match.packets() == null || !flows.remove(match)) {
            return;
        }
        for (Classifier classifier : createClassifiers(match)) {
            long key = computeKey(classifier);
            Classifier remaining = unlinkFlow(latestByKey.remove(key), classifier.id);
            if (remaining != null) {
                latestByKey.put(key, remaining);
            }
            // A rule that has been committed before has the state of that time.
            rules.stage(
                    key,
                    remaining == null
                            ? null
                            : new Classifier((ClassifierId) remaining.id, remaining.tag, remaining.index));
        }
    }

    private List<Classifier> createClassifiers(FlowMatch match) {
        ClassifierId id = new ClassifierId(match);
        long tag = IngressMatches.computeTag(match);
        return IntStream.range(0, PacketMatches.countClassifiers(requireNonNull(match.packets())))
                .mapToObj(index -> new Classifier(id, tag, index))
                .toList();
    }

    /** Returns the chain of {@code latest} without the classifier that has {@code id}. */
    private static @Nullable Classifier unlinkFlow(@Nullable Classifier latest, RuleId id) {
        if (latest == null) {
            return null;
        }
        if (latest.id.equals(id)) {
            return latest.earlier;
        }
        latest.earlier = unlinkFlow(latest.earlier, id);
        return latest;
    }

    /** Returns the flows that would have had a UDP packet with the destination and port of {@code plain}. */
    Stream<FlowMatch> findFlows(FlowMatch plain, int sourceIp) {
        return flows.stream().filter(match -> {
            PacketMatch packets = requireNonNull(match.packets());
            return packets.getPort() == plain.port()
                    && packets.getIsSourcePort() == plain.isSourcePort()
                    && packets.getIpProtocol() == IpProtocols.UDP
                    && Prefixes.containsIp(packets.getSourcesList(), sourceIp)
                    && Prefixes.containsIp(packets.getDestinationsList(), plain.destinationIp());
        });
    }

    private long computeKey(Rule rule) {
        long hash = Hashing.farmHashFingerprint64()
                .hashBytes(FlowMods.createDeletion(rule.getEntry()))
                .asLong();
        return keyKind | hash >>> (Long.SIZE - HASH_BIT_COUNT);
    }
}
