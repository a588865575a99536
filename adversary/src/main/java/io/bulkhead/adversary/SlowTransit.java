package io.bulkhead.adversary;

import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.Report;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Ends each update that crosses the child just before its deadline, in a way that an honest failure could. */
final class SlowTransit implements Tactic {
    private final Connection<ChildMessage> connection;
    private final Consumer<Report> parent;
    private final DelayedActions actions;

    SlowTransit(Connection<ChildMessage> connection, Consumer<Report> parent, LieTiming timing) {
        this.connection = connection;
        this.parent = parent;
        actions = new DelayedActions(timing.transitDelayNs());
    }

    @Override
    public Commands rewriteCommands(Commands commands, @Nullable Lie lie, long nowNs) {
        if (lie == null) {
            return commands;
        }
        List<Integer> labels = commands.getHopsList().stream()
                .filter(hop -> hop.getRateKbps() > 0 && !hop.hasEndpoint())
                .map(Hop::getRouteLabel)
                .toList();
        if (!labels.isEmpty() && lie.behavior() == Behavior.SESSION_FLAP) {
            actions.addAction(nowNs, () -> connection.close("reconnecting"));
        } else if (!labels.isEmpty() && lie.behavior() == Behavior.ROUTE_FLAP) {
            actions.addAction(
                    nowNs,
                    () -> parent.accept(
                            Report.newBuilder().addAllFailedRoutes(labels).build()));
        }
        return commands;
    }

    @Override
    public Report rewriteReport(Report report, @Nullable Lie lie, long nowNs) {
        if (lie == null || lie.behavior() != Behavior.ROUTE_FLAP || report.getRepliesCount() == 0) {
            return report;
        }
        actions.addAction(
                nowNs,
                () -> parent.accept(Report.newBuilder()
                        .addAllReplies(report.getRepliesList())
                        .build()));
        return report.toBuilder().clearReplies().build();
    }

    @Override
    public void step(@Nullable Lie lie, long nowNs) {
        actions.runActions(nowNs, lie != null);
    }
}
