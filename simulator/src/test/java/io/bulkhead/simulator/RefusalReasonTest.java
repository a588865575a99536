package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Host;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefusalReasonTest {
    /** The new leader's tokens reach its neighbour, while its region gets no Hello. */
    @Test
    void failoverOfADomainInARegionGivesNoFlowTheReasonNoPath() {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST, Map.of("a", "west", "b", "west", "c", "east", "d", "east"), "200 a b c d");
        ScriptedLiar.Script script = fixture.liar.getScript("d");
        script.helloFilter = unused -> ChildMessage.getDefaultInstance();
        Group domain = fixture.cluster.getGroup("d");
        domain.injectFault(Group.Fault.KILL, SECOND_NS, false);
        List<FlowSpec> flows = new ArrayList<>();
        Set<RefusalReason> reasons = new HashSet<>();
        fixture.repeatTask(
                1,
                () -> flows.stream()
                        .map(fixture::getRecord)
                        .filter(record -> record.getState() == FlowState.REFUSED)
                        .forEach(record -> reasons.add(record.getRefusal().getReason())));

        for (int count = 0; count < 20; count++) {
            flows.add(fixture.putFlow(fixture.createFlow("a", "d"), 50));
        }
        script.helloFilter = UnaryOperator.identity();
        domain.closeConnections();
        fixture.runForMs(5_000);

        assertThat(reasons).doesNotContain(RefusalReason.NO_PATH);
        assertThat(flows).allMatch(fixture::isForwarding);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void silentSwitchIsNotDown(boolean hasRegions) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST, hasRegions ? Map.of("c", "east", "d", "east") : Map.of(), "200 a c d", "200 c e");
        Host silent = fixture.fabric.getDomainSwitches("d").get(1).getHost();
        silent.closeConnections();
        fixture.runForMs(5);
        silent.setIsolated(true);
        fixture.runForMs(1_000);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "d"), 0);
        FlowSpec tooFast = fixture.putFlow(fixture.createFlow("a", "e").setMaxLatencyUs(550), 2_000);

        assertThat(fixture.getRecord(flow).getRefusal().getReason()).isEqualTo(RefusalReason.DOMAIN_UNAVAILABLE);
        assertThat(fixture.getRecord(tooFast).getRefusal().getReason()).isEqualTo(RefusalReason.LATENCY_BOUND);
        silent.setIsolated(false);
        fixture.runForMs(6_000);
        assertThat(fixture.isForwarding(flow)).isTrue();
    }

    /** The boundary link of the silent switch is unconfirmed. A link that is down beside it stays no path. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void boundaryLinkOfASilentSwitchIsNotDown(boolean hasRegions) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST, hasRegions ? Map.of("c", "east", "d", "east") : Map.of(), "200 a c d", "200 c e");
        fixture.cutLink("c-e");
        Host silent = fixture.fabric.getDomainSwitches("c").get(1).getHost();
        silent.closeConnections();
        fixture.runForMs(5);
        silent.setIsolated(true);
        fixture.runForMs(1_000);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "d"), 0);
        FlowSpec cutOff = fixture.putFlow(fixture.createFlow("a", "e"), 2_000);

        assertThat(fixture.getRecord(flow).getRefusal().getReason()).isEqualTo(RefusalReason.DOMAIN_UNAVAILABLE);
        assertThat(fixture.getRecord(cutOff).getRefusal().getReason()).isEqualTo(RefusalReason.NO_PATH);
        silent.setIsolated(false);
        fixture.runForMs(6_000);
        assertThat(fixture.isForwarding(flow)).isTrue();
    }

    @Test
    void newLeaderOfARegionRefusesNoFlowThatNeedsALateDomain() {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, Map.of("c", "east", "d", "east"), "200 a c d");
        fixture.cluster.getGroup("d").injectFault(Group.Fault.PAUSE, 1_200 * ChainFixture.MS, true);
        fixture.cluster.getGroup("east").injectFault(Group.Fault.KILL, 500 * ChainFixture.MS, true);
        fixture.runForMs(600);
        FlowSpec bystander = fixture.putFlow(fixture.createFlow("a", "c"), 0);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "d"), 0);

        fixture.measureMsUntil(() -> fixture.isForwarding(bystander));
        assertThat(fixture.isForwarding(flow)).isFalse();
        fixture.measureMsUntil(
                () -> fixture.isForwarding(flow) || fixture.getRecord(flow).getState() == FlowState.REFUSED);

        assertThat(fixture.isForwarding(flow)).isTrue();
    }

    @Test
    void latencyBoundIsTheReasonAgainAfterAFailoverOfTheSourceRegion() {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST, Map.of("a", "west", "b", "west", "c", "east", "d", "east"), "200 a b c d");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "d").setMaxLatencyUs(10), 3_000);
        checkState(fixture.getRecord(flow).getRefusal().getReason() == RefusalReason.LATENCY_BOUND);

        fixture.cluster.getGroup("a").injectFault(Group.Fault.PAUSE, 3 * SECOND_NS, true);
        fixture.cluster.getGroup("west").injectFault(Group.Fault.KILL, SECOND_NS / 2, true);
        fixture.runForMs(20_000);

        assertThat(fixture.getRecord(flow).getRefusal().getReason()).isEqualTo(RefusalReason.LATENCY_BOUND);
    }
}
