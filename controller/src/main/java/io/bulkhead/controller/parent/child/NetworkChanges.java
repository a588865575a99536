package io.bulkhead.controller.parent.child;

import io.bulkhead.routing.BoundaryTopology;
import java.util.function.IntPredicate;

/** Numbers the changes after which a refused flow may fit. An element is a domain, by its number, or a boundary link. */
public final class NetworkChanges {
    private final BoundaryTopology topology;

    /** Counts the changes. The fields below have its value at the latest change of their kind. */
    private long version;

    private long policyVersion;

    /** Of the policy, or of any element. */
    private long topologyVersion;

    private final long[] elementVersions;

    NetworkChanges(BoundaryTopology topology) {
        this.topology = topology;
        elementVersions = new long[getLinkElement(topology.getLinkCount())];
    }

    public int getLinkElement(int link) {
        return topology.getDomainCount() + link;
    }

    public int getElementCount() {
        return elementVersions.length;
    }

    public long getVersion() {
        return version;
    }

    public long getPolicyVersion() {
        return policyVersion;
    }

    public long getTopologyVersion() {
        return topologyVersion;
    }

    /** For a change of the drains or of the excluded domains, which no child can cause at will. */
    void onPolicyChanged() {
        topologyVersion = ++version;
        policyVersion = version;
    }

    void onCostsChanged(int domain) {
        topologyVersion = ++version;
        elementVersions[domain] = version;
    }

    void onLinkUsable(int link) {
        topologyVersion = ++version;
        elementVersions[getLinkElement(link)] = version;
    }

    /** Returns the first element that has changed since {@code seenVersion} and satisfies {@code filter}, or -1. */
    public int findChangedElement(long seenVersion, IntPredicate filter) {
        for (int element = 0; topologyVersion > seenVersion && element < elementVersions.length; element++) {
            if (elementVersions[element] > seenVersion && filter.test(element)) {
                return element;
            }
        }
        return -1;
    }
}
