package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The detours through b and c fit one flow each. Two urgent flows both try b first, so one needs a second round for c, which
 * the flow of priority 1 asks for at once.
 */
class GrantWaitTest {
    private final ChainFixture chain = new ChainFixture(
            Conditions.FAST,
            Map.of(),
            Map.of(),
            ParentMode.MODEL,
            Map.of(),
            GrantWaitTest::hideCuts,
            "0/100 b",
            "100 s a z",
            "200 a b z",
            "900/100 a c z",
            "3000 s y z");
    private final Group parent = chain.cluster.getGroup(Network.PARENT_GROUP);
    private final List<FlowSpec> urgentFlows = List.of(putUrgentFlow(), putUrgentFlow());
    private final FlowSpec lessUrgentFlow = chain.putFlow(
            chain.createFlow("s", "z")
                    .setSource(getEndpointId("s", 1))
                    .setDestination(getEndpointId("z", 0))
                    .setPriority(1)
                    .addAllExcludeDomains(List.of("b", "y")),
            2_000);

    @ParameterizedTest
    @ValueSource(ints = {1_200, 6_000})
    void earlierSearchForAStandbyDoesNotEndTheWait(int durationMs) {
        chain.liar.getScript("y").commandFilter =
                commands -> commands.toBuilder().clearReserves().build();
        chain.putFlow(
                lessUrgentFlow.toBuilder()
                        .clearExcludeDomains()
                        .addExcludeDomains("b")
                        .addDiversity(Diversity.LINK),
                durationMs);
        chain.cluster.getGroup("b").setMessageDelay(150 * MS);

        assertUrgentFlowsGetTheDetours();
    }

    @Test
    void pauseOfTheParentDoesNotEndTheWait() {
        chain.cluster.getGroup("b").setMessageDelay(100 * MS);
        chain.scheduler.schedule(100 * MS, () -> parent.streamLeaderHost().forEach(host -> host.stallFor(1_300 * MS)));

        assertUrgentFlowsGetTheDetours();
    }

    @Test
    void slowControlLinksDoNotEndTheWait() {
        parent.setMessageDelay(150 * MS);
        chain.runForMs(3_000);

        assertUrgentFlowsGetTheDetours();
    }

    /** They would send the second urgent flow to c at once. */
    private static void hideCuts(ChainFixture chain) {
        chain.liar.getScript("b").reportFilter =
                report -> report.toBuilder().clearCuts().build();
    }

    private FlowSpec putUrgentFlow() {
        return chain.putFlow(chain.createFlow("a", "z").setPriority(7).addExcludeDomains("y"), 500);
    }

    private void assertUrgentFlowsGetTheDetours() {
        assertThat(chain.isForwarding(lessUrgentFlow)).isTrue();
        chain.cutLink("a-z");
        chain.runForMs(5_000);

        assertThat(urgentFlows).allMatch(chain::isForwarding);
    }
}
