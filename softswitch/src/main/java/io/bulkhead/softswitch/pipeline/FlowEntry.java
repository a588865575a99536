package io.bulkhead.softswitch.pipeline;

import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.protocol.OFBadInstructionCode;
import org.projectfloodlight.openflow.protocol.OFFlowMod;
import org.projectfloodlight.openflow.protocol.OFFlowModFlags;
import org.projectfloodlight.openflow.protocol.instruction.OFInstruction;
import org.projectfloodlight.openflow.protocol.instruction.OFInstructionApplyActions;
import org.projectfloodlight.openflow.protocol.instruction.OFInstructionGotoTable;
import org.projectfloodlight.openflow.protocol.instruction.OFInstructionMeter;
import org.projectfloodlight.openflow.protocol.instruction.OFInstructionWriteActions;
import org.projectfloodlight.openflow.protocol.instruction.OFInstructionWriteMetadata;

/**
 * A compiled flow entry; only its counters change. It keeps its flow-mod in wire format, because the decoded form is
 * about 25 objects that every young collection after a burst of changes would have to copy.
 */
public final class FlowEntry {
    /** No instruction can go to table 0. */
    static final int NO_TABLE = 0;

    final long[] key;
    final int priority;
    final long cookie;
    long[] appliedActions = Actions.NONE;
    long[] writtenActions = Actions.NONE;
    boolean clearsActions;
    long metadata;
    long metadataMask;
    int nextTable = NO_TABLE;

    @Nullable
    Meter meter;

    long packetCount;
    long byteCount;

    /** The next entry in the same bucket, in descending priority. */
    @Nullable
    FlowEntry next;

    Tuple tuple;
    long createdNs;

    private final int tableId;
    private final boolean reportsRemoval;
    private final byte[] encodedDefinition;
    private @Nullable OFFlowMod definition;

    FlowEntry(OFFlowMod flowMod, byte[] encoded, FlowMatch match, SwitchTables tables, long nowNs)
            throws OpenFlowException {
        key = match.key;
        tuple = Tuple.of(match);
        priority = flowMod.getPriority();
        cookie = flowMod.getCookie().getValue();
        tableId = flowMod.getTableId().getValue();
        reportsRemoval = flowMod.getFlags().contains(OFFlowModFlags.SEND_FLOW_REM);
        encodedDefinition = encoded;
        createdNs = nowNs;
        for (OFInstruction instruction : flowMod.getInstructions()) {
            compileInstruction(instruction, tables);
        }
    }

    private void compileInstruction(OFInstruction instruction, SwitchTables tables) throws OpenFlowException {
        switch (instruction.getType()) {
            case METER -> meter = tables.getMeters().getMeter(((OFInstructionMeter) instruction).getMeterId());
            case APPLY_ACTIONS ->
                appliedActions = Actions.compile(
                        ((OFInstructionApplyActions) instruction).getActions(), tables.getGroups(), false);
            case CLEAR_ACTIONS -> clearsActions = true;
            case WRITE_ACTIONS ->
                writtenActions = Actions.compile(
                        ((OFInstructionWriteActions) instruction).getActions(), tables.getGroups(), false);
            case WRITE_METADATA -> {
                OFInstructionWriteMetadata write = (OFInstructionWriteMetadata) instruction;
                metadata = write.getMetadata().getValue();
                metadataMask = write.getMetadataMask().getValue();
            }
            case GOTO_TABLE -> {
                nextTable = ((OFInstructionGotoTable) instruction).getTableId().getValue();
                if (nextTable <= tableId || nextTable >= SwitchTables.TABLE_COUNT) {
                    throw new OpenFlowException(OFBadInstructionCode.BAD_TABLE_ID);
                }
            }
            default -> throw new OpenFlowException(OFBadInstructionCode.UNSUP_INST);
        }
    }

    boolean hasAction(long action) {
        return Actions.contains(appliedActions, action) || Actions.contains(writtenActions, action);
    }

    /** Returns the flow-mod that would add this entry. It is cached, since controllers poll the same entries. */
    public OFFlowMod getDefinition() {
        if (definition == null) {
            definition = (OFFlowMod) Messages.decode(encodedDefinition);
        }
        return definition;
    }

    /** Returns the length of the flow-mod, which equals that of this entry in a flow statistics reply. */
    public int getEncodedLength() {
        return encodedDefinition.length;
    }

    public boolean matches(long[] frameKey) {
        return tuple.mask().matches(key, frameKey);
    }

    public int getPriority() {
        return priority;
    }

    public int getTableId() {
        return tableId;
    }

    public Tuple getTuple() {
        return tuple;
    }

    /** Returns {@link Mask#computeHash} of the keys that this entry matches. */
    public long computeHash() {
        return tuple.mask().computeHash(key);
    }

    public boolean isTableMiss() {
        return priority == 0 && tuple.mask().equals(new Mask(0, 0, 0, 0, 0, 0));
    }

    public boolean reportsRemoval() {
        return reportsRemoval;
    }

    public long getCookie() {
        return cookie;
    }

    public long getCreatedNs() {
        return createdNs;
    }

    public long getPacketCount() {
        return packetCount;
    }

    public long getByteCount() {
        return byteCount;
    }
}
