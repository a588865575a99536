package io.bulkhead.routing;

import io.bulkhead.model.Site;

/** The physical lower bound on the latency between two sites. */
public final class SpeedOfLight {
    private static final double EARTH_RADIUS_KM = 6371;

    /** In a vacuum. Fiber is a third slower, which leaves a margin for imprecise coordinates. */
    private static final double KM_PER_US = 0.299792458;

    private SpeedOfLight() {}

    public static int computeLatencyUs(Site from, Site to) {
        double fromLatitude = Math.toRadians(from.getLatitude());
        double toLatitude = Math.toRadians(to.getLatitude());
        double haversine = computeHaversine(toLatitude - fromLatitude)
                + StrictMath.cos(fromLatitude)
                        * StrictMath.cos(toLatitude)
                        * computeHaversine(Math.toRadians(to.getLongitude() - from.getLongitude()));
        return (int) (2 * EARTH_RADIUS_KM * StrictMath.asin(Math.sqrt(Math.min(1, haversine))) / KM_PER_US);
    }

    private static double computeHaversine(double angle) {
        return (1 - StrictMath.cos(angle)) / 2;
    }
}
