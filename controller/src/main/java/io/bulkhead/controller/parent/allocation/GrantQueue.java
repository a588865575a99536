package io.bulkhead.controller.parent.allocation;

import io.bulkhead.controller.parent.allocation.Demand.State;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.routing.Ranks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;

/**
 * The agreed demands. Each is granted unless more urgent, unresolved demands could fill one of its links, and after
 * one deadline in any case. It is revoked if a more urgent grant has taken a link.
 */
final class GrantQueue<T extends Demand> {
    /** Thousands may wait in a storm, so they are not tested in every step. */
    private static final long RETEST_INTERVAL_NS = 10 * Timing.MS;

    private final HoldLedger holds;
    private final UnresolvedDemand unresolved;
    private final long deadlineNs;
    private final Consumer<T> granter;
    private final Consumer<T> revoker;

    /** By rank. They may include demands that have ended or lost their holds. */
    private final List<List<T>> demands = new ArrayList<>();

    /** By rank: how many of the first demands have been tested before. */
    private final int[] waitingCounts = new int[Ranks.COUNT];

    // Of the rank that is being decided.
    private long moreUrgentKbps;
    private final long[] moreUrgentByDomainKbps;

    private long nextRetestNs = Long.MIN_VALUE;

    GrantQueue(
            HoldLedger holds, UnresolvedDemand unresolved, long deadlineNs, Consumer<T> granter, Consumer<T> revoker) {
        this.holds = holds;
        moreUrgentByDomainKbps = new long[unresolved.getDomainBandwidthsKbps(0).length];
        this.unresolved = unresolved;
        this.deadlineNs = deadlineNs;
        this.granter = granter;
        this.revoker = revoker;
        for (int rank = 0; rank < Ranks.COUNT; rank++) {
            demands.add(new ArrayList<>());
        }
    }

    void add(T demand, long nowNs) {
        demand.agreedNs = Math.min(demand.agreedNs, nowNs);
        demands.get(demand.rank).add(demand);
    }

    /** {@code outsideKbps} returns, for a rank, the more urgent demand that another allocator has. */
    void decideGrants(IntToLongFunction outsideKbps, long nowNs) {
        boolean isRetestDue = nowNs >= nextRetestNs;
        nextRetestNs = isRetestDue ? nowNs + RETEST_INTERVAL_NS : nextRetestNs;
        moreUrgentKbps = 0;
        Arrays.fill(moreUrgentByDomainKbps, 0);
        for (int rank = 0; rank < Ranks.COUNT; rank++) {
            List<T> agreed = demands.get(rank);
            int firstIndex = isRetestDue ? 0 : waitingCounts[rank];
            if (firstIndex < agreed.size()) {
                long marginKbps = outsideKbps.applyAsLong(rank);
                agreed.subList(firstIndex, agreed.size())
                        .removeIf(demand -> demand.state != State.AGREED || tryDecideGrant(demand, marginKbps, nowNs));
                waitingCounts[rank] = agreed.size();
            }
            addUnresolved(rank);
        }
    }

    private void addUnresolved(int rank) {
        if (unresolved.getBandwidthKbps(rank) > 0) {
            moreUrgentKbps += unresolved.getBandwidthKbps(rank);
            long[] byDomainKbps = unresolved.getDomainBandwidthsKbps(rank);
            Arrays.setAll(moreUrgentByDomainKbps, domain -> moreUrgentByDomainKbps[domain] + byDomainKbps[domain]);
        }
    }

    /**
     * Grants or revokes {@code demand}, or returns false if it must wait. The narrowest link of an end leg is usually near its
     * endpoint, where no flow is likely to go that is not in the domain already.
     */
    private boolean tryDecideGrant(T demand, long outsideKbps, long nowNs) {
        // A transit domain has one deadline in all, and needs a part of it for the hops.
        boolean isTransitContested =
                demand.transitFreeKbps < moreUrgentKbps + outsideKbps && nowNs - demand.agreedNs < deadlineNs * 3 / 4;
        demand.transitWaitEndNs = isTransitContested ? nowNs : demand.transitWaitEndNs;
        boolean isUncontested = !isTransitContested
                && demand.sourceFreeKbps >= moreUrgentByDomainKbps[demand.sourceDomain] + outsideKbps
                && demand.destinationFreeKbps >= moreUrgentByDomainKbps[demand.destinationDomain] + outsideKbps
                && holds.hasRoom(demand, demand.rank - 1, moreUrgentKbps + outsideKbps);
        if (!isUncontested && !holds.hasRoom(demand, -1, 0)) {
            revoker.accept(demand);
            return true;
        }
        boolean isGranted = isUncontested || nowNs - demand.agreedNs >= deadlineNs;
        if (isGranted) {
            granter.accept(demand);
        }
        return isGranted;
    }
}
