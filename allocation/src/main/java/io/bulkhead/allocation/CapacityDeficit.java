package io.bulkhead.allocation;

import io.bulkhead.allocation.Findings.SrlgConflict;
import io.bulkhead.allocation.Negotiation.Options;
import io.bulkhead.model.Refusal;
import io.bulkhead.routing.BoundaryTopology;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a failed search met: full boundary links, and the children's corrections. These are lower bounds, so in the same
 * topology the flow has no paths until one of them lapses.
 */
public final class CapacityDeficit {
    public static final CapacityDeficit NONE = new CapacityDeficit(null, Cut.NONE, List.of(), new BitSet(0), null);

    /** The input of the search. {@code srlgConflicts} only choose branches, which cover every pair. */
    record Problem(
            RequestFactory requests,
            Options options,
            boolean isForPair,
            List<SrlgConflict> srlgConflicts,
            SearchHints hints) {}

    final @Nullable Problem problem;
    final List<Premise> premises;

    /** Null unless the search was complete, and the topology is the same. */
    final @Nullable Refusal refusal;

    /** Its full links, and the conditions of its premises. */
    public final Cut cut;

    /** The children with a correction that depended on capacity. */
    private final BitSet fullDomains;

    CapacityDeficit(
            @Nullable Problem problem, Cut cut, List<Premise> premises, BitSet fullDomains, @Nullable Refusal refusal) {
        this.problem = problem;
        this.cut = cut;
        this.premises = premises;
        this.fullDomains = fullDomains;
        this.refusal = refusal;
    }

    /** Returns whether more capacity would change nothing. */
    public boolean isEmpty() {
        return !cut.hasLinks() && fullDomains.isEmpty();
    }

    /** Returns whether the flow lacked capacity inside {@code domain}. */
    public boolean hasDomain(int domain) {
        return fullDomains.get(domain);
    }

    /** Returns the domains in which, or at an exit of which, the flow lacked capacity. */
    public IntStream listDomains(BoundaryTopology topology) {
        return IntStream.concat(fullDomains.stream(), cut.listDirectedLinks().map(topology::getFromDomain));
    }

    /** Returns whether it has a direction of the boundary link {@code link}. */
    public boolean hasLink(int link) {
        return cut.hasDirectedLink(2 * link) || cut.hasDirectedLink(2 * link + 1);
    }

    /** Returns what is left without the corrections that have lapsed, or that cannot be tested. */
    public CapacityDeficit retainPremises(Cut.ConditionTest conditions, boolean isSameTopology) {
        return new CapacityDeficit(
                problem,
                cut,
                premises.stream()
                        .map(premise -> premise.findValidPart(conditions))
                        .filter(Objects::nonNull)
                        .toList(),
                fullDomains,
                isSameTopology ? refusal : null);
    }

    /** Returns the same premises, for a search that no longer avoids the domains that satisfy {@code isAdmitted}. */
    public CapacityDeficit admitDomains(IntPredicate isAdmitted) {
        if (problem == null || problem.options.avoidedDomains().stream().noneMatch(isAdmitted)) {
            return this;
        }
        BitSet avoidedDomains = new BitSet();
        problem.options.avoidedDomains().stream().filter(isAdmitted.negate()).forEach(avoidedDomains::set);
        Options old = problem.options;
        Options options = new Options(
                old.heldPaths(),
                old.survivor(),
                old.singlePath(),
                avoidedDomains,
                old.avoidedLinks(),
                old.keepsReservations());
        return new CapacityDeficit(
                new Problem(problem.requests, options, problem.isForPair, problem.srlgConflicts, problem.hints),
                cut,
                premises,
                fullDomains,
                null);
    }

    /**
     * Returns the same search under these premises, or null if there was no search. Its first step is {@link Step.Refused}
     * if the flow still has no paths, and costs no round. Most premises are about a new pair, so it omits the survivor if it can.
     */
    public @Nullable Negotiation createRecheck() {
        if (problem == null) {
            return null;
        }
        Negotiation recheck = new Negotiation(
                problem.requests().demand().spec(),
                problem.options(),
                problem.requests().related());
        recheck.permitOmittingSurvivor();
        recheck.assumePremises(this);
        recheck.requestConditions();
        return recheck;
    }
}
