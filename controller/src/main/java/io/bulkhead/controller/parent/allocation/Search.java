package io.bulkhead.controller.parent.allocation;

import io.bulkhead.allocation.CutLedger;
import io.bulkhead.allocation.RoundSearch;
import io.bulkhead.allocation.Step;
import io.bulkhead.allocation.TopologyView;
import io.bulkhead.controller.parent.child.Round;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One advance of a demand's negotiation. It runs on any thread, and reads nothing of the demand, which may end meanwhile. */
final class Search<T extends Demand> {
    private static final Logger LOG = LoggerFactory.getLogger(Search.class);

    final T demand;
    final int rank;

    private final RoundSearch negotiation;
    private final @Nullable Round answeredRound;
    private final boolean hasLostHolds;
    private @Nullable Step step;

    /** Takes over what {@code demand} has learned since its last search. */
    Search(T demand, RoundSearch negotiation) {
        this.demand = demand;
        this.negotiation = negotiation;
        rank = demand.rank;
        answeredRound = demand.answeredRound;
        hasLostHolds = demand.hasLostHolds;
        demand.answeredRound = null;
        demand.hasLostHolds = false;
    }

    /** Returns the node count. */
    int advanceNegotiation(TopologyView view, long[] availableKbps, CutLedger.Snapshot cuts) {
        runGuarded(() -> {
            if (hasLostHolds) {
                negotiation.discardHolds();
            } else if (answeredRound != null) {
                answeredRound.passAnswers((answer, domain) -> negotiation.addAnswer(domain, answer));
            }
            negotiation.setCuts(cuts);
            return negotiation.advanceBriefly(view, availableKbps);
        });
        return negotiation.getLastNodeCount();
    }

    /** Requires that {@link #getStep} is a {@link Step.Deferred}. */
    void runDeferredSearch() {
        runGuarded(((Step.Deferred) getStep()).search());
    }

    /** The request is stored, so an exception that stopped the controller would stop each of its replicas and successors. */
    private void runGuarded(Supplier<Step> search) {
        try {
            step = search.get();
        } catch (RuntimeException e) {
            LOG.error("The search for flow_key {} failed", demand.flowKey, e);
            step = negotiation.createInconclusiveResult();
        }
    }

    Step getStep() {
        return Objects.requireNonNull(step);
    }

    boolean isObsolete() {
        return demand.state != Demand.State.SEARCHING || demand.search != this;
    }
}
