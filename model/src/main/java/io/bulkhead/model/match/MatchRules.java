package io.bulkhead.model.match;

import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.EthernetHeader;
import io.bulkhead.model.FieldErrors;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.Prefix;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.network.Addresses;
import java.util.List;
import java.util.Set;

/** Checks the fields with which a request selects packets. */
public final class MatchRules {
    public static final int MAX_VLAN_ID = 4094;
    public static final int MAX_PCP = 7;
    public static final String GROUP_IP_EXPECTATION = "must be a multicast address, in 224.0.0.0/4";

    /** Lower values are the lengths of IEEE 802.3 frames. */
    private static final int MIN_ETHER_TYPE = 0x0600;

    private static final int MAX_ETHER_TYPE = 0xffff;

    /** IPv4 and ARP belong to other flows and to the gateway. VLAN tags and MPLS labels are not payloads. */
    private static final Set<Integer> RESERVED_ETHER_TYPES = Set.of(0x0800, 0x0806, 0x8100, 0x88a8, 0x8847, 0x8848);

    private MatchRules() {}

    /** Adds the errors that {@code spec} has in every network, and returns it with its protocol's name, if that has one. */
    public static FlowSpec checkSpec(FlowSpec spec, FieldErrors errors) {
        if (spec.getBidirectional() && PacketMatches.isStream(spec)) {
            errors.addError(
                    "bidirectional",
                    "true",
                    "must be false with ethernet or group_ip; add a flow for the other direction");
        }
        if (spec.hasEthernet()) {
            checkHeader(spec.getEthernet(), errors);
            checkAbsence(spec.getProtocol() != IpProtocol.UDP, "protocol", "ethernet", errors);
            checkAbsence(spec.getPort() != 0, "port", "ethernet", errors);
            checkAbsence(spec.hasSourcePrefix(), "source_prefix", "ethernet", errors);
            checkAbsence(spec.hasDestinationPrefix(), "destination_prefix", "ethernet", errors);
            checkAbsence(spec.getAllowFragments(), "allow_fragments", "ethernet", errors);
            checkAbsence(spec.getGroupIp() != 0, "group_ip", "ethernet", errors);
            return spec;
        }
        checkPrefix("source_prefix", spec.getSourcePrefix(), errors);
        checkPrefix("destination_prefix", spec.getDestinationPrefix(), errors);
        if (spec.getGroupIp() != 0) {
            checkGroup(spec, errors);
        }
        return checkProtocol(spec, errors);
    }

    /** Adds the errors that a valid {@code spec} has with these endpoints. */
    public static void checkEndpoints(
            FlowSpec spec, EndpointEntry source, EndpointEntry destination, FieldErrors errors) {
        if (spec.hasSourcePrefix()) {
            checkOwner("source_prefix", spec.getSourcePrefix(), source, errors);
        }
        if (spec.hasDestinationPrefix()) {
            checkOwner("destination_prefix", spec.getDestinationPrefix(), destination, errors);
        }
        if (spec.hasEthernet() && getPortGroup(source).equals(getPortGroup(destination))) {
            errors.addError(
                    Receivers.getFieldName(spec),
                    destination.getId(),
                    "is on the port of the source, so it already gets the stream");
        }
    }

    /** Returns a name that endpoints have in common only if they share an access port. */
    public static String getPortGroup(EndpointEntry endpoint) {
        return endpoint.getPortGroup().isEmpty() ? endpoint.getId() : endpoint.getPortGroup();
    }

    static boolean isValid(EthernetHeader header) {
        FieldErrors errors = new FieldErrors();
        checkHeader(header, errors);
        return errors.isEmpty() && header.getUnknownFields().asMap().isEmpty();
    }

    private static FlowSpec checkProtocol(FlowSpec spec, FieldErrors errors) {
        boolean isNumbered = spec.getProtocol() == IpProtocol.NUMBERED;
        if (spec.getProtocol() == IpProtocol.UNRECOGNIZED
                || Integer.compareUnsigned(spec.getProtocolNumber(), isNumbered ? IpProtocols.MAX_NUMBER : 0) > 0) {
            int number = spec.getProtocolNumber() == 0 ? spec.getProtocolValue() : spec.getProtocolNumber();
            errors.addError("protocol", Integer.toString(number), IpProtocols.EXPECTATION);
            return spec;
        }
        FlowSpec named = isNumbered
                ? IpProtocols.setNumber(spec.toBuilder(), spec.getProtocolNumber())
                        .build()
                : spec;
        if (spec.getPort() == 0 && errors.hasError("protocol")) {
            // The intended protocol may have no port.
            return named;
        }
        if (IpProtocols.hasPort(named.getProtocol())) {
            errors.checkRange("port", spec.getPort(), 1, FlowSpecs.MAX_PORT);
        } else {
            checkAbsence(spec.getPort() != 0, "port", "protocol " + IpProtocols.formatProtocol(named), errors);
        }
        return named;
    }

    private static void checkGroup(FlowSpec spec, FieldErrors errors) {
        if (!Addresses.isMulticastIp(spec.getGroupIp())) {
            errors.addError("group_ip", Addresses.formatIp(spec.getGroupIp()), GROUP_IP_EXPECTATION);
        }
        if (IpProtocols.getNumber(spec) == IpProtocols.TCP) {
            errors.addError("protocol", IpProtocols.formatProtocol(spec), "cannot be TCP with group_ip");
        }
        checkAbsence(spec.hasDestinationPrefix(), "destination_prefix", "group_ip", errors);
    }

    private static void checkHeader(EthernetHeader header, FieldErrors errors) {
        if (header.getDestinationMac() == 0 || header.getDestinationMac() >>> Addresses.MAC_BIT_COUNT != 0) {
            errors.addError("ethernet.destination_mac", "", "is required");
        }
        int etherType = header.getEtherType();
        if (etherType == 0) {
            errors.addError("ethernet.ether_type", "", "is required");
        } else if (etherType < MIN_ETHER_TYPE
                || etherType > MAX_ETHER_TYPE
                || RESERVED_ETHER_TYPES.contains(etherType)) {
            errors.addError(
                    "ethernet.ether_type",
                    PacketMatches.formatEtherType(etherType),
                    "must be between 0x0600 and 0xffff, and not that of IPv4, ARP, a VLAN tag or MPLS");
        }
        errors.checkRange("ethernet.vlan_id", header.getVlanId(), 0, MAX_VLAN_ID);
        errors.checkRange("ethernet.pcp", header.getPcp(), 0, MAX_PCP);
        if (header.hasVlanId() && !header.hasPcp()) {
            errors.addError("ethernet.pcp", "", "is required with vlan_id; IEC 61850 devices use 4 by default");
        } else if (header.hasPcp() && !header.hasVlanId()) {
            errors.addError("ethernet.vlan_id", "", "is required with pcp; a tag that has only a priority has 0");
        }
    }

    private static void checkPrefix(String field, Prefix prefix, FieldErrors errors) {
        if (!Prefixes.isValid(prefix)) {
            errors.addError(
                    field, Prefixes.formatPrefix(prefix), "must have a length up to 32, and no bit set after it");
        }
    }

    private static void checkOwner(String field, Prefix prefix, EndpointEntry endpoint, FieldErrors errors) {
        List<Prefix> owned = Prefixes.listPrefixes(endpoint);
        if (!Prefixes.containsPrefix(owned, prefix)) {
            errors.addError(
                    field,
                    Prefixes.formatPrefix(prefix),
                    "must be within " + Prefixes.formatPrefixes(owned) + " of endpoint " + endpoint.getId());
        }
    }

    private static void checkAbsence(boolean isPresent, String field, String cause, FieldErrors errors) {
        if (isPresent) {
            errors.addError(field, "", "must be absent with " + cause);
        }
    }
}
