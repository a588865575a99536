package io.bulkhead.model;

import org.jspecify.annotations.Nullable;

/** What a token bucket admits: {@code burstKbit} at once, and {@code rateKbps} on average. */
public record MeterLimit(long rateKbps, long burstKbit) {
    public static final MeterLimit ZERO = new MeterLimit(0, 0);

    public MeterLimit add(MeterLimit other) {
        return new MeterLimit(rateKbps + other.rateKbps, burstKbit + other.burstKbit);
    }

    public MeterLimit subtract(MeterLimit other) {
        return new MeterLimit(rateKbps - other.rateKbps, burstKbit - other.burstKbit);
    }

    /** A record's own method calls method handles, which are slow without the optimizing compiler. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof MeterLimit limit && rateKbps == limit.rateKbps && burstKbit == limit.burstKbit;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(31 * rateKbps + burstKbit);
    }
}
