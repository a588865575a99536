package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.SurveyedFlow;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** After a restore, what is unresolved in domain x freezes no route that starts in another domain of its region. */
class RegionFreezeTest {
    private final ChainFixture chain = new ChainFixture(
            Conditions.FAST,
            Map.of("a", "west", "b", "west", "x", "west", "c", "east"),
            "200 a b",
            "200 x b",
            "200/2000 b c");

    private FlowSpec large;

    @BeforeEach
    void putLargeFlow() {
        large = chain.putFlow(chain.createFlow("a", "c").setBandwidthKbps(1_800), 1_000);
        chain.cluster.getGroups().forEach(Group::saveBackup);
    }

    @Test
    void unreadSwitchKeepsItsFlowAndNoOtherCapacity() {
        FlowSpec lost = chain.putFlow(chain.createFlow("x", "c"), 1_000);
        chain.repeatTask(50, () -> assertThat(chain.isForwarding(lost)).isTrue());
        chain.fabric.getDomainSwitches("x").forEach(node -> node.getHost().setIsolated(true));

        restoreGroups("x", "west", Network.PARENT_GROUP);

        assertCapacityIsReused();
    }

    @Test
    void orphanThatNamesTheRouteOfAnotherDomainKeepsNoCapacity() {
        int label = chain.getRouteLabel(large);
        chain.putFlow(chain.createFlow("x", "c"), 1_000);
        chain.liar.getScript("x").helloFilter = message -> inventOrphan(message, label);

        restoreGroups("west", Network.PARENT_GROUP);

        assertCapacityIsReused();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void inventedOrphanFreezesNoRouteOfAnotherDomain() {
        chain.putFlow(chain.createFlow("x", "c"), 1_000);
        int label = chain.getRouteLabel(large);
        chain.liar.getScript("x").helloFilter = message -> inventOrphan(message, label);

        assertThat(joinsRouteAfterRestore()).isTrue();
    }

    @Test
    void trueOrphanFreezesNoRouteOfAnotherDomain() {
        chain.putFlow(chain.createFlow("x", "c"), 1_000);

        assertThat(joinsRouteAfterRestore()).isTrue();
    }

    private boolean joinsRouteAfterRestore() {
        restoreGroups("west", Network.PARENT_GROUP);
        FlowSpec next = chain.putFlow(chain.createFlow("a", "c"), 3_000);
        checkState(chain.isForwarding(large) && chain.isForwarding(next));
        return chain.getRouteLabel(next) == chain.getRouteLabel(large);
    }

    private static ChildMessage inventOrphan(ChildMessage message, int label) {
        ChildMessage.Builder forged = message.toBuilder();
        if (message.getHello().hasSurvey()) {
            SurveyedFlow.Builder invented = message.getHello().getSurvey().getFlows(0).toBuilder();
            invented.getRequestBuilder()
                    .setFlowKey(999)
                    .getSpecBuilder()
                    .setId("invented")
                    .setPort(999);
            invented.getPathsBuilder(0).setRouteLabel(label).setBandwidthKbps(1_800);
            forged.getHelloBuilder().getSurveyBuilder().addFlows(invented);
        }
        return forged.build();
    }

    private void restoreGroups(String... groupIds) {
        List.of(groupIds).forEach(id -> chain.cluster.getGroup(id).restoreBackup(SECOND_NS));
        chain.runForMs(12_000);
    }

    private void assertCapacityIsReused() {
        chain.deleteFlow(large, 1_000);

        FlowSpec next = chain.putFlow(chain.createFlow("a", "c").setBandwidthKbps(1_800), 6_000);

        assertThat(chain.isForwarding(next)).isTrue();
    }
}
