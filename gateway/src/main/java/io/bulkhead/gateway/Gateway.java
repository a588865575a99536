package io.bulkhead.gateway;

import io.bulkhead.deployment.GatewayConfig;
import io.bulkhead.deployment.PeerAddresses;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.gateway.http.WorkerQueue;
import io.bulkhead.transport.Address;
import io.bulkhead.transport.Credentials;
import io.bulkhead.transport.Transport;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import java.io.IOException;
import java.time.Clock;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One gateway process. It stores revoked tokens, export positions and availability. After a restart it mirrors the parent again. */
public final class Gateway implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);

    /** Covers several elections, so that a client sees a failover only as a delay. */
    private static final Duration PARENT_TIMEOUT = Duration.ofSeconds(10);

    /** Vert.x's default of 2 s logs a stack trace for an ordinary start on a busy machine. */
    private static final Duration BLOCKED_LOOP_WARNING_DELAY = Duration.ofSeconds(30);

    private final Credentials credentials;
    private final Transport transport;
    private final Vertx vertx;
    private final ApiServer server;

    Gateway(
            GatewayConfig config,
            UnaryOperator<Address> peerAddresses,
            ProcessDirectory directory,
            Credentials credentials,
            Clock clock,
            Duration parentTimeout)
            throws IOException {
        this.credentials = credentials;
        transport = new Transport(credentials, 1, "io", peerAddresses);
        vertx = Vertx.vertx(new VertxOptions()
                .setEventLoopPoolSize(1)
                .setMaxEventLoopExecuteTime(BLOCKED_LOOP_WARNING_DELAY.toNanos())
                .setWorkerPoolSize(WorkerQueue.WORKER_COUNT)
                .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
        server = new ApiServer(config, directory, credentials, transport, clock, parentTimeout);
        try {
            vertx.deployVerticle(server)
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
        } catch (CompletionException e) {
            close();
            throw new IOException("cannot serve the API on " + config.listen() + ": " + e.getMessage(), e);
        }
        LOG.info(
                "Gateway {} listens on https://{}:{}",
                config.name(),
                config.listen().host(),
                getPort());
    }

    /** Returns once the API listens. It answers 503 until the parent group has a leader. */
    public static Gateway start(ProcessDirectory directory) throws IOException {
        GatewayConfig config = directory.readEffectiveGatewayConfig();
        return new Gateway(
                config,
                PeerAddresses.follow(directory, config),
                directory,
                directory.loadCredentials(),
                Clock.systemUTC(),
                PARENT_TIMEOUT);
    }

    public int getPort() {
        return server.getPort();
    }

    @Override
    public void close() {
        transport.close();
        vertx.close().await();
        credentials.close();
    }
}
