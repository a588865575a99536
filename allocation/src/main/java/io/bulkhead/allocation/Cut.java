package io.bulkhead.allocation;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.routing.Condition;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The capacity that a flow lacks: these boundary links are too full for it, and these {@link Condition}s of children are true. */
public final class Cut {
    public interface ConditionTest {
        boolean isTrue(int domain, long conditionId);
    }

    /** Hears of the parts of a cut that no longer hold. */
    public interface LapseListener {
        void onConditionFalse(int domain, long conditionId);

        void onLinkFree(int directedLink);
    }

    record ChildCondition(int domain, long id) {}

    public static final Cut NONE = new Cut();

    /**
     * Three values for each link: its number, the residual at which the flow fits, and the same for the opposite direction.
     * From {@link #conditionsOffset} on, two for each condition: its domain and its ID. Thousands of cuts are tested at a time,
     * and one array costs one cache miss.
     */
    private final long[] values;

    private final int conditionsOffset;

    private Cut() {
        values = new long[0];
        conditionsOffset = 0;
    }

    Cut(RequestFactory requests, BitSet directedLinks, List<ChildCondition> conditions) {
        conditionsOffset = 3 * directedLinks.cardinality();
        values = new long[conditionsOffset + 2 * conditions.size()];
        long bandwidthKbps = requests.demand().bandwidthKbps();
        RelatedPaths related = requests.related();
        List<PathRecord> creditedPaths = related.addReplacedPaths(requests.heldPaths());
        List<PathRecord> reversePaths = related.addReplacedPaths(related.reversePaths());
        int index = 0;
        for (int link = directedLinks.nextSetBit(0); link >= 0; link = directedLinks.nextSetBit(link + 1)) {
            values[index++] = link;
            values[index++] = bandwidthKbps - RequestFactory.sumCreditsKbps(creditedPaths, link);
            values[index++] = requests.demand().spec().getBidirectional()
                    ? bandwidthKbps - RequestFactory.sumCreditsKbps(reversePaths, link ^ 1)
                    : Long.MIN_VALUE;
        }
        for (ChildCondition condition : conditions) {
            values[index++] = condition.domain;
            values[index++] = condition.id;
        }
    }

    boolean hasLinks() {
        return conditionsOffset > 0;
    }

    IntStream listDirectedLinks() {
        return IntStream.range(0, conditionsOffset / 3).map(index -> (int) values[3 * index]);
    }

    boolean hasDirectedLink(int directedLink) {
        return listDirectedLinks().anyMatch(link -> link == directedLink);
    }

    /** Tests every condition, and every link against {@code residualsKbps}. Returns whether any has lapsed. */
    public boolean findLapses(ConditionTest conditions, long[] residualsKbps, @Nullable LapseListener listener) {
        boolean hasLapsed = false;
        for (int index = 0; index < conditionsOffset; index += 3) {
            int link = (int) values[index];
            if (residualsKbps[link] >= values[index + 1] && residualsKbps[link ^ 1] >= values[index + 2]) {
                hasLapsed = true;
                if (listener != null) {
                    listener.onLinkFree(link);
                }
            }
        }
        for (int index = conditionsOffset; index < values.length; index += 2) {
            if (!conditions.isTrue((int) values[index], values[index + 1])) {
                hasLapsed = true;
                if (listener != null) {
                    listener.onConditionFalse((int) values[index], values[index + 1]);
                }
            }
        }
        return hasLapsed;
    }

    /** Returns a hash of what it says, which flows with the same bandwidth and credits share. */
    public long computeId() {
        Hasher hasher = Hashing.sha256().newHasher().putInt(conditionsOffset);
        Arrays.stream(values).forEach(hasher::putLong);
        return hasher.hash().asLong();
    }
}
