package io.bulkhead.model.match;

import io.bulkhead.model.Prefix;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The owners of disjoint prefixes. */
public final class PrefixMap<T> {
    private final NavigableMap<Prefix, T> owners = new TreeMap<>(Prefixes.ORDER);

    public void putPrefix(Prefix prefix, T owner) {
        owners.put(prefix, owner);
    }

    public @Nullable T findOwner(int ip) {
        return findOwner(Prefixes.fromIp(ip));
    }

    /** Returns the owner of some address of {@code prefix}. */
    public @Nullable T findOwner(Prefix prefix) {
        Map.Entry<Prefix, T> outer = owners.floorEntry(prefix);
        if (outer != null && Prefixes.containsIp(outer.getKey(), prefix.getAddress())) {
            return outer.getValue();
        }
        Map.Entry<Prefix, T> inner = owners.higherEntry(prefix);
        return inner != null && Prefixes.containsIp(prefix, inner.getKey().getAddress()) ? inner.getValue() : null;
    }
}
