package io.bulkhead.lab.cluster;

import io.bulkhead.deployment.Service;
import io.bulkhead.softswitch.core.SwitchLimits;

/**
 * The delays of a real deployment that a lab on one machine imitates.
 *
 * @param tierRoundTripUs added between a domain's replicas and the parent's
 * @param replicaRoundTripUs added between the replicas of each group
 * @param switchChangesPerSecond the rate at which each switch applies flow, group and meter changes
 */
public record Slowdown(int tierRoundTripUs, int replicaRoundTripUs, int switchChangesPerSecond) {
    public static final Slowdown NONE = new Slowdown(0, 0, SwitchLimits.UNLIMITED);

    int getOneWayDelayUs(Service service) {
        return switch (service) {
            case CHILDREN -> tierRoundTripUs / 2;
            case RAFT -> replicaRoundTripUs / 2;
            default -> 0;
        };
    }

    SwitchLimits createSwitchLimits() {
        return new SwitchLimits(SwitchLimits.UNLIMITED, SwitchLimits.UNLIMITED, switchChangesPerSecond);
    }
}
