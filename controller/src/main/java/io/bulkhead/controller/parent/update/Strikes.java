package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.state.Timing;
import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * What went wrong on one flow's own paths, and where. It steers that flow alone, so a false accusation can harm only
 * flows that cross the accuser.
 */
public final class Strikes {
    private static final long DOMAIN_LIFETIME_NS = 5_000 * Timing.MS;
    private static final long LINK_LIFETIME_NS = 3_000 * Timing.MS;

    /** With this many strikes a domain is barred; with fewer it is a last resort. */
    private static final int BARRING_COUNT = 2;

    /** A region needs the first strikes to find out which of its domains to avoid. */
    private static final int REGION_BARRING_COUNT = 2 * BARRING_COUNT;

    private record Strike(int count, long atNs) {}

    private final Int2ObjectMap<Strike> domainStrikes = new Int2ObjectOpenHashMap<>(2);
    private final Int2LongMap linkStrikeTimesNs = new Int2LongArrayMap();

    public void strikeDomain(int domain, long nowNs) {
        Strike previous = domainStrikes.get(domain);
        domainStrikes.put(domain, new Strike(previous == null ? 1 : previous.count() + 1, nowNs));
    }

    void strikeLink(int link, long nowNs) {
        linkStrikeTimesNs.put(link, nowNs);
    }

    boolean hasStrike(int domain) {
        return domainStrikes.containsKey(domain);
    }

    void removeExpired(long nowNs) {
        linkStrikeTimesNs.values().removeIf((long atNs) -> nowNs - atNs > LINK_LIFETIME_NS);
        domainStrikes.values().removeIf(strike -> nowNs - strike.atNs() > DOMAIN_LIFETIME_NS);
    }

    /** A loss strikes the domains on both sides of it, and their link. If one is a suspect, the others are excused once. */
    void removeExplained(IntPredicate isSuspect) {
        if (domainStrikes.keySet().intStream().anyMatch(isSuspect)) {
            linkStrikeTimesNs.clear();
            domainStrikes
                    .int2ObjectEntrySet()
                    .removeIf(entry -> isSuspect.test(entry.getIntKey())
                            || entry.getValue().count() < BARRING_COUNT);
        }
    }

    boolean isEmpty() {
        return domainStrikes.isEmpty() && linkStrikeTimesNs.isEmpty();
    }

    void addAvoided(IntPredicate isRegion, BitSet barredDomains, BitSet lastResorts, BitSet barredLinks) {
        for (Int2ObjectMap.Entry<Strike> entry : domainStrikes.int2ObjectEntrySet()) {
            int domain = entry.getIntKey();
            boolean isBarred =
                    entry.getValue().count() >= (isRegion.test(domain) ? REGION_BARRING_COUNT : BARRING_COUNT);
            (isBarred ? barredDomains : lastResorts).set(domain);
        }
        linkStrikeTimesNs.keySet().forEach((int link) -> barredLinks.set(link));
    }
}
