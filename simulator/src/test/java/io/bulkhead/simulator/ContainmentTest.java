package io.bulkhead.simulator;

import static io.bulkhead.simulator.ContainmentFixture.createDiamond;
import static io.bulkhead.simulator.ContainmentFixture.createFlow;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.adversary.BatchEdits;
import io.bulkhead.controller.domain.NeighbourMessage;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.ChildAlarm;
import io.bulkhead.protocol.ChildAlarms;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.CostAlternative;
import io.bulkhead.protocol.CostCorrection;
import io.bulkhead.protocol.Evidence;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.LivePath;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.simulator.ScriptedLiar.Script;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Lies that aim at the parent's resources, at an honest neighbour, or at flows that do not cross the liar. */
class ContainmentTest {
    private static final FlowSpec FLOW = createFlow(1, "a", "e");
    private static final long CHILD_VERSION = 1L << 62;

    private final ContainmentFixture fixture = new ContainmentFixture(createDiamond(500, 3));

    private IngressStatus.Builder createStatus(FlowSpec spec) {
        return IngressStatus.newBuilder()
                .setFlowKey(fixture.getRecord(spec).getKey())
                .setEpoch(fixture.getRecord(spec).getEpoch())
                .setRevision(fixture.getRecord(spec).getRevision());
    }

    @Test
    void sourceCannotKeepOldAndNewPaths() {
        fixture.installFlow(FLOW);
        long oldVersion = fixture.getRecord(FLOW).getPaths(0).getVersion();
        fixture.compromiseDomain("a").reportFilter = report -> {
            Report.Builder lie = report.toBuilder();
            lie.getIngressesBuilderList()
                    .forEach(status -> status.addPaths(LivePath.newBuilder().setVersion(oldVersion)));
            return lie.build();
        };
        fixture.putFlow(FLOW.toBuilder().setBandwidthKbps(2_000).build(), 1_000);

        // Two boundary links.
        assertThat(fixture.getParentMetric("bulkhead_boundary_reserved_kbps")).isEqualTo(2 * 2_000);
    }

    @Test
    void falseRevisionStartsNoUpdate() {
        fixture.installFlow(FLOW);
        long roundCount = fixture.getParentMetric("bulkhead_reserve_rounds_total");
        LivePath.Builder path = LivePath.newBuilder()
                .setVersion(fixture.getRecord(FLOW).getPaths(0).getVersion());
        fixture.compromiseDomain("a")
                .sendReport(Report.newBuilder()
                        .addIngresses(createStatus(FLOW).setRevision(-1).addPaths(path)));
        fixture.runForMs(1_000);

        assertThat(fixture.getParentMetric("bulkhead_reserve_rounds_total")).isEqualTo(roundCount);
    }

    @Test
    void changingStatusesAreLoggedAtLimitedRateAndLastOneApplies() {
        FlowSpec local = createFlow(2, "b", "b");
        fixture.installFlow(local);
        long sequence = fixture.getRecord(local).getSequence();
        Script liar = fixture.compromiseDomain("b");
        for (int count = 1; count <= 1_000; count++) {
            LivePath.Builder path = LivePath.newBuilder().setVersion(CHILD_VERSION + count);
            liar.sendReport(Report.newBuilder().addIngresses(createStatus(local).addPaths(path)));
            fixture.runForMs(1);
        }
        fixture.runForMs(1_000);

        assertThat(fixture.getRecord(local).getSequence() - sequence).isLessThan(30);
        assertThat(fixture.getRecord(local).getPaths(0).getVersion()).isEqualTo(CHILD_VERSION + 1_000);
    }

    @Test
    void destinationThatFailsEveryRouteCausesLimitedUpdates() {
        Script liar = fixture.compromiseDomain("e");
        liar.commandFilter = commands -> {
            commands.getHopsList()
                    .forEach(hop -> liar.sendReport(Report.newBuilder().addFailedRoutes(hop.getRouteLabel())));
            return commands;
        };
        fixture.putFlow(createFlow(1, "b", "e"), 5_000);

        assertThat(fixture.getParentMetric("bulkhead_reserve_rounds_total")).isLessThan(40);
    }

    @Test
    void oversizedHelloDelaysNextSession() {
        Script liar = fixture.compromiseDomain("b");
        List<Hop> hops = IntStream.range(0, 100_000)
                .mapToObj(
                        index -> Hop.newBuilder().setRouteLabel(500_000 + index).build())
                .toList();
        AtomicInteger helloCount = new AtomicInteger();
        liar.commandFilter = commands -> commands.toBuilder().clearHops().build();
        liar.helloFilter = message -> {
            helloCount.incrementAndGet();
            fixture.scheduler.schedule(
                    50 * MILLISECOND_NS, () -> liar.getConnection().close("reconnecting"));
            ChildMessage.Builder lie = message.toBuilder();
            lie.getHelloBuilder().addAllHops(hops);
            return lie.build();
        };
        liar.getConnection().close("reconnecting");
        fixture.runForMs(3_000);

        assertThat(helloCount).hasValue(1);
    }

    @Test
    void oversizedAlarmIsNotRepeatedInOverviews() {
        ChildAlarms.Builder alarms =
                ChildAlarms.newBuilder().addAlarms(ChildAlarm.newBuilder().setDetail("x".repeat(1_000_000)));
        fixture.compromiseDomain("b").sendReport(Report.newBuilder().setAlarms(alarms));
        fixture.runForMs(500);

        assertThat(Objects.requireNonNull(fixture.simulation.getOperator().findOverview())
                        .getSerializedSize())
                .isLessThan(10_000);
    }

    @Test
    void correctionsJustBeforeEachTimeoutDelayFlowByThreeRounds() {
        Script liar = fixture.compromiseDomain("b");
        LegAnswer rejection = LegAnswer.newBuilder()
                .setCorrection(CostCorrection.newBuilder().addAlternatives(CostAlternative.getDefaultInstance()))
                .build();
        liar.reportFilter = report -> {
            BatchEdits.editAnswers(report, (answer, requestId) -> answer.clear().mergeFrom(rejection))
                    .getRepliesList()
                    .forEach(replies -> fixture.scheduler.schedule(
                            900 * MILLISECOND_NS,
                            () -> liar.sendReport(Report.newBuilder().addReplies(replies))));
            return report.toBuilder().clearReplies().build();
        };
        fixture.putFlow(FLOW, 2_500);

        assertThat(fixture.isRoutedThrough(FLOW, "c")).isTrue();
    }

    @Test
    void probesCannotUseUpMessageRateOfDestination() {
        FlowSpec flow =
                createFlow(1, "b", "e").toBuilder().setBandwidthKbps(10_000).build();
        fixture.installFlow(flow);
        Script liar = fixture.compromiseDomain("b");
        Script destination = fixture.liar.getScript("e");
        destination.reportCount = 0;
        for (int count = 1; count <= 4_000; count++) {
            liar.getDataPlane().sendProbe(fixture.getFirstPort(flow), fixture.getRouteLabel(flow), count);
            fixture.scheduler.runFor(MILLISECOND_NS / 2);
        }

        // The parent reads 1,000 messages a second from a child.
        assertThat(destination.reportCount).isLessThan(1_000);
    }

    @Test
    void changingTokensDoNotQuarantineNeighbours() {
        Script liar = fixture.compromiseDomain("b");
        for (int count = 0; count < 1_000; count++) {
            byte[] frame =
                    NeighbourMessage.newBuilder().setToken(count + 1L).build().toByteArray();
            liar.helloReport.getPortsList().forEach(port -> liar.getDataPlane().sendToNeighbour(port.getPort(), frame));
            fixture.runForMs(10);
        }
        fixture.putFlow(FLOW, 100);

        assertThat(fixture.getDomainStatus("a").getState()).isEqualTo(TrustState.HEALTHY);
        assertThat(fixture.getDomainStatus("e").getState()).isEqualTo(TrustState.HEALTHY);
        assertThat(fixture.deliversPacket(FLOW)).isTrue();
    }

    /** Domains a, c, d and e around b, whose interior link takes 40 ms. */
    private static Network createStar() {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> center = builder.addDomain("b", 2);
        builder.addLink(center.get(0), center.get(1), 40_000, TestNetworks.WIDE_KBPS, List.of());
        for (String id : List.of("a", "c", "d", "e")) {
            List<Switch> leaf = builder.addDomain(id, 2);
            builder.addLink(leaf.get(0), leaf.get(1), 100, TestNetworks.WIDE_KBPS, List.of());
            builder.addLink(
                    leaf.get(0), center.get(id.compareTo("d") < 0 ? 0 : 1), 100, TestNetworks.WIDE_KBPS, List.of());
        }
        return builder.build();
    }

    @Test
    void slowRoutesMakeOnlyTheirCommonDomainSuspectAndMoveNoFlowWithinItsBound() {
        ContainmentFixture star = ContainmentFixture.createWithHiddenDelay(createStar());
        star.falsifyCosts("b");
        int port = 0;
        for (String source : List.of("a", "c")) {
            for (String destination : List.of("d", "e")) {
                star.putFlow(
                        createFlow(++port, source, destination).toBuilder()
                                .setMaxLatencyUs(50_000)
                                .build(),
                        10);
            }
        }
        star.runForMs(14_000);

        assertThat(star.getDomainStatus("b").getEvidenceList())
                .extracting(Evidence::getKind)
                .containsExactly("excess_latency");
        assertThat(star.getParentMetric("bulkhead_domains_suspect")).isEqualTo(1);
        assertThat(star.getParentMetric("bulkhead_failed_routes_total")).isZero();
    }

    @Test
    void slowControlConnectionIsNotTakenForSlowRoute() {
        fixture.installFlow(FLOW);
        Script destination = fixture.liar.getScript("e");
        destination.reportFilter = report -> {
            fixture.scheduler.schedule(80 * MILLISECOND_NS, () -> destination.sendReport(report.toBuilder()));
            return Report.getDefaultInstance();
        };
        fixture.runForMs(30_000);

        assertThat(fixture.getParentMetric("bulkhead_slow_routes_total")).isZero();
    }

    /** A lying leader of the parent can delay the reports that it chooses. */
    @Test
    void delayedProbeReportsAreNotTakenForSlowRoute() {
        fixture.installFlow(FLOW);
        Script destination = fixture.liar.getScript("e");
        destination.reportFilter = report -> {
            Report.Builder probes = Report.newBuilder()
                    .addAllReceivedProbes(report.getReceivedProbesList())
                    .addAllProbeTimesNs(report.getProbeTimesNsList());
            if (probes.getReceivedProbesCount() > 0) {
                fixture.scheduler.schedule(120 * MILLISECOND_NS, () -> destination.sendReport(probes));
            }
            return report.toBuilder().clearReceivedProbes().clearProbeTimesNs().build();
        };
        fixture.runForMs(30_000);

        assertThat(fixture.getParentMetric("bulkhead_slow_routes_total")).isZero();
    }
}
