package io.bulkhead.routing;

import java.util.Arrays;

/**
 * A set of the interior elements that two paths can share, cleared in constant time. Risks number the links, then the
 * switches, then the SRLGs. Adding an SRLG adds its links.
 */
final class RiskSet {
    static final int NO_RISK = -1;

    private final InteriorGraph graph;
    private final int firstSwitchRisk;
    private final int firstSrlgRisk;
    private final int[] generations;
    private int generation = 1;

    RiskSet(InteriorGraph graph) {
        this.graph = graph;
        firstSwitchRisk = graph.getLinkCount();
        firstSrlgRisk = firstSwitchRisk + graph.getSwitchCount();
        generations = new int[firstSrlgRisk + graph.srlgLinks.length];
    }

    int getSwitchRisk(int switchNumber) {
        return firstSwitchRisk + switchNumber;
    }

    int getSrlgRisk(int srlgIndex) {
        return firstSrlgRisk + srlgIndex;
    }

    void clear() {
        if (++generation == 0) {
            Arrays.fill(generations, 0);
            generation = 1;
        }
    }

    void add(int risk) {
        if (risk >= firstSrlgRisk && !contains(risk)) {
            for (int link : graph.srlgLinks[risk - firstSrlgRisk]) {
                generations[link] = generation;
            }
        }
        generations[risk] = generation;
    }

    boolean contains(int risk) {
        return generations[risk] == generation;
    }

    boolean containsSwitch(int switchNumber) {
        return contains(firstSwitchRisk + switchNumber);
    }

    /** Returns whether the set has the link or the switch at its far end. */
    boolean containsHop(int directedLink, int toSwitch) {
        return contains(directedLink >> 1) || containsSwitch(toSwitch);
    }
}
