package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.DelayQueue;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.Hop;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/**
 * Hops that no flow uses any more. Their capacity is free at once, but their entries stay for a while at the least rate,
 * for packets that a stalled switch has delayed beyond the drain time.
 */
public final class LingeringHops {
    private static final long LINGER_NS = 1_000 * Timing.MS;

    /** Keeps a child that claims to have every label from using up the label space. */
    private static final int MAX_HOP_COUNT = 200_000;

    private record Removal(int domain, Hop hop) {}

    private final Children children;
    private final DelayQueue<Removal> removals = new DelayQueue<>(LINGER_NS);
    private final Int2IntOpenHashMap countsByLabel = new Int2IntOpenHashMap();

    public LingeringHops(Children children) {
        this.children = children;
    }

    public boolean hasLabel(int label) {
        return countsByLabel.containsKey(label);
    }

    /** Adds a hop that exists only on a child's word. The limit on these never shortens another hop's delay. */
    public void addUnknown(int domain, Session session, Hop hop, long nowNs) {
        if (removals.getSize() >= MAX_HOP_COUNT) {
            session.getOutbox().addHops(hop.toBuilder().setRateKbps(0));
        } else {
            add(domain, session, hop, nowNs);
        }
    }

    public void add(int domain, Session session, Hop hop, long nowNs) {
        session.getOutbox().addHops(hop.toBuilder().setRateKbps(1));
        removals.add(new Removal(domain, hop), nowNs);
        countsByLabel.addTo(hop.getRouteLabel(), 1);
    }

    public void removeDue(long nowNs) {
        removals.drainDue(nowNs, removal -> {
            Session session = children.findSession(removal.domain());
            if (session != null) {
                session.getOutbox().addHops(removal.hop().toBuilder().setRateKbps(0));
            }
            if (countsByLabel.addTo(removal.hop().getRouteLabel(), -1) == 1) {
                countsByLabel.remove(removal.hop().getRouteLabel());
            }
        });
    }
}
