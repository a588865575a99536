package io.bulkhead.lab.generate;

import io.bulkhead.model.network.Location;

/** Distances on the earth, and the latency of fiber. */
final class Geography {
    private static final double EARTH_RADIUS_KM = 6371;
    private static final double KM_PER_DEGREE = EARTH_RADIUS_KM * Math.PI / 180;
    private static final Location ORIGIN = new Location(45, 5);

    /** Light takes 5 microseconds per kilometer of fiber, and fiber is a fifth longer than the straight line. */
    private static final double LATENCY_US_PER_KM = 6;

    private static final int SWITCHING_LATENCY_US = 10;

    private Geography() {}

    /** Returns the location at the given offsets from the south-west corner of the generated area. */
    static Location locate(double eastKm, double northKm) {
        double latitude = ORIGIN.latitude() + northKm / KM_PER_DEGREE;
        double longitude = ORIGIN.longitude() + eastKm / (KM_PER_DEGREE * StrictMath.cos(Math.toRadians(latitude)));
        return new Location(Math.round(latitude * 1e4) / 1e4, Math.round(longitude * 1e4) / 1e4);
    }

    /** Uses the haversine formula. */
    static double getDistanceKm(Location a, Location b) {
        double north = StrictMath.sin(Math.toRadians(b.latitude() - a.latitude()) / 2);
        double east = StrictMath.sin(Math.toRadians(b.longitude() - a.longitude()) / 2);
        double scale = StrictMath.cos(Math.toRadians(a.latitude())) * StrictMath.cos(Math.toRadians(b.latitude()));
        return 2 * EARTH_RADIUS_KM * StrictMath.asin(Math.min(1, Math.sqrt(north * north + scale * east * east)));
    }

    static int getLatencyUs(double distanceKm) {
        return SWITCHING_LATENCY_US + (int) Math.round(LATENCY_US_PER_KM * distanceKm);
    }
}
