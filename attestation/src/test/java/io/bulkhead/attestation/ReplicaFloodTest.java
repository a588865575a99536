package io.bulkhead.attestation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import com.google.protobuf.StringValue;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.attestation.wire.Offer;
import io.bulkhead.attestation.wire.Output;
import io.bulkhead.attestation.wire.ReplicaOutput;
import io.bulkhead.protocol.Connection;
import io.bulkhead.transport.Address;
import io.bulkhead.transport.CertificateAuthority;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.Credentials;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.MessageProtocol;
import io.bulkhead.transport.PeerLimits;
import io.bulkhead.transport.Role;
import io.bulkhead.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A parent replica floods a child over TLS, since the limits belong to the transport, which the simulator replaces. */
@Timeout(60)
final class ReplicaFloodTest {
    private static final class Recorder<I, O> implements ConnectionListener<I, O> {
        final CompletableFuture<Connection<O>> firstConnection = new CompletableFuture<>();
        final CompletableFuture<Connection<O>> firstDisconnection = new CompletableFuture<>();
        final Semaphore messages = new Semaphore(0);

        @Override
        public void onConnected(Connection<O> connection, Identity peer) {
            firstConnection.complete(connection);
        }

        @Override
        public void onMessage(Connection<O> connection, I message) {
            messages.release();
        }

        @Override
        public void onDisconnected(Connection<O> connection) {
            firstDisconnection.complete(connection);
        }
    }

    private final Recorder<SignedInput, MessageLite> replica = new Recorder<>();
    private final Recorder<ReplicaOutput, SignedInput> child = new Recorder<>();
    private final List<Runnable> closeActions = new ArrayList<>();

    @BeforeEach
    void connectChild(@TempDir Path directory) throws IOException {
        CertificateAuthority authority = CertificateAuthority.create(directory.resolve("authority"));
        int port = createTransport(issueCredentials(authority, Identity.PARENT_GROUP, directory))
                .listen(
                        new Address(Address.LOOPBACK, 0),
                        new MessageProtocol<>(
                                SignedInput.parser(), peer -> true, PeerLimits.CHILD, Runnable::run, replica))
                .getPort();
        Credentials credentials = issueCredentials(authority, "north", directory);
        QuorumClient.connect(
                createTransport(credentials),
                credentials,
                List.of(new Address(Address.LOOPBACK, port)),
                new QuorumProtocol<>(StringValue.parser(), Runnable::run, new Recorder<StringValue, StringValue>()),
                client -> child);
    }

    @AfterEach
    void closeTransports() {
        closeActions.forEach(Runnable::run);
    }

    /** Decoding creates objects for every two bytes of such a message. */
    @Test
    void messageWithRepeatedFieldsEndsConnection() throws Exception {
        ByteString field = ReplicaOutput.newBuilder()
                .setOffer(Offer.getDefaultInstance())
                .build()
                .toByteString();

        replica.firstConnection.get().send(Empty.parseFrom(ByteString.copyFrom(Collections.nCopies(100_000, field))));

        assertThat(child.firstDisconnection).succeedsWithin(Duration.ofSeconds(20));
        assertThat(child.messages.availablePermits()).isZero();
    }

    @Test
    void childReadsLargeOutputsAtLimitedRate() throws Exception {
        ReplicaOutput output = ReplicaOutput.newBuilder()
                .setOutput(Output.newBuilder().setMessage(ByteString.copyFrom(new byte[1 << 20])))
                .build();
        Connection<MessageLite> connection = replica.firstConnection.get();
        long startNs = System.nanoTime();

        // The burst, 3 s of the rate, and one message that may be read on credit.
        for (int count = 0; count < 64 + 3 * 16 + 1; count++) {
            connection.send(output);
            child.messages.acquire();
        }

        assertThat(System.nanoTime() - startNs).isGreaterThan(TimeUnit.SECONDS.toNanos(3));
    }

    private Credentials issueCredentials(CertificateAuthority authority, String group, Path directory)
            throws IOException {
        authority.issueCredentials(
                new Identity(Role.CONTROLLER, group, group + "-1"), List.of(), directory.resolve(group));
        Credentials credentials = Credentials.load(directory.resolve(group));
        closeActions.add(credentials::close);
        return credentials;
    }

    private Transport createTransport(Credentials credentials) {
        Transport transport = new Transport(credentials, 1);
        closeActions.add(transport::close);
        return transport;
    }
}
