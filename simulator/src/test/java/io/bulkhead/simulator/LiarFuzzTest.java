package io.bulkhead.simulator;

import static io.bulkhead.simulator.ContainmentFixture.createFlow;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.simulator.ScriptedLiar.Script;
import io.bulkhead.simulator.runtime.MessageMutator;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;

/** Replays the stored inputs, or with JAZZER_FUZZ=1 searches for new ones. */
class LiarFuzzTest {
    private static final int MAX_BYTE_COUNT = 48;

    /** Domain b is a source, a transit domain, a destination and a neighbour. The input decides all that it says. */
    @FuzzTest(maxDuration = "120s")
    void liarAffectsNoBystander(FuzzedDataProvider data) {
        ContainmentFixture fixture = new ContainmentFixture(ContainmentFixture.createDiamond(500, 1));
        FlowSpec bystander = createFlow(1, "a", "c");
        fixture.putFlow(bystander, 0);
        fixture.installFlow(createFlow(2, "b", "e"));
        Script liar = fixture.compromiseDomain("b");
        liar.reportFilter = report -> (Report) corruptMessage(report, data);
        liar.helloFilter = hello -> (ChildMessage) corruptMessage(hello, data);

        liar.helloReport
                .getPortsList()
                .forEach(port -> liar.getDataPlane()
                        .sendToNeighbour(port.getPort(), data.consumeBytes(data.consumeInt(0, MAX_BYTE_COUNT))));
        fixture.putFlow(createFlow(3, "a", "e"), 0);
        fixture.putFlow(createFlow(4, "b", "b"), 0);
        fixture.putFlow(createFlow(5, "a", "b"), 100);
        liar.getConnection().close("reconnecting");
        fixture.runForMs(400);

        assertThat(fixture.deliversPacket(bystander)).isTrue();
        assertThat(List.of("a", "c", "e"))
                .allMatch(id -> fixture.getDomainStatus(id).getState() == TrustState.HEALTHY);
    }

    /** Changes fields, and merges arbitrary bytes. The transport never delivers bytes that do not decode. */
    private static Message corruptMessage(Message message, FuzzedDataProvider data) {
        Message corrupted = message;
        for (int count = data.consumeInt(0, 3); count > 0; count--) {
            corrupted = new MessageMutator(new Scheduler(data.consumeShort(), null)).mutateMessage(corrupted);
        }
        try {
            return corrupted.toBuilder()
                    .mergeFrom(data.consumeBytes(data.consumeInt(0, MAX_BYTE_COUNT)))
                    .build();
        } catch (InvalidProtocolBufferException e) {
            return corrupted;
        }
    }
}
