package io.bulkhead.openflow.pipeline;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.Hashing;
import io.bulkhead.model.PacketMatch;
import io.bulkhead.model.match.IpProtocols;
import io.bulkhead.model.match.Prefixes;
import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.RuleId.ClassifierId;
import io.bulkhead.openflow.wire.FlowMods;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The classifiers of one switch; see {@link IngressMatches}. A flow and the one that it replaces may need an entry with the same
 * match. The later flow has it then, and the removal of the earlier one leaves it.
 */
final class Classifiers {
    /** The bits of a key that its kind leaves. */
    private static final int HASH_BIT_COUNT = 59;

    private final IngressMatches matches;
    private final StagedRules rules;
    private final long keyKind;
    private final Map<FlowMatch, List<Rule>> rulesByMatch = new LinkedHashMap<>();
    private final ListMultimap<Long, Rule> rulesByKey = ArrayListMultimap.create(16, 1);

    Classifiers(SwitchLayout layout, StagedRules rules, long keyKind) {
        this.matches = new IngressMatches(layout);
        this.rules = rules;
        this.keyKind = keyKind;
    }

    /** Does nothing for a plain flow. */
    void putFlow(FlowMatch match) {
        if (match.packets() == null || rulesByMatch.containsKey(match)) {
            return;
        }
        List<Rule> flowRules = matches.compileClassifiers(match).stream()
                .map(entry -> new Rule(new ClassifierId(match), entry, null))
                .toList();
        rulesByMatch.put(match, flowRules);
        for (Rule rule : flowRules) {
            rulesByKey.put(computeKey(rule), rule);
            rules.stage(computeKey(rule), rule);
        }
    }

    void removeFlow(FlowMatch match) {
        List<Rule> flowRules = match.packets() == null ? null : rulesByMatch.remove(match);
        for (Rule rule : flowRules == null ? List.<Rule>of() : flowRules) {
            long key = computeKey(rule);
            rulesByKey.remove(key, rule);
            Rule remaining = Iterables.getLast(rulesByKey.get(key), null);
            // A rule that has been committed before has the state of that time.
            rules.stage(key, remaining == null ? null : new Rule(remaining.id, remaining.entry, null));
        }
    }

    /** Returns the flows that would have had a UDP packet with the destination and port of {@code plain}. */
    Stream<FlowMatch> findFlows(FlowMatch plain, int sourceIp) {
        return rulesByMatch.keySet().stream().filter(match -> {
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
                .hashBytes(FlowMods.createDeletion(rule.entry))
                .asLong();
        return keyKind | hash >>> (Long.SIZE - HASH_BIT_COUNT);
    }
}
