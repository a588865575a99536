package io.bulkhead.openflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.openflow.wire.Wire;
import org.junit.jupiter.api.Test;

class PingTest {
    private static final byte[] ECHO_REQUEST = {Wire.VERSION, Wire.ECHO_REQUEST, 0, Wire.HEADER_LENGTH, 0, 0, 0, 1};

    private final TestReplica.Connection connection = new TestReplica(new TestDomain()).connections.get(0);
    private final long initialCount = connection.session.getReceiveCount();

    @Test
    void switchThatSendsButDoesNotReceiveHasNotAnswered() {
        connection.pause();
        connection.session.sendPing();

        connection.session.onMessage(ECHO_REQUEST.clone());
        assertThat(connection.session.getReceiveCount()).isEqualTo(initialCount);

        connection.resume();
        assertThat(connection.session.getReceiveCount()).isGreaterThan(initialCount);
    }

    @Test
    void floodThatMayDelayTheReplyCountsAsAnAnswer() {
        for (int count = 0; count < 20; count++) {
            connection.session.onMessage(ECHO_REQUEST.clone());
        }

        assertThat(connection.session.getReceiveCount()).isGreaterThan(initialCount);
    }
}
