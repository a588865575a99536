package io.bulkhead.allocation;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.PathRecord;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The parent's search for one flow's paths, in rounds of requests to domains. It may move between threads, but only one
 * may use it at a time.
 */
public final class Negotiation implements RoundSearch {

    /**
     * The caller must not change the arguments afterwards.
     *
     * @param heldPaths the flow's present reservations, the survivor included, whose bandwidth the new paths may use
     * @param survivor a compliant path that is kept if it has a partner; ignored when one path is sought
     * @param singlePath seek one path, whatever the flow's diversity
     * @param avoidedDomains by domain number: domains that may carry no transit leg
     * @param avoidedLinks by boundary link number
     * @param keepsReservations see {@link LegRequest#getKeepsReservations}
     */
    public record Options(
            List<PathRecord> heldPaths,
            @Nullable PathRecord survivor,
            boolean singlePath,
            BitSet avoidedDomains,
            BitSet avoidedLinks,

            boolean keepsReservations) {
        public Options(
                List<PathRecord> heldPaths,
                @Nullable PathRecord survivor,
                boolean singlePath,
                BitSet avoidedDomains,
                BitSet avoidedLinks) {
            this(heldPaths, survivor, singlePath, avoidedDomains, avoidedLinks, false);
        }
    }

    private final FlowSpec spec;
    private final Options options;
    private final RelatedPaths related;
    private CapacityDeficit earlier = CapacityDeficit.NONE;
    private Planner.@Nullable Lender lender;
    private boolean needsConditions;
    private boolean mayOmitSurvivor;
    private @Nullable TopologyView outsideView;
    private @Nullable Planner planner;
    private CutLedger.Snapshot cuts = CutLedger.Snapshot.NONE;

    /** The flow's endpoints must be in the inventory. */
    public Negotiation(FlowSpec spec, Options options) {
        this(spec, options, RelatedPaths.NONE);
    }

    public Negotiation(FlowSpec spec, Options options, RelatedPaths related) {
        this.spec = spec;
        this.options = options;
        this.related = related;
    }

    /** Before the first {@code advance}, takes over what an earlier refusal of the flow has learned, if the search is the same. */
    public void assumePremises(CapacityDeficit shortage) {
        earlier = shortage;
    }

    /** Before the first {@code advance}, lets {@link #advanceBriefly} use the premises that {@code pool} has for {@code rank}. */
    public void borrowPremises(PremisePool pool, int rank) {
        lender = new Planner.Lender(pool, rank);
    }

    /** Before the first {@code advance}, has the children say under which conditions their corrections hold. */
    public void requestConditions() {
        needsConditions = true;
    }

    /** Before the first {@code advance}, has it seek only a new pair, unless the survivor crosses what a new path must avoid. */
    void permitOmittingSurvivor() {
        mayOmitSurvivor = true;
    }

    @Override
    public void discardHolds() {
        if (planner != null) {
            planner.discardHolds();
        }
    }

    /** Before the first {@code advance}, permits {@link Step.Escalated}. {@code view} is from {@link TopologyView#withOutsideCosts}. */
    public void permitEscalation(TopologyView view) {
        outsideView = view;
    }

    @Override
    public void setCuts(CutLedger.Snapshot newCuts) {
        cuts = newCuts;
    }

    @Override
    public void addAnswer(int domain, LegAnswer answer) {
        if (planner != null) {
            planner.addAnswer(domain, answer);
        }
    }

    /** {@code residualKbps} is by directed boundary link. The links of the last Ask count as held if it was answered. */
    public Step advance(TopologyView view, long[] residualKbps) {
        return getPlanner(view).advance(view, residualKbps, cuts, false);
    }

    @Override
    public Step advanceBriefly(TopologyView view, long[] residualKbps) {
        return getPlanner(view).advance(view, residualKbps, cuts, true);
    }

    @Override
    public Step createInconclusiveResult() {
        Refusal refusal = Refusal.newBuilder()
                .setReason(RefusalReason.SEARCH_LIMIT)
                .setDetail("the search ended with an internal error, which the controller has logged")
                .build();
        return new Step.Refused(refusal, CapacityDeficit.NONE, false);
    }

    /** Returns the number of searches and branches in the latest advance, which is a deterministic measure of its CPU time. */
    @Override
    public int getLastNodeCount() {
        return planner == null ? 0 : planner.getLastNodeCount();
    }

    /**
     * Says that the links of the last Ask no longer fitted. Every link that is full in {@code residualKbps} then stays
     * full for this negotiation: in a storm, thousands of flows would otherwise lose the race for each released hold.
     */
    @Override
    public void recordContention(long[] residualKbps) {
        Objects.requireNonNull(planner).recordContention(residualKbps);
    }

    /**
     * After a refusal, raises the limits on rounds and on each domain's failures, or returns false if it has done so
     * before. The caller may then advance again, if nothing urgent waits: one domain can use up all the rounds.
     */
    @Override
    public boolean extendLimits() {
        return planner != null && planner.extendLimits();
    }

    /** Returns whether a region has answered without one of its domains, which had failed that request. */
    public boolean hasOmittedDomain() {
        return planner != null && planner.hasOmittedDomain();
    }

    private Planner getPlanner(TopologyView view) {
        if (planner == null) {
            planner = new Planner(
                    Demand.resolveSpec(view.topology, spec),
                    options,
                    related,
                    earlier,
                    lender,
                    needsConditions,
                    outsideView);
            if (mayOmitSurvivor) {
                planner.omitSurvivorIfAdmitted(view);
            }
        }
        return planner;
    }
}
