package io.bulkhead.openflow.pipeline;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A map whose changes take effect together, at {@link #commit}. Iteration follows the order of insertion. */
final class StagedMap<K, V> {
    interface ChangeListener<K, V> {
        void onChange(K key, @Nullable V oldValue, @Nullable V newValue);
    }

    private final Map<K, V> committed = new LinkedHashMap<>();

    /** A null value stands for a removal. */
    private Map<K, @Nullable V> staged = new LinkedHashMap<>();

    /** Stages {@code value}, or a removal if it is null, and returns the latest earlier value. */
    @Nullable
    V stage(K key, @Nullable V value) {
        V previous = staged.containsKey(key) ? staged.get(key) : committed.get(key);
        if (!Objects.equals(previous, value)) {
            staged.put(key, value);
        }
        return previous;
    }

    void commit(ChangeListener<K, V> listener) {
        if (staged.isEmpty()) {
            return;
        }
        staged.forEach((key, value) -> {
            V previous = value == null ? committed.remove(key) : committed.put(key, value);
            if (!Objects.equals(previous, value)) {
                listener.onChange(key, previous, value);
            }
        });
        // clear() would cost as much as the largest batch so far, every time.
        staged = new LinkedHashMap<>();
    }

    Map<K, V> getCommitted() {
        return committed;
    }
}
