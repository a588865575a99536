package io.bulkhead.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.bulkhead.attestation.QuorumClient;
import io.bulkhead.attestation.QuorumProtocol;
import io.bulkhead.deployment.GatewayConfig;
import io.bulkhead.gateway.domain.DomainLinks;
import io.bulkhead.gateway.http.AccessFailureLog;
import io.bulkhead.gateway.http.ApiRouter;
import io.bulkhead.gateway.http.Authorizer;
import io.bulkhead.gateway.http.ChangeSender;
import io.bulkhead.gateway.http.RevokedTokens;
import io.bulkhead.gateway.http.Tokens;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.gateway.resource.AlarmResource;
import io.bulkhead.gateway.resource.AuditResource;
import io.bulkhead.gateway.resource.ConsoleResource;
import io.bulkhead.gateway.resource.ContingencyResource;
import io.bulkhead.gateway.resource.DrainResource;
import io.bulkhead.gateway.resource.EventStreams;
import io.bulkhead.gateway.resource.FlowChanges;
import io.bulkhead.gateway.resource.FlowQueries;
import io.bulkhead.gateway.resource.LimitResource;
import io.bulkhead.gateway.resource.MonitoringResource;
import io.bulkhead.gateway.resource.NetworkResource;
import io.bulkhead.gateway.resource.OrphanResource;
import io.bulkhead.gateway.resource.ReoptimizationResource;
import io.bulkhead.gateway.resource.SwitchoverResource;
import io.bulkhead.gateway.resource.TokenResource;
import io.bulkhead.gateway.resource.TraceResource;
import io.bulkhead.gateway.resource.WhatIfResource;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.transport.Credentials;
import io.bulkhead.transport.Transport;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.core.Future;
import io.vertx.core.VerticleBase;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.ext.web.Router;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles the API. All its state belongs to this verticle's event loop. */
final class ApiServer extends VerticleBase {
    private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);

    /** Above the longest {@code wait} of a request. */
    private static final int IDLE_TIMEOUT_SECONDS = 90;

    private final GatewayConfig config;
    private final Path revocationFile;
    private final Credentials credentials;
    private final Transport transport;
    private final Clock clock;
    private final Duration parentTimeout;
    private volatile int port;

    ApiServer(
            GatewayConfig config,
            Path revocationFile,
            Credentials credentials,
            Transport transport,
            Clock clock,
            Duration parentTimeout) {
        this.config = config;
        this.revocationFile = revocationFile;
        this.credentials = credentials;
        this.transport = transport;
        this.clock = clock;
        this.parentTimeout = parentTimeout;
    }

    int getPort() {
        return port;
    }

    @Override
    public Future<HttpServer> start() throws IOException {
        ParentLink parent = new ParentLink(vertx, parentTimeout);
        Router router = createRouter(parent);
        var protocol = new QuorumProtocol<>(
                LeaderMessage.parser(), task -> context.runOnContext(unused -> task.run()), parent);
        var client = QuorumClient.connect(transport, credentials, config.parents(), protocol);
        parent.setParentHeapSupplier(client::getMaxHeapBytes);
        client.setEnabled(true);
        HttpServerOptions options = new HttpServerOptions()
                .setSsl(true)
                .setSslEngineOptions(new OpenSSLEngineOptions())
                .setKeyCertOptions(KeyCertOptions.wrap(credentials.getKeyManager()))
                .setIdleTimeout(IDLE_TIMEOUT_SECONDS);
        return vertx.createHttpServer(options)
                .exceptionHandler(failure -> LOG.debug("A client connection failed", failure))
                .invalidRequestHandler(ApiRouter::rejectInvalidRequest)
                .requestHandler(router)
                .listen(config.listen().port(), config.listen().host())
                .andThen(server -> port = server.succeeded() ? server.result().actualPort() : 0);
    }

    private Router createRouter(ParentLink parent) throws IOException {
        JsonNode document = readOpenApiDocument();
        PrometheusRegistry registry = new PrometheusRegistry();
        RevokedTokens revokedTokens = new RevokedTokens(revocationFile, config.name(), parent);
        Tokens tokens = new Tokens(config.tokens(), parent, revokedTokens, clock);
        ChangeSender sender = new ChangeSender(vertx, parent);
        EventStreams events = new EventStreams(vertx, parent, tokens);
        Authorizer authorizer = new Authorizer(tokens, new AccessFailureLog(vertx, parent, clock));

        ApiRouter api = new ApiRouter(vertx, document, authorizer, registry);
        api.bindOperation("getOpenApiDocument", request -> request.sendJson(200, document));
        events.bindOperations(api);
        new FlowQueries(vertx, parent).bindOperations(api);
        new FlowChanges(sender).bindOperations(api);
        new NetworkResource(parent, sender).bindOperations(api);
        DomainLinks domains = new DomainLinks(context, transport, config.domains());
        new DrainResource(parent, sender, domains, clock).bindOperations(api);
        new ReoptimizationResource(parent, sender).bindOperations(api);
        new SwitchoverResource(vertx, parent, sender).bindOperations(api);
        new OrphanResource(parent, sender).bindOperations(api);
        new WhatIfResource(parent, sender, domains).bindOperations(api);
        new ContingencyResource(parent, sender, domains).bindOperations(api);
        new TraceResource(parent, sender, domains).bindOperations(api);
        new AlarmResource(parent, sender, domains).bindOperations(api);
        new TokenResource(parent, sender, tokens, clock).bindOperations(api);
        new LimitResource(parent).bindOperations(api);
        new AuditResource(parent, sender).bindOperations(api);
        new MonitoringResource(parent, events, credentials, registry, config.publicMetrics()).bindOperations(api);
        Router router = api.buildRouter();
        new ConsoleResource().addRoutes(router);
        return router;
    }

    private static JsonNode readOpenApiDocument() throws IOException {
        try (InputStream input = ApiServer.class.getResourceAsStream("openapi.yaml")) {
            return new YAMLMapper().readTree(input);
        }
    }
}
