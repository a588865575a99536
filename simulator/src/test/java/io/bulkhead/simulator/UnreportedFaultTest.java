package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.FlowHealth.Cause;
import io.bulkhead.protocol.FlowHealth.Level;
import io.bulkhead.simulator.cluster.Group.Fault;
import io.bulkhead.simulator.network.Wire;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Host;
import io.bulkhead.softswitch.core.Port;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the parent shows while a fault's only witness has not reported it. */
class UnreportedFaultTest {
    private static final int FULL_HOST_FRAME_LENGTH = 1514;

    @Test
    void smallMtuInALateTransitDomainIsNotOkAfterAFailoverOfItsRegion() {
        assertNotOkBeforeTheTransitDomainReports(Map.of("a", "west", "b", "west", "e", "east"));
    }

    @Test
    void smallMtuInALateTransitDomainIsNotOkAfterAFailoverOfTheParent() {
        assertNotOkBeforeTheTransitDomainReports(Map.of());
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "a-b"})
    void dropDuringAFailoverShowsButNoEarlierOne(String link) {
        ChainFixture fixture = new ChainFixture("200 a b e");
        Port port = fixture.getWire(link).to().getPort(fixture.getWire(link).toPort());
        FlowSpec flow = fixture.startFlow("a", "e");
        port.addReceiveDrop(true);
        fixture.runForMs(75_000);
        fixture.cluster.getGroup("b").injectFault(Fault.KILL, 0, false);
        fixture.runForMs(13_000);
        assertThat(fixture.getRecord(flow).hasHealth()).isFalse();

        fixture.cluster.getGroup("b").injectFault(Fault.KILL, 0, false);
        port.addReceiveDrop(true);
        fixture.runForMs(13_000);

        assertThat(fixture.getRecord(flow).getHealth().getCause()).isEqualTo(Cause.FRAMES_DROPPED);
    }

    private static void assertNotOkBeforeTheTransitDomainReports(Map<String, String> regionIds) {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, regionIds, "200 a b e");
        Wire limited = fixture.getWire("b");
        fixture.fabric.setFrameFilter(
                (wire, frame) -> !wire.link().equals(limited.link()) || frame.getLength() <= FULL_HOST_FRAME_LENGTH);
        fixture.runForMs(15_000);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 3_000);
        checkState(fixture.getRecord(flow).getHealth().getCause() == Cause.MTU_TOO_SMALL);
        Set<Level> levels = EnumSet.noneOf(Level.class);
        fixture.repeatTask(
                5, () -> levels.add(fixture.getRecord(flow).getHealth().getLevel()));

        fixture.cluster
                .getGroups()
                .forEach(
                        group -> group.injectFault(Fault.KILL, (group.getId().equals("b") ? 5_000 : 1_000) * MS, true));
        fixture.runForMs(15_000);

        assertThat(levels).doesNotContain(Level.OK);
    }

    @Test
    void firstFlowToASilentSwitchIsNotRefusedWithNoPath() {
        ChainFixture fixture = new ChainFixture("200 a c d");
        Host silent = fixture.fabric.getDomainSwitches("d").get(1).getHost();
        silent.setIsolated(true);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "d"), 0);
        Set<RefusalReason> reasons = EnumSet.noneOf(RefusalReason.class);
        fixture.repeatTask(5, () -> {
            var record = fixture.getRecord(flow);
            if (record != null && record.getState() == FlowState.REFUSED) {
                reasons.add(record.getRefusal().getReason());
            }
        });
        fixture.runForMs(20_000);

        assertThat(reasons).doesNotContain(RefusalReason.NO_PATH);
    }
}
