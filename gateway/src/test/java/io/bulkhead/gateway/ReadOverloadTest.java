package io.bulkhead.gateway;

import static io.bulkhead.gateway.TestCluster.ADMIN_TOKEN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Many readers, and readers that stop reading. */
class ReadOverloadTest extends GatewayTestBase {
    private static final String OK = "HTTP/1.1 200 OK";

    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    /** The events take 11 MB, which exceeds the socket buffers. */
    @Test
    void queuesNoBacklogForStreamAndKeepsItsFirstPassThroughPurge() throws Exception {
        List<String> ids = cluster.putFlows(50_001);
        cluster.createClient().deleteFlow(ids.get(0));
        BufferedReader stream = sendRequest("/v1/events?after=0");
        assertThat(stream.readLine()).isEqualTo(OK);

        cluster.parent.purgeDeletedFlows();
        cluster.installFlows(ids.subList(1, ids.size()));
        cluster.send("GET", "/v1/status", "");

        int pendingCount = 0;
        for (int installedCount = 0; installedCount < ids.size() - 1; ) {
            String line = stream.readLine();
            assertThat(line).as("the end of the chunked body").isNotEqualTo("0");
            pendingCount += line.contains("\"pending\"") ? 1 : 0;
            installedCount += line.contains("\"installed\"") ? 1 : 0;
        }
        assertThat(pendingCount).isLessThan(8_000);
    }

    /** Any other ID would let a copy resume on a parent with old disks, where an unsent flow may precede that ID. */
    @Test
    void copyHasAnIdOnlyAtItsEndAndOtherwiseStartsAgain() throws Exception {
        List<String> ids = cluster.putFlows(300);
        BufferedReader stream = sendRequest("/v1/events?after=0");
        assertThat(readField(stream, "event")).isEqualTo("reset");

        assertThat(Stream.generate(() -> readField(stream, "id")).limit(ids.size() - 1))
                .containsOnly("0");
        assertThat(readField(stream, "id")).isEqualTo("300");

        BufferedReader resumed = sendRequest(openConnection(0), "/v1/events", "Last-Event-ID: 0\r\n");
        assertThat(readField(resumed, "event")).isEqualTo("reset");
        assertThat(readField(resumed, "event")).isEqualTo("flow");
        assertThat(readField(resumed, "data")).contains(ids.get(0));
    }

    @Test
    void eventSourceIsToldToRetryWhileTheParentIsSilent() throws Exception {
        int index = cluster.startGateway(Clock.systemUTC(), Duration.ofSeconds(1));
        cluster.parent.stopReplies();

        var response = cluster.sendRequest(index, ADMIN_TOKEN, "GET", "/v1/events", "", "Accept", "text/event-stream");

        assertThat(response.getStatus()).isEqualTo(200);
        assertThat(response.getHeader("Content-Type")).isEqualTo("text/event-stream");
        assertThat(response.raw().body()).startsWith("retry: 1000\n");
    }

    @Test
    void oversizedHeadsAndWrongMethodsGetProblemDetails() throws Exception {
        String text = "x".repeat(10_000);

        assertThat(sendRequest("/v1/flows?search=" + text).lines()).anyMatch(line -> line.contains("\"status\":414"));
        assertThat(sendRequest(openConnection(0), "/v1/flows", "X-Padding: " + "x".repeat(32 << 10) + "\r\n")
                        .lines())
                .anyMatch(line -> line.contains("\"status\":431"));
        assertThat(cluster.send("POST", "/v1/flows/f1", "").getHeader("Allow")).isEqualTo("DELETE, GET, PUT");
    }

    @Test
    void endsFirstCopyWithIntegerIdThatResumesAfterPurge() throws Exception {
        List<String> ids = cluster.putFlows(2);
        cluster.createClient().deleteFlow(ids.get(1));
        cluster.parent.purgeDeletedFlows();
        BufferedReader stream = sendRequest("/v1/events?after=0");
        assertThat(readField(stream, "event")).isEqualTo("reset");
        long lastEventId = Long.parseLong(readField(stream, "id"));

        cluster.installFlows(ids.subList(0, 1));

        assertThat(readField(sendRequest("/v1/events?after=" + lastEventId), "event"))
                .isEqualTo("flow");
    }

    /** A page takes 13 MB. */
    @Test
    void refusesLargeResponsesWhileTooManyAreUnread() throws Exception {
        cluster.refuseFlows(cluster.putFlows(10_000), "x".repeat(1_000));
        List<String> statusLines = new ArrayList<>();
        for (int count = 0; count < 12; count++) {
            statusLines.add(sendRequest("/v1/flows?limit=10000").readLine());
        }

        assertThat(statusLines).contains(OK, "HTTP/1.1 429 Too Many Requests");
        assertThat(cluster.sendRequest(0, cluster.createToken("other", "viewer"), "GET", "/v1/flows?limit=10000", "")
                        .getStatus())
                .isEqualTo(200);
        assertThat(cluster.send("GET", "/v1/flows?limit=100", "").getStatus()).isEqualTo(200);
        assertThat(cluster.send("POST", "/v1/flows:batch", "{\"requests\": []}").getStatus())
                .isEqualTo(200);

        closeSockets();
        await().atMost(TestCluster.TIMEOUT)
                .until(() -> cluster.send("GET", "/v1/flows?limit=10000", "").getStatus() == 200);
    }

    @Test
    void sharesOneScanAmongWaitingReadsOfDrain() throws Exception {
        cluster.send("PUT", "/v1/drains/link/west-core", "{}");
        List<Socket> connections = new ArrayList<>();
        for (int count = 0; count < 40; count++) {
            connections.add(openConnection(0));
        }
        cluster.parent.setPaused(true);
        List<BufferedReader> responses = new ArrayList<>();
        for (Socket connection : connections) {
            responses.add(sendRequest(connection, "/v1/drains/link/west-core"));
        }
        cluster.send("GET", "/healthz", "");
        cluster.parent.setPaused(false);

        for (BufferedReader response : responses) {
            assertThat(response.readLine()).isEqualTo(OK);
        }
        assertThat(cluster.parent.getDrainScanCount()).isLessThan(10);
    }

    @Test
    void silentRegionDelaysNoReadOfAnotherDrain() throws Exception {
        cluster.parent.addSilentRegion(1, "member");
        int index = cluster.startGateway(Clock.systemUTC(), TestCluster.TIMEOUT);
        cluster.send("PUT", "/v1/drains/link/west-core", "{}");
        sendRequest(openConnection(index), "/v1/drains/domain/member");
        await().atMost(TestCluster.TIMEOUT).until(() -> cluster.parent.getDrainScanCount() == 1);

        assertThat(sendRequest(openConnection(index), "/v1/drains/link/west-core")
                        .readLine())
                .isEqualTo(OK);
    }

    @Test
    void streamsOfOneTokenLeaveRoomForAnother() throws Exception {
        String other = cluster.createToken("other", "viewer");
        int streamCount = 0;
        while (OK.equals(sendRequest("/v1/events").readLine())) {
            streamCount++;
        }

        assertThat(streamCount).isEqualTo(128);
        assertThat(sendRequest(openConnection(0), other, "/v1/events", "").readLine())
                .isEqualTo(OK);
    }

    private Socket openConnection(int gatewayIndex) throws IOException {
        URI uri = URI.create(cluster.getUrl(gatewayIndex));
        SSLSocket socket =
                (SSLSocket) cluster.createSslContext().getSocketFactory().createSocket();
        sockets.add(socket);
        socket.setReceiveBufferSize(1 << 17);
        // The interrupt of a test's timeout does not end a socket read.
        socket.setSoTimeout((int) TestCluster.TIMEOUT.multipliedBy(2).toMillis());
        socket.connect(new InetSocketAddress(uri.getHost(), uri.getPort()));
        socket.startHandshake();
        return socket;
    }

    private BufferedReader sendRequest(String path) throws IOException {
        return sendRequest(openConnection(0), path);
    }

    private static String readField(BufferedReader stream, String name) {
        String prefix = name + ": ";
        return stream.lines()
                .filter(line -> line.startsWith(prefix))
                .findFirst()
                .orElseThrow()
                .substring(prefix.length());
    }

    private static BufferedReader sendRequest(Socket socket, String path) throws IOException {
        return sendRequest(socket, path, "");
    }

    private static BufferedReader sendRequest(Socket socket, String path, String headerLines) throws IOException {
        return sendRequest(socket, ADMIN_TOKEN, path, headerLines);
    }

    private static BufferedReader sendRequest(Socket socket, String token, String path, String headerLines)
            throws IOException {
        String head = "GET " + path + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + token + "\r\n"
                + headerLines + "\r\n";
        socket.getOutputStream().write(head.getBytes(UTF_8));
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    }
}
