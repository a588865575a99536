package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.runCommand;
import static io.bulkhead.cli.TestDeployment.tryCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.cli.TestDeployment.Result;
import io.bulkhead.client.ApiJson;
import io.bulkhead.client.ClientConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import okhttp3.OkHttpClient;
import okhttp3.Request;
import okhttp3.RequestBody;
import okhttp3.Response;
import okhttp3.tls.Certificates;
import okhttp3.tls.HandshakeCertificates;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator's commands against a lab of real processes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class ApiCommandsIT {
    private static final String SPEC_OPTIONS = " --source pmu --destination pdc --protocol udp --bandwidth-kbps 64";
    private static final String PUT_OPTIONS = SPEC_OPTIONS + " --wait 60s";

    private Path root;

    @BeforeAll
    void startLab(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        root = directory;
        runCommand("lab", "up", "../examples/three-domains", "--directory", root.resolve("lab"));
    }

    @AfterAll
    void stopLab() {
        runCommand("lab", "down", "--directory", root.resolve("lab"));
    }

    @Test
    void explainsRefusalAndKeepsHistory() {
        assertThat(runApiCommand(3, "flow put f1 --port 1 --max-latency-us 1" + PUT_OPTIONS))
                .contains("refused");
        assertThat(runApiCommand(0, "flow list --state refused")).contains("f1").doesNotContain("phasors");
        assertThat(runApiCommand(1, "flow put f2 --port 1 --max-latency-us 1" + PUT_OPTIONS))
                .contains("flow f1 has the same");
        assertThat(runApiCommand(1, "flow delete f1 --if-revision 999")).contains("412");

        assertThat(runApiCommand(1, "flow put f1 --port 1 --max-latency-us 50000" + PUT_OPTIONS))
                .contains("would change its max_latency_us", "--replace");
        assertThat(runApiCommand(0, "flow put f1 --replace --port 1 --max-latency-us 50000" + PUT_OPTIONS))
                .contains("revision");
        runApiCommand(0, "flow put f1 --port 1 --max-latency-us 50000" + PUT_OPTIONS);
        assertThat(runApiCommand(0, "flow delete f1")).contains("Deleted f1");
        assertThat(runApiCommand(0, "flow get f1 --include-deleted")).contains("confirmed by west", "ms in queues");

        assertThat(runApiCommand(0, "flow history f1"))
                .containsSubsequence("refused", "latency_bound", "installed", "west");
        assertThat(runApiCommand(0, "audit --subject f1")).containsSubsequence("flow.delete", "flow.put", "flow.put");
    }

    @Test
    void switchesToTheStandbyUnlessBothPathsAreActive() throws IOException {
        String put = "flow put trip --replace --port 7 --max-latency-us 50000 --diversity link" + PUT_OPTIONS;
        runApiCommand(0, put);
        JsonNode standby = readJson("flow get trip").path("paths").path(1).path("boundary_links");

        assertThat(readJson("flow switchover trip").path("paths").path(0).path("boundary_links"))
                .isEqualTo(standby);
        assertThat(runApiCommand(0, "audit --subject trip")).contains("flow.switchover");

        runApiCommand(0, put + " --protection one_plus_one");
        assertThat(runApiCommand(0, "flow get trip")).contains("one_plus_one").doesNotContain("standby");
        assertThat(runApiCommand(1, "flow switchover trip")).contains("409", "both its paths are active");
        runApiCommand(0, "flow delete trip");
    }

    @Test
    void exportsAndImportsAPreemptibleFlow() throws IOException {
        String put = "flow put camera --port 5004 --max-latency-us 50000 --preemptible" + PUT_OPTIONS;
        assertThat(runApiCommand(1, put + " --pinned")).contains("preemptible", "pinned");
        runApiCommand(0, put);
        Path exported = root.resolve("preemptible.csv");
        runApiCommand(0, "flow export --search camera", exported);
        runApiCommand(0, "flow delete camera");

        assertThat(runApiCommand(0, "flow import --wait 60s", exported)).contains("1 installed");
        assertThat(readJson("flow get camera").path("spec").path("preemptible").asBoolean())
                .isTrue();
        assertThat(runApiCommand(0, "flow get camera")).containsPattern("preemptible +yes");
        runApiCommand(0, "flow delete camera");
    }

    @Test
    void reportsEachReceiverOfAStream() throws IOException {
        String put = "flow put values --replace --source pmu --group-ip 239.1.1.1 --protocol udp --port 9 --wait 60s"
                + " --bandwidth-kbps 64 --max-latency-us 50000 ";
        assertThat(runApiCommand(1, put + "--destinations pdc,pcd")).contains("destinations 'pcd'");
        runApiCommand(0, put + "--destination pdc");
        runApiCommand(0, put + "--destinations pdc");

        assertThat(readJson("flow get values").path("receivers").findValuesAsText("state"))
                .containsExactly("installed");
        assertThat(runApiCommand(0, "flow get values")).contains("pdc: installed, ok");
        assertThat(runApiCommand(0, "flow list --destination pdc")).containsOnlyOnce("values");
        assertThat(readJson("flow trace values").path("paths").findValuesAsText("destination"))
                .containsExactly("pdc");

        runApiCommand(0, put + "--destinations pdc --diversity link");
        assertThat(runApiCommand(1, "flow switchover values")).contains("destination", "required");
        runApiCommand(0, "flow switchover values --destination pdc");
        assertThat(runApiCommand(0, "flow history values")).contains("pdc", "installed");

        assertThat(readJson("flow get values/pdc").path("paths")).hasSize(2);
        assertThat(runApiCommand(0, "flow get values/pdc")).contains("values/pdc", "installed");
        assertThat(readJson("flow trace values/pdc").path("paths")).hasSize(2);
        assertThat(runApiCommand(0, "flow history values/pdc")).contains("installed");
        runApiCommand(0, "flow switchover values/pdc");
        assertThat(runApiCommand(1, "flow get values/pmu")).contains("no such flow");
        assertThat(runApiCommand(0, "flow list")).contains("values");
        assertThat(runApiCommand(0, "flow delete values")).contains("Deleted values");
        assertThat(runApiCommand(0, "flow list")).doesNotContain("values");
    }

    @Test
    void importsNothingFromInvalidSheetAndChangesNothingOnRerun() throws IOException {
        String sheet = """
                Planned flows
                ID;Source;Destination;Protocol;Port;Bandwidth (kbps);Max latency (us);Owner
                sheet-1;pmu;pdc;TCP;101;64;50000;Anna
                sheet-2;pmu;pcd;TCP;102;64;50000;Bram
                """;
        Path file = Files.writeString(root.resolve("sheet.csv"), sheet);
        assertThat(runApiCommand(1, "flow import", file)).contains("line 4: destination 'pcd'", "Owner", "0 imported");
        Files.writeString(file, sheet.replace("pcd", "pdc"));
        assertThat(runApiCommand(0, "flow import --dry-run", file)).contains("2 valid", "2 new, 0 replaced");
        assertThat(runApiCommand(0, "flow list")).doesNotContain("sheet-");

        assertThat(runApiCommand(0, "flow import --wait 60s", file)).contains("2 installed");
        long revision = readJson("flow get sheet-2").path("revision").asLong();
        Path exported = root.resolve("exported.jsonl.gz");
        runApiCommand(0, "flow export --search sheet-", exported);

        assertThat(runApiCommand(0, "flow import", exported)).contains("2 imported");
        assertThat(readJson("flow get sheet-2").path("revision").asLong()).isEqualTo(revision);

        Files.writeString(file, sheet.replace("pcd;TCP;102;64", "pdc;TCP;102;128"));
        assertThat(runApiCommand(0, "flow import --dry-run", file))
                .contains("0 new, 1 replaced, 1 unchanged", "Would replace sheet-2");
    }

    /** With 5,000 filler rows, the dependent rows are in different batches. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5_000})
    void importValidatesEachRowAfterEarlierRows(int fillerCount) throws IOException {
        runApiCommand(0, "flow put moved --port 301 --max-latency-us 50000" + PUT_OPTIONS);
        String header =
                "id,source,destination,protocol,port,bandwidth_kbps,max_latency_us,bidirectional,diversity_group\n";
        String filler = IntStream.range(0, fillerCount)
                .mapToObj(index -> "filler-%d,pmu,pdc,tcp,%d,1,50000,,\n".formatted(index, 30_000 + index))
                .collect(Collectors.joining());
        String members = IntStream.rangeClosed(1, 8)
                .mapToObj(index -> "member-%d,pmu,pdc,udp,31%1$d,1,50000,,relays\n".formatted(index))
                .collect(Collectors.joining());
        Path file = root.resolve("dependent.csv");

        Files.writeString(
                file,
                header + "moved,pmu,pdc,udp,302,1,50000,true,\n" + members + filler
                        + "reply,pdc,pmu,udp,302,1,50000,,\nmember-9,pmu,pdc,udp,319,1,50000,,relays\n");
        assertThat(runApiCommand(1, "flow import", file))
                .contains("2 invalid, 0 imported", "opposite direction", "already has 8 members");

        Files.writeString(
                file, header + "moved,pmu,pdc,udp,302,1,50000,,\n" + filler + "successor,pmu,pdc,udp,301,1,50000,,\n");
        assertThat(runApiCommand(0, "flow import --dry-run", file)).contains("0 invalid");
        runApiCommand(0, "flow delete moved");
    }

    @Test
    void importDropsNoRuleForAbsentOrMisspeltColumn() throws IOException {
        runApiCommand(0, "flow put rules --port 201 --max-latency-us 50000 --priority 5 --bidirectional" + PUT_OPTIONS);
        String sheet =
                "id,source,destination,protocol,port,bandwidth_kbps,max_latency_us%s\nrules,pmu,pdc,udp,201,128,50000%s\n";
        Path file = Files.writeString(root.resolve("rules.csv"), sheet.formatted("", ""));

        String output = runApiCommand(0, "flow import --wait 60s", file);
        JsonNode spec = readJson("flow get rules").path("spec");
        assertThat(spec.toString()).contains("\"bandwidth_kbps\":128", "\"priority\":5", "\"bidirectional\":true");
        assertThat(output).contains("1 flows keep their stored bidirectional");

        Files.writeString(file, sheet.formatted(",Diverse,Excluded domains", ",node,carrier"));
        assertThat(runApiCommand(1, "flow import --skip-invalid", file))
                .contains("resembles diversity", "resembles exclude_domains");
        assertThat(readJson("flow get rules").path("spec")).isEqualTo(spec);

        Files.writeString(file, sheet.formatted(",bidirectional", ","));
        runApiCommand(0, "flow import", file);
        assertThat(readJson("flow get rules").path("spec").has("bidirectional")).isFalse();
        runApiCommand(0, "flow delete rules");
    }

    @Test
    void quarantineRaisesAlarmUntilRelease() throws IOException {
        runApiCommand(0, "domain quarantine carrier --reason ticket-7");
        assertThat(runApiCommand(0, "domain get carrier")).contains("quarantined", "ticket-7");
        assertThat(runApiCommand(0, "status")).contains("1 quarantined");
        JsonNode alarm = readJson("alarm list")
                .path("alarms")
                .valueStream()
                .filter(candidate -> candidate.path("kind").asText().equals("domain_quarantined"))
                .findAny()
                .orElseThrow();
        runApiCommand(0, "alarm acknowledge " + alarm.path("id"));

        runApiCommand(0, "domain release carrier");

        assertThat(runApiCommand(0, "domain list")).doesNotContain("quarantined", "null");
        assertThat(runApiCommand(0, "alarm list --all")).containsPattern("domain_quarantined +carrier +admin");
    }

    @Test
    void drainsInteriorLinkWithoutNamingItToParent() {
        runApiCommand(0, "flow put ring --port 7 --max-latency-us 50000" + PUT_OPTIONS);
        assertThat(runApiCommand(0, "flow trace ring"))
                .containsSubsequence("probe delivered", "west-1", "lease-w1", "carrier-1", "east-1");
        assertThat(runApiCommand(3, "what-if cut domain carrier")).contains("stranded  ring");
        assertThat(runApiCommand(0, "what-if cut link lease-w1"))
                .contains("degraded  phasors")
                .doesNotContain("  ring");
        assertThat(runApiCommand(0, "contingency list"))
                .containsPattern("link +lease-w1 +- +\\d+ +none +0 +[1-9] +1 +\\d");
        assertThat(runApiCommand(0, "contingency list --plans-only --largest 1"))
                .hasLineCount(2);
        assertThat(runApiCommand(3, "what-if flow f3 --port 8 --max-latency-us 900" + SPEC_OPTIONS))
                .contains("least latency is 1 ms");

        assertThat(runApiCommand(3, "drain start link lease-w1"))
                .containsPattern("phasors +no_diverse_path")
                .doesNotContain("ring");
        assertThat(runApiCommand(0, "flow trace ring")).contains("west-1 > west-2");
        assertThat(runApiCommand(3, "what-if cut switch west-2 --domain west")).contains("stranded  ring");
        runApiCommand(0, "drain end link lease-w1");

        assertThat(runApiCommand(1, "drain start link west-ring-1")).contains("set domain");
        assertThat(runApiCommand(1, "drain start link west-ring-1 --domain east"))
                .contains("not an interior link");
        assertThat(runApiCommand(3, "drain start link west-ring-1 --domain west --reason west-ring-1-splice"))
                .contains("phasors");
        assertThat(runApiCommand(0, "flow trace ring")).doesNotContain("west-2");
        assertThat(runApiCommand(0, "drain list")).containsPattern("link +west-ring-1 +west .* admin");
        runApiCommand(0, "drain end link west-ring-1 --domain west");

        assertThat(runApiCommand(0, "flow reoptimize ring")).contains("0 moved, 1 unchanged");
        assertThat(runApiCommand(0, "audit"))
                .contains("link.drain", "interior.drain", "flow.reoptimize")
                .doesNotContain("west-ring-1", "west-2");
        assertThat(runApiCommand(0, "flow history ring")).contains("over lease-w1");
        runApiCommand(0, "flow delete ring");
    }

    @Test
    void lateRetryDoesNotRepeatInteriorDrain() throws IOException {
        ClientConfig config = ClientConfig.readFile(root.resolve("lab/client.json"));
        HandshakeCertificates trust = new HandshakeCertificates.Builder()
                .addTrustedCertificate(Certificates.decodeCertificatePem(Files.readString(config.caFile())))
                .build();
        OkHttpClient client = new OkHttpClient.Builder()
                .sslSocketFactory(trust.sslSocketFactory(), trust.trustManager())
                .build();
        Request drain = new Request.Builder()
                .url(config.urls().get(0) + "/v1/drains/link/carrier-ring-1?domain=carrier")
                .header("Authorization", "Bearer " + config.token())
                .header("Idempotency-Key", "drain")
                .put(RequestBody.create(new byte[0]))
                .build();
        Callable<Boolean> attempt = () -> {
            try (Response response = client.newCall(drain).execute()) {
                return response.code() == 204;
            }
        };
        TestDeployment.waitUntil("the drain is accepted", attempt);
        assertThat(runApiCommand(0, "drain list")).contains("carrier-ring-1");
        runApiCommand(0, "drain end link carrier-ring-1 --domain carrier");

        TestDeployment.waitUntil("the retry is answered", attempt);

        assertThat(runApiCommand(0, "drain list")).doesNotContain("carrier-ring-1");
    }

    @Test
    void createsAndRevokesToken() {
        assertThat(runApiCommand(0, "token create dashboard --role viewer --lifetime 8h")
                        .strip())
                .hasSize(43);

        runApiCommand(0, "token revoke dashboard");

        assertThat(runApiCommand(0, "token list")).containsPattern("dashboard +viewer +revoked");
    }

    private JsonNode readJson(String command) throws IOException {
        return ApiJson.MAPPER.readTree(runApiCommand(0, command + " --json"));
    }

    private String runApiCommand(int expectedExitCode, String command, Path... files) {
        Object[] options = {"--client", root.resolve("lab/client.json"), "--retry-timeout", "60s"};
        Result result = tryCommand(Stream.<Object[]>of(command.split(" "), files, options)
                .flatMap(Stream::of)
                .toArray());
        assertThat(result.exitCode()).as(result.output()).isEqualTo(expectedExitCode);
        return result.output();
    }
}
