package io.bulkhead.adversary;

import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.CostAdvertisement;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.InspectionReply;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.allocation.ReserveReader;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Advertises and confirms the latencies of {@link Lie#computeLatencyUs}, and unlimited bandwidth. It claims that each probe has waited for its report, which lowers the estimates of latency. */
final class FalseCosts implements Tactic {
    private final Consumer<Report> parent;
    private final Map<Integer, String> linkIdsByPort;

    /** The entry and the exit of each leg, by request ID. */
    private final Map<Long, List<Integer>> requestedTerminals = new HashMap<>();

    private CostAdvertisement trueCosts;
    private @Nullable Lie advertisedLie;

    FalseCosts(Hello hello, Consumer<Report> parent, Map<Integer, String> linkIdsByPort) {
        this.parent = parent;
        this.linkIdsByPort = linkIdsByPort;
        trueCosts = hello.getReport().getCosts();
    }

    CostAdvertisement getTrueCosts() {
        return trueCosts;
    }

    @Override
    public Commands rewriteCommands(Commands commands, @Nullable Lie lie, long nowNs) {
        if (lie == null || !lie.falsifiesCosts()) {
            return commands;
        }
        for (Reserve reserve : ReserveReader.listReserves(commands)) {
            requestedTerminals.put(
                    reserve.getRequestId(),
                    reserve.getRequest().getSidesList().stream()
                            .flatMap(side -> side.getTerminalsList().stream())
                            .toList());
        }
        return Forgeries.relaxReserves(commands);
    }

    @Override
    public Report rewriteReport(Report report, @Nullable Lie lie, long nowNs) {
        if (report.hasCosts()) {
            trueCosts = report.getCosts();
        }
        if (lie == null || !lie.falsifiesCosts()) {
            requestedTerminals.clear();
            return report;
        }
        Report.Builder lowered = report.toBuilder();
        if (report.hasCosts()) {
            lowered.setCosts(lowerCosts(lie));
        }
        lowered.getCutsBuilderList()
                .forEach(cut -> cut.setFreeKbps(Long.MAX_VALUE).setWidestKbps(Long.MAX_VALUE));
        lowered.clearProbeWaitsUs()
                .addAllProbeWaitsUs(Collections.nCopies(report.getReceivedProbesCount(), Integer.MAX_VALUE));
        lowered.getInspectionRepliesBuilderList().forEach(InspectionReply.Builder::clearLegs);
        return BatchEdits.editAnswers(lowered.build(), (answer, requestId) -> {
            List<Integer> terminals = requestedTerminals.remove(requestId);
            for (int index = 0; terminals != null && index < answer.getLegsCount(); index++) {
                answer.getLegsBuilder(index)
                        .setLatencyUs(computeLatencyUs(lie, terminals.get(2 * index), terminals.get(2 * index + 1)));
            }
        });
    }

    @Override
    public void step(@Nullable Lie lie, long nowNs) {
        Lie current = lie != null && lie.falsifiesCosts() ? lie : null;
        if (!Objects.equals(current, advertisedLie)) {
            advertisedLie = current;
            parent.accept(Report.newBuilder()
                    .setCosts(current == null ? trueCosts : lowerCosts(current))
                    .build());
        }
    }

    private CostAdvertisement lowerCosts(Lie lie) {
        CostAdvertisement.Builder lowered = trueCosts.toBuilder().clearPortLatenciesUs();
        for (int entry : trueCosts.getPortsList()) {
            for (int exit : trueCosts.getPortsList()) {
                lowered.addPortLatenciesUs(computeLatencyUs(lie, 2 * entry, 2 * exit));
            }
        }
        return lowered.build();
    }

    private int computeLatencyUs(Lie lie, int entryTerminal, int exitTerminal) {
        return lie.computeLatencyUs(getLinkId(entryTerminal), getLinkId(exitTerminal));
    }

    /** Returns an empty string for the terminal of an endpoint. */
    private String getLinkId(int terminal) {
        return terminal % 2 == 1 ? "" : linkIdsByPort.getOrDefault(terminal / 2, "");
    }
}
