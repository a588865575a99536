package io.bulkhead.openflow;

import static io.bulkhead.model.QueueClasses.STANDARD;
import static io.bulkhead.openflow.TestDomain.FIRST;
import static io.bulkhead.openflow.TestDomain.FIRST_BOUNDARY;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import io.bulkhead.model.QueueModel;
import io.bulkhead.openflow.DataPlane.LegStart;
import java.util.Arrays;

/** Replays the stored inputs, or with JAZZER_FUZZ=1 searches for new ones. */
class SwitchFuzzTest {
    private static final int MAX_MESSAGE_LENGTH = 200;

    /** One switch corrupts its replies and sends arbitrary messages, and a neighbour sends arbitrary frames. */
    @FuzzTest(maxDuration = "60s")
    void corruptSwitchAffectsNoOther(FuzzedDataProvider data) {
        TestDomain domain = new TestDomain();
        new TestReplica(domain).startTerm(1);
        TestReplica replica = new TestReplica(domain);
        TestReplica.Connection connection = replica.connections.get(FIRST);
        connection.replyCorruption = reply -> corruptMessage(reply, data);

        DataPlane dataPlane = replica.startTerm(2);
        dataPlane.putHop(
                FIRST_BOUNDARY,
                100,
                STANDARD,
                QueueModel.getHopLimit(1_000, STANDARD),
                new LegStart(100, 0, 200, TestDomain.getPortTo(1)));
        dataPlane.flush(() -> {});
        dataPlane.requestHopCounters(1, null);
        domain.runEvents();
        domain.sendFrame(FIRST, TestDomain.BOUNDARY_SWITCH_PORT, Arrays.copyOf(data.consumeBytes(64), 64));
        domain.runEvents();
        connection.session.onMessage(data.consumeBytes(MAX_MESSAGE_LENGTH));
        domain.runEvents();

        assertThat(replica.readySwitches).contains(1, 2, TestDomain.LAST);
    }

    private static byte[] corruptMessage(byte[] message, FuzzedDataProvider data) {
        for (int count = data.consumeInt(0, 3); count > 0; count--) {
            message[data.consumeInt(0, message.length - 1)] = data.consumeByte();
        }
        return data.consumeBoolean() ? Arrays.copyOf(message, data.consumeInt(0, message.length)) : message;
    }
}
