package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.ContainmentFixture.createDiamond;
import static io.bulkhead.simulator.ContainmentFixture.createFlow;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Domain b hides the latency of its interior, and the flow must leave it for c. */
class LatencyAuditTest {
    private static final FlowSpec FLOW = createFlow(1, "a", "e");

    private static ContainmentFixture createFixture(int latencyMs, ParentMode mode) {
        ContainmentFixture fixture =
                ContainmentFixture.createWithHiddenDelay(createDiamond(1_000 * latencyMs, 1), mode);
        fixture.falsifyCosts("b");
        fixture.putFlow(FLOW, 1_000);
        assertThat(fixture.isRoutedThrough(FLOW, "b")).isTrue();
        return fixture;
    }

    private static void assertSlowRouteIsFound(ContainmentFixture fixture) {
        fixture.runForMs(13_000);

        assertThat(fixture.isRoutedThrough(FLOW, "c")).isTrue();
    }

    @Test
    void findsDelayAboveProbeInterval() {
        ContainmentFixture fixture = createFixture(280, ParentMode.MODEL);

        assertSlowRouteIsFound(fixture);
        assertThat(fixture.getParentMetric("bulkhead_slow_routes_total")).isPositive();
    }

    /** A parent replica passes each nonce to b, which sends a probe with it out of its exit port at once. */
    @Test
    void leakedNoncesHideNoDelay() {
        ContainmentFixture fixture = createFixture(40, ParentMode.MODEL);
        int exitPort = fixture.getRecord(FLOW).getPaths(0).getRoute().getLinks(1) / 2;
        fixture.liar.getScript("a").commandFilter = commands -> {
            commands.getProbesList()
                    .forEach(probe -> fixture.liar
                            .getScript("b")
                            .getDataPlane()
                            .sendProbe(exitPort, probe.getRouteLabel(), probe.getNonce()));
            return commands;
        };

        assertSlowRouteIsFound(fixture);
    }

    /** The ordering takes longer than the route, as under a leader that delays the source's markers. */
    @Test
    void slowOrderingHidesNoDelay() {
        ContainmentFixture fixture = createFixture(40, ParentMode.REPLICAS);
        Objects.requireNonNull(fixture.simulation.cluster().findReplicatedParent())
                .delayOrdering(60 * MILLISECOND_NS);

        assertSlowRouteIsFound(fixture);
    }

    /** The first leg takes 30 ms of the bound of 50 ms, as declared or in excess, and the route first 15 ms and then 40 ms. */
    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true", "false, true"})
    void firstLegCountsTowardsTheBound(boolean isDeclared, boolean hasRegions) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                hasRegions ? Map.of("a", "west", "b", "west", "e", "east") : Map.of(),
                Map.of(),
                ParentMode.MODEL,
                isDeclared ? Map.of("a", 30_000) : Map.of(),
                "200 a b",
                "15000 b e");
        FlowSpec flow = fixture.startFlow("a", "e");
        fixture.fabric.setExtraLatency(fixture.getWire("a"), isDeclared ? 0 : 30 * MILLISECOND_NS);
        fixture.runForMs(60_000);
        assertThat(fixture.getRecord(flow).getHealth().getLevel()).isEqualTo(FlowHealth.Level.OK);

        fixture.fabric.setExtraLatency(fixture.getWire("b-e"), 25 * MILLISECOND_NS);
        fixture.runForMs(20_000);

        assertThat(fixture.getRecord(flow).getHealth().getCause()).isEqualTo(FlowHealth.Cause.LATENCY_EXCEEDED);
    }

    /** Release 0.3.0 stored no {@code first_leg_latency_us}. */
    @Test
    void firstLegOfAPathFromAnEarlierReleaseCountsTowardsTheBound() {
        checkState(getCauseAfterParentRestart(false) == FlowHealth.Cause.LATENCY_EXCEEDED);

        assertThat(getCauseAfterParentRestart(true)).isEqualTo(FlowHealth.Cause.LATENCY_EXCEEDED);
    }

    /** The first leg takes 30 ms of the bound of 50 ms, and the route 40 ms after the restart. */
    private static FlowHealth.Cause getCauseAfterParentRestart(boolean clearsFirstLegLatency) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST, Map.of(), Map.of(), ParentMode.MODEL, Map.of("a", 30_000), "200 a b", "15000 b e");
        FlowSpec flow = fixture.startFlow("a", "e");
        fixture.runForMs(1_000);
        Group parent = fixture.cluster.getGroup(Network.PARENT_GROUP);
        parent.injectFault(Group.Fault.KILL, 1_000 * MILLISECOND_NS, true);
        if (clearsFirstLegLatency) {
            parent.editTable(LogBatch.FLOW_TABLE, value -> {
                FlowRecord.Builder record = LogBatch.parseValue(FlowRecord.parser(), value).toBuilder();
                record.getPathsBuilderList().forEach(path -> path.clearFirstLegLatencyUs());
                return record.build().toByteString();
            });
        }
        fixture.runForMs(10_000);

        fixture.fabric.setExtraLatency(fixture.getWire("b-e"), 25 * MILLISECOND_NS);
        fixture.runForMs(60_000);
        return fixture.getRecord(flow).getHealth().getCause();
    }

    @Test
    void eachFlowOfASlowRouteShowsTheHealthOfItsOwnBound() {
        ChainFixture fixture = new ChainFixture("200 a b");
        FlowSpec tight = fixture.putFlow(fixture.createFlow("a", "b").setMaxLatencyUs(60_000), 500);
        FlowSpec loose = fixture.putFlow(fixture.createFlow("a", "b").setMaxLatencyUs(200_000), 500);
        fixture.fabric.setExtraLatency(fixture.getWire("a-b"), 80 * MILLISECOND_NS);
        fixture.runForMs(20_000);
        FlowSpec added = fixture.putFlow(fixture.createFlow("a", "b").setMaxLatencyUs(500_000), 1_000);
        assertThat(listSlowFlows(fixture, tight, loose, added)).containsExactly(tight);

        fixture.fabric.setExtraLatency(fixture.getWire("a-b"), 250 * MILLISECOND_NS);
        fixture.runForMs(25_000);
        assertThat(listSlowFlows(fixture, tight, loose, added)).containsExactly(tight, loose);

        fixture.fabric.setExtraLatency(fixture.getWire("a-b"), 80 * MILLISECOND_NS);
        fixture.runForMs(25_000);
        assertThat(listSlowFlows(fixture, tight, loose, added)).containsExactly(tight);
    }

    @Test
    void flowMovesToASlowRouteThatIsWithinItsOwnBound() {
        ChainFixture fixture = new ChainFixture("200 a b e", "400 a c e");
        FlowSpec tight = fixture.putFlow(fixture.createFlow("a", "e").addExcludeDomains("b"), 500);
        FlowSpec loose = fixture.putFlow(fixture.createFlow("a", "e").setMaxLatencyUs(150_000), 500);
        fixture.fabric.setExtraLatency(fixture.getWire("c-e"), 80 * MILLISECOND_NS);
        fixture.runForMs(20_000);
        assertThat(listSlowFlows(fixture, tight, loose)).containsExactly(tight);
        assertThat(fixture.isRoutedThrough(loose, "b")).isTrue();

        fixture.fabric.setExtraLatency(fixture.getWire("b-e"), 250 * MILLISECOND_NS);
        fixture.runForMs(25_000);

        assertThat(fixture.isRoutedThrough(loose, "c")).isTrue();
        assertThat(listSlowFlows(fixture, tight, loose)).containsExactly(tight);
    }

    /** Flow "far" exceeds its bound only by the sum of both delays, and "near" starts at the exit switch. */
    @Test
    void slowFirstLegCountsOnlyForItsOwnFlows() {
        ChainFixture fixture = new ChainFixture("200 a b");
        FlowSpec far = fixture.putFlow(fixture.createFlow("a", "b"), 500);
        FlowSpec near =
                fixture.putFlow(fixture.createFlow("a", "b").setSource(NetworkBuilder.getEndpointId("a", 1)), 500);
        assertThat(fixture.getRouteLabel(near)).isEqualTo(fixture.getRouteLabel(far));

        fixture.fabric.setExtraLatency(fixture.getWire("a"), 30 * MILLISECOND_NS);
        fixture.fabric.setExtraLatency(fixture.getWire("a-b"), 35 * MILLISECOND_NS);
        fixture.runForMs(80_000);

        assertThat(listSlowFlows(fixture, far, near)).containsExactly(far);
    }

    private static List<FlowSpec> listSlowFlows(ChainFixture fixture, FlowSpec... flows) {
        return Stream.of(flows)
                .filter(flow -> fixture.getRecord(flow).getHealth().getCause() == FlowHealth.Cause.LATENCY_EXCEEDED)
                .toList();
    }

    /** One audit discounts the spread of its samples, as that of queues and busy machines. */
    @Test
    void findsDelayThatVariesWidely() {
        ChainFixture fixture = new ChainFixture("200 a b");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "b"), 500);
        varyDelay(fixture);
        fixture.runForMs(45_000);

        assertThat(fixture.getRecord(flow).getHealth().getCause()).isEqualTo(FlowHealth.Cause.LATENCY_EXCEEDED);
    }

    /** The 24 routes exceed the 16 concurrent audits, and a varying delay makes no domain suspect. */
    @Test
    void repeatedAuditsStarveNoRoute() {
        List<String> domainIds = IntStream.range(0, 24)
                .mapToObj(index -> "d" + (char) ('a' + index))
                .toList();
        ChainFixture fixture = new ChainFixture(
                Stream.concat(Stream.of("200 a b"), domainIds.stream().map(id -> "200 b " + id))
                        .toArray(String[]::new));
        FlowSpec[] flows = domainIds.stream()
                .map(id -> fixture.putFlow(fixture.createFlow("a", id).setMaxLatencyUs(20_000), 100))
                .toArray(FlowSpec[]::new);
        varyDelay(fixture);
        fixture.runForMs(90_000);

        assertThat(listSlowFlows(fixture, flows)).hasSameSizeAs(flows);
    }

    /** The samples are lower bounds, which the control connection's delay reduces. */
    @ParameterizedTest
    @CsvSource({"a", "b"})
    void slowControlConnectionClearsNoLatency(String domainId) {
        ChainFixture fixture = new ChainFixture("200 a b");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "b"), 500);
        fixture.fabric.setExtraLatency(fixture.getWire("a-b"), 100 * MILLISECOND_NS);
        fixture.runForMs(20_000);
        assertThat(listSlowFlows(fixture, flow)).containsExactly(flow);

        fixture.fabric
                .getDomainSwitches(domainId)
                .forEach(node -> node.getHost().setMessageDelay(100 * MILLISECOND_NS));
        fixture.runForMs(30_000);

        assertThat(listSlowFlows(fixture, flow)).containsExactly(flow);

        fixture.fabric.setExtraLatency(fixture.getWire("a-b"), 0);
        fixture.runForMs(30_000);
        assertThat(listSlowFlows(fixture, flow)).isEmpty();
    }

    private static void varyDelay(ChainFixture fixture) {
        fixture.repeatTask(
                100,
                () -> fixture.fabric.setExtraLatency(
                        fixture.getWire("a-b"), fixture.scheduler.getRandom().nextLong(60, 140) * MILLISECOND_NS));
    }

    /** 900 routes share 90 legs, and the newest route has a leg of its own. */
    @Test
    void passReachesRareLegAmongManyRoutesInSeconds() {
        List<String> suffixes = IntStream.range(0, 30)
                .mapToObj(index -> "" + (char) ('a' + index / 20) + (char) ('a' + index % 20))
                .toList();
        List<String> chains = new ArrayList<>(List.of("200 h x", "200 x z"));
        suffixes.forEach(suffix -> chains.addAll(List.of("200 s" + suffix + " h", "200 x d" + suffix)));
        ChainFixture star = new ChainFixture(chains.toArray(String[]::new));
        for (String source : suffixes) {
            suffixes.forEach(destination -> star.putFlow(star.createFlow("s" + source, "d" + destination), 0));
        }
        star.runForMs(1_000);
        AtomicInteger markerCount = new AtomicInteger();
        star.liar.getScript("z").commandFilter = commands -> {
            markerCount.addAndGet(commands.getClockMarkersCount());
            return commands;
        };

        star.putFlow(star.createFlow("h", "z"), 7_000);

        assertThat(markerCount).hasPositiveValue();
    }
}
