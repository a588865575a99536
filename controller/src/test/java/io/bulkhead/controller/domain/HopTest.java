package io.bulkhead.controller.domain;

import static io.bulkhead.controller.domain.DomainFixture.CAPACITY_KBPS;
import static io.bulkhead.controller.domain.DomainFixture.EAST;
import static io.bulkhead.controller.domain.DomainFixture.LAST_SWITCH;
import static io.bulkhead.controller.domain.DomainFixture.SOURCE;
import static io.bulkhead.controller.domain.DomainFixture.WEST;
import static io.bulkhead.controller.domain.DomainFixture.createHop;
import static io.bulkhead.controller.domain.DomainFixture.getLast;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.DomainSettings;
import io.bulkhead.controller.domain.FakeDataPlane.HopRule;
import io.bulkhead.controller.domain.FakeDataPlane.RouteKey;
import io.bulkhead.controller.domain.FakeDataPlane.SentFrame;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.model.QueueModel;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.ReplyBatch;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.allocation.ReserveWriter;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HopTest {
    private final DomainFixture domain = new DomainFixture();

    private HopRule getHopRule(int routeLabel) {
        return Objects.requireNonNull(domain.dataPlane.hops.get(new RouteKey(WEST, routeLabel)));
    }

    @Test
    void usesLastQueueWhileParentMarksHopAsOverbooked() {
        long legId = domain.reserve(1, 100, WEST, EAST).get(0);
        Hop.Builder hop = createHop(100, legId, 100).toBuilder().setQueueClass(QueueClasses.EXPEDITED);
        domain.apply(Commands.newBuilder().addHops(hop.setIsOverbooked(true)).addReleasedHolds(1));
        assertThat(getQueueClass(100)).isEqualTo(QueueClasses.OVERBOOKED);

        domain.apply(Commands.newBuilder().addHops(hop.setIsOverbooked(false)));
        assertThat(getQueueClass(100)).isEqualTo(QueueClasses.EXPEDITED);
    }

    @Test
    void usesLastQueueWhileHopOverbooksInteriorLink() {
        Hop oldHop = domain.installTransitHop(100, DomainFixture.CAPACITY_KBPS);
        domain.apply(Commands.newBuilder().addHops(oldHop.toBuilder().setRouteLabel(101)));
        domain.failOver();
        domain.connectSwitches(0, 1, 2, 3, 4);
        domain.welcome(1);
        domain.runFor(DomainSettings.DEFAULTS.legDrainNs());
        assertThat(getQueueClass(100)).isEqualTo(QueueClasses.STANDARD);
        assertThat(getQueueClass(101)).isEqualTo(QueueClasses.OVERBOOKED);

        domain.apply(Commands.newBuilder().addHops(oldHop.toBuilder().setRateKbps(0)));
        domain.runFor(DomainSettings.DEFAULTS.legDrainNs());
        assertThat(getQueueClass(101)).isEqualTo(QueueClasses.STANDARD);
    }

    private int getQueueClass(int routeLabel) {
        return Objects.requireNonNull(domain.dataPlane.hops.get(new RouteKey(WEST, routeLabel)))
                .queueClass();
    }

    @Test
    void programsHopDuringCommitAndAcknowledgesAfterBoth() {
        long legId = domain.reserve(1, 100, WEST, EAST).get(0);
        domain.send(Commands.newBuilder().addHops(createHop(100, legId, 100)).addReleasedHolds(1));
        domain.runUntilIdle(false, true);
        assertThat(domain.traceOutPorts(getHopRule(100).start())).containsExactly(2, 5, EAST);
        assertThat(domain.getAppliedSequence()).isLessThan(domain.sequence);

        domain.runUntilIdle(true, false);
        assertThat(domain.getAppliedSequence()).isLessThan(domain.sequence);

        domain.settle();
        assertThat(domain.getAppliedSequence()).isEqualTo(domain.sequence);
        assertThat(domain.getMetric("holds")).isZero();
        assertThat(domain.getMetric("reserved_kbps")).isEqualTo(200);
    }

    @Test
    void installsHopDuringSearchesAndAcknowledgesAfterTheirReplies() {
        long legId = domain.reserve(1, 100, WEST, EAST).get(0);
        int requestCount = 4 * DomainSettings.DEFAULTS.maxReservesPerStep();
        List<Reserve> requests = LongStream.range(2, 2 + requestCount)
                .mapToObj(flowKey -> DomainFixture.createReserve(flowKey, 1, WEST, EAST))
                .toList();
        domain.environment.advanceTime(DomainSettings.DEFAULTS.maxBatchDelayNs());
        domain.send(Commands.newBuilder()
                .addHops(createHop(100, legId, 100))
                .addReleasedHolds(1)
                .setReserves(ReserveWriter.packReserves(requests)));
        assertThat(domain.environment.commitNextAppend()).isTrue();
        while (domain.dataPlane.confirmNextFlush()) {
            domain.environment.advanceTime(DomainSettings.DEFAULTS.busyReportIntervalNs());
        }
        domain.controller.step();
        assertThat(getHopRule(100)).isNotNull();
        assertThat(domain.getAppliedSequence()).isLessThan(domain.sequence);

        domain.runUntilIdle(false, false);
        assertThat(domain.getAppliedSequence()).isEqualTo(domain.sequence);
        assertThat(domain.collect(Report::getRepliesList).stream()
                        .mapToInt(ReplyBatch::getAnswerIndexesCount)
                        .sum())
                .isEqualTo(1 + requestCount);
    }

    @Test
    void mergesChangesIntoOneBatchWhileAnAppendIsInFlight() {
        long legId = domain.reserve(1, 100, WEST, EAST).get(0);
        for (int label = 100; label < 103; label++) {
            domain.send(
                    Commands.newBuilder().addHops(createHop(label, legId, 10)).addReleasedHolds(1));
        }
        long batchCount = domain.getMetric("batches_total");
        assertThat(domain.environment.countUncommittedAppends()).isOne();

        domain.settle();
        assertThat(domain.getMetric("batches_total")).isEqualTo(batchCount + 1);
        assertThat(domain.dataPlane.hops).hasSize(3);
    }

    @Test
    void postponesChangeThatNobodyAwaits() {
        Hop hop = domain.installTransitHop(100, 100);
        domain.send(Commands.newBuilder().addHops(hop.toBuilder().setRateKbps(50)));
        assertThat(domain.environment.countUncommittedAppends()).isZero();

        domain.environment.advanceTime(DomainSettings.DEFAULTS.maxBatchDelayNs());
        domain.controller.step();
        assertThat(domain.environment.countUncommittedAppends()).isOne();
        assertThat(getHopRule(100).limit()).isEqualTo(QueueModel.getHopLimit(50, QueueClasses.STANDARD));
    }

    @Test
    void sharesSegmentsOfCommonSuffix() {
        domain.installTransitHop(100, CAPACITY_KBPS);
        domain.installTransitHop(101, CAPACITY_KBPS);

        assertThat(domain.traceOutPorts(getHopRule(101).start())).containsExactly(3, 5, EAST);
        assertThat(domain.dataPlane.segments).hasSize(3);
    }

    @Test
    void removesSegmentsOnlyAfterDrainTime() {
        Hop hop = domain.installTransitHop(100, 100);
        domain.apply(Commands.newBuilder().addHops(hop.toBuilder().setRateKbps(0)));
        assertThat(domain.dataPlane.hops).isEmpty();
        domain.runFor(DomainSettings.DEFAULTS.legDrainNs() / 2);
        assertThat(domain.dataPlane.segments).hasSize(2);

        domain.runFor(DomainSettings.DEFAULTS.legDrainNs());
        assertThat(domain.dataPlane.segments).isEmpty();
        assertThat(List.of("legs", "labels", "meters", "routes", "hops", "reserved_kbps"))
                .allSatisfy(name -> assertThat(domain.getMetric(name)).as(name).isZero());
        assertThat(domain.environment.getTable(DomainTable.DOMAIN_TABLE_LEGS_VALUE))
                .isEmpty();
    }

    @Test
    void keepsLegUntilUnavailableSwitchConfirmsRemoval() {
        Hop hop = domain.installTransitHop(100, 100);
        domain.dataPlane.getListener().onSwitchUnavailable(0, "timeout");
        domain.apply(Commands.newBuilder().addHops(hop.toBuilder().setRateKbps(0)));
        domain.runFor(3 * DomainSettings.DEFAULTS.legDrainNs());
        assertThat(domain.collect(Report::getUnconfirmedRoutesList)).containsExactly(100);
        assertThat(domain.dataPlane.segments).hasSize(2);

        domain.connectSwitches(0);
        domain.runFor(2 * DomainSettings.DEFAULTS.legDrainNs());
        assertThat(domain.getMetric("meters")).isZero();
        assertThat(domain.dataPlane.segments).isEmpty();
    }

    @Test
    void failsHopWithUnknownLegAndAppliesRestOfBatch() {
        long legId = domain.reserve(1, 100, WEST, EAST).get(0);
        domain.apply(Commands.newBuilder().addHops(createHop(100, 12345, 100)).addHops(createHop(101, legId, 100)));

        assertThat(domain.collect(Report::getFailedRoutesList)).containsExactly(100);
        assertThat(domain.dataPlane.hops).containsOnlyKeys(new RouteKey(WEST, 101));
    }

    @Test
    void failsHopWhoseEntryPortDiffersFromValidOneInHighestBit() {
        long legId = domain.reserve(1, 100, WEST, EAST).get(0);
        domain.apply(Commands.newBuilder()
                .addHops(createHop(100, legId, 100).toBuilder().setEntryPort(WEST | Integer.MIN_VALUE)));

        assertThat(domain.collect(Report::getFailedRoutesList)).containsExactly(100);
    }

    @Test
    void reportsBrokenHopWithNewCostsAndRepeatsUpstreamNotification() {
        domain.installTransitHop(100, 100);
        domain.setBranchUp(1, false);
        domain.controller.step();
        Report report = getLast(domain.getReports());
        assertThat(report.getFailedRoutesList()).containsExactly(100);
        assertThat(report.hasCosts()).isTrue();

        domain.runFor(1_000_000_000);
        assertThat(domain.dataPlane.sentFrames)
                .filteredOn(frame -> frame.message().getFailedRoutesList().contains(100))
                .extracting(SentFrame::boundaryPort)
                .containsExactly(WEST, WEST, WEST);
    }

    @Test
    void keepsNotifyingUpstreamWhileTheParentIsAbsent() {
        domain.installTransitHop(100, 100);
        domain.controller.getParentHandler().onDisconnected(domain.parent);
        domain.setBranchUp(1, false);
        domain.runFor(1_000_000_000);
        domain.dataPlane.sentFrames.clear();

        domain.runFor(1_000_000_000);

        assertThat(domain.dataPlane.sentFrames)
                .filteredOn(frame -> frame.message().getFailedRoutesList().contains(100))
                .extracting(SentFrame::boundaryPort)
                .containsOnly(WEST);
    }

    @Test
    void keepsHopOnSilentSwitchButReservesAroundIt() {
        Hop hop = domain.installTransitHop(100, 100);
        domain.dataPlane.getListener().onSwitchUnavailable(1, "timeout");
        domain.runFor(1_000_000_000);

        assertThat(domain.collect(Report::getFailedRoutesList)).isEmpty();
        assertThat(domain.reserve(2, 100, WEST, EAST)).singleElement().isNotEqualTo(hop.getLegId());
    }

    @Test
    void leavesBoundaryPortsOfCutOffSwitchToNeighbourDomains() {
        long legId = domain.reserve(1, 100, WEST, SOURCE).get(0);
        domain.apply(Commands.newBuilder()
                .addHops(createHop(100, legId, 100).toBuilder().setEndpoint(SOURCE)));
        assertThat(getHopRule(100).start().outPort()).isEqualTo(SOURCE);

        domain.dataPlane.getListener().onSwitchUnavailable(0, "connection closed");
        for (int branch = 1; branch < LAST_SWITCH; branch++) {
            domain.dataPlane.getListener().onPortStatus(branch, 1, false);
        }
        domain.settle();
        assertThat(domain.collect(Report::getFailedRoutesList)).isEmpty();
        assertThat(domain.getPortStatus(WEST).getDown()).isFalse();
        assertThat(domain.getPortStatus(WEST).getSentToken()).isZero();
    }
}
