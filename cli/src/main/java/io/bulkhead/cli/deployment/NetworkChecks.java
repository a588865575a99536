package io.bulkhead.cli.deployment;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import io.bulkhead.model.Site;
import io.bulkhead.model.network.Addresses;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Location;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.NetworkFile;
import io.bulkhead.model.network.Switch;
import io.bulkhead.openflow.pipeline.Frames;
import io.bulkhead.routing.SpeedOfLight;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;

/** Rejects a well-formed network that could not work once deployed. */
final class NetworkChecks {
    private static final int MAX_LISTED_COUNT = 20;

    private final Network network;
    private final ListMultimap<String, Link> interiorLinksBySwitch = ArrayListMultimap.create();
    private final SetMultimap<String, Switch> borderSwitchesByDomain = LinkedHashMultimap.create();
    private final List<String> errors = new ArrayList<>();

    private NetworkChecks(Network network) {
        this.network = network;
        for (Link link : network.links()) {
            for (Switch end : List.of(network.getSwitch(link.a()), network.getSwitch(link.b()))) {
                if (!network.isBoundary(link)) {
                    interiorLinksBySwitch.put(end.id(), link);
                } else if (end.location() != null) {
                    borderSwitchesByDomain.put(end.domain(), end);
                }
            }
        }
    }

    static Network readNetwork(Path file) throws IOException {
        NetworkChecks checks = new NetworkChecks(NetworkFile.read(file));
        checks.network.endpoints().forEach(checks::checkAddress);
        checks.borderSwitchesByDomain.values().forEach(checks::checkCoordinates);
        if (!checks.errors.isEmpty()) {
            throw new IllegalArgumentException(
                    file + ": " + String.join("\n  ", Iterables.limit(checks.errors, MAX_LISTED_COUNT)));
        }
        return checks.network;
    }

    private void checkAddress(Endpoint endpoint) {
        String prefix = "endpoint " + endpoint.id() + ": ip=\"" + Addresses.formatIp(endpoint.ip()) + "\" ";
        int firstOctet = endpoint.ip() >>> 24;
        if (endpoint.ip() == Frames.GATEWAY_IP.getInt()) {
            errors.add(prefix + "is the gateway address that every switch answers for");
        } else if (firstOctet == 0 || firstOctet == 127 || firstOctet >= 224) {
            errors.add(prefix + "is a multicast, loopback or reserved address; expected the unicast address of a host");
        }
    }

    /** The parent would take a latency below that of light for a lie, and quarantine the domain. */
    private void checkCoordinates(Switch from) {
        Map<String, Long> latenciesUs = computeLatenciesUs(from.id());
        for (Switch to : borderSwitchesByDomain.get(from.domain())) {
            long latencyUs = latenciesUs.getOrDefault(to.id(), Long.MAX_VALUE);
            int lightLatencyUs = SpeedOfLight.computeLatencyUs(createSite(from), createSite(to));
            if (latencyUs < lightLatencyUs && from.id().compareTo(to.id()) < 0) {
                errors.add("switches " + from.id() + " and " + to.id() + ": their links take " + latencyUs
                        + " us, but light takes " + lightLatencyUs
                        + " us between their coordinates; check whether latitude and longitude are swapped");
            }
        }
    }

    private Map<String, Long> computeLatenciesUs(String source) {
        Map<String, Long> latenciesUs = new HashMap<>();
        Queue<Map.Entry<String, Long>> queue = new PriorityQueue<>(Map.Entry.comparingByValue());
        queue.add(Map.entry(source, 0L));
        while (!queue.isEmpty()) {
            Map.Entry<String, Long> nearest = queue.remove();
            if (latenciesUs.putIfAbsent(nearest.getKey(), nearest.getValue()) == null) {
                for (Link link : interiorLinksBySwitch.get(nearest.getKey())) {
                    queue.add(Map.entry(
                            link.a().equals(nearest.getKey()) ? link.b() : link.a(),
                            nearest.getValue() + link.latencyUs()));
                }
            }
        }
        return latenciesUs;
    }

    private static Site createSite(Switch element) {
        Location location = Objects.requireNonNull(element.location());
        return Site.newBuilder()
                .setLatitude(location.latitude())
                .setLongitude(location.longitude())
                .build();
    }
}
