package io.bulkhead.adversary;

import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.PortStatus;
import io.bulkhead.protocol.Report;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reports the entry port of each hop down and up again just before the parent would give up on the hop's probe. */
final class PortFlap implements Tactic {
    private final Consumer<Report> parent;
    private final DelayedActions flaps;
    private final Map<Integer, PortStatus> truePorts = new HashMap<>();
    private final Set<Integer> scheduledPorts = new HashSet<>();

    PortFlap(Hello hello, Consumer<Report> parent, LieTiming timing) {
        this.parent = parent;
        flaps = new DelayedActions(timing.transitDelayNs());
        recordPorts(hello.getReport());
    }

    private static boolean isActive(@Nullable Lie lie) {
        return lie != null && lie.behavior() == Behavior.PORT_FLAP;
    }

    private void recordPorts(Report report) {
        report.getPortsList().forEach(status -> truePorts.put(status.getPort(), status));
    }

    @Override
    public Commands rewriteCommands(Commands commands, @Nullable Lie lie, long nowNs) {
        if (isActive(lie)) {
            for (Hop hop : commands.getHopsList()) {
                if (hop.getRateKbps() > 0 && scheduledPorts.add(hop.getEntryPort())) {
                    flaps.addAction(nowNs, () -> flapPort(hop.getEntryPort()));
                }
            }
        }
        return commands;
    }

    private void flapPort(int port) {
        PortStatus status = truePorts.get(port);
        if (scheduledPorts.remove(port) && status != null) {
            parent.accept(Report.newBuilder()
                    .addPorts(status.toBuilder().setDown(true))
                    .addPorts(status)
                    .build());
        }
    }

    @Override
    public Report rewriteReport(Report report, @Nullable Lie lie, long nowNs) {
        recordPorts(report);
        return report;
    }

    @Override
    public void step(@Nullable Lie lie, long nowNs) {
        if (!isActive(lie)) {
            scheduledPorts.clear();
        }
        flaps.runActions(nowNs, isActive(lie));
    }
}
