package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.DomainSettings;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.FlowHealth.Cause;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.Packet;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowLegDrainTest {
    /** The excess latency is above {@code legDrainNs}. */
    @Test
    void deletionDropsNoPacketOnALinkThatIsKnownToBeSlow() {
        ChainFixture fixture = new ChainFixture(createConditions(100 * MS), "200 a b");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "b"), 1_000);
        fixture.fabric.setExtraLatency(fixture.getWire("a"), 500 * MS);
        fixture.runForMs(40_000);
        checkState(fixture.getRecord(flow).getHealth().getCause() == Cause.LATENCY_EXCEEDED);

        List<String> outcomes = new ArrayList<>();
        fixture.fabric.sendPacket(FlowKey.of(flow), (wires, outcome) -> outcomes.add(outcome));
        fixture.deleteFlow(flow, 2_000);

        assertThat(outcomes).containsExactly(Packet.DELIVERED);
    }

    /** Cleanups are prompt, so that only {@code legDrainNs} keeps an unused leg. */
    private static Conditions createConditions(long legDrainNs) {
        Conditions fast = Conditions.FAST;
        DomainSettings defaults = DomainSettings.DEFAULTS;
        return new Conditions(
                fast.maxMessageDelayNs(),
                fast.maxDelaySpikeNs(),
                fast.maxCommitNs(),
                fast.maxWorkerDelayNs(),
                fast.switchRoundTripNs(),
                fast.counterAgeMs(),
                fast.settings(),
                new DomainSettings(
                        legDrainNs,
                        defaults.batchIntervalNs(),
                        defaults.maxBatchDelayNs(),
                        defaults.stormEventIntervalNs(),
                        defaults.stormDurationNs(),
                        10 * MS,
                        10 * MS,
                        defaults.busyReportIntervalNs(),
                        defaults.connectTimeoutNs(),
                        defaults.maxLocalSearchesPerStep(),
                        defaults.maxReservesPerStep()));
    }
}
