package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.cluster.Group;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All replicas of x hang, and its session stays open. */
class SilenceWatchTest {
    private static void pauseGroup(ChainFixture fixture, String id, long durationMs) {
        fixture.cluster.getGroup(id).injectFault(Group.Fault.PAUSE, durationMs * MS, true);
    }

    @Test
    void flowGoesAroundAHungDomainBeforeItsDeadline() {
        ChainFixture fixture = new ChainFixture("100 a e", "200 a x e", "300 a y e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 500);

        pauseGroup(fixture, "x", 5_000);
        fixture.cutLink("a-e");
        fixture.runForMs(1);

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(flow))).isLessThan(700);
    }

    @Test
    void flowThatNeedsASilentDomainIsRefusedAtOnceAndInstalledAtItsReturn() {
        ChainFixture fixture = new ChainFixture("200 a x e");
        pauseGroup(fixture, "x", 3_000);
        fixture.runForMs(2_000);

        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 300);
        assertThat(fixture.getRecord(flow).getRefusal().getReason()).isEqualTo(RefusalReason.DOMAIN_UNAVAILABLE);

        fixture.runForMs(1_200);
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    void cutInsideAHungDomainIsFoundWithinTwoSeconds() {
        ChainFixture fixture = new ChainFixture("200 a x e", "300 a y e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 2_000);

        pauseGroup(fixture, "x", 8_000);
        fixture.cutLink("x");
        fixture.runForMs(1);

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(flow))).isLessThan(2_000);
    }

    @Test
    void healthyFlowStaysInAHungDomain() {
        ChainFixture fixture = new ChainFixture("200 a x e", "300 a y e");
        FlowSpec flow = fixture.startFlow("a", "e");

        pauseGroup(fixture, "x", 8_000);
        fixture.runForMs(7_000);

        assertThat(fixture.isRoutedThrough(flow, "x")).isTrue();
    }

    @Test
    void silenceOfManyDomainsRefusesNoFlowBeforeItsDeadline() {
        ChainFixture fixture = new ChainFixture("200 a x e", "200 e b c d", "200 e y z");
        List.of("x", "y", "z").forEach(id -> pauseGroup(fixture, id, 2_300));
        fixture.runForMs(2_000);

        assertInstalledWithoutRefusal(fixture);
    }

    @Test
    void domainThatHasReturnedFromASilenceHasLongerForItsNext() {
        ChainFixture fixture = new ChainFixture("200 a x e");
        pauseGroup(fixture, "x", 1_500);
        fixture.runForMs(3_000);
        pauseGroup(fixture, "x", 2_000);
        fixture.runForMs(1_700);

        assertInstalledWithoutRefusal(fixture);
    }

    private static void assertInstalledWithoutRefusal(ChainFixture fixture) {
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 200);
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.PENDING);

        fixture.runForMs(500);
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    void stallOfTheParentMakesNoDomainALastResort() {
        ChainFixture fixture = new ChainFixture("200 a x e", "300 a y e");
        fixture.cluster.getGroup("x").setMessageDelay(30 * MS);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 20);

        pauseGroup(fixture, Network.PARENT_GROUP, 3_000);
        fixture.runForMs(4_000);

        assertThat(fixture.isRoutedThrough(flow, "x")).isTrue();
    }
}
