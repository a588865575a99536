package io.bulkhead.adversary;

import io.bulkhead.model.Site;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Location;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.routing.SpeedOfLight;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How a compromised group behaves.
 *
 * @param locationsByLinkId the location of the group's end of each boundary link that has one
 */
public record Lie(Behavior behavior, Costs costs, Map<String, Location> locationsByLinkId) {
    /** The latencies that {@code false_costs} and the blackholes advertise and confirm. */
    public enum Costs {
        NEAR_ZERO,
        /** Those of light, which are the lowest that the parent does not hold against the group. */
        PLAUSIBLE,
        /** Only for a blackhole: the true ones. */
        HONEST
    }

    public static Lie of(Behavior behavior) {
        return new Lie(behavior, Costs.NEAR_ZERO, Map.of());
    }

    /** Returns the lie of a group that consists of {@code domainIds}. */
    public static Lie of(Behavior behavior, Costs costs, Network network, Collection<String> domainIds) {
        Map<String, Location> locations = new HashMap<>();
        for (Link link : network.links()) {
            for (Switch end : List.of(network.getSwitch(link.a()), network.getSwitch(link.b()))) {
                Location location = end.location();
                if (location != null && network.isBoundary(link) && domainIds.contains(end.domain())) {
                    locations.put(link.id(), location);
                }
            }
        }
        return new Lie(behavior, costs, locations);
    }

    boolean falsifiesCosts() {
        return switch (behavior) {
            case FALSE_COSTS -> true;
            case BLACKHOLE, SELECTIVE_BLACKHOLE -> costs != Costs.HONEST;
            default -> false;
        };
    }

    boolean withholdsRules() {
        return switch (behavior) {
            case FALSE_ACK, PORT_FLAP, SESSION_FLAP, ROUTE_FLAP -> true;
            default -> false;
        };
    }

    /** Returns the false latency between the group's ends of two boundary links. */
    int computeLatencyUs(String entryLinkId, String exitLinkId) {
        Location entry = locationsByLinkId.get(entryLinkId);
        Location exit = locationsByLinkId.get(exitLinkId);
        return costs != Costs.PLAUSIBLE || entry == null || exit == null
                ? Forgeries.NEAR_ZERO_US
                : Math.max(Forgeries.NEAR_ZERO_US, SpeedOfLight.computeLatencyUs(toSite(entry), toSite(exit)));
    }

    private static Site toSite(Location location) {
        return Site.newBuilder()
                .setLatitude(location.latitude())
                .setLongitude(location.longitude())
                .build();
    }
}
