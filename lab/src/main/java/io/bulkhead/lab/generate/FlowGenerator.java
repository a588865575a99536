package io.bulkhead.lab.generate;

import static io.bulkhead.lab.generate.FlowClass.pick;

import io.bulkhead.lab.flat.FlatNetwork;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Network;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Draws flows and the endpoints that they need. Teleprotection joins nearby relays. The other flows join a field device
 * to a hub: the master station of its domain, or one of a few control centers, of which the first is the busiest.
 * Each area has its own control centers.
 */
final class FlowGenerator {
    private static final int FIRST_IP = 10 << 24 | 1;
    private static final int MAX_CONTROL_CENTER_COUNT = 10;
    private static final int RELAY_WALK_LENGTH = 6;
    private static final double EXCLUSION_PROBABILITY = 0.07;

    private static final double ADJACENT_AREA_PROBABILITY = 0.05;

    private record Device(String kind, int switchIndex, int ordinal) {}

    private record Match(String source, String destination, int port) {}

    private final FlatNetwork topology;
    private final Network network;
    private final double skew;
    private final Random random;
    private final List<Integer> fieldSwitches;
    private final List<String> carriers;

    /** The best-connected switch of each domain, by domain. */
    private final int[] masterSwitches;

    private final Areas areas;
    private final List<List<Integer>> controlCentersByArea = new ArrayList<>();
    private final List<List<String>> carriersByArea = new ArrayList<>();
    private final int hotSwitch;
    private final List<Endpoint> endpoints = new ArrayList<>();
    private final Map<Device, String> endpointIds = new HashMap<>();
    private final Set<Match> matches = new HashSet<>();
    private final Map<String, Integer> idCounts = new HashMap<>();

    FlowGenerator(Areas areas, double skew, Random random) {
        this.areas = areas;
        this.topology = areas.network();
        this.network = topology.getNetwork();
        this.skew = skew;
        this.random = random;
        carriers = getCarriers(network);
        fieldSwitches = IntStream.range(0, topology.getSwitchCount())
                .filter(index ->
                        !carriers.contains(network.switches().get(index).domain()))
                .boxed()
                .toList();
        List<Integer> switchesByDegree = fieldSwitches.stream()
                .sorted(Comparator.comparingInt(index -> topology.getOutgoingArcs(index).length))
                .toList();
        masterSwitches = new int[network.domains().size()];
        switchesByDegree.forEach(index -> masterSwitches[topology.getDomain(index)] = index);
        List<Integer> masters = new ArrayList<>(fieldSwitches.stream()
                .map(index -> masterSwitches[topology.getDomain(index)])
                .distinct()
                .toList());
        Collections.shuffle(masters, random);
        for (int area = 0; area < areas.count(); area++) {
            addArea(area, masters);
        }
        hotSwitch = masters.get(masters.size() - 1);
    }

    private void addArea(int area, List<Integer> masters) {
        List<Integer> areaMasters = masters.stream()
                .filter(index -> areas.getAreaOfSwitch(index) == area)
                .toList();
        controlCentersByArea.add(
                areaMasters.subList(0, Math.min(MAX_CONTROL_CENTER_COUNT, (areaMasters.size() + 1) / 2)));
        carriersByArea.add(carriers.stream()
                .filter(id -> areas.getAreaOfDomain(network.getDomainIndex(id)) == area)
                .toList());
    }

    static List<String> getCarriers(Network network) {
        return network.domains().stream()
                .filter(domain -> "carrier".equals(domain.kind()))
                .map(Domain::id)
                .toList();
    }

    List<Endpoint> getEndpoints() {
        return endpoints;
    }

    /** Returns a flow whose rules are typical of its class, but may be impossible to meet. */
    FlowSpec drawFlow() {
        int site = pick(fieldSwitches, random);
        if (random.nextDouble() < skew) {
            return createFlow(FlowClass.PHASOR, "pmu", site, "pdc", hotSwitch, true);
        }
        int area = areas.getAreaOfSwitch(site);
        if (areas.count() > 1 && random.nextDouble() < ADJACENT_AREA_PROBABILITY) {
            area = pick(areas.listAdjacentAreas(area), random);
        }
        List<Integer> controlCenters = controlCentersByArea.get(area);
        int center = controlCenters.get((int) (controlCenters.size() * StrictMath.pow(random.nextDouble(), 2)));
        int perMille = random.nextInt(1000);
        if (perMille < 367) {
            return createFlow(FlowClass.PHASOR, "pmu", site, "pdc", center, true);
        } else if (perMille < 549) {
            return createFlow(FlowClass.TELEPROTECTION, "relay", site, "relay", walkFrom(site), true);
        } else if (perMille < 577) {
            return createFlow(FlowClass.VIDEO, "camera", site, "recorder", center, true);
        } else if (perMille < 579) {
            return createFlow(FlowClass.BULK, "historian", site, "archive", center, true);
        } else if (perMille < 740) {
            int master = masterSwitches[topology.getDomain(site)];
            return createFlow(FlowClass.SCADA, "rtu", site, "master", master, random.nextBoolean());
        }
        return createFlow(FlowClass.SCADA, "rtu", site, "ems", center, random.nextBoolean());
    }

    /** Uses the first device on {@code site} that has no such flow yet. */
    private FlowSpec createFlow(
            FlowClass flowClass, String deviceKind, int site, String hubKind, int hubSwitch, boolean isTowardHub) {
        String hub = getEndpoint(new Device(hubKind, hubSwitch, 0));
        Match match;
        int ordinal = 0;
        do {
            String device = getEndpoint(new Device(deviceKind, site, ordinal++));
            match = isTowardHub ? new Match(device, hub, flowClass.port()) : new Match(hub, device, flowClass.port());
        } while (match.source().equals(match.destination()) || !matches.add(match));
        FlowSpec.Builder flow = flowClass
                .drawFlow(random)
                .setId(createId(flowClass.name()))
                .setSource(match.source())
                .setDestination(match.destination());
        if (!carriers.isEmpty() && random.nextDouble() < EXCLUSION_PROBABILITY) {
            flow.addExcludeDomains(pick(carriersByArea.get(areas.getAreaOfSwitch(site)), random));
        }
        return flow.build();
    }

    private int walkFrom(int start) {
        int current = start;
        for (int step = 0; step < RELAY_WALK_LENGTH || (current == start && step < 2 * RELAY_WALK_LENGTH); step++) {
            int[] arcs = topology.getOutgoingArcs(current);
            int next = topology.getHead(arcs[random.nextInt(arcs.length)]);
            if (!carriers.contains(network.switches().get(next).domain())) {
                current = next;
            }
        }
        return current;
    }

    private String getEndpoint(Device device) {
        return endpointIds.computeIfAbsent(device, unused -> {
            String id = createId(device.kind());
            endpoints.add(new Endpoint(
                    id, network.switches().get(device.switchIndex()).id(), FIRST_IP + endpoints.size()));
            return id;
        });
    }

    private String createId(String prefix) {
        return prefix + "-" + idCounts.merge(prefix, 1, Integer::sum);
    }
}
