package io.bulkhead.controller.parent.update;

import io.bulkhead.allocation.Negotiation.Crossing;
import io.bulkhead.controller.parent.child.LinkFaults;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Impairment;
import io.bulkhead.controller.parent.state.Path;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * What the searches of one update leave out. The first avoids every last resort, and the last none. Those between avoid
 * one each, so that an honest domain which the flow cannot do without does not bring a liar back in. The last is
 * omitted if a domain has just used up its deadline. These searches are repeated for each set of {@link SuspectLinks}. While
 * there are {@link LinkFaults}, each search is made first without the faulty links, those inside children too.
 */
final class Avoidance {
    private static final int MAX_SINGLE_COUNT = 3;

    private final BitSet excludedDomains;
    private final BitSet excludedLinks = new BitSet(0);
    private final BitSet lastResorts;
    private final int[] singles;

    /** The last resorts that a search avoids only at some of their ports, and those ports. */
    private final Map<Integer, BitSet> suspectPortsByRegion = new TreeMap<>();

    /** The first of {@link #singles} with about the highest penalty and implication score. A domain that caused every failure is one of them. */
    private final int culpritCount;

    /** It excludes a domain or link on evidence that will expire. */
    final boolean isTemporary;

    private final boolean isCulpritOverdue;

    private final List<BitSet> suspectLinkSets;
    private final List<List<Crossing>> suspectCrossings;

    private final LinkFaults linkFaults;
    private boolean admitsFaultyLinks;
    private int level;

    /** Counts through {@link #suspectLinkSets}, and then {@link #suspectCrossings}. The last level avoids none. */
    private int linkLevel;

    Avoidance(ParentContext parent, Implications implications, Flow flow, long nowNs) {
        BitSet excluded = parent.network().addDrainedDomains(parent.trust().getExcludedDomains());
        excludedDomains = (BitSet) excluded.clone();
        linkFaults = parent.trust().getLinkFaults();
        lastResorts = (BitSet) parent.trust().getLastResorts().clone();
        FlowTask task = FlowTask.of(flow);
        if (task.history != null) {
            task.history.removeExpired(nowNs);
            task.history.raisePenalties(domain -> implications.isFaulty(domain, nowNs));
            task.history.removeExplained(
                    parent.topology(),
                    domain -> parent.trust().isSuspect(domain) || implications.isFaulty(domain, nowNs));
            task.history = task.history.isEmpty() || task.history.isObsolete(parent.trust()) ? null : task.history;
        }
        boolean hasExclusions = task.history != null
                && task.history.addAvoided(
                        domain -> parent.children().getChild(domain).isRegion,
                        excludedDomains,
                        lastResorts,
                        excludedLinks);
        suspectLinkSets = SuspectLinks.listAvoidedSets(flow, nowNs);
        suspectCrossings = SuspectLinks.listAvoidedCrossings(flow, nowNs);
        lastResorts.stream()
                .filter(domain -> FailureHistory.getPenalty(flow, domain) < FailureHistory.LAST_RESORT_PENALTY)
                .forEach(domain ->
                        suspectPortsByRegion.put(domain, parent.trust().getSuspectPorts(domain, nowNs)));
        suspectPortsByRegion.values().removeIf(BitSet::isEmpty);
        for (Flow direction : flow.getDirections()) {
            direction.getPaths().forEach(this::avoidImpairment);
        }
        lastResorts.andNot(excludedDomains);
        lastResorts.clear(flow.source.getDomain());
        lastResorts.clear(flow.destination.getDomain());
        int[] ranked = lastResorts.isEmpty()
                ? IntArrays.EMPTY_ARRAY
                : lastResorts.stream()
                        .boxed()
                        .sorted(Comparator.<Integer>comparingInt(domain -> -FailureHistory.getPenalty(flow, domain))
                                .thenComparingDouble(domain -> -implications.getScore(domain, nowNs)))
                        .mapToInt(Integer::intValue)
                        .toArray();
        culpritCount = countCulprits(
                flow,
                ranked,
                domain -> implications.hasLead(ranked[0], domain, nowNs) && implications.isFaulty(ranked[0], nowNs));
        // The excluded link may be the cause, and the domain at its other end has been excused.
        boolean suspectsLink = culpritCount > 0
                && !excludedLinks.isEmpty()
                && parent.trust().isSuspect(ranked[0])
                && !implications.isFaulty(ranked[0], nowNs);
        isCulpritOverdue = culpritCount > 0
                && !suspectsLink
                && FailureHistory.isOverdue(
                        flow, parent.children().getChild(ranked[0]), implications.isFaulty(ranked[0], nowNs), nowNs);
        isTemporary = hasExclusions || isCulpritOverdue;
        singles = IntArrays.trim(ranked, isCulpritOverdue ? culpritCount : Math.max(MAX_SINGLE_COUNT, culpritCount));
    }

    private static int countCulprits(Flow flow, int[] ranked, IntPredicate isExcused) {
        int count = 0;
        while (count < ranked.length
                && !isExcused.test(ranked[count])
                && FailureHistory.getPenalty(flow, ranked[count])
                        >= Math.max(
                                FailureHistory.LAST_RESORT_PENALTY,
                                FailureHistory.getPenalty(flow, ranked[0]) - FailureHistory.LAST_RESORT_PENALTY)) {
            count++;
        }
        return count;
    }

    private void avoidImpairment(Path path) {
        Impairment impairment = path.findImpairment();
        if (impairment == null || impairment.isFoundByChild() || path.route == null) {
            return;
        }
        for (int index = impairment.fromIndex(); index <= impairment.toIndex(); index++) {
            lastResorts.set(path.route.domains[index]);
            suspectPortsByRegion.remove(path.route.domains[index]);
        }
        // Only a flow that has compliant paths can afford to exclude it.
        if (path.flow.isCompliant() && path.route.links.length > 0) {
            int link = path.route.getPort(Math.max(0, impairment.toIndex() - 1));
            if (suspectLinkSets.isEmpty() || !suspectLinkSets.get(0).get(link)) {
                excludedLinks.set(link);
            }
        }
    }

    void excludeLink(int link) {
        excludedLinks.set(link);
    }

    void excludeDomain(int domain) {
        excludedDomains.set(domain);
    }

    boolean isLastResort(int domain) {
        return lastResorts.get(domain);
    }

    boolean hasCulprit() {
        return culpritCount > 0;
    }

    boolean avoidsFaultyLinks() {
        return !admitsFaultyLinks && linkFaults.hasFaults();
    }

    BitSet getAvoidedLinks(boolean excludesImpairedLinks) {
        if (linkLevel >= suspectLinkSets.size() && suspectPortsByRegion.isEmpty() && !linkFaults.hasFaults()) {
            return excludedLinks;
        }
        BitSet avoided = linkFaults.addAvoidedLinks(excludedLinks, avoidsFaultyLinks(), excludesImpairedLinks);
        if (linkLevel < suspectLinkSets.size()) {
            avoided.or(suspectLinkSets.get(linkLevel));
        }
        suspectPortsByRegion.forEach((region, ports) -> {
            if (avoidsLastResort(region)) {
                avoided.or(ports);
            }
        });
        return avoided;
    }

    List<Crossing> getAvoidedCrossings() {
        return linkLevel < suspectLinkSets.size() || admitsSuspectLinks()
                ? List.of()
                : suspectCrossings.get(linkLevel - suspectLinkSets.size());
    }

    BitSet getAvoidedDomains() {
        if (admitsAllDomains()) {
            return excludedDomains;
        }
        BitSet avoided = (BitSet) excludedDomains.clone();
        lastResorts.stream()
                .filter(domain -> avoidsLastResort(domain) && !suspectPortsByRegion.containsKey(domain))
                .forEach(avoided::set);
        return avoided;
    }

    private boolean avoidsLastResort(int domain) {
        return !admitsAllDomains() && (level == 0 ? lastResorts.get(domain) : singles[level - 1] == domain);
    }

    /** Returns the domain with the highest penalty if the flow needs each of the possible culprits, or -1. */
    int findUnavoidableCulprit() {
        return culpritCount > 0 && level > Math.min(culpritCount, getLastAvoidingLevel()) ? singles[0] : -1;
    }

    /** Admits other last resorts, or returns false if no further search is allowed. */
    boolean widen(boolean hasAvoidedFaultyLinks) {
        admitsFaultyLinks = hasAvoidedFaultyLinks;
        if (hasAvoidedFaultyLinks) {
            return true;
        }
        if (!admitsAllDomains() && !(isCulpritOverdue && level == getLastAvoidingLevel())) {
            level++;
        } else if (!admitsSuspectLinks()) {
            linkLevel++;
            level = 0;
        } else {
            return false;
        }
        return true;
    }

    /** Avoids every last resort again. */
    void reset() {
        admitsFaultyLinks = false;
        level = 0;
        linkLevel = 0;
    }

    private boolean admitsSuspectLinks() {
        return linkLevel == suspectLinkSets.size() + suspectCrossings.size();
    }

    private boolean admitsAllDomains() {
        return level > getLastAvoidingLevel() || lastResorts.isEmpty();
    }

    /** With one last resort, the first search is the one that avoids it alone. */
    private int getLastAvoidingLevel() {
        return lastResorts.cardinality() < 2 ? 0 : singles.length;
    }
}
