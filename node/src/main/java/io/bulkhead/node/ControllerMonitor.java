package io.bulkhead.node;

import io.bulkhead.deployment.ControllerConfig;
import io.bulkhead.deployment.ControllerStatus;
import io.bulkhead.deployment.MonitoringServer;
import io.bulkhead.replication.Replica;
import io.bulkhead.replication.ReplicaStatus;
import io.bulkhead.transport.Credentials;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The probes and metrics of a controller process. */
record ControllerMonitor(
        ControllerConfig config, Credentials credentials, Replica replica, ControllerLoop loop, Leadership leadership)
        implements MonitoringServer.Probes, MultiCollector {
    private static final long MAX_BATCH_AGE_NS = TimeUnit.SECONDS.toNanos(30);
    private static final long COLLECTION_TIMEOUT_MS = 5_000;

    @Override
    public boolean isHealthy() {
        return replica.getStatus().role() != ReplicaStatus.Role.STOPPED && loop.getBatchAgeNs() < MAX_BATCH_AGE_NS;
    }

    @Override
    public boolean isReady() {
        return replica.getStatus().isReady() && isHealthy();
    }

    @Override
    public ControllerStatus getStatus() {
        long term = leadership.getTermNumber();
        ReplicaStatus status = replica.getStatus();
        return new ControllerStatus(
                config.name(),
                config.group(),
                config.site(),
                isReady(),
                term != 0,
                term,
                new ControllerStatus.Entry(status.lastTerm(), status.lastIndex()));
    }

    /** Fails the scrape if the controller's thread does not answer, so that Prometheus sees the process as down. */
    @Override
    public MetricSnapshots collect() {
        MetricSamples samples = new MetricSamples();
        CompletableFuture.runAsync(() -> leadership.collectMetrics(samples), loop)
                .orTimeout(COLLECTION_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .join();
        ReplicaStatus status = replica.getStatus();
        String group = "{group=\"" + config.group() + "\"}";
        samples.accept("bulkhead_replica_leader" + group, leadership.getTermNumber() != 0 ? 1 : 0);
        samples.accept("bulkhead_replica_ready" + group, isReady() ? 1 : 0);
        if (status.role() == ReplicaStatus.Role.LEADER) {
            samples.accept(
                    "bulkhead_replica_faulty_peers{group=\"" + config.group() + "\",fault=\"unreachable\"}",
                    status.replicaCount() - status.liveReplicaCount());
        }
        if (config.isDomain()) {
            samples.accept("bulkhead_openflow_authority_missing" + group, credentials.hasOpenFlowCertificate() ? 0 : 1);
        }
        samples.accept("bulkhead_replica_term" + group, (double) status.term());
        samples.accept("bulkhead_replica_applied_index" + group, (double) status.appliedIndex());
        samples.accept("bulkhead_replica_uncommitted_writes" + group, (double) status.uncommittedWriteCount());
        samples.accept("bulkhead_certificate_expiry_timestamp_seconds", (double)
                credentials.getExpiryTime().getEpochSecond());
        return samples.toSnapshots();
    }
}
