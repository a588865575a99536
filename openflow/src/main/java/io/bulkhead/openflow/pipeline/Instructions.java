package io.bulkhead.openflow.pipeline;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.protocol.OFFactories;
import org.projectfloodlight.openflow.protocol.OFFactory;
import org.projectfloodlight.openflow.protocol.OFVersion;
import org.projectfloodlight.openflow.protocol.action.OFAction;
import org.projectfloodlight.openflow.protocol.instruction.OFInstruction;
import org.projectfloodlight.openflow.protocol.oxm.OFOxm;
import org.projectfloodlight.openflow.types.EthType;
import org.projectfloodlight.openflow.types.OFPort;
import org.projectfloodlight.openflow.types.TableId;
import org.projectfloodlight.openflow.types.U32;
import org.projectfloodlight.openflow.types.U64;

/** Builds an entry's instructions in their order of execution, which is also how a switch reports them. */
final class Instructions {
    static final OFFactory FACTORY = OFFactories.getFactory(OFVersion.OF_13);

    private static final int WHOLE_FRAME = 0xffff;
    private static final OFAction PUSH_LABEL = FACTORY.actions().pushMpls(EthType.MPLS_UNICAST);
    private static final OFAction RESET_TTL = FACTORY.actions().setMplsTtl((short) Frames.INITIAL_TTL);

    private final List<OFInstruction> instructions = new ArrayList<>(4);
    private final List<OFAction> actions = new ArrayList<>(8);

    Instructions applyMeter(long meterId) {
        instructions.add(FACTORY.instructions().meter(meterId));
        return this;
    }

    /** The new label inherits the traffic class and TTL of the header below it. */
    Instructions pushLabel(int label) {
        actions.add(PUSH_LABEL);
        return setLabel(label);
    }

    Instructions setLabel(int label) {
        return setField(FACTORY.oxms().mplsLabel(U32.of(label)));
    }

    Instructions popLabel(EthType payloadType) {
        actions.add(FACTORY.actions().popMpls(payloadType));
        return this;
    }

    Instructions resetTtl() {
        actions.add(RESET_TTL);
        return this;
    }

    Instructions decrementTtl() {
        actions.add(FACTORY.actions().decMplsTtl());
        return this;
    }

    Instructions setField(OFOxm<?> field) {
        actions.add(FACTORY.actions().setField(field));
        return this;
    }

    List<OFInstruction> outputTo(OFPort port) {
        actions.add(FACTORY.actions().output(port, port.equals(OFPort.CONTROLLER) ? WHOLE_FRAME : 0));
        instructions.add(FACTORY.instructions().applyActions(actions));
        return instructions;
    }

    List<OFInstruction> goToTable(TableId table, @Nullable U64 metadata) {
        if (!actions.isEmpty()) {
            instructions.add(FACTORY.instructions().applyActions(actions));
        }
        if (metadata != null) {
            instructions.add(FACTORY.instructions().writeMetadata(metadata, U64.NO_MASK));
        }
        instructions.add(FACTORY.instructions().gotoTable(table));
        return instructions;
    }

    List<OFInstruction> goToTable(TableId table) {
        return goToTable(table, null);
    }
}
