package io.bulkhead.lab.behavior;

import io.bulkhead.lab.workload.Action.Behavior;

/** How a compromised domain behaves. With {@code hasHonestCosts}, a blackhole advertises and confirms its true costs. */
public record Lie(Behavior behavior, boolean hasHonestCosts) {
    boolean falsifiesCosts() {
        return switch (behavior) {
            case FALSE_COSTS -> true;
            case BLACKHOLE, SELECTIVE_BLACKHOLE -> !hasHonestCosts;
            default -> false;
        };
    }
}
