package io.bulkhead.allocation;

import com.google.common.primitives.Ints;
import io.bulkhead.allocation.Negotiation.Options;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.FullSwitches;
import io.bulkhead.routing.Latency;
import io.bulkhead.routing.Refusals;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Finds a flow's next candidate from the advertised costs and the findings so far, or explains why there is none. */
final class CandidateSearch {
    final SearchHints hints = new SearchHints();

    /** Of the latest search for new paths, if it has failed. */
    Obstacles obstacles = new Obstacles();

    private final Demand demand;
    private final Options options;
    private final Findings findings;
    private final boolean hasGroupPaths;

    /** What the operator ruled out. */
    private final PathConstraints requiredConstraints;

    /** {@link #requiredConstraints} if the flow were in no diversity group. */
    private final PathConstraints ungroupedConstraints;

    private boolean truncated;
    private int nodeCount;

    CandidateSearch(Demand demand, Options options, RelatedPaths related, Findings findings) {
        this.demand = demand;
        this.options = options;
        this.findings = findings;
        PathConstraints constraints = PathConstraints.NONE.withoutLinks(options.avoidedLinks());
        for (int index = 0; index < demand.spec().getExcludeDomainsCount(); index++) {
            DomainEntry domain = demand.topology().findDomain(demand.spec().getExcludeDomains(index));
            if (domain != null) {
                constraints = constraints.withoutDomain(domain.getNumber());
            }
        }
        ungroupedConstraints = constraints;
        hasGroupPaths = !related.groupPaths().isEmpty();
        requiredConstraints =
                hasGroupPaths ? RelatedPathRules.avoidGroup(constraints, related.groupPaths()) : constraints;
    }

    /** Returns the number of its searches, and of their branches. */
    int getNodeCount() {
        return nodeCount;
    }

    boolean isTruncated() {
        return truncated;
    }

    boolean needsPair() {
        return demand.spec().getDiversityCount() > 0 && !options.singlePath();
    }

    /** Returns a refusal if the source or the destination domain rules out every path. */
    @Nullable
    Refusal checkEndDomains(TopologyView view) {
        int[] endDomains = {demand.sourceDomain(), demand.destinationDomain()};
        for (int domain : endDomains) {
            if (requiredConstraints.avoidsDomain(domain)) {
                return Refusals.createRefusal(
                        RefusalReason.NO_PATH, "exclude_domains has " + getId(domain) + ", which has an endpoint");
            }
        }
        for (int domain : endDomains) {
            if (!view.isAvailable(domain)) {
                return Refusals.createRefusal(
                        RefusalReason.DOMAIN_UNAVAILABLE, getId(domain) + " has an endpoint and is unavailable");
            }
        }
        return null;
    }

    /** Returns whether a new path may use all links and domains of {@code path}. A survivor stays valid where it may not. */
    boolean admitsPath(TopologyView view, PathRecord path) {
        PathConstraints constraints = getConstraints();
        IntPredicate admitsDomain = domain -> view.isFullyAvailable(domain)
                && !view.hasSilentSwitches(domain)
                && (demand.isEndDomain(domain) || !constraints.avoidsDomain(domain));
        return !hasGroupPaths
                && admitsDomain.test(demand.sourceDomain())
                && path.getRoute().getLinksList().stream()
                        .allMatch(link -> view.isUsable(link)
                                && !constraints.avoidsLink(link)
                                && admitsDomain.test(demand.topology().getToDomain(link)));
    }

    @Nullable
    Candidate findPartner(TopologyView view, IntPredicate hasCapacity, PathRecord survivor, int maxLatencyUs) {
        return findPartner(createFinder(view, hasCapacity), survivor, maxLatencyUs);
    }

    private @Nullable Candidate findPartner(AbstractPathFinder finder, PathRecord survivor, int maxLatencyUs) {
        nodeCount++;
        return findSinglePath(finder, finder.risks.avoidPath(getConstraints(), survivor), maxLatencyUs);
    }

    /** Tries briefly to find new paths in {@code graph} whose total latency is at most {@code maxTotalUs}. */
    @Nullable
    Candidate findAlternative(SearchGraph graph, @Nullable PathRecord survivor, int maxTotalUs) {
        AbstractPathFinder finder = new AbstractPathFinder(demand, graph);
        return survivor == null
                ? findPaths(finder, getConstraints(), maxTotalUs, PairSearch.OPTIONAL_NODE_COUNT)
                : findPartner(finder, survivor, Math.min(maxTotalUs, demand.boundUs()));
    }

    @Nullable
    Candidate findCandidate(TopologyView view, IntPredicate hasCapacity) {
        AbstractPathFinder finder = createFinder(view, hasCapacity);
        Candidate candidate = findPaths(finder, getConstraints());
        // A transit domain must not be able to exhaust the search for paths that could avoid it.
        while (truncated && dropCostliestDomain()) {
            candidate = findPaths(finder, getConstraints());
        }

        return candidate;
    }

    /** Returns null if there is no candidate, or if {@link #isTruncated} after a few branches. */
    @Nullable
    Candidate findCandidateBriefly(TopologyView view, IntPredicate hasCapacity) {
        AbstractPathFinder finder = createFinder(view, hasCapacity);
        return findPaths(finder, getConstraints(), PairSearch.NO_TOTAL_LIMIT, PairSearch.BRIEF_NODE_COUNT);
    }

    private AbstractPathFinder createFinder(TopologyView view, IntPredicate hasCapacity) {
        return new AbstractPathFinder(demand, new SearchGraph(view, hasCapacity, FlowCuts.NONE, hints));
    }

    /** Returns what holds for every path of the flow, whatever its partner. */
    PathConstraints getCommonConstraints() {
        return findings.applyUnconditionalBounds(getConstraints(), !needsPair());
    }

    /** Returns whether the flow's new paths can have at most {@code maxTotalUs} together if one leaves this region. */
    boolean hasOutsideCandidate(
            TopologyView outsideView, IntPredicate hasCapacity, @Nullable PathRecord survivor, int maxTotalUs) {
        if (!outsideView.isAvailable(demand.sourceDomain()) || !outsideView.isAvailable(demand.destinationDomain())) {
            return false;
        }
        Candidate candidate = findAlternative(new SearchGraph(outsideView, hasCapacity), survivor, maxTotalUs);
        int outside = demand.topology().getOutsideDomain();
        return candidate != null && candidate.paths.stream().anyMatch(path -> path.visitsDomain(outside));
    }

    /** Drops the transit domain whose corrections have the most branches, and returns whether there was one. */
    private boolean dropCostliestDomain() {
        int[] branchCounts = new int[demand.topology().getDomainCount()];
        for (Correction correction : findings.corrections) {
            if (!correction.isUnconditional()
                    && !demand.isEndDomain(correction.domain())
                    && !findings.droppedDomains.get(correction.domain())) {
                branchCounts[correction.domain()] += correction.alternatives().size();
            }
        }
        int maxBranchCount = Ints.max(branchCounts);
        if (maxBranchCount > 0) {
            findings.dropDomain(Ints.indexOf(branchCounts, maxBranchCount));
        }
        return maxBranchCount > 0;
    }

    private PathConstraints getConstraints() {
        return requiredConstraints.withoutDomains(options.avoidedDomains()).withoutDomains(findings.droppedDomains);
    }

    private @Nullable Candidate findPaths(AbstractPathFinder finder, PathConstraints constraints) {
        return findPaths(finder, constraints, PairSearch.NO_TOTAL_LIMIT, PairSearch.MAX_NODE_COUNT);
    }

    private @Nullable Candidate findPaths(
            AbstractPathFinder finder, PathConstraints constraints, int maxTotalUs, int maxNodeCount) {
        nodeCount++;
        if (!needsPair()) {
            return findSinglePath(finder, constraints, Math.min(maxTotalUs, demand.boundUs()));
        }
        PairSearch search = new PairSearch(demand, finder, finder.risks, findings, maxTotalUs, maxNodeCount);
        Candidate candidate = search.findPair(findings.applyUnconditionalBounds(constraints, false), finder.graph);
        obstacles = search.getObstacles();
        truncated = candidate == null && search.isTruncated();
        nodeCount += search.getNodeCount();
        return candidate;
    }

    private @Nullable Candidate findSinglePath(AbstractPathFinder finder, PathConstraints constraints, int limitUs) {
        AbstractPath path = finder.findPath(findings.applyUnconditionalBounds(constraints, true), limitUs);
        if (path == null) {
            obstacles = new Obstacles();
            obstacles.branchedCorrections.addAll(findings.corrections);
            finder.graph.addObstacles(obstacles);
        }
        return path == null ? null : new Candidate(demand, List.of(path), List.of(constraints));
    }

    /** Returns whether {@link #explainRefusal} may search for a pair again. */
    boolean needsLongExplanation(TopologyView view) {
        return needsPair() && omitsDomains(view);
    }

    private boolean omitsDomains(TopologyView view) {
        return !view.getOptimisticView().equals(view)
                || !options.avoidedDomains().isEmpty()
                || !findings.droppedDomains.isEmpty();
    }

    private Refusal explainOmittedDomain(int region) {
        return Refusals.createRefusal(
                RefusalReason.DOMAIN_UNAVAILABLE,
                "paths may exist through a domain in " + getId(region) + " that is unavailable, excluded or slow");
    }

    /** Explains why {@link #findCandidate} returned null. */
    Refusal explainRefusal(TopologyView view, IntPredicate hasCapacity, boolean capacityLimited) {
        if (demand.isEndDomain(findings.unavailableRegion)) {
            return Refusals.createRefusal(
                    RefusalReason.DOMAIN_UNAVAILABLE,
                    "the domain of an endpoint in " + getId(findings.unavailableRegion) + " is unavailable");
        }
        if (truncated) {
            return Refusals.createRefusal(
                    RefusalReason.SEARCH_LIMIT,
                    "no diverse pair was found in " + PairSearch.MAX_NODE_COUNT + " branches");
        }
        Refusal refusal = findBlockingDomain(view, hasCapacity);
        if (refusal != null) {
            return refusal;
        }
        // The optimistic search keeps the corrections, and a region makes those without its absent domains.
        for (Correction correction : capacityLimited ? List.<Correction>of() : findings.corrections) {
            if (view.isAvailable(correction.domain()) && !view.isFullyAvailable(correction.domain())) {
                return explainOmittedDomain(correction.domain());
            }
        }
        if (findings.isInconclusive()) {
            int region = findings.findRegionWithFaultyDomain();
            if (region != BoundaryTopology.NO_DOMAIN) {
                return explainOmittedDomain(region);
            }
            return Refusals.createRefusal(
                    RefusalReason.SEARCH_LIMIT, "a domain rejected legs without proof that it has none");
        }
        refusal = hasGroupPaths
                ? explainGroup(view, capacityLimited)
                : explainConstraints(view, hasCapacity, capacityLimited);
        return findings.fullSwitchDomain == BoundaryTopology.NO_DOMAIN
                ? refusal
                : FullSwitches.addCause(refusal, getId(findings.fullSwitchDomain));
    }

    /** Returns a refusal if paths may exist through a domain that is unavailable, avoided or dropped. */
    private @Nullable Refusal findBlockingDomain(TopologyView view, IntPredicate hasCapacity) {
        if (!omitsDomains(view)) {
            return null;
        }
        Refusal silentSwitchRefusal = null;
        Candidate candidate =
                findPaths(new AbstractPathFinder(demand, view.getOptimisticView(), hasCapacity), requiredConstraints);
        for (AbstractPath path : candidate == null ? List.<AbstractPath>of() : candidate.paths) {
            for (int leg = 0; leg < path.getLegCount(); leg++) {
                int domain = path.getDomain(leg);
                if (view.isAvailable(domain) && !view.isFullyAvailable(domain)) {
                    return explainOmittedDomain(domain);
                }
                if (view.hasSilentSwitches(domain)) {
                    silentSwitchRefusal = Refusals.createRefusal(
                            RefusalReason.DOMAIN_UNAVAILABLE,
                            "paths may exist through a switch in " + getId(domain)
                                    + " that does not answer its controller");
                }
                if (leg == 0 || leg == path.links.length) {
                    continue;
                }
                if (!view.isAvailable(domain) || options.avoidedDomains().get(domain)) {
                    return Refusals.createRefusal(
                            RefusalReason.DOMAIN_UNAVAILABLE,
                            "paths may exist through " + getId(domain) + ", which is unavailable for transit");
                }
                if (findings.droppedDomains.get(domain)) {
                    return Refusals.createRefusal(
                            RefusalReason.SEARCH_LIMIT,
                            "paths may exist through " + getId(domain) + ", which rejected too many requests");
                }
            }
        }
        return silentSwitchRefusal;
    }

    /** The corrections depend on the group's paths, so only the advertised costs can show another cause. */
    private Refusal explainGroup(TopologyView view, boolean capacityLimited) {
        AbstractPath shortest = new AbstractPathFinder(demand, view, link -> true)
                .findPath(ungroupedConstraints.withoutDomains(options.avoidedDomains()), Latency.UNBOUNDED);
        int leastLatencyUs = shortest == null ? Latency.UNREACHABLE : shortest.latencyUs;
        return leastLatencyUs > demand.boundUs()
                ? Refusals.explainNoSinglePath(demand.spec(), leastLatencyUs)
                : Refusals.explainGroup(demand.spec(), needsPair(), capacityLimited);
    }

    private Refusal explainConstraints(TopologyView view, IntPredicate hasCapacity, boolean capacityLimited) {
        PathConstraints corrected = getCommonConstraints();
        // Corrections that do not depend on capacity are true latencies, which matters for a leg between two endpoints.
        AbstractPath shortest = new AbstractPathFinder(demand, view, link -> true)
                .findPath(findings.fullDomains.isEmpty() ? corrected : getConstraints(), Latency.UNBOUNDED);
        int leastLatencyUs = shortest == null ? Latency.UNREACHABLE : shortest.latencyUs;
        if (needsPair()
                && new AbstractPathFinder(demand, view, hasCapacity).findPath(corrected, demand.boundUs()) != null) {
            return Refusals.explainNoDiversePath(demand.spec(), leastLatencyUs, capacityLimited);
        }
        return Refusals.explainNoSinglePath(demand.spec(), leastLatencyUs);
    }

    private String getId(int domain) {
        return demand.topology().getDomain(domain).getId();
    }
}
