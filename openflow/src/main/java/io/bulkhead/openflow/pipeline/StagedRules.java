package io.bulkhead.openflow.pipeline;

import io.bulkhead.openflow.RuleId;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import org.jspecify.annotations.Nullable;

/** Rules by key. Changes take effect together, at {@link #commit}, in the order in which their keys were staged. */
final class StagedRules {
    interface ChangeListener {
        void onChange(long key, @Nullable Rule oldRule, @Nullable Rule newRule);
    }

    private static final Rule REMOVAL = new Rule(new RuleId.SegmentId(0), new byte[0], null);

    private final Long2ObjectLinkedOpenHashMap<Rule> committed = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectLinkedOpenHashMap<Rule> staged = new Long2ObjectLinkedOpenHashMap<>();

    /** Stages {@code rule}, or a removal if it is null. */
    void stage(long key, @Nullable Rule rule) {
        if (!Rule.areEqual(findLatest(key), rule)) {
            staged.put(key, rule == null ? REMOVAL : rule);
        }
    }

    void commit(ChangeListener listener) {
        while (!staged.isEmpty()) {
            long key = staged.firstLongKey();
            Rule rule = unwrapRemoval(staged.removeFirst());
            Rule previous = rule == null ? committed.remove(key) : committed.put(key, rule);
            if (!Rule.areEqual(previous, rule)) {
                listener.onChange(key, previous, rule);
            } else if (previous != null) {
                // The change was undone. Keep the object that the listener knows.
                committed.put(key, previous);
            }
        }
    }

    /** Returns the rule as it will be after the next commit. */
    @Nullable
    Rule findLatest(long key) {
        Rule stagedRule = staged.get(key);
        return stagedRule == null ? committed.get(key) : unwrapRemoval(stagedRule);
    }

    @Nullable
    Rule findCommitted(long key) {
        return committed.get(key);
    }

    Long2ObjectMap<Rule> getCommitted() {
        return committed;
    }

    private static @Nullable Rule unwrapRemoval(Rule rule) {
        return rule == REMOVAL ? null : rule;
    }
}
