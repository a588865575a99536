package io.bulkhead.simulator;

import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.check.Checker;
import io.bulkhead.simulator.check.QuiescenceChecker;
import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Operator;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.Map;

/** One network with its controllers, under the checkers. Whatever advances its time can throw a violation. */
public record Simulation(
        Scheduler scheduler, Fabric fabric, Cluster cluster, Checker checker, QuiescenceChecker quiescence) {
    /** Starts the switches and controllers, and runs until they are ready for flows. */
    public static Simulation start(Scheduler scheduler, Network network, DomainWrapper wrapper) {
        return start(scheduler, network, Map.of(), wrapper, ParentMode.MODEL);
    }

    /** {@code regionIds} has the region of each domain or region that is not a child of the top group. */
    public static Simulation start(
            Scheduler scheduler,
            Network network,
            Map<String, String> regionIds,
            DomainWrapper wrapper,
            ParentMode mode) {
        Fabric fabric = new Fabric(scheduler, network);
        Cluster cluster = new Cluster(scheduler, fabric, regionIds, wrapper, mode);
        Checker checker = new Checker(scheduler, fabric, cluster);
        QuiescenceChecker quiescence = new QuiescenceChecker(scheduler, fabric, cluster, checker);
        quiescence.waitUntilStarted();
        return new Simulation(scheduler, fabric, cluster, checker, quiescence);
    }

    public Operator getOperator() {
        return cluster.getOperator();
    }
}
