package io.bulkhead.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.FlowChange;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowHistory;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.GetHistory;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.Submit;
import io.bulkhead.simulator.cluster.Group;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FlowHistoryTest {
    private final ChainFixture fixture = new ChainFixture("200 a b e");

    @Test
    void changeOfHealthAddsNoEntry() {
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        FlowHistory expected = readHistory(flow);

        fixture.cluster.getGroup("a").injectFault(Group.Fault.PAUSE, 5_000 * ChainFixture.MS, true);
        fixture.runForMs(4_000);
        assertThat(fixture.getRecord(flow).getHealth().getLevel()).isEqualTo(FlowHealth.Level.UNKNOWN);
        fixture.runForMs(10_000);

        assertThat(fixture.getRecord(flow).hasHealth()).isFalse();
        assertThat(readHistory(flow).getEntriesList()).isNotEmpty().isEqualTo(expected.getEntriesList());
    }

    @Test
    void adoptedPathGetsItsLatency() {
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        Group parent = fixture.cluster.getGroup("parent");
        parent.saveBackup();
        fixture.putFlow(flow.toBuilder().setPriority(7), 5_000);

        parent.restoreBackup(1_000 * ChainFixture.MS);
        fixture.runForMs(15_000);

        assertThat(readHistory(flow).getEntriesList())
                .flatMap(FlowHistory.Entry::getPathsList)
                .map(FlowHistory.Path::getLatencyUs)
                .hasSizeGreaterThan(1)
                .doesNotContain(0);
    }

    @Test
    void localPathKeepsItsDomainWhenTheSourceChanges() {
        FlowSpec flow = fixture.putFlow(fixture.createFlow("b", "b"), 1_000);
        fixture.putFlow(fixture.createFlow("e", "e").setId(flow.getId()), 1_000);

        assertThat(readHistory(flow).getEntriesList())
                .filteredOn(entry -> entry.getPathsCount() > 0)
                .map(FlowHistory.Entry::getSourceDomain)
                .containsExactly(1, 2);
    }

    @Test
    void revisionThatIsReplacedInItsStepHasAnEntry() {
        FlowSpec flow = fixture.createFlow("a", "e").build();
        Submit submit = Submit.newBuilder()
                .addChanges(FlowChange.newBuilder().setPut(flow))
                .addChanges(FlowChange.newBuilder().setPut(flow.toBuilder().setBandwidthKbps(200)))
                .addChanges(FlowChange.newBuilder().setPut(flow.toBuilder().setPort(999)))
                .addChanges(FlowChange.newBuilder().setDelete(flow.getId()))
                .addChanges(FlowChange.newBuilder().setPut(flow))
                .addChanges(FlowChange.newBuilder().setDelete(flow.getId()))
                .build();
        List<Outcome> outcomes = new ArrayList<>();
        fixture.cluster
                .getOperator()
                .sendRequest(
                        GatewayMessage.newBuilder().setSubmit(submit),
                        reply -> outcomes.addAll(reply.getSubmitReply().getOutcomesList()));
        fixture.runForMs(1_000);

        assertThat(readHistory(flow).getEntriesList().stream()
                        .map(FlowHistory.Entry::getRevision)
                        .distinct())
                .hasSize(submit.getChangesCount())
                .containsExactlyElementsOf(
                        outcomes.stream().map(Outcome::getRevision).toList());
    }

    private FlowHistory readHistory(FlowSpec flow) {
        List<FlowHistory> histories = new ArrayList<>();
        fixture.cluster
                .getOperator()
                .sendRequest(
                        GatewayMessage.newBuilder()
                                .setGetHistory(GetHistory.newBuilder().setFlowId(flow.getId())),
                        reply -> histories.add(reply.getFlowHistory()));
        fixture.runForMs(100);
        return histories.get(0);
    }
}
