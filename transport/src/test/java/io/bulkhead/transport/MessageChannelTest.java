package io.bulkhead.transport;

import static io.bulkhead.transport.TestNetwork.CHILD;
import static io.bulkhead.transport.TestNetwork.PARENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.StringValue;
import com.google.protobuf.UnknownFieldSet;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.ControlLink;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MessageChannelTest {
    private static final StringValue MEGABYTE = StringValue.of("x".repeat(1 << 20));

    private final TestNetwork network;

    MessageChannelTest(@TempDir Path root) throws IOException {
        network = new TestNetwork(root);
    }

    @AfterEach
    void closeNetwork() {
        network.close();
    }

    @Test
    void deliversMessagesInOrderWithThePeersIdentity() throws IOException {
        network.startServer(PeerLimits.CHILD, Runnable::run);
        RecordingListener client = network.connect(CHILD);
        List<String> texts =
                IntStream.range(0, 5_000).mapToObj(Integer::toString).toList();

        Connection<StringValue> connection = client.awaitConnection();
        texts.forEach(text -> connection.send(StringValue.of(text)));
        network.server.awaitConnection().send(MEGABYTE);

        await().until(() -> network.server.messages.size() == texts.size() && !client.messages.isEmpty());
        assertThat(List.copyOf(network.server.messages)).isEqualTo(texts);
        assertThat(network.server.peers).containsExactly(CHILD);
        assertThat(client.peers).containsExactly(PARENT);
    }

    @Test
    void answersEachPingWithoutDeliveringIt() throws IOException {
        network.startServer(PeerLimits.CHILD, Runnable::run);
        Transport transport = network.createTransport(network.issueCredentials(CHILD));
        network.connect(transport, Identity.PARENT_GROUP).awaitConnection();
        ControlLink link = transport.listLinks(PARENT::equals).get(0);

        await().until(() -> {
            link.sendPing();
            return link.getReceiveCount() >= 10;
        });

        assertThat(transport.listLinks(CHILD::equals)).isEmpty();
        assertThat(network.server.messages).isEmpty();
        assertThat(network.server.peers).hasSize(1);
    }

    @Test
    void staysReachableWhileItThrottlesThePeer() throws IOException {
        network.startServer(new PeerLimits(1_000, 1 << 20, 1 << 20, 1, 1), Runnable::run);
        Transport transport = network.createTransport(network.issueCredentials(CHILD));
        network.connect(transport, Identity.PARENT_GROUP).awaitConnection();
        ControlLink link = transport.listLinks(PARENT::equals).get(0);

        await().untilAsserted(() -> assertThat(link.getReceiveCount()).isGreaterThanOrEqualTo(10));
    }

    @Test
    void disconnectsAnOversizedMessageAndAcceptsTheReconnection() throws IOException {
        network.startServer(new PeerLimits(1_000, 1 << 20, 1 << 20, 1_000, 1_000), Runnable::run);

        network.connect(CHILD).awaitConnection().send(StringValue.of("x".repeat(1_000)));

        await().until(() -> network.server.peers.size() == 2);
        assertThat(network.server.messages).isEmpty();
    }

    @Test
    void disconnectsAMessageWithTooManyFields() throws IOException {
        network.startServer(new PeerLimits(1_000, 1 << 20, 1 << 20, 1_000, 1_000, 1), Runnable::run);
        UnknownFieldSet second =
                UnknownFieldSet.newBuilder().mergeVarintField(2, 1).build();

        network.connect(CHILD)
                .awaitConnection()
                .send(StringValue.newBuilder()
                        .setValue("first")
                        .setUnknownFields(second)
                        .build());

        await().until(() -> network.server.peers.size() == 2);
        assertThat(network.server.messages).isEmpty();
    }

    @Test
    void keepsTheOrderOfLargeAndSmallMessages() throws IOException {
        network.startServer(PeerLimits.CHILD, Runnable::run);
        List<String> texts = List.of("a", MEGABYTE.getValue(), "b", MEGABYTE.getValue() + "c", "d");

        Connection<StringValue> connection = network.connect(CHILD).awaitConnection();
        texts.forEach(text -> connection.send(StringValue.of(text)));

        await().until(() -> network.server.messages.size() == texts.size());
        assertThat(List.copyOf(network.server.messages)).isEqualTo(texts);
    }

    @Test
    void slowsAGroupThatExceedsItsRateAndNoOtherGroup() throws IOException {
        network.startServer(new PeerLimits(1_000, 1 << 20, 1 << 20, 100, 300), Runnable::run);
        Connection<StringValue> flooder = network.connect(CHILD).awaitConnection();
        long startNs = System.nanoTime();

        IntStream.range(0, 20_000).forEach(index -> flooder.send(StringValue.of("flood")));
        network.connect(new Identity(Role.CONTROLLER, "south", "south-1"))
                .awaitConnection()
                .send(StringValue.of("report"));

        await().until(() -> network.server.messages.contains("report") && network.server.messages.size() > 350);
        int deliveredCount = network.server.messages.size();
        assertThat(deliveredCount).isLessThan(310 + (int) (100 * (System.nanoTime() - startNs) / 1e9));
        assertThat(network.server.peers).hasSize(2);
    }

    @Test
    void doesNotSlowAPeerThatOnlyAnswers() throws IOException {
        network.startServer(new PeerLimits(1_000, 1, 1_000, 1, 210), Runnable::run);
        Connection<StringValue> child = network.connect(CHILD).awaitConnection();
        Connection<StringValue> parent = network.server.awaitConnection();

        for (int round = 1; round <= 100; round++) {
            int expectedCount = round;
            parent.send(StringValue.of("command"));
            child.send(StringValue.of("a longer answer"));
            await().pollInterval(Duration.ofMillis(1)).until(() -> network.server.messages.size() == expectedCount);
        }
    }

    @Test
    void limitsUnfinishedHandshakesAndRecovers() throws IOException {
        network.startServer(PeerLimits.CHILD, Runnable::run);
        List<Socket> sockets = new ArrayList<>();
        for (int index = 0; index <= 256; index++) {
            sockets.add(new Socket(InetAddress.getLoopbackAddress(), network.serverPort));
        }

        sockets.get(256).setSoTimeout(10_000);
        assertThat(sockets.get(256).getInputStream().readAllBytes()).isEmpty();
        for (Socket socket : sockets) {
            socket.close();
        }
        network.connect(CHILD);
        await().until(() -> network.server.peers.contains(CHILD));
    }

    @Test
    void stopsReadingWhileTheListenerIsBehindAndLosesNothing() throws IOException {
        BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
        network.startServer(PeerLimits.TRUSTED, tasks::add);
        Connection<StringValue> connection = network.connect(CHILD).awaitConnection();

        IntStream.range(0, 40).forEach(index -> connection.send(MEGABYTE));

        await().during(Duration.ofSeconds(3)).until(() -> !connection.isWritable());
        assertThat(tasks).hasSize(1);
        await().pollInterval(Duration.ofMillis(1)).until(() -> {
            tasks.take().run();
            return network.server.messages.size() == 40;
        });
        assertThat(network.server.peers).hasSize(1);
    }

    @Test
    void closesAConnectionWhosePeerDoesNotRead() throws IOException {
        network.startServer(PeerLimits.TRUSTED, task -> {});
        RecordingListener client = network.connect(CHILD);
        Connection<StringValue> connection = client.awaitConnection();

        IntStream.range(0, 120).forEach(index -> connection.send(MEGABYTE));

        await().atMost(TestNetwork.REACTION_TIMEOUT).until(() -> !client.openConnections.contains(connection));
    }

    @Test
    void keepsAnIdlePeerAndDisconnectsAPausedOne() throws IOException {
        network.startServer(PeerLimits.CHILD, Runnable::run);
        Transport transport = network.createTransport(network.issueCredentials(CHILD));
        network.connect(transport, Identity.PARENT_GROUP).awaitConnection().send(StringValue.of("hello"));
        Connection<StringValue> connection = network.server.awaitConnection();
        connection.send(StringValue.of("welcome"));
        await().during(Duration.ofSeconds(3)).until(() -> network.server.openConnections.contains(connection));

        Semaphore resume = new Semaphore(0);
        transport.createServerBootstrap().config().group().execute(resume::acquireUninterruptibly);
        try {
            await().atMost(TestNetwork.REACTION_TIMEOUT).until(network.server.openConnections::isEmpty);
        } finally {
            resume.release();
        }
    }

    @Test
    void closesTheOldestOfThreeConnectionsOfOneIdentity() throws IOException {
        network.startServer(PeerLimits.CHILD, Runnable::run);
        Transport transport = network.createTransport(network.issueCredentials(CHILD));
        network.connect(transport, Identity.PARENT_GROUP);
        Connection<StringValue> oldest = network.server.awaitConnection();

        network.connect(transport, Identity.PARENT_GROUP);
        network.connect(transport, Identity.PARENT_GROUP);

        await().atMost(TestNetwork.REACTION_TIMEOUT).until(() -> !network.server.openConnections.contains(oldest));
    }
}
