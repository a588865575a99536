package io.bulkhead.openflow.pipeline;

import static io.bulkhead.openflow.DataPlane.MIN_LABEL;
import static io.bulkhead.openflow.DataPlane.NO_LABEL;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.EthernetHeader;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.model.match.PacketMatches;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.DataPlane.IngressEntry;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.openflow.wire.EntryWriter;
import io.bulkhead.openflow.wire.Field;
import io.bulkhead.openflow.wire.FlowMods;
import io.bulkhead.openflow.wire.MeterMods;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The table layout of one switch; the package's Javadoc describes it. No table has a miss entry, so a packet that nothing
 * admits is dropped. Entries have the form of {@link FlowMods}.
 */
final class Pipeline {
    /** Classifies by input port, and holds the flows of the access ports. */
    static final int PORT_TABLE = 0;

    /** Admits routes at boundary ports, and holds the flows that have classifiers. */
    static final int HOP_TABLE = 1;

    /** Segment and endpoint labels. Only interior ports and admitted routes reach it. */
    static final int LABEL_TABLE = 2;

    /** Counts and outputs what leaves the domain, meters the probes of last hops, and finds the hosts of LANs. The metadata is the output port or the LAN. */
    static final int EXIT_TABLE = 3;

    /** The next one is for {@link DormantHops}. */
    static final int DORMANT_PRIORITY = 98;

    static final int DEFAULT_PRIORITY = 100;
    static final int OVERRIDE_PRIORITY = 101;
    private static final int FILTER_PRIORITY = 300;

    /** The first 20 bits of an LLC/SNAP header. */
    private static final int SNAP_LABEL = 0xaaaa0;

    /** With an endpoint's number, which a shared port does not show: the cookie of a classifier or a stream. No version has this bit. */
    static final long ENDPOINT_COOKIE = Long.MIN_VALUE;

    static final int IPV4 = PacketMatches.IPV4_ETHER_TYPE;
    private static final int MPLS = Frames.MPLS_ETHER_TYPE;
    private static final long GATEWAY_MAC = Frames.GATEWAY_MAC.getLong();

    private final SwitchLayout layout;
    private final IngressMatches matches;

    Pipeline(SwitchLayout layout) {
        this.layout = layout;
        matches = new IngressMatches(layout);
    }

    /** An entry for the frames of a VLAN precedes the one that drops all other tagged frames. */
    static int getAccessPriority(int priority, boolean isTagged) {
        return isTagged ? FILTER_PRIORITY + priority : priority;
    }

    /** A dormant hop does not count: it carries no data, and has no rate. */
    static boolean isHop(byte[] entry) {
        return FlowMods.getTable(entry) == HOP_TABLE && FlowMods.getPriority(entry) == DEFAULT_PRIORITY;
    }

    /** Requires a segment's exact match and priority, since an unknown segment outlives an audit during a takeover. */
    static boolean isSegment(byte[] entry) {
        return isLabelEntry(entry, false);
    }

    static boolean isStream(byte[] entry) {
        return Field.MPLS_LABEL.findValue(entry, FlowMods.MATCH_OFFSET) >= toLabel(DataPlane.FIRST_STREAM)
                && isLabelEntry(entry, true);
    }

    private static boolean isLabelEntry(byte[] entry, boolean isBottom) {
        if (FlowMods.getTable(entry) != LABEL_TABLE) {
            return false;
        }
        int label = (int) Field.MPLS_LABEL.findValue(entry, FlowMods.MATCH_OFFSET);
        return Difference.getIdentity(entry)
                .equals(Difference.getIdentity(matchLabel(label, isBottom).drop()));
    }

    /** Compiles the entries and meters that depend only on the inventory. */
    void compileFixedState(Consumer<byte[]> entries, Consumer<byte[]> meters) {
        // Other entries match a tagged frame by its inner EtherType, and the tag could choose its queue.
        entries.accept(new EntryWriter(PORT_TABLE, FILTER_PRIORITY, 0)
                .matchAnyVlanTag()
                .drop());
        // Open vSwitch pushes a label behind a SNAP header, which the next switch would take for a probe's label.
        entries.accept(new EntryWriter(LABEL_TABLE, FILTER_PRIORITY, 0)
                .match(Field.ETH_TYPE, MPLS)
                .match(Field.MPLS_LABEL, SNAP_LABEL)
                .match(Field.MPLS_BOS, 1)
                .drop());
        for (int port : layout.getInteriorPorts()) {
            if (!layout.getBoundaryPorts().isEmpty()) {
                entries.accept(compileOutput(port));
            }
        }
        int index = 0;
        for (BoundaryPort port : layout.getBoundaryPorts()) {
            compileBoundaryPort(port.getSwitchPort(), index++, entries, meters);
        }
        if (!layout.getBoundaryPorts().isEmpty()) {
            long ageMeterId = Meters.getAgeMeterId(layout.getBoundaryPorts().size());
            meters.accept(Meters.createCounter(ageMeterId));
            entries.accept(matchPort(DEFAULT_PRIORITY, EntryWriter.CONTROLLER_PORT, Frames.AGE_MARKER_ETHER_TYPE)
                    .applyMeter(ageMeterId)
                    .drop());
        }
        Set<ByteString> identities = new HashSet<>();
        layout.getEndpoints().stream()
                .flatMap(endpoint -> new AccessEntries(layout).compileEndpoint(endpoint).stream())
                .filter(entry -> identities.add(Difference.getIdentity(entry)))
                .forEach(entries);
        // The probes of routes that end here, and link tokens.
        entries.accept(new EntryWriter(LABEL_TABLE, OVERRIDE_PRIORITY, 0)
                .match(Field.ETH_TYPE, MPLS)
                .match(Field.MPLS_TC, Frames.PROBE_TRAFFIC_CLASS)
                .match(Field.MPLS_BOS, 1)
                .outputTo(EntryWriter.CONTROLLER_PORT));
    }

    /**
     * The entry for {@code queueId} 0 takes the frames whose address selects no queue. Blocking replaces the entries, so
     * it succeeds in a full table.
     */
    static byte[] compileInteriorPort(int port, int queueId, boolean isBlocked) {
        EntryWriter entry = queueId == 0
                ? matchPort(DEFAULT_PRIORITY, port, MPLS)
                : new EntryWriter(PORT_TABLE, OVERRIDE_PRIORITY, 0)
                        .match(Field.IN_PORT, port)
                        .match(Field.ETH_DST, Queues.getMac(queueId))
                        .match(Field.ETH_TYPE, MPLS);
        if (isBlocked) {
            return entry.drop();
        }
        return entry.setQueue(queueId == 0 ? Queues.getQueueId(QueueClasses.STANDARD) : queueId)
                .goToTable(LABEL_TABLE);
    }

    /** Takes the link tokens that a wrong cable leads to an access port. The entries of other ports precede it. */
    static byte[] compileStrayTokenSample() {
        return new EntryWriter(PORT_TABLE, DEFAULT_PRIORITY - 1, 0)
                .match(Field.ETH_TYPE, MPLS)
                .match(Field.MPLS_LABEL, Frames.LINK_TOKEN_LABEL)
                .applyMeter(MeterIds.NO_METER)
                .outputTo(EntryWriter.CONTROLLER_PORT);
    }

    /** Sends a loopback token back as a link token, so the switch's control processor takes no part. */
    static byte[] compileLoopback() {
        return new EntryWriter(LABEL_TABLE, FILTER_PRIORITY, 0)
                .match(Field.ETH_TYPE, MPLS)
                .match(Field.MPLS_LABEL, Frames.LOOPBACK_TOKEN_LABEL)
                .match(Field.MPLS_BOS, 1)
                .setField(Field.MPLS_LABEL, Frames.LINK_TOKEN_LABEL)
                .setQueue(Queues.findQueueId(GATEWAY_MAC))
                .outputTo(EntryWriter.IN_PORT);
    }

    /** Drops a reserved label, as a miss would, so it only occupies an entry of {@code table}. */
    static byte[] compileTestEntry(int table, int reservedLabel) {
        return new EntryWriter(table, 1, 0)
                .match(Field.ETH_TYPE, MPLS)
                .match(Field.MPLS_LABEL, reservedLabel)
                .drop();
    }

    byte[] compileSegment(int label, int nextLabel, int outPort) {
        EntryWriter entry = matchLabel(label, false);
        if (nextLabel == NO_LABEL) {
            entry.popLabel(MPLS);
        } else {
            entry.decrementLabelTtl().setField(Field.MPLS_LABEL, nextLabel);
        }
        return forward(entry, outPort);
    }

    byte[] compileHop(int boundaryPort, int routeLabel, int queueClass, LegStart start) {
        EntryWriter entry = matchEntryPort(DEFAULT_PRIORITY, boundaryPort)
                .match(Field.ETH_TYPE, MPLS)
                .match(Field.MPLS_LABEL, routeLabel)
                .match(Field.MPLS_BOS, 1)
                .applyMeter(MeterIds.NO_METER);
        return start.endsAtStream()
                ? startLastLeg(relabelPacket(entry, routeLabel, queueClass, start), start)
                : finishHop(entry, boundaryPort, routeLabel, queueClass, start);
    }

    /**
     * Takes the probes from the last hop of a stream, whose data keeps its source address. They get the hop's address, so that a
     * neighbour cannot give them that of another route.
     */
    byte[] compileStreamProbes(int boundaryPort, int routeLabel, int queueClass, LegStart start) {
        EntryWriter entry = matchEntryPort(OVERRIDE_PRIORITY, boundaryPort)
                .match(Field.ETH_TYPE, MPLS)
                .match(Field.MPLS_LABEL, routeLabel)
                .match(Field.MPLS_TC, Frames.PROBE_TRAFFIC_CLASS)
                .match(Field.MPLS_BOS, 1)
                .applyMeter(MeterIds.NO_METER);
        return finishHop(entry, boundaryPort, routeLabel, queueClass, start);
    }

    /**
     * Passes only the probes of plans, in the lowest queue, and through one meter for all of the port's dormant hops. Any other
     * probe must fail here, as data does.
     */
    byte[] compileDormantHop(int boundaryPort, int routeLabel, LegStart start) {
        int portIndex = Iterables.indexOf(layout.getBoundaryPorts(), port -> port.getNumber() == boundaryPort);
        EntryWriter entry = matchEntryPort(DORMANT_PRIORITY, boundaryPort)
                .match(Field.ETH_SRC, Frames.DORMANT_PROBE_MAC.getLong())
                .match(Field.ETH_TYPE, MPLS)
                .match(Field.MPLS_LABEL, routeLabel)
                .match(Field.MPLS_TC, Frames.PROBE_TRAFFIC_CLASS)
                .match(Field.MPLS_BOS, 1)
                .applyMeter(Meters.getDormantMeterId(
                        portIndex, layout.getBoundaryPorts().size()));
        return finishHop(entry, boundaryPort, routeLabel, QueueClasses.OVERBOOKED, start);
    }

    private EntryWriter matchEntryPort(int priority, int boundaryPort) {
        return new EntryWriter(HOP_TABLE, priority, 0)
                .match(Field.IN_PORT, layout.getBoundaryPort(boundaryPort).getSwitchPort());
    }

    private byte[] finishHop(EntryWriter entry, int boundaryPort, int routeLabel, int queueClass, LegStart start) {
        relabelPacket(entry, routeLabel, queueClass, start);
        if (start.routeLabel() != NO_LABEL) {
            return startLeg(entry, start);
        }
        // On the last hop, the next table separates probes from data, and knows their route by its address.
        return startLastLeg(entry.setField(Field.ETH_SRC, Frames.encodeHopAddress(boundaryPort, routeLabel)), start);
    }

    private static EntryWriter relabelPacket(EntryWriter entry, int routeLabel, int queueClass, LegStart start) {
        entry.setLabelTtl(Frames.INITIAL_TTL);
        selectQueue(entry, queueClass);
        return getBottomLabel(start) == routeLabel ? entry : entry.setField(Field.MPLS_LABEL, getBottomLabel(start));
    }

    private byte[] startLastLeg(EntryWriter entry, LegStart start) {
        return endsHere(start)
                ? entry.goToTable(LABEL_TABLE)
                : pushSegment(entry, start).writeMetadata(start.outPort()).goToTable(EXIT_TABLE);
    }

    /** Takes the probes that pass the entry {@code lastHop} past their port's meter, and through one of their own. */
    byte[] compileRouteProbeLimit(int boundaryPort, int routeLabel, byte[] lastHop) {
        int outPort = RuleDecoder.findOutPort(lastHop);
        boolean endsHere = outPort == RuleDecoder.NO_PORT;
        return new EntryWriter(endsHere ? LABEL_TABLE : EXIT_TABLE, OVERRIDE_PRIORITY + 2, 0)
                .match(Field.IN_PORT, layout.getBoundaryPort(boundaryPort).getSwitchPort())
                .match(Field.ETH_SRC, Frames.encodeHopAddress(boundaryPort, routeLabel))
                .match(Field.ETH_TYPE, MPLS)
                .match(Field.MPLS_TC, Frames.PROBE_TRAFFIC_CLASS)
                .applyMeter(MeterIds.NO_METER)
                .outputTo(endsHere ? EntryWriter.CONTROLLER_PORT : outPort);
    }

    byte[] compileExitCounter(int boundaryPort, int routeLabel) {
        int port = layout.getBoundaryPort(boundaryPort).getSwitchPort();
        return new EntryWriter(EXIT_TABLE, OVERRIDE_PRIORITY, 0)
                .match(Field.METADATA, port)
                .match(Field.ETH_TYPE, MPLS)
                .match(Field.MPLS_LABEL, routeLabel)
                .applyMeter(MeterIds.NO_METER)
                .outputTo(port);
    }

    private EntryWriter startIngress(FlowMatch match, boolean isActive, long cookie) {
        return matches.startEntry(match, isActive, cookie).applyMeter(MeterIds.NO_METER);
    }

    byte[] compileIngress(FlowMatch match, boolean isActive, int queueClass, IngressEntry path) {
        EntryWriter entry = startIngress(match, isActive, path.version());
        LegStart start = path.start();
        if (endsHere(start)) {
            return deliverLocally(entry, match, queueClass, layout.getEndpoint(start.endpoint()));
        }
        pushBottomLabel(entry, getBottomLabel(start));
        selectQueue(entry, queueClass);
        return startLeg(entry, start);
    }

    /**
     * Compiles one entry for all {@code copies}, so that a single change moves them together. A cookie holds one version, so each
     * copy has its own as the tunnel ID, which changes no packet. The bottom label is only rewritten between copies: Open vSwitch
     * would recirculate the packet after each pop of it. So the copies for this switch's endpoints come first. In a stream with
     * receivers, the tunnel ID names the receiver just before it names the version.
     *
     * @param nextTag the metadata of the stream's first {@linkplain RateStages stage}, or {@link RateStages#NO_STAGE}
     */
    byte[] compileCopies(boolean isActive, List<Copy> copies, long nextTag) {
        List<Copy> ordered = copies.stream()
                .sorted(Comparator.comparing(copy -> !endsHere(copy.path().start())))
                .toList();
        EntryWriter entry = startIngress(
                ordered.get(0).match(), isActive, ordered.get(0).path().version());
        return finishCopies(entry, HOP_TABLE, ordered, nextTag);
    }

    /** The packet arrives with one label. */
    byte[] compileStage(int table, long tag, List<Copy> copies, long nextTag) {
        EntryWriter entry = new EntryWriter(table, IngressMatches.ACTIVE_PRIORITY, 0)
                .match(
                        Field.IN_PORT,
                        layout.getEndpoint(copies.get(0).match().sourceEndpoint())
                                .getSwitchPort())
                .match(Field.METADATA, tag)
                .match(Field.ETH_TYPE, MPLS)
                .applyMeter(MeterIds.NO_METER);
        return finishCopies(entry, table, copies, nextTag);
    }

    private byte[] finishCopies(EntryWriter entry, int table, List<Copy> copies, long nextTag) {
        boolean hasReceivers = nextTag != RateStages.NO_STAGE
                || table != HOP_TABLE
                || copies.stream().anyMatch(copy -> copy.match().getReceiver() != 0);
        int labelCount = table == HOP_TABLE ? 0 : 1;
        for (Copy copy : copies) {
            LegStart start = copy.path().start();
            entry.extend();
            if (hasReceivers) {
                entry.setField(Field.TUNNEL_ID, copy.match().getReceiver());
            }
            entry.setField(Field.TUNNEL_ID, copy.path().version());
            if (endsHere(start)) {
                copyLocally(entry, copy.match(), copy.queueClass(), layout.getEndpoint(start.endpoint()));
                continue;
            }
            keepBottomLabel(entry, labelCount, getBottomLabel(start));
            selectQueue(entry, copy.queueClass());
            pushSegment(entry, start).copyTo(start.outPort());
            labelCount = start.segmentLabel() == NO_LABEL ? 1 : 2;
        }
        if (nextTag == RateStages.NO_STAGE) {
            return entry.drop();
        }
        // A route's label could match the label table's filter.
        keepBottomLabel(entry.extend(), labelCount, MIN_LABEL);
        return entry.writeMetadata(nextTag).goToTable(table + 1);
    }

    /** Replaces a stack of {@code labelCount} labels by {@code label}. */
    private static void keepBottomLabel(EntryWriter entry, int labelCount, int label) {
        if (labelCount == 0) {
            pushBottomLabel(entry, label);
        } else {
            (labelCount == 1 ? entry : entry.popLabel(MPLS)).setField(Field.MPLS_LABEL, label);
        }
    }

    /** Only a stream has other copies beside one that stays on this switch. They need the packet without a VLAN tag again. */
    private void copyLocally(EntryWriter entry, FlowMatch match, int queueClass, AccessPort receiver) {
        EthernetHeader header = Objects.requireNonNull(match.findStreamHeader());
        boolean isFromSamePort = layout.hasEndpointAt(match.sourceEndpoint(), receiver.getSwitchPort());
        entry.setQueue(Queues.getQueueId(queueClass));
        AccessEntries.writeStreamHeader(entry, receiver, header, queueClass)
                .copyTo(AccessEntries.getOutPort(receiver, isFromSamePort));
        if (header.getEtherType() == IPV4 ? receiver.getVlanId() != 0 : header.hasVlanId()) {
            entry.popVlan();
        }
    }

    /** A pushed label takes its traffic class from the DSCP, with which a host could send probes. */
    private static void pushBottomLabel(EntryWriter entry, int label) {
        entry.pushLabel(label)
                .setField(Field.MPLS_TC, Frames.DATA_TRAFFIC_CLASS)
                .setLabelTtl(Frames.INITIAL_TTL);
    }

    /** Overwrites the address that a host or a neighbour chose, so that neither can select a queue. */
    private static void selectQueue(EntryWriter entry, int queueClass) {
        int queueId = Queues.getQueueId(queueClass);
        entry.setField(Field.ETH_DST, Queues.getMac(queueId)).setQueue(queueId);
    }

    private void compileBoundaryPort(int port, int index, Consumer<byte[]> entries, Consumer<byte[]> meters) {
        byte[] probeMeter = Meters.createProbeMeter(index);
        byte[] neighbourMeter = Meters.createNeighbourMeter(index);
        meters.accept(probeMeter);
        meters.accept(neighbourMeter);
        meters.accept(Meters.createDormantMeter(index, layout.getBoundaryPorts().size()));
        entries.accept(matchPort(DEFAULT_PRIORITY, port, MPLS).goToTable(HOP_TABLE));
        // Unless an entry matches the traffic class, Open vSwitch's cache gives each packet that of an earlier one.
        entries.accept(matchPort(OVERRIDE_PRIORITY, port, MPLS)
                .match(Field.MPLS_TC, Frames.PROBE_TRAFFIC_CLASS)
                .goToTable(HOP_TABLE));
        // The neighbour's link tokens, and those that a wrong cable leads here.
        entries.accept(matchPort(OVERRIDE_PRIORITY + 1, port, MPLS)
                .match(Field.MPLS_LABEL, Frames.LINK_TOKEN_LABEL)
                .applyMeter(MeterMods.getMeterId(neighbourMeter))
                .outputTo(EntryWriter.CONTROLLER_PORT));
        compileProbeLimit(port, MeterMods.getMeterId(probeMeter), entries);
        entries.accept(matchPort(DEFAULT_PRIORITY, port, Frames.NEIGHBOUR_ETHER_TYPE)
                .applyMeter(MeterMods.getMeterId(neighbourMeter))
                .outputTo(EntryWriter.CONTROLLER_PORT));
        entries.accept(compileOutput(port));
    }

    private static byte[] compileOutput(int port) {
        return new EntryWriter(EXIT_TABLE, DEFAULT_PRIORITY, 0)
                .match(Field.METADATA, port)
                .outputTo(port);
    }

    /**
     * Keeps another domain from marking its data as probes and flooding this domain's controller. Routes share the
     * meter, so it comes after a route's last counter: an earlier drop would count as loss on a bystander's route.
     */
    private void compileProbeLimit(int boundaryPort, long meterId, Consumer<byte[]> entries) {
        for (int outPort : layout.getInteriorPorts()) {
            entries.accept(new EntryWriter(EXIT_TABLE, OVERRIDE_PRIORITY, 0)
                    .match(Field.IN_PORT, boundaryPort)
                    .match(Field.METADATA, outPort)
                    .match(Field.ETH_TYPE, MPLS)
                    .match(Field.MPLS_TC, Frames.PROBE_TRAFFIC_CLASS)
                    .applyMeter(meterId)
                    .outputTo(outPort));
        }
        if (!layout.getEndpoints().isEmpty()) {
            entries.accept(new EntryWriter(LABEL_TABLE, OVERRIDE_PRIORITY + 1, 0)
                    .match(Field.IN_PORT, boundaryPort)
                    .match(Field.ETH_TYPE, MPLS)
                    .match(Field.MPLS_TC, Frames.PROBE_TRAFFIC_CLASS)
                    .applyMeter(meterId)
                    .outputTo(EntryWriter.CONTROLLER_PORT));
        }
    }

    private byte[] startLeg(EntryWriter entry, LegStart start) {
        return forward(pushSegment(entry, start), start.outPort());
    }

    private static EntryWriter pushSegment(EntryWriter entry, LegStart start) {
        return start.segmentLabel() == NO_LABEL ? entry : entry.pushLabel(start.segmentLabel());
    }

    private byte[] forward(EntryWriter entry, int outPort) {
        return layout.findBoundaryPortAt(outPort) == null
                ? entry.outputTo(outPort)
                : entry.writeMetadata(outPort).goToTable(EXIT_TABLE);
    }

    private byte[] deliverLocally(EntryWriter entry, FlowMatch match, int queueClass, AccessPort destination) {
        boolean isFromSamePort = layout.hasEndpointAt(match.sourceEndpoint(), destination.getSwitchPort());
        EthernetHeader header = match.findStreamHeader();
        entry.setQueue(Queues.getQueueId(queueClass));
        return header == null
                ? AccessEntries.deliverPacket(entry, destination, queueClass, isFromSamePort)
                : AccessEntries.writeStreamHeader(entry, destination, header, queueClass)
                        .outputTo(AccessEntries.getOutPort(destination, isFromSamePort));
    }

    boolean endsHere(LegStart start) {
        return start.routeLabel() == NO_LABEL && layout.isAccessPort(start.outPort());
    }

    /** Takes the number of a stream too. The entry for {@link QueueClasses#BULK} matches the packets of any class. */
    static EntryWriter matchEndpointLabel(int endpoint, int queueClass, long cookie) {
        if (queueClass == QueueClasses.BULK) {
            return matchLabel(toLabel(endpoint), true, cookie);
        }
        // The traffic class keeps it from overlapping the entry for probes.
        return new EntryWriter(LABEL_TABLE, OVERRIDE_PRIORITY, cookie)
                .match(Field.ETH_DST, Queues.getMac(Queues.getQueueId(queueClass)))
                .match(Field.ETH_TYPE, MPLS)
                .match(Field.MPLS_LABEL, toLabel(endpoint))
                .match(Field.MPLS_TC, Frames.DATA_TRAFFIC_CLASS)
                .match(Field.MPLS_BOS, 1);
    }

    private static EntryWriter matchPort(int priority, int port, int etherType) {
        return new EntryWriter(PORT_TABLE, priority, 0)
                .match(Field.IN_PORT, port)
                .match(Field.ETH_TYPE, etherType);
    }

    private static EntryWriter matchLabel(int label, boolean isBottom) {
        return matchLabel(label, isBottom, 0);
    }

    private static EntryWriter matchLabel(int label, boolean isBottom, long cookie) {
        return new EntryWriter(LABEL_TABLE, DEFAULT_PRIORITY, cookie)
                .match(Field.ETH_TYPE, MPLS)
                .match(Field.MPLS_LABEL, label)
                .match(Field.MPLS_BOS, isBottom ? 1 : 0);
    }

    private static int getBottomLabel(LegStart start) {
        return start.routeLabel() == NO_LABEL ? toLabel(start.endpoint()) : start.routeLabel();
    }

    /** Endpoint and segment labels may be equal: only an endpoint label is at the bottom of the stack. */
    private static int toLabel(int endpointNumber) {
        return MIN_LABEL + endpointNumber;
    }

    static int toEndpoint(int label) {
        return label - MIN_LABEL;
    }
}
