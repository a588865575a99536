package io.bulkhead.lab.generate;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.LanHost;
import io.bulkhead.model.Protection;
import io.bulkhead.model.match.PacketMatches;
import io.bulkhead.model.match.Prefixes;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Lan;
import io.bulkhead.model.network.Network;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Gives a share of the flows a substation's features. It has its own random generator, so the workload is otherwise the one
 * that the seed gives without them.
 */
final class FeatureGenerator {
    /** Of the flows with a feature. The others get another match. */
    private static final double PROTECTED_FRACTION = 1.0 / 3;

    private static final double PREEMPTIBLE_FRACTION = 1.0 / 6;
    private static final int MAX_PREEMPTIBLE_PRIORITY = 3;

    private static final int FIRST_LAN_ADDRESS = 11 << 24;
    private static final int LAN_PREFIX_LENGTH = 28;
    private static final int LAN_HOST_COUNT = 4;

    private final double share;
    private final Random random;
    private final Set<String> changedIds = new HashSet<>();
    private final List<Endpoint> lans = new ArrayList<>();

    /** The flows that were selected, and to which no feature applied. Later flows take their turn. */
    private int deferredCount;

    private int deferredPreemptibleCount;

    FeatureGenerator(double share, long seed) {
        this.share = share;
        random = new Random(~seed);
    }

    /** Returns the endpoints that the results of {@link #changeMatch} need. */
    List<Endpoint> getLans() {
        return lans;
    }

    /** No other flow has the source and the destination of {@code flow}, so its match may widen. */
    FlowSpec changeMatch(FlowSpec flow, Endpoint source) {
        if (random.nextDouble() >= share * (1 - PROTECTED_FRACTION - PREEMPTIBLE_FRACTION)) {
            return flow;
        }
        changedIds.add(flow.getId());
        FlowSpec.Builder changed = flow.toBuilder();
        switch (random.nextInt(6)) {
            case 0, 1 ->
                changed.clearProtocol()
                        .clearPort()
                        .getEthernetBuilder()
                        .setDestinationMac(0x010c_cd01_0000L + changedIds.size())
                        .setEtherType(0x88b8)
                        .setVlanId(10)
                        .setPcp(4);
            case 2 -> changed.setProtocol(IpProtocol.UDP).setGroupIp(239 << 24 | changedIds.size());
            case 3 -> changed.setAllowFragments(true);
            case 4 ->
                changed.setSource(addLan(source, 0)).setProtocol(IpProtocol.ANY).clearPort();
            default -> changed.setSource(addLan(source, 10));
        }
        return changed.build();
    }

    private String addLan(Endpoint neighbour, int vlanId) {
        int address = FIRST_LAN_ADDRESS + (lans.size() << (Integer.SIZE - LAN_PREFIX_LENGTH));
        List<LanHost> hosts = IntStream.range(address + 2, address + 2 + LAN_HOST_COUNT)
                .mapToObj(ip -> LanHost.newBuilder()
                        .setIp(ip)
                        .setMac(0x0200L << 32 | ip)
                        .build())
                .toList();
        Lan lan = new Lan(List.of(Prefixes.create(address, LAN_PREFIX_LENGTH)), address + 1, hosts, 0, vlanId);
        String id = "lan-" + (lans.size() + 1);
        lans.add(new Endpoint(id, neighbour.switchId(), 0, Network.UNASSIGNED, Network.UNASSIGNED, lan));
        return id;
    }

    /** Adds receivers near the destination to half of the streams, the same in each revision, and protects some of those. */
    static FlowSpec addReceivers(FlowSpec flow, Network network) {
        Random choices = new Random(flow.getEthernet().getDestinationMac() + flow.getGroupIp());
        if (!PacketMatches.isStream(flow) || choices.nextInt(4) < 2) {
            return flow;
        }
        String domain = getDomain(network, network.getEndpoint(flow.getDestination()));
        List<String> candidates = new ArrayList<>(network.endpoints().stream()
                .filter(endpoint ->
                        !endpoint.isLan() && getDomain(network, endpoint).equals(domain))
                .map(Endpoint::id)
                .filter(id -> !id.equals(flow.getSource()) && !id.equals(flow.getDestination()))
                .toList());
        Collections.shuffle(candidates, choices);
        return FlowSpecs.validate(flow.toBuilder()
                .clearDestination()
                .addDestinations(flow.getDestination())
                .addAllDestinations(candidates.subList(0, Math.min(candidates.size(), 1 + choices.nextInt(3))))
                .setProtection(flow.getDiversityCount() > 0 ? Protection.ONE_PLUS_ONE : Protection.RESTORATION)
                .build());
    }

    private static String getDomain(Network network, Endpoint endpoint) {
        return network.getSwitch(endpoint.switchId()).domain();
    }

    /** Marks some of the least urgent flows as preemptible, and gives some diverse ones 1+1 protection. */
    FlowSpec addRule(FlowSpec flow) {
        deferredPreemptibleCount += random.nextDouble() < share * PREEMPTIBLE_FRACTION ? 1 : 0;
        if (deferredPreemptibleCount == 0
                || flow.getPriority() > MAX_PREEMPTIBLE_PRIORITY
                || changedIds.contains(flow.getId())) {
            return addProtection(flow);
        }
        deferredPreemptibleCount--;
        return flow.toBuilder().setPreemptible(true).build();
    }

    private FlowSpec addProtection(FlowSpec flow) {
        deferredCount += random.nextDouble() < share * PROTECTED_FRACTION ? 1 : 0;
        if (deferredCount == 0 || flow.getDiversityCount() == 0 || changedIds.contains(flow.getId())) {
            return flow;
        }
        deferredCount--;
        return flow.toBuilder().setProtection(Protection.ONE_PLUS_ONE).build();
    }
}
