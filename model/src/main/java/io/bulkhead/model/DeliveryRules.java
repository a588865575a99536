package io.bulkhead.model;

import org.jspecify.annotations.Nullable;

/**
 * Finds the requests that would lose some packets within their rate. Such a flow harms no other, so one that is already stored
 * keeps its paths, and only shows as refused.
 */
public final class DeliveryRules {
    /** The Ethernet header and a VLAN tag, which a meter counts. */
    private static final int FRAME_OVERHEAD_BYTES = 18;

    private DeliveryRules() {}

    public static @Nullable InvalidFieldException findError(FlowSpec spec, int hostMtu) {
        InvalidFieldException error = findProtectionError(spec);
        return error != null ? error : findRateError(spec, hostMtu);
    }

    public static @Nullable InvalidFieldException findProtectionError(FlowSpec spec) {
        if (FlowSpecs.isDuplicated(spec) && !spec.hasEthernet() && (spec.getPort() == 0 || spec.getAllowFragments())) {
            // The second copy of a last fragment opens a reassembly queue, and Linux drops all fragments once it has
            // too many.
            return new InvalidFieldException(
                    "protection",
                    "one_plus_one",
                    "requires ethernet, or a port without allow_fragments, since a host that gets each fragment twice loses datagrams");
        }
        return null;
    }

    public static @Nullable InvalidFieldException findRateError(FlowSpec spec, int hostMtu) {
        long frameBits = (long) (hostMtu + FRAME_OVERHEAD_BYTES) * Byte.SIZE;
        if (frameBits <= QueueModel.MIN_BURST_KBIT * 1_000 || computeBurstBits(spec.getBandwidthKbps()) >= frameBits) {
            return null;
        }
        int minKbps = spec.getBandwidthKbps();
        while (computeBurstBits(minKbps) < frameBits) {
            minKbps++;
        }
        return new InvalidFieldException(
                "bandwidth_kbps",
                Integer.toString(spec.getBandwidthKbps()),
                "must be at least " + minKbps + " with host_mtu=" + hostMtu
                        + ", or the meter passes no packet of that size");
    }

    private static long computeBurstBits(int bandwidthKbps) {
        return QueueModel.getFlowLimit(bandwidthKbps).burstKbit() * 1_000;
    }
}
