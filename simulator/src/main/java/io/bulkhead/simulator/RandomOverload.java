package io.bulkhead.simulator;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;

import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.check.Violation;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A round with traffic in which processes get too little CPU time. Nothing fails, so no path may be shut and no packet lost. */
final class RandomOverload {
    /** A replaced path passes its packets for 4 s. */
    private static final long MAX_STALL_NS = 3_800 * MILLISECOND_NS;

    private static final long BACKLOG_STEP_NS = 100 * MILLISECOND_NS;
    private static final List<String> PENALTY_METRICS =
            List.of("bulkhead_slow_domains_total", "bulkhead_lossy_routes_total");

    private final Simulation simulation;
    private final Scheduler scheduler;
    private final ParentMode mode;

    RandomOverload(Simulation simulation, ParentMode mode) {
        this.simulation = simulation;
        this.mode = mode;
        scheduler = simulation.scheduler();
    }

    /** Requires quiescence, and ends in it. */
    void runRound() {
        simulation.checker().setPacketInterval(scheduler.drawDuration(10 * MILLISECOND_NS, 100 * MILLISECOND_NS));
        scheduler.runFor(2_000 * MILLISECOND_NS);
        if (mode == ParentMode.MODEL && scheduler.drawChance(0.4)) {
            overloadParent();
        } else {
            stallSwitches();
        }
        simulation.quiescence().waitUntilResolved();
    }

    /** Late packets may have their flows moved, make-before-break. */
    private void stallSwitches() {
        Fabric fabric = simulation.fabric();
        simulation.checker().permitMoves();
        for (int count = scheduler.getRandom().nextInt(1, 4); count > 0; count--) {
            SwitchNode drawn = scheduler.drawElement(fabric.getSwitches());
            long stallNs = scheduler.getRandom().nextLong(MAX_STALL_NS);
            (scheduler.drawChance(0.5) ? List.of(drawn) : fabric.getDomainSwitches(drawn.getDomain()))
                    .forEach(node -> fabric.stallSwitch(node, stallNs));
            scheduler.runFor(stallNs + scheduler.drawDuration(200 * MILLISECOND_NS, 3_000 * MILLISECOND_NS));
        }
    }

    /** The top group stalls, or its backlog grows and shrinks. Every flow is a bystander, and no child may be penalized. */
    private void overloadParent() {
        Group parent = simulation.cluster().getGroup(Network.PARENT_GROUP);
        Map<String, Double> metricsBefore = parent.collectMetrics();
        long maxDelayNs = scheduler.getRandom().nextLong(MAX_STALL_NS);
        if (scheduler.drawChance(0.5)) {
            parent.injectFault(Group.Fault.PAUSE, maxDelayNs, true);
        } else {
            for (long timeNs = -maxDelayNs; timeNs <= maxDelayNs; timeNs += BACKLOG_STEP_NS) {
                parent.setMessageDelay((maxDelayNs - Math.abs(timeNs)) / 2);
                scheduler.runFor(4 * BACKLOG_STEP_NS);
            }
            parent.setMessageDelay(0);
        }
        scheduler.runFor(2 * MAX_STALL_NS);
        Map<String, Double> metricsAfter = parent.collectMetrics();
        for (String name : PENALTY_METRICS) {
            if (!Objects.equals(metricsAfter.get(name), metricsBefore.get(name))) {
                throw new Violation(Violation.Invariant.CONTAINMENT, "the parent's own overload raised " + name);
            }
        }
    }
}
