package io.bulkhead.cli.api;

import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The packets of a flow on the command line. The values stay text, so that they get the errors of the API's fields. */
final class MatchOptions {
    private final Map<String, String> fields = new LinkedHashMap<>();

    @Option(
            names = "--protocol",
            paramLabel = "udp|tcp|icmp|any|N",
            description = "The IP protocol. A number takes all of its packets.")
    void setProtocol(String text) {
        fields.put("protocol", text);
    }

    @Option(names = "--port", paramLabel = "PORT", description = "The destination port, with udp or tcp.")
    void setPort(String text) {
        fields.put("port", text);
    }

    @Option(
            names = "--source-prefix",
            paramLabel = "PREFIX",
            description = "A host or a part of the source (default: all of it).")
    void setSourcePrefix(String text) {
        fields.put("source_prefix", text);
    }

    @Option(
            names = "--destination-prefix",
            paramLabel = "PREFIX",
            description = "A host or a part of the destination (default: all of it).")
    void setDestinationPrefix(String text) {
        fields.put("destination_prefix", text);
    }

    @Option(names = "--group-ip", paramLabel = "IP", description = "The multicast address to which the source sends.")
    void setGroupIp(String text) {
        fields.put("group_ip", text);
    }

    @Option(
            names = "--destination-mac",
            paramLabel = "MAC",
            description = "Carry an Ethernet stream to this address, in place of IP packets.")
    void setDestinationMac(String text) {
        fields.put("ethernet.destination_mac", text);
    }

    @Option(
            names = "--ether-type",
            paramLabel = "0xNNNN",
            description = "The stream's EtherType, such as 0x88b8 for GOOSE.")
    void setEtherType(String text) {
        fields.put("ethernet.ether_type", text);
    }

    @Option(names = "--vlan-id", paramLabel = "0..4094", description = "The stream's VLAN (default: untagged).")
    void setVlanId(String text) {
        fields.put("ethernet.vlan_id", text);
    }

    @Option(names = "--pcp", paramLabel = "0..7", description = "The priority in the stream's VLAN tag.")
    void setPcp(String text) {
        fields.put("ethernet.pcp", text);
    }

    @Option(
            names = "--allow-fragments",
            description = "With --port: also carry all fragments of the protocol between the addresses.")
    void setAllowsFragments(boolean allowsFragments) {
        fields.put("allow_fragments", Boolean.toString(allowsFragments));
    }

    Map<String, String> getFields() {
        return fields;
    }
}
