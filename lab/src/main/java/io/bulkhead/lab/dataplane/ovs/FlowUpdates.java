package io.bulkhead.lab.dataplane.ovs;

import static io.bulkhead.softswitch.pipeline.Messages.FACTORY;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.projectfloodlight.openflow.exceptions.OFParseError;
import org.projectfloodlight.openflow.protocol.OFFlowMod;
import org.projectfloodlight.openflow.protocol.OFInstructionType;
import org.projectfloodlight.openflow.protocol.instruction.OFInstruction;
import org.projectfloodlight.openflow.protocol.ver13.ChannelUtilsVer13;
import org.projectfloodlight.openflow.types.TableId;
import org.projectfloodlight.openflow.types.U64;

/** The wire format of the ONF flow monitor extension to OpenFlow 1.3 (EXT-187), which openflowj lacks. */
final class FlowUpdates {
    private static final int MULTIPART_REPLY_TYPE = 19;
    private static final int UPDATES_OFFSET = 24;
    private static final int DELETED_EVENT = 1;

    private FlowUpdates() {}

    /** Returns a hello, and a request for the present entries of all tables and for every later change. */
    static byte[] createSubscription() {
        return HexFormat.of()
                .parseHex(
                        "0400000800000001" // Hello.
                                + "0412003000000002ffff000000000000" // Experimenter multipart request.
                                + "4f4e46000000074e" // ONF, flow monitor.
                                + "00000001003f0004ffffffffff000000" // Monitor 1: all events, any port, all tables.
                                + "0001000400000000"); // Empty match.
    }

    /** Returns the flow-mods that have the effect of the updates in {@code message}, without their meters. */
    static List<OFFlowMod> decodeUpdates(ByteBuf message) throws OFParseError {
        List<OFFlowMod> changes = new ArrayList<>();
        if (message.getUnsignedByte(1) == MULTIPART_REPLY_TYPE) {
            message.skipBytes(UPDATES_OFFSET);
            while (message.isReadable()) {
                changes.add(decodeUpdate(message.readSlice(message.getUnsignedShort(message.readerIndex()))));
            }
        }
        return changes;
    }

    /** The fields are length, event, reason, priority, two timeouts, match length, table, padding and cookie. */
    private static OFFlowMod decodeUpdate(ByteBuf update) throws OFParseError {
        boolean isDeletion = update.getUnsignedShort(2) == DELETED_EVENT;
        OFFlowMod.Builder change = isDeletion ? FACTORY.buildFlowDeleteStrict() : FACTORY.buildFlowAdd();
        change.setXid(0)
                .setPriority(update.getUnsignedShort(6))
                .setTableId(TableId.of(update.getUnsignedByte(14)))
                .setCookie(U64.of(update.getLong(16)))
                .setMatch(ChannelUtilsVer13.readOFMatch(update.skipBytes(24)));
        List<OFInstruction> instructions = new ArrayList<>();
        while (!isDeletion && update.isReadable()) {
            instructions.add(FACTORY.instructions().getReader().readFrom(update));
        }
        // The monitor does not report meters, and no meter changes a path.
        instructions.removeIf(instruction -> instruction.getType() == OFInstructionType.METER);
        return change.setInstructions(instructions).build();
    }
}
