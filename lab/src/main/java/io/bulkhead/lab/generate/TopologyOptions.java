package io.bulkhead.lab.generate;

/**
 * The size of a generated topology.
 *
 * @param domainCount all domains, of which a fifth are carriers
 */
public record TopologyOptions(int domainCount, int switchCount) {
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
    }

    int getCarrierCount() {
        return Math.round(domainCount / 5f);
    }
}
