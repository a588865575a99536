package io.bulkhead.simulator;

import static io.bulkhead.simulator.ContainmentFixture.PROBE_BIT;
import static io.bulkhead.simulator.ContainmentFixture.TRAFFIC_CLASS_OFFSET;
import static io.bulkhead.simulator.ContainmentFixture.createDiamond;
import static io.bulkhead.simulator.ContainmentFixture.createFlow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bulkhead.controller.domain.NeighbourMessage;
import io.bulkhead.controller.parent.child.Deadlines;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.model.QueueModel;
import io.bulkhead.model.network.Location;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.openflow.pipeline.Frames;
import io.bulkhead.protocol.Evidence;
import io.bulkhead.protocol.PortStatus;
import io.bulkhead.protocol.Probe;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.replication.TokenBucket;
import io.bulkhead.simulator.ScriptedLiar.Script;
import io.bulkhead.simulator.check.Violation;
import io.bulkhead.simulator.network.Wire;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mockito.MockedConstruction;
import org.mockito.Mockito;

/** The nine behaviors of a compromised domain b. Each runs with its defence, and without it to show the damage. */
class BehaviorTest {
    private static final FlowSpec FLOW = createFlow(1, "a", "e");
    private static final int FAST_US = 500;
    private static final int SLOW_US = 40_000;

    /** Starts a simulation in whose parent {@code className.methodName} always returns {@code result}. */
    private static ContainmentFixture startWithoutDefence(
            Network network, Class<?> type, String methodPattern, Object result) {
        MockedConstruction<?> construction = Mockito.mockConstruction(
                type,
                Mockito.withSettings()
                        .stubOnly()
                        .defaultAnswer(call -> call.getMethod().getName().matches(methodPattern)
                                ? result
                                : Mockito.RETURNS_DEFAULTS.answer(call)));
        try (construction) {
            return new ContainmentFixture(network);
        }
    }

    private static void removeCounters(ContainmentFixture fixture) {
        for (String id : List.of("a", "b", "c", "e")) {
            fixture.liar.getScript(id).reportFilter =
                    report -> report.toBuilder().clearCounters().build();
        }
    }

    /** The destination reports each probe as soon as the source is asked to send it. */
    private static void forgeProbeArrivals(ContainmentFixture fixture) {
        fixture.liar.getScript("a").commandFilter = commands -> {
            List<Long> nonces =
                    commands.getProbesList().stream().map(Probe::getNonce).toList();
            fixture.liar
                    .getScript("e")
                    .sendReport(Report.newBuilder()
                            .addAllReceivedProbes(nonces)
                            .addAllProbeTimesNs(Collections.nCopies(nonces.size(), 0L)));
            return commands;
        };
    }

    private static void assertQuarantined(ContainmentFixture fixture, String domainId, String evidenceKind) {
        assertThat(fixture.getDomainStatus(domainId).getState()).isEqualTo(TrustState.QUARANTINED);
        assertThat(fixture.getDomainStatus(domainId).getEvidenceList())
                .extracting(Evidence::getKind)
                .contains(evidenceKind);
    }

    @Test
    void phantomPortsOfColludingDomainsCreateNoLink() {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(FAST_US, 1));
        PortStatus phantom = PortStatus.newBuilder()
                .setPort(99)
                .setSentToken(1)
                .setReceivedToken(1)
                .build();
        fixture.compromiseDomain("b").sendReport(Report.newBuilder().addPorts(phantom));
        fixture.compromiseDomain("e").sendReport(Report.newBuilder().addPorts(phantom));
        fixture.runForMs(100);
        fixture.putFlow(FLOW, 1_000);

        assertQuarantined(fixture, "b", "phantom_port");
        assertQuarantined(fixture, "e", "phantom_port");
        assertThat(fixture.isRoutedThrough(FLOW, "c")).isTrue();
    }

    /** The ports between b and e are up, but lead nowhere. Probes are removed in both cases. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void phantomLinkAttractsFlowOnlyWithoutCorroboration(boolean hasCorroboration) {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(FAST_US, 1));
        FlowSpec crossing = createFlow(2, "b", "e");
        fixture.installFlow(crossing);
        Wire phantom = TestNetworks.getActiveWires(fixture.simulation, crossing).get(1);
        Report.Builder claim = Report.newBuilder()
                .addPorts(PortStatus.newBuilder()
                        .setPort(fixture.getFirstPort(crossing))
                        .setSentToken(1)
                        .setReceivedToken(1));
        fixture.simulation.getOperator().deleteFlow(crossing.getId());
        fixture.simulation.fabric().setFrameFilter((wire, frame) -> !wire.link().equals(phantom.link()));
        removeCounters(fixture);
        forgeProbeArrivals(fixture);

        fixture.compromiseDomain("b").sendReport(claim);
        if (!hasCorroboration) {
            fixture.liar.getScript("e").sendReport(claim);
        }
        fixture.runForMs(200);
        fixture.putFlow(FLOW, 1_000);

        assertThat(fixture.isRoutedThrough(FLOW, hasCorroboration ? "c" : "b")).isTrue();
        assertThat(fixture.deliversPacket(FLOW)).isEqualTo(hasCorroboration);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void impossibleCostsAttractNoFlowAndAreProvedBySites(boolean hasSites) {
        Network network = createDiamond(SLOW_US, 1);
        // Light needs 3.7 ms for the 10 degrees between the switches of b.
        List<Switch> located = network.switches().stream()
                .map(element -> new Switch(
                        element.id(),
                        element.domain(),
                        element.datapathId(),
                        new Location(0, element.id().endsWith("b1") ? 10 : 0)))
                .toList();
        ContainmentFixture fixture = new ContainmentFixture(
                hasSites ? new Network(network.domains(), located, network.links(), network.endpoints()) : network);
        fixture.ignoreLatencyLimits("b");
        fixture.falsifyCosts("b");
        fixture.putFlow(FLOW, 1_000);

        assertThat(fixture.isRoutedThrough(FLOW, "c")).isTrue();
        assertThat(fixture.getDomainStatus("b").getState())
                .isEqualTo(hasSites ? TrustState.QUARANTINED : TrustState.HEALTHY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void plausibleCostsKeepFlowOnlyWithoutAudits(boolean hasAudits) {
        ContainmentFixture fixture = ContainmentFixture.createWithHiddenDelay(createDiamond(SLOW_US, 1));
        if (!hasAudits) {
            fixture.liar.getScript("e").commandFilter =
                    commands -> commands.toBuilder().clearClockMarkers().build();
        }
        fixture.ignoreLatencyLimits("b");
        fixture.falsifyCosts("b");
        fixture.putFlow(FLOW, 1_000);
        assertThat(fixture.isRoutedThrough(FLOW, "b")).isTrue();
        fixture.runForMs(13_000);

        assertThat(fixture.isRoutedThrough(FLOW, hasAudits ? "c" : "b")).isTrue();
    }

    /** The bound is 4 ms, and the path through c takes 3.2 ms. */
    @ParameterizedTest
    @ValueSource(ints = {12_000, 20_000})
    void falseLatencyIsDetected(int realLatencyUs) {
        ContainmentFixture fixture = ContainmentFixture.createWithHiddenDelay(createDiamond(realLatencyUs, 1));
        fixture.ignoreLatencyLimits("b");
        fixture.falsifyCosts("b");
        FlowSpec flow = FLOW.toBuilder().setMaxLatencyUs(4_000).build();
        fixture.putFlow(flow, 60_000);

        assertThat(fixture.isRoutedThrough(flow, "c")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void blackholeAttractsFlowOnlyWithoutProbes(boolean hasProbes) {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(FAST_US, 1));
        fixture.compromiseDomain("b");
        fixture.simulation
                .fabric()
                .setFrameFilter((wire, frame) -> !wire.from().getDomain().equals("b"));
        assertVerificationDecides(fixture, hasProbes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void falseAckAttractsFlowOnlyWithoutProbes(boolean hasProbes) {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(FAST_US, 1));
        fixture.compromiseDomain("b").withholdsHops = true;
        assertVerificationDecides(fixture, hasProbes);
    }

    private static void assertVerificationDecides(ContainmentFixture fixture, boolean hasProbes) {
        removeCounters(fixture);
        if (!hasProbes) {
            forgeProbeArrivals(fixture);
        }
        fixture.putFlow(FLOW, 2_000);

        assertThat(fixture.isRoutedThrough(FLOW, hasProbes ? "c" : "b")).isTrue();
        assertThat(fixture.deliversPacket(FLOW)).isEqualTo(hasProbes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void selectiveBlackholeKeepsFlowOnlyWithoutCounters(boolean hasCounters) {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(FAST_US, 1));
        fixture.installFlow(FLOW);
        if (!hasCounters) {
            removeCounters(fixture);
        }
        fixture.runForMs(1_000);
        fixture.compromiseDomain("b");
        fixture.dropData(wire -> wire.from().getDomain().equals("b"));
        fixture.runForMs(3_000);

        assertThat(fixture.deliversPacket(FLOW)).isEqualTo(hasCounters);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void churnDiscardsCachesOfEverySearchOnlyWithoutRateLimits(boolean hasLimits) {
        Network network = createDiamond(SLOW_US, 1);
        ContainmentFixture fixture = hasLimits
                ? new ContainmentFixture(network)
                : startWithoutDefence(network, TokenBucket.class, "tryAcquire|hasToken|isFull", true);
        fixture.installFlow(FLOW);
        Script liar = fixture.compromiseDomain("b");
        for (int port = 2; port < 102; port++) {
            for (int count = 0; count < 100; count++) {
                liar.sendReport(Report.newBuilder()
                        .setCosts(liar.helloReport.getCosts())
                        .addFailedRoutes(count));
            }
            fixture.putFlow(
                    createFlow(port, "a", "e").toBuilder().setBandwidthKbps(100).build(), 10);
        }

        assertThat(fixture.getParentMetric("bulkhead_topology_views_total"))
                .isBetween(hasLimits ? 1L : 60L, hasLimits ? 20L : 1_000L);
        assertThat(fixture.isRoutedThrough(FLOW, "c")).isTrue();
        if (hasLimits) {
            assertQuarantined(fixture, "b", "churn");
        }
    }

    @Test
    void falseWitnessMovesFlowOnlyUnderIdentityOnItsRoute() {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(SLOW_US, 1));
        fixture.installFlow(FLOW);
        int label = fixture.getRouteLabel(FLOW);
        Report.Builder accusation = Report.newBuilder()
                .addFailedRoutes(label)
                .addPorts(PortStatus.newBuilder()
                        .setPort(fixture.getFirstPort(FLOW))
                        .setDown(true));
        Script liar = fixture.compromiseDomain("b");
        liar.sendReport(accusation);
        byte[] frame =
                NeighbourMessage.newBuilder().addFailedRoutes(label).build().toByteArray();
        liar.helloReport.getPortsList().forEach(port -> liar.getDataPlane().sendToNeighbour(port.getPort(), frame));
        fixture.runForMs(1_000);
        assertThat(fixture.getRouteLabel(FLOW)).isEqualTo(label);

        fixture.liar.getScript("c").sendReport(accusation);
        assertThatThrownBy(() -> fixture.runForMs(1_000))
                .isInstanceOf(Violation.class)
                .hasMessageContaining(FLOW.getId());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void stallHoldsFlowBeyondOneTimeoutOnlyWithoutDeadlines(boolean hasDeadlines) {
        Network network = createDiamond(FAST_US, 1);
        ContainmentFixture fixture = hasDeadlines
                ? new ContainmentFixture(network)
                : startWithoutDefence(network, Deadlines.class, "getCongestionNs", Long.MAX_VALUE / 2);
        fixture.compromiseDomain("b").reportFilter =
                report -> report.toBuilder().clearReplies().build();
        fixture.putFlow(FLOW, hasDeadlines ? 1_300 : 20_000);

        assertThat(fixture.deliversPacket(FLOW)).isEqualTo(hasDeadlines);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void labelFloodExceedsReservationOnlyWithoutMeters(boolean hasMeters) {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(FAST_US, 1));
        if (!hasMeters) {
            fixture.liar.getScript("e").hopLimitFilter =
                    limit -> QueueModel.getHopLimit(Integer.MAX_VALUE, QueueClasses.STANDARD);
        }
        fixture.installFlow(FLOW);
        fixture.compromiseDomain("b");
        Wire exit = TestNetworks.getActiveWires(fixture.simulation, FLOW).get(3);
        AtomicInteger admittedKbit = new AtomicInteger();
        fixture.simulation.fabric().setFrameFilter((wire, frame) -> {
            admittedKbit.addAndGet(wire.from().getDomain().equals("e") ? frame.getLength() / 125 : 0);
            return true;
        });
        // 10 Mbit each with the route's label and with one that was never issued.
        for (int count = 0; count < 2_000; count++) {
            byte[] frame = Arrays.copyOf(Frames.encodeProbe(fixture.getRouteLabel(FLOW) + count % 2, 0), 1_250);
            frame[TRAFFIC_CLASS_OFFSET] ^= PROBE_BIT;
            fixture.simulation.fabric().injectFrame(exit, frame);
        }
        fixture.runForMs(10);

        // The burst of a hop of priority 0 holds its flow's burst, 3 s of its rate, and 32 probes.
        assertThat(admittedKbit.get()).isBetween(hasMeters ? 3_440 : 10_000, hasMeters ? 3_500 : 10_000);
    }
}
