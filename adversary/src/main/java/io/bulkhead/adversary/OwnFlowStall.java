package io.bulkhead.adversary;

import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.ReplyBatch;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.SideRequest;
import io.bulkhead.protocol.allocation.ReserveReader;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Fails every route that ends in the child, and answers the requests for new last legs just before their deadline. */
final class OwnFlowStall implements Tactic {
    private final Consumer<Report> parent;
    private final DelayedActions replies;

    /** The routes that end here, and that it has not failed since their last change. */
    private final Set<Integer> routeLabels = new TreeSet<>();

    private final Set<Long> stalledRequestIds = new HashSet<>();

    OwnFlowStall(Hello hello, Consumer<Report> parent, LieTiming timing) {
        this.parent = parent;
        replies = new DelayedActions(timing.endpointDelayNs());
        hello.getHopsList().forEach(this::recordHop);
    }

    private static boolean isActive(@Nullable Lie lie) {
        return lie != null && lie.behavior() == Behavior.OWN_FLOW_STALL;
    }

    private void recordHop(Hop hop) {
        if (hop.getRateKbps() == 0) {
            routeLabels.remove(hop.getRouteLabel());
        } else if (hop.hasEndpoint()) {
            routeLabels.add(hop.getRouteLabel());
        }
    }

    @Override
    public Commands rewriteCommands(Commands commands, @Nullable Lie lie, long nowNs) {
        commands.getHopsList().forEach(this::recordHop);
        if (isActive(lie)) {
            for (Reserve reserve : ReserveReader.listReserves(commands)) {
                if (reserve.getRequest().getSidesList().stream().anyMatch(OwnFlowStall::endsAtEndpoint)) {
                    stalledRequestIds.add(reserve.getRequestId());
                }
            }
        }
        return commands;
    }

    private static boolean endsAtEndpoint(SideRequest side) {
        return side.getTerminals(side.getTerminalsCount() - 1) % 2 == 1;
    }

    @Override
    public Report rewriteReport(Report report, @Nullable Lie lie, long nowNs) {
        if (stalledRequestIds.isEmpty()) {
            return report;
        }
        Report immediate = BatchEdits.filterReplies(report, id -> !stalledRequestIds.contains(id));
        List<ReplyBatch> delayed =
                BatchEdits.filterReplies(report, stalledRequestIds::remove).getRepliesList();
        if (!delayed.isEmpty()) {
            replies.addAction(
                    nowNs,
                    () -> parent.accept(
                            Report.newBuilder().addAllReplies(delayed).build()));
        }
        return immediate;
    }

    @Override
    public void step(@Nullable Lie lie, long nowNs) {
        replies.runActions(nowNs, isActive(lie));
        if (isActive(lie) && !routeLabels.isEmpty()) {
            parent.accept(Report.newBuilder().addAllFailedRoutes(routeLabels).build());
            routeLabels.clear();
        }
    }
}
