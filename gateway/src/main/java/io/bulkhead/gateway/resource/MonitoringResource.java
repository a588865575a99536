package io.bulkhead.gateway.resource;

import io.bulkhead.deployment.MetricsAccess;
import io.bulkhead.gateway.alarm.FlowConditions;
import io.bulkhead.gateway.http.ApiRequest;
import io.bulkhead.gateway.http.ApiRouter;
import io.bulkhead.gateway.http.ProblemException;
import io.bulkhead.gateway.http.Tokens;
import io.bulkhead.gateway.parent.FlowHealths;
import io.bulkhead.gateway.parent.FlowMirror;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.model.EnumNames;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.transport.Credentials;
import io.netty.util.NetUtil;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.SocketAddress;
import java.io.ByteArrayOutputStream;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Probes and metrics. They need no token, and name no flow, domain or user. */
public final class MonitoringResource {
    /** Well below Prometheus's default scrape timeout of 10 s. */
    private static final long SCRAPE_CHECK_TIMEOUT_MS = 2_000;

    private final ParentLink parent;
    private final PrometheusRegistry registry;
    private final boolean publicMetrics;
    private @Nullable Future<Void> mirrorCheck;
    private boolean isMirrorCurrent;

    public MonitoringResource(
            ParentLink parent,
            EventStreams events,
            Supplier<List<Alarm>> flowConditions,
            Supplier<List<Alarm>> faults,
            Tokens tokens,
            Credentials credentials,
            PrometheusRegistry registry,
            boolean publicMetrics) {
        this.publicMetrics = publicMetrics;
        this.parent = parent;
        this.registry = registry;
        JvmMemoryMetrics.builder().register(registry);
        JvmGarbageCollectorMetrics.builder().register(registry);
        ProcessMetrics.builder().register(registry);
        addGauge(
                "bulkhead_gateway_parent_connected",
                "1 if connected to the parent's leader",
                () -> parent.hasLeader() ? 1 : 0);
        addGauge("bulkhead_gateway_parent_term", "The term of the parent's last known leader", parent::getTerm);
        addGauge("bulkhead_gateway_feed_sequence", "The ID of the latest flow event", parent.getMirror()::getSequence);
        addGauge("bulkhead_gateway_event_streams", "Open event streams", events::getSubscriberCount);
        addGauge(
                "bulkhead_certificate_expiry_timestamp_seconds",
                "When this process's certificate expires",
                () -> credentials.getExpiryTime().getEpochSecond());
        GaugeWithCallback.builder()
                .name("bulkhead_gateway_flows")
                .help("Flows in the gateway's mirror")
                .labelNames("state")
                .callback(callback -> List.of(FlowState.PENDING, FlowState.INSTALLED, FlowState.REFUSED)
                        .forEach(state ->
                                callback.call(parent.getMirror().getFlowCount(state), EnumNames.formatName(state))))
                .register(registry);
        GaugeWithCallback.builder()
                .name("bulkhead_gateway_flow_health")
                .help("Flows by health; all are unknown while the parent does not answer")
                .labelNames("health")
                .callback(callback -> FlowHealths.LEVELS.forEach(
                        level -> callback.call(countFlows(level), EnumNames.formatName(level))))
                .register(registry);
        addFlowGauge("bulkhead_gateway_flows_down", FlowConditions.DOWN, flowConditions);
        addFlowGauge("bulkhead_gateway_flows_unprotected", FlowConditions.UNPROTECTED, flowConditions);
        addGauge(
                "bulkhead_gateway_faults",
                "Exports and availability records that fail on this gateway",
                () -> faults.get().size());
        addGauge("bulkhead_gateway_tokens_expiring", "Active tokens in the last sixth of their lifetime", () ->
                (double) tokens.countExpiringTokens());
    }

    private void addFlowGauge(String name, String kind, Supplier<List<Alarm>> conditionSupplier) {
        GaugeWithCallback.builder()
                .name(name)
                .help("Flows that count for the alarm " + kind + "; absent while the parent does not answer")
                .labelNames("priority")
                .callback(callback -> {
                    int[] counts = new int[FlowSpecs.MAX_PRIORITY + 1];
                    conditionSupplier.get().stream()
                            .filter(condition -> condition.getKind().equals(kind))
                            .forEach(condition -> counts[FlowConditions.parsePriority(condition.getSubject())] =
                                    condition.getElementCount());
                    for (int priority = 0; isMirrorCurrent && priority < counts.length; priority++) {
                        callback.call(counts[priority], Integer.toString(priority));
                    }
                })
                .register(registry);
    }

    public void bindOperations(ApiRouter router) {
        router.bindOperation("getHealth", request -> request.sendJson(200, Map.of("healthy", true)));
        router.bindOperation("getReadiness", this::getReadiness);
        router.bindOperation("getMetrics", this::getMetrics);
    }

    private Future<?> getReadiness(ApiRequest request) {

        return checkMirror().compose(unused -> request.sendJson(200, Map.of("ready", true)));
    }

    /** Concurrent probes share one check, so anonymous callers put at most one request on the parent. */
    private Future<Void> checkMirror() {
        if (!parent.hasLeader()) {
            return Future.failedFuture(new ProblemException(503, "the parent group has no reachable leader"));
        }
        if (mirrorCheck == null || mirrorCheck.isComplete()) {
            mirrorCheck = parent.awaitCurrentMirror();
        }
        return mirrorCheck;
    }

    private int countFlows(FlowHealth.Level level) {
        FlowMirror mirror = parent.getMirror();
        if (isMirrorCurrent) {
            return mirror.getFlowCount(level);
        }
        return level == FlowHealth.Level.UNKNOWN
                ? FlowHealths.LEVELS.stream().mapToInt(mirror::getFlowCount).sum()
                : 0;
    }

    private Future<?> getMetrics(ApiRequest request) {
        HttpConnection connection = request.getConnection();
        if (!publicMetrics
                && !MetricsAccess.isLocal(
                        toAddress(connection.remoteAddress()), toAddress(connection.localAddress()))) {
            throw new ProblemException(403, MetricsAccess.REFUSAL);
        }
        return checkMirror()
                .timeout(SCRAPE_CHECK_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .transform(check -> {
                    isMirrorCurrent = check.succeeded();
                    return sendMetrics(request);
                });
    }

    private Future<Void> sendMetrics(ApiRequest request) {
        MetricSnapshots snapshots = registry.scrape();
        return request.runOnWorker(() -> {
                    ByteArrayOutputStream output = new ByteArrayOutputStream();
                    PrometheusTextFormatWriter.create().write(output, snapshots);
                    return Buffer.buffer(output.toByteArray());
                })
                .compose(text -> request.sendBody(200, PrometheusTextFormatWriter.CONTENT_TYPE, text));
    }

    private static InetAddress toAddress(SocketAddress address) {
        return NetUtil.createInetAddressFromIpAddressString(address.hostAddress());
    }

    private void addGauge(String name, String help, DoubleSupplier value) {
        GaugeWithCallback.builder()
                .name(name)
                .help(help)
                .callback(callback -> callback.call(value.getAsDouble()))
                .register(registry);
    }
}
