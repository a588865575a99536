package io.bulkhead.simulator;

import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.TestNetworks.createBranches;
import static io.bulkhead.simulator.TestNetworks.createFlow;
import static io.bulkhead.simulator.TestNetworks.getActiveWires;
import static io.bulkhead.simulator.TestNetworks.installFlow;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group.Fault;
import io.bulkhead.simulator.network.Wire;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A domain reports a broken first leg ahead of its log, so its next leader may not know of the failure. */
class UnloggedFailureTest {
    static LongStream listCrashDelaysNs() {
        return LongStream.range(0, 12).map(index -> index * MILLISECOND_NS / 4);
    }

    @ParameterizedTest
    @MethodSource("listCrashDelaysNs")
    void bystanderOnTheSameRouteKeepsItsPath(long crashDelayNs) {
        cutAndCrash(crashDelayNs, false);
    }

    @ParameterizedTest
    @MethodSource("listCrashDelaysNs")
    void bystanderKeepsItsPathWhenTheParentFailsOverToo(long crashDelayNs) {
        cutAndCrash(crashDelayNs, true);
    }

    /** The parent reads the report seconds after the repair, while the source's next leader still uses the route. */
    @ParameterizedTest
    @MethodSource("listCrashDelaysNs")
    void lateReportOfASourceShutsNoWorkingPath(long crashDelayNs) {
        Scheduler scheduler = new Scheduler(crashDelayNs, null);
        Simulation simulation = Simulation.start(scheduler, createBranches(WIDE_KBPS, WIDE_KBPS), DomainWrapper.NONE);
        FlowSpec flow = createFlow(1, 1_000);
        installFlow(simulation, flow);
        String exitLink = getActiveWires(simulation, flow).stream()
                .map(Wire::link)
                .filter(simulation.fabric().getNetwork()::isBoundary)
                .findFirst()
                .orElseThrow()
                .id();
        simulation.cluster().getGroup(Network.PARENT_GROUP).injectFault(Fault.PAUSE, 2_200 * MILLISECOND_NS, true);

        simulation.fabric().setLinkCut(exitLink, true, 0);
        scheduler.runFor(crashDelayNs);
        simulation.cluster().getGroup("a").injectFault(Fault.KILL, 0, false);
        scheduler.runFor(20 * MILLISECOND_NS);
        simulation.fabric().setLinkCut(exitLink, false, 0);
        scheduler.runFor(5 * SECOND_NS);
        simulation.quiescence().waitUntilResolved();

        assertThat(simulation.getOperator().findState(flow.getId())).isEqualTo(FlowState.INSTALLED);
    }

    /** The source gives the route up on its neighbour's word, and has forgotten it when the parent asks again. */
    @Test
    void lateReportOfASourceThatHasRemovedThePathStartsARepair() {
        ChainFixture fixture = new ChainFixture("200 a b c e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Fault.PAUSE, 2_200 * MILLISECOND_NS, true);
        fixture.runForMs(100);

        fixture.cutLink("b");
        fixture.runForMs(20);
        fixture.repairLink("b");
        fixture.runForMs(5_000);

        assertThat(fixture.isForwarding(flow)).isTrue();
    }

    private static void cutAndCrash(long crashDelayNs, boolean parentFailsOver) {
        Scheduler scheduler = new Scheduler(crashDelayNs, null);
        Simulation simulation = Simulation.start(scheduler, createBranches(WIDE_KBPS, WIDE_KBPS), DomainWrapper.NONE);
        FlowSpec affected = createFlow(1, 1_000);
        FlowSpec bystander = createFlow(2, 1_000).toBuilder()
                .setSource(getEndpointId("a", 1))
                .build();
        installFlow(simulation, affected);
        installFlow(simulation, bystander);
        String firstLink = getActiveWires(simulation, affected).get(0).link().id();

        simulation.fabric().setLinkCut(firstLink, true, 0);
        scheduler.runFor(crashDelayNs);
        simulation.cluster().getGroup("a").injectFault(Fault.KILL, 3 * SECOND_NS, true);
        simulation.fabric().setLinkCut(firstLink, false, 0);
        scheduler.runFor(2 * SECOND_NS);
        if (parentFailsOver) {
            simulation.cluster().getGroup(Network.PARENT_GROUP).injectFault(Fault.KILL, 0, false);
        }
        scheduler.runFor(5 * SECOND_NS);
        simulation.quiescence().waitUntilResolved();

        assertThat(simulation.getOperator().findState(affected.getId())).isEqualTo(FlowState.INSTALLED);
    }
}
