package io.bulkhead.openflow.pipeline;

import static io.bulkhead.openflow.DataPlane.MIN_LABEL;
import static io.bulkhead.openflow.DataPlane.NO_LABEL;
import static io.bulkhead.openflow.pipeline.Instructions.FACTORY;

import io.bulkhead.model.AccessPort;
import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.openflow.pipeline.FlowEntry.Selector;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.projectfloodlight.openflow.protocol.OFOxmList;
import org.projectfloodlight.openflow.protocol.instruction.OFInstruction;
import org.projectfloodlight.openflow.protocol.match.MatchField;
import org.projectfloodlight.openflow.protocol.oxm.OFOxm;
import org.projectfloodlight.openflow.protocol.oxm.OFOxms;
import org.projectfloodlight.openflow.types.ArpOpcode;
import org.projectfloodlight.openflow.types.EthType;
import org.projectfloodlight.openflow.types.IPv4Address;
import org.projectfloodlight.openflow.types.MacAddress;
import org.projectfloodlight.openflow.types.OFBooleanValue;
import org.projectfloodlight.openflow.types.OFMetadata;
import org.projectfloodlight.openflow.types.OFPort;
import org.projectfloodlight.openflow.types.TableId;
import org.projectfloodlight.openflow.types.TransportPort;
import org.projectfloodlight.openflow.types.U32;
import org.projectfloodlight.openflow.types.U64;
import org.projectfloodlight.openflow.types.U8;

/**
 * The table layout of one switch; docs/switches.md describes it. No table has a miss entry, so a packet that nothing
 * admits is dropped.
 */
final class Pipeline {
    /** Classifies by input port, and holds the flows of the access ports. */
    private static final TableId PORT_TABLE = TableId.of(0);

    /** Admits routes at boundary ports. */
    private static final TableId HOP_TABLE = TableId.of(1);

    /** Segment and endpoint labels. Only interior ports and admitted routes reach it. */
    private static final TableId LABEL_TABLE = TableId.of(2);

    /** Counts and outputs what leaves the domain. The metadata is the output port. */
    private static final TableId EXIT_TABLE = TableId.of(3);

    private static final int DEFAULT_PRIORITY = 100;
    private static final int OVERRIDE_PRIORITY = 101;
    private static final int STANDBY_PRIORITY = 200;
    private static final int ACTIVE_PRIORITY = 201;

    /** Each boundary port has two meters of its own below this ID, so that no neighbour can starve another. */
    private static final int FIRST_RULE_METER_ID = 1024;

    private static final Meter NEIGHBOUR_METER = Meter.forPackets(1000);

    /** A storm verifies a few thousand new routes at once. */
    private static final Meter PROBE_METER = Meter.forPackets(10_000);

    private static final OFOxms FIELDS = FACTORY.oxms();
    private static final OFOxm<?> MPLS = FIELDS.ethType(EthType.MPLS_UNICAST);
    private static final OFOxm<?> IPV4 = FIELDS.ethType(EthType.IPv4);
    private static final OFOxm<?> UDP = FIELDS.ipProto(org.projectfloodlight.openflow.types.IpProtocol.UDP);
    private static final OFOxm<?> TCP = FIELDS.ipProto(org.projectfloodlight.openflow.types.IpProtocol.TCP);
    private static final OFOxm<?> BOTTOM_LABEL = FIELDS.mplsBos(OFBooleanValue.TRUE);
    private static final OFOxm<?> TOP_LABEL = FIELDS.mplsBos(OFBooleanValue.FALSE);
    private static final OFOxm<?> DATA_CLASS = FIELDS.mplsTc(U8.of(Frames.DATA_TRAFFIC_CLASS));
    private static final OFOxm<?> PROBE_CLASS = FIELDS.mplsTc(U8.of(Frames.PROBE_TRAFFIC_CLASS));

    private final SwitchLayout layout;

    Pipeline(SwitchLayout layout) {
        this.layout = layout;
    }

    /** Converts a meter ID of the {@code DataPlane} interface to the ID in the switch. */
    static long toSwitchMeterId(int meterId) {
        return (long) meterId - MIN_LABEL + FIRST_RULE_METER_ID;
    }

    static boolean isSegment(Selector selector) {
        return selector.table().equals(LABEL_TABLE)
                && OFBooleanValue.FALSE.equals(selector.match().get(MatchField.MPLS_BOS));
    }

    /** Returns the meters that depend only on the inventory, by ID. */
    Map<Long, Meter> compileFixedMeters() {
        Map<Long, Meter> meters = new LinkedHashMap<>();
        for (int index = 0; index < layout.getBoundaryPorts().size(); index++) {
            meters.put(getNeighbourMeterId(index), NEIGHBOUR_METER);
            meters.put(getProbeMeterId(index), PROBE_METER);
        }
        return meters;
    }

    /** Returns the entries that depend only on the inventory. */
    List<FlowEntry> compileFixedEntries() {
        List<FlowEntry> entries = new ArrayList<>();
        for (int port : layout.getInteriorPorts()) {
            entries.add(createEntry(
                    select(PORT_TABLE, DEFAULT_PRIORITY, matchInPort(port), MPLS),
                    new Instructions().goToTable(LABEL_TABLE)));
        }
        int index = 0;
        for (BoundaryPort port : layout.getBoundaryPorts()) {
            addBoundaryPortEntries(entries, port.getSwitchPort(), index++);
        }
        for (AccessPort endpoint : layout.getEndpoints()) {
            entries.add(compileArpResponder(endpoint));
            entries.add(createEntry(
                    select(
                            LABEL_TABLE,
                            DEFAULT_PRIORITY,
                            MPLS,
                            matchLabel(toLabel(endpoint.getNumber())),
                            BOTTOM_LABEL),
                    deliver(new Instructions().popLabel(EthType.IPv4), endpoint)));
        }
        if (!layout.getEndpoints().isEmpty()) {
            entries.add(createEntry(
                    select(LABEL_TABLE, OVERRIDE_PRIORITY, MPLS, PROBE_CLASS, BOTTOM_LABEL),
                    new Instructions().outputTo(OFPort.CONTROLLER)));
        }
        return entries;
    }

    FlowEntry compileEntry(Rule rule) {
        Selector selector = compileSelector(rule);
        if (rule instanceof Rule.Segment segment) {
            return createEntry(selector, compileSegment(segment));
        } else if (rule instanceof Rule.Hop hop) {
            return createEntry(selector, compileHop(hop));
        } else if (rule instanceof Rule.Ingress ingress) {
            return new FlowEntry(selector, ingress.entry().version(), compileIngress(ingress));
        }
        Rule.ExitCounter counter = (Rule.ExitCounter) rule;
        return createEntry(selector, startMetered(counter).outputTo(OFPort.of(getSwitchPort(counter))));
    }

    Selector compileSelector(Rule rule) {
        if (rule instanceof Rule.Segment segment) {
            return select(LABEL_TABLE, DEFAULT_PRIORITY, MPLS, matchLabel(segment.label()), TOP_LABEL);
        } else if (rule instanceof Rule.Hop hop) {
            OFOxm<?> inPort = matchInPort(getSwitchPort(hop));
            return select(HOP_TABLE, DEFAULT_PRIORITY, inPort, MPLS, matchLabel(hop.routeLabel()), BOTTOM_LABEL);
        } else if (rule instanceof Rule.Ingress ingress) {
            return selectIngress(ingress);
        }
        Rule.ExitCounter counter = (Rule.ExitCounter) rule;
        OFOxm<?> outPort = matchOutPort(getSwitchPort(counter));
        return select(EXIT_TABLE, OVERRIDE_PRIORITY, outPort, MPLS, matchLabel(counter.routeLabel()));
    }

    private static void addBoundaryPortEntries(List<FlowEntry> entries, int port, int index) {
        OFOxm<?> inPort = matchInPort(port);
        entries.add(createEntry(
                select(PORT_TABLE, DEFAULT_PRIORITY, inPort, MPLS), new Instructions().goToTable(HOP_TABLE)));
        // Without this meter, a neighbour could mark its data as probes and flood the last domain's controller.
        entries.add(createEntry(
                select(PORT_TABLE, OVERRIDE_PRIORITY, inPort, MPLS, PROBE_CLASS),
                new Instructions().applyMeter(getProbeMeterId(index)).goToTable(HOP_TABLE)));
        entries.add(createEntry(
                select(PORT_TABLE, DEFAULT_PRIORITY, inPort, FIELDS.ethType(Frames.NEIGHBOUR_ETHER_TYPE)),
                new Instructions().applyMeter(getNeighbourMeterId(index)).outputTo(OFPort.CONTROLLER)));
        entries.add(createEntry(
                select(EXIT_TABLE, DEFAULT_PRIORITY, matchOutPort(port)),
                new Instructions().outputTo(OFPort.of(port))));
    }

    /** OpenFlow 1.3 cannot copy fields, but a reply for one fixed address to one known host has only constants. */
    private static FlowEntry compileArpResponder(AccessPort endpoint) {
        MacAddress hostMac = MacAddress.of(endpoint.getMac());
        return createEntry(
                select(
                        PORT_TABLE,
                        DEFAULT_PRIORITY,
                        matchInPort(endpoint.getSwitchPort()),
                        FIELDS.ethType(EthType.ARP),
                        FIELDS.arpOp(ArpOpcode.REQUEST),
                        FIELDS.arpTpa(Frames.GATEWAY_IP)),
                new Instructions()
                        .setField(FIELDS.ethSrc(Frames.GATEWAY_MAC))
                        .setField(FIELDS.ethDst(hostMac))
                        .setField(FIELDS.arpOp(ArpOpcode.REPLY))
                        .setField(FIELDS.arpSha(Frames.GATEWAY_MAC))
                        .setField(FIELDS.arpSpa(Frames.GATEWAY_IP))
                        .setField(FIELDS.arpTha(hostMac))
                        .setField(FIELDS.arpTpa(IPv4Address.of(endpoint.getIp())))
                        .outputTo(OFPort.IN_PORT));
    }

    private Selector selectIngress(Rule.Ingress ingress) {
        AccessPort source = layout.getEndpoint(ingress.match().sourceEndpoint());
        boolean isUdp = ingress.match().protocol() == IpProtocol.UDP;
        TransportPort port = TransportPort.of(ingress.match().port());
        return select(
                PORT_TABLE,
                ingress.isActive() ? ACTIVE_PRIORITY : STANDBY_PRIORITY,
                matchInPort(source.getSwitchPort()),
                IPV4,
                FIELDS.ipv4Src(IPv4Address.of(source.getIp())),
                FIELDS.ipv4Dst(IPv4Address.of(ingress.match().destinationIp())),
                isUdp ? UDP : TCP,
                isUdp ? FIELDS.udpDst(port) : FIELDS.tcpDst(port));
    }

    private List<OFInstruction> compileSegment(Rule.Segment segment) {
        Instructions instructions = segment.nextLabel() == NO_LABEL
                ? new Instructions().popLabel(EthType.MPLS_UNICAST)
                : new Instructions().decrementTtl().setLabel(segment.nextLabel());
        return forward(instructions, segment.outPort());
    }

    private List<OFInstruction> compileHop(Rule.Hop hop) {
        LegStart start = hop.start();
        Instructions instructions = startMetered(hop).resetTtl();
        if (getBottomLabel(start) != hop.routeLabel()) {
            instructions.setLabel(getBottomLabel(start));
        }
        // The label table separates probes from data.
        return endsHere(start) ? instructions.goToTable(LABEL_TABLE) : startLeg(instructions, start);
    }

    private List<OFInstruction> compileIngress(Rule.Ingress ingress) {
        LegStart start = ingress.entry().start();
        Instructions instructions = startMetered(ingress);
        if (endsHere(start)) {
            return deliver(instructions, layout.getEndpoint(start.endpoint()));
        }
        // A pushed label takes its traffic class from the DSCP, with which a host could send probes.
        instructions.pushLabel(getBottomLabel(start)).setField(DATA_CLASS).resetTtl();
        return startLeg(instructions, start);
    }

    private List<OFInstruction> startLeg(Instructions instructions, LegStart start) {
        if (start.segmentLabel() != NO_LABEL) {
            instructions.pushLabel(start.segmentLabel());
        }
        return forward(instructions, start.outPort());
    }

    private List<OFInstruction> forward(Instructions instructions, int outPort) {
        return layout.findBoundaryPortAt(outPort) == null
                ? instructions.outputTo(OFPort.of(outPort))
                : instructions.goToTable(EXIT_TABLE, U64.of(outPort));
    }

    private static List<OFInstruction> deliver(Instructions instructions, AccessPort endpoint) {
        return instructions
                .setField(FIELDS.ethSrc(Frames.GATEWAY_MAC))
                .setField(FIELDS.ethDst(MacAddress.of(endpoint.getMac())))
                .outputTo(OFPort.of(endpoint.getSwitchPort()));
    }

    private boolean endsHere(LegStart start) {
        return start.routeLabel() == NO_LABEL && layout.hasEndpointAt(start.endpoint(), start.outPort());
    }

    private int getSwitchPort(Rule.Counted rule) {
        return layout.getBoundaryPort(rule.boundaryPort()).getSwitchPort();
    }

    private static Instructions startMetered(Rule.Metered rule) {
        return new Instructions().applyMeter(toSwitchMeterId(rule.meterId()));
    }

    private static int getBottomLabel(LegStart start) {
        return start.routeLabel() == NO_LABEL ? toLabel(start.endpoint()) : start.routeLabel();
    }

    /** Endpoint and segment labels may be equal: only an endpoint label is at the bottom of the stack. */
    private static int toLabel(int endpointNumber) {
        return MIN_LABEL + endpointNumber;
    }

    private static long getNeighbourMeterId(int boundaryPortIndex) {
        return 1 + 2L * boundaryPortIndex;
    }

    private static long getProbeMeterId(int boundaryPortIndex) {
        return 2 + 2L * boundaryPortIndex;
    }

    private static OFOxm<?> matchInPort(int port) {
        return FIELDS.inPort(OFPort.of(port));
    }

    private static OFOxm<?> matchOutPort(int port) {
        return FIELDS.metadata(OFMetadata.ofRaw(port));
    }

    private static OFOxm<?> matchLabel(int label) {
        return FIELDS.mplsLabel(U32.of(label));
    }

    private static Selector select(TableId table, int priority, OFOxm<?>... fields) {
        return new Selector(table, priority, FACTORY.matchV3(OFOxmList.of(fields)));
    }

    private static FlowEntry createEntry(Selector selector, List<OFInstruction> instructions) {
        return new FlowEntry(selector, 0, instructions);
    }
}
