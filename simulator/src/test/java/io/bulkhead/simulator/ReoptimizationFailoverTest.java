package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.OperationCommand;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.protocol.ReoptimizationProgress;
import io.bulkhead.protocol.Reoptimize;
import io.bulkhead.simulator.cluster.Group;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReoptimizationFailoverTest {
    private static final int FLOW_COUNT = 1_500;

    private final ChainFixture fixture = new ChainFixture("200 a b e", "900 a c e");

    @ParameterizedTest
    @CsvSource({"false, 0, b", "true, 0, a", "false, 1200, e", "true, 1200, b"})
    void newLeaderFinishesAnAcceptedReoptimization(boolean namesFlows, long failureDelayMs, String lateDomain) {
        fixture.cutLink("a-b");
        List<FlowSpec> flows = IntStream.range(0, FLOW_COUNT)
                .mapToObj(unused -> fixture.putFlow(fixture.createFlow("a", "e"), 0))
                .toList();
        fixture.runForMs(3_000);
        fixture.repairLink("a-b");
        fixture.runForMs(3_000);

        Reoptimize.Builder request = Reoptimize.newBuilder();
        if (namesFlows) {
            flows.forEach(flow -> request.addFlowIds(flow.getId()));
        }
        sendRequest(GatewayMessage.newBuilder()
                .setCommand(OperationCommand.newBuilder().setReoptimize(request)));
        fixture.runForMs(failureDelayMs);
        assertThat(getProgress().getRemainingCount()).isPositive();
        fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 1_000 * MS, true);
        fixture.cluster.getGroup(lateDomain).injectFault(Group.Fault.KILL, 8_000 * MS, true);
        fixture.runForMs(16_000);

        assertThat(flows.stream().filter(flow -> fixture.isRoutedThrough(flow, "b")))
                .hasSize(FLOW_COUNT);
        ReoptimizationProgress progress = getProgress();
        assertThat(progress.getRemainingCount()).isZero();
        assertThat(progress.getMovedCount() + progress.getUnchangedCount() + progress.getSkippedCount())
                .isEqualTo(FLOW_COUNT);
    }

    @Test
    void flowOfABrieflyAbsentDomainIsExaminedLater() {
        fixture.cutLink("a-b");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        fixture.repairLink("a-b");
        fixture.runForMs(3_000);

        fixture.cluster.getGroup("e").injectFault(Group.Fault.KILL, 8_000 * MS, true);
        sendRequest(GatewayMessage.newBuilder()
                .setCommand(OperationCommand.newBuilder().setReoptimize(Reoptimize.getDefaultInstance())));
        fixture.runForMs(16_000);

        assertThat(fixture.isRoutedThrough(flow, "b")).isTrue();
    }

    private ReoptimizationProgress getProgress() {
        return sendRequest(GatewayMessage.newBuilder()
                        .setQuery(OperationQuery.newBuilder().setGetReoptimization(true)))
                .getOperationReply()
                .getReoptimization();
    }

    private LeaderMessage sendRequest(GatewayMessage.Builder request) {
        List<LeaderMessage> replies = new ArrayList<>();
        fixture.cluster.getOperator().sendRequest(request, replies::add);
        fixture.measureMsUntil(() -> !replies.isEmpty());
        return replies.get(0);
    }
}
