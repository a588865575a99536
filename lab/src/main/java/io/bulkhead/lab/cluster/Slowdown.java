package io.bulkhead.lab.cluster;

import io.bulkhead.deployment.Service;
import io.bulkhead.softswitch.core.SwitchLimits;

/**
 * The delays of a real deployment that a lab on one machine imitates.
 *
 * @param tierRoundTripUs added between a domain's replicas and the parent's
 * @param replicaRoundTripUs added between the replicas of each group
 * @param switchRoundTripUs added between the switches and their controllers
 * @param counterAgeMs the interval at which each switch refreshes the counters that it reports; 0 for live counters
 * @param switchChangesPerSecond the rate at which each switch applies flow, group and meter changes
 */
public record Slowdown(
        int tierRoundTripUs,
        int replicaRoundTripUs,
        int switchRoundTripUs,
        int counterAgeMs,
        int switchChangesPerSecond) {
    public static final Slowdown NONE = new Slowdown(0, 0, 0, 0, SwitchLimits.UNLIMITED);

    int getOneWayDelayUs(Service service) {
        return switch (service) {
            case CHILDREN -> tierRoundTripUs / 2;
            case RAFT -> replicaRoundTripUs / 2;
            case OPENFLOW -> switchRoundTripUs / 2;
            default -> 0;
        };
    }

    SwitchLimits createSwitchLimits() {
        return new SwitchLimits(SwitchLimits.UNLIMITED, SwitchLimits.UNLIMITED, switchChangesPerSecond, counterAgeMs);
    }
}
