package io.bulkhead.openflow.pipeline;

import io.bulkhead.model.AccessPort;
import io.bulkhead.model.EthernetHeader;
import io.bulkhead.model.LanHost;
import io.bulkhead.model.Prefix;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.model.match.IpProtocols;
import io.bulkhead.model.match.Prefixes;
import io.bulkhead.openflow.wire.EntryWriter;
import io.bulkhead.openflow.wire.Field;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entries with which a switch is the gateway of its endpoints: it answers their ARP requests, and delivers their packets. */
final class AccessEntries {
    /** With an endpoint's number: the metadata of a packet for that LAN. No port number has this bit. */
    static final long LAN_METADATA = 1L << 31;

    static final int ARP = 0x0806;

    /**
     * The classes whose IP packets have a delivery entry of their own. All other packets with the label count as bulk, so a
     * neighbour gains nothing by another traffic class.
     */
    static final List<Integer> MARKED_CLASSES = List.of(QueueClasses.EXPEDITED, QueueClasses.STANDARD);

    /** Above every other entry for tagged frames. */
    private static final int PRIORITY_TAG_PRIORITY = 600;

    /** Neither a version, an endpoint nor 0: the entry's packets reach another one, and must not count as packets without a flow. */
    private static final long PRIORITY_TAG_COOKIE = Pipeline.ENDPOINT_COOKIE | 1L << Integer.SIZE;

    private static final int ARP_REQUEST = 1;
    private static final int ARP_REPLY = 2;
    private static final long GATEWAY_MAC = Frames.GATEWAY_MAC.getLong();

    // In the exit table. The entry for a packet that returns to its input port has the next higher priority.
    private static final int UNKNOWN_HOST_PRIORITY = 110;
    private static final int NEXT_HOP_PRIORITY = 112;
    private static final int HOST_PRIORITY = 114;

    private final SwitchLayout layout;

    AccessEntries(SwitchLayout layout) {
        this.layout = layout;
    }

    /** Endpoints that share a port and a next hop have one entry in common. */
    List<byte[]> compileEndpoint(AccessPort endpoint) {
        List<byte[]> entries = new ArrayList<>();
        boolean isLan = endpoint.getPrefixesCount() > 0;
        if (!isLan) {
            boolean isAlone = !layout.isPortShared(endpoint);
            entries.add(compileArpReply(endpoint, endpoint.getMac(), endpoint.getIp(), !isAlone));
        }
        entries.add(compileDelivery(endpoint, QueueClasses.BULK));
        for (LanHost host : endpoint.getHostsList()) {
            entries.add(compileArpReply(endpoint, host.getMac(), host.getIp(), true));
            addLanEntries(endpoint, HOST_PRIORITY, Prefixes.fromIp(host.getIp()), host.getMac(), entries);
        }
        if (endpoint.getNextHopMac() != 0) {
            entries.add(compileNextHopArpReply(endpoint));
            endpoint.getPrefixesList()
                    .forEach(prefix ->
                            addLanEntries(endpoint, NEXT_HOP_PRIORITY, prefix, endpoint.getNextHopMac(), entries));
        }
        if (isLan) {
            // A drop here would count as the loss of a leg. No device takes a frame to the gateway's own address.
            addLanEntries(endpoint, UNKNOWN_HOST_PRIORITY, null, GATEWAY_MAC, entries);
        }
        return entries;
    }

    /**
     * A tag with VLAN 0 names no VLAN (IEEE 802.1Q), so the packet starts again without it. OpenFlow 1.3 guarantees that output only
     * to a packet-out, but the alternative is a second entry for each path and classifier.
     */
    static byte[] compilePriorityTagRemoval(int etherType) {
        return new EntryWriter(Pipeline.PORT_TABLE, PRIORITY_TAG_PRIORITY, PRIORITY_TAG_COOKIE)
                .match(Field.ETH_TYPE, etherType)
                .matchVlan(0)
                .popVlan()
                .outputTo(EntryWriter.TABLE_PORT);
    }

    static byte[] compileDelivery(AccessPort endpoint, int queueClass) {
        EntryWriter entry = Pipeline.matchEndpointLabel(endpoint.getNumber(), queueClass, 0);
        return deliverPacket(entry.popLabel(Pipeline.IPV4), endpoint, queueClass, false);
    }

    /** A switch matches a fragment as having the ports 0, which no flow has unless it allows fragments. */
    static byte[] compileFragmentSample(AccessPort endpoint) {
        return matchVlan(startEntry(endpoint, Pipeline.DEFAULT_PRIORITY).match(Field.ETH_TYPE, Pipeline.IPV4), endpoint)
                .match(Field.IP_PROTO, IpProtocols.UDP)
                .match(Field.UDP_SRC, 0)
                .match(Field.UDP_DST, 0)
                .applyMeter(MeterIds.NO_METER)
                .outputTo(EntryWriter.CONTROLLER_PORT);
    }

    static byte[] compileStream(AccessPort endpoint, int stream, EthernetHeader header, int queueClass) {
        EntryWriter entry = Pipeline.matchEndpointLabel(
                        stream, queueClass, Pipeline.ENDPOINT_COOKIE | endpoint.getNumber())
                .popLabel(header.getEtherType());
        return writeStreamHeader(entry, endpoint, header, queueClass).outputTo(endpoint.getSwitchPort());
    }

    /**
     * Ends an entry whose packet is IP unicast without a label or a tag.
     *
     * @param isFromSamePort the packet has arrived at the endpoint's port
     */
    static byte[] deliverPacket(EntryWriter entry, AccessPort endpoint, int queueClass, boolean isFromSamePort) {
        entry.setField(Field.ETH_SRC, Queues.getSourceMac(queueClass));
        if (endpoint.getPrefixesCount() > 0) {
            return entry.writeMetadata(LAN_METADATA | endpoint.getNumber()).goToTable(Pipeline.EXIT_TABLE);
        }
        return writeIpHeader(entry, endpoint, endpoint.getMac()).outputTo(getOutPort(endpoint, isFromSamePort));
    }

    /** An Ethernet stream keeps its source address. IP multicast comes from the gateway, in the endpoint's VLAN. */
    static EntryWriter writeStreamHeader(
            EntryWriter entry, AccessPort endpoint, EthernetHeader header, int queueClass) {
        if (header.getEtherType() == Pipeline.IPV4) {
            entry.setField(Field.ETH_SRC, Queues.getSourceMac(queueClass));
            return writeIpHeader(entry, endpoint, header.getDestinationMac());
        }
        entry.setField(Field.ETH_DST, header.getDestinationMac());
        return header.hasVlanId()
                ? entry.pushVlan(header.getVlanId()).setField(Field.VLAN_PCP, header.getPcp())
                : entry;
    }

    /** A switch sends a packet back only if the action says so. */
    static int getOutPort(AccessPort endpoint, boolean isFromSamePort) {
        return isFromSamePort ? EntryWriter.IN_PORT : endpoint.getSwitchPort();
    }

    private static EntryWriter writeIpHeader(EntryWriter entry, AccessPort endpoint, long destinationMac) {
        entry.setField(Field.ETH_DST, destinationMac);
        return endpoint.getVlanId() == 0 ? entry : entry.pushVlan(endpoint.getVlanId());
    }

    private void addLanEntries(
            AccessPort lan, int priority, @Nullable Prefix destination, long mac, List<byte[]> entries) {
        for (boolean isFromSamePort : layout.isPortShared(lan) ? List.of(false, true) : List.of(false)) {
            EntryWriter entry = new EntryWriter(Pipeline.EXIT_TABLE, priority + (isFromSamePort ? 1 : 0), 0);
            if (isFromSamePort) {
                entry.match(Field.IN_PORT, lan.getSwitchPort());
            }
            entry.match(Field.METADATA, LAN_METADATA | lan.getNumber()).match(Field.ETH_TYPE, Pipeline.IPV4);
            if (destination != null) {
                entry.matchPrefix(Field.IPV4_DST, destination);
            }
            entries.add(writeIpHeader(entry, lan, mac).outputTo(getOutPort(lan, isFromSamePort)));
        }
    }

    /** OpenFlow 1.3 cannot copy fields, but a reply for one fixed address to one known host has only constants. */
    private static byte[] compileArpReply(AccessPort endpoint, long mac, int ip, boolean matchesSender) {
        int priority = matchesSender ? Pipeline.OVERRIDE_PRIORITY : Pipeline.DEFAULT_PRIORITY;
        EntryWriter entry = matchArpRequest(startEntry(endpoint, priority), endpoint);
        if (matchesSender) {
            entry.match(Field.ARP_SPA, ip);
        }
        return writeArpReply(entry, endpoint, mac).setField(Field.ARP_TPA, ip).outputTo(EntryWriter.IN_PORT);
    }

    /** The router's IP address is unknown, so the reply has the form of a gratuitous one, but is sent to the router alone. */
    private static byte[] compileNextHopArpReply(AccessPort lan) {
        EntryWriter entry = startEntry(lan, Pipeline.DEFAULT_PRIORITY).match(Field.ETH_SRC, lan.getNextHopMac());
        return writeArpReply(matchArpRequest(entry, lan), lan, lan.getNextHopMac())
                .outputTo(EntryWriter.IN_PORT);
    }

    private static EntryWriter matchArpRequest(EntryWriter entry, AccessPort endpoint) {
        return matchVlan(entry.match(Field.ETH_TYPE, ARP), endpoint).match(Field.ARP_OP, ARP_REQUEST);
    }

    private static EntryWriter writeArpReply(EntryWriter entry, AccessPort endpoint, long mac) {
        int gatewayIp = endpoint.getGatewayIp() == 0 ? Frames.GATEWAY_IP.getInt() : endpoint.getGatewayIp();
        return entry.match(Field.ARP_TPA, gatewayIp)
                .setField(Field.ETH_SRC, GATEWAY_MAC)
                .setField(Field.ETH_DST, mac)
                .setField(Field.ARP_OP, ARP_REPLY)
                .setField(Field.ARP_SHA, GATEWAY_MAC)
                .setField(Field.ARP_SPA, gatewayIp)
                .setField(Field.ARP_THA, mac);
    }

    private static EntryWriter startEntry(AccessPort endpoint, int priority) {
        return new EntryWriter(Pipeline.PORT_TABLE, Pipeline.getAccessPriority(priority, endpoint.getVlanId() != 0), 0)
                .match(Field.IN_PORT, endpoint.getSwitchPort());
    }

    private static EntryWriter matchVlan(EntryWriter entry, AccessPort endpoint) {
        return endpoint.getVlanId() == 0 ? entry : entry.matchVlan(endpoint.getVlanId());
    }
}
