package io.bulkhead.openflow.pipeline;

import io.bulkhead.model.BoundaryPort;
import io.bulkhead.openflow.RuleId.ExitCounterId;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/**
 * Counts the copies that an ingress entry sends out of its own switch's boundary ports. Only one copy could go on to the table
 * of the exit counters, so none does, and the flow's meter counts them. Only what lies between two readings is added, so a move
 * can hide a loss for one interval, but cannot invent one.
 */
final class InlineExits {
    interface ExitConsumer {
        void accept(int meterId, ExitCounterId exit);
    }

    private static final long UNREAD = Long.MAX_VALUE;

    /** {@code readings} has the meter's latest count for each exit. */
    private record Source(Rule.State state, Map<ExitCounterId, Long> readings) {}

    private final SwitchLayout layout;

    /** By the key of the ingress rule. */
    private final Long2ObjectMap<Source> sources = new Long2ObjectLinkedOpenHashMap<>();

    InlineExits(SwitchLayout layout) {
        this.layout = layout;
    }

    void putRule(long key, Rule rule) {
        if (rule.copies.isEmpty() && sources.isEmpty()) {
            return;
        }
        Source previous = sources.remove(key);
        Map<ExitCounterId, Long> readings = new LinkedHashMap<>();
        for (Copy copy : rule.copies) {
            BoundaryPort port = layout.findBoundaryPortAt(copy.path().start().outPort());
            if (port != null) {
                ExitCounterId exit =
                        new ExitCounterId(port.getNumber(), copy.path().start().routeLabel());
                readings.put(exit, previous == null ? UNREAD : previous.readings.getOrDefault(exit, UNREAD));
            }
        }
        if (!readings.isEmpty() && !rule.isStandby()) {
            sources.put(key, new Source(rule.state, readings));
        }
    }

    void removeRule(long key) {
        sources.remove(key);
    }

    boolean isEmpty() {
        return sources.isEmpty();
    }

    void forEachExit(ExitConsumer action) {
        for (Source source : sources.values()) {
            source.readings.keySet().forEach(exit -> action.accept(source.state.meterId, exit));
        }
    }

    /** Passes each exit's packets since the previous reading to {@code onPackets}. */
    void addReadings(Long2LongMap countsByMeterId, long serialNumberLimit, ObjLongConsumer<ExitCounterId> onPackets) {
        for (Source source : sources.values()) {
            if (source.state.serialNumber < serialNumberLimit && countsByMeterId.containsKey(source.state.meterId)) {
                long count = countsByMeterId.get(source.state.meterId);
                source.readings.replaceAll((exit, previous) -> {
                    // A meter's count restarts with its switch, and on Open vSwitch at a change of its rate.
                    onPackets.accept(exit, Math.max(0, count - previous));
                    return count;
                });
            }
        }
    }
}
