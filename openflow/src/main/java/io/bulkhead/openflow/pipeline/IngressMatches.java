package io.bulkhead.openflow.pipeline;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.EthernetHeader;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.PacketMatch;
import io.bulkhead.model.Prefix;
import io.bulkhead.model.match.IpProtocols;
import io.bulkhead.model.match.PacketMatches;
import io.bulkhead.model.match.Prefixes;
import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.wire.EntryWriter;
import io.bulkhead.openflow.wire.Field;
import io.bulkhead.openflow.wire.FlowMods;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A flow's match as flow entries, and back. A plain flow's entries match its packets. Any other flow may need several matches,
 * so it has <em>classifiers</em>, which remove the VLAN tag and write the flow's <em>tag</em> into the metadata. Its active
 * and standby entries match that tag in the next table, and a reroute still changes one entry.
 */
final class IngressMatches {
    private static final int STANDBY_PRIORITY = 200;
    static final int ACTIVE_PRIORITY = 201;

    /** A packet can match one flow by its source port and another by its destination port, so priorities differ. */
    private static final int SOURCE_PORT_PRIORITY_OFFSET = -2;

    private static final int CLASSIFIER_PRIORITY = 202;
    private static final int SOURCE_PORT_CLASSIFIER_PRIORITY = 197;

    static final int SYN_FILTER_PRIORITY = 197;

    /** Puts the entries of TCP replies below the {@link SynFilter}. Those that releases before 0.6.0 wrote lack it. */
    private static final int TCP_REPLY_PRIORITY_OFFSET = -3;

    /** It fits in a key of {@link DesiredTables}. Two of a million flows on one switch have the same with a chance of 2^-19. */
    static final int TAG_BIT_COUNT = 58;

    private final SwitchLayout layout;

    IngressMatches(SwitchLayout layout) {
        this.layout = layout;
    }

    static boolean isActiveIngress(byte[] entry) {
        int priority = FlowMods.getPriority(entry);
        return switch (FlowMods.getTable(entry)) {
            case Pipeline.PORT_TABLE ->
                priority == ACTIVE_PRIORITY
                        || priority == ACTIVE_PRIORITY + SOURCE_PORT_PRIORITY_OFFSET
                        || priority == ACTIVE_PRIORITY + SOURCE_PORT_PRIORITY_OFFSET + TCP_REPLY_PRIORITY_OFFSET;
            case Pipeline.HOP_TABLE -> priority == ACTIVE_PRIORITY;
            default -> false;
        };
    }

    static boolean isClassifier(byte[] entry) {
        return FlowMods.getTable(entry) == Pipeline.PORT_TABLE
                && FlowMods.getCookie(entry) >>> Integer.SIZE == Pipeline.ENDPOINT_COOKIE >>> Integer.SIZE;
    }

    /** Returns the tag that an active or standby entry matches, or -1 if {@code entry} is neither. */
    static long findTag(byte[] entry) {
        int priority = FlowMods.getPriority(entry);
        return FlowMods.getTable(entry) == Pipeline.HOP_TABLE
                        && (priority == ACTIVE_PRIORITY || priority == STANDBY_PRIORITY)
                ? Field.METADATA.findValue(entry, FlowMods.MATCH_OFFSET)
                : -1;
    }

    /** Switches keep tags through an upgrade, so this function must not change. The receivers of a stream have one tag. */
    static long computeTag(FlowMatch match) {
        return Hashing.farmHashFingerprint64()
                        .newHasher()
                        .putInt(match.sourceEndpoint())
                        .putBytes(requireNonNull(match.packets()).toBuilder()
                                .clearReceiver()
                                .build()
                                .toByteArray())
                        .hash()
                        .asLong()
                >>> (Long.SIZE - TAG_BIT_COUNT);
    }

    /** Starts a flow's active or standby entry. The packets that it matches have no VLAN tag. */
    EntryWriter startEntry(FlowMatch match, boolean isActive, long cookie) {
        AccessPort source = layout.getEndpoint(match.sourceEndpoint());
        PacketMatch packets = match.packets();
        if (packets != null) {
            return new EntryWriter(Pipeline.HOP_TABLE, isActive ? ACTIVE_PRIORITY : STANDBY_PRIORITY, cookie)
                    .match(Field.IN_PORT, source.getSwitchPort())
                    .match(Field.METADATA, computeTag(match))
                    .match(
                            Field.ETH_TYPE,
                            packets.hasEthernet() ? packets.getEthernet().getEtherType() : Pipeline.IPV4);
        }
        int protocol = match.protocol() == IpProtocol.UDP ? IpProtocols.UDP : IpProtocols.TCP;
        return new EntryWriter(
                        Pipeline.PORT_TABLE, getPlainPriority(match, isActive) + getTcpReplyOffset(match), cookie)
                .match(Field.IN_PORT, source.getSwitchPort())
                .match(Field.ETH_TYPE, Pipeline.IPV4)
                .match(Field.IP_PROTO, protocol)
                .match(Field.IPV4_SRC, source.getIp())
                .match(Field.IPV4_DST, match.destinationIp())
                .match(getPortField(protocol, match.isSourcePort()), match.port());
    }

    private static int getPlainPriority(FlowMatch match, boolean isActive) {
        return (isActive ? ACTIVE_PRIORITY : STANDBY_PRIORITY)
                + (match.isSourcePort() ? SOURCE_PORT_PRIORITY_OFFSET : 0);
    }

    private static int getTcpReplyOffset(FlowMatch match) {
        return match.isTcpReply() ? TCP_REPLY_PRIORITY_OFFSET : 0;
    }

    private static Field getPortField(int protocol, boolean isSourcePort) {
        if (protocol == IpProtocols.UDP) {
            return isSourcePort ? Field.UDP_SRC : Field.UDP_DST;
        }
        return isSourcePort ? Field.TCP_SRC : Field.TCP_DST;
    }

    /** {@code index} is below {@link PacketMatches#countClassifiers}, and {@code tag} is that of {@code match}. */
    byte[] compileClassifier(FlowMatch match, long tag, int index) {
        PacketMatch packets = requireNonNull(match.packets());
        AccessPort source = layout.getEndpoint(match.sourceEndpoint());
        if (packets.hasEthernet()) {
            EthernetHeader header = packets.getEthernet();
            EntryWriter entry = startClassifier(source, CLASSIFIER_PRIORITY, header.hasVlanId())
                    .match(Field.ETH_DST, header.getDestinationMac())
                    .match(Field.ETH_TYPE, header.getEtherType());
            if (header.hasVlanId()) {
                entry.matchVlan(header.getVlanId()).match(Field.VLAN_PCP, header.getPcp());
            }
            return finishClassifier(entry, header.hasVlanId(), tag);
        }
        int countPerPair = packets.getAllowsFragments() ? 2 : 1;
        int pairIndex = index / countPerPair;
        EntryWriter entry = startIpClassifier(
                source,
                match,
                packets.getSources(pairIndex / packets.getDestinationsCount()),
                packets.getDestinations(pairIndex % packets.getDestinationsCount()));
        int protocol = packets.getIpProtocol();
        if (index % countPerPair == 1) {
            // A switch matches every fragment as having the ports 0.
            entry.match(getPortField(protocol, true), 0).match(getPortField(protocol, false), 0);
        } else if (packets.getPort() != 0) {
            entry.match(getPortField(protocol, packets.getIsSourcePort()), packets.getPort());
        }
        return finishClassifier(entry, source.getVlanId() != 0, tag);
    }

    private static EntryWriter startIpClassifier(AccessPort source, FlowMatch match, Prefix from, Prefix to) {
        PacketMatch packets = requireNonNull(match.packets());
        int priority = packets.getIsSourcePort()
                ? SOURCE_PORT_CLASSIFIER_PRIORITY + getTcpReplyOffset(match)
                : CLASSIFIER_PRIORITY;
        EntryWriter entry =
                startClassifier(source, priority, source.getVlanId() != 0).match(Field.ETH_TYPE, Pipeline.IPV4);
        if (source.getVlanId() != 0) {
            entry.matchVlan(source.getVlanId());
        }
        if (packets.hasIpProtocol()) {
            entry.match(Field.IP_PROTO, packets.getIpProtocol());
        }
        return entry.matchPrefix(Field.IPV4_SRC, from).matchPrefix(Field.IPV4_DST, to);
    }

    private static EntryWriter startClassifier(AccessPort source, int priority, boolean isTagged) {
        return new EntryWriter(
                        Pipeline.PORT_TABLE,
                        Pipeline.getAccessPriority(priority, isTagged),
                        Pipeline.ENDPOINT_COOKIE | source.getNumber())
                .match(Field.IN_PORT, source.getSwitchPort());
    }

    private static byte[] finishClassifier(EntryWriter entry, boolean isTagged, long tag) {
        return (isTagged ? entry.popVlan() : entry).writeMetadata(tag).goToTable(Pipeline.HOP_TABLE);
    }

    /** Returns null unless {@code entry} is the active or standby entry of a plain flow. */
    @Nullable
    FlowMatch decodePlainEntry(byte[] entry) {
        AccessPort source = layout.findEndpointAt(findValue(Field.IN_PORT, entry), findValue(Field.IPV4_SRC, entry));
        int sourcePort = findPort(entry, true);
        int port = Math.max(sourcePort, findPort(entry, false));
        if (source == null || port < 0 || FlowMods.getTable(entry) != Pipeline.PORT_TABLE) {
            return null;
        }
        IpProtocol protocol = findValue(Field.IP_PROTO, entry) == IpProtocols.UDP ? IpProtocol.UDP : IpProtocol.TCP;
        FlowMatch match =
                new FlowMatch(source.getNumber(), findValue(Field.IPV4_DST, entry), protocol, port, sourcePort >= 0);
        int offset = FlowMods.getPriority(entry) - getPlainPriority(match, isActiveIngress(entry));
        return offset == 0 || offset == getTcpReplyOffset(match) ? match : null;
    }

    /** Returns the match whose classifiers write {@code tag}, or null if {@code classifiers} does not show all of it. */
    @Nullable
    FlowMatch decodeClassifiers(long tag, List<byte[]> classifiers) {
        byte[] first = classifiers.get(0);
        int source = (int) FlowMods.getCookie(first);
        PacketMatch packets = findValue(Field.ETH_TYPE, first) == Pipeline.IPV4
                ? decodeIpClassifiers(classifiers)
                : PacketMatch.newBuilder().setEthernet(decodeHeader(first)).build();
        FlowMatch match = new FlowMatch(source, packets);
        return layout.hasEndpointAt(source, findValue(Field.IN_PORT, first))
                        && PacketMatches.isValid(packets)
                        && computeTag(match) == tag
                ? match
                : null;
    }

    private static PacketMatch decodeIpClassifiers(List<byte[]> classifiers) {
        PacketMatch.Builder packets = PacketMatch.newBuilder();
        SortedSet<Prefix> sources = new TreeSet<>(Prefixes.ORDER);
        SortedSet<Prefix> destinations = new TreeSet<>(Prefixes.ORDER);
        for (byte[] entry : classifiers) {
            sources.add(Field.IPV4_SRC.readPrefix(entry, FlowMods.MATCH_OFFSET));
            destinations.add(Field.IPV4_DST.readPrefix(entry, FlowMods.MATCH_OFFSET));
            if (findValue(Field.IP_PROTO, entry) >= 0) {
                packets.setIpProtocol(findValue(Field.IP_PROTO, entry));
            }
            int port = Math.max(findPort(entry, true), findPort(entry, false));
            if (port == 0) {
                packets.setAllowsFragments(true);
            } else if (port > 0) {
                packets.setPort(port).setIsSourcePort(findPort(entry, true) > 0);
            }
        }
        return packets.addAllSources(sources).addAllDestinations(destinations).build();
    }

    private static EthernetHeader decodeHeader(byte[] entry) {
        EthernetHeader.Builder header = EthernetHeader.newBuilder()
                .setDestinationMac(Field.ETH_DST.findValue(entry, FlowMods.MATCH_OFFSET))
                .setEtherType(findValue(Field.ETH_TYPE, entry));
        if (findValue(Field.VLAN_VID, entry) >= 0) {
            header.setVlanId(findValue(Field.VLAN_VID, entry) & ~EntryWriter.VLAN_PRESENT)
                    .setPcp(findValue(Field.VLAN_PCP, entry));
        }
        return header.build();
    }

    private static int findPort(byte[] entry, boolean isSourcePort) {
        return Math.max(
                findValue(getPortField(IpProtocols.UDP, isSourcePort), entry),
                findValue(getPortField(IpProtocols.TCP, isSourcePort), entry));
    }

    private static int findValue(Field field, byte[] entry) {
        return (int) field.findValue(entry, FlowMods.MATCH_OFFSET);
    }
}
