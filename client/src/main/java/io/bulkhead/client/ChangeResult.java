package io.bulkhead.client;

import org.jspecify.annotations.Nullable;

/** The result of one request of a batch: a durable {@code revision}, or the {@code problem} that prevented it. */
public record ChangeResult(
        String id, long revision, @Nullable Problem problem) {}
