package io.bulkhead.allocation;

import static io.bulkhead.routing.InvalidClaimException.MALFORMED;
import static io.bulkhead.routing.InvalidClaimException.PHANTOM_ENDPOINT;

import io.bulkhead.allocation.Correction.Alternative;
import io.bulkhead.protocol.CostAlternative;
import io.bulkhead.protocol.CostCorrection;
import io.bulkhead.protocol.CostRow;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.routing.IntSets;
import io.bulkhead.routing.InteriorRouter;
import io.bulkhead.routing.InvalidClaimException;
import io.bulkhead.routing.Latency;
import io.bulkhead.routing.Terminal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Validates a domain's correction against the request that it answers. */
final class CorrectionParser {
    private final Demand demand;
    private final int domain;
    private final LegRequest request;
    private final int endpointIndex;

    CorrectionParser(Demand demand, int domain, LegRequest request) {
        this.demand = demand;
        this.domain = domain;
        this.request = request;
        endpointIndex = demand.getEndpointIndex(domain);
    }

    /** The sides of the result are those of the request. */
    Correction parseCorrection(CostCorrection message) throws InvalidClaimException {
        checkMaxSize("alternatives", message.getAlternativesCount(), InteriorRouter.MAX_ALTERNATIVE_COUNT);
        checkMaxSize("terminals", message.getTerminalsCount(), endpointIndex + 1);
        int[] columns = new int[message.getTerminalsCount()];
        for (int column = 0; column < columns.length; column++) {
            columns[column] = parseTerminal(message.getTerminals(column), false);
        }
        List<Alternative> alternatives = new ArrayList<>();
        for (CostAlternative alternative : message.getAlternativesList()) {
            alternatives.add(parseAlternative(alternative, columns));
        }
        if (alternatives.isEmpty()) {
            int[] unreachable = demand.createMatrix(domain);
            Arrays.fill(unreachable, Latency.UNREACHABLE);
            alternatives.add(new Alternative(unreachable, unreachable));
        }
        return new Correction(domain, parseAssumedSrlgs(message, 0), parseAssumedSrlgs(message, 1), alternatives);
    }

    private Alternative parseAlternative(CostAlternative message, int[] columns) throws InvalidClaimException {
        checkMaxSize("rows", message.getRowsCount(), 4 * (endpointIndex + 1));
        int[] @Nullable [] boundsUs = new int[2][];
        for (CostRow row : message.getRowsList()) {
            if (row.getSide() < 0 || row.getSide() >= request.getSidesCount()) {
                throw new InvalidClaimException(MALFORMED, "side " + row.getSide() + " is not in the request");
            }
            DomainCosts.checkSize("latencies_us", row.getLatenciesUsCount(), columns.length);
            int origin = parseTerminal(row.getTerminal(), !row.getInbound());
            int[] matrix = boundsUs[row.getSide()];
            if (matrix == null) {
                matrix = demand.createMatrix(domain);
                boundsUs[row.getSide()] = matrix;
            }
            for (int column = 0; column < columns.length; column++) {
                int latencyUs = Latency.clampLatency(row.getLatenciesUs(column));
                if (!row.getInbound()) {
                    raiseCell(matrix, origin, columns[column], latencyUs);
                } else if (columns[column] != endpointIndex) { // That column is the destination, which is no entry.
                    raiseCell(matrix, columns[column], origin, latencyUs);
                }
            }
            if (!demand.topology().isRegion(domain)) {
                inferTransitBounds(matrix, row, columns);
            }
        }
        return new Alternative(boundsUs[0], boundsUs[1]);
    }

    /**
     * A domain's row has exact distances, so the triangle inequality bounds every other leg: if the row's terminal reaches
     * one port and not another, the first cannot reach the second. That saves a round for each further entry port.
     */
    private void inferTransitBounds(int[] matrix, CostRow row, int[] columns) {
        int[] distancesUs = new int[columns.length];
        Arrays.setAll(distancesUs, column -> Latency.clampLatency(row.getLatenciesUs(column)));
        for (int near = 0; near < columns.length; near++) {
            if (columns[near] == endpointIndex || distancesUs[near] == Latency.UNREACHABLE) {
                continue;
            }
            for (int far = 0; far < columns.length; far++) {
                if (distancesUs[far] > distancesUs[near] && columns[far] != endpointIndex) {
                    raiseCell(
                            matrix,
                            columns[row.getInbound() ? far : near],
                            columns[row.getInbound() ? near : far],
                            Latency.inferBoundUs(distancesUs[near], distancesUs[far]));
                }
            }
        }
    }

    private void raiseCell(int[] matrix, int entryIndex, int exitIndex, int latencyUs) {
        int cell = demand.getCell(domain, entryIndex, exitIndex);
        matrix[cell] = Math.max(matrix[cell], latencyUs);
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
        if (side >= message.getAssumedSrlgsCount() || side >= request.getSidesCount()) {
            return IntSets.EMPTY;
        }
        List<Integer> avoidedSrlgs = request.getSides(side).getAvoidedSrlgsList();
        checkMaxSize("assumed_srlgs", message.getAssumedSrlgs(side).getSrlgsCount(), avoidedSrlgs.size());
        int[] srlgs = IntSets.EMPTY;
        for (int srlg : message.getAssumedSrlgs(side).getSrlgsList()) {
            if (!avoidedSrlgs.contains(srlg)) {
                throw new InvalidClaimException(MALFORMED, "assumed SRLG " + srlg + " is not in avoided_srlgs");
            }
            srlgs = IntSets.add(srlgs, srlg);
        }
        return srlgs;
    }

    private static void checkMaxSize(String field, int size, int maxSize) throws InvalidClaimException {
        if (size > maxSize) {
            throw new InvalidClaimException(
                    MALFORMED, field + " has " + size + " values, at most " + maxSize + " allowed");
        }
    }
}
