package io.bulkhead.node;

import io.bulkhead.model.ParentInventory;
import io.bulkhead.transport.PeerLimits;

/** What a group accepts from each child. A region speaks for all its domains, so it gets the allowance of as many. */
final class ChildLimits {
    /** Sizes grow less than rates do, because a decoded message must stay far below the heap. */
    private static final int MAX_SIZE_FACTOR = 4;

    private ChildLimits() {}

    static PeerLimits compute(ParentInventory inventory) {
        int domainCount = inventory.getDomainsList().stream()
                .mapToInt(child -> Math.max(1, child.getMemberDomainsCount()))
                .max()
                .orElse(1);
        int sizeFactor = Math.min(domainCount, MAX_SIZE_FACTOR);
        PeerLimits domain = PeerLimits.CHILD;
        return new PeerLimits(
                domain.maxMessageBytes() * sizeFactor,
                domain.bytesPerSecond() * domainCount,
                domain.burstBytes() * sizeFactor,
                domain.messagesPerSecond() * domainCount,
                domain.burstMessages() * domainCount);
    }
}
