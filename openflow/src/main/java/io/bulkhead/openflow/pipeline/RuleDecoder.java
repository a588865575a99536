package io.bulkhead.openflow.pipeline;

import static io.bulkhead.openflow.DataPlane.NO_LABEL;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Longs;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.EthernetHeader;
import io.bulkhead.model.PacketMatch;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.model.QueueModel;
import io.bulkhead.model.match.PacketMatches;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.DataPlane.HopRule;
import io.bulkhead.openflow.DataPlane.IngressEntry;
import io.bulkhead.openflow.DataPlane.IngressRule;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.openflow.DataPlane.SegmentRule;
import io.bulkhead.openflow.DataPlane.SwitchRules;
import io.bulkhead.openflow.wire.EntryWriter;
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
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.protocol.OFFlowMod;
import org.projectfloodlight.openflow.protocol.action.OFAction;
import org.projectfloodlight.openflow.protocol.action.OFActionOutput;
import org.projectfloodlight.openflow.protocol.action.OFActionPopMpls;
import org.projectfloodlight.openflow.protocol.action.OFActionPopVlan;
import org.projectfloodlight.openflow.protocol.action.OFActionPushMpls;
import org.projectfloodlight.openflow.protocol.action.OFActionSetField;
import org.projectfloodlight.openflow.protocol.action.OFActionSetQueue;
import org.projectfloodlight.openflow.protocol.instruction.OFInstruction;
import org.projectfloodlight.openflow.protocol.instruction.OFInstructionApplyActions;
import org.projectfloodlight.openflow.protocol.instruction.OFInstructionWriteMetadata;
import org.projectfloodlight.openflow.protocol.oxm.OFOxmEthDst;
import org.projectfloodlight.openflow.protocol.oxm.OFOxmEthSrc;
import org.projectfloodlight.openflow.protocol.oxm.OFOxmMplsLabel;
import org.projectfloodlight.openflow.protocol.oxm.OFOxmTunnelId;
import org.projectfloodlight.openflow.protocol.oxm.OFOxmVlanPcp;
import org.projectfloodlight.openflow.protocol.oxm.OFOxmVlanVid;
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

        /** The state at each output that follows a tunnel ID. */
        final List<Actions> copies = new ArrayList<>(0);

        /** As far as the actions write it. */
        final EthernetHeader.Builder header = EthernetHeader.newBuilder();

        /** The last tunnel ID since the previous output, and the one before it. */
        long version;

        long receiver;
        long metadata;
        boolean setsSourceMac;

        private Actions(Actions state) {
            labels.addAll(state.labels);
            queueClass = state.queueClass;
            outPort = state.outPort;
            version = state.version;
            receiver = state.receiver;
            header.mergeFrom(state.header.build());
        }

        /** {@code matchedLabels} is the stack before, as far as it matters. */
        Actions(byte[] entry, int... matchedLabels) {
            labels.addElements(0, matchedLabels);
            for (OFInstruction instruction : ((OFFlowMod) Wire.decodeMessage(entry)).getInstructions()) {
                if (instruction instanceof OFInstructionApplyActions apply) {
                    apply.getActions().forEach(this::applyAction);
                } else if (instruction instanceof OFInstructionWriteMetadata write) {
                    metadata = write.getMetadata().getValue();
                    outPort = (int) metadata;
                }
            }
        }

        private void applyToHeader(OFAction action) {
            if (action instanceof OFActionPopMpls pop) {
                header.setEtherType(pop.getEthertype().getValue());
            } else if (action instanceof OFActionPopVlan) {
                header.clearVlanId().clearPcp();
            } else if (action instanceof OFActionSetField set && set.getField() instanceof OFOxmEthDst mac) {
                header.setDestinationMac(mac.getValue().getLong());
            } else if (action instanceof OFActionSetField set && set.getField() instanceof OFOxmEthSrc) {
                setsSourceMac = true;
            } else if (action instanceof OFActionSetField set && set.getField() instanceof OFOxmVlanVid vlan) {
                header.setVlanId(vlan.getValue().getVlan());
            } else if (action instanceof OFActionSetField set && set.getField() instanceof OFOxmVlanPcp pcp) {
                header.setPcp(pcp.getValue().getValue());
            }
        }

        private void applyAction(OFAction action) {
            applyToHeader(action);
            if (action instanceof OFActionPushMpls) {
                labels.add(NO_LABEL);
            } else if (action instanceof OFActionSetField set
                    && set.getField() instanceof OFOxmMplsLabel label
                    && !labels.isEmpty()) {
                labels.set(labels.size() - 1, label.getValue().getRaw());
            } else if (action instanceof OFActionPopMpls && !labels.isEmpty()) {
                labels.removeInt(labels.size() - 1);
            } else if (action instanceof OFActionSetField set && set.getField() instanceof OFOxmTunnelId id) {
                receiver = version;
                version = id.getValue().getValue();
            } else if (action instanceof OFActionOutput output) {
                outPort = output.getPort().getPortNumber();
                if (version != 0) {
                    copies.add(new Actions(this));
                    version = 0;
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
    private final IngressMatches matches;
    private final List<DataPlane.StreamRule> streams = new ArrayList<>();
    private final ListMultimap<Long, byte[]> classifiersByTag = LinkedListMultimap.create();
    private final ListMultimap<Long, byte[]> entriesByTag = ArrayListMultimap.create();
    private final Long2LongMap ratesByMeter = new Long2LongOpenHashMap();
    private final List<SegmentRule> segments = new ArrayList<>();
    private final IntSet blockedPorts = new IntOpenHashSet();
    private final List<HopRule> hops = new ArrayList<>();
    private final Map<FlowMatch, byte[]> activeEntries = new LinkedHashMap<>();
    private final Map<FlowMatch, byte[]> standbyEntries = new HashMap<>();

    RuleDecoder(SwitchLayout layout, List<byte[]> meters) {
        this.layout = layout;
        matches = new IngressMatches(layout);
        meters.forEach(meter -> ratesByMeter.put(MeterMods.getMeterId(meter), MeterMods.findRate(meter)));
    }

    /** Returns {@link #NO_PORT} if {@code entry} leaves the choice to the next table. */
    static int findOutPort(byte[] entry) {
        return new Actions(entry).outPort;
    }

    SwitchRules decodeEntries(List<byte[]> entries) {
        Map<Long, byte[]> stages = RateStages.indexStages(entries);
        for (byte[] entry : entries) {
            decodeUnlessForeign(() -> addEntry(entry));
        }
        Multimaps.asMap(classifiersByTag).forEach((tag, classifiers) -> {
            FlowMatch match = matches.decodeClassifiers(tag, classifiers);
            entriesByTag.get(tag).forEach(entry -> addIngressEntry(match, entry));
        });
        List<IngressRule> ingresses = new ArrayList<>();
        activeEntries.forEach((match, active) -> decodeUnlessForeign(
                () -> listChain(active, stages).forEach(entry -> ingresses.addAll(createIngressRules(match, entry)))));
        return new SwitchRules(segments, hops, ingresses, streams, blockedPorts);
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
                    createStart(actions),
                    actions.setsSourceMac || actions.getLabel(0) != label));
        } else if (hasLabel && Pipeline.isStream(entry)) {
            addStream(Pipeline.toEndpoint(label), entry);
        } else if (IngressMatches.isClassifier(entry)) {
            classifiersByTag.put(new Actions(entry).metadata, entry);
        } else if (IngressMatches.findTag(entry) >= 0) {
            entriesByTag.put(IngressMatches.findTag(entry), entry);
        } else if (layout.isAccessPort(inPort)) {
            addIngressEntry(matches.decodePlainEntry(entry), entry);
        } else if (Wire.haveEqualBodies(entry, Pipeline.compileInteriorPort(inPort, 0, true))) {
            blockedPorts.add(inPort);
        }
    }

    private void addIngressEntry(@Nullable FlowMatch match, byte[] entry) {
        if (match != null) {
            (IngressMatches.isActiveIngress(entry) ? activeEntries : standbyEntries).put(match, entry);
        }
    }

    private void addStream(int stream, byte[] entry) {
        Actions actions = new Actions(entry);
        int endpoint = (int) FlowMods.getCookie(entry);
        EthernetHeader header = (actions.header.getEtherType() == Pipeline.IPV4
                        ? actions.header.clearVlanId()
                        : actions.header)
                .build();
        if (layout.hasEndpointAt(endpoint, actions.outPort) && PacketMatches.isValidStreamHeader(header)) {
            streams.add(new DataPlane.StreamRule(stream, endpoint, header));
        }
    }

    /** Returns {@code active}, and the {@code stages} to which it passes packets. */
    private static List<byte[]> listChain(byte[] active, Map<Long, byte[]> stages) {
        List<byte[]> chain = new ArrayList<>(List.of(active));
        for (byte[] entry = active; !stages.isEmpty(); chain.add(entry)) {
            int table = FlowMods.getTable(entry);
            entry = stages.get(new Actions(entry).metadata);
            if (entry == null || FlowMods.getTable(entry) != table + 1) {
                break;
            }
        }
        return chain;
    }

    /** Returns a rule for each receiver of an active entry or a stage. */
    private List<IngressRule> createIngressRules(FlowMatch match, byte[] active) {
        byte[] standby = standbyEntries.get(match);
        ListMultimap<Long, Actions> standbyPaths = standby == null ? ImmutableListMultimap.of() : indexPaths(standby);
        long rateKbps = Longs.constrainToRange(getMeteredRateKbps(active), 1, QueueModel.MAX_RATE_KBPS);
        List<IngressRule> rules = new ArrayList<>();
        Multimaps.asMap(indexPaths(active)).forEach((receiver, paths) -> {
            Actions first = paths.get(0);
            Actions second = paths.size() > 1 ? paths.get(1) : Iterables.getFirst(standbyPaths.get(receiver), first);
            List<IngressEntry> entries = new ArrayList<>();
            entries.add(new IngressEntry(first.version, createStart(match, first)));
            // An interrupted switchover leaves one path in both entries.
            if (second != null && second.version != first.version) {
                entries.add(new IngressEntry(second.version, createStart(match, second), paths.size() > 1));
            }
            rules.add(new IngressRule(match.withReceiver(receiver), first.queueClass, rateKbps, entries));
        });
        return rules;
    }

    /** Returns the paths of an ingress entry by their receivers. */
    private static ListMultimap<Long, Actions> indexPaths(byte[] entry) {
        Actions actions = RateStages.isStage(entry) ? new Actions(entry, NO_LABEL) : new Actions(entry);
        actions.version = FlowMods.getCookie(entry);
        return Multimaps.index(actions.copies.isEmpty() ? List.of(actions) : actions.copies, path -> path.receiver);
    }

    /** Adds the version of each receiver's first path. A plain flow's is the cookie, which needs no decoding. */
    static void addFirstVersions(byte[] entry, Map<Long, byte[]> stages, LongSet versions) {
        versions.add(FlowMods.getCookie(entry));
        if (IngressMatches.findTag(entry) >= 0) {
            decodeUnlessForeign(() -> listChain(entry, stages).stream()
                    .flatMap(each -> Multimaps.asMap(indexPaths(each)).values().stream())
                    .forEach(paths -> versions.add(paths.get(0).version)));
        }
    }

    private static LegStart createStart(Actions actions) {
        return new LegStart(
                actions.getLabel(0), Pipeline.toEndpoint(actions.getLabel(0)), actions.getLabel(1), actions.outPort);
    }

    /** A flow that stays on this switch has no label that names its destination. */
    private LegStart createStart(FlowMatch match, Actions actions) {
        PacketMatch packets = match.packets();
        int port = actions.outPort == EntryWriter.IN_PORT
                ? layout.getEndpoint(match.sourceEndpoint()).getSwitchPort()
                : actions.outPort;
        AccessPort destination;
        if ((port & AccessEntries.LAN_METADATA) != 0) {
            destination = layout.findEndpoint((int) (port & (AccessEntries.LAN_METADATA - 1)));
        } else if (packets != null && match.findStreamHeader() != null) {
            // It makes no difference to the packets which endpoint this is, if there are several.
            destination = layout.listEndpointsAt(port).stream()
                    .filter(endpoint -> packets.hasEthernet() || endpoint.getVlanId() == actions.header.getVlanId())
                    .findFirst()
                    .orElse(null);
        } else {
            destination = layout.findEndpointAt(
                    port,
                    packets == null
                            ? match.destinationIp()
                            : packets.getDestinations(0).getAddress());
        }
        return destination == null
                ? createStart(actions)
                : new LegStart(NO_LABEL, destination.getNumber(), NO_LABEL, destination.getSwitchPort());
    }

    private long getMeteredRateKbps(byte[] entry) {
        return ratesByMeter.get(FlowMods.findMeterId(entry));
    }

    private static int findValue(Field field, byte[] entry) {
        return (int) field.findValue(entry, FlowMods.MATCH_OFFSET);
    }
}
