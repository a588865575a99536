package io.bulkhead.controller.parent.contingency;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.Overcommitment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Objects;
import java.util.function.LongPredicate;

/** Has the entries planned again that real changes of capacity or trust have overtaken. */
final class PlanAuditor {
    /** Capacity that is freed tells no plan, so its refusals take turns. */
    private static final long REFUSAL_INTERVAL_NS = 25 * Timing.MS;

    private static final long MIN_REFUSAL_AGE_NS = 10_000 * Timing.MS;

    private final ParentContext parent;
    private int turn;
    private long refreshedNs;

    PlanAuditor(ParentContext parent) {
        this.parent = parent;
        refreshedNs = parent.getTimeNs();
    }

    /** Audits the oldest plan, which is usually the largest, and one other. */
    void auditPlans(Collection<PlanBuilder> builders, long nowNs) {
        int refusalCount = (int) Math.min(4, (nowNs - refreshedNs) / REFUSAL_INTERVAL_NS);
        refreshedNs = nowNs;
        for (int index : builders.isEmpty() ? new int[0] : new int[] {0, turn++ % builders.size()}) {
            PlanBuilder builder = Objects.requireNonNull(Iterables.get(builders, index));
            if (builder.countUnstartedEntries() == 0 && !builder.plan.hasStaleEntries()) {
                builder.plan.invalidateRouteIndexes(builder.plan.findAvoidedRoutes());
                freeOvercommittedLinks(builder.plan);
                builder.plan.invalidateOldRefusals(refusalCount, nowNs - MIN_REFUSAL_AGE_NS);
            }
        }
        turn &= Integer.MAX_VALUE;
    }

    private static void freeOvercommittedLinks(Plan plan) {
        plan.overlay.ledger.followBase();
        long[] residualsKbps = plan.overlay.ledger.getResidualsKbps();
        for (int link = 0; link < residualsKbps.length; link++) {
            if (residualsKbps[link] < 0) {
                int fullLink = link;
                BitSet routes = plan.entries.findRoutes(candidate -> candidate == fullLink);
                plan.freeCapacity(-residualsKbps[link], slot -> plan.entries.hasNewRouteIn(slot, routes));
            }
        }
    }

    /** The domain's word affects only entries whose new paths cross it. */
    void freeOvercommittedLegs(Plan plan, int domain, Overcommitment overcommitment) {
        long[] legIds = Longs.toArray(overcommitment.getLegIdsList());
        Arrays.sort(legIds);
        LongPredicate isNamed = legId -> legId != 0 && Arrays.binarySearch(legIds, legId) >= 0;
        EntryTable entries = plan.entries;
        BitSet routes = entries.findRoutesByOffset(
                offset -> parent.topology().getToDomain(entries.links.getInt(offset)) == domain
                        && isNamed.test(entries.legIds.getLong(offset)));
        plan.freeCapacity(
                overcommitment.getExcessKbps(),
                slot -> entries.hasNewRouteIn(slot, routes)
                        || (entries.sourceDomains.getInt(slot) == domain && entries.hasNewFirstLeg(slot, isNamed)));
    }
}
