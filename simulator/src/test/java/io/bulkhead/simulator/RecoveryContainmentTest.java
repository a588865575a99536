package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static io.bulkhead.simulator.PlanContainmentTest.MAX_REROUTE_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.StaleWelcome;
import io.bulkhead.protocol.SurveyedHop;
import io.bulkhead.simulator.ScriptedLiar.Script;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Domain x lies in a recovery of its region, which it can also cause. The bystanders need h, in the same region. */
class RecoveryContainmentTest {
    private static final ChildMessage EMPTY_REPORT =
            ChildMessage.newBuilder().setReport(Report.getDefaultInstance()).build();

    private static ChainFixture createFixture(String memberIds) {
        Map<String, String> regionIds = new HashMap<>();
        List.of(memberIds.split(" ")).forEach(id -> regionIds.put(id, "middle"));
        // The route from b to k leaves the region, and enters it again.
        return new ChainFixture(Conditions.FAST, regionIds, "200 a h e", "200 b x f k", "200 x h", "60000 h k");
    }

    /** {@code helloFilter} applies to the Hellos after the claim. */
    private static void claimLostState(ChainFixture fixture, UnaryOperator<ChildMessage> helloFilter) {
        Script liar = fixture.liar.getScript("x");
        liar.helloFilter = message -> EMPTY_REPORT;
        fixture.cluster.getGroup("middle").injectFault(Group.Fault.KILL, 500 * MS, true);
        fixture.runForMs(10_000);
        liar.helloFilter = helloFilter;
        liar.getConnection()
                .send(ChildMessage.newBuilder()
                        .setStaleWelcome(StaleWelcome.getDefaultInstance())
                        .build());
    }

    private static void forgeSurveys(ChainFixture fixture, Consumer<Hello.Builder> editor) {
        claimLostState(fixture, createSurveyFilter(editor));
    }

    private static UnaryOperator<ChildMessage> createSurveyFilter(Consumer<Hello.Builder> editor) {
        return message -> {
            ChildMessage.Builder forged = message.toBuilder();
            if (message.getHello().hasSurvey()) {
                editor.accept(forged.getHelloBuilder());
            }
            return forged.build();
        };
    }

    private static List<Integer> recordHelloSizes(ChainFixture fixture) {
        List<Integer> helloSizes = new ArrayList<>();
        fixture.liar.getScript("middle").helloFilter = message -> {
            helloSizes.add(message.getSerializedSize());
            return message;
        };
        return helloSizes;
    }

    private static long measureInstallationMs(ChainFixture fixture, String sourceDomain) {
        FlowSpec flow = fixture.putFlow(fixture.createFlow(sourceDomain, "e"), 0);
        return fixture.measureMsUntil(() -> fixture.isForwarding(flow));
    }

    @ParameterizedTest
    @ValueSource(strings = {"h x", "h k x"})
    void claimWithoutSurveyDelaysFlowByOneDeadline(String memberIds) {
        ChainFixture fixture = createFixture(memberIds);

        claimLostState(fixture, message -> EMPTY_REPORT);

        assertThat(measureInstallationMs(fixture, "a")).isLessThan(MAX_REROUTE_MS);
    }

    @Test
    void inventedHopDoesNotJoinTheRouteOfAnotherDomain() {
        ChainFixture fixture = createFixture("h k x");
        fixture.putFlow(fixture.createFlow("b", "f"), 0);
        FlowSpec bystander = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        int label = fixture.getRouteLabel(bystander);

        forgeSurveys(fixture, hello -> {
            SurveyedHop.Builder invented = hello.getSurvey().getHops(0).toBuilder();
            hello.addHops(invented.getHopBuilder().setRouteLabel(label));
            hello.getSurveyBuilder().addHops(invented);
        });
        fixture.runForMs(5_000);

        assertThat(fixture.getRouteLabel(bystander)).isEqualTo(label);
        assertThat(fixture.isForwarding(bystander)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"b, e", "x, e", "b, k"})
    void falseRateRaisesNoMeterOfAnotherDomain(String sourceDomain, String destinationDomain) {
        ChainFixture fixture = createFixture("h k x");
        FlowSpec own = fixture.putFlow(fixture.createFlow(sourceDomain, destinationDomain), 1_000);
        List<Hop> hops = new ArrayList<>();
        fixture.liar.getScript(destinationDomain.equals("k") ? "k" : "h").commandFilter = commands -> {
            hops.addAll(commands.getHopsList());
            return commands;
        };

        fixture.liar.getScript("x").helloFilter = createSurveyFilter(hello -> {
            hello.getSurveyBuilder()
                    .getHopsBuilderList()
                    .forEach(surveyed -> surveyed.getHopBuilder().setRateKbps(999_900));
            hello.getSurveyBuilder()
                    .getFlowsBuilderList()
                    .forEach(flow -> flow.getPathsBuilder(0).setBandwidthKbps(999_900));
        });
        fixture.cluster.getGroup("middle").loseDisks(false, 500 * MS);
        fixture.runForMs(8_000);

        assertThat(fixture.isRoutedThrough(own, destinationDomain)).isTrue();
        assertThat(hops).noneMatch(hop -> hop.getRateKbps() > own.getBandwidthKbps());
    }

    /** The parent disconnects a region whose Hello is too large, and the region would then send the same one again. */
    @ParameterizedTest
    @CsvSource({"1, 7000000", "250000, 0"})
    void inventedFlowsDoNotInflateTheHelloOfTheRegion(int flowCount, int idLength) {
        ChainFixture fixture = createFixture("h k x");
        FlowSpec spec = FlowSpec.newBuilder()
                .setId("x".repeat(idLength))
                .setSource(fixture.createFlow("x", "f").getSource())
                .build();
        List<Integer> helloSizes = recordHelloSizes(fixture);

        forgeSurveys(fixture, hello -> addInventedFlows(hello, spec, flowCount));
        fixture.runForMs(2_000);

        assertThat(helloSizes).hasSizeGreaterThan(1).allMatch(size -> size < 1 << 20);
    }

    private static void addInventedFlows(Hello.Builder hello, FlowSpec spec, int flowCount) {
        for (int address = 0; address < flowCount; address++) {
            hello.getSurveyBuilder()
                    .addFlowsBuilder()
                    .getRequestBuilder()
                    .setSpec(spec)
                    .setDestinationIp(address);
        }
    }

    /** Each Hello has fewer unread ports than the last, and so counts as a newly read switch. */
    @ParameterizedTest
    @ValueSource(ints = {0, 60_000})
    void repeatedSurveysDoNotKeepTheRegionFromItsParent(int inventedFlowCount) {
        ChainFixture fixture = createFixture("h k x");
        FlowSpec template = fixture.createFlow("x", "f").build();
        List<Integer> helloSizes = recordHelloSizes(fixture);
        AtomicInteger unreadCount = new AtomicInteger(1_000);
        forgeSurveys(fixture, hello -> {
            hello.addAllUnreadPorts(Collections.nCopies(unreadCount.decrementAndGet(), 999));
            addInventedFlows(hello, template, inventedFlowCount);
            var connection = fixture.liar.getScript("x").getConnection();
            fixture.scheduler.schedule(20 * MS, () -> connection.close("reconnecting"));
        });

        for (int count = 0; count < 20; count++) {
            fixture.runForMs(530);
            assertThat(measureInstallationMs(fixture, "a")).isLessThan(MAX_REROUTE_MS);
        }
        assertThat(helloSizes).hasSizeLessThan(10);
    }
}
