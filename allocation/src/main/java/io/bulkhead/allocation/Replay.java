package io.bulkhead.allocation;

import io.bulkhead.allocation.Findings.CorrectedRequest;
import io.bulkhead.allocation.Step.DomainRequest;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.routing.IntSets;
import io.bulkhead.routing.InvalidClaimException;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the requests whose corrections refused a flow last time, before any search. Most retries end in the same
 * corrections, and would otherwise need a search for the candidate that leads to each.
 */
final class Replay {
    private final Demand demand;
    private final List<CorrectedRequest> remainingRequests;
    private final List<CorrectedRequest> roundRequests = new ArrayList<>();
    private final Int2ObjectMap<LegAnswer> answersByDomain = new Int2ObjectArrayMap<>();
    private boolean isChanged;

    Replay(Demand demand, List<CorrectedRequest> requests) {
        this.demand = demand;
        remainingRequests = new ArrayList<>(requests);
    }

    /** Returns whether an answer so far differs from the earlier one. */
    boolean isChanged() {
        return isChanged;
    }

    void addAnswer(int domain, LegAnswer answer) {
        answersByDomain.put(domain, answer);
    }

    /** Adds the last round's corrections to {@code findings}, and returns the next step; null once it has ended. */
    @Nullable
    Step advance(TopologyView view, Findings findings) {
        for (CorrectedRequest asked : roundRequests) {
            LegAnswer answer = answersByDomain.get(asked.domain());
            isChanged |= answer == null
                    || !answer.hasCorrection()
                    || !answer.getCorrection().equals(asked.correction());
            try {
                if (answer != null && answer.hasCorrection()) {
                    findings.addCorrection(demand, asked.domain(), asked.request(), answer.getCorrection());
                }
            } catch (InvalidClaimException exception) {
                return new Step.Invalid(asked.domain(), exception.getKind(), exception.getDetail());
            }
        }
        roundRequests.clear();
        answersByDomain.clear();
        isChanged |= remainingRequests.removeIf(request -> !view.isAvailable(request.domain()));
        BitSet domains = new BitSet();
        for (Iterator<CorrectedRequest> requests = remainingRequests.iterator(); requests.hasNext(); ) {
            CorrectedRequest request = requests.next();
            if (!domains.get(request.domain())) {
                domains.set(request.domain());
                roundRequests.add(request);
                requests.remove();
            }
        }
        return roundRequests.isEmpty()
                ? null
                : new Step.Ask(
                        IntSets.EMPTY,
                        roundRequests.stream()
                                .map(asked -> new DomainRequest(
                                        asked.domain(),
                                        asked.request().toBuilder()
                                                .setNeedsConditions(findings.needsConditions)
                                                .build()))
                                .toList(),
                        domains);
    }
}
