package io.bulkhead.controller.domain;

import static io.bulkhead.controller.domain.DomainFixture.CAPACITY_KBPS;
import static io.bulkhead.controller.domain.DomainFixture.EAST;
import static io.bulkhead.controller.domain.DomainFixture.SOURCE;
import static io.bulkhead.controller.domain.DomainFixture.SOUTH;
import static io.bulkhead.controller.domain.DomainFixture.createIngress;
import static io.bulkhead.controller.domain.DomainFixture.createMatch;
import static io.bulkhead.controller.domain.DomainFixture.createPath;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.DomainSettings;
import io.bulkhead.controller.domain.state.RecentLabels;
import io.bulkhead.controller.uplink.ParentSession;
import io.bulkhead.protocol.BrokenPath;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.CounterRequest;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.LivePath;
import io.bulkhead.protocol.Report;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class IngressTest {
    private static final long KEY = 1;

    private final DomainFixture domain = new DomainFixture();

    /** Installs version 1 on route 100 by the east port, and standby version 2 on route 101 by the south port. */
    private List<Long> installPair() {
        List<Long> legIds = domain.reserve(KEY, 100, SOURCE, EAST, SOURCE, SOUTH);
        domain.apply(createIngress(KEY, 1, 100)
                .addPaths(createPath(1, legIds.get(0), 100))
                .addPaths(createPath(2, legIds.get(1), 101)));
        return legIds;
    }

    private Ingress.Builder reserveSinglePath(long flowKey, long epoch, int bandwidthKbps, long version) {
        long legId = domain.reserve(flowKey, bandwidthKbps, SOURCE, EAST).get(0);
        return createIngress(flowKey, epoch, bandwidthKbps).addPaths(createPath(version, legId, 200 + (int) version));
    }

    private List<Long> getVersions() {
        return domain.getStatus(KEY).getPathsList().stream()
                .map(LivePath::getVersion)
                .toList();
    }

    @Test
    void logsAndProgramsEntryOnlyAfterSegmentsAreConfirmed() {
        domain.send(Commands.newBuilder().addIngresses(reserveSinglePath(KEY, 1, 100, 1)));
        domain.runUntilIdle(true, false);
        assertThat(domain.dataPlane.segments).hasSize(2);
        assertThat(domain.environment.getTable(DomainTable.DOMAIN_TABLE_INGRESSES_VALUE))
                .isEmpty();
        domain.runUntilIdle(false, true);
        assertThat(domain.dataPlane.ingresses).isEmpty();

        domain.runUntilIdle(true, false);
        assertThat(domain.traceOutPorts(domain.getRule(KEY).active().start())).containsExactly(2, 5, EAST);
        assertThat(domain.collect(Report::getIngressesList)).isEmpty();

        domain.settle();
        assertThat(getVersions()).containsExactly(1L);
        domain.runFor(ParentSession.BACKGROUND_REPORT_INTERVAL_NS);
        assertThat(domain.getAppliedSequence()).isEqualTo(domain.sequence);
    }

    @Test
    void usesReleasedCapacityOnlyAfterReleaseIsConfirmed() {
        domain.apply(reserveSinglePath(KEY, 1, CAPACITY_KBPS, 1));
        domain.send(Commands.newBuilder().addRemovedFlows(KEY));
        domain.send(Commands.newBuilder().addIngresses(reserveSinglePath(2, 1, CAPACITY_KBPS, 2)));
        domain.runUntilIdle(false, true);
        domain.runUntilIdle(true, false);
        assertThat(domain.dataPlane.ingresses).isEmpty();

        domain.settle();
        assertThat(domain.traceActiveBranch(2)).isOne();
    }

    @Test
    void creditsOwnReservationOnFullLink() {
        domain.apply(reserveSinglePath(KEY, 1, CAPACITY_KBPS, 1));
        domain.apply(reserveSinglePath(KEY, 2, CAPACITY_KBPS, 2));

        assertThat(getVersions()).containsExactly(2L);
        assertThat(domain.traceActiveBranch(KEY)).isOne();
        assertThat(domain.getMetric("reserved_kbps")).isEqualTo(2 * CAPACITY_KBPS);
    }

    @Test
    void rejectsOfferThatIsNeitherHeldNorFits() {
        Ingress.Builder first = reserveSinglePath(KEY, 1, CAPACITY_KBPS, 1);
        domain.apply(first);
        domain.apply(
                createIngress(2, 1, 1).addPaths(createPath(2, first.getPaths(0).getFirstLegId(), 201)));

        assertThat(domain.getStatus(2).getEpoch()).isOne();
        assertThat(domain.getStatus(2).getPathsList()).isEmpty();
        assertThat(domain.dataPlane.ingresses).containsOnlyKeys(createMatch(KEY));
    }

    @Test
    void switchesOverOnWordOfDownstreamNeighbourOnly() {
        installPair();
        domain.receiveFrame(SOUTH, NeighbourMessage.newBuilder().addFailedRoutes(100));
        domain.settle();
        assertThat(getVersions()).containsExactly(1L, 2L);

        domain.receiveFrame(EAST, NeighbourMessage.newBuilder().addFailedRoutes(100));
        domain.settle();
        assertThat(domain.collect(Report::getFailedRoutesList)).containsExactly(100);
        assertThat(domain.getRule(KEY).active().version()).isEqualTo(2);
        assertThat(domain.getRule(KEY).standby()).isNull();
        assertThat(domain.getMetric("reserved_kbps")).isEqualTo(200);
    }

    @Test
    void switchesOverOnTheUndatedNoticeOfRelease020() {
        installPair();

        domain.dataPlane
                .getListener()
                .onNeighbourMessage(
                        EAST,
                        NeighbourMessage.newBuilder()
                                .addFailedRoutes(100)
                                .build()
                                .toByteArray());
        domain.settle();

        assertThat(domain.getRule(KEY).active().version()).isEqualTo(2);
    }

    @Test
    void switchesOverAndReportsBrokenFirstLegBeforeCommitButSendsStatusAfterIt() {
        installPair();
        domain.setBranchUp(domain.traceActiveBranch(KEY), false);
        domain.controller.step();
        assertThat(domain.getRule(KEY).active().version()).isEqualTo(2);
        assertThat(domain.collect(Report::getBrokenPathsList))
                .extracting(BrokenPath::getVersion)
                .containsExactly(1L);

        domain.runUntilIdle(false, true);
        assertThat(getVersions()).containsExactly(1L, 2L);

        domain.settle();
        assertThat(getVersions()).containsExactly(2L);
    }

    @Test
    void spacesBatchesWhileRequestsAreFrequent() {
        domain.runFor(DomainSettings.DEFAULTS.maxBatchDelayNs());
        long batchCount = domain.getMetric("batches_total");
        for (int flowKey = 1; flowKey <= 400; flowKey++) {
            domain.environment.advanceTime(DomainSettings.DEFAULTS.maxBatchDelayNs() / 500);
            long legId = domain.reserve(flowKey, 1, SOURCE, EAST).get(0);
            if (flowKey > 20) {
                domain.send(Commands.newBuilder()
                        .addIngresses(createIngress(flowKey, 1, 1).addPaths(createPath(flowKey, legId, 100))));
                domain.dataPlane.confirmNextFlush();
            }
        }
        // The first commits do not wait, and the others go every 50 ms.
        assertThat(domain.getMetric("batches_total")).isEqualTo(batchCount + 1);

        domain.settle();
        assertThat(domain.getMetric("batches_total")).isEqualTo(batchCount + 3);
        assertThat(domain.dataPlane.ingresses).hasSize(380);
    }

    @Test
    void reportsFailedRouteInsteadOfStatusButOmitsItsPathFromHello() {
        installPair();
        domain.apply(Commands.newBuilder().addFailedRoutes(100));
        assertThat(domain.collect(Report::getFailedRoutesList)).containsExactly(100);
        assertThat(domain.collect(Report::getIngressesList)).hasSize(1);

        domain.welcome(2);
        domain.settle();
        assertThat(getVersions()).containsExactly(2L);
    }

    @Test
    void removesEntryOfFailedPathBeforeAnotherFlowUsesItsCapacity() {
        domain.apply(reserveSinglePath(KEY, 1, CAPACITY_KBPS, 1));
        domain.send(Commands.newBuilder().addFailedRoutes(201));
        domain.send(Commands.newBuilder().addIngresses(reserveSinglePath(2, 1, CAPACITY_KBPS, 2)));
        domain.runUntilIdle(true, false);
        assertThat(domain.dataPlane.ingresses).isEmpty();

        domain.settle();
        assertThat(domain.traceActiveBranch(2)).isOne();
    }

    @Test
    void adoptsSwitchoverThatEarlierLeaderDidNotLog() {
        installPair();
        domain.send(Commands.newBuilder().addFailedRoutes(100));
        domain.failOver();
        domain.dataPlane.getListener().onActiveVersions(0, LongSet.of(2));

        assertThat(domain.getRule(KEY).active().version()).isEqualTo(2);
        assertThat(domain.getRule(KEY).standby()).isNull();
    }

    @Test
    void rollsBackMoveWhoseOnlyPathFailsWhileItIsInTheLog() {
        domain.apply(reserveSinglePath(KEY, 1, 100, 1));
        domain.send(Commands.newBuilder().addIngresses(reserveSinglePath(KEY, 2, 200, 2)));
        domain.runUntilIdle(false, true);
        domain.apply(Commands.newBuilder().addFailedRoutes(202));

        assertThat(domain.getRule(KEY).active().version()).isOne();
        assertThat(domain.collect(Report::getIngressesList))
                .allMatch(status -> status.getPaths(0).getVersion() == 1);
        assertThat(domain.getStatus(KEY)).returns(2L, IngressStatus::getEpoch).returns(1L, IngressStatus::getRevision);
        assertThat(domain.getMetric("reserved_kbps")).isEqualTo(200);
    }

    @Test
    void omitsPathThatFailedWhileItsMoveWasInTheLog() {
        List<Long> legIds = domain.reserve(KEY, 100, SOURCE, EAST, SOURCE, SOUTH);
        domain.send(Commands.newBuilder()
                .addIngresses(createIngress(KEY, 1, 100)
                        .addPaths(createPath(1, legIds.get(0), 100))
                        .addPaths(createPath(2, legIds.get(1), 101))));
        domain.runUntilIdle(false, true);
        domain.send(Commands.newBuilder().addFailedRoutes(100));
        domain.environment.commitNextAppend();

        assertThat(domain.getRule(KEY).active().version()).isEqualTo(2);
    }

    @Test
    void neverReportsPathThatFailedBeforeItReachedTheSwitch() {
        domain.send(Commands.newBuilder().addIngresses(reserveSinglePath(KEY, 1, 100, 1)));
        domain.runUntilIdle(false, true);
        domain.apply(Commands.newBuilder().addFailedRoutes(201));

        assertThat(domain.dataPlane.ingresses).isEmpty();
        assertThat(domain.collect(Report::getIngressesList))
                .isNotEmpty()
                .allMatch(status -> status.getEpoch() == 1 && status.getPathsCount() == 0);
    }

    @Test
    void removesEntryWhenEveryPathFails() {
        installPair();
        domain.apply(Commands.newBuilder().addFailedRoutes(100).addFailedRoutes(101));
        assertThat(domain.dataPlane.ingresses).isEmpty();
    }

    @Test
    void rejectsCommitThatArrivesAfterFailureNotification() {
        Ingress.Builder ingress = reserveSinglePath(KEY, 1, 100, 1);
        domain.receiveFrame(EAST, NeighbourMessage.newBuilder().addFailedRoutes(201));
        domain.apply(ingress);

        assertThat(getVersions()).isEmpty();
        assertThat(domain.collect(Report::getFailedRoutesList)).containsExactly(201);
    }

    @Test
    void keepsOldPathWhenNewRouteFailsDuringUpdate() {
        domain.apply(reserveSinglePath(KEY, 1, 100, 1));
        domain.send(Commands.newBuilder().addIngresses(reserveSinglePath(KEY, 2, 100, 2)));
        domain.apply(Commands.newBuilder().addFailedRoutes(202));

        assertThat(domain.getStatus(KEY)).returns(2L, IngressStatus::getEpoch).returns(1L, IngressStatus::getRevision);
        assertThat(getVersions()).containsExactly(1L);
        assertThat(domain.getMetric("reserved_kbps")).isEqualTo(200);
    }

    @Test
    void keepsActivePathActiveWhateverOrderOfOffer() {
        List<Long> legIds = installPair();
        domain.apply(createIngress(KEY, 2, 100)
                .addPaths(createPath(3, legIds.get(1), 102))
                .addPaths(createPath(1, 0, 100)));

        assertThat(getVersions()).containsExactly(1L, 3L);
    }

    @Test
    void neverSelectsFailedVersionAgain() {
        List<Long> legIds = installPair();
        domain.apply(Commands.newBuilder().addFailedRoutes(100));
        domain.runFor(2 * RecentLabels.LIFETIME_NS);
        domain.reserve(KEY, 100, SOURCE, EAST, SOURCE, SOUTH);
        domain.apply(createIngress(KEY, 2, 100)
                .addPaths(createPath(1, legIds.get(0), 100))
                .addPaths(createPath(2, 0, 101)));

        assertThat(getVersions()).containsExactly(2L);
    }

    @Test
    void countsEachRouteAtItsExitWhileAnyPathUsesIt() {
        installPair();
        domain.apply(Commands.newBuilder().addFailedRoutes(100));
        domain.runFor(DomainSettings.DEFAULTS.maxCleanupIntervalNs());
        domain.apply(Commands.newBuilder()
                .setCounterRequest(CounterRequest.newBuilder().setRound(7).setIsSweep(true)));
        domain.runFor(ParentSession.BACKGROUND_REPORT_INTERVAL_NS);
        assertThat(domain.collect(Report::getCountersList)).singleElement().satisfies(counters -> {
            assertThat(counters.getRound()).isEqualTo(7);
            assertThat(counters.getRouteLabelsList()).containsExactly(101);
            assertThat(counters.getPortsList()).containsExactly(SOUTH);
        });

        FakeDataPlane previous = domain.dataPlane;
        domain.failOver();
        assertThat(domain.dataPlane.exitCounters).isEqualTo(previous.exitCounters);
    }

    @Test
    void ignoresOlderEpoch() {
        domain.apply(reserveSinglePath(KEY, 5, 100, 1));
        domain.apply(reserveSinglePath(KEY, 4, 100, 2));

        assertThat(domain.getStatus(KEY).getEpoch()).isEqualTo(5);
        assertThat(getVersions()).containsExactly(1L);
        assertThat(domain.getMetric("holds")).isZero();
    }

    @Test
    void movesMatchToAnotherKeyInOneCommands() {
        domain.apply(reserveSinglePath(KEY, 1, 100, 1));
        Ingress.Builder successor = reserveSinglePath(2, 1, 100, 2);
        successor.getSpecBuilder().setPort((int) KEY);
        domain.apply(Commands.newBuilder().addRemovedFlows(KEY).addIngresses(successor));

        assertThat(domain.getRule(KEY).active().version()).isEqualTo(2);
    }

    @Test
    void leaksNothingWhenRemovalRacesUpdate() {
        installPair();
        domain.send(Commands.newBuilder().addIngresses(reserveSinglePath(KEY, 2, 100, 3)));
        domain.apply(Commands.newBuilder().addRemovedFlows(KEY));
        domain.runFor(2 * DomainSettings.DEFAULTS.legDrainNs());

        assertThat(domain.dataPlane.ingresses).isEmpty();
        assertThat(domain.dataPlane.segments).isEmpty();
        assertThat(List.of("flows", "legs", "labels", "meters", "routes", "holds", "reserved_kbps"))
                .allSatisfy(name -> assertThat(domain.getMetric(name)).as(name).isZero());
    }

    @Test
    void confirmsRemovalOnlyWhenIngressSwitchHasEvenAfterFailover() {
        installPair();
        domain.dataPlane.getListener().onSwitchUnavailable(0, "timeout");
        domain.apply(Commands.newBuilder().addRemovedFlows(KEY));
        assertThat(domain.collect(Report::getRemovedFlowsList)).isEmpty();

        domain.failOver();
        domain.connectSwitches(1, 2, 3, 4);
        domain.welcome(1);
        domain.runFor(DomainSettings.DEFAULTS.connectTimeoutNs());
        domain.apply(Commands.newBuilder().addRemovedFlows(KEY).addRemovedFlows(99));
        assertThat(domain.collect(Report::getRemovedFlowsList)).containsExactly(99L);

        domain.connectSwitches(0);
        domain.settle();
        assertThat(domain.collect(Report::getRemovedFlowsList)).containsExactly(99L, KEY);
        domain.runFor(DomainSettings.DEFAULTS.maxCleanupIntervalNs());
        assertThat(domain.environment.getTable(DomainTable.DOMAIN_TABLE_REMOVALS_VALUE))
                .isEmpty();
    }

    @Test
    void keepsCapacityAndExitPortOfStalePathAcrossFailover() {
        installPair();
        domain.send(Commands.newBuilder().addFailedRoutes(100));
        domain.runUntilIdle(true, false);
        domain.failOver();
        domain.connectSwitches(1, 2, 3, 4);
        domain.welcome(1);
        domain.runFor(DomainSettings.DEFAULTS.connectTimeoutNs());
        assertThat(domain.getMetric("reserved_kbps")).isEqualTo(400);
        assertThat(domain.getPortStatus(EAST).getSentToken()).isZero();

        domain.connectSwitches(0);
        domain.settle();
        assertThat(domain.getMetric("reserved_kbps")).isEqualTo(200);
        assertThat(domain.getPortStatus(EAST).getSentToken()).isNotZero();
    }

    @Test
    void marksStatusInHelloAsUnconfirmedWhileIngressSwitchIsSilent() {
        installPair();
        domain.dataPlane.getListener().onSwitchUnavailable(0, "timeout");
        domain.welcome(2);
        domain.settle();
        assertThat(domain.getStatus(KEY).getUnconfirmed()).isTrue();

        domain.connectSwitches(0);
        domain.settle();
        assertThat(domain.getStatus(KEY).getUnconfirmed()).isFalse();
    }

    @Test
    void withholdsStatusUntilUnavailableIngressSwitchReturns() {
        installPair();
        domain.dataPlane.getListener().onSwitchUnavailable(0, "timeout");
        domain.apply(Commands.newBuilder().addFailedRoutes(100));
        assertThat(getVersions()).containsExactly(1L, 2L);
        assertThat(domain.getMetric("reserved_kbps")).isEqualTo(400);

        domain.connectSwitches(0);
        domain.settle();
        assertThat(getVersions()).containsExactly(2L);
        assertThat(domain.getMetric("reserved_kbps")).isEqualTo(200);
    }

    @Test
    void newLeaderDoesNotResumeStandbyThatAConfirmedMoveRemoved() {
        List<Long> legIds = domain.reserve(1, 100, SOURCE, EAST, SOURCE, SOUTH);
        domain.apply(createIngress(1, 1, 100)
                .addPaths(createPath(1, legIds.get(0), 100))
                .addPaths(createPath(2, legIds.get(1), 101)));
        domain.apply(createIngress(1, 2, 100).addPaths(createPath(1, 0, 100)));
        int activeBranch = domain.traceActiveBranch(1);

        domain.failOver();
        domain.setBranchUp(activeBranch, false);
        domain.settle();
        domain.dataPlane.getListener().onActiveVersions(0, LongSet.of(1));

        assertThat(domain.dataPlane.ingresses).isEmpty();
    }
}
