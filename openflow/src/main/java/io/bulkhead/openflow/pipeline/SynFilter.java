package io.bulkhead.openflow.pipeline;

import io.bulkhead.model.match.IpProtocols;
import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.RuleId.SynFilterId;
import io.bulkhead.openflow.wire.EntryWriter;
import io.bulkhead.openflow.wire.Field;
import java.util.HashSet;
import java.util.Set;

/**
 * Keeps a host from opening connections through the reply direction of a TCP flow, which matches only the source port. Its two
 * entries rank between the flows that match a destination port and those. A switch has them only while it has such a flow,
 * since they need an extension of OpenFlow 1.3.
 */
final class SynFilter {
    private static final int SYN = 0x02;
    private static final int ACK = 0x10;

    private final StagedRules rules;
    private final long firstKey;
    private final Set<FlowMatch> replyMatches = new HashSet<>();

    /** Uses {@code firstKey} and the next key. */
    SynFilter(StagedRules rules, long firstKey) {
        this.rules = rules;
        this.firstKey = firstKey;
    }

    void putFlow(FlowMatch match) {
        if (match.isTcpReply() && replyMatches.add(match) && replyMatches.size() == 1) {
            rules.stage(firstKey, compileRule(false));
            rules.stage(firstKey + 1, compileRule(true));
        }
    }

    void removeFlow(FlowMatch match) {
        if (match.isTcpReply() && replyMatches.remove(match) && replyMatches.isEmpty()) {
            rules.stage(firstKey, null);
            rules.stage(firstKey + 1, null);
        }
    }

    private static Rule compileRule(boolean isTagged) {
        int priority = Pipeline.getAccessPriority(IngressMatches.SYN_FILTER_PRIORITY, isTagged);
        EntryWriter entry = new EntryWriter(Pipeline.PORT_TABLE, priority, 0).match(Field.ETH_TYPE, Pipeline.IPV4);
        if (isTagged) {
            entry.matchAnyVlanTag();
        }
        entry.match(Field.IP_PROTO, IpProtocols.TCP).matchTcpFlags(SYN, SYN | ACK);
        return new Rule(new SynFilterId(), entry.drop(), null);
    }
}
