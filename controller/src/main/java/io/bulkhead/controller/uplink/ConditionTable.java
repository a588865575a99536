package io.bulkhead.controller.uplink;

import io.bulkhead.protocol.Commands;
import io.bulkhead.routing.Condition;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The conditions of a child's recent corrections. It tests those that the parent watches, and reports their changes. */
public final class ConditionTable {
    public interface Reporter {
        void reportCondition(long id, boolean isTrue);
    }

    private static final long CHECK_INTERVAL_NS = 50_000_000;

    /** Covers the rest of a negotiation. A condition that has been discarded counts as false, which costs a retry. */
    private static final long UNWATCHED_LIFETIME_NS = 10_000_000_000L;

    private static final int MAX_UNWATCHED_COUNT = 1 << 15;

    /** After a link failure each test is a search, and the repairs must not wait for thousands of them. */
    private static final int MAX_TESTS_PER_STEP = 128;

    private static final class Entry {
        final long id;

        @Nullable
        Condition condition;

        @Nullable
        Boolean reportedState;

        long addedNs;

        Entry(long id) {
            this.id = id;
        }
    }

    private final Reporter reporter;

    /** Oldest first. */
    private final Long2ObjectLinkedOpenHashMap<Entry> unwatched = new Long2ObjectLinkedOpenHashMap<>();

    private final Long2ObjectLinkedOpenHashMap<Entry> watched = new Long2ObjectLinkedOpenHashMap<>();
    private final ArrayDeque<Entry> untested = new ArrayDeque<>();
    private long checkedNs;

    public ConditionTable(Reporter reporter, long nowNs) {
        this.reporter = reporter;
        checkedNs = nowNs;
    }

    public void addCondition(long id, Condition condition) {
        Entry entry = watched.get(id);
        if (entry == null) {
            entry = new Entry(id);
            entry.addedNs = checkedNs;
            unwatched.putAndMoveToLast(id, entry);
            if (unwatched.size() > MAX_UNWATCHED_COUNT) {
                unwatched.removeFirst();
            }
        }
        if (entry.condition == null) {
            entry.condition = condition;
        }
    }

    public void applyCommands(Commands commands) {
        commands.getUnwatchedConditionsList().forEach(id -> watched.remove(id.longValue()));
        for (long id : commands.getWatchedConditionsList()) {
            Entry entry = unwatched.remove(id);
            watched.put(id, entry == null ? new Entry(id) : entry);
        }
    }

    public void onSessionEnded() {
        watched.clear();
        untested.clear();
    }

    /** Returns whether tests remain for the next step. */
    public boolean testConditions(long nowNs) {
        if (untested.isEmpty() && nowNs - checkedNs >= CHECK_INTERVAL_NS) {
            checkedNs = nowNs;
            untested.addAll(watched.values());
            while (!unwatched.isEmpty()
                    && nowNs - unwatched.get(unwatched.firstLongKey()).addedNs > UNWATCHED_LIFETIME_NS) {
                unwatched.removeFirst();
            }
        }
        for (int count = 0; count < MAX_TESTS_PER_STEP && !untested.isEmpty(); count++) {
            Entry entry = untested.remove();
            boolean isTrue = entry.condition != null && entry.condition.isTrue();
            if ((entry.reportedState == null || entry.reportedState != isTrue) && entry.equals(watched.get(entry.id))) {
                entry.reportedState = isTrue;
                reporter.reportCondition(entry.id, isTrue);
            }
        }
        return !untested.isEmpty();
    }
}
