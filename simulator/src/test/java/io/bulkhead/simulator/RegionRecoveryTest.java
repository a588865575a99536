package io.bulkhead.simulator;

import static io.bulkhead.simulator.ContainmentFixture.createFlow;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.TestNetworks.installFlow;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.LegQuery;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.RouteCounters;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.Wire;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The region of domains a and b has old or empty disks. The network is the chain a, b, c. */
class RegionRecoveryTest {
    private final Scheduler scheduler = new Scheduler(1, null);
    private final ScriptedLiar liar = new ScriptedLiar();
    private final Simulation simulation = Simulation.start(
            scheduler, createChain(), Map.of("a", "west", "b", "west", "c", "east"), liar, ParentMode.MODEL);
    private final Group region = simulation.cluster().getGroup("west");

    @Test
    void disksFromAnUnfinishedRecoveryReuseNoPathVersion() {
        ChainFixture chain =
                new ChainFixture(Conditions.FAST, Map.of("a", "west", "b", "west", "c", "west"), "200 a b c d");
        Group region = chain.cluster.getGroup("west");
        FlowSpec.Builder flow = chain.createFlow("a", "b");
        chain.putFlow(flow, 1_000);
        chain.cluster.getGroup("c").injectFault(Group.Fault.KILL, 60 * SECOND_NS, true);
        region.loseDisks(false, SECOND_NS);
        chain.runForMs(6_000);
        region.saveBackup();

        List<Long> versions = new ArrayList<>();
        for (int bandwidthKbps : List.of(200, 300)) {
            FlowSpec added = chain.putFlow(chain.createFlow("a", "b").setBandwidthKbps(bandwidthKbps), 2_000);
            versions.add(chain.getRecord(added).getPaths(0).getVersion());
            region.loseDisks(true, SECOND_NS);
            chain.runForMs(6_000);
        }
        assertThat(versions).doesNotHaveDuplicates();
    }

    /** The confirmation completes the delete before a further survey, so only the end of the drain frees the route's hop. */
    @Test
    void lateConfirmationOfARemovalRetainsNoHop() {
        ChainFixture chain = new ChainFixture(Conditions.FAST, Map.of("a", "west", "b", "west"), "200 a b c");
        Group region = chain.cluster.getGroup("west");
        FlowSpec deleted = chain.putFlow(chain.createFlow("a", "b"), 500);
        long key = chain.getRecord(deleted).getKey();
        region.saveBackup();
        chain.deleteFlow(deleted, 500);
        chain.liar.getScript("a").reportFilter =
                report -> report.toBuilder().addRemovedFlows(key).build();

        region.loseDisks(true, 100 * MILLISECOND_NS);
        chain.runForMs(10_000);

        assertThat(region.collectMetrics()).containsEntry("bulkhead_boundary_reserved_kbps", 0.0);
    }

    @Test
    void counterOfALostRoundIsNotRelayed() {
        AtomicLong lostRound = new AtomicLong();
        liar.getScript("a").reportFilter = report -> {
            report.getCountersList().forEach(counters -> lostRound.set(counters.getRound()));
            return report;
        };
        installFlow(simulation, createFlow(1, "a", "c"));
        scheduler.runFor(2 * SECOND_NS);

        region.loseDisks(false, SECOND_NS);
        scheduler.runFor(500 * MILLISECOND_NS);
        // As if the switches of domain a had cached their counters in lostRound.
        liar.getScript("a").reportFilter = report -> {
            Report.Builder cached = report.toBuilder();
            cached.getCountersBuilderList().forEach(counters -> counters.setAsOfRound(lostRound.get()));
            return cached.build();
        };
        List<RouteCounters> relayedCounters = new ArrayList<>();
        liar.getScript("west").reportFilter = report -> {
            relayedCounters.addAll(report.getCountersList());
            return report;
        };
        scheduler.runFor(8 * SECOND_NS);
        assertThat(relayedCounters).isEmpty();

        liar.getScript("a").reportFilter = report -> report;
        scheduler.runFor(SECOND_NS);
        assertThat(relayedCounters).isNotEmpty();
    }

    @Test
    void removalOfAnObsoleteFlowKeepsTheRateOfASharedRoute() {
        FlowSpec deleted = createFlow(1, "a", "b");
        installFlow(simulation, deleted);
        region.saveBackup();
        FlowSpec flow = createFlow(2, "a", "b");
        installFlow(simulation, flow);
        deleteFlow(deleted);
        List<Long> ratesKbps = new ArrayList<>();
        liar.getScript("b").commandFilter = commands -> {
            commands.getHopsList().forEach(hop -> ratesKbps.add(hop.getRateKbps()));
            return commands;
        };

        // The parent removes the obsolete flow, and is down when domain a lists the other one.
        simulation.cluster().getGroup("a").injectFault(Group.Fault.KILL, 6 * SECOND_NS, true);
        region.loseDisks(true, SECOND_NS);
        scheduler.runFor(5 * SECOND_NS);
        killParent(4 * SECOND_NS);
        scheduler.runFor(10 * SECOND_NS);

        assertThat(ratesKbps).isNotEmpty().allMatch(rateKbps -> rateKbps >= flow.getBandwidthKbps());
    }

    @Test
    void pathThatOnlyTheOldLogHasIsNotInspected() {
        FlowSpec deleted = createFlow(1, "a", "b");
        installFlow(simulation, deleted);
        scheduler.runFor(3 * SECOND_NS);
        region.saveBackup();
        deleteFlow(deleted);
        // An inspected path counts as load on its bottlenecks, from which the parent then evicts its own paths.
        List<LegQuery> inspectedLegs = new ArrayList<>();
        liar.getScript("b").commandFilter = commands -> {
            commands.getInspectionsList().forEach(inspection -> inspectedLegs.addAll(inspection.getLegsList()));
            return commands;
        };

        killParent(10 * SECOND_NS);
        region.loseDisks(true, SECOND_NS);
        scheduler.runFor(8 * SECOND_NS);

        assertThat(inspectedLegs).isEmpty();
    }

    @Test
    void sourceLearnsOfAFailedRouteBeforeItsFlowIsAdopted() {
        FlowSpec flow = createFlow(1, "a", "c");
        installFlow(simulation, flow);
        Wire wireInB = TestNetworks.getActiveWires(simulation, flow).get(2);
        killParent(20 * SECOND_NS);
        simulation.cluster().getGroup("a").loseDisks(false, 6 * SECOND_NS);
        region.saveBackup();
        region.restoreBackup(SECOND_NS);
        scheduler.runFor(4 * SECOND_NS);
        // No failure notice reaches domain a through the data plane.
        simulation
                .fabric()
                .setControlFrameFilter((wire, frame) -> !wire.to().getDomain().equals("a")
                        || wire.from().getDomain().equals("a"));

        simulation.fabric().setLinkCut(wireInB.link().id(), true, 0);
        scheduler.runFor(4 * SECOND_NS);

        assertThat(simulation.checker().findActivePath(flow)).isNull();
    }

    private void killParent(long outageNs) {
        simulation.cluster().getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, outageNs, true);
    }

    private void deleteFlow(FlowSpec flow) {
        simulation.getOperator().deleteFlow(flow.getId());
        scheduler.runFor(800 * MILLISECOND_NS);
    }

    private static Network createChain() {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> switches = new ArrayList<>();
        List.of("a", "b", "c").forEach(id -> switches.addAll(builder.addDomain(id, 2)));
        for (int index = 1; index < switches.size(); index++) {
            builder.addLink(switches.get(index - 1), switches.get(index), 100, WIDE_KBPS, List.of());
        }
        return builder.build();
    }
}
