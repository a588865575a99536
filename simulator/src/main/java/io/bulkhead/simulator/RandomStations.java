package io.bulkhead.simulator;

import io.bulkhead.model.EthernetHeader;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.LanHost;
import io.bulkhead.model.Prefix;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.match.IpProtocols;
import io.bulkhead.model.match.PacketMatches;
import io.bulkhead.model.match.Prefixes;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Lan;
import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Station LANs, and flows with the matches that they allow. No two of those overlap, so the parent must accept each. */
final class RandomStations {
    private static final int FIRST_PREFIX = 11 << 24;
    private static final int HOST_COUNT = 8;
    private static final int MAX_RECEIVER_COUNT = 5;

    /** Above that of UDP. */
    private static final int FIRST_PROTOCOL_NUMBER = 18;

    private static final int LAST_PROTOCOL_NUMBER = 250;

    private RandomStations() {}

    /** Turns some hosts into LANs, gives some a VLAN, and adds LANs on their ports. */
    static Network addStations(Scheduler scheduler, Network network) {
        List<Endpoint> endpoints = new ArrayList<>();
        for (Endpoint host : network.endpoints()) {
            int vlanId = scheduler.drawChance(0.3) ? 10 : 0;
            endpoints.add(
                    scheduler.drawChance(0.5)
                            ? createLan(host.id(), host, endpoints.size(), vlanId)
                            : new Endpoint(
                                    host.id(),
                                    host.switchId(),
                                    host.ip(),
                                    host.port(),
                                    host.mac(),
                                    new Lan(List.of(), 0, List.of(), 0, vlanId)));
            if (scheduler.drawChance(0.25)) {
                endpoints.add(
                        createLan(host.id() + "-lan", host, endpoints.size(), scheduler.drawChance(0.5) ? 20 : 0));
            }
        }
        return new Network(network.domains(), network.switches(), network.links(), endpoints);
    }

    /** The first prefix is behind the next hop, except for its first addresses. The second has one host. */
    static Endpoint createLan(String id, Endpoint portOwner, int index, int vlanId) {
        int address = FIRST_PREFIX + (index << Short.SIZE);
        List<Prefix> prefixes = List.of(Prefixes.create(address, 17), Prefixes.create(address + 0x8000, 24));
        List<LanHost> hosts = IntStream.concat(IntStream.rangeClosed(1, HOST_COUNT), IntStream.of(0x8002))
                .mapToObj(offset -> LanHost.newBuilder()
                        .setIp(address + offset)
                        .setMac(0x0200L << 32 | (address + offset))
                        .build())
                .toList();
        Lan lan = new Lan(prefixes, address + 0x8001, hosts, 0x0600L << 32 | address, vlanId);
        return new Endpoint(id, portOwner.switchId(), 0, portOwner.port(), Network.UNASSIGNED, lan);
    }

    /** Replaces the match of a TCP or UDP flow with one that is as unique as its port. */
    static void drawMatch(Scheduler scheduler, Network network, FlowSpec.Builder spec) {
        int serial = spec.getPort();
        Endpoint source = network.getEndpoint(spec.getSource());
        Endpoint destination = network.getEndpoint(spec.getDestination());
        spec.clearSourcePrefix()
                .clearDestinationPrefix()
                .clearAllowFragments()
                .clearGroupIp()
                .clearEthernet()
                .clearProtocolNumber();
        int choice = scheduler.getRandom().nextInt(10);
        if (choice < 2 && !isSamePort(source, destination)) {
            spec.clearProtocol().clearPort().setEthernet(drawHeader(scheduler, serial));
        } else if (choice < 3) {
            spec.clearProtocol().setGroupIp(239 << 24 | serial);
        } else if (dividesAddresses(source, destination)) {
            drawAddresses(scheduler, source, destination, spec);
        } else if (choice < 5 && FIRST_PROTOCOL_NUMBER + serial <= LAST_PROTOCOL_NUMBER) {
            IpProtocols.setNumber(spec.clearPort(), FIRST_PROTOCOL_NUMBER + serial);
        }
        spec.setBidirectional(spec.getBidirectional() && !PacketMatches.isStream(spec.build()));
    }

    /** Gives a stream some of its present receivers, and some new ones. */
    static FlowSpec.Builder drawReceivers(Scheduler scheduler, Network network, FlowSpec.Builder spec) {
        Endpoint source = network.getEndpoint(spec.getSource());
        List<String> previous = Receivers.listDestinations(spec.build());
        NavigableSet<String> receivers = new TreeSet<>(Set.of(scheduler.drawElement(previous)));
        previous.stream().filter(unused -> scheduler.drawChance(0.7)).forEach(receivers::add);
        for (int count = scheduler.getRandom().nextInt(3);
                count > 0 && receivers.size() < MAX_RECEIVER_COUNT;
                count--) {
            Endpoint receiver = scheduler.drawElement(network.endpoints());
            if (!isSamePort(source, receiver)
                    && receivers.stream().noneMatch(id -> isSamePort(network.getEndpoint(id), receiver))) {
                receivers.add(receiver.id());
            }
        }
        spec.clearDestination().clearDestinations();
        return receivers.size() == 1 && scheduler.drawChance(0.7)
                ? spec.setDestination(receivers.first())
                : spec.addAllDestinations(receivers);
    }

    private static boolean isSamePort(Endpoint first, Endpoint second) {
        return first.switchId().equals(second.switchId()) && first.port() == second.port();
    }

    private static EthernetHeader drawHeader(Scheduler scheduler, int serial) {
        EthernetHeader.Builder header = EthernetHeader.newBuilder()
                .setDestinationMac(0x010c_cd01_0000L + serial)
                .setEtherType(scheduler.drawElement(List.of(0x88b8, 0x88ba)));
        if (scheduler.drawChance(0.7)) {
            header.setVlanId(scheduler.drawElement(List.of(0, 10, 4094)))
                    .setPcp(scheduler.getRandom().nextInt(8));
        }
        return header.build();
    }

    /** Between half of the pairs with a LAN, each flow has its own address. Between the others, each has its own service. */
    private static boolean dividesAddresses(Endpoint first, Endpoint second) {
        return (first.isLan() || second.isLan())
                && (first.id().hashCode() + second.id().hashCode()) % 2 == 0;
    }

    private static void drawAddresses(
            Scheduler scheduler, Endpoint source, Endpoint destination, FlowSpec.Builder spec) {
        // The flows in both directions narrow the same side.
        boolean narrowsSource =
                source.isLan() && (!destination.isLan() || source.id().compareTo(destination.id()) < 0);
        int address =
                (narrowsSource ? source : destination).listPrefixes().get(0).getAddress() + 2 * spec.getPort();
        Prefix prefix = Prefixes.create(address, scheduler.drawChance(0.5) ? 31 : 32);
        if (narrowsSource) {
            spec.setSourcePrefix(prefix);
        } else {
            spec.setDestinationPrefix(prefix);
        }
        if (scheduler.drawChance(0.4)) {
            spec.setAllowFragments(true);
        } else {
            IpProtocols.setNumber(
                    spec.clearPort(),
                    scheduler.drawElement(List.of(IpProtocols.ANY, IpProtocols.ICMP, IpProtocols.TCP)));
        }
    }
}
