package io.bulkhead.controller.parent.child;

import io.bulkhead.routing.BoundaryTopology;
import java.util.function.IntPredicate;

/** Numbers the changes after which a refused flow may fit. An element is a domain, by its number, or a boundary link. */
public final class NetworkChanges {
    private final BoundaryTopology topology;

    /** Counts the changes. The arrays have its value at the latest change of their kind. */
    private long version;

    private final long[] elementVersions;

    /** By domain: the end of its drain or exclusion. */
    private final long[] admissionVersions;

    NetworkChanges(BoundaryTopology topology) {
        this.topology = topology;
        elementVersions = new long[getLinkElement(topology.getLinkCount())];
        admissionVersions = new long[topology.getDomainCount()];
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

    public long getTopologyVersion() {
        return version;
    }

    /** New paths may cross {@code domain} again, or a domain in it. */
    void onDomainAdmitted(int domain) {
        onCostsChanged(domain);
        admissionVersions[domain] = version;
    }

    public boolean isAdmittedSince(int domain, long seenVersion) {
        return admissionVersions[domain] > seenVersion;
    }

    void onCostsChanged(int domain) {
        elementVersions[domain] = ++version;
    }

    void onLinkUsable(int link) {
        elementVersions[getLinkElement(link)] = ++version;
    }

    /** Returns the first element that has changed since {@code seenVersion} and satisfies {@code filter}, or -1. */
    public int findChangedElement(long seenVersion, IntPredicate filter) {
        for (int element = 0; version > seenVersion && element < elementVersions.length; element++) {
            if (elementVersions[element] > seenVersion && filter.test(element)) {
                return element;
            }
        }
        return -1;
    }
}
