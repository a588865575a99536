package io.bulkhead.lab.run;

import io.bulkhead.lab.generate.GeneratedWorkload;
import io.bulkhead.lab.generate.TopologyOptions;
import io.bulkhead.lab.generate.TrafficOptions;
import io.bulkhead.lab.generate.WorkloadGenerator;
import io.bulkhead.lab.workload.Action;
import io.bulkhead.lab.workload.Event;
import io.bulkhead.lab.workload.Scenario;
import io.bulkhead.lab.workload.Target;
import io.bulkhead.lab.workload.Workload;
import io.bulkhead.model.network.Network;
import java.util.List;

/** The demo's workload and scenario: small enough for 2 cores, and large enough to have a transit domain. */
public record Demo(Workload workload, Scenario scenario, String compromisedDomain) {
    private static final long SEED = 1;
    private static final long DURATION_MS = 19_000;

    public static Demo create() {
        GeneratedWorkload generated =
                WorkloadGenerator.generate(new TopologyOptions(4, 32), new TrafficOptions(200, 300, 0), SEED);
        Action.Compromise compromise = (Action.Compromise)
                generated.getScenario("blackhole").events().get(0).action();
        Target fiber = new Target.Srlg(WorkloadGenerator.LONG_HAUL_SRLG);
        List<Event> events = List.of(
                new Event(2_000, new Action.Cut(fiber, false)),
                new Event(5_000, new Action.Repair(fiber)),
                new Event(
                        6_000,
                        new Action.Fail(Network.PARENT_GROUP, Action.Failure.KILL, Action.ReplicaSelector.LEADER)),
                new Event(8_000, new Action.Restore(Network.PARENT_GROUP, Action.Failure.KILL, Action.Disk.KEPT)),
                new Event(11_000, compromise),
                new Event(15_000, new Action.Recover(compromise.controller())));
        Scenario scenario = new Scenario(
                "demo", DURATION_MS, generated.getScenario("steady").changes(), events);
        return new Demo(generated.workload(), scenario, compromise.controller());
    }

    public String describePlan() {
        Network network = workload.network();
        return """
                The demo runs %d domains with %d switches, and every controller replica as its own process. It installs
                %d flows and sends packets on all of them. Then, while operators keep changing flows:
                  1. a long-haul fiber is cut, and repaired;
                  2. the parent's leader is killed, and restarted;
                  3. %s is compromised: it advertises false costs and drops all transit packets.
                No flow that a fault does not touch may change its path or lose a packet.
                """.formatted(
                        network.domains().size(),
                        network.switches().size(),
                        workload.flows().size(),
                        compromisedDomain);
    }
}
