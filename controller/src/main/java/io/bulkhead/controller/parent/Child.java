package io.bulkhead.controller.parent;

import io.bulkhead.model.DomainEntry;
import io.bulkhead.protocol.ChildAlarm;
import io.bulkhead.protocol.MemberStatus;
import io.bulkhead.protocol.TrustState;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One domain or region below this parent, across its sessions. */
final class Child {
    final int number;
    final String id;
    final boolean isRegion;

    /** The flows that enter the network in this domain and are not deleted yet. */
    final Set<Flow> ingressFlows = new ObjectLinkedOpenHashSet<>();

    /** A Hello costs time in proportion to the child's flows, so a child cannot reconnect at will. */
    final TokenBucket welcomeLimit;

    /** After a restore from a backup, an honest child has some flows whose keys were issued again. */
    final TokenBucket foreignStatusLimit;

    @Nullable
    Session session;

    long sessionLostNs;
    long lastFlowStatusNs;
    List<ChildAlarm> alarms = List.of();

    /** What a region says of the domains in it, unchecked. */
    List<MemberStatus> members = List.of();

    Child(DomainEntry entry, long nowNs) {
        number = entry.getNumber();
        id = entry.getId();
        isRegion = entry.getMemberDomainsCount() > 0;
        sessionLostNs = nowNs;
        lastFlowStatusNs = nowNs;
        foreignStatusLimit = new TokenBucket(500, 1_000 * Timing.MS, nowNs);
        welcomeLimit = new TokenBucket(8, 500 * Timing.MS, nowNs);
    }

    /** Returns whether the child, or by its word a domain in it, cannot report a cut. */
    boolean hasUnreachableDomain() {
        return session == null
                || members.stream().anyMatch(member -> member.getStatus().getState() == TrustState.UNREACHABLE);
    }

    /** Returns whether the child is absent, but not yet for longer than an election takes. */
    boolean isFailingOver(long nowNs) {
        return session == null && nowNs - sessionLostNs < Timing.FAILOVER_GRACE_NS;
    }
}
