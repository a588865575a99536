package io.bulkhead.simulator;

import io.bulkhead.simulator.cluster.ParentMode;

/** With a seed, these determine a run. */
public record RunOptions(Profile profile, ParentMode mode, int tierCount) {}
