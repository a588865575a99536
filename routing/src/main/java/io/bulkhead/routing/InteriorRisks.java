package io.bulkhead.routing;

import java.util.function.IntConsumer;

/** Finds what paths inside a domain share, under one flow's diversity rules at a time. */
final class InteriorRisks {
    private static final int NO_SWITCH = -1;

    private final InteriorGraph graph;
    private final RiskSet markedRisks;
    private final IntConsumer markRisk;
    private final RiskSet visitedSwitches;
    private boolean nodeDisjoint;
    private boolean srlgDisjoint;
    private int sourceSwitch = NO_SWITCH;
    private int destinationSwitch = NO_SWITCH;

    InteriorRisks(InteriorGraph graph) {
        this.graph = graph;
        markedRisks = new RiskSet(graph);
        markRisk = markedRisks::add;
        visitedSwitches = new RiskSet(graph);
    }

    /** The flow's end switches are no risk; one that is in another domain is negative. */
    void startFlow(boolean node, boolean srlg, int flowSourceSwitch, int flowDestinationSwitch) {
        nodeDisjoint = node;
        srlgDisjoint = srlg;
        sourceSwitch = flowSourceSwitch;
        destinationSwitch = flowDestinationSwitch;
    }

    /** Returns {@code risks} and those of {@code leg}. */
    RiskList addLegRisks(RiskList risks, Leg leg) {
        RiskList[] result = {risks};
        visitRisks(leg.getStartSwitch(), leg.links, risk -> result[0] = result[0].withRisk(risk));
        return result[0];
    }

    /** Returns {@code risks} and a shared SRLG, if it has a link here. */
    RiskList addSharedSrlg(RiskList risks, int sharedSrlg) {
        int srlgIndex = graph.findSrlgIndex(sharedSrlg);
        return srlgIndex < 0 ? risks : risks.withRisk(markedRisks.getSrlgRisk(srlgIndex));
    }

    /** Returns the risks of {@code paths}, in a set that is valid until the next call. */
    RiskSet markRisks(SidePaths paths) {
        markedRisks.clear();
        for (int leg = 0; leg < paths.legLinks().length; leg++) {
            visitRisks(paths.side().getStartSwitch(leg), paths.legLinks()[leg], markRisk);
        }
        return markedRisks;
    }

    private void visitRisks(int startSwitch, int[] links, IntConsumer visitor) {
        visitSwitch(startSwitch, visitor);
        for (int link : links) {
            visitor.accept(link >> 1);
            visitSwitch(graph.toSwitches[link], visitor);
            if (srlgDisjoint) {
                for (int srlg : graph.linkSrlgs[link >> 1]) {
                    visitor.accept(markedRisks.getSrlgRisk(srlg));
                }
            }
        }
    }

    private void visitSwitch(int switchNumber, IntConsumer visitor) {
        if (nodeDisjoint && switchNumber != sourceSwitch && switchNumber != destinationSwitch) {
            visitor.accept(markedRisks.getSwitchRisk(switchNumber));
        }
    }

    /**
     * Returns a risk of {@code paths} that the last {@link #markRisks} marked, or {@link RiskSet#NO_RISK}. An SRLG is
     * preferred to a switch and a switch to a link, because a branch on the wider risk excludes more.
     */
    int findConflict(SidePaths paths) {
        int switchConflict = RiskSet.NO_RISK;
        int linkConflict = RiskSet.NO_RISK;
        for (int leg = 0; leg < paths.legLinks().length; leg++) {
            // Every path from this switch has the conflict, so one branch ends at once.
            if (markedRisks.containsSwitch(paths.side().getStartSwitch(leg))) {
                return markedRisks.getSwitchRisk(paths.side().getStartSwitch(leg));
            }
            if (markedRisks.containsSwitch(paths.side().getEndSwitch(leg))) {
                return markedRisks.getSwitchRisk(paths.side().getEndSwitch(leg));
            }
            for (int link : paths.legLinks()[leg]) {
                if (markedRisks.containsSwitch(graph.toSwitches[link])) {
                    switchConflict = markedRisks.getSwitchRisk(graph.toSwitches[link]);
                }
                if (!markedRisks.contains(link >> 1)) {
                    continue;
                }
                linkConflict = link >> 1;
                for (int srlg : graph.linkSrlgs[link >> 1]) {
                    if (markedRisks.contains(markedRisks.getSrlgRisk(srlg))) {
                        return markedRisks.getSrlgRisk(srlg);
                    }
                }
            }
        }
        return switchConflict != RiskSet.NO_RISK ? switchConflict : linkConflict;
    }

    /** Returns whether two legs of one side share a switch, so that the path would have a loop. */
    boolean hasLoop(SidePaths paths) {
        if (paths.legLinks().length == 1) {
            return false;
        }
        visitedSwitches.clear();
        for (int leg = 0; leg < paths.legLinks().length; leg++) {
            int[] links = paths.legLinks()[leg];
            for (int index = -1; index < links.length; index++) {
                int switchNumber = index < 0 ? paths.side().getStartSwitch(leg) : graph.toSwitches[links[index]];
                if (visitedSwitches.containsSwitch(switchNumber)) {
                    return true;
                }
                visitedSwitches.add(visitedSwitches.getSwitchRisk(switchNumber));
            }
        }
        return false;
    }
}
