package io.bulkhead.gateway;

import static io.bulkhead.gateway.TestCluster.ADMIN_TOKEN;
import static io.bulkhead.gateway.TestCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.bulkhead.client.ApiJson;
import io.bulkhead.transport.Address;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Exports to a webhook and a syslog server on loopback. */
@Execution(ExecutionMode.CONCURRENT)
class ExportTest extends GatewayTestBase {
    private static final String SECRET = "s3cret";

    private final List<JsonNode> events = new CopyOnWriteArrayList<>();
    private final List<String> messages = new CopyOnWriteArrayList<>();
    private final List<Long> sessionTimesMs = new CopyOnWriteArrayList<>();
    private final AtomicInteger attemptCount = new AtomicInteger();
    private final List<AutoCloseable> servers = new ArrayList<>();
    private volatile boolean isAccepting = true;
    private volatile int maxAcceptedCount = Integer.MAX_VALUE;

    @AfterEach
    void stopServers() throws Exception {
        for (AutoCloseable server : servers) {
            server.close();
        }
    }

    @Test
    void webhookGetsEachTransitionOfAnAlarmAndEachAuditEntry() throws Exception {
        configureExport(startWebhook(), true);
        cluster.putFlows(250);
        setAlarm("west-core");
        cluster.send("PUT", "/v1/alarms/1/acknowledgement", "");
        setAlarm(null);

        await().atMost(TIMEOUT).until(() -> events.size() == 254);

        assertThat(listFields("/type")).containsSubsequence("alarm.raised", "alarm.acknowledged", "alarm.cleared");
        assertThat(listFields("/alarm/severity")).containsOnly("major");
        assertThat(listFields("/audit/sequence"))
                .containsExactlyElementsOf(IntStream.rangeClosed(1, 251)
                        .mapToObj(Integer::toString)
                        .toList());
        assertThat(listFields("/id")).doesNotHaveDuplicates();
    }

    @Test
    void restartSendsWhatWasNotConfirmedAndNothingElse() throws Exception {
        configureExport(startWebhook(), true);
        putFlow("first");
        await().atMost(TIMEOUT).until(() -> Files.exists(getPositionFile()));
        isAccepting = false;
        putFlow("second");
        await().atMost(TIMEOUT).until(() -> attemptCount.get() > 1);

        cluster.stopGateway(0);
        int otherIndex = cluster.startGateway(Clock.systemUTC(), TIMEOUT);
        cluster.sendRequest(otherIndex, ADMIN_TOKEN, "PUT", "/v1/flows/third", TestCluster.SPEC_JSON);
        isAccepting = true;
        cluster.restartGateway(0);

        awaitFields("/audit/subject", "first", "second", "third");
    }

    @Test
    void sendsRecordsWhoseSequencesTheParentHasIssuedAgain() throws Exception {
        configureExport(startWebhook(), true);
        putFlow("first");
        await().atMost(TIMEOUT).until(() -> Files.exists(getPositionFile()));
        cluster.stopGateway(0);

        cluster.parent.discardAccessTables();
        int otherIndex = cluster.startGateway(Clock.systemUTC(), TIMEOUT);
        for (String id : List.of("second", "third")) {
            cluster.sendRequest(otherIndex, ADMIN_TOKEN, "PUT", "/v1/flows/" + id, TestCluster.SPEC_JSON);
        }
        cluster.restartGateway(0);

        awaitFields("/audit/subject", "first", "second", "third");
        assertThat(listFields("/id")).doesNotHaveDuplicates();
    }

    @Test
    void restoreSendsAGapAndEndsTheLostAlarms() throws Exception {
        configureExport(startWebhook(), true);
        setAlarm("lost");
        awaitFields("/alarm/subject", "lost");
        cluster.parent.updateOverview(overview -> overview.clearAlarms());

        cluster.parent.restoreAccessTables();

        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(listFields("/type")).containsSubsequence("gap", "alarm.reset"));
        assertThat(listFields("/id")).anyMatch(id -> id.startsWith("gap-alarms-"));
    }

    @Test
    void destinationThatFailsOnLargeBatchesGetsSmallerOnes() throws Exception {
        maxAcceptedCount = 30;
        configureExport(startWebhook(), true);

        List<String> ids = cluster.putFlows(250);

        awaitFields("/audit/subject", ids.toArray(String[]::new));
    }

    @Test
    void firstTimeoutOfADestinationRaisesAnAlarm() throws Exception {
        ServerSocket server = new ServerSocket(0, 0, InetAddress.getByName(Address.LOOPBACK));
        servers.add(server);
        configureExport("http://" + Address.LOOPBACK + ":" + server.getLocalPort(), true);

        putFlow("first");

        await().atMost(TIMEOUT)
                .until(() -> listValues("/v1/alarms", "alarms", "kind").contains("export_failed"));
    }

    @Test
    void reportsTheRecordsThatTheParentHasEvicted() throws Exception {
        configureExport(startWebhook(), true);
        setAlarm("first");
        await().atMost(TIMEOUT)
                .until(() -> Files.exists(cluster.getGatewayDirectory(0).resolve("export-noc-alarms.position")));
        cluster.stopGateway(0);

        int otherIndex = cluster.startGateway(Clock.systemUTC(), TIMEOUT);
        for (int count = 0; count < 12; count++) {
            String subject = "link-" + count;
            cluster.parent.updateOverview(overview -> overview.clearAlarms()
                    .addAlarmsBuilder()
                    .setKind("link_down")
                    .setSubject(subject)
                    .setDetail("x".repeat(100_000)));
            cluster.sendRequest(otherIndex, ADMIN_TOKEN, "GET", "/v1/alarms", "");
        }
        cluster.restartGateway(0);

        await().atMost(TIMEOUT).until(() -> listFields("/alarm/subject").contains("link-11"));
        assertThat(listFields("/detail"))
                .singleElement()
                .asString()
                .startsWith("the alarms log no longer has the sequences 2 to ");
    }

    @Test
    void untrustedServerGetsNothingAndRaisesAnAlarmWithoutSecrets() throws Exception {
        configureExport(startWebhook(), false);
        putFlow("first");

        await().atMost(TIMEOUT)
                .until(() -> listValues("/v1/alarms", "alarms", "subject").contains("gateway-0:noc-audit"));

        assertThat(attemptCount).hasValue(0);
        assertThat(cluster.send("GET", "/v1/alarms", "").raw().body())
                .contains("export_failed")
                .doesNotContain(SECRET);
    }

    @Test
    void reportsThatTheParentDoesNotAnswer() throws Exception {
        configureExport(startWebhook(), true);
        cluster.parent.setPaused(true);
        await().atMost(TIMEOUT.multipliedBy(2)).until(() -> !events.isEmpty());

        cluster.parent.setPaused(false);

        awaitFields("/type", "alarm.raised", "alarm.cleared");
        assertThat(listFields("/alarm/kind")).containsOnly("parent_unreachable");
    }

    @Test
    void syslogRepeatsAfterAnEarlyCloseAndKeepsTextOnOneLine() throws Exception {
        isAccepting = false;
        configureExport(startSyslogServer(), true);
        putFlow("first");
        await().atMost(TIMEOUT).until(() -> attemptCount.get() > 1);

        isAccepting = true;
        await().atMost(TIMEOUT).until(() -> messages.size() == 1);
        String subject = "a\n<0>1 forged \u00e4\u009b";
        setAlarm(subject);
        await().atMost(TIMEOUT).until(() -> messages.size() == 2);

        assertThat(sessionTimesMs).as("a resumed session keeps its time").doesNotHaveDuplicates();
        assertThat(messages.get(0)).matches("<109>1 \\S+Z gateway-0 bulkhead - audit - \\{[ -~]+}");
        assertThat(events.get(1).at("/alarm/subject").asText()).isEqualTo(subject);
        assertThat(messages.get(1)).matches("<130>1 \\S+Z gateway-0 bulkhead - alarm.raised - \\{[ -~]+}");
    }

    @ParameterizedTest
    @CsvSource({
        "http://noc.example/s3cret, must use https",
        "syslog+tcp://localhost, must use https or syslog+tls",
        "https://user:s3cret@127.0.0.1/, without a user name",
        "https://127.0.0.1/s3cret x, malformed at index 24",
        "udp://127.0.0.1, must be https"
    })
    void refusesToStartWithAnUnsafeUrl(String url, String message) {
        assertThatThrownBy(() -> configureExport(url, true))
                .hasMessageContainingAll("exports.json", message)
                .hasMessageNotContaining(SECRET);
    }

    private void configureExport(String url, boolean isTrusted) throws IOException {
        Map<String, String> export = new HashMap<>(Map.of("name", "noc", "url", url));
        if (isTrusted) {
            export.put("ca_file", "ca.pem");
        }
        if (url.startsWith("https")) {
            export.put("authorization", "Bearer " + SECRET);
        }
        ApiJson.MAPPER.writeValue(
                cluster.getGatewayDirectory(0).resolve("exports.json").toFile(), Map.of("exports", List.of(export)));
        cluster.restartGateway(0);
    }

    private String startWebhook() throws IOException {
        HttpsServer server = HttpsServer.create(new InetSocketAddress(Address.LOOPBACK, 0), 0);
        server.setHttpsConfigurator(new HttpsConfigurator(cluster.createServerContext()));
        server.createContext("/" + SECRET, exchange -> {
            JsonNode body = ApiJson.MAPPER.readTree(exchange.getRequestBody());
            boolean isAccepted = isAccepting
                    && body.required("events").size() <= maxAcceptedCount
                    && ("Bearer " + SECRET).equals(exchange.getRequestHeaders().getFirst("Authorization"));
            if (isAccepted) {
                body.required("events").forEach(events::add);
            }
            attemptCount.incrementAndGet();
            exchange.sendResponseHeaders(isAccepted ? 204 : 503, -1);
            exchange.close();
        });
        server.start();
        servers.add(() -> server.stop(0));
        return "https://" + Address.LOOPBACK + ":" + server.getAddress().getPort() + "/" + SECRET;
    }

    private String startSyslogServer() throws IOException {
        ServerSocket server = cluster.createServerContext()
                .getServerSocketFactory()
                .createServerSocket(0, 0, InetAddress.getByName(Address.LOOPBACK));
        servers.add(server);
        new Thread(() -> {
                    while (!server.isClosed()) {
                        try (SSLSocket socket = (SSLSocket) server.accept()) {
                            socket.startHandshake();
                            sessionTimesMs.add(socket.getSession().getCreationTime());
                            if (isAccepting) {
                                readMessages(new DataInputStream(socket.getInputStream()));
                            }
                        } catch (IOException e) {
                            // The gateway repeats the messages.
                        }
                        attemptCount.incrementAndGet();
                    }
                })
                .start();
        return "syslog+tls://" + Address.LOOPBACK + ":" + server.getLocalPort();
    }

    private void readMessages(DataInputStream input) throws IOException {
        int length = 0;
        for (int next = input.read(); next >= 0; next = input.read()) {
            if (next != ' ') {
                length = 10 * length + next - '0';
                continue;
            }
            String message = new String(input.readNBytes(length), UTF_8);
            events.add(ApiJson.MAPPER.readTree(message.substring(message.indexOf('{'))));
            messages.add(message);
            length = 0;
        }
    }

    private Path getPositionFile() throws IOException {
        return cluster.getGatewayDirectory(0).resolve("export-noc-audit.position");
    }

    private void putFlow(String id) throws Exception {
        cluster.send("PUT", "/v1/flows/" + id, TestCluster.SPEC_JSON);
    }

    /** The fake parent updates its alarms when they are read. */
    private void setAlarm(@Nullable String subject) throws Exception {
        cluster.parent.updateOverview(overview -> {
            overview.clearAlarms();
            if (subject != null) {
                overview.addAlarmsBuilder().setKind("link_down").setSubject(subject);
            }
        });
        cluster.send("GET", "/v1/alarms", "");
    }

    private void awaitFields(String pointer, String... expected) {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(listFields(pointer)).containsExactly(expected));
    }

    private List<String> listFields(String pointer) {
        return events.stream()
                .map(event -> event.at(pointer))
                .filter(field -> !field.isMissingNode())
                .map(JsonNode::asText)
                .toList();
    }
}
