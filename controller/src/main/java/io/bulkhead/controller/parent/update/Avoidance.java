package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Impairment;
import io.bulkhead.controller.parent.state.Path;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.BitSet;
import java.util.Comparator;

/**
 * What the searches of one update leave out. The first avoids every last resort, and the last none. Those between avoid
 * one each, so that an honest domain which the flow cannot do without does not bring a liar back in.
 */
final class Avoidance {
    private static final int MAX_SINGLE_COUNT = 3;

    private final BitSet excludedDomains;
    private final BitSet excludedLinks = new BitSet(0);
    private final BitSet lastResorts;
    private final int[] singles;

    /** It excludes a domain or link on evidence that will expire. */
    final boolean isTemporary;

    private int level;

    Avoidance(ParentContext parent, Flow flow, long nowNs) {
        BitSet excluded = parent.network().addDrainedDomains(parent.trust().getExcludedDomains());
        excludedDomains = (BitSet) excluded.clone();
        lastResorts = (BitSet) parent.trust().getLastResorts().clone();
        FlowTask task = FlowTask.of(flow);
        if (task.history != null) {
            task.history.removeExpired(nowNs);
            task.history.removeExplained(parent.trust()::isSuspect);
            task.history = task.history.isEmpty() ? null : task.history;
        }
        isTemporary = task.history != null
                && task.history.addAvoided(
                        domain -> parent.children().getChild(domain).isRegion,
                        excludedDomains,
                        lastResorts,
                        excludedLinks);
        for (Flow direction : flow.getDirections()) {
            direction.getPaths().forEach(this::avoidImpairment);
        }
        lastResorts.andNot(excludedDomains);
        lastResorts.clear(flow.source.getDomain());
        lastResorts.clear(flow.destination.getDomain());
        singles = lastResorts.cardinality() < 2
                ? IntArrays.EMPTY_ARRAY
                : lastResorts.stream()
                        .boxed()
                        .sorted(Comparator.comparingInt(domain -> -FailureHistory.getPenalty(flow, domain)))
                        .limit(MAX_SINGLE_COUNT)
                        .mapToInt(Integer::intValue)
                        .toArray();
    }

    private void avoidImpairment(Path path) {
        Impairment impairment = path.findImpairment();
        if (impairment == null || impairment.isFoundByChild() || path.route == null) {
            return;
        }
        for (int index = impairment.fromIndex(); index <= impairment.toIndex(); index++) {
            lastResorts.set(path.route.domains[index]);
        }
        // Only a flow that has compliant paths can afford to exclude it.
        if (path.flow.isCompliant() && path.route.links.length > 0) {
            excludedLinks.set(path.route.getPort(Math.max(0, impairment.toIndex() - 1)));
        }
    }

    BitSet getAvoidedLinks() {
        return excludedLinks;
    }

    BitSet getAvoidedDomains() {
        if (admitsLastResorts()) {
            return excludedDomains;
        }
        BitSet avoided = (BitSet) excludedDomains.clone();
        if (level == 0) {
            avoided.or(lastResorts);
        } else {
            avoided.set(singles[level - 1]);
        }
        return avoided;
    }

    /** Admits other last resorts, or returns false if the last search admitted all. */
    boolean widen() {
        boolean canWiden = !admitsLastResorts();
        level++;
        return canWiden;
    }

    void setAdmitsLastResorts(boolean admitsAll) {
        level = admitsAll ? singles.length + 1 : 0;
    }

    private boolean admitsLastResorts() {
        return level > singles.length || lastResorts.isEmpty();
    }
}
