package io.bulkhead.simulator;

import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A ring of 2 to 5 domains with chords, each a ring of 1 to 4 switches. Capacity is scarce, so that flows compete. */
final class RandomNetwork {
    static final int MAX_LINK_LATENCY_US = 2_000;

    private static final List<Long> CAPACITIES_KBPS = List.of(4_000L, 8_000L, 12_000L, 40_000L);
    private static final List<String> SRLGS = List.of("conduit-1", "conduit-2", "conduit-3");
    private static final double SRLG_PROBABILITY = 0.25;

    private final Scheduler scheduler;
    private final NetworkBuilder builder = new NetworkBuilder();

    private final int capacityFactor;

    private RandomNetwork(Scheduler scheduler, int capacityFactor) {
        this.capacityFactor = capacityFactor;
        this.scheduler = scheduler;
    }

    /** Each tier above the second adds two domains. */
    static Network generate(Scheduler scheduler, int tierCount, int capacityFactor) {
        return new RandomNetwork(scheduler, capacityFactor)
                .build(scheduler.getRandom().nextInt(2, 6) + 2 * (tierCount - 2));
    }

    /** Returns the region of each domain and region. Most have their predecessor's, so some regions are disconnected. */
    static Map<String, String> drawRegions(Scheduler scheduler, Network network, int tierCount) {
        Map<String, String> regionIds = new TreeMap<>();
        List<String> childIds = network.domains().stream().map(Domain::id).toList();
        for (int depth = tierCount - 2; depth > 0; depth--) {
            List<String> tierIds = new ArrayList<>();
            for (int index = 0; index < childIds.size(); index++) {
                if (tierIds.isEmpty() || scheduler.drawChance(0.4)) {
                    tierIds.add("region-" + depth + "-" + tierIds.size());
                }
                regionIds.put(
                        childIds.get(index),
                        scheduler.drawChance(0.85) ? tierIds.get(tierIds.size() - 1) : scheduler.drawElement(tierIds));
            }
            childIds = tierIds.stream().filter(regionIds::containsValue).toList();
        }
        return regionIds;
    }

    private Network build(int domainCount) {
        List<List<Switch>> domains = new ArrayList<>();
        for (int index = 0; index < domainCount; index++) {
            domains.add(addDomain(String.valueOf((char) ('a' + index))));
        }
        for (int index = 0; index < domainCount; index++) {
            addLink(
                    scheduler.drawElement(domains.get(index)),
                    scheduler.drawElement(domains.get((index + 1) % domainCount)));
        }
        for (int count = scheduler.getRandom().nextInt(1, domainCount + 2); count > 0; count--) {
            addLink(
                    scheduler.drawElement(scheduler.drawElement(domains)),
                    scheduler.drawElement(scheduler.drawElement(domains)));
        }
        return builder.build();
    }

    private List<Switch> addDomain(String id) {
        List<Switch> switches = builder.addDomain(id, scheduler.getRandom().nextInt(1, 5));
        for (int index = 0; index < switches.size(); index++) {
            addLink(switches.get(index), switches.get((index + 1) % switches.size()));
        }
        return switches;
    }

    private void addLink(Switch a, Switch b) {
        if (!a.equals(b)) {
            builder.addLink(
                    a,
                    b,
                    scheduler.getRandom().nextInt(50, MAX_LINK_LATENCY_US),
                    capacityFactor * scheduler.drawElement(CAPACITIES_KBPS),
                    scheduler.drawChance(SRLG_PROBABILITY) ? List.of(scheduler.drawElement(SRLGS)) : List.of());
        }
    }
}
