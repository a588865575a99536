package io.bulkhead.routing;

import com.google.common.collect.Lists;
import io.bulkhead.routing.Cut.ChildCondition;
import io.bulkhead.routing.Findings.CorrectedRequest;
import io.bulkhead.routing.Negotiation.Options;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reduces what a refused negotiation has learned to a subset that still leaves no paths. A negotiation meets dozens of
 * full links, and some of those gain room all the time. See journal/refusals.md.
 */
final class ProofBuilder {
    /** Further searches only make a long proof a little shorter. */
    private static final int MAX_SEARCH_COUNT = 96;

    /** {@code bounds} are right while {@code condition} is true. */
    private record Premise(ChildCondition condition, Correction bounds) {
        static Premise ofBounds(CorrectedRequest answer) {
            return new Premise(new ChildCondition(answer.domain(), answer.correction().getBoundsConditionId()), answer.bounds());
        }

        static Premise ofCut(CorrectedRequest answer) {
            return new Premise(new ChildCondition(answer.domain(), answer.correction().getCutConditionId()), answer.bounds().omitLatencies());
        }
    }

    private final RequestFactory requests;
    private final Options options;
    private final TopologyView view;
    private final Findings findings;
    private int searchCount;

    ProofBuilder(RequestFactory requests, Options options, TopologyView view, Findings findings) {
        this.requests = requests;
        this.options = options;
        this.view = view;
        this.findings = findings;
    }

    /**
     * Returns null if the corrections that have conditions, and {@code fullLinks}, prove nothing.
     *
     * @param isComplete a complete search has shown that all corrections and {@code fullLinks} leave no paths
     */
    @Nullable RefusalProof buildProof(BitSet fullLinks, boolean isComplete) {
        List<CorrectedRequest> answers = findings.correctedRequests.stream().filter(CorrectedRequest::hasConditions).toList();
        // Usually the flow cannot leave its source, or reach its destination.
        for (CorrectedRequest answer : Lists.reverse(answers)) {
            if (requests.demand().isEndDomain(answer.domain()) && searchCount < 2) {
                List<Premise> premises = List.of(Premise.ofCut(answer));
                if (excludesAllPaths(premises, new BitSet())) {
                    return createProof(premises, new BitSet());
                }
            }
        }
        List<Premise> premises = new ArrayList<>(Lists.transform(answers, Premise::ofBounds));
        boolean isProven = isComplete && answers.size() == findings.correctedRequests.size();
        if (!isProven && !excludesAllPaths(premises, fullLinks)) {
            return null;
        }
        weakenPremises(premises, answers, fullLinks);
        return createProof(premises, selectLinks(premises, fullLinks));
    }

    /** Removes each premise if possible, or else its latencies. Later answers tend to imply earlier ones. */
    private void weakenPremises(List<Premise> premises, List<CorrectedRequest> answers, BitSet fullLinks) {
        int index = 0;
        for (CorrectedRequest answer : answers) {
            Premise exact = premises.remove(index);
            if (!excludesAllPaths(premises, fullLinks)) {
                premises.add(index, Premise.ofCut(answer));
                if (!excludesAllPaths(premises, fullLinks)) {
                    premises.set(index, exact);
                }
                index++;
            }
        }
    }

    private BitSet selectLinks(List<Premise> premises, BitSet fullLinks) {
        if (fullLinks.isEmpty() || excludesAllPaths(premises, new BitSet())) {
            return new BitSet();
        }
        BitSet links = (BitSet) fullLinks.clone();
        for (int link = links.nextSetBit(0); link >= 0; link = links.nextSetBit(link + 1)) {
            links.clear(link);
            links.set(link, !excludesAllPaths(premises, links));
        }
        return links;
    }

    private boolean excludesAllPaths(List<Premise> premises, BitSet fullLinks) {
        return searchCount++ < MAX_SEARCH_COUNT && createSearch(premises).provesNoCandidate(view, link -> !fullLinks.get(link));
    }

    private CandidateSearch createSearch(List<Premise> premises) {
        Findings subset = new Findings();
        premises.forEach(premise -> subset.corrections.add(premise.bounds));
        // These only choose branches, which cover every pair.
        subset.srlgConflicts.addAll(findings.srlgConflicts);
        return new CandidateSearch(requests.demand(), options, requests.related(), subset);
    }

    private RefusalProof createProof(List<Premise> premises, BitSet fullLinks) {
        DependencySearch search = new DependencySearch(requests.demand(), view, createSearch(premises).getCommonConstraints(), fullLinks);
        return new RefusalProof(
                new Cut(requests, fullLinks, Lists.transform(premises, Premise::condition)),
                List.of(search.findElements(false), search.findElements(true)),
                options);
    }
}
