package io.bulkhead.transport;

import com.google.protobuf.StringValue;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.awaitility.Awaitility;

/** An authority, one parent replica that listens on loopback, and the clients that a test adds. */
final class TestNetwork implements AutoCloseable {
    static final Identity PARENT = new Identity(Role.CONTROLLER, Identity.PARENT_GROUP, "parent-1");
    static final Identity CHILD = new Identity(Role.CONTROLLER, "north", "north-1");

    /** For a disconnect or a reload. It is below the heartbeat timeout of an idle connection. */
    static final Duration REACTION_TIMEOUT = Duration.ofSeconds(10);

    static {
        // The tests wait for outcomes, not for times, and a busy machine exceeds the default of 10 s.
        Awaitility.setDefaultTimeout(Duration.ofMinutes(1));
    }

    final CertificateAuthority authority;
    final RecordingListener server = new RecordingListener();
    private final Path root;
    private final List<Runnable> closeActions = new ArrayList<>();
    int serverPort;

    TestNetwork(Path root) throws IOException {
        this.root = root;
        authority = CertificateAuthority.create(root.resolve("authority"));
    }

    Path getDirectory(Identity identity) {
        return root.resolve(identity.name());
    }

    Credentials issueCredentials(Identity identity) throws IOException {
        authority.issueCredentials(identity, List.of(), getDirectory(identity));
        Credentials credentials = Credentials.load(getDirectory(identity));
        closeActions.add(credentials::close);
        return credentials;
    }

    Transport createTransport(Credentials credentials) {
        Transport transport = new Transport(credentials, 1);
        closeActions.add(transport::close);
        return transport;
    }

    void startServer(PeerLimits limits, Executor executor) throws IOException {
        var protocol = new MessageProtocol<>(
                StringValue.parser(), peer -> peer.role() == Role.CONTROLLER, limits, executor, server);
        serverPort = createTransport(issueCredentials(PARENT))
                .listen(new Address(Address.LOOPBACK, 0), protocol)
                .getPort();
    }

    RecordingListener connect(Identity identity) throws IOException {
        return connect(createTransport(issueCredentials(identity)), Identity.PARENT_GROUP);
    }

    RecordingListener connect(Transport transport, String expectedGroup) throws IOException {
        RecordingListener client = new RecordingListener();
        transport.connect(
                new Address(Address.LOOPBACK, serverPort),
                new MessageProtocol<>(
                        StringValue.parser(),
                        peer -> peer.isControllerOf(expectedGroup),
                        PeerLimits.TRUSTED,
                        Runnable::run,
                        client));
        return client;
    }

    @Override
    public void close() {
        closeActions.forEach(Runnable::run);
    }
}
