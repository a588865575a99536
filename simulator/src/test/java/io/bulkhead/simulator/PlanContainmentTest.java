package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.controller.Settings;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.PlanCommand;
import io.bulkhead.protocol.PlanReport;
import io.bulkhead.protocol.Ready;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.allocation.ReserveReader;
import io.bulkhead.simulator.ScriptedLiar.Script;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.Group.Fault;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Domain x lies about contingency plans. */
class PlanContainmentTest {
    /** One deadline with its allowance for congestion, and the time of a reroute without a liar. */
    static final long MAX_REROUTE_MS = 1_300;

    private static final int STAR_LINK_COUNT = 24;

    /** Flows from a to e and f cross b. Without the duct, the first goes through c, and the second through x or c. */
    private static final String[] DETOURS = {
        "200/1000000/duct a b", "200 b e", "200 b f", "400 a c e", "400 a x f", "600 c f"
    };

    private static ChainFixture createFixture(int planEntriesPerFlow, String... chains) {
        return new ChainFixture(
                Conditions.FAST.withSettings(Settings.DEFAULTS.withPlans(planEntriesPerFlow, 1)), chains);
    }

    private static void editPlanReports(Script liar, Consumer<PlanReport.Builder> editor) {
        liar.reportFilter = report -> {
            Report.Builder edited = report.toBuilder();
            edited.getPlansBuilderList().forEach(editor);
            return edited.build();
        };
    }

    /** Returns a list that receives the plan ID of each matching command. */
    private static List<Long> recordPlanIds(Script script, Predicate<PlanCommand> matches) {
        List<Long> ids = new ArrayList<>();
        script.commandFilter = commands -> {
            commands.getPlansList().stream().filter(matches).forEach(command -> ids.add(command.getPlan()));
            return commands;
        };
        return ids;
    }

    /** Admits nothing, and claims that no entry has free bandwidth. */
    private static void rejectAllEntries(Ready.Builder ready) {
        ready.clear().setOtherFreeKbps(0);
        IntStream.range(0, 500).forEach(slot -> ready.addTightSlots(slot).addFreeKbps(0));
    }

    /** Has {@code liar} report the hold of each entry as lost. */
    static void loseAllHolds(Script liar) {
        liar.commandFilter = commands -> {
            Report.Builder report = Report.newBuilder();
            for (PlanCommand command : commands.getPlansList()) {
                command.getEntriesList()
                        .forEach(entry -> report.addPlansBuilder()
                                .setPlan(command.getPlan())
                                .addLostHolds(entry.getHoldKey()));
            }
            liar.sendReport(report);
            return commands;
        };
    }

    private static void reportFailure(Script liar, long planId) {
        liar.sendReport(Report.newBuilder()
                .addPlans(PlanReport.newBuilder().setPlan(planId).setState(PlanReport.State.FAILED)));
    }

    @Test
    void rejectingReadyDropsOnlyEntriesThatCrossTheLiar() {
        ChainFixture fixture = createFixture(3, DETOURS);
        FlowSpec bystander = fixture.putFlow(fixture.createFlow("a", "e"), 0);
        FlowSpec other = fixture.putFlow(fixture.createFlow("a", "f"), 5_000);
        editPlanReports(fixture.liar.getScript("x"), report -> {
            if (report.hasReady()) {
                rejectAllEntries(report.getReadyBuilder());
            }
        });

        fixture.cutLink("a-b");
        fixture.runForMs(MAX_REROUTE_MS);

        assertThat(fixture.getParentMetric("bulkhead_plan_commits_total")).isOne();
        assertThat(List.of(bystander, other)).allMatch(fixture::isForwarding);
    }

    /** A plan has one entry for each flow, so a domain on it can have the flow negotiated. */
    @Test
    void flowWhoseEntryALiarRejectsIsReroutedWithinOneDeadline() {
        assertThat(countPlanCommitsAfterCut(false)).isOne();
        assertThat(countPlanCommitsAfterCut(true)).isZero();
    }

    /** The flow's plan entry crosses x, and a path through c avoids x. */
    private static long countPlanCommitsAfterCut(boolean rejectsEntry) {
        ChainFixture fixture = createFixture(3, DETOURS);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "f"), 5_000);
        editPlanReports(fixture.liar.getScript("x"), report -> {
            if (rejectsEntry && report.hasReady()) {
                rejectAllEntries(report.getReadyBuilder());
            }
        });

        fixture.cutLink("a-b");
        fixture.runForMs(MAX_REROUTE_MS);
        assertThat(fixture.isForwarding(flow)).isTrue();
        return fixture.getParentMetric("bulkhead_plan_commits_total");
    }

    /** The parent measures no lag during an activation, so the allowance for the past one does not decay. */
    @Test
    void pastLagOfMostDomainsDoesNotProlongTheWaitForOne() {
        ChainFixture fixture = createFixture(3, DETOURS);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "f"), 5_000);
        fixture.cluster.getGroup("x").injectFault(Fault.PAUSE, 60_000 * ChainFixture.MS, true);
        for (String id : List.of("a", "b", "c", "e", "f")) {
            fixture.cluster.getGroup(id).injectFault(Fault.PAUSE, 1_400 * ChainFixture.MS, true);
        }
        fixture.runForMs(1_450);

        fixture.cutLink("a-b");

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(flow))).isLessThan(MAX_REROUTE_MS);
    }

    @Test
    void withheldReadyDoesNotDelayTheCheckOfAnotherDomain() {
        ChainFixture fixture =
                createFixture(3, "200/1000000/duct a b", "200 b f", "400 a x f", "200 p h q", "600 p c q");
        FlowSpec flow = fixture.startFlow("p", "q");
        fixture.putFlow(fixture.createFlow("a", "f"), 5_000);
        fixture.liar.getScript("x").reportFilter =
                report -> report.toBuilder().clearPlans().build();

        fixture.dropPackets(true, fixture.getWire("h")::equals);
        fixture.runForMs(150);
        fixture.cutLink("a-b");

        assertThat(fixture.measureMsUntil(() -> fixture.isRoutedThrough(flow, "c")))
                .isLessThan(500);
    }

    @Test
    void withheldReadyCountsTowardTheDeadlineOfTheNegotiation() {
        ChainFixture fixture = createFixture(3, DETOURS);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "f"), 5_000);
        fixture.liar.getScript("x").reportFilter =
                report -> report.toBuilder().clearPlans().clearReplies().build();

        fixture.cutLink("a-b");

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(flow))).isLessThan(MAX_REROUTE_MS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void falseReadyDelaysFlowByOneDeadline(boolean hasTraffic) {
        ChainFixture fixture = createFixture(3, DETOURS);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "f"), 5_000);
        if (hasTraffic) {
            fixture.startTraffic(flow);
        }
        fixture.dropPackets(false, wire -> wire.from().getDomain().equals("x"));
        fixture.liar.getScript("x").reportFilter =
                report -> report.toBuilder().clearCounters().clearFindings().build();

        fixture.cutLink("a-b");

        assertThat(fixture.measureMsUntil(() -> fixture.isRoutedThrough(flow, "c")))
                .isLessThan(MAX_REROUTE_MS);
        assertThat(fixture.getParentMetric("bulkhead_plan_commits_total")).isOne();
    }

    @Test
    void idleStandbyLeavesDomainThatKeepsItsHopsDormant() {
        ChainFixture fixture =
                createFixture(8, "100 a d f", "200/1000000/duct a b", "200 b f", "400 a x f", "600 a c f");
        FlowSpec flow = fixture.putFlow(
                fixture.createFlow("a", "f")
                        .setSource(NetworkBuilder.getEndpointId("a", 1))
                        .setDestination(NetworkBuilder.getEndpointId("f", 0))
                        .addDiversity(Diversity.LINK),
                5_000);
        fixture.cluster.setLie("x", Optional.of(Lie.of(Behavior.FALSE_ACK)));

        fixture.cutLink("a-b");
        fixture.runForMs(MAX_REROUTE_MS);

        assertThat(fixture.getParentMetric("bulkhead_plan_commits_total")).isOne();
        assertThat(fixture.fabric.walkTables(FlowKey.of(flow), true)).matches(fixture.fabric::isWorking);
    }

    @ParameterizedTest
    @EnumSource(names = {"STALL", "FALSE_ACK", "PORT_FLAP"})
    void plannedFlowThatNeedsTheLiarIsRefusedAfterOneDeadline(Behavior behavior) {
        ChainFixture fixture = createFixture(3, DETOURS);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "f").addExcludeDomains("c"), 5_000);
        fixture.cluster.setLie("x", Optional.of(Lie.of(behavior)));

        fixture.cutLink("a-b");

        assertThat(fixture.measureMsUntil(() -> fixture.getRecord(flow).getState() == FlowState.REFUSED))
                .isLessThan(MAX_REROUTE_MS);
    }

    @Test
    void plannedRouteThatIsOnlyImpairedCountsTowardTheDeadline() {
        ChainFixture fixture = createFixture(3, "200/1000000/duct a b", "200 b f", "400 a x h f");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "f"), 5_000);
        fixture.cluster.setLie("x", Optional.of(Lie.of(Behavior.FALSE_ACK)));
        fixture.liar.getScript("f").reportFilter =
                report -> report.toBuilder().clearCounters().build();

        fixture.cutLink("a-b");

        assertThat(fixture.measureMsUntil(() -> fixture.getRecord(flow).getState() == FlowState.REFUSED))
                .isLessThan(MAX_REROUTE_MS);
    }

    @ParameterizedTest
    @ValueSource(ints = {336, 338, 340, 342, 345})
    void failuresThatNeighboursReportDoNotKeepTheEngineSuspended(int intervalMs) {
        List<String> neighbours =
                IntStream.range(0, 8).mapToObj(index -> "n" + index + "n").toList();
        List<String> chains = new ArrayList<>(List.of("200 a b e", "400 a c e", "200 a h x"));
        neighbours.forEach(id -> chains.addAll(List.of("200 " + id + " x", "200 " + id + " h")));
        ChainFixture fixture = createFixture(8, chains.toArray(String[]::new));
        neighbours.forEach(id -> fixture.putFlow(fixture.createFlow(id, "x"), 0));
        FlowSpec bystander = fixture.putFlow(fixture.createFlow("a", "e").setDiversityGroup("unplanned"), 10_000);
        editPlanReports(fixture.liar.getScript("x"), PlanReport.Builder::clearReady);
        List<String> remaining = new ArrayList<>(neighbours);
        fixture.liar.getScript("x").commandFilter = commands -> {
            if (!remaining.isEmpty() && commands.getPlansList().stream().anyMatch(PlanCommand::hasActivate)) {
                String link = remaining.remove(0) + "-x";
                fixture.scheduler.schedule(intervalMs * MS, () -> fixture.cutLink(link));
            }
            return commands;
        };

        fixture.cutLink(remaining.remove(0) + "-x");
        fixture.runForMs(50);
        fixture.cutLink("a-b");

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(bystander)))
                .isLessThan(MAX_REROUTE_MS);
    }

    /** The liar's link to g carries more flows than the duct, and it withholds its Ready. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 500})
    void failuresOfTheLiarDoNotHaveAnotherCutNegotiated(int cutDelayMs) {
        ChainFixture fixture =
                createFixture(8, "200/1000000/duct a b", "200 b e", "400 a c e", "200 a x g", "200 x h", "200 h g");
        IntStream.range(0, 2).forEach(index -> fixture.putFlow(fixture.createFlow("a", "g"), 0));
        FlowSpec bystander = fixture.putFlow(fixture.createFlow("a", "e"), 5_000);
        editPlanReports(fixture.liar.getScript("x"), PlanReport.Builder::clearReady);
        List<Reserve> requests = new ArrayList<>();
        fixture.liar.getScript("e").commandFilter = commands -> {
            requests.addAll(ReserveReader.listReserves(commands));
            return commands;
        };

        fixture.cutLink("x-g");
        fixture.runForMs(cutDelayMs);
        fixture.cutLink("a-b");

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(bystander)))
                .isLessThan(MAX_REROUTE_MS);
        assertThat(requests).noneMatch(request -> request.getPlan() == 0);
    }

    @Test
    void flappingPortDoesNotStopLocalRepairsOfNeighbour() {
        ChainFixture fixture = createFixture(8, "200 a x", "400 a c x", "900 a a");
        fixture.putFlow(fixture.createFlow("a", "x"), 0);
        FlowSpec local = fixture.putFlow(fixture.createFlow("a", "a"), 5_000);
        fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.PAUSE, 20_000 * MS, true);
        fixture.repeatTask(200, () -> {
            fixture.cutLink("a-x");
            fixture.scheduler.schedule(100 * MS, () -> fixture.repairLink("a-x"));
        });

        fixture.cutLink("a");

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(local))).isLessThan(MAX_REROUTE_MS);
    }

    /** The plan gives the bystander the capacity of c-e, which x's flow leaves because of a false broken leg. */
    @Test
    void sourceCannotKeepCapacityThatActivationGaveAway() {
        ChainFixture fixture =
                createFixture(8, "200/1000000/duct a b", "200 b e", "400 a c", "200/10000 c e", "200 x c", "900 x e");
        Map<Integer, Hop> hopsByLabel = new HashMap<>();
        fixture.liar.getScript("c").commandFilter = commands -> {
            commands.getHopsList().forEach(hop -> hopsByLabel.put(hop.getRouteLabel(), hop));
            return commands;
        };
        FlowSpec own = fixture.putFlow(fixture.createFlow("x", "e").setBandwidthKbps(8_000), 1_000);
        long firstLegId = fixture.getRecord(own).getPaths(0).getFirstLegId();
        Script liar = fixture.liar.getScript("x");
        List<Long> ductPlanIds =
                recordPlanIds(liar, command -> command.getRisk().hasSharedSrlg());
        editPlanReports(liar, report -> {
            if (ductPlanIds.contains(report.getPlan()) && report.getState() == PlanReport.State.NO_PART) {
                report.setState(PlanReport.State.INTACT).addBrokenLegIds(firstLegId);
            }
        });
        FlowSpec bystander = fixture.putFlow(
                fixture.createFlow("a", "e").setBandwidthKbps(8_000).setPriority(7), 5_000);

        reportFailure(liar, ductPlanIds.get(0));
        fixture.cutLink("a-b");
        fixture.liar.getScript("x").commandFilter =
                commands -> commands.toBuilder().clearIngresses().build();
        fixture.runForMs(3_000);

        assertThat(fixture.isRoutedThrough(bystander, "c")).isTrue();
        assertThat(hopsByLabel.values().stream()
                        .filter(hop -> !hop.getIsOverbooked())
                        .mapToLong(Hop::getRateKbps)
                        .sum())
                .as("the rate that c admits to its link to e")
                .isLessThanOrEqualTo(10_000);
    }

    @Test
    void activationIgnoresFlowWhoseSourceClaimsToHaveLostItsState() {
        ChainFixture fixture = createFixture(8, "200/1000000/duct x b", "200 b e", "400 x c e");
        Script liar = fixture.liar.getScript("x");
        List<Ingress> requests = new ArrayList<>();
        liar.commandFilter = commands -> {
            requests.addAll(commands.getIngressesList());
            return commands.toBuilder().clearAssignments().build();
        };
        fixture.putFlow(fixture.createFlow("x", "e"), 5_000);
        liar.helloFilter = message -> {
            ChildMessage.Builder forged = message.toBuilder();
            forged.getHelloBuilder()
                    .addAdoptedFlows(requests.get(0))
                    .getReportBuilder()
                    .getIngressesBuilder(0)
                    .setUnconfirmed(true);
            return forged.build();
        };
        liar.getConnection().close("reconnecting");
        fixture.runForMs(2_000);

        fixture.cutLink("x-b");
        FlowSpec bystander = fixture.putFlow(fixture.createFlow("c", "e"), MAX_REROUTE_MS);

        assertThat(fixture.isForwarding(bystander)).isTrue();
    }

    @Test
    void falseFailureFromProvenLiarMovesNoFlow() {
        ChainFixture fixture = createFixture(8, "200 a x e", "400 a c e");
        Script liar = fixture.liar.getScript("x");
        List<Long> planIds = recordPlanIds(liar, command -> command.getRisk().hasBoundaryLink());
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 5_000);
        Report.Builder phantomPort = Report.newBuilder();
        phantomPort.addPortsBuilder().setPort(999);
        liar.sendReport(phantomPort);
        fixture.runForMs(200);

        reportFailure(liar, planIds.get(0));
        fixture.runForMs(2_000);

        assertThat(fixture.isRoutedThrough(flow, "x")).isTrue();
    }

    @Test
    void entriesThroughQuarantinedDomainArePlannedAgain() {
        ChainFixture fixture = createFixture(3, DETOURS);
        fixture.putFlow(fixture.createFlow("a", "f"), 5_000);
        fixture.quarantineDomain("x");
        fixture.runForMs(2_000);

        fixture.cutLink("a-b");
        fixture.runForMs(500);

        assertThat(fixture.getParentMetric("bulkhead_plan_commits_total")).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void invalidatingEveryEntryCausesLimitedNegotiations(boolean isSource) {
        ChainFixture fixture = isSource ? createFixture(1, "200 x b f", "400 x c f") : createFixture(1, DETOURS);
        loseAllHolds(fixture.liar.getScript("x"));

        fixture.putFlow(fixture.createFlow(isSource ? "x" : "a", "f"), 20_000);

        assertThat(fixture.getParentMetric("bulkhead_reserve_rounds_total")).isLessThan(40);
    }

    /** Returns links of one flow each, which x does not touch, and a flow from x. */
    private static ChainFixture createStar(Consumer<Script> lie) {
        List<String> chains = new ArrayList<>(List.of("200 x e", "400 x c e"));
        IntStream.range(0, STAR_LINK_COUNT).forEach(index -> chains.add("200 a n" + index + "n"));
        ChainFixture fixture = createFixture(8, chains.toArray(String[]::new));
        lie.accept(fixture.liar.getScript("x"));
        fixture.putFlow(fixture.createFlow("x", "e"), 0);
        IntStream.range(0, STAR_LINK_COUNT)
                .forEach(index -> fixture.putFlow(fixture.createFlow("a", "n" + index + "n"), 0));
        return fixture;
    }

    @Test
    void domainThatAnswersNoPlanRequestDoesNotDelayThePlansOfOthers() {
        ChainFixture fixture = createStar(liar ->
                liar.reportFilter = report -> report.toBuilder().clearPlans().build());

        fixture.runForMs(10_000);

        assertThat(fixture.getParentMetric("bulkhead_plans")).isGreaterThan(STAR_LINK_COUNT);
    }

    @Test
    void domainThatKeepsFailingItsFlowDoesNotStopThePlanning() {
        List<Integer> labels = new ArrayList<>();
        ChainFixture fixture = createStar(liar -> liar.commandFilter = commands -> {
            commands.getIngressesList()
                    .forEach(ingress -> ingress.getPathsList().forEach(path -> labels.add(path.getRouteLabel())));
            return commands;
        });
        fixture.repeatTask(
                600,
                () -> fixture.liar.getScript("x").sendReport(Report.newBuilder().addAllFailedRoutes(labels)));

        fixture.runForMs(15_000);

        assertThat(fixture.getParentMetric("bulkhead_failed_routes_total")).isGreaterThan(20);
        assertThat(fixture.getParentMetric("bulkhead_plan_entries_ready")).isGreaterThan(STAR_LINK_COUNT);
    }

    @Test
    void largestRiskIsPlannedWithinThreeSecondsOfALaterBulkLoad() {
        ChainFixture fixture = createFixture(3, DETOURS);
        fixture.putFlow(fixture.createFlow("x", "f"), 0);
        fixture.putFlow(fixture.createFlow("a", "e"), 3_000);
        int flowCount = 3_000;
        for (int index = 1; index < flowCount; index++) {
            fixture.putFlow(fixture.createFlow("a", "e"), 0);
        }
        fixture.measureMsUntil(() -> fixture.getParentMetric("bulkhead_flows_installed") > flowCount);
        fixture.runForMs(3_000);

        fixture.cutLink("a-b");
        fixture.runForMs(500);

        assertThat(fixture.getParentMetric("bulkhead_plan_commits_total")).isEqualTo(flowCount);
    }

    @Test
    void changingInteriorRisksRebuildFewPlansOfOthers() {
        ChainFixture fixture = createFixture(3, DETOURS);
        fixture.putFlow(fixture.createFlow("x", "f"), 0);
        fixture.putFlow(fixture.createFlow("a", "e"), 5_000);
        List<Long> ductPlanIds = recordPlanIds(
                fixture.liar.getScript("a"), command -> command.getRisk().hasSharedSrlg());
        AtomicInteger reportCount = new AtomicInteger();

        fixture.repeatTask(500, () -> {
            Report.Builder report = Report.newBuilder();
            int flowCount = reportCount.incrementAndGet() % 2 * 1_000;
            IntStream.range(0, 8)
                    .forEach(id -> report.getInteriorRisksBuilder()
                            .addRisksBuilder()
                            .setId(id)
                            .setFlowCount(flowCount));
            fixture.liar.getScript("x").sendReport(report);
        });
        fixture.runForMs(20_000);

        assertThat(ductPlanIds).isEmpty();

        List<Long> laterPlanIds = recordPlanIds(fixture.liar.getScript("a"), PlanCommand::hasRisk);
        fixture.runForMs(20_000);
        assertThat(laterPlanIds).hasSizeLessThan(6);
    }

    @Test
    void falseBrokenLegsDoNotMultiplyEntries() {
        List<String> chains = new ArrayList<>(List.of("200 x e", "400 x c e"));
        IntStream.range(0, 20).forEach(index -> chains.add("200 a n" + index + "n"));
        ChainFixture fixture = createFixture(3, chains.toArray(String[]::new));
        FlowSpec own = fixture.putFlow(fixture.createFlow("x", "e"), 500);
        long firstLegId = fixture.getRecord(own).getPaths(0).getFirstLegId();
        editPlanReports(fixture.liar.getScript("x"), report -> {
            if (report.getState() == PlanReport.State.NO_PART) {
                report.setState(PlanReport.State.INTACT).addBrokenLegIds(firstLegId);
            }
        });

        IntStream.range(0, 9).forEach(index -> fixture.putFlow(fixture.createFlow("x", "e"), 0));
        IntStream.range(0, 20).forEach(index -> fixture.putFlow(fixture.createFlow("a", "n" + index + "n"), 0));
        fixture.runForMs(15_000);

        assertThat(fixture.getParentMetric("bulkhead_plan_entries"))
                .as("entries, with a budget of 90")
                .isLessThanOrEqualTo(180);
    }

    @Test
    void srlgAddedByInspectionDoesNotCancelPlanOfOthers() {
        ChainFixture fixture = createFixture(8, DETOURS);
        FlowSpec own = fixture.putFlow(fixture.createFlow("x", "f"), 0);
        fixture.putFlow(fixture.createFlow("a", "e"), 3_000);
        Script liar = fixture.liar.getScript("x");
        liar.reportFilter = report -> {
            Report.Builder forged = report.toBuilder();
            forged.getInspectionRepliesBuilderList()
                    .forEach(reply -> reply.getLegsBuilderList().forEach(leg -> leg.addSharedSrlgs(0)));
            return forged.build();
        };
        liar.getConnection().close("reconnecting");
        fixture.runForMs(4_000);
        fixture.deleteFlow(own, 3_000);

        fixture.cutLink("a-b");
        fixture.runForMs(500);

        assertThat(fixture.getParentMetric("bulkhead_plan_commits_total")).isOne();
    }
}
