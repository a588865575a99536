package io.bulkhead.cli.deployment;

import com.google.common.collect.Iterables;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.Site;
import io.bulkhead.model.network.Addresses;
import io.bulkhead.model.network.Contracts;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Location;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.NetworkFile;
import io.bulkhead.model.network.Switch;
import io.bulkhead.openflow.pipeline.Frames;
import io.bulkhead.routing.SpeedOfLight;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Rejects a well-formed network that could not work once deployed. */
final class NetworkChecks {
    private static final int MAX_LISTED_COUNT = 20;

    private final Network network;

    private final Set<String> errors = new LinkedHashSet<>();

    private NetworkChecks(Network network) {
        this.network = network;
    }

    static Network readNetwork(Path file) throws IOException {
        NetworkChecks checks = new NetworkChecks(NetworkFile.read(file));
        checks.network.endpoints().stream()
                .filter(endpoint -> !endpoint.isLan())
                .forEach(checks::checkAddress);
        checks.checkSrlgIds();
        Inventories.split(checks.network, () -> 0).parent().getDomainsList().forEach(checks::checkCoordinates);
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
        if (Addresses.isMulticastMac(endpoint.mac())) {
            errors.add("endpoint " + endpoint.id() + ": mac=\"" + Addresses.formatMac(endpoint.mac())
                    + "\" is a multicast address; expected the address of a host, whose first octet is even");
        }
    }

    /** Two spellings of one SRLG would count as independent risks. */
    private void checkSrlgIds() {
        Map<String, String> spellings = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (String id : network.srlgs()) {
            String other = spellings.putIfAbsent(id, id);
            if (other != null) {
                errors.add("link " + network.getSrlgLinks(id).get(0).id() + ": srlgs has \"" + id + "\", and link "
                        + network.getSrlgLinks(other).get(0).id() + " has \"" + other
                        + "\", which differ only in case; expected one spelling, or distinct IDs");
            }
        }
    }

    /** The parent would take a latency below that of light for a lie, and quarantine the domain. */
    private void checkCoordinates(DomainEntry domain) {
        for (String entryId : domain.getContract().getLinkIdsList()) {
            for (String exitId : domain.getContract().getLinkIdsList()) {
                Switch from = getBorderSwitch(domain, entryId);
                Switch to = getBorderSwitch(domain, exitId);
                if (from.location() != null
                        && to.location() != null
                        && from.id().compareTo(to.id()) < 0) {
                    checkLatency(from, to, Contracts.getFloorUs(domain.getContract(), entryId, exitId));
                }
            }
        }
    }

    private void checkLatency(Switch from, Switch to, int latencyUs) {
        int lightLatencyUs = SpeedOfLight.computeLatencyUs(createSite(from), createSite(to));
        if (latencyUs < lightLatencyUs) {
            errors.add("switches " + from.id() + " and " + to.id() + ": their links take " + latencyUs
                    + " us, but light takes " + lightLatencyUs
                    + " us between their coordinates; check whether latitude and longitude are swapped");
        }
    }

    private Switch getBorderSwitch(DomainEntry domain, String linkId) {
        Link link = network.getLink(linkId);
        return network.getSwitch(network.getSwitch(link.a()).domain().equals(domain.getId()) ? link.a() : link.b());
    }

    private static Site createSite(Switch element) {
        Location location = Objects.requireNonNull(element.location());
        return Site.newBuilder()
                .setLatitude(location.latitude())
                .setLongitude(location.longitude())
                .build();
    }
}
