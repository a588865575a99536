package io.bulkhead.controller;

import io.bulkhead.protocol.Drain;
import io.bulkhead.protocol.DrainList;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.SetDrain;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The drained elements of one group, in the order of their drains. */
public final class DrainSet {
    /** A group stores all its drains in one record. */
    public static final int MAX_DRAIN_COUNT = 1_000;

    private final Map<Element, Drain> drains = new LinkedHashMap<>();

    public void addDrains(DrainList stored) {
        stored.getDrainsList().forEach(drain -> drains.put(drain.getElement(), drain));
    }

    /** Returns whether the change would exceed {@link #MAX_DRAIN_COUNT}. */
    public boolean exceedsLimit(SetDrain change) {
        return change.getDrained()
                && drains.size() >= MAX_DRAIN_COUNT
                && !drains.containsKey(change.getDrain().getElement());
    }

    /** Ignores the limit, since the change may be acknowledged already. */
    public void applyChange(SetDrain change) {
        Element element = change.getDrain().getElement();
        if (change.getDrained()) {
            drains.put(element, resolveDrain(change.getDrain()));
        } else {
            drains.remove(element);
        }
    }

    /** Returns the drain that the element has after {@code requested}. Only another, non-empty reason replaces a stored one. */
    public Drain resolveDrain(Drain requested) {
        Drain stored = drains.getOrDefault(requested.getElement(), requested);
        return requested.getReason().isEmpty() || requested.getReason().equals(stored.getReason()) ? stored : requested;
    }

    public @Nullable Drain findDrain(Element element) {
        return drains.get(element);
    }

    public Set<Element> getElements() {
        return drains.keySet();
    }

    public DrainList.Builder createList() {
        return DrainList.newBuilder().addAllDrains(drains.values());
    }
}
