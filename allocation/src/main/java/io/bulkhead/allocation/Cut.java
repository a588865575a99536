package io.bulkhead.allocation;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.bulkhead.routing.Condition;
import io.bulkhead.routing.IntSets;
import java.util.BitSet;
import java.util.List;

/** The capacity that a flow lacks: these boundary links are too full for it, and these {@link Condition}s of children are true. */
public final class Cut {
    public interface ConditionTest {
        boolean isTrue(int domain, long conditionId);
    }

    record ChildCondition(int domain, long id) {}

    private final RequestFactory requests;

    private final int[] directedLinks;
    private final int[] domains;
    private final long[] conditionIds;

    Cut(RequestFactory requests, BitSet directedLinks, List<ChildCondition> conditions) {
        this.requests = requests;

        this.directedLinks = directedLinks.stream().toArray();
        domains = conditions.stream().mapToInt(ChildCondition::domain).toArray();
        conditionIds = conditions.stream().mapToLong(ChildCondition::id).toArray();
    }

    /** Returns one of its directed links that has room in {@code residualsKbps}, or -1. */
    public int findRelievedLink(long[] residualsKbps) {
        return directedLinks.length == 0
                ? -1
                : IntSets.findMatch(directedLinks, requests.createCapacityTest(residualsKbps, IntSets.EMPTY));
    }

    /** Returns a domain whose condition is false, or -1. It tests every condition. */
    public int findRelievedDomain(ConditionTest conditions) {
        int relievedDomain = -1;
        for (int index = 0; index < domains.length; index++) {
            if (!conditions.isTrue(domains[index], conditionIds[index])) {
                relievedDomain = domains[index];
            }
        }
        return relievedDomain;
    }

    /** Returns a hash of what it says, which flows with the same bandwidth and credits share. */
    public long computeId() {
        Hasher hasher = Hashing.sha256()
                .newHasher()
                .putLong(requests.demand().bandwidthKbps())
                .putBoolean(requests.demand().spec().getBidirectional())
                .putBoolean(requests.keepsReservations())
                .putInt(directedLinks.length);
        for (int link : directedLinks) {
            hasher.putInt(link)
                    .putLong(RequestFactory.sumCreditsKbps(requests.heldPaths(), link))
                    .putLong(RequestFactory.sumCreditsKbps(requests.related().reversePaths(), link ^ 1));
        }
        for (int index = 0; index < domains.length; index++) {
            hasher.putInt(domains[index]).putLong(conditionIds[index]);
        }
        return hasher.hash().asLong();
    }
}
