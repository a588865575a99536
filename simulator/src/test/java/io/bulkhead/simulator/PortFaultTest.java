package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.DomainSettings;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Protection;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.Findings;
import io.bulkhead.protocol.FlowHealth.Cause;
import io.bulkhead.protocol.FlowHealth.Level;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.PortFault;
import io.bulkhead.protocol.PortFinding;
import io.bulkhead.protocol.Report;
import io.bulkhead.simulator.cluster.Group.Fault;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.Wire;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.softswitch.core.Port;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Links and ports that are up, and do not work. The shorter path crosses b, and the longer one c. */
class PortFaultTest {
    private static final String[] TWO_PATHS = {"200 a b e", "400 a c e"};
    private static final String ONE_PATH = "200 a b e";
    private static final int FULL_HOST_FRAME_LENGTH = 1514;

    private static ChainFixture createFixture(boolean hasRegions, String... chains) {
        Map<String, String> regionIds = chains.length == 1
                ? Map.of("a", "west", "b", "west", "e", "east")
                : Map.of("a", "west", "b", "west", "c", "west", "e", "east");
        return new ChainFixture(Conditions.FAST, hasRegions ? regionIds : Map.of(), chains);
    }

    private static void limitMtu(ChainFixture fixture, String link) {
        Wire limited = fixture.getWire(link);
        fixture.fabric.setFrameFilter(
                (wire, frame) -> !wire.link().equals(limited.link()) || frame.getLength() <= FULL_HOST_FRAME_LENGTH);
    }

    private static void flapLink(ChainFixture fixture, String link, int flapCount, long downUs) {
        String id = fixture.getWire(link).link().id();
        for (int count = 0; count < flapCount; count++) {
            fixture.fabric.setLinkCut(id, true, 0);
            fixture.scheduler.runFor(downUs * 1_000);
            fixture.fabric.setLinkCut(id, false, 0);
            fixture.runForMs(2_300);
        }
    }

    private static Port getReceivingPort(ChainFixture fixture, String link) {
        return fixture.getWire(link).to().getPort(fixture.getWire(link).toPort());
    }

    private static Port getAccessPort(ChainFixture fixture, String endpointId) {
        Endpoint endpoint = fixture.fabric.getNetwork().getEndpoint(endpointId);
        return fixture.fabric.getEndpointSwitch(endpointId).getPort(endpoint.port());
    }

    private static List<String> listAlarmKinds(ChainFixture fixture) {
        return Objects.requireNonNull(fixture.cluster.getOperator().findOverview()).getAlarmsList().stream()
                .map(Alarm::getKind)
                .toList();
    }

    private static String getAlarmKind(String link, String fault) {
        return (link.contains("-") ? "link_" : "interior_link_") + fault;
    }

    private static void assertHealth(ChainFixture fixture, FlowSpec flow, Level level, Cause cause) {
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(fixture.getRecord(flow).getHealth())
                .returns(level, health -> health.getLevel())
                .returns(cause, health -> health.getCause());
    }

    private static void failOverAllGroups(ChainFixture fixture) {
        fixture.cluster.getGroups().forEach(group -> group.injectFault(Fault.KILL, 1_000 * MS, false));
    }

    /** Puts a flow, and checks that it never takes b. */
    private static void assertNewFlowAvoidsB(ChainFixture fixture) {
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 0);
        fixture.measureMsUntil(() -> fixture.isForwarding(flow));
        assertThat(fixture.isRoutedThrough(flow, "c")).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"b, false", "a-b, false", "b-e, false", "b, true", "a-b, true", "b-e, true"})
    void flowsLeaveAndAvoidALinkWithASmallMtu(String link, boolean hasRegions) {
        ChainFixture fixture = createFixture(hasRegions, TWO_PATHS);
        FlowSpec flow = fixture.startFlow("a", "e");
        checkState(fixture.isRoutedThrough(flow, "b"));

        limitMtu(fixture, link);
        fixture.runForMs(9_000);

        assertThat(fixture.isRoutedThrough(flow, "c")).isTrue();
        assertHealth(fixture, flow, Level.OK, Cause.NONE);
        assertNewFlowAvoidsB(fixture);
        fixture.runForMs(30_000);
        assertThat(listAlarmKinds(fixture)).containsExactly(getAlarmKind(link, "mtu_too_small"));
    }

    @ParameterizedTest
    @CsvSource({"a, false", "b, false", "e, false", "a-b, false", "e, true", "a-b, true", "b-e, true"})
    void flowThatNeedsALinkWithASmallMtuIsDegradedUntilItsRepair(String link, boolean hasRegions) {
        ChainFixture fixture = createFixture(hasRegions, ONE_PATH);
        limitMtu(fixture, link);
        fixture.runForMs(15_000);

        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 3_000);
        failOverAllGroups(fixture);
        for (int count = 0; count < 100; count++) {
            assertThat(fixture.getRecord(flow).getHealth().getLevel()).isNotEqualTo(Level.OK);
            fixture.runForMs(100);
        }
        assertHealth(fixture, flow, Level.DEGRADED, Cause.MTU_TOO_SMALL);

        fixture.fabric.setFrameFilter((wire, frame) -> true);
        fixture.runForMs(4_000);
        assertHealth(fixture, flow, Level.OK, Cause.NONE);
        assertThat(listAlarmKinds(fixture)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"c", "a-c"})
    void smallMtuOnTheStandbyShows(String link) {
        ChainFixture fixture = new ChainFixture("200 a b e", "400 a c e", "100 e e");
        FlowSpec flow = fixture.putFlow(
                fixture.createFlow("a", "e")
                        .setSource(NetworkBuilder.getEndpointId("a", 1))
                        .addDiversity(Diversity.LINK),
                2_000);
        checkState(fixture.getRecord(flow).getPathsCount() == 2);

        limitMtu(fixture, link);
        fixture.runForMs(9_000);

        assertHealth(fixture, flow, Level.DEGRADED, Cause.STANDBY_FAILED);
    }

    @ParameterizedTest
    @CsvSource({"1492, 1514, false", "1493, 1514, true", "9000, 9018, true", "9000, 9022, false"})
    void hostMtuSetsTheSizeThatLinksMustPass(int hostMtu, int maxFrameLength, boolean expectsAlarm) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> switches = builder.addDomain("a", 2);
        builder.addLink(switches.get(0), switches.get(1), 100, TestNetworks.WIDE_KBPS, List.of());
        ContainmentFixture fixture = new ContainmentFixture(builder.build().withHostMtu(hostMtu));

        fixture.simulation.fabric().setFrameFilter((wire, frame) -> frame.getLength() <= maxFrameLength);
        fixture.runForMs(16_000);

        assertThat(Objects.requireNonNull(fixture.simulation.getOperator().findOverview())
                        .getAlarmsList())
                .extracting(Alarm::getKind)
                .isEqualTo(expectsAlarm ? List.of("interior_link_mtu_too_small") : List.of());
    }

    /** The hosts send only frames that the link drops, on routes that have only b in common. */
    @ParameterizedTest
    @ValueSource(strings = {"b", "b-e"})
    void lossAtASmallMtuMakesNoDomainSuspect(String link) {
        ChainFixture fixture = new ChainFixture("200 a b e", "200 s b t", "200 e u");
        Wire limited = fixture.getWire(link);
        fixture.fabric.setFrameFilter((wire, frame) ->
                !wire.equals(limited) || (ChainFixture.isProbe(frame) && frame.getLength() <= FULL_HOST_FRAME_LENGTH));
        fixture.runForMs(15_000);

        List<FlowSpec> flows = new ArrayList<>();
        for (String source : List.of("a", "s")) {
            List.of("e", "t", "u").forEach(destination -> flows.add(fixture.startFlow(source, destination)));
        }
        for (int count = 0; count < 60; count++) {
            fixture.runForMs(500);
            assertThat(listAlarmKinds(fixture)).containsExactly(getAlarmKind(link, "mtu_too_small"));
        }
        assertThat(fixture.getRecord(flows.get(0)).getHealth().getLevel()).isNotEqualTo(Level.OK);
    }

    /** The counters prove the loss before the tokens show its cause, and again after the repair. */
    @ParameterizedTest
    @ValueSource(strings = {"b", "a-b", "b-e"})
    void mtuThatChangesUnderTrafficLeavesNoDomainSuspect(String link) {
        ChainFixture fixture = new ChainFixture(ONE_PATH);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        for (int timeMs = 0; timeMs < 25_000; timeMs += 20) {
            fixture.scheduler.schedule(
                    timeMs * MS, () -> fixture.fabric.sendPacket(FlowKey.of(flow), (wires, outcome) -> {}));
        }
        fixture.runForMs(2_000);

        Wire limited = fixture.getWire(link);
        fixture.fabric.setFrameFilter((wire, frame) ->
                !wire.equals(limited) || (ChainFixture.isProbe(frame) && frame.getLength() <= FULL_HOST_FRAME_LENGTH));
        fixture.runForMs(12_000);
        for (int count = 0; count < 40; count++) {
            if (count == 11) {
                fixture.fabric.setFrameFilter((wire, frame) -> true);
            }
            assertThat(listAlarmKinds(fixture)).as("after %s s", count).doesNotContain("domain_suspect");
            fixture.runForMs(1_000);
        }
    }

    @ParameterizedTest
    @CsvSource({"b, false", "a-b, false", "b-e, true"})
    void slowPortDegradesFlowsOnlyOnceTheirReservationsExceedIt(String link, boolean hasRegions) {
        ChainFixture fixture = createFixture(hasRegions, ONE_PATH);
        FlowSpec narrow = fixture.putFlow(fixture.createFlow("a", "e").setBandwidthKbps(6_000), 1_000);

        getReceivingPort(fixture, link).setSpeedKbps(10_000);
        fixture.runForMs(33_000);
        assertThat(listAlarmKinds(fixture)).containsExactly(getAlarmKind(link, "speed_too_low"));
        assertHealth(fixture, narrow, Level.OK, Cause.NONE);

        FlowSpec wide = fixture.putFlow(fixture.createFlow("a", "e").setBandwidthKbps(6_000), 4_000);
        assertHealth(fixture, narrow, Level.DEGRADED, Cause.PORT_TOO_SLOW);
        assertHealth(fixture, wide, Level.DEGRADED, Cause.PORT_TOO_SLOW);

        fixture.deleteFlow(wide, 8_000);
        assertHealth(fixture, narrow, Level.OK, Cause.NONE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "a-b"})
    void newFlowAvoidsASlowPort(String link) {
        ChainFixture fixture = new ChainFixture(TWO_PATHS);
        getReceivingPort(fixture, link).setSpeedKbps(10_000);
        fixture.runForMs(33_000);

        assertNewFlowAvoidsB(fixture);
    }

    @ParameterizedTest
    @CsvSource({"true, e, false", "false, e, false", "false, a, false", "false, e, true"})
    void flowThatIsWiderThanItsAccessPortIsDegraded(boolean isSource, String destination, boolean hasRegions) {
        ChainFixture fixture = createFixture(hasRegions, ONE_PATH);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", destination).setBandwidthKbps(20_000), 1_000);

        getAccessPort(fixture, isSource ? flow.getSource() : flow.getDestination())
                .setSpeedKbps(10_000);
        fixture.runForMs(33_000);

        assertHealth(fixture, flow, Level.DEGRADED, Cause.PORT_TOO_SLOW);
        assertThat(listAlarmKinds(fixture)).containsExactly("access_port_speed_too_low");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bothCopiesCountAtTheDestinationPort(boolean hasRegions) {
        ChainFixture fixture = createFixture(hasRegions, TWO_PATHS);
        FlowSpec flow = fixture.putFlow(
                fixture.createFlow("a", "e")
                        .setSource(NetworkBuilder.getEndpointId("a", 1))
                        .setDestination(NetworkBuilder.getEndpointId("e", 0))
                        .setBandwidthKbps(6_000)
                        .addDiversity(Diversity.LINK),
                1_000);
        getAccessPort(fixture, flow.getSource()).setSpeedKbps(10_000);
        getAccessPort(fixture, flow.getDestination()).setSpeedKbps(10_000);
        fixture.runForMs(33_000);
        assertHealth(fixture, flow, Level.OK, Cause.NONE);

        fixture.putFlow(flow.toBuilder().setProtection(Protection.ONE_PLUS_ONE), 8_000);
        assertHealth(fixture, flow, Level.DEGRADED, Cause.PORT_TOO_SLOW);

        fixture.putFlow(flow.toBuilder(), 8_000);
        assertHealth(fixture, flow, Level.OK, Cause.NONE);
    }

    @ParameterizedTest
    @CsvSource({"b, false", "a-b, false", "b-e, true", "access, false", "access, true"})
    void countedDropDegradesItsFlowsForAMinuteAndMovesNone(String link, boolean hasRegions) {
        ChainFixture fixture = createFixture(hasRegions, TWO_PATHS);
        FlowSpec flow = fixture.startFlow("a", "e");
        FlowSpec reverse = fixture.startFlow("e", "a");
        List<PathRecord> paths = fixture.getRecord(flow).getPathsList();
        boolean isAccess = link.equals("access");

        (isAccess ? getAccessPort(fixture, flow.getSource()) : getReceivingPort(fixture, link)).addReceiveDrop(true);
        fixture.runForMs(13_000);

        assertHealth(fixture, flow, Level.DEGRADED, Cause.FRAMES_DROPPED);
        assertHealth(fixture, reverse, Level.OK, Cause.NONE);
        assertThat(listAlarmKinds(fixture))
                .containsExactly(isAccess ? "access_port_dropping_frames" : getAlarmKind(link, "dropping_frames"));
        if (!isAccess) {
            assertNewFlowAvoidsB(fixture);
        }
        fixture.runForMs(62_000);
        assertHealth(fixture, flow, Level.OK, Cause.NONE);
        assertThat(fixture.getRecord(flow).getPathsList()).isEqualTo(paths);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2_000})
    void framesThatAnAccessPortDropsWithoutCountingThemShow(int counterAgeMs) {
        ChainFixture fixture = new ChainFixture(withCounterAge(counterAgeMs), ONE_PATH);
        FlowSpec flow = fixture.startFlow("a", "e");
        FlowSpec bystander = fixture.putFlow(fixture.createFlow("a", "e").setSource(ChainFixture.TWIN_ENDPOINT), 300);
        fixture.startTraffic(bystander);

        fixture.repeatTask(20, () -> getAccessPort(fixture, flow.getSource()).addReceiveDrop(false));
        fixture.runForMs(70_000);

        assertHealth(fixture, flow, Level.DEGRADED, Cause.FRAMES_DROPPED);
        assertHealth(fixture, bystander, Level.OK, Cause.NONE);
        assertThat(listAlarmKinds(fixture)).containsExactly("access_port_dropping_frames");
    }

    /** An IPv6 frame, a tagged one, and an IPv4 frame of no flow. */
    @ParameterizedTest
    @CsvSource({"86dd, 0", "8100, 2000", "0800, 2000"})
    void framesThatNoFlowAdmitsAreNoFaultOfThePort(String etherType, int counterAgeMs) {
        ChainFixture fixture = new ChainFixture(withCounterAge(counterAgeMs), ONE_PATH);
        FlowSpec flow = fixture.startFlow("a", "e");
        Endpoint source = fixture.fabric.getNetwork().getEndpoint(flow.getSource());
        byte[] frame = HexFormat.of().parseHex("00".repeat(12) + etherType + "00".repeat(50));

        fixture.repeatTask(10, () -> fixture.fabric.injectFrame(source, frame.clone()));
        for (int count = 0; count < 15; count++) {
            fixture.runForMs(10_000);
            assertThat(listAlarmKinds(fixture)).isEmpty();
        }
    }

    private static Conditions withCounterAge(int counterAgeMs) {
        Conditions fast = Conditions.FAST;
        return new Conditions(
                MS,
                40 * MS,
                fast.maxCommitNs(),
                fast.maxWorkerDelayNs(),
                0,
                counterAgeMs,
                fast.settings(),
                DomainSettings.DEFAULTS);
    }

    @Test
    void dropsDuringAnOutageAreNoFault() {
        ChainFixture fixture = new ChainFixture(ONE_PATH);
        fixture.cutLink("b");
        fixture.runForMs(500);
        getReceivingPort(fixture, "b").addReceiveDrop(true);
        fixture.repairLink("b");

        fixture.runForMs(25_000);

        assertThat(listAlarmKinds(fixture)).isEmpty();
    }

    /** An outage of 1 µs ends before any echo can confirm it. */
    @ParameterizedTest
    @CsvSource({
        "b, 100000, false",
        "b, 1, false",
        "a-b, 100000, false",
        "a-b, 1, false",
        "b, 100000, true",
        "a-b, 100000, true",
        "b-e, 100000, true"
    })
    void newFlowsAvoidAFlappingLinkUntilItIsStable(String link, long downUs, boolean hasRegions) {
        ChainFixture fixture = createFixture(hasRegions, TWO_PATHS);
        flapLink(fixture, link, 2, downUs);
        assertThat(listAlarmKinds(fixture)).isEmpty();

        flapLink(fixture, link, 1, downUs);
        assertNewFlowAvoidsB(fixture);
        failOverAllGroups(fixture);
        fixture.runForMs(10_000);
        assertThat(listAlarmKinds(fixture)).containsExactly(getAlarmKind(link, "flapping"));
        assertNewFlowAvoidsB(fixture);

        fixture.runForMs(125_000);
        assertThat(listAlarmKinds(fixture)).isEmpty();
        assertThat(fixture.isRoutedThrough(fixture.startFlow("a", "e"), "b")).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"b, false", "a-b, false", "b, true", "a-b, true", "b-e, true"})
    void flappingLinkIsALastResortAndNoRefusal(String link, boolean hasRegions) {
        ChainFixture fixture = createFixture(hasRegions, TWO_PATHS);
        flapLink(fixture, link, 3, 100_000);

        FlowSpec urgent = fixture.putFlow(fixture.createFlow("a", "e").setMaxLatencyUs(800), 1_000);
        FlowSpec moved = fixture.startFlow("a", "e");
        assertHealth(fixture, urgent, Level.OK, Cause.NONE);
        checkState(fixture.isRoutedThrough(moved, "c"));

        limitMtu(fixture, "c");
        fixture.runForMs(9_000);
        assertThat(fixture.isRoutedThrough(moved, "b")).isTrue();
    }

    @Test
    void localFlowAvoidsAFlappingLink() {
        ChainFixture fixture = new ChainFixture(ONE_PATH, "900 a a");
        flapLink(fixture, "a", 3, 100_000);

        FlowSpec flow = fixture.startFlow("a", "a");

        assertThat(Objects.requireNonNull(fixture.fabric.walkTables(FlowKey.of(flow), false))
                        .wires())
                .isNotEmpty()
                .doesNotContain(fixture.getWire("a"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"c", "a-c"})
    void rerouteAvoidsAFlappingLinkThatItsPlanHad(String link) {
        ChainFixture fixture = new ChainFixture("200 a b e", "400 a c e", "900 a d e");
        List<FlowSpec> flows = new ArrayList<>();
        for (int count = 0; count < 100; count++) {
            flows.add(fixture.putFlow(fixture.createFlow("a", "e"), 0));
        }
        fixture.runForMs(20_000);
        flapLink(fixture, link, 3, 1);
        fixture.runForMs(5_000);

        fixture.cutLink("a-b");
        fixture.runForMs(2_000);

        assertThat(flows).allMatch(flow -> fixture.isRoutedThrough(flow, "d"));
    }

    @Test
    void findingAboutAnotherDomainsPortOrEndpointIsIgnored() {
        ChainFixture fixture = new ChainFixture(TWO_PATHS);
        FlowSpec flow = fixture.startFlow("a", "e");
        Network network = fixture.fabric.getNetwork();
        Findings.Builder findings = Findings.newBuilder();
        for (int number = 0;
                number < network.links().size() + network.endpoints().size();
                number++) {
            PortFinding finding = PortFinding.newBuilder()
                    .setNumber(number)
                    .addFaults(PortFault.MTU_TOO_SMALL)
                    .setInboundCause(Cause.MTU_TOO_SMALL)
                    .setOutboundCause(Cause.MTU_TOO_SMALL)
                    .build();
            findings.addPorts(finding).addEndpoints(finding);
        }

        fixture.liar.getScript("c").sendReport(Report.newBuilder().setFindings(findings.setHasFaultyLinks(true)));
        fixture.runForMs(3_000);

        assertHealth(fixture, flow, Level.OK, Cause.NONE);
        assertThat(fixture.isRoutedThrough(flow, "b")).isTrue();
        assertThat(fixture.isRoutedThrough(fixture.startFlow("a", "e"), "b")).isTrue();
        assertThat(listAlarmKinds(fixture)).containsExactly("link_mtu_too_small", "link_mtu_too_small");
    }

    @Test
    void oneWayLossMakesOnlyTheFlowsInThatDirectionUnknown() {
        ChainFixture fixture = new ChainFixture(ONE_PATH);
        FlowSpec flow = fixture.startFlow("a", "e");
        FlowSpec reverse = fixture.startFlow("e", "a");

        fixture.dropPackets(false, fixture.getWire("a")::equals);
        fixture.runForMs(5_000);

        assertHealth(fixture, flow, Level.UNKNOWN, Cause.PATH_UNVERIFIED);
        assertHealth(fixture, reverse, Level.OK, Cause.NONE);
        fixture.dropPackets(false, wire -> false);
        fixture.runForMs(2_000);
        assertHealth(fixture, flow, Level.OK, Cause.NONE);
    }

    @Test
    void flowOnASilentlyCutBoundaryLinkIsNotOk() {
        ChainFixture fixture = new ChainFixture(ONE_PATH);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 3_000);

        fixture.dropPackets(false, fixture.getWire("a-b")::equals);
        fixture.runForMs(5_000);

        assertThat(fixture.getRecord(flow).getState() == FlowState.INSTALLED
                        && fixture.getRecord(flow).getHealth().getLevel() == Level.OK)
                .isFalse();
    }

    /** The leader runs for 20 ms at a time. */
    @ParameterizedTest
    @ValueSource(longs = {400, 900, 2_500})
    void starvedControllerFindsNoFault(long pauseMs) {
        ChainFixture fixture = new ChainFixture(TWO_PATHS);
        FlowSpec flow = fixture.startFlow("a", "e");
        List<PathRecord> paths = fixture.getRecord(flow).getPathsList();

        for (long timeMs = 0; timeMs < 60_000; timeMs += pauseMs + 20) {
            fixture.cluster.getGroup("b").injectFault(Fault.PAUSE, pauseMs * MS, true);
            fixture.runForMs(pauseMs + 20);
            assertThat(fixture.getRecord(flow).getHealth().getLevel()).isIn(Level.OK, Level.UNKNOWN);
            assertThat(listAlarmKinds(fixture))
                    .noneMatch(kind -> kind.contains("link_") && !kind.contains("unconfirmed"));
        }
        assertThat(fixture.getRecord(flow).getPathsList()).isEqualTo(paths);
    }
}
