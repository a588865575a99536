package io.bulkhead.deployment;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.bulkhead.transport.Address;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.prometheus.metrics.exporter.httpserver.MetricsHandler;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves {@code /metrics}, {@code /healthz}, {@code /readyz} and {@code /status} over HTTP. All are read-only. */
public final class MonitoringServer implements AutoCloseable {
    /** The state of a process. It is read on the server's threads. */
    public interface Probes {
        /** Returns false if the process should be restarted. */
        boolean isHealthy();

        boolean isReady();

        /** Returns a record or a map, which is served as JSON. */
        Object getStatus();
    }

    /** A request holds a thread from its first byte. The server closes a connection that gets none. */
    private static final int MAX_THREAD_COUNT = 128;

    static {
        // In seconds. The JDK's server has no other way to set its timeouts.
        System.setProperty("sun.net.httpserver.maxReqTime", "10");
        System.setProperty("sun.net.httpserver.maxRspTime", "60");
    }

    private final Consumer<PrometheusRegistry> registerMetrics;
    private final HttpServer server;
    private final ExecutorService executor = new ThreadPoolExecutor(
            0, MAX_THREAD_COUNT, 1, TimeUnit.MINUTES, new SynchronousQueue<>(), new DefaultThreadFactory("http", true));
    private @Nullable MetricsHandler metricsHandler;

    /** {@code registerMetrics} runs at the first scrape, so that a start does not load the metrics library and JMX. */
    public MonitoringServer(
            Address address, boolean publicMetrics, Consumer<PrometheusRegistry> registerMetrics, Probes probes)
            throws IOException {
        this.registerMetrics = registerMetrics;
        try {
            server = HttpServer.create(address.toSocketAddress(), 0);
        } catch (IOException e) {
            throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
        }
        server.createContext("/metrics", exchange -> {
            if (publicMetrics
                    || MetricsAccess.isLocal(
                            exchange.getRemoteAddress().getAddress(),
                            exchange.getLocalAddress().getAddress())) {
                getMetricsHandler().handle(exchange);
            } else {
                sendJson(exchange, 403, Map.of("detail", MetricsAccess.REFUSAL));
            }
        });
        server.createContext("/healthz", exchange -> sendProbe(exchange, "healthy", probes.isHealthy()));
        server.createContext("/readyz", exchange -> sendProbe(exchange, "ready", probes.isReady()));
        server.createContext("/status", exchange -> sendJson(exchange, 200, probes.getStatus()));
        server.setExecutor(executor);
        server.start();
    }

    public int getPort() {
        return server.getAddress().getPort();
    }

    @Override
    public void close() {
        server.stop(0);
        executor.shutdownNow();
    }

    private synchronized MetricsHandler getMetricsHandler() {
        if (metricsHandler == null) {
            PrometheusRegistry registry = new PrometheusRegistry();
            JvmMemoryMetrics.builder().register(registry);
            JvmGarbageCollectorMetrics.builder().register(registry);
            ProcessMetrics.builder().register(registry);
            registerMetrics.accept(registry);
            metricsHandler = new MetricsHandler(registry);
        }
        return metricsHandler;
    }

    private static void sendProbe(HttpExchange exchange, String name, boolean isPassing) throws IOException {
        sendJson(exchange, isPassing ? 200 : 503, Map.of(name, isPassing));
    }

    private static void sendJson(HttpExchange exchange, int statusCode, Object value) throws IOException {
        try (exchange) {
            byte[] body = JsonFiles.MAPPER.writeValueAsBytes(value);
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(statusCode, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
