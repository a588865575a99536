package io.bulkhead.openflow.wire;

import static io.bulkhead.openflow.wire.Instructions.APPLY_ACTIONS;
import static io.bulkhead.openflow.wire.Instructions.DEC_MPLS_TTL;
import static io.bulkhead.openflow.wire.Instructions.GOTO_TABLE;
import static io.bulkhead.openflow.wire.Instructions.METER;
import static io.bulkhead.openflow.wire.Instructions.OUTPUT;
import static io.bulkhead.openflow.wire.Instructions.POP_MPLS;
import static io.bulkhead.openflow.wire.Instructions.POP_VLAN;
import static io.bulkhead.openflow.wire.Instructions.PUSH_MPLS;
import static io.bulkhead.openflow.wire.Instructions.PUSH_VLAN;
import static io.bulkhead.openflow.wire.Instructions.SET_FIELD;
import static io.bulkhead.openflow.wire.Instructions.SET_MPLS_TTL;
import static io.bulkhead.openflow.wire.Instructions.SET_QUEUE;
import static io.bulkhead.openflow.wire.Instructions.WHOLE_FRAME;
import static io.bulkhead.openflow.wire.Instructions.WRITE_METADATA;

import io.bulkhead.model.Prefix;
import io.bulkhead.model.match.Prefixes;

/**
 * Writes the flow-mod that adds an entry: first the match fields in ascending order, then the instructions in their
 * order of execution. That is the form in which {@link FlowMods} compares entries.
 */
public final class EntryWriter {
    public static final int IN_PORT = 0xfffffff8;
    public static final int TABLE_PORT = 0xfffffff9;
    public static final int CONTROLLER_PORT = 0xfffffffd;

    /** Accompanies the ID in the field {@link Field#VLAN_VID}. */
    public static final int VLAN_PRESENT = 0x1000;

    private static final int MAX_LENGTH = 256;
    private static final long ONF_EXPERIMENTER_ID = 0x4f4e_4600L;
    private static final int NO_OFFSET = -1;
    private static final int MPLS_ETHER_TYPE = 0x8847;
    private static final int VLAN_ETHER_TYPE = 0x8100;

    private final MessageWriter writer;

    /** The offset of the match or of the list of actions that is being written. */
    private int openOffset = FlowMods.MATCH_OFFSET;

    public EntryWriter(int table, int priority, long cookie) {
        writer = FlowMods.startFlowMod(FlowMods.ADD, table, priority, cookie, MAX_LENGTH);
    }

    /** Makes room for the actions of one more output. */
    public EntryWriter extend() {
        writer.extend(MAX_LENGTH);
        return this;
    }

    public EntryWriter match(Field field, long value) {
        field.writeTo(writer, value);
        return this;
    }

    public EntryWriter matchAnyVlanTag() {
        Field.VLAN_VID.writeMaskedTo(writer, VLAN_PRESENT, VLAN_PRESENT);
        return this;
    }

    public EntryWriter matchVlan(int vlanId) {
        return match(Field.VLAN_VID, VLAN_PRESENT | vlanId);
    }

    /** Must be the last match field. */
    public EntryWriter matchTcpFlags(int flags, int mask) {
        writer.writeU32(Field.MASKED_TCP_FLAGS_HEADER)
                .writeU32(ONF_EXPERIMENTER_ID)
                .writeU16(flags)
                .writeU16(mask);
        return this;
    }

    public EntryWriter matchPrefix(Field field, Prefix prefix) {
        if (prefix.getLength() == Integer.SIZE) {
            return match(field, prefix.getAddress());
        }
        field.writeMaskedTo(writer, prefix.getAddress(), Prefixes.getMask(prefix));
        return this;
    }

    public EntryWriter applyMeter(long meterId) {
        startInstruction(METER, 8).writeU32(meterId);
        return this;
    }

    /** The new label inherits the traffic class and TTL of the header below it. */
    public EntryWriter pushLabel(int label) {
        startAction(PUSH_MPLS, 8).writeU16(MPLS_ETHER_TYPE).padToAlignment();
        return setField(Field.MPLS_LABEL, label);
    }

    public EntryWriter popLabel(int payloadEtherType) {
        startAction(POP_MPLS, 8).writeU16(payloadEtherType).padToAlignment();
        return this;
    }

    /** The new tag has priority 0. */
    public EntryWriter pushVlan(int vlanId) {
        startAction(PUSH_VLAN, 8).writeU16(VLAN_ETHER_TYPE).padToAlignment();
        return setField(Field.VLAN_VID, VLAN_PRESENT | vlanId);
    }

    public EntryWriter popVlan() {
        startAction(POP_VLAN, 8).padToAlignment();
        return this;
    }

    public EntryWriter setLabelTtl(int ttl) {
        startAction(SET_MPLS_TTL, 8).writeU8(ttl).padToAlignment();
        return this;
    }

    public EntryWriter decrementLabelTtl() {
        startAction(DEC_MPLS_TTL, 8).padToAlignment();
        return this;
    }

    public EntryWriter setQueue(int queueId) {
        startAction(SET_QUEUE, 8).writeU32(queueId);
        return this;
    }

    public EntryWriter setField(Field field, long value) {
        field.writeTo(startAction(SET_FIELD, 16), value);
        writer.padToAlignment();
        return this;
    }

    public EntryWriter writeMetadata(long metadata) {
        startInstruction(WRITE_METADATA, 24).padToAlignment();
        writer.writeU64(metadata).writeU64(-1);
        return this;
    }

    /** Outputs a copy, and leaves the packet to further actions. */
    public EntryWriter copyTo(int port) {
        startAction(OUTPUT, 16)
                .writeU32(port)
                .writeU16(port == CONTROLLER_PORT ? WHOLE_FRAME : 0)
                .padToAlignment();
        return this;
    }

    public byte[] outputTo(int port) {
        return copyTo(port).drop();
    }

    /** Ends the entry without a further output. */
    public byte[] drop() {
        if (openOffset != NO_OFFSET) {
            writer.closeStructure(openOffset).padToAlignment();
        }
        return writer.finishMessage();
    }

    public byte[] goToTable(int table) {
        return startInstruction(GOTO_TABLE, 8).writeU8(table).padToAlignment().finishMessage();
    }

    private MessageWriter startInstruction(int type, int length) {
        if (openOffset != NO_OFFSET) {
            writer.closeStructure(openOffset).padToAlignment();
            openOffset = NO_OFFSET;
        }
        return writer.writeU16(type).writeU16(length);
    }

    private MessageWriter startAction(int type, int length) {
        if (openOffset == NO_OFFSET || openOffset == FlowMods.MATCH_OFFSET) {
            openOffset = startInstruction(APPLY_ACTIONS, 0).padToAlignment().getPosition() - 8;
        }
        return writer.writeU16(type).writeU16(length);
    }
}
