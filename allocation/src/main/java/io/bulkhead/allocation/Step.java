package io.bulkhead.allocation;

import io.bulkhead.model.Refusal;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.allocation.PackedRequest;
import io.bulkhead.routing.InvalidClaimException;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/** What the caller of {@link Negotiation#advance} or {@link RegionNegotiation#advance} must do next. Every step but {@link Ask} and {@link Deferred} is final. */
public sealed interface Step {
    /**
     * Hold {@code directedLinks} in place of those of the previous Ask, release the holds in domains outside
     * {@code domains}, send the requests, and advance again once all are answered. If the links no longer fit,
     * advance again without answers.
     *
     * @param directedLinks the boundary links of the candidate's new paths; a bidirectional flow also holds their
     *     opposite directions
     * @param requests never empty; at most one for each domain
     * @param domains the numbers of the domains on the candidate's new paths
     * @param charge the cuts that the requested legs cross
     */
    @SuppressWarnings("ArrayRecordComponent") // Steps are consumed, never compared.
    record Ask(int[] directedLinks, List<DomainRequest> requests, BitSet domains, CutLedger.Charge charge)
            implements Step {}

    record DomainRequest(int domain, PackedRequest packed) {}

    /** Only from {@link Negotiation#advanceBriefly}: {@code search} can take 100 ms, and returns any other step. */
    record Deferred(Supplier<Step> search) implements Step {}

    /**
     * The links and domains of the last Ask hold exactly {@code newPaths}.
     *
     * @param newPaths in order of latency, with version and route label 0
     * @param reversePaths for a bidirectional flow, each of {@code newPaths} reversed; otherwise empty
     * @param keepsSurvivor the one new path is the partner of the survivor
     */
    record Agreed(List<PathRecord> newPaths, List<PathRecord> reversePaths, boolean keepsSurvivor) implements Step {}

    /**
     * A region's answer to its parent. If it has legs, the links and domains of the last Ask hold exactly those.
     *
     * @param reverseLegs for a bidirectional request, the legs of the opposite direction; otherwise empty
     */
    record Answered(LegAnswer answer, List<RegionLeg> legs, List<RegionLeg> reverseLegs) implements Step {}

    /** The flow has no compliant paths. More capacity in {@code shortage} might change that, and so might {@link Negotiation#extendLimits} if {@code hasReachedLimit}. */
    record Refused(Refusal refusal, CapacityDeficit shortage, boolean hasReachedLimit) implements Step {
        public boolean capacityLimited() {
            return !shortage.isEmpty();
        }
    }

    /** Paths that leave this region are much shorter than any inside it, so the group above should route the flow. */
    record Escalated() implements Step {}

    /** The domain's answer was invalid; {@code kind} is a constant of {@link InvalidClaimException}. */
    record Invalid(int domain, String kind, String detail) implements Step {}
}
