package io.bulkhead.model;

/** What a token bucket admits: {@code burstKbit} at once, and {@code rateKbps} on average. */
public record MeterLimit(long rateKbps, long burstKbit) {
    public static final MeterLimit ZERO = new MeterLimit(0, 0);

    public MeterLimit add(MeterLimit other) {
        return new MeterLimit(rateKbps + other.rateKbps, burstKbit + other.burstKbit);
    }

    public MeterLimit subtract(MeterLimit other) {
        return new MeterLimit(rateKbps - other.rateKbps, burstKbit - other.burstKbit);
    }
}
