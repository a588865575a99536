package io.bulkhead.client;

/**
 * The state of the whole system in numbers.
 *
 * @param sequence the ID of the latest event
 * @param activeUpdateCount the flows that are queued or in an update
 */
public record Status(
        long term,
        long sequence,
        FlowCounts flows,
        HealthCounts flowHealth,
        DomainCounts domains,
        LinkCounts boundaryLinks,
        int activeUpdateCount,
        int routeCount,
        int alarmCount) {

    public record FlowCounts(int pending, int installed, int refused) {}

    public record HealthCounts(int ok, int degraded, int down, int unknown) {}

    public record DomainCounts(int healthy, int suspect, int quarantined, int unreachable) {}

    public record LinkCounts(int up, int down, int unconfirmed) {}
}
