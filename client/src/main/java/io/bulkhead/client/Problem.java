package io.bulkhead.client;

import org.jspecify.annotations.Nullable;

/** An RFC 9457 problem. {@code field} and {@code value} name the rejected input, and {@code detail} repeats them. */
public record Problem(
        int status,
        String title,
        String detail,
        @Nullable String field,
        @Nullable String value) {}
