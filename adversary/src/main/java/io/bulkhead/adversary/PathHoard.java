package io.bulkhead.adversary;

import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.Report;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reports each path that starts in the child as broken, and never confirms that it has given one up. */
final class PathHoard implements Tactic {
    private final Consumer<Report> parent;

    /** The last true status of each flow before the lie, by flow key. */
    private final Map<Long, IngressStatus> statuses = new TreeMap<>();

    private final Set<Long> answeredFlowKeys = new HashSet<>();
    private final Report.Builder withheld = Report.newBuilder();
    private boolean wasActive;

    PathHoard(Hello hello, Consumer<Report> parent) {
        this.parent = parent;
        recordStatuses(hello.getReport());
    }

    private void recordStatuses(Report report) {
        report.getIngressesList().forEach(status -> statuses.put(status.getFlowKey(), status));
        report.getRemovedFlowsList().forEach(statuses::remove);
    }

    @Override
    public Commands rewriteCommands(Commands commands, @Nullable Lie lie, long nowNs) {
        return commands;
    }

    /** Answers the first offer for a flow with the new and the old path, and no later offer. */
    @Override
    public Report rewriteReport(Report report, @Nullable Lie lie, long nowNs) {
        if (!wasActive) {
            recordStatuses(report);
            return report;
        }
        withheld.addAllIngresses(report.getIngressesList()).addAllRemovedFlows(report.getRemovedFlowsList());
        Report.Builder rewritten = report.toBuilder().clearIngresses().clearRemovedFlows();
        for (IngressStatus status : report.getIngressesList()) {
            IngressStatus old = statuses.get(status.getFlowKey());
            if (old != null && answeredFlowKeys.add(status.getFlowKey())) {
                rewritten.addIngresses(status.toBuilder().addAllPaths(old.getPathsList()));
                addBrokenPaths(rewritten, status);
            }
        }
        return rewritten.build();
    }

    @Override
    public void step(@Nullable Lie lie, long nowNs) {
        boolean isActive = lie != null && lie.behavior() == Behavior.PATH_HOARD;
        if (isActive && !wasActive) {
            Report.Builder report = Report.newBuilder();
            statuses.values().forEach(status -> addBrokenPaths(report, status));
            parent.accept(report.build());
        } else if (wasActive && !isActive) {
            recordStatuses(withheld.build());
            parent.accept(withheld.build());
            withheld.clear();
            answeredFlowKeys.clear();
        }
        wasActive = isActive;
    }

    private static void addBrokenPaths(Report.Builder report, IngressStatus status) {
        status.getPathsList()
                .forEach(path -> report.addBrokenPathsBuilder()
                        .setFlowKey(status.getFlowKey())
                        .setVersion(path.getVersion()));
    }
}
