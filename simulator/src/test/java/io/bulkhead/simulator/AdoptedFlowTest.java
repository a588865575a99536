package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.cluster.Group.Fault;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A flow is modified while its source domain loses its disks, and the groups above keep theirs. */
class AdoptedFlowTest {
    /** The domain can credit a flow's own paths only once it has the flow's key. The top group routes a group's member. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flowThatFillsItsLinkIsNotRefusedForItsOwnCapacity(boolean hasRegions) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST, hasRegions ? Map.of("a", "west", "b", "west") : Map.of(), "200/100 a", "200 a b c");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "a").setSource(ChainFixture.TWIN_ENDPOINT), 1_000);
        List<Refusal> refusals = new ArrayList<>();
        fixture.repeatTask(1, () -> refusals.add(fixture.getRecord(flow).getRefusal()));

        fixture.cluster.getGroup("a").loseDisks(false, 0);
        fixture.runForMs(50);
        fixture.putFlow(flow.toBuilder().setBandwidthKbps(90).setDiversityGroup("relays"), 10_000);

        assertThat(refusals).map(Refusal::getReason).doesNotContain(RefusalReason.NO_CAPACITY);
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
    }

    /** The parent has never heard of the entry's version, and its rate is that of the earlier revision. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void entryOfAnEarlierRevisionIsNoOrphan(boolean isDeleted) {
        ChainFixture fixture = new ChainFixture("200 a b c");
        fixture.liar.getScript("a").reportFilter =
                report -> report.toBuilder().clearIngresses().build();
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "a").setSource(ChainFixture.TWIN_ENDPOINT), 200);
        assertThat(fixture.isForwarding(flow)).isTrue();
        fixture.cluster.getGroup("a").loseDisks(false, 2_000 * MS);
        fixture.liar.getScript("a").reportFilter = report -> report;
        fixture.putFlow(flow.toBuilder().setBandwidthKbps(200), 100);
        if (isDeleted) {
            fixture.deleteFlow(flow, 100);
        }

        fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Fault.KILL, 0, false);
        fixture.runForMs(15_000);

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(isDeleted ? FlowState.DELETED : FlowState.INSTALLED);
        assertThat(fixture.isForwarding(flow)).isEqualTo(!isDeleted);
    }

    /** Both groups recover, and the top group removes no flow that it has not surveyed. The successor must not precede that removal. */
    @ParameterizedTest
    @ValueSource(ints = {500, 600, 700, 800})
    void successorOfADeletedFlowKeepsForwardingAfterItsRegionsRecovery(int delayMs) {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, Map.of("a", "west"), "200 a b", "200 b c");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "a").setSource(ChainFixture.TWIN_ENDPOINT), 500);
        fixture.cluster.getGroup("west").loseDisks(false, 0);
        fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Fault.KILL, 0, false);
        fixture.runForMs(delayMs);
        long formerKey = fixture.getRecord(flow).getKey();
        fixture.deleteFlow(flow, 10);
        fixture.putFlow(flow.toBuilder(), 0);
        assertThat(fixture.measureMsUntil(() -> fixture.getRecord(flow).getKey() != formerKey
                        && fixture.getRecord(flow).getState() == FlowState.INSTALLED))
                .isLessThan(5_000);
        AtomicInteger outageMs = new AtomicInteger();
        fixture.repeatTask(1, () -> outageMs.addAndGet(fixture.isForwarding(flow) ? 0 : 1));

        fixture.runForMs(3_000);

        assertThat(outageMs).hasValue(0);
    }
}
