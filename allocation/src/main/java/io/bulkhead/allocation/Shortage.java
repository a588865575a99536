package io.bulkhead.allocation;

import io.bulkhead.model.Refusal;
import io.bulkhead.routing.IntSets;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Where a refused flow lacked capacity. Its searches tested no other full link, so in the same topology the refusal
 * holds until one of these boundary links, or the interior of one of these domains, has room for it.
 */
public final class Shortage {
    public static final Shortage NONE = new Shortage(new BitSet(), new Findings(), null, false, null, null);

    /** A longer list may have gathered requests that no longer matter, and is dropped. */
    private static final int MAX_REPLAY_COUNT = 10;

    private final int[] directedLinks;
    private final int[] domains;
    /** Null if there are no links to test. */
    private final @Nullable RequestFactory requests;

    private final boolean isForPair;
    private final @Nullable RefusalProof proof;

    /** Null unless the search was complete. */
    final @Nullable Refusal refusal;

    /** Those of the proof. Without one, all of them, or null if there were too many. */
    final @Nullable List<Findings.CorrectedRequest> correctedRequests;

    Shortage(
            BitSet directedLinks,
            Findings findings,
            @Nullable RequestFactory requests,
            boolean isForPair,
            @Nullable Refusal refusal,
            @Nullable RefusalProof proof) {
        this.proof = proof;
        this.refusal = refusal;
        this.isForPair = isForPair;
        if (proof != null) {
            correctedRequests = proof.cut().answers;
        } else {
            correctedRequests = findings.correctedRequests.size() > MAX_REPLAY_COUNT
                    ? null
                    : List.copyOf(findings.correctedRequests);
        }
        this.directedLinks = directedLinks.stream().toArray();
        domains = findings.fullDomains.stream().toArray();
        this.requests = requests;
    }

    public boolean isEmpty() {
        return directedLinks.length == 0 && domains.length == 0;
    }

    public @Nullable RefusalProof findProof() {
        return proof;
    }

    /** Returns one of its domains that satisfies {@code predicate}, or -1. */
    public int findDomain(IntPredicate predicate) {
        return IntSets.findMatch(domains, predicate);
    }

    /** Returns whether it has a direction of the boundary link {@code link}. */
    public boolean hasLink(int link) {
        return IntSets.findMatch(directedLinks, directedLink -> directedLink >> 1 == link) >= 0;
    }

    /** Returns one of its directed links that has room in {@code residualsKbps}, or -1. */
    public int findRelievedLink(long[] residualsKbps) {
        return requests == null
                ? -1
                : IntSets.findMatch(directedLinks, requests.createCapacityTest(residualsKbps, IntSets.EMPTY));
    }

    /** Returns whether a negotiation with these arguments poses the same problem as the one that was refused. */
    boolean appliesTo(RequestFactory newRequests, boolean needsPair) {
        return newRequests.equals(requests) && needsPair == isForPair;
    }
}
