package io.bulkhead.model.network;

import org.jspecify.annotations.Nullable;

/**
 * A set of switches under one controller group.
 *
 * @param kind {@code substation} or {@code carrier}
 */
public record Domain(
        String id, @Nullable String region, @Nullable String kind) {}
