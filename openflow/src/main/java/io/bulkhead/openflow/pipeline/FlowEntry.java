package io.bulkhead.openflow.pipeline;

import static io.bulkhead.openflow.pipeline.Instructions.FACTORY;

import java.util.List;
import org.projectfloodlight.openflow.protocol.OFFlowStatsEntry;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.instruction.OFInstruction;
import org.projectfloodlight.openflow.protocol.match.Match;
import org.projectfloodlight.openflow.types.OFBufferId;
import org.projectfloodlight.openflow.types.OFGroup;
import org.projectfloodlight.openflow.types.OFPort;
import org.projectfloodlight.openflow.types.TableId;
import org.projectfloodlight.openflow.types.U64;

/** A flow entry as OpenFlow describes it. */
record FlowEntry(Selector selector, long cookie, List<OFInstruction> instructions) {
    /** What identifies an entry in a switch. */
    record Selector(TableId table, int priority, Match match) {
        OFMessage toDeleteMessage() {
            return FACTORY.buildFlowDeleteStrict()
                    .setXid(ChangeSet.CHANGE_XID)
                    .setTableId(table)
                    .setPriority(priority)
                    .setMatch(match)
                    .setBufferId(OFBufferId.NO_BUFFER)
                    .setOutPort(OFPort.ANY)
                    .setOutGroup(OFGroup.ANY)
                    .build();
        }
    }

    static FlowEntry fromStats(OFFlowStatsEntry entry) {
        return new FlowEntry(
                new Selector(entry.getTableId(), entry.getPriority(), entry.getMatch()),
                entry.getCookie().getValue(),
                entry.getInstructions());
    }

    /** An add replaces an entry with the same selector atomically and, unlike a modify, sets the cookie. */
    OFMessage toAddMessage() {
        return FACTORY.buildFlowAdd()
                .setXid(ChangeSet.CHANGE_XID)
                .setTableId(selector.table())
                .setPriority(selector.priority())
                .setMatch(selector.match())
                .setCookie(U64.of(cookie))
                .setBufferId(OFBufferId.NO_BUFFER)
                .setInstructions(instructions)
                .build();
    }
}
