package io.bulkhead.routing;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;

/** The wording of refusals, which is the same in every tier. */
public final class Refusals {
    private Refusals() {}

    /** Explains why a flow has no path at all, given its least latency when capacity is ignored. */
    public static Refusal explainNoSinglePath(FlowSpec spec, int leastLatencyUs) {
        if (leastLatencyUs >= Latency.UNREACHABLE) {
            return createRefusal(
                    RefusalReason.NO_PATH,
                    "no usable path from " + spec.getSource() + " to " + spec.getDestination()
                            + (spec.getExcludeDomainsCount() == 0 ? "" : " avoids exclude_domains"));
        }
        if (leastLatencyUs > Latency.clampBound(spec.getMaxLatencyUs())) {
            return createRefusal(RefusalReason.LATENCY_BOUND, describeLatency(spec, leastLatencyUs));
        }
        return createRefusal(
                RefusalReason.NO_CAPACITY,
                "no path within " + formatBound(spec) + " has " + formatBandwidth(spec) + " of free capacity");
    }

    public static Refusal explainNoDiversePath(FlowSpec spec, int leastLatencyUs, boolean capacityLimited) {
        return createRefusal(
                RefusalReason.NO_DIVERSE_PATH,
                "no two paths with " + DiversityRules.formatDiversity(spec) + " diversity"
                        + (capacityLimited ? " and " + formatBandwidth(spec) + " of free capacity" : "")
                        + " are within the bound; " + describeLatency(spec, leastLatencyUs));
    }

    public static Refusal explainGroup(FlowSpec spec, boolean needsPair, boolean capacityLimited) {
        return createRefusal(
                RefusalReason.NO_DIVERSE_PATH,
                (needsPair ? "no pair of paths with " + DiversityRules.formatDiversity(spec) + " diversity" : "no path")
                        + " within " + formatBound(spec)
                        + (capacityLimited ? " has " + formatBandwidth(spec) + " of free capacity and" : "")
                        + " is disjoint from the other members of diversity_group " + spec.getDiversityGroup());
    }

    public static Refusal createRefusal(RefusalReason reason, String detail) {
        return Refusal.newBuilder().setReason(reason).setDetail(detail).build();
    }

    private static String describeLatency(FlowSpec spec, int leastLatencyUs) {
        return "least latency is " + Latency.formatMillis(leastLatencyUs) + ", bound is " + formatBound(spec);
    }

    private static String formatBound(FlowSpec spec) {
        return Latency.formatMillis(spec.getMaxLatencyUs());
    }

    private static String formatBandwidth(FlowSpec spec) {
        return Integer.toUnsignedString(spec.getBandwidthKbps()) + " kbit/s";
    }
}
