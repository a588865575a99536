package io.bulkhead.controller;

import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.RouteCounters;
import java.util.ArrayList;
import java.util.List;

/** The packet counters for a child's next report. Old rounds are dropped, so a parent that does not read cannot fill it. */
public final class CounterBuffer {
    private static final int MAX_UNSENT_ROUND_COUNT = 16;

    private final List<RouteCounters.Builder> groups = new ArrayList<>();

    public RouteCounters.Builder getOrAddGroup(long round, long asOfRound) {
        for (RouteCounters.Builder group : groups) {
            if (group.getRound() == round && group.getAsOfRound() == asOfRound) {
                return group;
            }
        }
        groups.removeIf(group -> round - group.getRound() > MAX_UNSENT_ROUND_COUNT);
        RouteCounters.Builder added = RouteCounters.newBuilder().setRound(round).setAsOfRound(asOfRound);
        groups.add(added);
        return added;
    }

    public boolean isEmpty() {
        return groups.isEmpty();
    }

    public void addTo(Report.Builder report) {
        groups.forEach(report::addCounters);
    }

    public void clear() {
        groups.clear();
    }
}
