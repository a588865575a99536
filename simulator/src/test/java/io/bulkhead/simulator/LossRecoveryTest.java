package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LossRecoveryTest {
    /** With regions, only the destination's sees the loss, and it cannot send a probe on the route. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void idleFlowIsOkAgainAfterItsLossHasEnded(boolean hasRegions) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST, hasRegions ? Map.of("a", "west", "c", "east", "e", "east") : Map.of(), "200 a c e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        fixture.dropPackets(true, wire -> wire.equals(fixture.getWire("c-e")) && fixture.scheduler.drawChance(0.2));
        for (int count = 0; count < 1_000; count++) {
            fixture.fabric.sendPacket(FlowKey.of(flow), (wires, outcome) -> {});
            fixture.runForMs(20);
        }
        assertThat(fixture.getRecord(flow).getHealth().getCause()).isEqualTo(FlowHealth.Cause.PACKET_LOSS);

        fixture.runForMs(300_000);

        assertThat(fixture.getRecord(flow).getHealth().getLevel()).isEqualTo(FlowHealth.Level.OK);
    }

    /** The parent finds the short outages, and the domain's checks of its link find the long ones. */
    @ParameterizedTest
    @CsvSource({"c, 1200", "c, 1500", "a, 45000", "c, 45000", "e, 45000"})
    void slowFlowIsOkWithinTwentySecondsOfTheEndOfAnOutage(String domain, long outageMs) {
        ChainFixture fixture = new ChainFixture("200 a c e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        fixture.repeatTask(500, () -> fixture.fabric.sendPacket(FlowKey.of(flow), (wires, outcome) -> {}));
        fixture.runForMs(5_000);
        fixture.dropPackets(false, wire -> wire.equals(fixture.getWire(domain)));
        fixture.runForMs(outageMs);

        fixture.dropPackets(false, wire -> false);

        fixture.measureMsUntil(() -> fixture.getRecord(flow).getHealth().getCause() == FlowHealth.Cause.PACKET_LOSS);
        assertThat(fixture.getRecord(flow).getHealth().getCause()).isEqualTo(FlowHealth.Cause.PACKET_LOSS);
        fixture.runForMs(18_000);
        assertThat(fixture.getRecord(flow).getHealth().getLevel()).isEqualTo(FlowHealth.Level.OK);
    }

    @Test
    void flowWhoseOutageTurnsIntoSteadyLossEndsDegraded() {
        ChainFixture fixture = new ChainFixture("200 a c e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        fixture.repeatTask(100, () -> fixture.fabric.sendPacket(FlowKey.of(flow), (wires, outcome) -> {}));
        fixture.runForMs(5_000);
        fixture.dropPackets(false, wire -> wire.equals(fixture.getWire("c-e")));
        fixture.runForMs(1_200);

        fixture.dropPackets(true, wire -> wire.equals(fixture.getWire("c-e")) && fixture.scheduler.drawChance(0.05));
        fixture.runForMs(60_000);

        for (int count = 0; count < 60; count++) {
            fixture.runForMs(1_000);
            assertThat(fixture.getRecord(flow).getHealth().getCause()).isEqualTo(FlowHealth.Cause.PACKET_LOSS);
        }
    }

    @Test
    void idleFlowIsOkAgainAfterAShortTotalLoss() {
        assertRecoveryFromShortTotalLoss(Map.of());
    }

    /** The source's region sees no probe arrive. */
    @Test
    void idleFlowIsOkAgainAfterAShortTotalLossInItsSourceRegion() {
        assertRecoveryFromShortTotalLoss(Map.of("a", "west", "c", "west", "d", "west", "e", "east"));
    }

    /** The region impairs every route through the domain that it excludes, and has no counter behind that domain. */
    @Test
    void idleFlowIsOkAgainAfterTheExclusionOfARegionsOnlyTransitDomain() {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST, Map.of("b", "west", "x", "west"), "200 a b e", "200 c b f", "200 d b g", "200 b x");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        fixture.startFlow("c", "f");
        fixture.startFlow("d", "g");
        fixture.runForMs(2_000);
        fixture.dropPackets(true, wire -> wire.equals(fixture.getWire("b")));
        fixture.measureMsUntil(() -> fixture.getRecord(flow).getHealth().getCause() == FlowHealth.Cause.PACKET_LOSS);
        assertThat(fixture.getRecord(flow).getHealth().getCause()).isEqualTo(FlowHealth.Cause.PACKET_LOSS);

        fixture.dropPackets(true, wire -> false);
        fixture.runForMs(300_000);

        assertThat(fixture.getRecord(flow).getHealth().getLevel()).isEqualTo(FlowHealth.Level.OK);
    }

    private static void assertRecoveryFromShortTotalLoss(Map<String, String> regionIds) {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, regionIds, "200 a c d e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        fixture.dropPackets(true, wire -> wire.equals(fixture.getWire("c-d")));
        for (int count = 0; fixture.getRecord(flow).getHealth().getCause() != FlowHealth.Cause.PACKET_LOSS; count++) {
            checkState(count < 100, "the loss of %s packets was not found", count);
            fixture.fabric.sendPacket(FlowKey.of(flow), (wires, outcome) -> {});
            fixture.runForMs(200);
        }

        fixture.runForMs(300_000);

        assertThat(fixture.getRecord(flow).getHealth().getLevel()).isEqualTo(FlowHealth.Level.OK);
    }
}
