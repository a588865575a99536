package io.bulkhead.transport;

import static io.bulkhead.transport.TestNetwork.CHILD;
import static io.bulkhead.transport.TestNetwork.PARENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.StringValue;
import io.bulkhead.protocol.Connection;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CredentialsTest {
    private static final Duration SEVERAL_RETRIES = Duration.ofSeconds(1);

    private final Path root;
    private final TestNetwork network;

    CredentialsTest(@TempDir Path root) throws IOException {
        this.root = root;
        network = new TestNetwork(root);
        network.startServer(PeerLimits.CHILD, Runnable::run);
    }

    @AfterEach
    void closeNetwork() {
        network.close();
    }

    @Test
    void serverRejectsAnotherRole() throws IOException {
        network.connect(new Identity(Role.SWITCH, "north", "switches-north"));
        network.connect(CHILD);

        await().during(SEVERAL_RETRIES).until(() -> network.server.peers.equals(List.of(CHILD)));
    }

    /** Releases before 0.5.0 named no protocol in the handshake. */
    @Test
    void serverRejectsAPeerOfAnotherRelease() throws IOException {
        SSLContext context = network.issueCredentials(CHILD).createJdkContext(peer -> true);
        try (Socket socket = context.getSocketFactory().createSocket(Address.LOOPBACK, network.serverPort)) {
            socket.setSoTimeout(60_000);

            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
        assertThat(network.server.peers).isEmpty();
    }

    @Test
    void clientWaitsBeforeItDialsAnotherReleaseAgain() throws IOException {
        SSLContext context = network.issueCredentials(new Identity(Role.CONTROLLER, "old", "old-1"))
                .createJdkContext(peer -> true);
        try (ServerSocket server =
                context.getServerSocketFactory().createServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            server.setSoTimeout(60_000);
            network.serverPort = server.getLocalPort();
            network.connect(network.createTransport(network.issueCredentials(CHILD)), "old");
            long startNs = System.nanoTime();
            try (Socket first = server.accept()) {
                assertThat(first.getInputStream().read()).isEqualTo(-1);
            }

            server.accept().close();

            assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isGreaterThan(Duration.ofSeconds(3));
        }
    }

    @Test
    void clientRejectsAnotherGroup() throws IOException {
        RecordingListener client = network.connect(network.createTransport(network.issueCredentials(CHILD)), "south");

        await().during(SEVERAL_RETRIES).until(client.peers::isEmpty);
    }

    @Test
    void rejectsTheCertificateOfAnotherAuthority() throws IOException {
        Path foreign = root.resolve("foreign");
        CertificateAuthority.create(root.resolve("other-authority")).issueCredentials(CHILD, List.of(), foreign);
        X509Certificate[] chain = {PemFiles.readCertificate(foreign.resolve(PemFiles.CERTIFICATE))};

        var trustManager = network.issueCredentials(CHILD).createTrustManager(peer -> true);

        assertThatThrownBy(() -> trustManager.checkClientTrusted(chain, "EC"))
                .isInstanceOf(CertificateException.class)
                .hasMessageContaining("north-1");
    }

    @Test
    void revocationEndsTheSessionAndRotationRestoresIt() throws IOException {
        RecordingListener client = network.connect(CHILD);
        network.server.awaitConnection();

        revokeCertificates(issued -> issued.getSubjectX500Principal().equals(CHILD.toSubject()));
        network.authority.copyRevocations(network.getDirectory(PARENT));
        await().during(SEVERAL_RETRIES).until(network.server.openConnections::isEmpty);
        assertThat(network.server.peers).hasSize(1);

        network.authority.issueCredentials(CHILD, List.of(), network.getDirectory(CHILD));
        network.server.awaitConnection().send(StringValue.of("welcome"));
        await().until(() -> client.messages.contains("welcome"));
    }

    /** A protocol without heartbeats, such as OpenFlow on a follower, never touches a closed TLS engine. */
    @Test
    void revocationClosesAnIdleSocket() throws Exception {
        Identity replica = new Identity(Role.CONTROLLER, "north", "north-2");
        Credentials server = network.issueCredentials(replica);
        SslContext context = server.createServerContext(peer -> true);
        Channel listener = network.createTransport(server)
                .createServerBootstrap()
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(context.newHandler(channel.alloc()));
                    }
                })
                .bind(Address.LOOPBACK, 0)
                .sync()
                .channel();
        try (SSLSocket socket = (SSLSocket) network.issueCredentials(CHILD)
                .createJdkContext(peer -> true)
                .getSocketFactory()
                .createSocket(Address.LOOPBACK, ((InetSocketAddress) listener.localAddress()).getPort())) {
            socket.setSoTimeout(15_000);
            socket.startHandshake();

            revokeCertificates(issued -> issued.getSubjectX500Principal().equals(CHILD.toSubject()));
            network.authority.copyRevocations(network.getDirectory(replica));

            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void retriesAFailedReloadOfTheRevocationList() throws Exception {
        Credentials credentials = network.issueCredentials(CHILD);
        Path file = network.getDirectory(CHILD).resolve(PemFiles.REVOCATIONS);
        FileTime modificationTime = FileTime.fromMillis(1_000);
        Files.setLastModifiedTime(Files.writeString(file, "unreadable"), modificationTime);
        Thread.sleep(3_000);

        revokeCertificates(issued -> true);
        Path staging = root.resolve("staging");
        network.authority.copyRevocations(staging);
        Files.move(
                Files.setLastModifiedTime(staging.resolve(PemFiles.REVOCATIONS), modificationTime),
                file,
                StandardCopyOption.ATOMIC_MOVE);

        await().atMost(TestNetwork.REACTION_TIMEOUT)
                .until(() -> credentials
                        .getMaterial()
                        .revocations()
                        .isRevoked(credentials.getMaterial().certificate()));
    }

    @Test
    void olderRevocationListUndoesNoRevocationAndBlocksNoRotation() throws IOException {
        Path signed = root.resolve("signed");
        network.authority.issueCredentials(CHILD, List.of(), signed);
        X509Certificate revoked =
                PemFiles.readCertificate(network.getDirectory(PARENT).resolve(PemFiles.CERTIFICATE));
        revokeCertificates(revoked::equals);
        Credentials credentials = network.issueCredentials(CHILD);
        X509Certificate previous = credentials.getCertificate();

        for (String name : List.of(PemFiles.REVOCATIONS, PemFiles.CERTIFICATE, PemFiles.KEY)) {
            PrivateFiles.write(network.getDirectory(CHILD).resolve(name), Files.readAllBytes(signed.resolve(name)));
        }

        await().atMost(TestNetwork.REACTION_TIMEOUT)
                .until(() -> !credentials.getCertificate().equals(previous));
        assertThat(credentials.getMaterial().isRevoked(revoked)).isTrue();
    }

    @Test
    void rotationKeepsOpenSessions() throws IOException {
        Credentials credentials = network.issueCredentials(CHILD);
        KeyMaterial previous = credentials.getMaterial();
        Connection<StringValue> connection =
                network.connect(network.createTransport(credentials), "parent").awaitConnection();

        network.authority.issueCredentials(CHILD, List.of(), network.getDirectory(CHILD));
        await().atMost(TestNetwork.REACTION_TIMEOUT)
                .until(() -> !credentials.getMaterial().certificate().equals(previous.certificate()));
        connection.send(StringValue.of("report"));

        await().until(() -> network.server.messages.contains("report"));
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, true", "true, true"})
    void connectionSurvivesTheRevocationOfSupersededCertificates(boolean rotatesClient, boolean rotatesServer)
            throws Exception {
        RecordingListener client = network.connect(CHILD);
        Connection<StringValue> clientEnd = client.awaitConnection();
        Connection<StringValue> serverEnd = network.server.awaitConnection();
        List<X509Certificate> superseded = new ArrayList<>();
        for (Identity identity : List.of(CHILD, PARENT)) {
            if (identity.equals(CHILD) ? rotatesClient : rotatesServer) {
                superseded.add(
                        PemFiles.readCertificate(network.getDirectory(identity).resolve(PemFiles.CERTIFICATE)));
                network.authority.issueCredentials(identity, List.of(), network.getDirectory(identity));
            }
        }
        List<String> sent = new ArrayList<>();

        exchangeMessages(List.of(clientEnd, serverEnd), sent, Duration.ofSeconds(5));
        revokeCertificates(superseded::contains);
        network.authority.copyRevocations(network.getDirectory(CHILD));
        network.authority.copyRevocations(network.getDirectory(PARENT));
        exchangeMessages(List.of(clientEnd, serverEnd), sent, Duration.ofSeconds(3));

        assertThat(network.server.openConnections).containsExactly(serverEnd);
        await().until(() -> List.copyOf(client.messages).equals(sent)
                && List.copyOf(network.server.messages).equals(sent));
        revokeCertificates(issued -> issued.getSubjectX500Principal().equals(CHILD.toSubject()));
        network.authority.copyRevocations(network.getDirectory(PARENT));
        await().atMost(TestNetwork.REACTION_TIMEOUT).until(network.server.openConnections::isEmpty);
    }

    private void revokeCertificates(Predicate<X509Certificate> selector) throws IOException {
        network.authority.commitRevocation(network.authority.prepareRevocation(selector));
    }

    private static void exchangeMessages(List<Connection<StringValue>> ends, List<String> sent, Duration duration)
            throws InterruptedException {
        for (long endNs = System.nanoTime() + duration.toNanos(); System.nanoTime() - endNs < 0; Thread.sleep(2)) {
            String message = "message " + sent.size();
            sent.add(message);
            ends.forEach(end -> end.send(StringValue.of(message)));
        }
    }

    @Test
    void signsARequestWithoutSeeingTheKey() throws IOException {
        Path directory = root.resolve("carrier");
        Path key = directory.resolve(PemFiles.KEY);
        SigningRequests.create(CHILD, key, root.resolve("request.pem"));

        SigningRequests.Request request = SigningRequests.read(root.resolve("request.pem"));
        network.authority.issueCertificate(request.identity(), request.publicKey(), List.of(), directory);

        try (Credentials credentials = Credentials.load(directory)) {
            assertThat(credentials.getIdentity()).isEqualTo(CHILD);
        }
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(key)))
                .isEqualTo("rw-------");
    }

    @Test
    void refusesAKeyThatIsNotTheCertificates() throws IOException {
        Path directory = network.getDirectory(CHILD);
        network.authority.issueCredentials(CHILD, List.of(), directory);
        SigningRequests.create(CHILD, directory.resolve(PemFiles.KEY), root.resolve("request.pem"));

        assertThatThrownBy(() -> Credentials.load(directory))
                .hasMessageContaining("key.pem is not the key of cert.pem");
    }
}
