package io.bulkhead.model.network;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bulkhead.model.LanHost;
import io.bulkhead.model.Prefix;
import io.bulkhead.model.io.JsonFields;
import io.bulkhead.model.match.MatchRules;
import io.bulkhead.model.match.Prefixes;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** An endpoint in {@code network.json}. */
final class EndpointJson {
    /** Each host takes two or three entries of its switch. */
    private static final int MAX_HOST_COUNT = 1024;

    /** This network, loopback, and multicast with the reserved addresses above it. */
    private static final List<Prefix> NON_UNICAST_PREFIXES =
            List.of(Prefixes.create(0, 8), Prefixes.create(127 << 24, 8), Prefixes.create(224 << 24, 3));

    private EndpointJson() {}

    static Endpoint parseEndpoint(JsonFields fields) {
        fields.checkFieldNames(
                "id", "switch", "ip", "port", "mac", "prefixes", "gateway_ip", "hosts", "next_hop_mac", "vlan_id");
        String id = fields.getString("id");
        String switchId = fields.getString("switch");
        int port = NetworkFile.parsePort(fields, "port");
        int vlanId = fields.has("vlan_id") ? fields.getInt("vlan_id", 1, MatchRules.MAX_VLAN_ID) : 0;
        if (fields.has("prefixes")) {
            checkAbsence(fields, "no such field with prefixes; list the device in hosts", "ip", "mac");
            return new Endpoint(id, switchId, 0, port, Network.UNASSIGNED, parseLan(fields, vlanId));
        }
        checkAbsence(fields, "prefixes with this field", "hosts", "next_hop_mac");
        int ip = parseIp(fields, "ip");
        long mac = fields.has("mac") ? parseMac(fields, "mac") : Network.UNASSIGNED;
        int gatewayIp = fields.has("gateway_ip") ? parseGatewayIp(fields, Set.of(ip)) : 0;
        return new Endpoint(id, switchId, ip, port, mac, new Lan(List.of(), gatewayIp, List.of(), 0, vlanId));
    }

    private static Lan parseLan(JsonFields fields, int vlanId) {
        List<Prefix> prefixes = fields.getStrings("prefixes").stream()
                .map(EndpointJson::parsePrefix)
                .sorted(Prefixes.ORDER)
                .toList();
        if (prefixes.isEmpty() || prefixes.size() > Prefixes.MAX_COUNT_PER_ENDPOINT) {
            throw fields.reject("prefixes", "1 to " + Prefixes.MAX_COUNT_PER_ENDPOINT + " prefixes");
        }
        Set<Integer> hostIps = new HashSet<>();
        List<LanHost> hosts = fields.getObjects("hosts", host -> parseHost(host, prefixes, hostIps)).stream()
                .sorted(Comparator.comparing(LanHost::getIp, Integer::compareUnsigned))
                .toList();
        if (hosts.size() > MAX_HOST_COUNT) {
            throw fields.reject("hosts", "at most " + MAX_HOST_COUNT + " hosts; put the others behind next_hop_mac");
        }
        if (hosts.isEmpty() && !fields.has("next_hop_mac")) {
            throw fields.reject("hosts", "the ip and mac of each device, or a next_hop_mac");
        }
        long nextHopMac = fields.has("next_hop_mac") ? parseUnicastMac(fields, "next_hop_mac") : 0;
        return new Lan(prefixes, parseGatewayIp(fields, hostIps), hosts, nextHopMac, vlanId);
    }

    private static Prefix parsePrefix(String text) {
        try {
            Prefix prefix = Prefixes.parsePrefix(text);
            if (NON_UNICAST_PREFIXES.stream()
                    .anyMatch(other -> Prefixes.containsIp(other, prefix.getAddress())
                            || Prefixes.containsIp(prefix, other.getAddress()))) {
                throw new IllegalArgumentException("unicast addresses, without 0.0.0.0/8, 127.0.0.0/8 and 224.0.0.0/3");
            }
            return prefix;
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("prefixes has \"" + text + "\"; expected " + e.getMessage(), e);
        }
    }

    private static LanHost parseHost(JsonFields fields, List<Prefix> prefixes, Set<Integer> earlierIps) {
        fields.checkFieldNames("ip", "mac");
        int ip = parseIp(fields, "ip");
        if (!Prefixes.containsIp(prefixes, ip)) {
            throw fields.reject("ip", "an address within the prefixes " + Prefixes.formatPrefixes(prefixes));
        }
        if (!earlierIps.add(ip)) {
            throw fields.reject("ip", "an address that no other host has");
        }
        return LanHost.newBuilder()
                .setIp(ip)
                .setMac(parseUnicastMac(fields, "mac"))
                .build();
    }

    private static int parseGatewayIp(JsonFields fields, Set<Integer> hostIps) {
        int ip = parseIp(fields, "gateway_ip");
        if (hostIps.contains(ip) || Prefixes.containsIp(NON_UNICAST_PREFIXES, ip)) {
            throw fields.reject("gateway_ip", "a unicast address that no host has, since the switch answers for it");
        }
        return ip;
    }

    private static int parseIp(JsonFields fields, String name) {
        if (!Addresses.isIp(fields.getString(name))) {
            throw fields.reject(name, Addresses.IP_EXPECTATION);
        }
        return Addresses.parseIp(fields.getString(name));
    }

    private static long parseMac(JsonFields fields, String name) {
        if (!Addresses.isMac(fields.getString(name))) {
            throw fields.reject(name, Addresses.MAC_EXPECTATION);
        }
        return Addresses.parseMac(fields.getString(name));
    }

    private static long parseUnicastMac(JsonFields fields, String name) {
        long mac = parseMac(fields, name);
        if (Addresses.isMulticastMac(mac)) {
            throw fields.reject(name, "the unicast address of a device, whose first octet is even");
        }
        return mac;
    }

    private static void checkAbsence(JsonFields fields, String expectation, String... names) {
        for (String name : names) {
            if (fields.has(name)) {
                throw fields.reject(name, expectation);
            }
        }
    }

    static void formatEndpoint(Endpoint endpoint, ObjectNode json) {
        Lan lan = endpoint.lan();
        json.put("id", endpoint.id()).put("switch", endpoint.switchId());
        if (endpoint.isLan()) {
            json.put("port", endpoint.port());
            lan.prefixes().stream().map(Prefixes::formatPrefix).forEach(json.putArray("prefixes")::add);
        } else {
            json.put("ip", Addresses.formatIp(endpoint.ip()));
            json.put("port", endpoint.port()).put("mac", Addresses.formatMac(endpoint.mac()));
        }
        if (lan.vlanId() != 0) {
            json.put("vlan_id", lan.vlanId());
        }
        if (lan.gatewayIp() != 0) {
            json.put("gateway_ip", Addresses.formatIp(lan.gatewayIp()));
        }
        if (lan.nextHopMac() != 0) {
            json.put("next_hop_mac", Addresses.formatMac(lan.nextHopMac()));
        }
        if (!lan.hosts().isEmpty()) {
            ArrayNode hosts = json.putArray("hosts");
            lan.hosts()
                    .forEach(host -> hosts.addObject()
                            .put("ip", Addresses.formatIp(host.getIp()))
                            .put("mac", Addresses.formatMac(host.getMac())));
        }
    }
}
