package io.bulkhead.controller.domain;

import io.bulkhead.openflow.DataPlane;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Objects;

/**
 * Counts what leaves on each route that starts here, for the parent to compare with the next domain's count. A counter
 * lives as long as any path on its route, and each such path logs its meter ID.
 */
final class ExitCounters {
    private static final class Counter {
        final int meterId;
        int pathCount;

        Counter(int meterId) {
            this.meterId = meterId;
        }
    }

    private final UpdatePipeline pipeline;
    private final DataPlane dataPlane;
    private final IdPool[] meterPools;
    private final Long2ObjectMap<Counter> counters = new Long2ObjectOpenHashMap<>();

    ExitCounters(DomainContext context) {
        pipeline = context.pipeline;
        dataPlane = context.dataPlane;
        meterPools = context.meterPools;
    }

    private static long getKey(int routeLabel, Leg firstLeg) {
        return (long) routeLabel << Integer.SIZE | firstLeg.getExitPort();
    }

    /** Recreates a logged counter, before the paths that use it are acquired. */
    void restore(int routeLabel, Leg firstLeg, int meterId) {
        if (counters.putIfAbsent(getKey(routeLabel, firstLeg), new Counter(meterId)) == null) {
            meterPools[firstLeg.getEndSwitch()].restore(meterId);
            dataPlane.putExitCounter(firstLeg.getExitPort(), routeLabel, meterId);
        }
    }

    /** Returns the counter's meter ID. */
    int acquire(int routeLabel, Leg firstLeg) {
        Counter counter = counters.get(getKey(routeLabel, firstLeg));
        if (counter == null) {
            int meterId = meterPools[firstLeg.getEndSwitch()].allocate();
            counter = new Counter(meterId);
            counters.put(getKey(routeLabel, firstLeg), counter);
            pipeline.defer(() -> pipeline.addSwitchChange(
                    () -> dataPlane.putExitCounter(firstLeg.getExitPort(), routeLabel, meterId)));
        }
        counter.pathCount++;
        return counter.meterId;
    }

    void release(int routeLabel, Leg firstLeg) {
        Counter counter = Objects.requireNonNull(counters.get(getKey(routeLabel, firstLeg)));
        if (--counter.pathCount == 0) {
            counters.remove(getKey(routeLabel, firstLeg));
            int exitSwitch = firstLeg.getEndSwitch();
            pipeline.defer(() -> {
                pipeline.addSwitchChange(() -> dataPlane.removeExitCounter(firstLeg.getExitPort(), routeLabel));
                pipeline.onSettled(exitSwitch, () -> meterPools[exitSwitch].release(counter.meterId));
            });
        }
    }
}
