package io.bulkhead.allocation;

import com.google.common.collect.Lists;
import io.bulkhead.allocation.Cut.ChildCondition;
import io.bulkhead.allocation.Findings.CorrectedRequest;
import io.bulkhead.allocation.Negotiation.Options;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reduces what a refused negotiation has learned to a subset that still leaves no paths. A negotiation meets dozens of
 * full links, and some of those gain room all the time. See journal/refusals.md.
 */
final class ProofBuilder {
    /** Further searches only make a long proof a little shorter. */
    private static final int MAX_NODE_COUNT = 400;

    /** {@code bounds} are right while {@code condition} is true. */
    private record Premise(ChildCondition condition, Correction bounds) {
        static Premise ofBounds(CorrectedRequest answer) {
            return new Premise(new ChildCondition(answer, answer.correction().getBoundsConditionId()), answer.bounds());
        }

        static Premise ofCut(CorrectedRequest answer) {
            return new Premise(
                    new ChildCondition(answer, answer.correction().getCutConditionId()),
                    answer.bounds().omitLatencies());
        }
    }

    private final RequestFactory requests;
    private final Options options;
    private final TopologyView view;
    private final Findings findings;
    private int nodeCount;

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
     * @param isReduced the corrections answer the requests of an earlier proof, so none is likely to be redundant
     */
    @Nullable
    RefusalProof buildProof(BitSet fullLinks, boolean isComplete, boolean isReduced) {
        List<CorrectedRequest> answers = findings.correctedRequests.stream()
                .filter(CorrectedRequest::hasConditions)
                .toList();
        List<Premise> premises = new ArrayList<>(Lists.transform(answers, Premise::ofCut));
        boolean isCut = excludesAllPaths(premises, fullLinks);
        if (!isCut) {
            premises = new ArrayList<>(Lists.transform(answers, Premise::ofBounds));
            boolean isProven = isComplete && answers.size() == findings.correctedRequests.size();
            if (!isProven && !excludesAllPaths(premises, fullLinks)) {
                return null;
            }
        }
        if (isCut && isReduced) {
            return createProof(premises, selectLinks(premises, fullLinks));
        }
        // Later answers tend to imply earlier ones, so those are removed first.
        int index = 0;
        for (CorrectedRequest answer : answers) {
            Premise removed = premises.remove(index);
            if (!excludesAllPaths(premises, fullLinks)) {
                premises.add(index, isCut ? removed : Premise.ofCut(answer));
                if (!isCut && !excludesAllPaths(premises, fullLinks)) {
                    premises.set(index, removed);
                }
                index++;
            }
        }
        return createProof(premises, selectLinks(premises, fullLinks));
    }

    /** Starts with every link free, and adds the full links of each candidate until there is none. */
    private BitSet selectLinks(List<Premise> premises, BitSet fullLinks) {
        CandidateSearch search = createSearch(premises);
        BitSet links = new BitSet();
        while (search.getNodeCount() < MAX_NODE_COUNT / 2 && !links.equals(fullLinks)) {
            Candidate candidate = search.findCandidateBriefly(view, link -> !links.get(link));
            if (candidate == null) {
                return search.isTruncated() ? fullLinks : links;
            }
            Arrays.stream(candidate.getLinks()).filter(fullLinks::get).forEach(links::set);
        }
        return fullLinks;
    }

    private boolean excludesAllPaths(List<Premise> premises, BitSet fullLinks) {
        if (nodeCount >= MAX_NODE_COUNT) {
            return false;
        }
        CandidateSearch search = createSearch(premises);
        Candidate candidate = search.findCandidateBriefly(view, link -> !fullLinks.get(link));
        nodeCount += search.getNodeCount();
        return candidate == null && !search.isTruncated();
    }

    private CandidateSearch createSearch(List<Premise> premises) {
        Findings subset = new Findings();
        premises.forEach(premise -> subset.corrections.add(premise.bounds));
        // These only choose branches, which cover every pair.
        subset.srlgConflicts.addAll(findings.srlgConflicts);
        return new CandidateSearch(requests.demand(), options, requests.related(), subset);
    }

    private RefusalProof createProof(List<Premise> premises, BitSet fullLinks) {
        DependencySearch search = new DependencySearch(
                requests.demand(), view, createSearch(premises).getCommonConstraints(), fullLinks);
        return new RefusalProof(
                new Cut(requests, fullLinks, Lists.transform(premises, Premise::condition)),
                List.of(search.findElements(false), search.findElements(true)),
                options);
    }
}
