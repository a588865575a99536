package io.bulkhead.simulator;

import static io.bulkhead.simulator.TestNetworks.DOMAINS;
import static io.bulkhead.simulator.TestNetworks.NARROW_KBPS;
import static io.bulkhead.simulator.TestNetworks.createFlow;
import static io.bulkhead.simulator.TestNetworks.getActiveWires;
import static io.bulkhead.simulator.TestNetworks.installFlow;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.QueueModel;
import io.bulkhead.protocol.Commands;
import io.bulkhead.simulator.cluster.CommandFilter;
import io.bulkhead.simulator.cluster.Group.Fault;
import io.bulkhead.simulator.network.Wire;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A path changes in all of five domains. No link fails, so the checker accepts no lost or diverted packet. */
class PathChangeTest {
    private static final long PACKET_INTERVAL_NS = 2 * MILLISECOND_NS;

    /** Longer than any of the parent's timeouts. */
    private static final long FAULT_DURATION_NS = 4 * SECOND_NS;

    enum Step {
        RESERVE,
        PREPARE,
        VERIFY,
        COMMIT,
        RETIRE;

        boolean isStartedBy(Commands commands) {
            return switch (this) {
                case RESERVE -> commands.hasReserves();
                case PREPARE -> commands.getHopsList().stream().anyMatch(hop -> hop.getRateKbps() > 0);
                case VERIFY -> commands.getProbesList().stream().anyMatch(probe -> probe.getNonce() != 0);
                case COMMIT -> commands.getIngressesList().stream().anyMatch(ingress -> ingress.getPathsCount() > 0);
                case RETIRE -> commands.getHopsList().stream().anyMatch(hop -> hop.getRateKbps() == 0);
            };
        }
    }

    static List<Arguments> listCases() {
        List<Arguments> cases = new ArrayList<>();
        for (String groupId :
                Stream.concat(DOMAINS.stream(), Stream.of("parent")).toList()) {
            for (Step step : Step.values()) {
                cases.add(Arguments.of(groupId, step, Fault.PAUSE, true));
                cases.add(Arguments.of(groupId, step, Fault.KILL, true));
                cases.add(Arguments.of(groupId, step, Fault.KILL, false));
            }
        }
        return cases;
    }

    @ParameterizedTest(name = "{2} {0} at {1}, all replicas: {3}")
    @MethodSource("listCases")
    void losesNoPacketWhenGroupFailsAtStep(String groupId, Step step, Fault fault, boolean hitsAllReplicas) {
        Queue<Runnable> armedFaults = new ArrayDeque<>();
        CommandFilter trigger = new CommandFilter((domainId, commands) -> {
            if (!armedFaults.isEmpty() && step.isStartedBy(commands)) {
                armedFaults.remove().run();
            }
            return commands;
        });
        Scheduler scheduler = new Scheduler(1, null);
        Simulation simulation = Simulation.start(scheduler, TestNetworks.createLadder(), trigger);
        simulation.checker().setPacketInterval(PACKET_INTERVAL_NS);
        FlowSpec narrow = createFlow(1, NARROW_KBPS);
        installFlow(simulation, narrow);
        List<Wire> oldWires = getActiveWires(simulation, narrow);
        long startNs = scheduler.getNowNs();
        long earlierPacketCount = simulation.checker().countDeliveredPackets();

        armedFaults.add(
                () -> simulation.cluster().getGroup(groupId).injectFault(fault, FAULT_DURATION_NS, hitsAllReplicas));
        installFlow(simulation, createFlow(1, 2 * NARROW_KBPS));

        // The parent removes unused hops some time after the flow has moved.
        scheduler.runFor(QueueModel.DRAIN_MS * MILLISECOND_NS + SECOND_NS);
        simulation.quiescence().waitUntilResolved();

        assertThat(armedFaults).as("faults that were never injected").isEmpty();
        assertThat(getActiveWires(simulation, narrow)).doesNotContainAnyElementsOf(oldWires);
        assertThat(simulation.checker().countDeliveredPackets() - earlierPacketCount)
                .isGreaterThan((scheduler.getNowNs() - startNs - 10 * PACKET_INTERVAL_NS) / PACKET_INTERVAL_NS);
        simulation.getOperator().deleteFlow(narrow.getId());
        simulation.quiescence().waitUntilEmpty();
    }
}
