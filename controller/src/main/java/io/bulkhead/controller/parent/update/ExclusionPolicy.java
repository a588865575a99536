package io.bulkhead.controller.parent.update;

import com.google.common.primitives.Ints;
import io.bulkhead.allocation.Step;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.LinkFaults;
import io.bulkhead.controller.parent.child.MemberLimits;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Impairment;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.RouteLeaves;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * What the successive searches of one update leave out. The first level avoids every last resort, and the last none. Those
 * between avoid one each, so that an honest domain which the flow cannot do without does not bring a liar back in. The
 * last is omitted if a domain has just used up its deadline. While there are {@link LinkFaults}, each search is made first
 * without the faulty links, those inside children too. Domains are {@linkplain RouteLeaves leaf numbers}.
 */
final class ExclusionPolicy {
    private static final int MAX_SINGLE_COUNT = 3;
    private static final BitSet NO_DOMAINS = new BitSet(0);

    /** What one search avoids beyond the exclusions. */
    private record Level(BitSet domains, boolean avoidsSuspectLinks) {}

    /** Of nearly every flow of a storm. */
    private static final List<Level> ONLY_LEVELS = List.of(new Level(NO_DOMAINS, true));

    private static final BitSet NO_LINKS = new BitSet(0);

    /** It excludes a domain or link on evidence that will expire. */
    final boolean isTemporary;

    private final BoundaryTopology topology;
    private final LinkFaults linkFaults;

    // These sets may be shared among updates, so none is changed after the constructor.
    private BitSet excludedDomains;
    private BitSet excludedLinks = NO_LINKS;
    /** The links before the observers of the flow's losses. */
    private final BitSet suspectLinks;

    private final BitSet lastResorts;

    // Of the TrustRegistry, which replaces them instead of changing them.
    private final BitSet commonLastResorts;
    private final BitSet commonExclusions;

    /** The last resorts that a search avoids only at some of their ports, and those ports. */
    private final Map<Integer, BitSet> suspectPortsByRegion;

    private final List<Level> levels;

    /** The last resorts with about the highest penalty and fault score. A domain that caused every failure is one of them. */
    private final int[] suspects;

    /** The number of {@link #levels} that avoid one of {@link #suspects}. */
    private final int suspectLevelCount;

    /** The suspects, or the domains at the impairments of the flow's paths if they are more. */
    private final int[] faults;

    private boolean admitsFaultyLinks;
    private int level;

    ExclusionPolicy(ParentContext parent, DomainFaultScores scores, Flow flow, long nowNs) {
        TrustRegistry trust = parent.trust();
        topology = parent.topology();
        linkFaults = trust.getLinkFaults();
        commonExclusions = trust.getExcludedLeaves();
        commonLastResorts = trust.getLastResortLeaves();
        excludedDomains = parent.network().addDrainedDomains(commonExclusions);
        FailureHistory history = FailureHistory.refreshHistory(parent, scores, flow, nowNs);
        if ((history == null || !history.avoidsAnything())
                && commonLastResorts.isEmpty()
                && !topology.hasRegions()
                && !hasImpairedPath(flow)) {
            isTemporary = false;
            suspects = IntArrays.EMPTY_ARRAY;
            faults = suspects;
            suspectLevelCount = 1;
            lastResorts = NO_DOMAINS;
            suspectLinks = NO_LINKS;
            suspectPortsByRegion = Map.of();
            levels = ONLY_LEVELS;
            return;
        }
        excludedDomains = (BitSet) excludedDomains.clone();
        lastResorts = (BitSet) commonLastResorts.clone();
        suspectLinks = new BitSet(0);
        suspectPortsByRegion = new TreeMap<>();
        levels = new ArrayList<>(1);
        boolean hasExclusions =
                history != null && history.addAvoided(topology, excludedDomains, lastResorts, suspectLinks);
        lastResorts.stream()
                .filter(domain -> FailureHistory.getPenalty(flow, domain) < FailureHistory.LAST_RESORT_PENALTY)
                .forEach(domain -> suspectPortsByRegion.put(domain, trust.getSuspectPorts(domain, nowNs)));
        suspectPortsByRegion.values().removeIf(BitSet::isEmpty);
        BitSet impairingDomains = new BitSet(0);
        for (Flow direction : flow.getDirections()) {
            direction.getPaths().forEach(path -> avoidImpairment(path, impairingDomains, nowNs));
        }
        lastResorts.or(impairingDomains);
        lastResorts.andNot(excludedDomains);
        admitEndpoint(parent.children().getSource(flow), flow.source);
        admitEndpoint(parent.children().getChild(flow.destination.getDomain()), flow.destination);
        int[] ranked = lastResorts.isEmpty()
                ? new int[0]
                : lastResorts.stream()
                        .boxed()
                        .sorted(Comparator.<Integer>comparingInt(domain -> -FailureHistory.getPenalty(flow, domain))
                                .thenComparing(domain -> !impairingDomains.get(domain))
                                .thenComparingDouble(domain -> -scores.getScore(domain, nowNs)))
                        .mapToInt(Integer::intValue)
                        .toArray();
        suspects = selectSuspects(
                flow, ranked, domain -> scores.hasLead(ranked[0], domain, nowNs) && scores.isFaulty(ranked[0], nowNs));
        boolean isFaulty = hasSuspect() && scores.isFaulty(suspects[0], nowNs);
        // The link may be the cause, and the penalty of the domain at its other end has been cleared.
        boolean suspectsLink = hasSuspect() && !suspectLinks.isEmpty() && trust.isSuspect(suspects[0]) && !isFaulty;
        boolean isOverdue = hasSuspect()
                && !suspectsLink
                && FailureHistory.isOverdue(flow, suspects[0], topology.isRegion(suspects[0]), isFaulty, nowNs);
        isTemporary = hasExclusions || isOverdue;
        impairingDomains.and(lastResorts);
        int faultCount = Math.max(suspects.length, impairingDomains.cardinality());
        List<Integer> regions = listPenalizedRegions(flow, impairingDomains);
        faults = Arrays.copyOf(ranked, faultCount);
        addLevels(faults, regions, true);
        // The fault may be deep inside a region, and every other path may need the link.
        boolean admitsSuspectLinks = topology.hasRegions() && faultCount > 0 && !suspectLinks.isEmpty();
        if (admitsSuspectLinks) {
            addLevels(faults, regions, false);
        }
        suspectLevelCount = levels.size();
        if (!isOverdue) {
            addLevels(Arrays.copyOf(ranked, Math.min(ranked.length, MAX_SINGLE_COUNT)), List.of(), true);
            addLevel(NO_DOMAINS, List.of(), true);
            addLevel(NO_DOMAINS, List.of(), !admitsSuspectLinks || flow.isCompliant());
        }
    }

    private static boolean hasImpairedPath(Flow flow) {
        for (Flow direction : flow.getDirections()) {
            for (Path path : direction.getPaths()) {
                if (path.findImpairment() != null) {
                    return true;
                }
            }
        }
        return false;
    }

    private void avoidImpairment(Path path, BitSet impairingDomains, long nowNs) {
        Impairment impairment = path.findImpairment();
        if (impairment == null || impairment.isFoundByChild() || path.route == null) {
            return;
        }
        RouteLeaves leaves = new RouteLeaves(topology, path.route, nowNs);
        int[] located = leaves.listSuspects(impairment.fromIndex(), impairment.toIndex());
        for (int domain : located) {
            impairingDomains.set(domain);
            suspectPortsByRegion.remove(topology.getOwner(domain));
        }
        int link =
                leaves.findSuspectLink(Math.min(Math.max(1, impairment.toIndex()), path.route.links.length), located);
        // Only a flow that has compliant paths can afford to exclude it.
        if (path.flow.isCompliant() && link != RouteLeaves.NO_LINK) {
            suspectLinks.set(link);
        }
    }

    private void admitEndpoint(Child child, EndpointEntry endpoint) {
        lastResorts.clear(child.number);
        MemberLimits.Limit member = child.isRegion ? child.memberLimits.findLimit(endpoint) : null;
        if (member != null) {
            lastResorts.clear(topology.findLeaf(member.id()));
            excludedDomains.clear(topology.findLeaf(member.id()));
        }
    }

    private static int[] selectSuspects(Flow flow, int[] ranked, IntPredicate isExplained) {
        int count = 0;
        while (count < ranked.length
                && !isExplained.test(ranked[count])
                && FailureHistory.getPenalty(flow, ranked[count])
                        >= Math.max(
                                FailureHistory.LAST_RESORT_PENALTY,
                                FailureHistory.getPenalty(flow, ranked[0]) - FailureHistory.LAST_RESORT_PENALTY)) {
            count++;
        }
        return Arrays.copyOf(ranked, count);
    }

    /**
     * Returns the transit regions whose domains have failed the flow, the costliest first. A lying region can name another
     * domain for each attempt, so the flow goes around it if it can.
     */
    private List<Integer> listPenalizedRegions(Flow flow, BitSet impairingDomains) {
        if (!topology.hasRegions()) {
            return List.of();
        }
        Map<Integer, Integer> penalties = new TreeMap<>();
        FailureHistory.listPenalizedDomains(flow)
                .forEach(domain -> penalties.merge(
                        topology.getOwner(domain),
                        topology.isMember(domain) ? FailureHistory.getPenalty(flow, domain) : 0,
                        Integer::sum));
        impairingDomains.stream()
                .filter(topology::isMember)
                .forEach(domain -> penalties.merge(topology.getOwner(domain), 1, Integer::sum));
        // A region that has cost less than some domain is not the cause of every failure.
        int minPenalty = Math.max(1, hasSuspect() ? FailureHistory.getPenalty(flow, suspects[0]) : 0);
        return penalties.keySet().stream()
                .filter(region -> penalties.getOrDefault(region, 0) >= minPenalty && !flow.hasEndpointIn(region))
                .sorted(Comparator.comparing(penalties::get).reversed())
                .toList();
    }

    private void addLevels(int[] singles, List<Integer> regions, boolean avoidsSuspectLinks) {
        addLevel(lastResorts, regions, avoidsSuspectLinks);
        regions.forEach(region -> addLevel(NO_DOMAINS, List.of(region), avoidsSuspectLinks));
        addLevel(lastResorts, List.of(), avoidsSuspectLinks);
        for (int single : singles) {
            addLevel(NO_DOMAINS, List.of(single), avoidsSuspectLinks);
        }
    }

    private void addLevel(BitSet domains, List<Integer> otherDomains, boolean avoidsSuspectLinks) {
        Level added = new Level((BitSet) domains.clone(), avoidsSuspectLinks);
        otherDomains.forEach(added.domains()::set);
        if (!levels.contains(added)) {
            levels.add(added);
        }
    }

    void excludeLink(int link) {
        excludedLinks = (BitSet) excludedLinks.clone();
        excludedLinks.set(link);
    }

    void excludeDomain(int domain) {
        excludedDomains = (BitSet) excludedDomains.clone();
        excludedDomains.set(domain);
    }

    /** Returns whether the first search avoids {@code domain}, and a later one may not. */
    boolean isLastResort(int domain) {
        return levels.get(0).domains().get(domain);
    }

    /** Returns whether the present search may use a domain that all flows avoided when the update began. */
    boolean admitsDistrustedDomain() {
        BitSet avoided = getAvoidedLeaves();
        return !IntStream.concat(commonLastResorts.stream(), commonExclusions.stream())
                .allMatch(avoided::get);
    }

    boolean hasSuspect() {
        return suspects.length > 0;
    }

    boolean avoidsFaultyLinks() {
        return !admitsFaultyLinks && linkFaults.hasFaults();
    }

    BitSet getAvoidedLinks(boolean excludesImpairedLinks) {
        if (suspectLinks.isEmpty() && suspectPortsByRegion.isEmpty() && !linkFaults.hasFaults()) {
            return excludedLinks;
        }
        BitSet avoided = linkFaults.addAvoidedLinks(excludedLinks, avoidsFaultyLinks(), excludesImpairedLinks);
        if (levels.get(level).avoidsSuspectLinks()) {
            avoided.or(suspectLinks);
        }
        suspectPortsByRegion.forEach((region, ports) -> {
            if (levels.get(level).domains().get(region)) {
                avoided.or(ports);
            }
        });
        return avoided;
    }

    private BitSet getAvoidedLeaves() {
        if (levels.get(level).domains().isEmpty()) {
            return excludedDomains;
        }
        BitSet avoided = (BitSet) levels.get(level).domains().clone();
        suspectPortsByRegion.keySet().forEach(avoided::clear);
        avoided.or(excludedDomains);
        return avoided;
    }

    /** Returns the children that may carry no transit leg. */
    BitSet getAvoidedDomains() {
        BitSet avoided = getAvoidedLeaves();
        return avoidsMembers() ? avoided.get(0, topology.getDomainCount()) : avoided;
    }

    /** Returns {@code refused}, unless the search has avoided something that it cannot name as the cause of its failure. */
    Step.Refused explainRefusal(Step.Refused refused) {
        String detail;
        if (avoidsMembers() || (topology.hasRegions() && !suspectLinks.isEmpty())) {
            // The search has taken those domains for the operator's exclude_domains.
            detail = "paths may exist through a domain in a region that is unavailable for transit";
        } else if (!suspectLinks.isEmpty() && refused.refusal().getReason() == RefusalReason.NO_PATH) {
            detail = "paths may exist over a link next to which a domain has lost packets";
        } else {
            return refused;
        }
        return new Step.Refused(
                Refusal.newBuilder()
                        .setReason(RefusalReason.DOMAIN_UNAVAILABLE)
                        .setDetail(detail)
                        .build(),
                refused.shortage(),
                refused.hasReachedLimit());
    }

    private boolean avoidsMembers() {
        return Math.max(excludedDomains.length(), levels.get(level).domains().length()) > topology.getDomainCount();
    }

    /** Returns {@code spec}, with the avoided domains of regions among its {@code exclude_domains}. */
    FlowSpec excludeMembers(FlowSpec spec) {
        return avoidsMembers() ? excludeMembers(spec, getAvoidedLeaves(), topology) : spec;
    }

    static FlowSpec excludeMembers(FlowSpec spec, BitSet leaves, BoundaryTopology topology) {
        return spec.toBuilder()
                .addAllExcludeDomains(leaves.stream()
                        .filter(topology::isMember)
                        .mapToObj(topology::getLeafId)
                        .toList())
                .build();
    }

    /** Returns the domain with the highest penalty if the flow needs each of the suspects, or -1. */
    int findUnavoidableSuspect() {
        return hasSuspect() && level >= suspectLevelCount ? suspects[0] : -1;
    }

    /** Returns whether an earlier search has shown that the flow has no paths without {@code child}. */
    boolean needsChild(int child) {
        int suspect = findUnavoidableSuspect();
        return (suspect >= 0 && topology.getOwner(suspect) == child)
                || levels.subList(0, level).stream()
                        .anyMatch(failed -> failed.domains().cardinality() == 1
                                && failed.domains().get(child));
    }

    /** Returns whether {@code domain} has failed the flow before, and earlier searches have found no paths without it. */
    boolean isUnavoidableSuspect(int domain) {
        return level >= suspectLevelCount && Ints.contains(suspects, domain);
    }

    /** Returns whether the present search avoids any last resort that is not a whole child. */
    boolean avoidsLinksOrMembers() {
        return avoidsFaultyLinks()
                || !suspectLinks.isEmpty()
                || !suspectPortsByRegion.isEmpty()
                || levels.get(level).domains().length() > topology.getDomainCount();
    }

    /** Returns the children that no search may use for transit. */
    BitSet copyExcludedDomains() {
        return excludedDomains.get(0, topology.getDomainCount());
    }

    /** Returns the domains that may have caused the flow's faults if it needs each of them, and otherwise none. */
    int[] listUnavoidableFaults() {
        return level >= suspectLevelCount ? faults : IntArrays.EMPTY_ARRAY;
    }

    /** Admits other last resorts, or returns false if no further search is allowed. */
    boolean advanceLevel(boolean hasAvoidedFaultyLinks) {
        admitsFaultyLinks = hasAvoidedFaultyLinks;
        if (!hasAvoidedFaultyLinks && level + 1 == levels.size()) {
            return false;
        }
        level += hasAvoidedFaultyLinks ? 0 : 1;
        return true;
    }

    /** Avoids every last resort again. */
    void resetLevel() {
        admitsFaultyLinks = false;
        level = 0;
    }
}
