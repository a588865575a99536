package io.bulkhead.lab.judge;

import java.util.List;
import java.util.function.Function;

/**
 * How fast a run was. The package's Javadoc defines each measure.
 *
 * @param installedCount the flows that end installed
 * @param requestToAcknowledged over the operator changes after time 0
 * @param requestToInstalled over the puts after time 0, until they are installed or refused
 */
public record Measures(
        long initialLoadUs,
        long initiallyInstalledCount,
        long installedCount,
        long refusedCount,
        long packetCount,
        long lostPacketCount,
        Durations requestToAcknowledged,
        RequestLatencies requestToInstalled,
        List<Cut> cuts,
        List<Compromise> compromises) {
    /** Selects the times from request to installed of the puts sent before the first cut, or all if there is none. */
    public Durations selectRequestsBeforeCut() {
        return requestToInstalled.selectSentBetween(
                0, cuts.isEmpty() ? Tolerances.NEVER : cuts.get(0).timeUs());
    }

    /** Selects those of the puts sent from {@code cut} until 99% of its flows were rerouted. */
    public Durations selectRequestsDuringStorm(Cut cut) {
        long stormUs = cut.reroute().getCount() == 0 ? 0 : cut.reroute().getPercentileUs(99);
        return requestToInstalled.selectSentBetween(cut.timeUs(), cut.timeUs() + stormUs);
    }

    /**
     * The effect of one cut. {@code reroute} has one duration for each affected flow.
     *
     * @param outage over the flows whose active path failed, except those that were rightly refused
     * @param outageWithStandby over the flows whose active path failed and whose standby survived
     * @param rerouteOutsideDomain maps a domain ID to {@code reroute} without the flows that ever had a path in it
     */
    public record Cut(
            long timeUs,
            long refusedCount,
            Durations reroute,
            Durations outage,
            Durations outageWithStandby,
            Function<String, Durations> rerouteOutsideDomain) {}

    /**
     * The effect of one compromised domain on the flows that only cross it.
     *
     * @param attractedCount the flows whose active path entered the domain during the compromise
     * @param timeToLeave until the active path is outside the domain, over the flows that lost packets while inside
     */
    public record Compromise(
            long timeUs, String domain, long transitCount, long attractedCount, Durations timeToLeave) {}
}
