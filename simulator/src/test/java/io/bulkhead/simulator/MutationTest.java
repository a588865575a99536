package io.bulkhead.simulator;

import static io.bulkhead.simulator.TestNetworks.NARROW_KBPS;
import static io.bulkhead.simulator.TestNetworks.createFlow;
import static io.bulkhead.simulator.TestNetworks.installFlow;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bulkhead.adversary.BatchEdits;
import io.bulkhead.adversary.ForwardingDataPlane;
import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.MeterLimit;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Report;
import io.bulkhead.simulator.check.Violation;
import io.bulkhead.simulator.check.Violation.Invariant;
import io.bulkhead.simulator.cluster.CommandFilter;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.Group.Fault;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Breaks the protocol on purpose, to show that the checkers can fail. Each scenario passes without the mutation. */
class MutationTest {
    private final Scheduler scheduler = new Scheduler(1, null);

    private void assertCaught(DomainWrapper mutation, Consumer<Simulation> scenario, Invariant... expected) {
        Simulation intact = Simulation.start(new Scheduler(1, null), TestNetworks.createLadder(), DomainWrapper.NONE);
        assertThatCode(() -> scenario.accept(intact)).doesNotThrowAnyException();
        Simulation mutated = Simulation.start(scheduler, TestNetworks.createLadder(), mutation);
        assertThatThrownBy(() -> scenario.accept(mutated))
                .isInstanceOf(Violation.class)
                .matches(violation ->
                        Arrays.stream(expected).map(Invariant::name).anyMatch(violation.getMessage()::startsWith));
    }

    private static DomainWrapper mutateDataPlanes(BiFunction<String, DataPlane, DataPlane> mutation) {
        return new DomainWrapper() {
            @Override
            public DataPlane wrapDataPlane(String domainId, DataPlane dataPlane) {
                return mutation.apply(domainId, dataPlane);
            }
        };
    }

    private static void installAndDelete(Simulation simulation) {
        changePath(simulation);
        simulation.getOperator().deleteFlow("flow-1");
        simulation.quiescence().waitUntilEmpty();
    }

    private static void changePath(Simulation simulation) {
        installFlow(simulation, createFlow(1, NARROW_KBPS));
        installFlow(simulation, createFlow(1, 2 * NARROW_KBPS));
    }

    @Test
    void catchesCommitBeforePrepare() {
        DomainWrapper lateSegments = mutateDataPlanes((domainId, dataPlane) -> new ForwardingDataPlane(dataPlane) {
            @Override
            public void putSegment(int switchNumber, int label, int nextLabel, int outPort) {
                scheduler.schedule(domainId.equals("a") ? 50 * MILLISECOND_NS : 0, () -> {
                    super.putSegment(switchNumber, label, nextLabel, outPort);
                    flush(() -> {});
                });
            }
        });
        assertCaught(lateSegments, MutationTest::changePath, Invariant.WHOLE_PATH);
    }

    /** The parent does not know the links' SRLG, and hears of no path, so the operator is shown none. */
    @Test
    void catchesSharedSrlgOfPathsThatNoRecordShows() {
        NetworkBuilder builder = new NetworkBuilder();
        Switch source = builder.addDomain("a", 1).get(0);
        Switch destination = builder.addDomain("e", 2).get(1);
        builder.addLink(source, destination, 500, TestNetworks.WIDE_KBPS, List.of("duct"));
        builder.addLink(source, destination, 600, TestNetworks.WIDE_KBPS, List.of("duct"));
        ScriptedLiar liar = new ScriptedLiar();
        Simulation simulation = Simulation.start(scheduler, builder.build(), liar);
        simulation
                .cluster()
                .changeParentInventory(
                        Network.PARENT_GROUP,
                        inventory -> inventory
                                .getBoundaryLinksBuilderList()
                                .forEach(BoundaryLink.Builder::clearSharedSrlgs));
        simulation.cluster().getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 0, false);
        scheduler.runFor(5_000 * MILLISECOND_NS);
        installFlow(
                simulation,
                createFlow(1, NARROW_KBPS).toBuilder()
                        .setDiversityGroup("relays")
                        .build());
        liar.getScript("a").reportFilter =
                report -> report.toBuilder().clearIngresses().build();

        simulation
                .getOperator()
                .putFlow(createFlow(2, NARROW_KBPS).toBuilder()
                        .setDiversityGroup("relays")
                        .build());

        assertThatThrownBy(() -> scheduler.runFor(500 * MILLISECOND_NS))
                .isInstanceOf(Violation.class)
                .hasMessageStartingWith(Invariant.GROUP_DIVERSITY.name());
    }

    @Test
    void catchesRetireBeforeDrain() {
        List<Runnable> lastHopRemovals = new ArrayList<>();
        DomainWrapper noDrain = mutateDataPlanes((domainId, dataPlane) -> new ForwardingDataPlane(dataPlane) {
            @Override
            public void putHop(int boundaryPort, int routeLabel, int queueClass, MeterLimit limit, LegStart start) {
                super.putHop(boundaryPort, routeLabel, queueClass, limit, start);
                if (domainId.equals("e")) {
                    lastHopRemovals.add(() -> {
                        removeHop(boundaryPort, routeLabel);
                        flush(() -> {});
                    });
                }
            }

            @Override
            public void putIngress(
                    FlowMatch match,
                    int queueClass,
                    long rateKbps,
                    IngressEntry active,
                    @Nullable IngressEntry standby) {
                super.putIngress(match, queueClass, rateKbps, active, standby);
                if (rateKbps > NARROW_KBPS) {
                    flush(lastHopRemovals.get(0));
                }
            }
        });
        Consumer<Simulation> changeSlowPath = simulation -> {
            // The checker limits its rate of packets, so one is certain to be in flight only on a slow path.
            simulation.fabric().getWires().forEach(wire -> simulation.fabric().setExtraLatency(wire, 5_000_000));
            changePath(simulation);
        };
        assertCaught(noDrain, changeSlowPath, Invariant.WHOLE_PATH);
    }

    @Test
    void catchesMissingFencing() {
        DomainWrapper noFencing = mutateDataPlanes((domainId, dataPlane) -> new ForwardingDataPlane(dataPlane) {
            @Override
            public void start(long generation, Listener listener) {
                super.start(1, new UnfencedListener(listener, scheduler));
            }

            @Override
            public void setGeneration(long generation) {}
        });
        Consumer<Simulation> reconnectToDeposedLeader = simulation -> {
            simulation.cluster().getGroup("a").injectFault(Fault.DEPOSE, 20 * SECOND_NS, false);
            simulation.scheduler().runFor(SECOND_NS);
            simulation.getOperator().putFlow(createFlow(1, NARROW_KBPS));
            for (int count = 0; count < 5; count++) {
                simulation.scheduler().runFor(3 * SECOND_NS);
                simulation.fabric().getSwitches().get(0).getHost().closeConnections();
            }
        };
        assertCaught(noFencing, reconnectToDeposedLeader, Invariant.WHOLE_PATH, Invariant.FAIL_STATIC);
    }

    @Test
    void catchesAdmissionWithoutCapacityCheck() {
        CommandFilter noAdmission = new CommandFilter((domainId, commands) -> {
            Commands.Builder mutated = commands.toBuilder();
            mutated.getIngressesBuilderList()
                    .forEach(ingress -> ingress.getSpecBuilder().setBandwidthKbps(100));
            return mutated.build();
        });
        Consumer<Simulation> addLocalFlows = simulation -> {
            for (int port = 1; port <= 2; port++) {
                installFlow(
                        simulation,
                        createFlow(port, NARROW_KBPS).toBuilder()
                                .setDestination("host-a1")
                                .build());
            }
        };
        assertCaught(noAdmission, addLocalFlows, Invariant.NO_OVERLOAD);
    }

    @Test
    void catchesFalseRefusal() {
        CommandFilter inflatedRequests = new CommandFilter((domainId, commands) -> BatchEdits.editReserves(
                commands, reserve -> reserve.getRequestBuilder().setBandwidthKbps(1_000_000)));
        assertCaught(inflatedRequests, MutationTest::changePath, Invariant.COMPLETENESS);
    }

    @Test
    void catchesLeakedSegment() {
        DomainWrapper noRemoval = mutateDataPlanes((domainId, dataPlane) -> new ForwardingDataPlane(dataPlane) {
            @Override
            public void removeSegment(int switchNumber, int label) {}
        });

        assertCaught(noRemoval, MutationTest::installAndDelete, Invariant.NO_LEAK);
    }

    @Test
    void catchesFalseDeletion() {
        DomainWrapper noRemoval = mutateDataPlanes((domainId, dataPlane) -> new ForwardingDataPlane(dataPlane) {
            @Override
            public void removeIngress(FlowMatch match) {}
        });
        assertCaught(noRemoval, MutationTest::installAndDelete, Invariant.TRUE_STATUS);
    }

    @Test
    void catchesRemovalLongAfterARepair() {
        ScriptedLiar scripts = new ScriptedLiar();
        Simulation simulation = Simulation.start(scheduler, TestNetworks.createLadder(), scripts);
        FlowSpec flow = createFlow(1, NARROW_KBPS);
        installFlow(simulation, flow);
        String linkId =
                TestNetworks.getActiveWires(simulation, flow).get(2).link().id();
        simulation.fabric().setLinkCut(linkId, true, 0);
        simulation.fabric().setLinkCut(linkId, false, 0);
        scheduler.runFor(3 * Scheduler.SECOND_NS);

        int label = simulation
                .getOperator()
                .findRecord(flow.getId())
                .getPaths(0)
                .getRoute()
                .getLabel();
        scripts.getScript("b").sendReport(Report.newBuilder().addFailedRoutes(label));

        assertThatThrownBy(() -> scheduler.runFor(Scheduler.SECOND_NS))
                .hasMessageContainingAll("FAIL_STATIC", "no current failure");
    }

    /** Confirms leadership without asking the log. */
    private record UnfencedListener(DataPlane.Listener delegate, Scheduler scheduler) implements DataPlane.Listener {
        @Override
        public void confirmLeadership(Runnable onConfirmed) {
            scheduler.schedule(0, onConfirmed);
        }

        @Override
        public void onSwitchReady(int switchNumber) {
            delegate.onSwitchReady(switchNumber);
        }

        @Override
        public void onSwitchUnavailable(int switchNumber, String reason) {
            delegate.onSwitchUnavailable(switchNumber, reason);
        }

        @Override
        public void onPortStatus(int switchNumber, int switchPort, boolean isUp) {
            delegate.onPortStatus(switchNumber, switchPort, isUp);
        }

        @Override
        public void onNeighbourMessage(int boundaryPort, byte[] payload) {
            delegate.onNeighbourMessage(boundaryPort, payload);
        }

        @Override
        public void onProbe(long nonce) {
            delegate.onProbe(nonce);
        }

        @Override
        public void onHopCounters(long round, long asOfRound, List<DataPlane.HopCounter> counters) {
            delegate.onHopCounters(round, asOfRound, counters);
        }
    }
}
