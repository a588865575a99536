package io.bulkhead.routing;

import io.bulkhead.protocol.CostAlternative;
import io.bulkhead.protocol.CostCorrection;
import io.bulkhead.protocol.CostRow;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.SideRequest;
import io.bulkhead.protocol.SrlgList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Turns the leaves of a {@link LegSearch} into costs between terminals, which name no interior element. */
final class CorrectionBuilder {
    /** A row costs one search for each leaf, so a large tree has rows only for the terminals of the request. */
    private static final int MAX_LEAF_COUNT_FOR_ALL_ROWS = 2;

    private final InteriorGraph graph;
    private final InteriorPathFinder finder;
    private final LegRequest request;
    private final List<List<RiskList>> leaves;
    private final int[] terminals;
    private final int[] terminalSwitches;
    private final SideRows[] sides;
    private final List<InteriorCondition.Row> rowSink;

    /** If the request needs conditions, {@code rowSink} gets the rows of every leaf. */
    CorrectionBuilder(
            InteriorGraph graph,
            InteriorPathFinder finder,
            LegRequest request,
            List<List<RiskList>> leaves,
            List<InteriorCondition.Row> rowSink) {
        this.rowSink = rowSink;
        this.graph = graph;
        this.finder = finder;
        this.request = request;
        this.leaves = leaves;
        SideRequest firstSide = request.getSides(0);
        int lastExit = firstSide.getTerminals(firstSide.getTerminalsCount() - 1);
        // Only a flow with both endpoints here can have a leg from its source to its destination.
        boolean isLocal = Terminal.isEndpoint(lastExit) && Terminal.isEndpoint(firstSide.getTerminals(0));
        terminals = new int[graph.ports.length + (isLocal ? 1 : 0)];
        terminalSwitches = new int[terminals.length];
        for (int column = 0; column < terminals.length; column++) {
            terminals[column] = column < graph.ports.length ? Terminal.ofPort(graph.ports[column]) : lastExit;
            terminalSwitches[column] = graph.findTerminalSwitch(terminals[column]);
        }
        sides = new SideRows[request.getSidesCount()];
        for (int side = 0; side < sides.length; side++) {
            sides[side] = new SideRows(request.getSides(side));
        }
    }

    CostCorrection buildCorrection() {
        CostCorrection.Builder correction = CostCorrection.newBuilder();
        for (int terminal : terminals) {
            correction.addTerminals(terminal);
        }
        for (int[][][] alternative : computeAlternatives()) {
            CostAlternative.Builder message = CostAlternative.newBuilder();
            for (int side = 0; side < sides.length; side++) {
                sides[side].addRows(message, side, alternative[side]);
            }
            correction.addAlternatives(message);
        }
        for (int side = 0; side < sides.length; side++) {
            correction.addAssumedSrlgs(getAssumedSrlgs(request.getSides(side)));
        }
        return correction.setCapacityLimited(finder.isCapacityLimited()).build();
    }

    /** Returns the rows of each side for each leaf, without the leaves that are special cases of others. */
    private List<int[][][]> computeAlternatives() {
        List<int[][][]> alternatives = new ArrayList<>(leaves.size());
        for (List<RiskList> leaf : leaves) {
            int[][][] alternative = new int[sides.length][][];
            for (int side = 0; side < sides.length; side++) {
                alternative[side] = sides[side].getRows(leaf.get(side));
            }
            boolean isCovered = false;
            for (int index = alternatives.size() - 1; index >= 0 && !isCovered; index--) {
                isCovered = isAtMost(alternatives.get(index), alternative);
                if (!isCovered && isAtMost(alternative, alternatives.get(index))) {
                    alternatives.remove(index);
                }
            }
            if (!isCovered) {
                alternatives.add(alternative);
            }
        }
        return alternatives;
    }

    private SrlgList getAssumedSrlgs(SideRequest side) {
        SrlgList.Builder assumed = SrlgList.newBuilder();
        for (int index = 0; index < side.getAvoidedSrlgsCount(); index++) {
            if (graph.findSrlgIndex(side.getAvoidedSrlgs(index)) >= 0) {
                assumed.addSrlgs(side.getAvoidedSrlgs(index));
            }
        }
        return assumed.build();
    }

    /** Returns whether whatever satisfies {@code second} also satisfies {@code first}. */
    private static boolean isAtMost(int[][][] first, int[][][] second) {
        for (int side = 0; side < first.length; side++) {
            for (int row = 0; row < first[side].length; row++) {
                if (!isRowAtMost(first[side][row], second[side][row])) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Also compares the bounds between ports that the parent infers, which a higher row can lower. */
    private static boolean isRowAtMost(int[] firstUs, int[] secondUs) {
        if (Arrays.equals(firstUs, secondUs)) {
            return true;
        }
        for (int near = 0; near < firstUs.length; near++) {
            if (firstUs[near] > secondUs[near]) {
                return false;
            }
            for (int far = 0; firstUs[near] < secondUs[near] && far < firstUs.length; far++) {
                if (Latency.inferBoundUs(firstUs[near], firstUs[far])
                        > Latency.inferBoundUs(secondUs[near], secondUs[far])) {
                    return false;
                }
            }
        }
        return true;
    }

    /** The rows of one side: from the entries of its legs, and then to their exits. */
    private final class SideRows {
        private final int[] entries;
        private final int[] exits;

        /** Sibling leaves share the risks of one side. */
        private final List<RiskList> cachedRisks = new ArrayList<>();

        private final List<int[][]> cachedRows = new ArrayList<>();

        SideRows(SideRequest side) {
            boolean hasAllRows = request.getNeedsAllRows() && leaves.size() <= MAX_LEAF_COUNT_FOR_ALL_ROWS;
            int[] entrySet = IntSets.EMPTY;
            int[] exitSet = IntSets.EMPTY;
            for (int index = 0; index < side.getTerminalsCount(); index += 2) {
                int entry = side.getTerminals(index);
                int exit = side.getTerminals(index + 1);
                boolean isTransit = !Terminal.isEndpoint(entry) && !Terminal.isEndpoint(exit);
                // An endpoint is the same on every path, so its row alone covers all alternatives to the leg.
                if (isTransit || Terminal.isEndpoint(entry)) {
                    entrySet = IntSets.add(entrySet, entry);
                }
                if (isTransit || Terminal.isEndpoint(exit)) {
                    exitSet = IntSets.add(exitSet, exit);
                }
                for (int column = 0; isTransit && hasAllRows && column < graph.ports.length; column++) {
                    entrySet = IntSets.add(entrySet, terminals[column]);
                }
            }
            entries = entrySet;
            exits = exitSet;
        }

        int[][] getRows(RiskList avoidedRisks) {
            int index = cachedRisks.indexOf(avoidedRisks);
            if (index >= 0) {
                return cachedRows.get(index);
            }
            finder.setAvoidedRisks(avoidedRisks);
            int[][] rows = new int[entries.length + exits.length][];
            for (int row = 0; row < rows.length; row++) {
                int origin = graph.findTerminalSwitch(getTerminal(row));
                rows[row] = finder.computeDistancesUs(origin, row >= entries.length, terminalSwitches);
                if (request.getNeedsConditions()) {
                    rowSink.add(new InteriorCondition.Row(
                            origin, row >= entries.length, avoidedRisks, terminalSwitches, rows[row]));
                }
            }
            cachedRisks.add(avoidedRisks);
            cachedRows.add(rows);
            return rows;
        }

        void addRows(CostAlternative.Builder alternative, int side, int[][] rows) {
            for (int row = 0; row < rows.length; row++) {
                CostRow.Builder message = CostRow.newBuilder()
                        .setSide(side)
                        .setTerminal(getTerminal(row))
                        .setInbound(row >= entries.length);
                for (int latencyUs : rows[row]) {
                    message.addLatenciesUs(latencyUs);
                }
                alternative.addRows(message);
            }
        }

        private int getTerminal(int row) {
            return row < entries.length ? entries[row] : exits[row - entries.length];
        }
    }
}
