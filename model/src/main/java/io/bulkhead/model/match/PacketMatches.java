package io.bulkhead.model.match;

import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.EthernetHeader;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.PacketMatch;
import io.bulkhead.model.Prefix;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.network.Addresses;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Derives from a request the packets that its ingress switch must match, and how its egress switch delivers them. */
public final class PacketMatches {
    public static final int IPV4_ETHER_TYPE = 0x0800;

    /** RFC 1112 puts the low 23 bits of a group's address below this. */
    private static final long MULTICAST_MAC_PREFIX = 0x0100_5e00_0000L;

    private static final int MULTICAST_MAC_MASK = 0x7f_ffff;

    private PacketMatches() {}

    /**
     * Returns null for a plain flow.
     *
     * @param spec that of one direction, so its {@code source} sends the packets
     */
    public static @Nullable PacketMatch resolve(
            FlowSpec spec, EndpointEntry source, EndpointEntry destination, boolean isReverse) {
        if (spec.getPort() != 0
                && source.getPrefixesCount() + destination.getPrefixesCount() == 0
                && !spec.getAllowFragments()
                && !isStream(spec)) {
            return null;
        }
        PacketMatch.Builder match = PacketMatch.newBuilder().setReceiver(Receivers.getTag(spec));
        if (spec.hasEthernet()) {
            return match.setEthernet(spec.getEthernet()).build();
        }
        match.addAllSources(spec.hasSourcePrefix() ? List.of(spec.getSourcePrefix()) : Prefixes.listPrefixes(source));
        if (spec.getGroupIp() != 0) {
            match.addDestinations(Prefixes.fromIp(spec.getGroupIp()));
        } else if (spec.hasDestinationPrefix()) {
            match.addDestinations(spec.getDestinationPrefix());
        } else {
            match.addAllDestinations(Prefixes.listPrefixes(destination));
        }
        if (IpProtocols.getNumber(spec) != IpProtocols.ANY) {
            match.setIpProtocol(IpProtocols.getNumber(spec));
        }
        if (spec.getPort() != 0) {
            match.setPort(spec.getPort()).setIsSourcePort(isReverse).setAllowsFragments(spec.getAllowFragments());
        }
        return match.build();
    }

    /** Returns how many entries the ingress switch needs to recognize the packets of {@code match}. */
    public static int countClassifiers(PacketMatch match) {
        return match.hasEthernet()
                ? 1
                : match.getSourcesCount() * match.getDestinationsCount() * (match.getAllowsFragments() ? 2 : 1);
    }

    /** Returns the request of each direction of a flow. */
    public static List<FlowSpec> listDirections(FlowSpec spec) {
        return spec.getBidirectional() ? List.of(spec, reverseSpec(spec)) : List.of(spec);
    }

    /** Returns the request of the opposite direction. */
    public static FlowSpec reverseSpec(FlowSpec spec) {
        FlowSpec.Builder reverse = spec.toBuilder()
                .setSource(spec.getDestination())
                .setDestination(spec.getSource())
                .clearSourcePrefix()
                .clearDestinationPrefix();
        if (spec.hasSourcePrefix()) {
            reverse.setDestinationPrefix(spec.getSourcePrefix());
        }
        if (spec.hasDestinationPrefix()) {
            reverse.setSourcePrefix(spec.getDestinationPrefix());
        }
        return reverse.build();
    }

    /** Returns the fields of {@code spec} that select the packets of one direction, without its endpoints. */
    public static FlowSpec extractMatch(FlowSpec spec) {
        FlowSpec.Builder match = FlowSpec.newBuilder()
                .setProtocolValue(spec.getProtocolValue())
                .setProtocolNumber(spec.getProtocolNumber())
                .setPort(spec.getPort())
                .setAllowFragments(spec.getAllowFragments() && spec.getPort() != 0)
                .setGroupIp(spec.getGroupIp());
        if (spec.hasSourcePrefix()) {
            match.setSourcePrefix(spec.getSourcePrefix());
        }
        if (spec.hasDestinationPrefix()) {
            match.setDestinationPrefix(spec.getDestinationPrefix());
        }
        return (spec.hasEthernet() ? match.setEthernet(spec.getEthernet()) : match).build();
    }

    /** Returns whether the two requests have the same endpoints, and select the same packets in the same words. */
    public static boolean haveSameMatch(FlowSpec first, FlowSpec second) {
        return first.getSource().equals(second.getSource())
                && first.getDestination().equals(second.getDestination())
                && first.getBidirectional() == second.getBidirectional()
                && extractMatch(first).equals(extractMatch(second));
    }

    /** Returns whether the flow's packets do not name its destination: they are an Ethernet stream or IP multicast. */
    public static boolean isStream(FlowSpec spec) {
        return spec.hasEthernet() || spec.getGroupIp() != 0;
    }

    /** Returns the header with which a stream is delivered, or null if the flow is no stream. */
    public static @Nullable EthernetHeader findStreamHeader(FlowSpec spec) {
        return spec.hasEthernet() ? spec.getEthernet() : findMulticastHeader(spec.getGroupIp());
    }

    public static @Nullable EthernetHeader findStreamHeader(PacketMatch match) {
        return match.hasEthernet()
                ? match.getEthernet()
                : findMulticastHeader(match.getDestinations(0).getAddress());
    }

    private static @Nullable EthernetHeader findMulticastHeader(int ip) {
        if (!Addresses.isMulticastIp(ip)) {
            return null;
        }
        return EthernetHeader.newBuilder()
                .setDestinationMac(MULTICAST_MAC_PREFIX | (ip & MULTICAST_MAC_MASK))
                .setEtherType(IPV4_ETHER_TYPE)
                .build();
    }

    /** Returns whether {@link #findStreamHeader} could have returned {@code header}. */
    public static boolean isValidStreamHeader(EthernetHeader header) {
        return header.getEtherType() == IPV4_ETHER_TYPE
                ? Objects.equals(
                        header,
                        findMulticastHeader(0xe000_0000 | (int) (header.getDestinationMac() & MULTICAST_MAC_MASK)))
                : MatchRules.isValid(header);
    }

    /** Returns whether {@link #resolve} could have returned a match that a child or a switch reports. */
    public static boolean isValid(PacketMatch match) {
        if (!match.getUnknownFields().asMap().isEmpty()) {
            return false;
        }
        if (match.hasEthernet()) {
            return MatchRules.isValid(match.getEthernet())
                    && match.getSourcesCount() + match.getDestinationsCount() == 0;
        }
        boolean canHavePort = match.getIpProtocol() == IpProtocols.TCP || match.getIpProtocol() == IpProtocols.UDP;
        return areValid(match.getSourcesList())
                && areValid(match.getDestinationsList())
                && Integer.compareUnsigned(match.getIpProtocol(), IpProtocols.MAX_NUMBER) <= 0
                && Integer.compareUnsigned(match.getPort(), canHavePort ? FlowSpecs.MAX_PORT : 0) <= 0;
    }

    private static boolean areValid(List<Prefix> prefixes) {
        return !prefixes.isEmpty()
                && prefixes.size() <= Prefixes.MAX_COUNT_PER_ENDPOINT
                && prefixes.stream()
                        .allMatch(prefix -> Prefixes.isValid(prefix)
                                && prefix.getUnknownFields().asMap().isEmpty());
    }

    public static int getProtocolNumber(PacketMatch match) {
        return match.hasIpProtocol() ? match.getIpProtocol() : IpProtocols.ANY;
    }

    /** Returns the fields of a request that {@code match} shows. A side with several prefixes has the endpoint's default. */
    public static FlowSpec.Builder toSpec(PacketMatch match) {
        FlowSpec.Builder spec = FlowSpec.newBuilder();
        if (match.hasEthernet()) {
            return spec.setEthernet(match.getEthernet());
        }
        if (match.getSourcesCount() == 1) {
            spec.setSourcePrefix(match.getSources(0));
        }
        if (Addresses.isMulticastIp(match.getDestinations(0).getAddress())) {
            spec.setGroupIp(match.getDestinations(0).getAddress());
        } else if (match.getDestinationsCount() == 1) {
            spec.setDestinationPrefix(match.getDestinations(0));
        }
        spec.setPort(match.getPort()).setAllowFragments(match.getAllowsFragments());
        return IpProtocols.setNumber(spec, getProtocolNumber(match));
    }

    /** Returns, for example, {@code udp/4713}, {@code icmp} or {@code ethernet/0x88b8}. */
    public static String formatService(FlowSpec spec) {
        if (spec.hasEthernet()) {
            return "ethernet/" + formatEtherType(spec.getEthernet().getEtherType());
        }
        return IpProtocols.formatProtocol(spec) + (spec.getPort() == 0 ? "" : "/" + spec.getPort());
    }

    /** Returns the service with the addresses that the request names, as in {@code icmp from 10.1.1.0/25 to 10.9.1.11}. */
    public static String formatMatch(FlowSpec spec) {
        StringBuilder text = new StringBuilder(formatService(spec));
        if (spec.hasEthernet()) {
            EthernetHeader header = spec.getEthernet();
            text.append(" to ").append(Addresses.formatMac(header.getDestinationMac()));
            if (header.hasVlanId()) {
                text.append(" vlan ").append(header.getVlanId()).append(" pcp ").append(header.getPcp());
            }
        }
        if (spec.hasSourcePrefix()) {
            text.append(" from ").append(Prefixes.formatPrefix(spec.getSourcePrefix()));
        }
        if (spec.hasDestinationPrefix()) {
            text.append(" to ").append(Prefixes.formatPrefix(spec.getDestinationPrefix()));
        }
        if (spec.getGroupIp() != 0) {
            text.append(" to ").append(Addresses.formatIp(spec.getGroupIp()));
        }
        return text.append(spec.getAllowFragments() ? " with fragments" : "").toString();
    }

    public static String formatEtherType(int etherType) {
        return String.format(Locale.ROOT, "0x%04x", etherType);
    }
}
