package io.bulkhead.controller.parent.allocation;

import io.bulkhead.allocation.Cut;
import io.bulkhead.controller.parent.child.NetworkChanges;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Timing;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Decides which of the refusals that may have lapsed are searched in one scan. Those that wait for the same link or condition
 * are a bundle, and start in growing batches. The first usually take the capacity, or learn what is full now, and the others
 * then need no search, or no round. Each domain and link has a limited share, so a liar takes only its own.
 */
final class RetryLimits implements Cut.LapseListener {
    private static final int FIRST_BATCH_SIZE = 2;
    private static final int BATCH_GROWTH_FACTOR = 8;
    private static final int MAX_COUNT = 1024;
    private static final int MAX_COUNT_PER_ELEMENT = MAX_COUNT / 2;
    private static final int MAX_EXPIRY_COUNT = MAX_COUNT / 8;

    /** A domain tests its conditions every 50 ms and so does its region, so the effect of a batch shows no sooner. */
    private static final long MIN_BATCH_INTERVAL_NS = 100 * Timing.MS;

    /** An excluded domain carries only its own flows. */
    private static final int MAX_COUNT_PER_EXCLUDED_DOMAIN = 1;

    private final ParentContext parent;

    /** By element of {@link NetworkChanges}: how many more searches it may cause in this scan. */
    private final int[] shares;

    private Long2IntOpenHashMap batchSizes = new Long2IntOpenHashMap();
    private Long2IntOpenHashMap previousBatchSizes = new Long2IntOpenHashMap();
    private long nextBatchNs = Long.MIN_VALUE;
    private int remainingCount;
    private int expiryCount;

    // Of the refusal that is being decided.
    private final LongArrayList bundles = new LongArrayList();
    private int payingElement;

    RetryLimits(ParentContext parent) {
        this.parent = parent;
        shares = new int[parent.changes().getElementCount()];
    }

    void beginScan(int maxCount, long nowNs) {
        if (nowNs >= nextBatchNs) {
            nextBatchNs = nowNs + MIN_BATCH_INTERVAL_NS;
            previousBatchSizes = batchSizes;
            batchSizes = new Long2IntOpenHashMap();
        }
        remainingCount = Math.min(maxCount, MAX_COUNT);
        expiryCount = 0;
        BitSet excluded = parent.trust().getExcludedDomains();
        Arrays.setAll(shares, element -> excluded.get(element) ? MAX_COUNT_PER_EXCLUDED_DOMAIN : MAX_COUNT_PER_ELEMENT);
    }

    boolean isExhausted() {
        return remainingCount <= 0;
    }

    /** A refusal that rests on expiring evidence is repeated four times a second, which must leave room for the others. */
    boolean tryAdmitExpiry() {
        return expiryCount++ < MAX_EXPIRY_COUNT;
    }

    boolean hasShare(int element) {
        return shares[element] > 0;
    }

    /** Admits a search that {@code element} has caused, or that no child has if it is negative. */
    void admitSearch(int element) {
        remainingCount--;
        if (element >= 0) {
            shares[element]--;
        }
    }

    /** Returns whether it admits a search for the parts of {@code cut} that have lapsed. */
    boolean tryAdmitSearch(Cut cut, Cut.ConditionTest conditions, long[] availableKbps) {
        bundles.clear();
        payingElement = -1;
        cut.findLapses(conditions, availableKbps, this);
        if (payingElement < 0 || bundles.longStream().anyMatch(this::isBatchFull)) {
            return false;
        }
        bundles.forEach((long bundle) -> batchSizes.addTo(bundle, 1));
        admitSearch(payingElement);
        return true;
    }

    private boolean isBatchFull(long bundle) {
        return batchSizes.get(bundle)
                >= Math.max(FIRST_BATCH_SIZE, BATCH_GROWTH_FACTOR * previousBatchSizes.get(bundle));
    }

    @Override
    public void onConditionFalse(int domain, long conditionId) {
        addLapse(domain, conditionId + domain);
    }

    @Override
    public void onLinkFree(int directedLink) {
        addLapse(parent.changes().getLinkElement(directedLink >> 1), directedLink);
    }

    private void addLapse(int element, long bundle) {
        if (hasShare(element)) {
            payingElement = element;
            bundles.add(bundle);
        }
    }
}
