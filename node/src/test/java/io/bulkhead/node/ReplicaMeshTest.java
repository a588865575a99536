package io.bulkhead.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.agreement.Agreement;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.deployment.Service;
import io.bulkhead.protocol.Connection;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.Credentials;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.MessageProtocol;
import io.bulkhead.transport.PeerLimits;
import io.bulkhead.transport.Transport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test takes the place of the fourth replica of a real group. */
final class ReplicaMeshTest implements ConnectionListener<ReplicaMessage, ReplicaMessage> {
    /** Each empty input is two bytes on the wire, and an object on the heap. */
    private static final ReplicaMessage OVERSIZED_MESSAGE = ReplicaMessage.newBuilder()
            .addAllInputs(Collections.nCopies(Agreement.MAX_MESSAGE_FIELD_COUNT + 1, SignedInput.getDefaultInstance()))
            .build();

    /** Completes with whether the message had been sent. */
    private final CompletableFuture<Boolean> disconnection = new CompletableFuture<>();

    private boolean hasSentMessage;

    @Test
    void disconnectsAReplicaWhoseMessageHasTooManyFields(@TempDir Path root) throws Exception {
        try (ParentGroup group = new ParentGroup(root);
                Credentials credentials = group.getDirectory(3).loadCredentials();
                Transport transport = new Transport(credentials, 1)) {
            group.stopReplica(3);

            transport.connect(
                    group.getAddress(0, Service.RAFT),
                    new MessageProtocol<>(
                            ReplicaMessage.parser(), peer -> true, PeerLimits.TRUSTED, Runnable::run, this));

            assertThat(disconnection).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(true);
        }
    }

    @Override
    public void onConnected(Connection<ReplicaMessage> connection, Identity peer) {}

    @Override
    public void onMessage(Connection<ReplicaMessage> connection, ReplicaMessage message) {
        if (!hasSentMessage) {
            hasSentMessage = true;
            connection.send(OVERSIZED_MESSAGE);
        }
    }

    @Override
    public void onDisconnected(Connection<ReplicaMessage> connection) {
        disconnection.complete(hasSentMessage);
    }
}
