package io.bulkhead.softswitch;

import static io.bulkhead.softswitch.pipeline.Messages.FACTORY;

import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.projectfloodlight.openflow.protocol.OFFlowAdd;
import org.projectfloodlight.openflow.protocol.OFMeterFlags;
import org.projectfloodlight.openflow.protocol.OFMeterMod;
import org.projectfloodlight.openflow.protocol.OFMeterModCommand;
import org.projectfloodlight.openflow.protocol.action.OFAction;
import org.projectfloodlight.openflow.protocol.instruction.OFInstruction;
import org.projectfloodlight.openflow.protocol.match.Match;
import org.projectfloodlight.openflow.protocol.match.MatchField;
import org.projectfloodlight.openflow.types.EthType;
import org.projectfloodlight.openflow.types.OFBufferId;
import org.projectfloodlight.openflow.types.OFPort;
import org.projectfloodlight.openflow.types.TableId;
import org.projectfloodlight.openflow.types.U32;

/** Builds the messages and frames of the tests. */
public final class OpenFlowMessages {
    public static final String ADDRESSES = "020000000002" + "020000000001";

    /** UDP from 10.0.0.1:49152 to 10.0.0.2:4713, with TTL 64. */
    public static final String IP_PACKET = "4500001c00000000401100000a0000010a000002" + "c000126900080000";

    public static final String UDP_FRAME = ADDRESSES + "0800" + IP_PACKET;

    private OpenFlowMessages() {}

    public static byte[] parseHex(String hex) {
        return HexFormat.of().parseHex(hex);
    }

    public static Match matchPort(int port) {
        return FACTORY.buildMatch()
                .setExact(MatchField.IN_PORT, OFPort.of(port))
                .build();
    }

    public static Match matchLabel(int label) {
        return FACTORY.buildMatch()
                .setExact(MatchField.ETH_TYPE, EthType.MPLS_UNICAST)
                .setExact(MatchField.MPLS_LABEL, U32.of(label))
                .build();
    }

    public static OFAction outputTo(int port) {
        return FACTORY.actions().output(OFPort.of(port), 0xFFFF);
    }

    public static OFAction setLabel(int label) {
        return FACTORY.actions().setField(FACTORY.oxms().mplsLabel(U32.of(label)));
    }

    public static OFInstruction applyActions(OFAction... actions) {
        return FACTORY.instructions().applyActions(List.of(actions));
    }

    public static OFFlowAdd.Builder buildEntry(int tableId, int priority, Match match, OFInstruction... instructions) {
        return FACTORY.buildFlowAdd()
                .setTableId(TableId.of(tableId))
                .setPriority(priority)
                .setMatch(match)
                .setBufferId(OFBufferId.NO_BUFFER)
                .setInstructions(List.of(instructions));
    }

    public static OFFlowAdd createForwardingEntry(int inPort, int outPort) {
        return buildEntry(0, 1, matchPort(inPort), applyActions(outputTo(outPort)))
                .build();
    }

    public static OFMeterMod createPacketMeter(OFMeterModCommand command, int meterId, int rate, int burstSize) {
        return FACTORY.buildMeterMod()
                .setCommand(command)
                .setMeterId(meterId)
                .setFlags(Set.of(OFMeterFlags.PKTPS, OFMeterFlags.BURST))
                .setMeters(List.of(FACTORY.meterBands().drop(rate, burstSize)))
                .build();
    }
}
