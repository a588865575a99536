package io.bulkhead.routing;

/** Bandwidth that the {@link CapacityLedger} counts on a leg. */
public record Reservation(Leg leg, long bandwidthKbps) {}
