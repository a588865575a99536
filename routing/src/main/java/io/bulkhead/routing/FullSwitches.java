package io.bulkhead.routing;

import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.CostAlternative;
import io.bulkhead.protocol.CostCorrection;
import io.bulkhead.protocol.CostRow;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.SideRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The corrections and refusals for legs whose rules do not fit in a switch, or whose port is full. They do not name the switch. */
public final class FullSwitches {
    private FullSwitches() {}

    /**
     * Rejects {@code request}, and excludes the legs that start at {@code fullTerminal}, or end there if {@code isExit}. A port
     * stands for all ports of its switch.
     *
     * @param allowsEmptyLegs a leg that starts and ends at the switch needs no rule of the exhausted kind
     * @param allowsOneSide either one of two sides may still use the switch
     */
    public static LegOffer excludeTerminals(
            InteriorGraph graph,
            LegRequest request,
            int fullTerminal,
            boolean isExit,
            boolean allowsEmptyLegs,
            boolean allowsOneSide) {
        int switchNumber = graph.findTerminalSwitch(fullTerminal);
        SideRequest firstSide = request.getSides(0);
        List<Integer> entries = listTerminals(graph, firstSide.getTerminals(0));
        List<Integer> exits = listTerminals(graph, firstSide.getTerminals(firstSide.getTerminalsCount() - 1));
        (isExit ? exits : entries)
                .removeIf(terminal -> graph.findTerminalSwitch(terminal) != switchNumber
                        || Terminal.isEndpoint(terminal) != Terminal.isEndpoint(fullTerminal));
        if (allowsEmptyLegs) {
            (isExit ? entries : exits).removeIf(terminal -> graph.findTerminalSwitch(terminal) == switchNumber);
        }
        return addCause(excludeLegs(request, entries, exits, allowsOneSide));
    }

    /** Rejects {@code request} for a link's capacity, and excludes the legs that start at {@code port}, or end there if {@code isExit}. */
    public static LegOffer excludePort(InteriorGraph graph, LegRequest request, int port, boolean isExit) {
        SideRequest firstSide = request.getSides(0);
        List<Integer> full = List.of(Terminal.ofPort(port));
        return excludeLegs(
                request,
                isExit ? listTerminals(graph, firstSide.getTerminals(0)) : full,
                isExit ? full : listTerminals(graph, firstSide.getTerminals(firstSide.getTerminalsCount() - 1)),
                false);
    }

    private static LegOffer excludeLegs(
            LegRequest request, List<Integer> entries, List<Integer> exits, boolean allowsOneSide) {
        CostCorrection.Builder correction =
                CostCorrection.newBuilder().addAllTerminals(exits).setCapacityLimited(true);
        CostAlternative.Builder alternative = correction.addAlternativesBuilder();
        for (int side = 0; side < request.getSidesCount(); side++) {
            if (side > 0 && allowsOneSide) {
                alternative = correction.addAlternativesBuilder();
            }
            for (int entry : entries) {
                alternative.addRows(CostRow.newBuilder()
                        .setSide(side)
                        .setTerminal(entry)
                        .addAllLatenciesUs(Collections.nCopies(exits.size(), Latency.UNREACHABLE)));
            }
        }
        return new LegOffer(LegAnswer.newBuilder().setCorrection(correction).build(), List.of());
    }

    /** Marks the correction of an offer whose search avoided a full switch. */
    public static LegOffer addCause(LegOffer offer) {
        if (!offer.answer().hasCorrection()) {
            return offer;
        }
        LegAnswer.Builder answer = offer.answer().toBuilder();
        answer.getCorrectionBuilder().setCapacityLimited(true).setSwitchFull(true);
        return new LegOffer(answer.build(), offer.legs(), offer.reverseLegs());
    }

    /** Refuses a local flow for which only the first {@code pathCount} legs fit. */
    public static LocalPlacement limitPlacement(LocalPlacement placement, int pathCount, String domainId) {
        Refusal refusal = Refusals.createRefusal(
                pathCount == 0 ? RefusalReason.NO_CAPACITY : RefusalReason.NO_DIVERSE_PATH, describeCause(domainId));
        return new LocalPlacement(placement.legs().subList(0, pathCount), refusal);
    }

    public static Refusal addCause(Refusal refusal, String domainId) {
        return Refusals.createRefusal(
                refusal.getReason(),
                describeCause(domainId) + ", or that domain's heap no further hop; " + refusal.getDetail());
    }

    private static String describeCause(String domainId) {
        return "a switch in " + domainId + " accepts no table entry or meter for the flow";
    }

    /** Returns all ports, and {@code requestTerminal} if it is an endpoint. */
    private static List<Integer> listTerminals(InteriorGraph graph, int requestTerminal) {
        List<Integer> terminals = new ArrayList<>();
        for (int port : graph.ports) {
            terminals.add(Terminal.ofPort(port));
        }
        if (Terminal.isEndpoint(requestTerminal)) {
            terminals.add(requestTerminal);
        }
        return terminals;
    }
}
