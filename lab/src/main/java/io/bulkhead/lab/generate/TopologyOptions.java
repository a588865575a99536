package io.bulkhead.lab.generate;

/**
 * The size of a generated topology.
 *
 * @param domainCount all domains, of which a fifth are carriers
 * @param areaCount the number of adjacent areas of equal size, each with its own control centers and long-haul SRLG
 * @param regionCount 0 for two tiers, or a multiple of {@code areaCount}
 */
public record TopologyOptions(int domainCount, int switchCount, int areaCount, int regionCount) {
    /** More would reach the far south, where the map's distortion makes latencies implausible. */
    private static final int MAX_AREA_COUNT = 25;

    static final int MIN_DOMAIN_SWITCH_COUNT = 4;

    public TopologyOptions {
        if (domainCount < 1 || domainCount > 1000) {
            throw new IllegalArgumentException("domains=" + domainCount + "; expected 1 to 1000");
        }
        int minSwitchCount = MIN_DOMAIN_SWITCH_COUNT * domainCount;
        if (switchCount < minSwitchCount || switchCount > 1_000_000) {
            throw new IllegalArgumentException("switches=" + switchCount + "; expected " + minSwitchCount
                    + " to 1000000 for " + domainCount + " domains");
        }
        if (areaCount < 1 || areaCount > MAX_AREA_COUNT || domainCount % areaCount != 0) {
            throw new IllegalArgumentException("areas=" + areaCount + "; expected a divisor of domains=" + domainCount
                    + " up to " + MAX_AREA_COUNT);
        }
        if (regionCount < 0 || regionCount > domainCount || regionCount % areaCount != 0) {
            throw new IllegalArgumentException("regions=" + regionCount + "; expected a multiple of areas=" + areaCount
                    + " up to domains=" + domainCount);
        }
    }

    public TopologyOptions(int domainCount, int switchCount) {
        this(domainCount, switchCount, 1, 0);
    }

    int getAreaDomainCount() {
        return domainCount / areaCount;
    }

    int getAreaSwitchCount(int area) {
        return (switchCount + area) / areaCount;
    }

    int getAreaCarrierCount() {
        return Math.round(getAreaDomainCount() / 5f);
    }
}
