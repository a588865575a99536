package io.bulkhead.controller.parent.child;

import io.bulkhead.allocation.OutsideCosts;
import io.bulkhead.allocation.TopologyView;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.CostAdvertisement;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Tells each region below this parent what a path through its siblings costs. */
public final class OutsideCostSender {
    /** Costs from before a cut serve almost as well as present ones. See journal/regions.md. */
    private static final long MIN_INTERVAL_NS = 2_000 * Timing.MS;

    private record Sent(Session session, TopologyView view, long atNs) {}

    private final ParentContext parent;

    /** By child number. */
    private final @Nullable Sent[] lastSent;

    public OutsideCostSender(ParentContext parent) {
        this.parent = parent;
        lastSent = new Sent[parent.topology().getDomainCount()];
    }

    public void sendChanges(long nowNs) {
        for (Child child : parent.children().getAll()) {
            Session session = child.getSession();
            Sent sent = lastSent[child.number];
            if (child.isRegion
                    && session != null
                    && (sent == null || sent.session() != session || isOutdated(sent, nowNs))) {
                sendCosts(child, session);
                lastSent[child.number] = new Sent(session, parent.network().getView(), nowNs);
            }
        }
    }

    private boolean isOutdated(Sent sent, long nowNs) {
        return nowNs - sent.atNs() >= MIN_INTERVAL_NS
                && !sent.view().equals(parent.network().getView());
    }

    private void sendCosts(Child region, Session session) {
        TopologyView view = parent.network().getView();
        BitSet avoidedDomains = (BitSet) parent.trust().getLastResorts().clone();
        avoidedDomains.or(parent.network().addDrainedDomains(parent.trust().getExcludedDomains()));
        CostAdvertisement.Builder costs = CostAdvertisement.newBuilder();
        parent.environment()
                .runOnWorker(
                        () -> costs.mergeFrom(OutsideCosts.compute(view, region.number, avoidedDomains)),
                        () -> session.getOutbox().setOutsideCosts(costs));
    }
}
