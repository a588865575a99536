package io.bulkhead.openflow.pipeline;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Rules by key. Changes take effect together, at {@link #commit}, in the order in which their keys were staged. */
final class StagedRules {
    interface ChangeListener {
        void onChange(@Nullable Rule oldRule, @Nullable Rule newRule);
    }

    private static final Rule REMOVAL = new Rule(new byte[0], Rule.NO_METER);

    private final Long2ObjectLinkedOpenHashMap<Rule> committed = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectLinkedOpenHashMap<Rule> staged = new Long2ObjectLinkedOpenHashMap<>();

    /** Stages {@code rule}, or a removal if it is null, and returns the latest earlier rule. */
    @Nullable
    Rule stage(long key, @Nullable Rule rule) {
        Rule stagedRule = staged.get(key);
        Rule previous = stagedRule == null ? committed.get(key) : unwrapRemoval(stagedRule);
        if (!Rule.areEqual(previous, rule)) {
            staged.put(key, rule == null ? REMOVAL : rule);
        }
        return previous;
    }

    void commit(ChangeListener listener) {
        while (!staged.isEmpty()) {
            long key = staged.firstLongKey();
            Rule rule = unwrapRemoval(staged.removeFirst());
            Rule previous = rule == null ? committed.remove(key) : committed.put(key, rule);
            if (!Rule.areEqual(previous, rule)) {
                listener.onChange(previous, rule);
            } else if (previous != null) {
                // The change was undone. Keep the object that the listener knows.
                committed.put(key, previous);
            }
        }
    }

    @Nullable
    Rule findCommitted(long key) {
        return committed.get(key);
    }

    Collection<Rule> getCommitted() {
        return committed.values();
    }

    private static @Nullable Rule unwrapRemoval(Rule rule) {
        return rule == REMOVAL ? null : rule;
    }
}
