package io.bulkhead.allocation;

import static io.bulkhead.routing.InvalidClaimException.MALFORMED;
import static io.bulkhead.routing.InvalidClaimException.PHANTOM_ENDPOINT;

import com.google.common.primitives.Ints;
import io.bulkhead.allocation.Correction.Alternative;
import io.bulkhead.allocation.DomainPlan.Side;
import io.bulkhead.allocation.LegBounds.Row;
import io.bulkhead.protocol.CostAlternative;
import io.bulkhead.protocol.CostCorrection;
import io.bulkhead.protocol.CostRow;
import io.bulkhead.routing.IntSets;
import io.bulkhead.routing.InteriorRouter;
import io.bulkhead.routing.InvalidClaimException;
import io.bulkhead.routing.Latency;
import io.bulkhead.routing.Terminal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Validates a domain's correction against the request that it answers. */
final class CorrectionParser {
    /** Of one side. An exact row costs a search time at every port, so this bounds the work that a child can cause. */
    private static final int MAX_EXACT_ROW_COUNT = 4;

    private final Demand demand;
    private final int domain;
    private final Side[] sides;
    private final int endpointIndex;

    CorrectionParser(Demand demand, int domain, Side[] sides) {
        this.demand = demand;
        this.domain = domain;
        this.sides = sides;
        endpointIndex = demand.getEndpointIndex(domain);
    }

    /** The sides of the result are those of the request. */
    Correction parseCorrection(CostCorrection message) throws InvalidClaimException {
        DomainCosts.checkMaxSize("alternatives", message.getAlternativesCount(), InteriorRouter.MAX_ALTERNATIVE_COUNT);
        if (sides.length == 1 && message.getAlternativesCount() > 1) {
            throw new InvalidClaimException(MALFORMED, "a correction for one side has several alternatives");
        }
        DomainCosts.checkMaxSize("terminals", message.getTerminalsCount(), endpointIndex + 1);
        int[] columns = new int[message.getTerminalsCount()];
        for (int column = 0; column < columns.length; column++) {
            columns[column] = parseTerminal(message.getTerminals(column), false);
        }
        // A domain's row has exact distances, which saves a round for each further entry port.
        boolean areRowsExact = !demand.topology().isRegion(domain) && hasAllPorts(columns);
        List<Alternative> alternatives = new ArrayList<>();
        for (CostAlternative alternative : message.getAlternativesList()) {
            alternatives.add(parseAlternative(alternative, columns, areRowsExact));
        }
        if (alternatives.isEmpty()) {
            alternatives.add(new Alternative(LegBounds.IMPASSABLE, LegBounds.IMPASSABLE));
        }
        return new Correction(domain, parseAssumedSrlgs(message, 0), parseAssumedSrlgs(message, 1), alternatives);
    }

    private boolean hasAllPorts(int[] columns) {
        BitSet ports = new BitSet(endpointIndex + 1);
        for (int column : columns) {
            ports.set(column);
        }
        return ports.nextClearBit(0) >= endpointIndex;
    }

    private Alternative parseAlternative(CostAlternative message, int[] columns, boolean areRowsExact)
            throws InvalidClaimException {
        DomainCosts.checkMaxSize("rows", message.getRowsCount(), 4 * (endpointIndex + 1));
        List<List<Row>> rowsBySide = List.of(new ArrayList<>(2), new ArrayList<>(2));
        for (CostRow row : message.getRowsList()) {
            if (row.getSide() < 0 || row.getSide() >= sides.length) {
                throw new InvalidClaimException(MALFORMED, "side " + row.getSide() + " is not in the request");
            }
            DomainCosts.checkSize("latencies_us", row.getLatenciesUsCount(), columns.length);
            int[] latenciesUs = new int[endpointIndex + 1];
            for (int column = 0; column < columns.length; column++) {
                latenciesUs[columns[column]] = Latency.clampLatency(row.getLatenciesUs(column));
            }
            if (row.getInbound()) {
                // That column is the destination, which is no entry.
                latenciesUs[endpointIndex] = 0;
            }
            List<Row> rows = rowsBySide.get(row.getSide());
            rows.add(new Row(
                    parseTerminal(row.getTerminal(), !row.getInbound()),
                    row.getInbound(),
                    latenciesUs,
                    areRowsExact && rows.size() < MAX_EXACT_ROW_COUNT));
        }
        return new Alternative(createBounds(rowsBySide.get(0)), createBounds(rowsBySide.get(1)));
    }

    private static @Nullable LegBounds createBounds(List<Row> rows) {
        return rows.isEmpty() ? null : new LegBounds(rows);
    }

    private int parseTerminal(int terminal, boolean isEntry) throws InvalidClaimException {
        int number = Terminal.getNumber(terminal);
        if (!Terminal.isEndpoint(terminal)) {
            return demand.topology().getPortIndex(domain, number);
        }
        boolean isExpected = isEntry
                ? domain == demand.sourceDomain() && number == demand.sourceEndpoint()
                : domain == demand.destinationDomain() && number == demand.destinationEndpoint();
        if (!isExpected) {
            throw new InvalidClaimException(PHANTOM_ENDPOINT, "endpoint " + number + " is not in the request");
        }
        return endpointIndex;
    }

    private int[] parseAssumedSrlgs(CostCorrection message, int side) throws InvalidClaimException {
        if (side >= message.getAssumedSrlgsCount() || side >= sides.length) {
            return IntSets.EMPTY;
        }
        int[] avoidedSrlgs = sides[side].avoidedSrlgs;
        DomainCosts.checkMaxSize("assumed_srlgs", message.getAssumedSrlgs(side).getSrlgsCount(), avoidedSrlgs.length);
        int[] srlgs = IntSets.EMPTY;
        for (int srlg : message.getAssumedSrlgs(side).getSrlgsList()) {
            if (!Ints.contains(avoidedSrlgs, srlg)) {
                throw new InvalidClaimException(MALFORMED, "assumed SRLG " + srlg + " is not in avoided_srlgs");
            }
            srlgs = IntSets.add(srlgs, srlg);
        }
        return srlgs;
    }
}
