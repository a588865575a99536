package io.bulkhead.controller.parent.contingency;

import com.google.common.collect.Iterables;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.Overcommitment;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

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
        Set<Long> legIds = new HashSet<>(overcommitment.getLegIdsList());
        BitSet routes = plan.entries.findRoutes(link -> parent.topology().getToDomain(link) == domain);
        for (int index = routes.nextSetBit(0); index >= 0; index = routes.nextSetBit(index + 1)) {
            Route route = plan.entries.routes.get(index);
            routes.set(
                    index,
                    IntStream.range(0, route.links.length)
                            .anyMatch(hop -> route.domains[hop + 1] == domain && legIds.contains(route.getLegId(hop))));
        }
        plan.freeCapacity(
                overcommitment.getExcessKbps(),
                slot -> plan.entries.hasNewRouteIn(slot, routes)
                        || (plan.entries.sourceDomains.getInt(slot) == domain
                                && plan.entries.getEntry(slot).newPaths.stream()
                                        .anyMatch(path -> legIds.contains(path.getFirstLegId()))));
    }
}
