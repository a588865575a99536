package io.bulkhead.controller.parent.child;

import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.routing.Shortage;

/** Numbers the changes after which a refused flow may fit. */
public final class NetworkChanges {
    /** Counts the changes. The fields below have its value at the latest change of their kind. */
    private long version;

    private long topologyVersion;
    private final long[] endDomainVersions;

    /** By domain and {@link Shortage#getBandwidthClass}. */
    private final long[][] capacityVersions;

    NetworkChanges(int domainCount) {
        endDomainVersions = new long[domainCount];
        capacityVersions = new long[domainCount][Integer.SIZE];
    }

    public long getVersion() {
        return version;
    }

    void onTopologyChanged() {
        topologyVersion = ++version;
    }

    /** For a change in a domain that gets no new transit, which can help only the flows that begin or end in it. */
    void onEndDomainChanged(int domain) {
        endDomainVersions[domain] = ++version;
    }

    public void onBandwidthsUnblocked(int domain, int bandwidthClasses) {
        for (int classes = bandwidthClasses; classes != 0; classes &= classes - 1) {
            capacityVersions[domain][Integer.numberOfTrailingZeros(classes)] = ++version;
        }
    }

    public boolean hasTopologyChanged(Flow flow, long seenVersion) {
        return topologyVersion > seenVersion
                || endDomainVersions[flow.source.getDomain()] > seenVersion
                || endDomainVersions[flow.destination.getDomain()] > seenVersion;
    }

    public boolean isUnblocked(int domain, int bandwidthClass, long seenVersion) {
        return capacityVersions[domain][bandwidthClass] > seenVersion;
    }
}
