package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.FlowHealth.Cause;
import io.bulkhead.protocol.FlowHealth.Level;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.RouteCounters;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.Wire;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a flow shows without being moved: a quarantine on its path, a small loss, or the lack of a measurement. */
class MeasuredStatusTest {
    private static final String CHAIN = "200 a b c d e";
    private static final Map<String, String> REGION_IDS =
            Map.of("a", "west", "b", "west", "c", "middle", "d", "middle", "e", "east");

    private static ChainFixture createFixture(boolean hasRegions) {
        return new ChainFixture(Conditions.FAST, hasRegions ? REGION_IDS : Map.of(), CHAIN);
    }

    @ParameterizedTest
    @CsvSource({
        "e, c, false",
        "e, a, false",
        "a, a, false",
        "e, d, true",
        "e, middle, true",
        "e, b, true",
        "b, b, true",
        "e, e, true"
    })
    void flowThroughAQuarantinedDomainIsDegradedUntilTheRelease(
            String destination, String quarantined, boolean hasRegions) {
        ChainFixture fixture = createFixture(hasRegions);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", destination), 2_000);
        FlowSpec bystander = fixture.putFlow(
                fixture.createFlow(quarantined.equals("e") ? "a" : "e", quarantined.equals("e") ? "b" : "e"), 2_000);
        long version = fixture.getRecord(flow).getPaths(0).getVersion();

        fixture.quarantineDomain(quarantined);
        fixture.runForMs(2_000);
        assertThat(fixture.getRecord(flow).getHealth().getCause()).isEqualTo(Cause.DOMAIN_QUARANTINED);
        assertThat(fixture.getRecord(flow).getHealth().hasChild()).isTrue();
        assertThat(fixture.getRecord(bystander).hasHealth()).isFalse();
        assertThat(collectLevelsAcrossRestart(fixture, flow)).containsExactly(Level.DEGRADED);

        fixture.cluster.getOperator().releaseDomain(quarantined);
        fixture.runForMs(4_000);
        assertThat(fixture.getRecord(flow).hasHealth()).isFalse();
        assertThat(fixture.getRecord(flow).getPaths(0).getVersion()).isEqualTo(version);
    }

    /** No check finds a loss of 1 in 1,000. The region routes the flow to b. */
    @ParameterizedTest
    @CsvSource({"e, false", "b, true"})
    void smallLossIsMeasured(String destination, boolean hasRegions) {
        ChainFixture fixture = createFixture(hasRegions);
        FlowSpec flow = fixture.startFlow("a", destination);
        FlowSpec other = fixture.startFlow("c", "d");
        Wire lossy = fixture.getWire("a-b");
        AtomicInteger frameCount = new AtomicInteger();
        fixture.dropPackets(true, wire -> wire.equals(lossy) && frameCount.incrementAndGet() % 1_000 == 0);

        fixture.runForMs(420_000);

        assertThat(fixture.getRecord(flow).getMeasurement().getLossPpm()).isBetween(500, 2_000);
        assertThat(fixture.getRecord(other).hasMeasurement()).isFalse();
    }

    /** Open vSwitch restarts a meter's counter when its rate changes. The next reading is above the last one. */
    @Test
    void counterThatRestartsBetweenDistantReadingsIsNoMeasuredLoss() {
        ChainFixture fixture = createFixture(false);
        FlowSpec flow = fixture.startFlow("a", "e");
        ScriptedLiar.Script destination = fixture.liar.getScript("e");
        fixture.runForMs(15_000);
        destination.reportFilter = report -> report.toBuilder().clearCounters().build();
        fixture.runForMs(40_000);

        destination.reportFilter = report -> {
            Report.Builder restarted = report.toBuilder();
            for (RouteCounters.Builder counters : restarted.getCountersBuilderList()) {
                for (int index = 0; index < counters.getPacketCountsCount(); index++) {
                    counters.setPacketCounts(index, counters.getPacketCounts(index) - 1_500);
                }
            }
            return restarted.build();
        };
        fixture.runForMs(30_000);

        assertThat(fixture.getRecord(flow).getMeasurement().getLossPpm()).isZero();
    }

    @Test
    void stallsAndLatePacketsAreNoMeasuredLoss() {
        ChainFixture fixture = createFixture(false);
        FlowSpec flow = fixture.startFlow("a", "e");
        fixture.runForMs(15_000);

        fixture.fabric.setExtraLatency(fixture.getWire("b-c"), 30 * MS);
        fixture.repeatTask(
                7_000, () -> fixture.fabric.stallSwitch(fixture.getWire("c").to(), 2_000 * MS));
        fixture.runForMs(60_000);

        assertThat(fixture.getRecord(flow).getMeasurement().getLossPpm()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flowIsUnknownWhileItsLastDomainReportsNoCounters(boolean hasRegions) {
        ChainFixture fixture = createFixture(hasRegions);
        FlowSpec idle = fixture.putFlow(fixture.createFlow("a", "e"), 30_000);
        assertThat(fixture.getRecord(idle).hasHealth()).isFalse();

        fixture.liar.getScript("e").reportFilter =
                report -> report.toBuilder().clearCounters().build();
        fixture.runForMs(15_000);
        assertThat(fixture.getRecord(idle).getHealth().getCause()).isEqualTo(Cause.PATH_UNVERIFIED);
        assertThat(collectLevelsAcrossRestart(fixture, idle)).containsExactly(Level.UNKNOWN);

        fixture.liar.getScript("e").reportFilter = report -> report;
        fixture.runForMs(5_000);
        assertThat(fixture.getRecord(idle).hasHealth()).isFalse();
    }

    private static Set<Level> collectLevelsAcrossRestart(ChainFixture fixture, FlowSpec flow) {
        Set<Level> levels = EnumSet.noneOf(Level.class);
        fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 1_000 * MS, true);
        for (int elapsedMs = 0; elapsedMs < 10_000; elapsedMs += 10) {
            fixture.runForMs(10);
            levels.add(fixture.getRecord(flow).getHealth().getLevel());
        }
        return levels;
    }
}
