package io.bulkhead.allocation;

import io.bulkhead.routing.ReportedCuts;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What the children's cuts have free: the reported bandwidth, less that of the requests which a child has not answered yet.
 * It only steers searches. A flow without other paths asks for a leg across a full cut, so no refusal rests on it.
 */
public final class CutLedger {
    /** Of a child that does not answer. Further charges join the latest batch. */
    private static final int MAX_BATCH_COUNT = 64;

    /** One child's cuts at one instant. {@code availableKbps} is the widest flow that each cut can take. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record ChildCuts(ReportedCuts reported, long[] availableKbps, long leastKbps) {
        long getFullCuts(long bandwidthKbps) {
            long fullCuts = 0;
            for (int cut = 0; bandwidthKbps > leastKbps && cut < availableKbps.length; cut++) {
                fullCuts |= (availableKbps[cut] - bandwidthKbps) >>> 63 << cut;
            }
            return fullCuts;
        }
    }

    /** All cuts at one instant, for any thread. */
    public static final class Snapshot {
        /** Has no cuts. */
        public static final Snapshot NONE = new Snapshot(new ChildCuts[0]);

        private final @Nullable ChildCuts[] children;
        private final long leastKbps;

        private Snapshot(@Nullable ChildCuts[] children) {
            this.children = children;
            long least = Long.MAX_VALUE;
            for (ChildCuts child : children) {
                least = child == null ? least : Math.min(least, child.leastKbps);
            }
            leastKbps = least;
        }

        boolean hasFullCuts(long bandwidthKbps) {
            return leastKbps < bandwidthKbps;
        }

        @Nullable
        ChildCuts findCuts(int child) {
            return child < children.length ? children[child] : null;
        }
    }

    /** The cuts that the legs of an Ask cross. {@code legCuts} has two values for each leg: the child, and the mask of its cuts. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    public record Charge(long bandwidthKbps, long[] legCuts) {
        public static final Charge NONE = new Charge(0, new long[0]);
    }

    /** The charges of the requests from {@code firstRequestId} on that one child gets in one message. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Batch(long firstRequestId, long[] chargesKbps) {}

    private static final class Account {
        final ArrayDeque<Batch> batches = new ArrayDeque<>();
        final long[] freeKbps = new long[ReportedCuts.MAX_CUT_COUNT];
        ReportedCuts reported = ReportedCuts.NONE;
        boolean isBatchOpen;
    }

    private final Account[] accounts;

    /** Null for a child that has changed since the last snapshot. */
    private final @Nullable ChildCuts[] copies;

    public CutLedger(int childCount) {
        accounts = new Account[childCount];
        Arrays.setAll(accounts, child -> new Account());
        copies = new ChildCuts[childCount];
    }

    public ReportedCuts getCuts(int child) {
        return accounts[child].reported;
    }

    /** {@code cuts} include the holds of the child's requests up to {@code lastAnsweredRequestId}. */
    public void setCuts(int child, ReportedCuts cuts, long lastAnsweredRequestId) {
        Account account = accounts[child];
        account.reported = cuts;
        account.batches.removeIf(batch -> batch.firstRequestId <= lastAnsweredRequestId);
        account.isBatchOpen &= !account.batches.isEmpty();
        for (int cut = 0; cut < account.freeKbps.length; cut++) {
            account.freeKbps[cut] = cut < cuts.getCutCount() ? cuts.getFreeKbps(cut) : 0;
            for (Batch batch : account.batches) {
                account.freeKbps[cut] -= batch.chargesKbps[cut];
            }
        }
        copies[child] = null;
    }

    /** Returns false if one of the cuts has become full since the search, which should then be repeated. */
    public boolean hasRoom(Charge charge) {
        for (int index = 0; index < charge.legCuts.length; index += 2) {
            long[] freeKbps = accounts[(int) charge.legCuts[index]].freeKbps;
            for (long cuts = charge.legCuts[index + 1]; cuts != 0; cuts &= cuts - 1) {
                if (freeKbps[Long.numberOfTrailingZeros(cuts)] < charge.bandwidthKbps) {
                    return false;
                }
            }
        }
        return true;
    }

    /** {@code requestId} must not be below that of an earlier call. */
    public void addCharge(Charge charge, long requestId) {
        for (int index = 0; index < charge.legCuts.length; index += 2) {
            int child = (int) charge.legCuts[index];
            Account account = accounts[child];
            if (!account.isBatchOpen && account.batches.size() < MAX_BATCH_COUNT) {
                account.batches.add(new Batch(requestId, new long[account.freeKbps.length]));
            }
            account.isBatchOpen = true;
            long[] chargesKbps = account.batches.getLast().chargesKbps;
            for (long cuts = charge.legCuts[index + 1]; cuts != 0; cuts &= cuts - 1) {
                int cut = Long.numberOfTrailingZeros(cuts);
                account.freeKbps[cut] -= charge.bandwidthKbps;
                chargesKbps[cut] += charge.bandwidthKbps;
            }
            copies[child] = null;
        }
    }

    /** Says that the requests so far are sent. */
    public void closeBatches() {
        for (Account account : accounts) {
            account.isBatchOpen = false;
        }
    }

    /** Copies only the children that have changed. */
    public Snapshot createSnapshot() {
        for (int child = 0; child < copies.length; child++) {
            if (copies[child] == null) {
                copies[child] = copyCuts(accounts[child]);
            }
        }
        return new Snapshot(copies.clone());
    }

    private static ChildCuts copyCuts(Account account) {
        long[] availableKbps = new long[account.reported.getCutCount()];
        long leastKbps = Long.MAX_VALUE;
        for (int cut = 0; cut < availableKbps.length; cut++) {
            availableKbps[cut] = Math.min(account.freeKbps[cut], account.reported.getWidestKbps(cut));
            leastKbps = Math.min(leastKbps, availableKbps[cut]);
        }
        return new ChildCuts(account.reported, availableKbps, leastKbps);
    }
}
