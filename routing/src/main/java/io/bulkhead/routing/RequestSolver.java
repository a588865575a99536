package io.bulkhead.routing;

import io.bulkhead.protocol.CostCorrection;
import io.bulkhead.protocol.HeldLeg;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.SideRequest;
import io.bulkhead.protocol.allocation.ReplyWriter;
import io.bulkhead.protocol.allocation.ReserveRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Answers the parent's requests for legs. */
final class RequestSolver {
    /** A tree has one more leaf than branches, and each leaf can become an alternative. */
    private static final int MAX_BRANCH_COUNT = InteriorRouter.MAX_ALTERNATIVE_COUNT - 1;

    /** Further branches only make a correction tighter, and each costs the domain and the parent several searches. */
    private static final int FREE_BRANCH_COUNT = 4;

    private static final List<int[]> SIDE_SUBSETS = List.of(new int[] {0}, new int[] {1}, new int[] {0, 1});

    private static final LegOffer NO_LEG_AT_ALL = new LegOffer(
            LegAnswer.newBuilder()
                    .setCorrection(CostCorrection.getDefaultInstance())
                    .build(),
            List.of());

    private final InteriorGraph graph;
    private final InteriorPathFinder finder;
    private final InteriorRisks risks;
    private final LegCache legCache;
    private final List<InteriorCondition.Row> correctionRows = new ArrayList<>();

    RequestSolver(InteriorGraph graph, InteriorPathFinder finder, InteriorRisks risks) {
        this.graph = graph;
        this.finder = finder;
        this.risks = risks;
        legCache = new LegCache(graph);
    }

    LegOffer solveRequest(ReserveRow row, LongFunction<@Nullable Leg> findLeg) {
        LegRequest request = row.getShape();
        correctionRows.clear();
        if (!isWellFormed(request)) {
            return NO_LEG_AT_ALL;
        }
        SideRequest firstSide = request.getSides(0);
        finder.startFlow(Integer.toUnsignedLong(row.bandwidthKbps()));
        int sourceSwitch = findEndpointSwitch(firstSide.getTerminals(0));
        int destinationSwitch = findEndpointSwitch(firstSide.getTerminals(firstSide.getTerminalsCount() - 1));
        RiskList fixedRisks = RiskList.EMPTY;
        for (int index = 0; index < request.getGroupLegIdsCount(); index++) {
            Leg groupLeg = findLeg.apply(request.getGroupLegIds(index));
            if (groupLeg == null) {
                return NO_LEG_AT_ALL;
            }
            boolean mayShareSwitches = request.getSwitchSharingLegIdsList().contains(groupLeg.getId());
            risks.startFlow(!mayShareSwitches, true, sourceSwitch, destinationSwitch);
            fixedRisks = risks.addLegRisks(fixedRisks, groupLeg);
        }
        risks.startFlow(request.getNodeDisjoint(), request.getSrlgDisjoint(), sourceSwitch, destinationSwitch);
        for (int index = 0; index < request.getFixedLegIdsCount(); index++) {
            Leg fixedLeg = findLeg.apply(request.getFixedLegIds(index));
            if (fixedLeg == null) {
                return NO_LEG_AT_ALL;
            }
            fixedRisks = risks.addLegRisks(fixedRisks, fixedLeg);
        }
        List<InteriorSide> sides = new ArrayList<>(2);
        for (int side = 0; side < request.getSidesCount(); side++) {
            sides.add(createSide(row, side, request.getSides(side), fixedRisks));
        }
        LegSearch search = runSearch(sides);
        return createOffer(row, search, search.isWithinTargets() ? null : buildCorrection(row, search, fixedRisks));
    }

    /** Returns the rows of the latest correction, if its request needed conditions. */
    List<InteriorCondition.Row> copyCorrectionRows() {
        return correctionRows.isEmpty() ? List.of() : List.copyOf(correctionRows);
    }

    private LegSearch runSearch(List<InteriorSide> sides) {
        LegSearch search = new LegSearch(graph, finder, risks, sides);
        search.run(FREE_BRANCH_COUNT, MAX_BRANCH_COUNT, false);
        return search;
    }

    /**
     * A correction that assumes avoided SRLGs holds for few of the parent's other candidates, so a side or a pair that lacks
     * capacity without them is corrected without them.
     */
    private CostCorrection buildCorrection(ReserveRow row, LegSearch search, RiskList fixedRisks) {
        LegRequest request = row.getShape();
        boolean assumesSrlgs = request.getSidesList().stream().anyMatch(side -> side.getAvoidedSrlgsCount() > 0);
        List<int[]> subsets = request.getSidesCount() == 1 ? SIDE_SUBSETS.subList(0, 1) : SIDE_SUBSETS;
        for (int index = 0; assumesSrlgs && finder.isCapacityLimited() && index < subsets.size(); index++) {
            CostCorrection correction = findCorrectionWithoutSrlgs(row, subsets.get(index), fixedRisks);
            if (correction != null) {
                return correction;
            }
        }
        return new CorrectionBuilder(graph, finder, request, search.getLeaves(), correctionRows).buildCorrection();
    }

    private @Nullable CostCorrection findCorrectionWithoutSrlgs(
            ReserveRow reserve, int[] sideIndexes, RiskList fixedRisks) {
        LegRequest.Builder relaxed = reserve.getShape().toBuilder().clearSides();
        List<InteriorSide> sides = new ArrayList<>(2);
        for (int index : sideIndexes) {
            SideRequest side = reserve.getShape().getSides(index).toBuilder()
                    .clearAvoidedSrlgs()
                    .build();
            // A side of several legs can also fail for a loop, which says nothing about its latency.
            if (side.getTerminalsCount() > 2) {
                return null;
            }
            relaxed.addSides(side);
            sides.add(createSide(reserve, index, side, fixedRisks));
        }
        LegSearch search = runSearch(sides);
        if (search.isWithinTargets()) {
            return null;
        }
        CostCorrection.Builder correction = new CorrectionBuilder(
                        graph, finder, relaxed.build(), search.getLeaves(), correctionRows)
                .buildCorrection().toBuilder();
        correction.getAlternativesBuilderList().stream()
                .flatMap(alternative -> alternative.getRowsBuilderList().stream())
                .forEach(row -> row.setSide(sideIndexes[row.getSide()]));
        return correction.build();
    }

    private boolean isWellFormed(LegRequest request) {
        for (int index = 0; index < request.getSidesCount(); index++) {
            SideRequest side = request.getSides(index);
            int terminalCount = side.getTerminalsCount();
            if (terminalCount == 0 || terminalCount % 2 != 0 || terminalCount > 2 * graph.ports.length + 2) {
                return false;
            }
            for (int position = 0; position < terminalCount; position++) {
                if (graph.findTerminalSwitch(side.getTerminals(position)) < 0) {
                    return false;
                }
            }
        }
        return request.getSidesCount() == 1 || request.getSidesCount() == 2;
    }

    private int findEndpointSwitch(int terminal) {
        return Terminal.isEndpoint(terminal) ? graph.findTerminalSwitch(terminal) : -1;
    }

    private InteriorSide createSide(ReserveRow row, int sideIndex, SideRequest side, RiskList fixedRisks) {
        int[] switches = new int[side.getTerminalsCount()];
        for (int index = 0; index < switches.length; index++) {
            switches[index] = graph.findTerminalSwitch(side.getTerminals(index));
        }
        RiskList avoidedRisks = fixedRisks;
        for (int index = 0; index < side.getAvoidedSrlgsCount(); index++) {
            avoidedRisks = risks.addSharedSrlg(avoidedRisks, side.getAvoidedSrlgs(index));
        }
        return new InteriorSide(
                switches,
                Latency.clampBound(row.getTargetUs(sideIndex)),
                Latency.clampBound(row.getLimitUs(sideIndex)),
                avoidedRisks);
    }

    private LegOffer createOffer(ReserveRow row, LegSearch search, @Nullable CostCorrection correction) {
        LegRequest request = row.getShape();
        LegAnswer.Builder answer = LegAnswer.newBuilder();
        List<Leg> legs = new ArrayList<>(2);
        List<Leg> reverseLegs = request.getBidirectional() ? new ArrayList<>(2) : List.of();
        long freeKbps = Integer.MAX_VALUE;
        List<SidePaths> bestPaths = search.getBestPaths();
        for (int side = 0; side < bestPaths.size(); side++) {
            SidePaths paths = bestPaths.get(side);
            for (int index = 0; index < paths.legLinks().length; index++) {
                int exit = request.getSides(side).getTerminals(2 * index + 1);
                LegCache.Entry entry = legCache.getEntry(
                        paths.side().getStartSwitch(index),
                        paths.legLinks()[index],
                        Terminal.isEndpoint(exit) ? Leg.NO_EXIT_PORT : Terminal.getNumber(exit));
                legs.add(entry.leg());
                freeKbps = Math.min(freeKbps, finder.computeFreeKbps(entry.leg(), row.rank()));
                HeldLeg heldLeg = entry.description();
                if (request.getBidirectional()) {
                    Leg reverseLeg =
                            reverseLeg(entry.leg(), request.getSides(side).getTerminals(2 * index));
                    reverseLegs.add(reverseLeg);
                    heldLeg =
                            heldLeg.toBuilder().setReverseId(reverseLeg.getId()).build();
                }
                answer.addLegs(heldLeg);
            }
        }
        ReplyWriter.setFreeKbps(answer, freeKbps);
        if (correction != null) {
            answer.setCorrection(correction);
        }
        return new LegOffer(answer.build(), legs, reverseLegs);
    }

    private Leg reverseLeg(Leg leg, int entryTerminal) {
        int[] links = new int[leg.links.length];
        Arrays.setAll(links, index -> leg.links[links.length - 1 - index] ^ 1);
        return graph.createLeg(
                leg.getEndSwitch(),
                links,
                Terminal.isEndpoint(entryTerminal) ? Leg.NO_EXIT_PORT : Terminal.getNumber(entryTerminal));
    }
}
