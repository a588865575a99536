package io.bulkhead.simulator;

import static io.bulkhead.simulator.ContainmentFixture.createDiamond;
import static io.bulkhead.simulator.ContainmentFixture.createFlow;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowLimits;
import io.bulkhead.protocol.FlowChange;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.Submit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Domain a reports a heap that holds only a few flows. */
class HeapLimitTest {
    private static final long HEAP_BYTES = 24 << 10;

    @Test
    void flowBeyondTheHeapOfItsDomainIsRejected() {
        assertThat(checkFlowBeyondLimit(Map.of())).isEqualTo(Outcome.Code.FLOW_LIMIT);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void flowBeyondTheHeapOfADomainInARegionIsRejected() {
        assertThat(checkFlowBeyondLimit(Map.of("a", "west", "b", "west", "c", "east", "e", "east")))
                .isEqualTo(Outcome.Code.FLOW_LIMIT);
    }

    @Test
    void exclusionsOfEarlierChangesInABatchCountAgainstTheLimit() {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(500, 1));
        Submit.Builder submit = Submit.newBuilder().setDryRun(true).setMaxFlowCount(FlowLimits.EXCLUSIONS_PER_FLOW + 1);
        for (int port = 1; port <= submit.getMaxFlowCount(); port++) {
            submit.addChanges(FlowChange.newBuilder()
                    .setPut(createFlow(port, "a", "e").toBuilder().addExcludeDomains("b")));
        }

        assertThat(submitChanges(fixture, submit)).isEqualTo(Outcome.Code.FLOW_LIMIT);
    }

    /** Returns the outcome of the last flow in a dry run that exceeds the domain's limit by one. */
    private static Outcome.Code checkFlowBeyondLimit(Map<String, String> regionIds) {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(500, 1), regionIds);
        fixture.liar.getScript("a").helloFilter = message -> message.toBuilder()
                .setHello(message.getHello().toBuilder().setMaxHeapBytes(HEAP_BYTES))
                .build();
        fixture.simulation.cluster().getGroup("a").closeConnections();
        fixture.runForMs(3_000);
        Submit.Builder submit = Submit.newBuilder().setDryRun(true);
        for (int port = 1; port <= FlowLimits.DOMAIN.computeMaxFlowCount(HEAP_BYTES) + 1; port++) {
            submit.addChanges(FlowChange.newBuilder().setPut(createFlow(port, "a", "e")));
        }
        return submitChanges(fixture, submit);
    }

    /** Returns the outcome of the last change. */
    private static Outcome.Code submitChanges(ContainmentFixture fixture, Submit.Builder submit) {
        List<Outcome> outcomes = new ArrayList<>();
        fixture.simulation
                .getOperator()
                .sendRequest(
                        GatewayMessage.newBuilder().setSubmit(submit),
                        reply -> outcomes.addAll(reply.getSubmitReply().getOutcomesList()));
        fixture.runForMs(1_000);
        return outcomes.get(submit.getChangesCount() - 1).getCode();
    }
}
