package io.bulkhead.openflow.pipeline;

import static io.bulkhead.openflow.DataPlane.NO_LABEL;

import com.google.common.primitives.Longs;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.model.QueueModel;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.DataPlane.HopRule;
import io.bulkhead.openflow.DataPlane.IngressEntry;
import io.bulkhead.openflow.DataPlane.IngressRule;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.openflow.DataPlane.SegmentRule;
import io.bulkhead.openflow.DataPlane.SwitchRules;
import io.bulkhead.openflow.wire.Field;
import io.bulkhead.openflow.wire.FlowMods;
import io.bulkhead.openflow.wire.MalformedMessageException;
import io.bulkhead.openflow.wire.MeterMods;
import io.bulkhead.openflow.wire.Wire;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.projectfloodlight.openflow.protocol.OFFlowMod;
import org.projectfloodlight.openflow.protocol.action.OFAction;
import org.projectfloodlight.openflow.protocol.action.OFActionOutput;
import org.projectfloodlight.openflow.protocol.action.OFActionPopMpls;
import org.projectfloodlight.openflow.protocol.action.OFActionPushMpls;
import org.projectfloodlight.openflow.protocol.action.OFActionSetField;
import org.projectfloodlight.openflow.protocol.action.OFActionSetQueue;
import org.projectfloodlight.openflow.protocol.instruction.OFInstruction;
import org.projectfloodlight.openflow.protocol.instruction.OFInstructionApplyActions;
import org.projectfloodlight.openflow.protocol.instruction.OFInstructionWriteMetadata;
import org.projectfloodlight.openflow.protocol.oxm.OFOxmMplsLabel;
import org.projectfloodlight.openflow.protocol.oxm.OFOxmTunnelId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The inverse of {@link Pipeline}: finds the rules among a switch's entries, and ignores all other entries. */
final class RuleDecoder {
    static final int NO_PORT = 0;

    private static final Logger LOGGER = LoggerFactory.getLogger(RuleDecoder.class);

    /** What an entry does with a packet. */
    private static final class Actions {
        /** The label stack afterwards, from the bottom. */
        final IntList labels = new IntArrayList();

        int queueClass = QueueClasses.STANDARD;
        int outPort = NO_PORT;

        /** The state at each output that has a tunnel ID, which is then the version of that copy. */
        final List<Actions> copies = new ArrayList<>(0);

        long tunnelId;

        private Actions(Actions state) {
            labels.addAll(state.labels);
            queueClass = state.queueClass;
            outPort = state.outPort;
            tunnelId = state.tunnelId;
        }

        /** {@code matchedLabels} is the stack before, as far as it matters. */
        Actions(byte[] entry, int... matchedLabels) {
            labels.addElements(0, matchedLabels);
            for (OFInstruction instruction : ((OFFlowMod) Wire.decodeMessage(entry)).getInstructions()) {
                if (instruction instanceof OFInstructionApplyActions apply) {
                    apply.getActions().forEach(this::applyAction);
                } else if (instruction instanceof OFInstructionWriteMetadata write) {
                    outPort = (int) write.getMetadata().getValue();
                }
            }
        }

        private void applyAction(OFAction action) {
            if (action instanceof OFActionPushMpls) {
                labels.add(NO_LABEL);
            } else if (action instanceof OFActionSetField set
                    && set.getField() instanceof OFOxmMplsLabel label
                    && !labels.isEmpty()) {
                labels.set(labels.size() - 1, label.getValue().getRaw());
            } else if (action instanceof OFActionPopMpls && !labels.isEmpty()) {
                labels.removeInt(labels.size() - 1);
            } else if (action instanceof OFActionSetField set && set.getField() instanceof OFOxmTunnelId id) {
                tunnelId = id.getValue().getValue();
            } else if (action instanceof OFActionOutput output) {
                outPort = output.getPort().getPortNumber();
                if (tunnelId != 0) {
                    copies.add(new Actions(this));
                }
            } else if (action instanceof OFActionSetQueue queue) {
                queueClass = IntStream.rangeClosed(0, QueueClasses.OVERBOOKED)
                        .filter(candidate -> Queues.getQueueId(candidate) == queue.getQueueId())
                        .findFirst()
                        .orElse(QueueClasses.STANDARD);
            }
        }

        int getLabel(int index) {
            return index < labels.size() ? labels.getInt(index) : NO_LABEL;
        }
    }

    private final SwitchLayout layout;
    private final Long2LongMap ratesByMeter = new Long2LongOpenHashMap();
    private final List<SegmentRule> segments = new ArrayList<>();
    private final IntSet blockedPorts = new IntOpenHashSet();
    private final List<HopRule> hops = new ArrayList<>();
    private final Map<FlowMatch, byte[]> activeEntries = new LinkedHashMap<>();
    private final Map<FlowMatch, byte[]> standbyEntries = new HashMap<>();

    RuleDecoder(SwitchLayout layout, List<byte[]> meters) {
        this.layout = layout;
        meters.forEach(meter -> ratesByMeter.put(MeterMods.getMeterId(meter), MeterMods.findRate(meter)));
    }

    /** Returns {@link #NO_PORT} if {@code entry} leaves the choice to the next table. */
    static int findOutPort(byte[] entry) {
        return new Actions(entry).outPort;
    }

    SwitchRules decodeEntries(List<byte[]> entries) {
        for (byte[] entry : entries) {
            decodeUnlessForeign(() -> addEntry(entry));
        }
        List<IngressRule> ingresses = new ArrayList<>();
        activeEntries.forEach(
                (match, active) -> decodeUnlessForeign(() -> ingresses.add(createIngressRule(match, active))));
        return new SwitchRules(segments, hops, ingresses, blockedPorts);
    }

    /** An entry with an extension that cannot be decoded is not the pipeline's. The synchronization replaces or deletes it. */
    private static void decodeUnlessForeign(Runnable decoder) {
        try {
            decoder.run();
        } catch (MalformedMessageException e) {
            LOGGER.warn("Ignored a foreign entry: {}", e.getMessage());
        }
    }

    private void addEntry(byte[] entry) {
        int inPort = findValue(Field.IN_PORT, entry);
        int label = findValue(Field.MPLS_LABEL, entry);
        boolean hasLabel = label >= DataPlane.MIN_LABEL && label <= DataPlane.MAX_LABEL;
        BoundaryPort boundaryPort = layout.findBoundaryPortAt(inPort);
        AccessPort source = layout.findEndpointAt(inPort);
        if (hasLabel && Pipeline.isSegment(entry)) {
            Actions actions = new Actions(entry, NO_LABEL);
            segments.add(new SegmentRule(label, actions.getLabel(0), actions.outPort));
        } else if (hasLabel && boundaryPort != null && Pipeline.isHop(entry)) {
            Actions actions = new Actions(entry, label);
            hops.add(new HopRule(
                    boundaryPort.getNumber(),
                    label,
                    actions.queueClass,
                    QueueModel.computeReservedKbps(getMeteredRateKbps(entry)),
                    createStart(actions)));
        } else if (source != null && FlowMods.getTable(entry) == Pipeline.PORT_TABLE) {
            addIngressEntry(source, entry);
        } else if (Wire.haveEqualBodies(entry, Pipeline.compileInteriorPort(inPort, 0, true))) {
            blockedPorts.add(inPort);
        }
    }

    private void addIngressEntry(AccessPort source, byte[] entry) {
        IpProtocol protocol = findValue(Field.IP_PROTO, entry) == Pipeline.UDP ? IpProtocol.UDP : IpProtocol.TCP;
        int sourcePort = Math.max(findValue(Field.UDP_SRC, entry), findValue(Field.TCP_SRC, entry));
        int destinationPort = Math.max(findValue(Field.UDP_DST, entry), findValue(Field.TCP_DST, entry));
        FlowMatch match = new FlowMatch(
                source.getNumber(),
                findValue(Field.IPV4_DST, entry),
                protocol,
                Math.max(sourcePort, destinationPort),
                sourcePort >= 0);
        boolean isActive = Pipeline.isActiveIngress(entry);
        if (match.port() >= 0 && FlowMods.getPriority(entry) == Pipeline.getIngressPriority(match, isActive)) {
            (isActive ? activeEntries : standbyEntries).put(match, entry);
        }
    }

    private IngressRule createIngressRule(FlowMatch match, byte[] active) {
        Actions actions = new Actions(active);
        List<IngressEntry> entries = new ArrayList<>();
        if (actions.copies.isEmpty()) {
            entries.add(new IngressEntry(FlowMods.getCookie(active), createStart(actions)));
        }
        for (Actions copy : actions.copies) {
            entries.add(new IngressEntry(copy.tunnelId, createStart(copy), !entries.isEmpty()));
        }
        byte[] standby = standbyEntries.get(match);
        // An interrupted switchover leaves one path in both entries.
        if (standby != null && entries.size() == 1 && FlowMods.getCookie(standby) != FlowMods.getCookie(active)) {
            entries.add(new IngressEntry(FlowMods.getCookie(standby), createStart(new Actions(standby))));
        }
        return new IngressRule(
                match,
                actions.queueClass,
                Longs.constrainToRange(getMeteredRateKbps(active), 1, QueueModel.MAX_RATE_KBPS),
                entries);
    }

    private LegStart createStart(Actions actions) {
        AccessPort destination = layout.findEndpointAt(actions.outPort);
        int endpoint = destination == null ? Pipeline.toEndpoint(actions.getLabel(0)) : destination.getNumber();
        return new LegStart(actions.getLabel(0), endpoint, actions.getLabel(1), actions.outPort);
    }

    private long getMeteredRateKbps(byte[] entry) {
        return ratesByMeter.get(FlowMods.findMeterId(entry));
    }

    private static int findValue(Field field, byte[] entry) {
        return (int) field.findValue(entry, FlowMods.MATCH_OFFSET);
    }
}
