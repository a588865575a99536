package io.bulkhead.controller.domain;

import static io.bulkhead.controller.domain.DomainFixture.CAPACITY_KBPS;
import static io.bulkhead.controller.domain.DomainFixture.EAST;
import static io.bulkhead.controller.domain.DomainFixture.WEST;
import static io.bulkhead.controller.domain.DomainFixture.createLocalIngress;
import static io.bulkhead.controller.domain.DomainFixture.getLast;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.QueueClasses;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.SideRequest;
import io.bulkhead.protocol.UnresolvedRepairs;
import io.bulkhead.protocol.allocation.ReplyReader;
import io.bulkhead.protocol.allocation.ReserveWriter;
import io.bulkhead.routing.Terminal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The domain has three branches of {@code CAPACITY_KBPS}, with latencies of 200, 400 and 600 us. */
class GrantOrderTest {
    private static final int FIRST_BRANCH_US = 200;
    private static final int HALF_KBPS = CAPACITY_KBPS / 2;
    private static final long LOCAL_FLOW = 50;
    private static final int ROUTE_LABEL = 100;

    private final DomainFixture domain = new DomainFixture();

    private static Reserve createReserve(long flowKey, int rank, int bandwidthKbps, int limitUs) {
        return Reserve.newBuilder()
                .setFlowKey(flowKey)
                .setRequestId(flowKey)
                .setRank(rank)
                .setRequest(LegRequest.newBuilder()
                        .setBandwidthKbps(bandwidthKbps)
                        .addSides(SideRequest.newBuilder()
                                .addTerminals(Terminal.ofPort(WEST))
                                .addTerminals(Terminal.ofPort(EAST))
                                .setTargetUs(limitUs)
                                .setLimitUs(limitUs)))
                .build();
    }

    private static Reserve createFirstBranchReserve(long flowKey, int rank, int bandwidthKbps) {
        return createReserve(flowKey, rank, bandwidthKbps, FIRST_BRANCH_US);
    }

    private void sendBatch(Commands.Builder commands, Reserve... reserves) {
        domain.apply(commands.setReserves(ReserveWriter.packReserves(List.of(reserves))));
    }

    private void sendBatch(Reserve... reserves) {
        sendBatch(Commands.newBuilder(), reserves);
    }

    private LegAnswer getAnswer(long flowKey) {
        Map<Long, LegAnswer> answers = new HashMap<>();
        domain.collect(Report::getRepliesList)
                .forEach(batch -> ReplyReader.readReplies(batch, (answer, id) -> answers.put(id, answer)));
        return answers.getOrDefault(flowKey, LegAnswer.getDefaultInstance());
    }

    private List<Long> listLostHolds() {
        return domain.collect(Report::getLostHoldsList);
    }

    @Test
    void batchIsGrantedByRankAndThenTheNarrowestFirst() {
        sendBatch(
                createFirstBranchReserve(1, 5, HALF_KBPS),
                createFirstBranchReserve(2, 3, CAPACITY_KBPS),
                createFirstBranchReserve(3, 3, HALF_KBPS),
                createFirstBranchReserve(4, 4, HALF_KBPS));

        assertThat(List.of(1, 2, 3, 4))
                .filteredOn(key -> getAnswer(key).getLegsCount() > 0)
                .containsExactly(3, 4);
        assertThat(getAnswer(3).getFreeKbps()).isBetween(HALF_KBPS / 2, HALF_KBPS);
        assertThat(getAnswer(4).hasFreeKbps()).isTrue();
        assertThat(getAnswer(4).getFreeKbps()).isZero();
    }

    @Test
    void urgentRequestDisplacesTheLeastUrgentHold() {
        sendBatch(createFirstBranchReserve(1, 8, HALF_KBPS), createFirstBranchReserve(2, 9, HALF_KBPS));

        sendBatch(createFirstBranchReserve(3, 0, HALF_KBPS));
        assertThat(getAnswer(3).getLegsList()).hasSize(1);
        assertThat(listLostHolds()).containsExactly(2L);

        sendBatch(Commands.newBuilder().addReleasedHolds(2), createFirstBranchReserve(2, 9, HALF_KBPS));
        assertThat(getAnswer(2).getLegsList()).isEmpty();
        assertThat(listLostHolds()).containsExactly(2L);
    }

    @Test
    void claimantsShareAWideVictimButNotItsBandwidth() {
        sendBatch(createFirstBranchReserve(1, 9, CAPACITY_KBPS));

        sendBatch(
                createFirstBranchReserve(2, 0, HALF_KBPS),
                createFirstBranchReserve(3, 1, HALF_KBPS),
                createFirstBranchReserve(4, 2, HALF_KBPS));

        assertThat(List.of(2, 3, 4)).map(key -> getAnswer(key).getLegsCount()).containsExactly(1, 1, 0);
        assertThat(listLostHolds()).containsExactly(1L);
    }

    @Test
    void hopThatCrossesTheReportOfItsLostHoldFailsNoRoute() {
        sendBatch(createFirstBranchReserve(1, 9, CAPACITY_KBPS));
        sendBatch(createFirstBranchReserve(2, 0, CAPACITY_KBPS));

        domain.apply(Commands.newBuilder()
                .addReleasedHolds(2)
                .addHops(DomainFixture.createHop(
                        ROUTE_LABEL, getAnswer(1).getLegs(0).getId(), CAPACITY_KBPS)));

        assertThat(listLostHolds()).containsExactly(1L);
        assertThat(domain.collect(Report::getFailedRoutesList)).isEmpty();
    }

    @Test
    void urgentHoldLowersTheFreeBandwidthOfLessUrgentOnesAlone() {
        int quarterKbps = CAPACITY_KBPS / 4;
        sendBatch(
                createFirstBranchReserve(1, 0, 1),
                createFirstBranchReserve(2, 9, quarterKbps),
                createFirstBranchReserve(3, 9, quarterKbps));

        sendBatch(createFirstBranchReserve(4, 1, HALF_KBPS - 1));

        Map<Long, Integer> lowered = new HashMap<>();
        domain.getReports().forEach(report -> lowered.putAll(report.getLoweredFreeKbpsMap()));
        assertThat(lowered).isEqualTo(Map.of(2L, Integer.highestOneBit(quarterKbps), 3L, 0));
        assertThat(getAnswer(4).getFreeKbps()).isEqualTo(Integer.highestOneBit(HALF_KBPS));
    }

    /** The request's target is the first branch, its limit the third, and only the second has a less urgent hold. */
    @Test
    void correctionBesideLegsCountsLessUrgentHoldsAsFree() {
        sendBatch(
                createFirstBranchReserve(2, 0, CAPACITY_KBPS), createReserve(3, 9, CAPACITY_KBPS, 2 * FIRST_BRANCH_US));
        Reserve.Builder request = createReserve(4, 1, CAPACITY_KBPS, 3 * FIRST_BRANCH_US).toBuilder();
        request.getRequestBuilder().getSidesBuilder(0).setTargetUs(FIRST_BRANCH_US);

        sendBatch(request.build());

        assertThat(getAnswer(4).getLegs(0).getLatencyUs()).isEqualTo(3 * FIRST_BRANCH_US);
        assertThat(getAnswer(4).getCorrection().getAlternatives(0).getRows(0).getLatenciesUsList())
                .containsExactly(0, 2 * FIRST_BRANCH_US, 2 * FIRST_BRANCH_US);
        assertThat(listLostHolds()).isEmpty();
    }

    /** The first branch has a more urgent hold, and the second, which exceeds the request's limit, a less urgent one. */
    @Test
    void correctionCountsLessUrgentHoldsAsFree() {
        sendBatch(
                createFirstBranchReserve(2, 0, CAPACITY_KBPS), createReserve(3, 9, CAPACITY_KBPS, 2 * FIRST_BRANCH_US));

        sendBatch(createFirstBranchReserve(4, 1, CAPACITY_KBPS));

        assertThat(listLostHolds()).isEmpty();
        assertThat(getAnswer(4).getCorrection().getAlternatives(0).getRows(0).getLatenciesUsList())
                .containsExactly(0, 2 * FIRST_BRANCH_US, 2 * FIRST_BRANCH_US);
    }

    @Test
    void freeDetourPrecedesADisplacement() {
        sendBatch(createFirstBranchReserve(1, 9, CAPACITY_KBPS));

        sendBatch(createReserve(2, 0, CAPACITY_KBPS, 2 * FIRST_BRANCH_US));

        assertThat(getAnswer(2).getLegs(0).getLatencyUs()).isEqualTo(2 * FIRST_BRANCH_US);
        assertThat(listLostHolds()).isEmpty();
    }

    @Test
    void nothingDisplacesAnEqualRankAPreparedHoldOrAHop() {
        domain.installTransitHop(ROUTE_LABEL, CAPACITY_KBPS / 4);
        sendBatch(createFirstBranchReserve(1, 3, CAPACITY_KBPS / 4), createFirstBranchReserve(2, 9, HALF_KBPS));

        sendBatch(Commands.newBuilder().addPreparedHolds(2), createFirstBranchReserve(3, 3, 1));

        assertThat(getAnswer(3).getCorrection().getCapacityLimited()).isTrue();
        assertThat(listLostHolds()).isEmpty();
    }

    @Test
    void dryRunCountsLessUrgentHoldsAsFreeButDisplacesNothing() {
        sendBatch(createFirstBranchReserve(1, 9, CAPACITY_KBPS));

        sendBatch(createFirstBranchReserve(2, 0, 1).toBuilder().setDryRun(true).build());

        assertThat(getAnswer(2).getLegsList()).hasSize(1);
        assertThat(listLostHolds()).isEmpty();
    }

    /** Cuts the first branch under a local flow of priority 0 and an urgent route. The second has room for one of them. */
    private void cutBothFlows() {
        long legId = domain.reserve(ROUTE_LABEL, HALF_KBPS, WEST, EAST).get(0);
        domain.apply(Commands.newBuilder()
                .addHops(DomainFixture.createHop(ROUTE_LABEL, legId, HALF_KBPS).toBuilder()
                        .setQueueClass(QueueClasses.fromPriority(7)))
                .addReleasedHolds(ROUTE_LABEL));
        domain.apply(createLocalIngress(LOCAL_FLOW, 1, HALF_KBPS));
        domain.installTransitHop(ROUTE_LABEL + 1, HALF_KBPS);
        domain.setBranchUp(1, false);
        domain.settle();
        assertThat(domain.getMetric("adopted_updates_total")).isEqualTo(1);
    }

    private Commands.Builder createUnresolved(long bandwidthKbps) {
        long query = getLast(domain.getReports().stream()
                .map(Report::getDemandQuery)
                .filter(number -> number != 0)
                .toList());
        return Commands.newBuilder()
                .setUnresolved(UnresolvedRepairs.newBuilder().setQuery(query).addBandwidthsKbps(bandwidthKbps));
    }

    @Test
    void contestedLocalRepairCommitsOnceTheParentHasResolvedItsUrgentRepairs() {
        cutBothFlows();

        domain.apply(createUnresolved(HALF_KBPS));
        assertThat(domain.getMetric("adopted_updates_total")).isEqualTo(1);

        domain.apply(createUnresolved(0));
        assertThat(domain.traceActiveBranch(LOCAL_FLOW)).isEqualTo(2);
    }

    @Test
    void urgentRequestTakesTheHoldOfALocalRepairInOneRound() {
        cutBothFlows();

        sendBatch(createReserve(1, 0, HALF_KBPS, 2 * FIRST_BRANCH_US));

        assertThat(getAnswer(1).getLegs(0).getLatencyUs()).isEqualTo(2 * FIRST_BRANCH_US);
        assertThat(domain.traceActiveBranch(LOCAL_FLOW)).isEqualTo(3);
    }

    @Test
    void lessUrgentRequestLeavesTheHoldOfALocalRepair() {
        cutBothFlows();

        sendBatch(createReserve(1, 8, HALF_KBPS, 2 * FIRST_BRANCH_US));
        domain.apply(createUnresolved(0));

        assertThat(getAnswer(1).getLegsList()).isEmpty();
        assertThat(domain.traceActiveBranch(LOCAL_FLOW)).isEqualTo(2);
    }

    @Test
    void localRepairWaitsOneDeadlineForASilentParent() {
        cutBothFlows();

        domain.runFor(domain.environment.getSettings().deadlineNs());

        assertThat(domain.traceActiveBranch(LOCAL_FLOW)).isEqualTo(2);
    }
}
