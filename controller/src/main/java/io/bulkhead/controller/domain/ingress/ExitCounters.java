package io.bulkhead.controller.domain.ingress;

import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.UpdatePipeline;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * Counts what leaves on each route that starts here, for the parent to compare with the next domain's count. A counter
 * lives as long as any path on its route.
 */
final class ExitCounters {
    private final UpdatePipeline pipeline;
    private final DataPlane dataPlane;
    private final Long2IntOpenHashMap pathCounts = new Long2IntOpenHashMap();

    ExitCounters(DomainContext context) {
        pipeline = context.pipeline;
        dataPlane = context.dataPlane;
    }

    private static long getKey(int routeLabel, Leg firstLeg) {
        return (long) routeLabel << Integer.SIZE | firstLeg.getExitPort();
    }

    /** Recreates the counter of a logged path, before that path is acquired. */
    void restore(int routeLabel, Leg firstLeg) {
        if (!pathCounts.containsKey(getKey(routeLabel, firstLeg))) {
            pathCounts.put(getKey(routeLabel, firstLeg), 0);
            dataPlane.putExitCounter(firstLeg.getExitPort(), routeLabel);
        }
    }

    void acquire(int routeLabel, Leg firstLeg) {
        if (!pathCounts.containsKey(getKey(routeLabel, firstLeg))) {
            pipeline.defer(
                    () -> pipeline.addSwitchChange(() -> dataPlane.putExitCounter(firstLeg.getExitPort(), routeLabel)));
        }
        pathCounts.addTo(getKey(routeLabel, firstLeg), 1);
    }

    void release(int routeLabel, Leg firstLeg) {
        if (pathCounts.addTo(getKey(routeLabel, firstLeg), -1) == 1) {
            pathCounts.remove(getKey(routeLabel, firstLeg));
            pipeline.defer(() -> pipeline.addSwitchChange(() -> removeIfUnused(routeLabel, firstLeg)));
        }
    }

    private void removeIfUnused(int routeLabel, Leg firstLeg) {
        if (!pathCounts.containsKey(getKey(routeLabel, firstLeg))) {
            dataPlane.removeExitCounter(firstLeg.getExitPort(), routeLabel);
        }
    }

    int getCounterCount() {
        return pathCounts.size();
    }
}
