package io.bulkhead.lab.generate;

/**
 * The flows and operator changes of a generated workload.
 *
 * @param skew the fraction of all flows that end on one switch, in addition to the usual hubs
 * @param featureShare the fraction of all flows that {@link FeatureGenerator} changes
 */
public record TrafficOptions(int flowCount, int changesPerMinute, double skew, double featureShare) {
    public TrafficOptions(int flowCount, int changesPerMinute, double skew) {
        this(flowCount, changesPerMinute, skew, 0);
    }

    public TrafficOptions {
        if (flowCount < 1 || flowCount > 5_000_000) {
            throw new IllegalArgumentException("flows=" + flowCount + "; expected 1 to 5000000");
        }
        if (changesPerMinute < 0 || changesPerMinute > 1_000_000) {
            throw new IllegalArgumentException("changes-per-minute=" + changesPerMinute + "; expected 0 to 1000000");
        }
        if (!(featureShare >= 0 && featureShare <= 1)) {
            throw new IllegalArgumentException("feature-share=" + featureShare + "; expected 0 to 1");
        }
        if (!(skew >= 0 && skew <= 1)) {
            throw new IllegalArgumentException("skew=" + skew + "; expected 0 to 1");
        }
    }
}
