package io.bulkhead.controller.parent.recovery;

import com.google.common.math.LongMath;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.protocol.Hop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The part of each hop's rate that may belong to paths which a group has lost and cannot trace yet. It stays in the hop's
 * meter and in the ledger, and the hop's label is not issued.
 */
public final class RetainedHops {
    public record Key(int domain, int routeLabel, int entryPort) {
        public Key(int domain, Hop hop) {
            this(domain, hop.getRouteLabel(), hop.getEntryPort());
        }
    }

    private final ParentContext context;

    /** The rate of each is the excess over its known route's. */
    private final Map<Key, Hop> excessHops = new LinkedHashMap<>();

    public RetainedHops(ParentContext context) {
        this.context = context;
    }

    public Set<Key> getKeys() {
        return excessHops.keySet();
    }

    public boolean isRetained(int domain, Hop hop) {
        return !excessHops.isEmpty() && excessHops.containsKey(new Key(domain, hop));
    }

    /** Returns the hop to send for the known paths of {@code hop}. */
    public Hop addExcess(int domain, Hop hop) {
        Hop excess = excessHops.isEmpty() ? null : excessHops.get(new Key(domain, hop));
        return excess == null ? hop : addRate(excess, hop.getRateKbps());
    }

    /** Returns whether {@code actual} exceeds its known route. A region's parent knows the rate of an inherited one. */
    public boolean retainHop(Key key, Hop actual) {
        Route route = findRoute(key);
        if (route != null && route.isInherited) {
            return false;
        }
        Hop excess = addRate(actual, -getKnownKbps(key));
        if (excess.getRateKbps() > 0) {
            excessHops.put(key, excess);
            reserveEntryLink(key, excess, 1);
            context.routes().getLingeringLabels().add(key.routeLabel());
        }
        return excess.getRateKbps() > 0;
    }

    /** Returns the hops that were retained, with their whole rates. */
    public Map<Key, Hop> releaseHops() {
        Map<Key, Hop> released = new LinkedHashMap<>();
        excessHops.forEach((key, excess) -> {
            released.put(key, addRate(excess, getKnownKbps(key)));
            reserveEntryLink(key, excess, -1);
            context.routes().getLingeringLabels().remove(key.routeLabel());
        });
        excessHops.clear();
        return released;
    }

    /** Returns the known route that has this hop. */
    public @Nullable Route findRoute(Key key) {
        Route route = context.routes().findRoute(key.routeLabel());
        int exit = context.topology().findExit(key.domain(), key.entryPort());
        return route != null && (exit < 0 ? route.getSourceDomain() == key.domain() : route.usesLink(exit ^ 1))
                ? route
                : null;
    }

    private long getKnownKbps(Key key) {
        Route route = findRoute(key);
        return route == null ? 0 : route.getRateKbps();
    }

    private static Hop addRate(Hop hop, long rateKbps) {
        return hop.toBuilder()
                .setRateKbps(LongMath.saturatedAdd(hop.getRateKbps(), rateKbps))
                .build();
    }

    private void reserveEntryLink(Key key, Hop excess, int sign) {
        int exit = context.topology().findExit(key.domain(), key.entryPort());
        if (exit >= 0) {
            context.ledger()
                    .reserve(
                            exit ^ 1,
                            sign
                                    * Math.min(
                                            excess.getRateKbps(),
                                            context.topology().getCapacityKbps(exit ^ 1)));
        }
    }
}
