package io.bulkhead.simulator;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.BlockedFlow;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.OperationCommand;
import io.bulkhead.simulator.OperationsClient.Target;
import io.bulkhead.simulator.cluster.CommandFilter;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.Walk;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Drains, reoptimizes and switches over on random networks, among random requests and faults, under all of the checker's invariants. */
class RandomOperationsTest {
    static Stream<Arguments> listSeeds() {
        long seedCount = Long.getLong("bulkhead.operations.seeds", 40);
        return IntStream.rangeClosed(2, 4)
                .boxed()
                .flatMap(tierCount -> LongStream.rangeClosed(1, seedCount / (tierCount - 1))
                        .mapToObj(seed -> Arguments.of(seed, tierCount)));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void leavesOnlyListedFlowsOnDrainedLink(long seed, int tierCount) {
        Scheduler scheduler = new Scheduler(seed, null);
        Network network = RandomNetwork.generate(scheduler, tierCount, 1);
        Simulation simulation = startSimulation(scheduler, network, tierCount);
        OperationsClient client = new OperationsClient(simulation);
        RandomRequests requests = new RandomRequests(simulation);
        for (int count = 0; count < 15; count++) {
            requests.createFlow();
        }
        simulation.quiescence().waitUntilResolved();
        Target target = drawLink(simulation);

        client.setDrain(target, true);
        client.startReoptimization();
        injectFaults(simulation, requests);

        List<String> blockedIds = client.waitUntilDrained(target).getBlockedFlowsList().stream()
                .map(BlockedFlow::getId)
                .toList();
        for (FlowSpec spec : requests.getFlows()) {
            Walk active = simulation.checker().findActivePath(spec);
            if (active != null
                    && active.wires().stream().anyMatch(wire -> wire.link().id().equals(target.id()))) {
                assertThat(blockedIds).contains(spec.getId());
            }
        }
        client.setDrain(target, false);
        client.reoptimizeFlows();
        simulation.quiescence().waitUntilResolved();
        requests.deleteAllFlows();
        simulation.quiescence().waitUntilEmpty();
    }

    static Stream<Arguments> listStationSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("bulkhead.operations.seeds", 40) / 4)
                .mapToObj(seed -> Arguments.of(seed, 2 + (int) seed % 2));
    }

    @ParameterizedTest
    @MethodSource("listStationSeeds")
    void switchoversAndADrainKeepEveryInvariantOfStationTraffic(long seed, int tierCount) {
        Scheduler scheduler = new Scheduler(seed, null);
        Network network = RandomStations.addStations(scheduler, RandomNetwork.generate(scheduler, tierCount, 1));
        Simulation simulation = startSimulation(scheduler, network, tierCount);
        RandomRequests requests = new RandomRequests(simulation, Profile.PREEMPTION);
        for (int count = 0; count < 15; count++) {
            requests.createFlow();
        }
        simulation.quiescence().waitUntilResolved();
        OperationsClient client = new OperationsClient(simulation);
        Target target = drawLink(simulation);

        client.setDrain(target, true);
        for (FlowSpec flow : requests.getFlows()) {
            scheduler.schedule(
                    scheduler.drawDuration(MILLISECOND_NS, 200 * MILLISECOND_NS),
                    () -> requestSwitchover(simulation, flow));
        }
        injectFaults(simulation, requests);
        client.setDrain(target, false);

        simulation.quiescence().waitUntilResolved();
        requests.deleteAllFlows();
        simulation.quiescence().waitUntilEmpty();
    }

    private static Simulation startSimulation(Scheduler scheduler, Network network, int tierCount) {
        return Simulation.start(
                scheduler,
                network,
                RandomNetwork.drawRegions(scheduler, network, tierCount),
                new CommandFilter((domainId, commands) -> commands),
                ParentMode.MODEL);
    }

    private static Target drawLink(Simulation simulation) {
        Network network = simulation.fabric().getNetwork();
        Link link = simulation.scheduler().drawElement(network.links());
        String domain = network.isBoundary(link)
                ? null
                : simulation.fabric().getSwitch(link.a()).getDomain();
        return new Target(Element.Kind.LINK, link.id(), domain);
    }

    /** The parent rejects it for a flow without a standby. */
    private static void requestSwitchover(Simulation simulation, FlowSpec flow) {
        simulation.checker().permitMoves();
        simulation
                .getOperator()
                .sendRequest(
                        GatewayMessage.newBuilder()
                                .setCommand(OperationCommand.newBuilder().setSwitchOver(flow.getId())),
                        reply -> {});
    }

    private static void injectFaults(Simulation simulation, RandomRequests requests) {
        Scheduler scheduler = simulation.scheduler();
        RandomFaults faults = new RandomFaults(simulation, Profile.BASIC);
        for (int count = 0; count < 10; count++) {
            scheduler.runFor(scheduler.drawDuration(MILLISECOND_NS / 2, 100 * MILLISECOND_NS));
            if (scheduler.drawChance(0.4)) {
                faults.injectFault();
            } else {
                requests.sendRequest();
            }
        }
        scheduler.runFor(Math.max(0, faults.getLastEndNs() - scheduler.getNowNs()) + 5 * SECOND_NS);
        simulation.quiescence().waitUntilParentAnswers();
    }
}
