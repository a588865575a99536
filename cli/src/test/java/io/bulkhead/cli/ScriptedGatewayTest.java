package io.bulkhead.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.bulkhead.cli.TestDeployment.Result;
import io.bulkhead.client.ApiException;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.ClientConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import okhttp3.tls.HandshakeCertificates;
import okhttp3.tls.HeldCertificate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands against scripted responses, for the interleavings that a real gateway cannot be made to repeat. */
final class ScriptedGatewayTest {
    private static final String PUT =
            "flow put f1 --source a --destination b --protocol udp --port 1 --bandwidth-kbps 1 --max-latency-us 1";
    private static final String EXPORT =
            "{'flows': [{'id': 'f1', 'source': 'a', 'destination': 'b', 'protocol': 'udp', 'port': 1, 'bandwidth_kbps': 1, 'max_latency_us': 1}]}";
    private static final String ACCEPTED = "{'results': [{'id': 'f1', 'status': 202, 'revision': 7}]}";
    private static final String CONFLICT =
            "{'results': [{'id': 'f1', 'status': 412, 'problem': {'status': 412, 'detail': 'at revision 3'}}]}";

    /** By path: the next responses, of which the last repeats. Three digits are a status. Any other path gets 404. */
    private final Map<String, List<String>> responses = new ConcurrentHashMap<>();

    private final List<String> requests = new CopyOnWriteArrayList<>();
    private final List<String> conditions = new CopyOnWriteArrayList<>();
    private HttpsServer server;

    @TempDir
    Path directory;

    @BeforeEach
    void startServer() throws IOException {
        HeldCertificate certificate = new HeldCertificate.Builder()
                .addSubjectAlternativeName("127.0.0.1")
                .build();
        server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setHttpsConfigurator(new HttpsConfigurator(new HandshakeCertificates.Builder()
                .heldCertificate(certificate)
                .build()
                .sslContext()));
        server.createContext("/", exchange -> {
            requests.add(exchange.getRequestMethod() + " " + exchange.getRequestURI() + " "
                    + new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            conditions.addAll(exchange.getRequestHeaders().getOrDefault("If-Match", List.of()));
            List<String> script = responses.get(exchange.getRequestURI().getPath());
            String body = script == null ? "{}" : script.size() > 1 ? script.remove(0) : script.get(0);
            exchange.sendResponseHeaders(
                    script == null ? 404 : body.matches("[0-9]{3}") ? Integer.parseInt(body) : 200, 0);
            exchange.getResponseBody().write(body.replace('\'', '"').getBytes(UTF_8));
            exchange.close();
        });
        server.start();
        Files.writeString(directory.resolve("ca.pem"), certificate.certificatePem());
        Files.writeString(
                directory.resolve("client.json"),
                "{\"url\": \"https://127.0.0.1:%d\", \"token\": \"secret\", \"ca_file\": \"ca.pem\"}"
                        .formatted(server.getAddress().getPort()));
        setResponses("/v1/limits", "{'flow_count': 1, 'max_flow_count': 100}");
        setResponses("/v1/endpoints", "{}");
        setResponses("/v1/flows:batch", ACCEPTED);
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    /** Pages would lack a flow that is renamed between two of them. */
    @Test
    void exportTakesOneResponse() {
        setResponses("/v1/flows:export", EXPORT);

        assertThat(runCommand("flow export --source a").output()).containsPattern("(?m)^f1,");
        assertThat(requests).containsExactly("GET /v1/flows:export?source=a ");
    }

    @Test
    void archivesTheNewEntriesOfTheAuditLog() throws IOException {
        setResponses(
                "/v1/audit",
                "{'entries': [{'sequence': 9}], 'next_cursor': '9', 'archived_sequence': 7}",
                "{'entries': [{'sequence': 8}, {'sequence': 7}], 'next_cursor': '7', 'archived_sequence': 7}");
        setResponses("/v1/audit/archive", "{}");
        Path file = directory.resolve("audit.jsonl");

        assertThat(runCommand("audit --archive " + file).exitCode()).isZero();
        assertThat(runCommand("audit --archive " + file).exitCode()).isEqualTo(1);

        assertThat(Files.readAllLines(file)).containsExactly("{\"sequence\":9}", "{\"sequence\":8}");
        assertThat(requests).last().isEqualTo("PUT /v1/audit/archive {\"sequence\":9}");
    }

    @Test
    void releaseNamesTheEvidenceThatItPrints() {
        setResponses(
                "/v1/domains", "{'domains': [{'id': 'west', 'revision': 7, 'evidence': [{'kind': 'false_costs'}]}]}");
        setResponses("/v1/domains/west/quarantine", "{}");

        assertThat(runCommand("domain release west").output()).contains("false_costs");
        runCommand("domain release west --if-revision 5");

        assertThat(conditions).containsExactly("\"7\"", "\"5\"");
    }

    @ParameterizedTest
    @ValueSource(strings = {"flow export", "flow list --json", "flow list", "flow --help"})
    void failsIfOutputCannotBeWritten(String command) throws IOException {
        setResponses("/v1/flows:export", EXPORT);
        setResponses("/v1/flows", createPage(createFlow("f1", "installed", 0)));

        Result result = runWithBrokenOutput(command);

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.output()).contains("cannot write to standard output");
    }

    @Test
    void revokesTokenWhoseSecretCannotBeWritten() throws IOException {
        setResponses("/v1/tokens", "{'secret': 'lost'}");
        setResponses("/v1/tokens/alice", "{}");

        assertThat(runWithBrokenOutput("token create alice --role admin").exitCode())
                .isEqualTo(1);
        assertThat(requests).last().asString().startsWith("DELETE /v1/tokens/alice");
    }

    @Test
    void putSplitsWaitAboveLimitOfGateway() {
        setResponses("/v1/flows/f1", createFlow("f1", "pending", 0), createFlow("f1", "installed", 0));

        assertThat(runCommand(PUT + " --wait 2m").exitCode()).isZero();
        assertThat(requests)
                .filteredOn(request -> request.startsWith("GET"))
                .hasSize(2)
                .allMatch(request -> request.contains("wait=60000ms"));
    }

    @Test
    void putSaysThatFlowIsStoredIfItsResultIsUnknown() {
        assertThat(runCommand(PUT).output()).contains("f1 is stored at revision 7");

        setResponses("/v1/flows/f1", createFlow("f1", "pending", 0));
        assertThat(runCommand(PUT + " --wait 1ms").exitCode()).isEqualTo(4);
        assertThat(runCommand(PUT + " --wait 0s").exitCode()).isZero();
    }

    @Test
    void putReplacesNoFlowUnlessAsked() {
        setResponses("/v1/flows/f1", createFlow("f1", "installed", 5));
        setResponses("/v1/flows:batch", CONFLICT, ACCEPTED);

        Result result = runCommand(PUT);

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.output()).contains("would change its priority", "--replace or --if-revision 3");
        assertThat(listBatches()).singleElement().asString().contains("\"if_revision\":0");
        assertThat(runCommand(PUT + " --replace").exitCode()).isZero();
        assertThat(listBatches()).last().asString().doesNotContain("\"if_revision\":0");
    }

    @Test
    void deleteReportsWhetherFlowHasStopped() {
        setResponses("/v1/flows/f1", createDeletingFlow("f1"));
        Result pending = runCommand("flow delete f1 --wait 1ms");
        assertThat(pending.exitCode()).isEqualTo(4);
        assertThat(pending.output()).contains("may still forward").doesNotContain("Deleted");
        assertThat(runCommand("flow delete f1").exitCode()).isEqualTo(4);
        assertThat(runCommand("flow delete f1 --wait 0s").exitCode()).isZero();

        setResponses("/v1/flows/f1", createFlow("f1", "installed", 0));
        assertThat(runCommand("flow delete f1").output()).contains("has put the flow again");

        setResponses("/v1/flows/f1", "truncated");
        assertThat(runCommand("flow delete f1").output()).contains("stored at revision 7, but its outcome is unknown");

        responses.remove("/v1/flows/f1");
        assertThat(runCommand("flow delete f1")).isEqualTo(new Result(0, "Deleted f1 at revision 7\n"));
    }

    @Test
    void importReportsRefusedFlowByDefault() throws IOException {
        setResponses("/v1/flows", createPage(createFlow("f1", "refused", 0)));

        Result result = runCommand("flow import " + writeSheet());

        assertThat(result.exitCode()).isEqualTo(3);
        assertThat(result.output()).contains("1 refused");
    }

    @Test
    void importKeepsRuleOfFlowThatIsCreatedMeanwhile() throws IOException {
        setResponses("/v1/flows", createPage(), createPage(createFlow("f1", "installed", 5)));
        setResponses("/v1/flows:batch", ACCEPTED, CONFLICT, ACCEPTED);

        Result result = runCommand("flow import " + writeSheet());

        assertThat(result.exitCode()).as(result.output()).isZero();
        assertThat(requests).anyMatch(request -> request.contains("\"if_revision\":0"));
        assertThat(listBatches()).last().asString().contains("\"priority\":5", "\"if_revision\":3");
    }

    /** Another client takes the match of f2 after the validation. It may also have put f1, which would keep its revision. */
    @Test
    void importThatMeetsAConflictDeletesNoFlow() throws IOException {
        String results = "{'results': [{'id': 'f1', 'revision': 7}, %s]}";
        setResponses("/v1/flows", createPage());
        setResponses(
                "/v1/flows:batch",
                results.formatted("{'id': 'f2'}"),
                results.formatted("{'id': 'f2', 'problem': {'status': 409, 'detail': 'has the match of other'}}"));
        Path sheet = Files.writeString(writeSheet(), "f2,a,b,udp,2,2,1\n", StandardOpenOption.APPEND);

        Result result = runCommand("flow import --wait 1ms " + sheet);

        assertThat(result.exitCode()).as(result.output()).isOne();
        assertThat(result.output()).contains("has the match of other", "1 imported.");
        assertThat(listBatches()).hasSize(2).noneMatch(batch -> batch.contains("delete"));
    }

    @Test
    void importThatSkipsInvalidRowsChangesNothingIfLaterRowsCannotBeRead() throws IOException {
        setResponses("/v1/flows", createPage());
        Path sheet = Files.writeString(
                writeSheet(), "f2,\"a\" x,b,udp,2,2,1\nf3,a,b,udp,3,2,1\n", StandardOpenOption.APPEND);

        Result result = runCommand("flow import --skip-invalid " + sheet);

        assertThat(result.exitCode()).isOne();
        assertThat(result.output()).contains("line 3", "nothing was imported");
        assertThat(listBatches()).isEmpty();
    }

    @Test
    void argumentThatTheLocaleCannotDecodeChangesNothing() {
        Result result = runCommand(PUT + " --description M\ufffd\ufffdnster");

        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.output()).contains("LC_ALL");
        assertThat(requests).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"429", "503"})
    void clientReportsOverloadOnlyIfNoAttemptMayHaveTakenEffect(String firstStatus) throws IOException {
        setResponses("/v1/flows/f1", firstStatus, "429");
        ClientConfig config = ClientConfig.readFile(directory.resolve("client.json"));
        String url = config.urls().get(0);

        try (BulkheadClient client =
                new BulkheadClient(new ClientConfig(List.of(url, url), "secret", config.caFile()), Duration.ZERO)) {
            assertThatIOException()
                    .isThrownBy(() -> client.deleteFlow("f1"))
                    .matches(error -> (error instanceof ApiException) == firstStatus.equals("429"));
        }
    }

    @Test
    void importKeepsNoRuleOfDeletedFlow() throws IOException {
        setResponses("/v1/flows", createPage(createDeletingFlow("f1")));

        runCommand("flow import " + writeSheet());

        assertThat(listBatches()).last().asString().contains("\"priority\":0", "\"if_revision\":0");
    }

    @Test
    void importCountsOnlyInstalledFlowsAsInstalled() throws IOException {
        setResponses("/v1/flows", createPage());
        assertThat(runCommand("flow import --wait 1s " + writeSheet()).output()).contains("0 installed", "1 deleted");

        setResponses("/v1/flows", createPage(createFlow("f1", "pending", 0)));
        assertThat(runCommand("flow import --wait 1ms " + writeSheet()).exitCode())
                .isEqualTo(4);
    }

    @Test
    void importReportsProgressOfInterruptedUpload() throws IOException {
        setResponses("/v1/flows", createPage());
        setResponses("/v1/flows:batch", ACCEPTED, "truncated");

        assertThat(runCommand("flow import " + writeSheet()).output()).contains("0 of 1 rows are imported");
    }

    @Test
    void importBeyondLimitOfDomainInRegionChangesNothing() throws IOException {
        setResponses("/v1/flows", createPage());
        setResponses(
                "/v1/limits",
                "{'flow_count': 5, 'max_flow_count': 100,"
                        + " 'members': [{'id': 'west', 'flow_count': 5, 'max_flow_count': 5, 'endpoints': ['a']}]}");

        assertThat(runCommand("flow import " + writeSheet()).output())
                .contains("nothing was imported", "that start in west");
    }

    @Test
    void importCountsTheReceiversThatItAddsToAStoredStream() throws IOException {
        setResponses(
                "/v1/flows",
                "{'flows': [{'id': 'f1', 'revision': 1, 'state': 'installed', 'health': 'ok', 'paths': [],"
                        + " 'spec': {'id': 'f1', 'source': 'a', 'destinations': ['b'],"
                        + " 'protocol': 'udp', 'port': 1, 'group_ip': '239.1.1.1', 'bandwidth_kbps': 2, 'max_latency_us': 1}}]}");
        setResponses("/v1/limits", "{'flow_count': 2, 'max_flow_count': 5}");
        Path sheet = Files.writeString(
                directory.resolve("flows.csv"),
                "id,source,destinations,protocol,port,group_ip,bandwidth_kbps,max_latency_us\nf1,a,b|c|d,udp,1,239.1.1.1,2,1\n");

        assertThat(runCommand("flow import " + sheet).output()).contains("nothing was imported: 4 new and 2 stored");
    }

    @Test
    void importAtTheLimitAddsAnExclusionToAStoredFlow() throws IOException {
        setResponses("/v1/flows", createPage(createFlow("f1", "installed", 0)));
        setResponses("/v1/limits", "{'flow_count': 1, 'max_flow_count': 1}");
        Path sheet = Files.writeString(
                directory.resolve("flows.csv"),
                "id,source,destination,protocol,port,bandwidth_kbps,max_latency_us,exclude_domains\nf1,a,b,udp,1,2,1,mid\n");

        assertThat(runCommand("flow import " + sheet).output()).doesNotContain("nothing was imported");
        assertThat(listBatches()).last().asString().contains("mid");
    }

    /** The dry run's conflict may be one that an earlier batch ends, so the command decides it again. */
    @Test
    void importChangesNothingIfAStreamConflictsOnASharedPort() throws IOException {
        setResponses(
                "/v1/endpoints", "{'endpoints': [{'id': 'a', 'port_group': 'a'}, {'id': 'c', 'port_group': 'a'}]}");
        setResponses(
                "/v1/flows",
                createPage(createFlow("f1", "installed", 0)
                        .replace(
                                "'protocol': 'udp', 'port': 1",
                                "'ethernet': {'destination_mac': '01:0c:cd:01:00:01', 'ether_type': '0x88b8'}")));
        setResponses(
                "/v1/flows:batch",
                "{'results': [{'id': 'f2', 'status': 409, 'problem': {'status': 409, 'field': 'ethernet', 'detail': 'taken'}}]}");
        Path sheet = Files.writeString(
                directory.resolve("flows.csv"),
                "id,source,destination,ethernet.destination_mac,ethernet.ether_type,bandwidth_kbps,max_latency_us\n"
                        + "f2,c,b,01:0c:cd:01:00:01,0x88b8,1,1\n");

        assertThat(runCommand("flow import " + sheet).output()).contains("0 valid, 1 invalid", "flow f1 takes");
        assertThat(listBatches()).singleElement().asString().contains("\"dry_run\":true");
    }

    private List<String> listBatches() {
        return requests.stream()
                .filter(request -> request.startsWith("POST /v1/flows:batch"))
                .toList();
    }

    private Path writeSheet() throws IOException {
        return Files.writeString(
                directory.resolve("flows.csv"),
                "id,source,destination,protocol,port,bandwidth_kbps,max_latency_us\nf1,a,b,udp,1,2,1\n");
    }

    private void setResponses(String path, String... bodies) {
        responses.put(path, new ArrayList<>(List.of(bodies)));
    }

    private static String createPage(String... flows) {
        return "{'flows': [" + String.join(",", flows) + "], 'sequence': 1}";
    }

    private static String createFlow(String id, String state, int priority) {
        return """
                {'id': '%s', 'revision': 3, 'state': '%s', 'health': 'down', 'paths': [], 'spec': {'id': '%1$s',
                 'source': 'a', 'destination': 'b', 'protocol': 'udp', 'port': 1, 'bandwidth_kbps': 1,
                 'max_latency_us': 1, 'priority': %d}}""".formatted(id, state, priority);
    }

    private static String createDeletingFlow(String id) {
        return createFlow(id, "pending", 5).replace("'paths'", "'delete_requested': true, 'paths'");
    }

    private Result runCommand(String command) {
        return TestDeployment.tryCommand((Object[]) createArguments(command));
    }

    private Result runWithBrokenOutput(String command) throws IOException {
        setResponses("/v1/flows:export", EXPORT);
        Writer output = Writer.nullWriter();
        output.close();
        StringWriter errors = new StringWriter();
        int exitCode = Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute(createArguments(command));
        return new Result(exitCode, errors.toString());
    }

    private String[] createArguments(String command) {
        return Stream.concat(
                        Stream.of(command.split(" ")),
                        Stream.of("--client", directory.resolve("client.json").toString()))
                .toArray(String[]::new);
    }
}
