package io.bulkhead.model.network;

/** Geographic coordinates in degrees. */
public record Location(double latitude, double longitude) {}
