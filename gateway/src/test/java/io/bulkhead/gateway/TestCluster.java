package io.bulkhead.gateway;

import static io.bulkhead.gateway.TestCluster.ADMIN_TOKEN;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.client.ApiJson;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.Change;
import io.bulkhead.client.ClientConfig;
import io.bulkhead.deployment.ApiToken;
import io.bulkhead.deployment.GatewayConfig;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.gateway.http.ServiceClients;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.InteriorReply;
import io.bulkhead.protocol.InteriorRequest;
import io.bulkhead.transport.Address;
import io.bulkhead.transport.CertificateAuthority;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.Credentials;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.MessageProtocol;
import io.bulkhead.transport.PeerLimits;
import io.bulkhead.transport.PemFiles;
import io.bulkhead.transport.Role;
import io.bulkhead.transport.Transport;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import okhttp3.tls.Certificates;
import okhttp3.tls.HandshakeCertificates;

/** Real gateways in front of a {@link FakeParent}, over TLS on loopback. Domains west, core and east form a triangle. */
final class TestCluster implements AutoCloseable {
    static final String ADMIN_TOKEN = "admin-secret";
    static final int DUCT_SRLG = 7;
    static final Duration TIMEOUT = Duration.ofSeconds(30);
    static final String SPEC_JSON = """
            {"source": "pmu-1", "destination": "pdc-1", "protocol": "udp", "port": 4713, "bandwidth_kbps": 256,
             "max_latency_us": 20000}""";

    record Response(HttpResponse<String> raw) {
        int getStatus() {
            return raw.statusCode();
        }

        String getHeader(String name) {
            return raw.headers().firstValue(name).orElse("");
        }

        JsonNode getJson() throws IOException {
            return ApiJson.MAPPER.readTree(raw.body());
        }
    }

    final FakeParent parent = new FakeParent(createInventory());
    final FakeReplicas replicas = new FakeReplicas(parent);

    private final Path directory;
    private final List<Credentials> replicaCredentials = new ArrayList<>();
    private final List<Transport> replicaTransports = new ArrayList<>();
    private final List<Address> parentAddresses = new ArrayList<>();
    private final Map<String, List<Address>> domainAddresses = new HashMap<>();
    private final List<Gateway> gateways = new ArrayList<>();
    private final List<BulkheadClient> clients = new ArrayList<>();
    private final CertificateAuthority authority;
    private final HttpClient httpClient;

    /** Starts the parent and gateway 0. */
    TestCluster(Path directory) throws IOException {
        this.directory = directory;
        authority = CertificateAuthority.create(directory.resolve("authority"));
        var protocol =
                new MessageProtocol<>(SignedInput.parser(), peer -> true, PeerLimits.TRUSTED, Runnable::run, replicas);
        for (int number = 1; number <= FakeReplicas.REPLICA_COUNT; number++) {
            Credentials credentials = issueCredentials(Role.CONTROLLER, "controller-parent-" + number);
            replicaCredentials.add(credentials);
            Transport transport = new Transport(credentials, 1);
            replicaTransports.add(transport);
            transport.repeat(1_000, replicas::keepSessionsAlive);
            int port =
                    transport.listen(new Address(Address.LOOPBACK, 0), protocol).getPort();
            parentAddresses.add(new Address(Address.LOOPBACK, port));
        }
        httpClient = HttpClient.newBuilder().sslContext(createSslContext()).build();
        startGateway(Clock.systemUTC(), TIMEOUT);
    }

    /** Returns the new gateway's index once it serves requests. */
    int startGateway(Clock clock, Duration parentTimeout) throws IOException {
        return startGateway(gateways.size(), clock, parentTimeout);
    }

    /** Stops the gateway if it runs, and starts it from its directory, on a new port. */
    void restartGateway(int index) throws IOException {
        stopGateway(index);
        startGateway(index, Clock.systemUTC(), TIMEOUT);
    }

    Path getGatewayDirectory(int index) throws IOException {
        return Files.createDirectories(directory.resolve("gateway-" + index));
    }

    private int startGateway(int index, Clock clock, Duration parentTimeout) throws IOException {
        String name = "gateway-" + index;
        List<ApiToken> tokens =
                List.of(new ApiToken("admin", ApiToken.ADMIN_ROLE, ApiToken.hashSecret(ADMIN_TOKEN), 0, 0));
        GatewayConfig config = new GatewayConfig(
                name,
                new Address(Address.LOOPBACK, 0),
                parentAddresses,
                Map.copyOf(domainAddresses),
                tokens,
                false,
                "");
        Gateway gateway = new Gateway(
                config,
                UnaryOperator.identity(),
                new ProcessDirectory(getGatewayDirectory(index)),
                issueCredentials(Role.GATEWAY, name),
                clock,
                parentTimeout);
        if (index == gateways.size()) {
            gateways.add(gateway);
        } else {
            gateways.set(index, gateway);
        }
        await().atMost(TIMEOUT)
                .until(() -> sendRequest(index, "", "GET", "/readyz", "").getStatus() == 200);
        return index;
    }

    /** Starts the leader of a domain, for the gateways that start later. */
    void startDomain(String id, ConnectionListener<InteriorRequest, InteriorReply> leader) throws IOException {
        Credentials credentials = issueCredentials(Role.CONTROLLER, id, "controller-" + id + "-1");
        replicaCredentials.add(credentials);
        Transport transport = new Transport(credentials, 1);
        replicaTransports.add(transport);
        var protocol = new MessageProtocol<>(
                InteriorRequest.parser(), peer -> true, PeerLimits.TRUSTED, Runnable::run, leader);
        int port = transport.listen(new Address(Address.LOOPBACK, 0), protocol).getPort();
        domainAddresses.put(id, List.of(new Address(Address.LOOPBACK, port)));
    }

    void stopGateway(int index) {
        gateways.get(index).close();
    }

    String getUrl(int index) {
        return "https://" + Address.LOOPBACK + ":" + gateways.get(index).getPort();
    }

    /** Returns an admin's client of all gateways that have been started. */
    BulkheadClient createClient() throws IOException {
        return createClient(
                IntStream.range(0, gateways.size()).mapToObj(this::getUrl).toList());
    }

    BulkheadClient createClient(List<String> urls) throws IOException {
        BulkheadClient client = new BulkheadClient(new ClientConfig(urls, ADMIN_TOKEN, getAuthorityFile()), TIMEOUT);
        clients.add(client);
        return client;
    }

    SSLContext createSslContext() throws IOException {
        return new HandshakeCertificates.Builder()
                .addTrustedCertificate(Certificates.decodeCertificatePem(Files.readString(getAuthorityFile())))
                .build()
                .sslContext();
    }

    /** Sends as the admin to gateway 0. {@code headers} alternates names and values. */
    Response send(String method, String path, String body, String... headers) throws IOException, InterruptedException {
        return sendRequest(0, ADMIN_TOKEN, method, path, body, headers);
    }

    Response sendRequest(int gatewayIndex, String token, String method, String path, String body, String... headers)
            throws IOException, InterruptedException {
        return sendRequest(gatewayIndex, token, method, path, HttpRequest.BodyPublishers.ofString(body), headers);
    }

    Response sendRequest(
            int gatewayIndex,
            String token,
            String method,
            String path,
            HttpRequest.BodyPublisher body,
            String... headers)
            throws IOException, InterruptedException {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(URI.create(getUrl(gatewayIndex) + path)).method(method, body);
        if (!token.isEmpty()) {
            request.header("Authorization", "Bearer " + token);
        }
        if (headers.length > 0) {
            request.headers(headers);
        }
        return new Response(httpClient.send(request.build(), HttpResponse.BodyHandlers.ofString()));
    }

    String createToken(String name, String role) throws IOException, InterruptedException {
        String body = "{\"name\": \"%s\", \"role\": \"%s\"}".formatted(name, role);
        return send("POST", "/v1/tokens", body).getJson().required("secret").asText();
    }

    /** Puts flows {@code f000000} and up, and returns their IDs. */
    List<String> putFlows(int count) throws IOException {
        List<String> ids =
                IntStream.range(0, count).mapToObj("f%06d"::formatted).toList();
        BulkheadClient client = createClient();
        for (int start = 0; start < count; start += BulkheadClient.MAX_BATCH_SIZE) {
            List<String> batch = ids.subList(start, Math.min(count, start + BulkheadClient.MAX_BATCH_SIZE));
            client.submitBatch(
                    batch.stream().map(id -> Change.createPut(createSpec(id))).toList(), false);
        }
        return ids;
    }

    /** The active path is west-east; the standby crosses core. */
    void installFlows(List<String> ids) {
        parent.updateFlows(ids, flow -> {
            flow.setState(FlowState.INSTALLED).clearPaths();
            flow.addPathsBuilder().setLatencyUs(1_500).getRouteBuilder().addLinks(5);
            flow.addPathsBuilder()
                    .setLatencyUs(2_500)
                    .getRouteBuilder()
                    .addLinks(0)
                    .addLinks(2);
        });
    }

    void refuseFlows(List<String> ids, String detail) {
        parent.updateFlows(
                ids,
                flow -> flow.setState(FlowState.REFUSED)
                        .clearPaths()
                        .getRefusalBuilder()
                        .setReason(RefusalReason.LATENCY_BOUND)
                        .setDetail(detail));
    }

    static FlowSpec createSpec(String id) {
        return FlowSpec.newBuilder()
                .setId(id)
                .setSource("pmu-1")
                .setDestination("pdc-1")
                .setPort(4713)
                .setBandwidthKbps(256)
                .setMaxLatencyUs(20_000)
                .build();
    }

    /** Returns the TLS context of a server on loopback, whose certificate is from {@link #getAuthorityFile}. */
    SSLContext createServerContext() throws IOException {
        Credentials credentials = Credentials.load(issueServerFiles());
        replicaCredentials.add(credentials);
        return ServiceClients.createTlsContext(directory, getAuthorityFile().toString(), credentials);
    }

    /** Returns the directory of such a server's key and certificate. */
    Path issueServerFiles() throws IOException {
        issueCredentials(Role.GATEWAY, "server").close();
        return directory.resolve("server");
    }

    Path getAuthorityFile() {
        return directory.resolve("authority").resolve(PemFiles.AUTHORITY);
    }

    private Credentials issueCredentials(Role role, String name) throws IOException {
        return issueCredentials(role, Identity.PARENT_GROUP, name);
    }

    private Credentials issueCredentials(Role role, String group, String name) throws IOException {
        Identity identity = new Identity(role, group, name);
        authority.issueCredentials(identity, List.of(Address.LOOPBACK), directory.resolve(name));
        return Credentials.load(directory.resolve(name));
    }

    private static ParentInventory createInventory() {
        List<String> domains = List.of("west", "core", "east");
        ParentInventory.Builder inventory = ParentInventory.newBuilder();
        for (int number = 0; number < domains.size(); number++) {
            int next = (number + 1) % domains.size();
            inventory.addDomainsBuilder().setNumber(number).setId(domains.get(number));
            inventory
                    .addBoundaryLinksBuilder()
                    .setNumber(number)
                    .setId(domains.get(number) + "-" + domains.get(next))
                    .setDomainA(number)
                    .setDomainB(next)
                    .setCapacityKbps(1_000_000);
        }
        inventory.addSharedSrlgsBuilder().setNumber(DUCT_SRLG).setId("duct");
        inventory.getBoundaryLinksBuilder(2).addSharedSrlgs(DUCT_SRLG);
        inventory.addEndpointsBuilder().setNumber(0).setId("pmu-1").setDomain(0);
        inventory.addEndpointsBuilder().setNumber(1).setId("pdc-1").setDomain(2);
        return inventory.build();
    }

    @Override
    public void close() {
        clients.forEach(BulkheadClient::close);
        gateways.forEach(Gateway::close);
        replicaTransports.forEach(Transport::close);
        replicaCredentials.forEach(Credentials::close);
    }
}
