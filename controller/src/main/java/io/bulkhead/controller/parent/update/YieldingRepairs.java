package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.DisplacedTraffic;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.routing.RepairRanks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** In a region: its own repairs that wait, because their links could not also carry the parent's more urgent ones. */
public final class YieldingRepairs implements RouteTable.Listener {
    private final ParentContext parent;
    private final DisplacedTraffic displacedTraffic = new DisplacedTraffic();
    private final NavigableMap<Integer, List<Runnable>> resumersByRank = new TreeMap<>();

    /** By rank: the bandwidth of the waiting updates, for which the less urgent ones must leave capacity too. */
    private final long[] waitingKbps = new long[RepairRanks.COUNT];

    YieldingRepairs(ParentContext parent) {
        this.parent = parent;
        parent.routes().addListener(this);
    }

    /** The region knows the flows of a route only if it starts there. */
    @Override
    public void onRouteFailed(Route route) {
        long nowNs = parent.getTimeNs();
        if (route.isInherited && route.paths.isEmpty()) {
            displacedTraffic.addBandwidth(
                    QueueClasses.toHighestPriority(route.record.getQueueClass()), route.getRateKbps(), nowNs);
        } else if (route.isInherited) {
            route.paths.forEach(
                    path -> displacedTraffic.addBandwidth(path.flow.getPriority(), path.bandwidthKbps, nowNs));
        }
    }

    /** Returns whether {@code update} waits for {@code resumer}, instead of holding {@code links}. It does so at most once. */
    boolean tryYield(Update update, int[] links, Runnable resumer) {
        if (update.repairRank.isEmpty() || update.hasYielded) {
            return false;
        }
        int rank = update.repairRank.getAsInt();
        long urgentKbps = displacedTraffic.sumMoreUrgent(rank)
                + Arrays.stream(waitingKbps, 0, rank).sum();
        update.hasYielded =
                urgentKbps > 0 && !parent.ledger().canAdmit(update.flow, links, urgentKbps + update.bandwidthKbps);
        if (update.hasYielded) {
            resumersByRank.computeIfAbsent(rank, unused -> new ArrayList<>()).add(resumer);
            waitingKbps[rank] += update.bandwidthKbps;
        }
        return update.hasYielded;
    }

    /** Ends the waits for ranks below that of the parent's request, and returns whether such a repair must precede it. */
    public boolean beginParentRequest(int parentRank) {
        displacedTraffic.clearMoreUrgent(parentRank);
        return resumersByRank.floorKey(parentRank) != null;
    }

    /** Must precede the step's searches. */
    public void resumeDueUpdates(boolean hasSession, long nowNs) {
        displacedTraffic.clearIfExpired(nowNs);
        if (!hasSession) {
            displacedTraffic.clearMoreUrgent(RepairRanks.COUNT);
        }
        while (!resumersByRank.isEmpty() && displacedTraffic.sumMoreUrgent(resumersByRank.firstKey()) == 0) {
            waitingKbps[resumersByRank.firstKey()] = 0;
            resumersByRank.pollFirstEntry().getValue().forEach(Runnable::run);
        }
    }
}
