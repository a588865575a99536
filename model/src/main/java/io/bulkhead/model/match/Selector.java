package io.bulkhead.model.match;

import io.bulkhead.model.EthernetHeader;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.PacketMatch;
import io.bulkhead.model.Prefix;
import java.util.ArrayList;
import java.util.List;

/**
 * A set of packets, as the header bits that they have in common. Endpoints have disjoint addresses, so only selectors with the
 * same names can overlap. A source port counts as a destination port: a flow the other way on the same port would take a
 * bidirectional flow's replies.
 *
 * @param destination empty if the packets do not name an endpoint
 * @param addresses both IP addresses, or a MAC address and an EtherType
 * @param service the protocol and the port, or {@link #ETHERNET} and the VLAN tag
 */
public record Selector(
        String source, String destination, long addresses, long addressMask, int service, int serviceMask) {
    /** The words of {@link #getValue}: the addresses and the service. */
    static final int WORD_COUNT = 2;

    private static final int ETHERNET = 1 << 24;
    private static final int PROTOCOL_MASK = 0xff << Short.SIZE;
    private static final int PORT_MASK = 0xffff;
    private static final int TAGGED = 1 << 15;

    /**
     * Returns the selectors of one direction of a request.
     *
     * @param portGroup {@link MatchRules#getPortGroup} of the source. An Ethernet stream is taken from the whole port.
     */
    public static List<Selector> listSelectors(FlowSpec spec, String portGroup) {
        if (spec.hasEthernet()) {
            return List.of(fromHeader(portGroup, spec.getEthernet()));
        }
        boolean isMulticast = spec.getGroupIp() != 0;
        return fromPrefixes(
                        spec.getSource(),
                        isMulticast ? "" : spec.getDestination(),
                        spec.getSourcePrefix(),
                        isMulticast ? Prefixes.fromIp(spec.getGroupIp()) : spec.getDestinationPrefix())
                .selectService(IpProtocols.getNumber(spec), spec.getPort(), spec.getAllowFragments());
    }

    /** Returns the selectors of an ingress entry. They cannot be compared with those of requests. */
    public static List<Selector> listSelectors(PacketMatch match, String portGroup) {
        if (match.hasEthernet()) {
            return List.of(fromHeader(portGroup, match.getEthernet()));
        }
        List<Selector> selectors = new ArrayList<>();
        for (Prefix source : match.getSourcesList()) {
            for (Prefix destination : match.getDestinationsList()) {
                selectors.addAll(fromPrefixes(portGroup, "", source, destination)
                        .selectService(
                                PacketMatches.getProtocolNumber(match), match.getPort(), match.getAllowsFragments()));
            }
        }
        return selectors;
    }

    private static Selector fromHeader(String portGroup, EthernetHeader header) {
        int tag = header.hasVlanId() ? TAGGED | header.getPcp() << 12 | header.getVlanId() : 0;
        return new Selector(
                portGroup,
                "",
                header.getDestinationMac() << Short.SIZE | header.getEtherType(),
                -1,
                ETHERNET | tag,
                -1);
    }

    private static Selector fromPrefixes(String source, String destination, Prefix from, Prefix to) {
        return new Selector(
                source,
                destination,
                joinInts(from.getAddress(), to.getAddress()),
                joinInts(Prefixes.getMask(from), Prefixes.getMask(to)),
                0,
                ETHERNET);
    }

    /** A switch matches a fragment as having port 0. */
    private List<Selector> selectService(int protocol, int port, boolean allowsFragments) {
        if (protocol == IpProtocols.ANY) {
            return List.of(this);
        }
        int mask = ETHERNET | PROTOCOL_MASK | (port == 0 ? 0 : PORT_MASK);
        Selector selector = withService(protocol << Short.SIZE | port, mask);
        return port != 0 && allowsFragments
                ? List.of(selector, withService(protocol << Short.SIZE, mask))
                : List.of(selector);
    }

    private Selector withService(int newService, int mask) {
        return new Selector(source, destination, addresses, addressMask, newService, mask);
    }

    /** Returns whether this is the second selector of a flow with {@code allow_fragments}. */
    public boolean selectsFragments() {
        return (service & (ETHERNET | PORT_MASK)) == 0 && (serviceMask & PORT_MASK) != 0;
    }

    public boolean overlaps(Selector other) {
        return ((addresses ^ other.addresses) & addressMask & other.addressMask) == 0
                && ((service ^ other.service) & serviceMask & other.serviceMask) == 0
                && source.equals(other.source)
                && destination.equals(other.destination);
    }

    /** Returns the bits of a word that are 1 in every packet. */
    long getOnes(int word) {
        return getValue(word) & getMask(word);
    }

    long getZeros(int word) {
        return ~getValue(word) & getMask(word);
    }

    private long getValue(int word) {
        return word == 0 ? addresses : service;
    }

    private long getMask(int word) {
        return word == 0 ? addressMask : Integer.toUnsignedLong(serviceMask);
    }

    /** Names that differ in one digit have close hash codes, which the multiplication spreads. */
    long hashNames() {
        return source.hashCode() * 0x9e3779b97f4a7c15L + destination.hashCode();
    }

    private static long joinInts(int high, int low) {
        return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
    }
}
