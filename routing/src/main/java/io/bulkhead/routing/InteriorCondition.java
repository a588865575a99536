package io.bulkhead.routing;

import com.google.common.hash.HashFunction;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** No leg of a domain is shorter than some rows of a correction imply. It is searched again only if a link that decided it changes. */
final class InteriorCondition implements Condition {
    /** The least latencies between {@code origin} and each of {@code switches}, without {@code avoidedRisks}. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Row(int origin, boolean isInbound, RiskList avoidedRisks, int[] switches, int[] distancesUs) {
        /** Returns the row that says only which switches are unreachable. */
        Row omitLatencies() {
            int[] cutUs = new int[distancesUs.length];
            for (int index = 0; index < cutUs.length; index++) {
                cutUs[index] = distancesUs[index] == Latency.UNREACHABLE ? Latency.UNREACHABLE : 0;
            }
            return new Row(origin, isInbound, avoidedRisks, switches, cutUs);
        }
    }

    /** A flow's bandwidth and the reservations that it may use. {@code reverseCredits} is null unless it is bidirectional. */
    record Load(
            long bandwidthKbps,
            List<Reservation> credits,
            @Nullable List<Reservation> reverseCredits,
            boolean keepsReservations) {}

    private final InteriorPathFinder finder;
    private final InteriorState state;
    private final CapacityLedger ledger;
    private final Load load;
    private final List<Row> rows;

    /** Less urgent holds count as free, or they would take freed capacity before the flow has heard of it. */
    private final int rank;

    /** The full links of the cut if {@link #isTrue}, and otherwise a path through it. Null before the first search. */
    private int @Nullable [] decisiveLinks;

    /** Parallel to {@link #decisiveLinks}: the residual at which the flow fits. */
    private long[] thresholdsKbps = {};

    private int stateVersion;
    private boolean isTrue;

    InteriorCondition(
            InteriorPathFinder finder,
            InteriorState state,
            CapacityLedger ledger,
            Load load,
            int rank,
            List<Row> rows) {
        this.finder = finder;
        this.state = state;
        this.ledger = ledger;
        this.load = load;
        this.rank = rank;
        this.rows = rows;
    }

    /** Returns the same statement about another ledger and state of this domain. */
    InteriorCondition copyFor(InteriorPathFinder otherFinder, InteriorState otherState, CapacityLedger otherLedger) {
        return new InteriorCondition(otherFinder, otherState, otherLedger, load, rank, rows);
    }

    /** {@code keyedHash} keeps the parent from guessing the interior. It is slow, so it gets only a fingerprint of the rows. */
    long computeId(HashFunction keyedHash) {
        long fingerprint = addValue(addValue(load.bandwidthKbps, rank), load.keepsReservations ? 1 : 0);
        fingerprint = addCredits(fingerprint, load.credits);
        if (load.reverseCredits != null) {
            fingerprint = addCredits(fingerprint, load.reverseCredits);
        }
        IntArrayList risks = new IntArrayList();
        for (Row row : rows) {
            fingerprint = addValue(fingerprint, row.isInbound ? ~row.origin : row.origin);
            for (int index = 0; index < row.switches.length; index++) {
                fingerprint =
                        addValue(fingerprint, (long) row.switches[index] << Integer.SIZE | row.distancesUs[index]);
            }
            risks.clear();
            row.avoidedRisks.appendTo(risks);
            for (int index = 0; index < risks.size(); index++) {
                fingerprint = addValue(fingerprint, risks.getInt(index));
            }
            fingerprint = addValue(fingerprint, risks.size());
        }
        return keyedHash.hashLong(fingerprint).asLong();
    }

    private static long addCredits(long fingerprint, List<Reservation> credits) {
        long result = addValue(fingerprint, credits.size());
        for (Reservation credit : credits) {
            result = addValue(addValue(result, credit.leg().getId()), credit.bandwidthKbps());
        }
        return result;
    }

    private static long addValue(long fingerprint, long value) {
        return HashCommon.murmurHash3(fingerprint + 1) + value;
    }

    @Override
    public boolean isTrue() {
        if (!isSearchCurrent()) {
            isTrue = ledger.runByRank(rank, this::searchRows);
        }
        return isTrue;
    }

    private boolean isSearchCurrent() {
        if (decisiveLinks == null || stateVersion != state.getVersion()) {
            return false;
        }
        for (int index = 0; index < decisiveLinks.length; index++) {
            int link = decisiveLinks[index];
            long availableKbps = ledger.getResidualKbps(link) + ledger.getRevocableKbps(rank)[link];
            if ((availableKbps < thresholdsKbps[index]) != isTrue) {
                return false;
            }
        }
        return true;
    }

    private boolean searchRows() {
        IntSet links = new IntArraySet();
        finder.startFlow(load.bandwidthKbps);
        boolean hasCut = finder.runWithCredits(load, () -> rows.stream().allMatch(row -> finder.findCut(row, links)));
        stateVersion = state.getVersion();
        decisiveLinks = links.toIntArray();
        thresholdsKbps = links.intStream()
                .mapToLong(link ->
                        Math.min(load.bandwidthKbps, ledger.getResidualKbps(link) + finder.getDeficitKbps(link)))
                .toArray();
        return hasCut;
    }
}
