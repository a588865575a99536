package io.bulkhead.routing;

import io.bulkhead.protocol.CostAlternative;
import io.bulkhead.protocol.CostCorrection;
import io.bulkhead.protocol.CostRow;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.SideRequest;
import io.bulkhead.protocol.SrlgList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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
    private final List<SideRows> sides = new ArrayList<>();

    CorrectionBuilder(InteriorGraph graph, InteriorPathFinder finder, LegRequest request, List<List<RiskList>> leaves) {
        this.graph = graph;
        this.leaves = leaves;
        this.finder = finder;
        this.request = request;
        IntArrayList columns = new IntArrayList();
        for (int port : graph.ports) {
            columns.add(Terminal.ofPort(port));
        }
        SideRequest firstSide = request.getSides(0);
        int lastExit = firstSide.getTerminals(firstSide.getTerminalsCount() - 1);
        if (Terminal.isEndpoint(lastExit)) {
            columns.add(lastExit);
        }
        terminals = columns.toIntArray();
        terminalSwitches =
                Arrays.stream(terminals).map(graph::findTerminalSwitch).toArray();
        request.getSidesList().forEach(side -> sides.add(new SideRows(side)));
    }

    CostCorrection buildCorrection() {
        List<int[][][]> alternatives = new ArrayList<>();
        for (List<RiskList> leaf : leaves) {
            int[][][] alternative = new int[sides.size()][][];
            Arrays.setAll(alternative, side -> sides.get(side).getRows(leaf.get(side)));
            if (alternatives.stream().noneMatch(other -> isAtMost(other, alternative))) {
                alternatives.removeIf(other -> isAtMost(alternative, other));
                alternatives.add(alternative);
            }
        }
        CostCorrection.Builder correction = CostCorrection.newBuilder();
        Arrays.stream(terminals).forEach(correction::addTerminals);
        for (int[][][] alternative : alternatives) {
            CostAlternative.Builder message = CostAlternative.newBuilder();
            for (int side = 0; side < alternative.length; side++) {
                sides.get(side).addRows(message, side, alternative[side]);
            }
            correction.addAlternatives(message);
        }
        for (SideRequest side : request.getSidesList()) {
            SrlgList.Builder assumed = SrlgList.newBuilder();
            side.getAvoidedSrlgsList().stream()
                    .filter(srlg -> graph.findSrlgIndex(srlg) >= 0)
                    .forEach(assumed::addSrlgs);
            correction.addAssumedSrlgs(assumed);
        }
        return correction.setCapacityLimited(finder.isCapacityLimited()).build();
    }

    /** Returns whether whatever satisfies {@code second} also satisfies {@code first}. */
    private static boolean isAtMost(int[][][] first, int[][][] second) {
        for (int side = 0; side < first.length; side++) {
            for (int row = 0; row < first[side].length; row++) {
                for (int column = 0; column < first[side][row].length; column++) {
                    if (first[side][row][column] > second[side][row][column]) {
                        return false;
                    }
                }
            }
        }
        return true;
    }

    /** The rows of one side: from the entries of its legs, and to their exits. */
    private final class SideRows {
        private final int[] rowTerminals;
        private final int outboundCount;
        private final Map<RiskList, int[][]> rowsByRisks = new HashMap<>();

        SideRows(SideRequest side) {
            IntLinkedOpenHashSet entries = new IntLinkedOpenHashSet();
            IntLinkedOpenHashSet exits = new IntLinkedOpenHashSet();
            for (int index = 0; index < side.getTerminalsCount(); index += 2) {
                int entry = side.getTerminals(index);
                int exit = side.getTerminals(index + 1);
                // An endpoint is the same on every path, so its row alone covers all alternatives to the leg.
                if (Terminal.isEndpoint(entry) || !Terminal.isEndpoint(exit)) {
                    entries.add(entry);
                }
                if (Terminal.isEndpoint(exit) || !Terminal.isEndpoint(entry)) {
                    exits.add(exit);
                }
                if (request.getNeedsAllRows()
                        && leaves.size() <= MAX_LEAF_COUNT_FOR_ALL_ROWS
                        && !Terminal.isEndpoint(entry)
                        && !Terminal.isEndpoint(exit)) {
                    Arrays.stream(graph.ports).map(Terminal::ofPort).forEach(entries::add);
                }
            }
            outboundCount = entries.size();
            IntArrayList allTerminals = new IntArrayList(entries);
            allTerminals.addAll(exits);
            rowTerminals = allTerminals.toIntArray();
        }

        int[][] getRows(RiskList avoidedRisks) {
            return rowsByRisks.computeIfAbsent(avoidedRisks, this::computeRows);
        }

        private int[][] computeRows(RiskList avoidedRisks) {
            finder.setAvoidedRisks(avoidedRisks);
            int[][] rows = new int[rowTerminals.length][];
            for (int row = 0; row < rows.length; row++) {
                int origin = graph.findTerminalSwitch(rowTerminals[row]);
                rows[row] = finder.computeDistancesUs(origin, row >= outboundCount, terminalSwitches);
            }
            return rows;
        }

        void addRows(CostAlternative.Builder alternative, int side, int[][] rows) {
            for (int row = 0; row < rows.length; row++) {
                CostRow.Builder message = CostRow.newBuilder()
                        .setSide(side)
                        .setTerminal(rowTerminals[row])
                        .setInbound(row >= outboundCount);
                for (int latencyUs : rows[row]) {
                    message.addLatenciesUs(latencyUs);
                }
                alternative.addRows(message);
            }
        }
    }
}
