package io.bulkhead.allocation;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.bulkhead.protocol.CostAlternative;
import io.bulkhead.protocol.CostCorrection;
import io.bulkhead.protocol.CostRow;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.routing.IntSets;
import io.bulkhead.routing.Terminal;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Turns the leaves of a region's search into costs between its terminals, as a domain does. */
final class RegionCorrection {
    /** Further leaves are merged, because each alternative is a branch in the parent's search. */
    private static final int MAX_ALTERNATIVE_COUNT = 12;

    private static final int MAX_LEAF_COUNT_FOR_ALL_ROWS = 2;

    private record Origin(int side, int terminal, boolean isInbound) {}

    /** {@code latenciesUs} has the row of each origin in turn. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Alternative(int[] latenciesUs, int failedSide) {
        /** Returns whether whatever satisfies {@code other} also satisfies this. */
        boolean covers(Alternative other) {
            for (int index = 0; index < latenciesUs.length; index++) {
                if (latenciesUs[index] > other.latenciesUs[index]) {
                    return false;
                }
            }
            return true;
        }
    }

    private final RegionPathFinder finder;
    private final int[] terminals;
    private final int maxAlternativeCount;
    private final Set<Origin> origins = new LinkedHashSet<>();
    private final List<Alternative> alternatives = new ArrayList<>();

    /** By origin and constraints. Sibling leaves share the constraints of one side. */
    private final Map<Origin, Map<PathConstraints, int[]>> rowCache = new HashMap<>();

    private RegionCorrection(Demand demand, RegionPathFinder finder, LegRequest request, int leafCount) {
        this.finder = finder;
        maxAlternativeCount = request.getSidesCount() == 1 ? 1 : MAX_ALTERNATIVE_COUNT;
        int[] ports = RegionAdvertisement.listPortTerminals(demand.topology());
        boolean isLocal = !demand.isOutside(demand.sourceDomain()) && !demand.isOutside(demand.destinationDomain());
        terminals = isLocal ? IntSets.add(ports, Terminal.ofEndpoint(demand.destinationEndpoint())) : ports;
        boolean hasAllRows = request.getNeedsAllRows() && leafCount <= MAX_LEAF_COUNT_FOR_ALL_ROWS;
        for (int side = 0; side < request.getSidesCount(); side++) {
            List<Integer> legEnds = request.getSides(side).getTerminalsList();
            for (int index = 0; index < legEnds.size(); index += 2) {
                addOrigins(side, legEnds.get(index), legEnds.get(index + 1), hasAllRows ? ports : IntSets.EMPTY);
            }
        }
    }

    /** Returns the terminals and the alternatives. */
    static CostCorrection.Builder build(
            Demand demand, RegionPathFinder finder, LegRequest request, List<PairSearch.Leaf> leaves) {
        RegionCorrection builder = new RegionCorrection(demand, finder, request, leaves.size());
        leaves.forEach(builder::addLeaf);
        CostCorrection.Builder correction = CostCorrection.newBuilder().addAllTerminals(Ints.asList(builder.terminals));
        builder.alternatives.forEach(alternative -> correction.addAlternatives(builder.createMessage(alternative)));
        return correction;
    }

    /** An endpoint is the same on every path, so its row alone covers all alternatives to its leg. */
    private void addOrigins(int side, int entry, int exit, int[] otherEntries) {
        boolean isTransit = !Terminal.isEndpoint(entry) && !Terminal.isEndpoint(exit);
        if (isTransit || Terminal.isEndpoint(entry)) {
            origins.add(new Origin(side, entry, false));
        }
        if (isTransit || Terminal.isEndpoint(exit)) {
            origins.add(new Origin(side, exit, true));
        }
        for (int index = 0; isTransit && index < otherEntries.length; index++) {
            origins.add(new Origin(side, otherEntries[index], false));
        }
    }

    private void addLeaf(PairSearch.Leaf leaf) {
        IntArrayList latenciesUs = new IntArrayList(origins.size() * terminals.length);
        for (Origin origin : origins) {
            int[] row = rowCache.computeIfAbsent(origin, unused -> new HashMap<>())
                    .computeIfAbsent(
                            leaf.limits().get(origin.side()),
                            limits -> finder.computeDistancesUs(
                                    origin.terminal(), origin.isInbound(), limits, terminals));
            latenciesUs.addElements(latenciesUs.size(), row);
        }
        Alternative added = new Alternative(latenciesUs.toIntArray(), leaf.failedSide());
        if (alternatives.stream().noneMatch(alternative -> alternative.covers(added))) {
            alternatives.removeIf(added::covers);
            if (alternatives.size() < maxAlternativeCount || !mergeAlternative(added)) {
                alternatives.add(added);
            }
        }
    }

    /** The minimum of two alternatives covers both, and still rules out the requested leg on which both failed. */
    private boolean mergeAlternative(Alternative added) {
        for (Alternative alternative : Lists.reverse(alternatives)) {
            if (alternative.failedSide() == added.failedSide()) {
                int[] latenciesUs = alternative.latenciesUs();
                Arrays.setAll(latenciesUs, index -> Math.min(latenciesUs[index], added.latenciesUs()[index]));
                return true;
            }
        }
        return false;
    }

    private CostAlternative createMessage(Alternative alternative) {
        CostAlternative.Builder message = CostAlternative.newBuilder();
        int position = 0;
        for (Origin origin : origins) {
            CostRow.Builder row = CostRow.newBuilder()
                    .setSide(origin.side())
                    .setTerminal(origin.terminal())
                    .setInbound(origin.isInbound());
            for (int column = 0; column < terminals.length; column++) {
                row.addLatenciesUs(alternative.latenciesUs()[position++]);
            }
            message.addRows(row);
        }
        return message.build();
    }
}
