package io.bulkhead.node;

import io.bulkhead.agreement.AgreementStatus;
import io.bulkhead.agreement.PeerFault;
import io.bulkhead.deployment.ControllerConfig;
import io.bulkhead.deployment.ControllerStatus;
import io.bulkhead.deployment.MonitoringServer;
import io.bulkhead.replay.Replay;
import io.bulkhead.transport.Credentials;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.Collections;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The probes and metrics of a parent replica. */
record ParentMonitor(
        ControllerConfig config,
        Credentials credentials,
        AgreementLoop agreement,
        ControllerLoop loop,
        Replay replay,
        ParentServices services)
        implements MonitoringServer.Probes, MultiCollector {
    private static final long MAX_STEP_AGE_NS = TimeUnit.SECONDS.toNanos(30);
    private static final long COLLECTION_TIMEOUT_MS = 5_000;

    @Override
    public boolean isHealthy() {
        return Math.max(agreement.getStepAgeNs(), loop.getBatchAgeNs()) < MAX_STEP_AGE_NS;
    }

    @Override
    public boolean isReady() {
        return agreement.getStatus().isReady() && isHealthy();
    }

    @Override
    public ControllerStatus getStatus() {
        AgreementStatus status = agreement.getStatus();
        boolean isLeader = status.role() == AgreementStatus.Role.LEADER;
        return new ControllerStatus(
                config.name(),
                config.group(),
                config.site(),
                isReady(),
                isLeader,
                isLeader ? status.generation() : 0,
                new ControllerStatus.Entry(status.durableGeneration(), status.durableIndex()));
    }

    /** Fails the scrape if the controller's thread does not answer, so that Prometheus sees the process as down. */
    @Override
    public MetricSnapshots collect() {
        MetricSamples samples = new MetricSamples();
        CompletableFuture.runAsync(() -> replay.collectMetrics(samples), loop)
                .orTimeout(COLLECTION_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .join();
        services.collectMetrics(samples);
        AgreementStatus status = agreement.getStatus();
        String group = "{group=\"" + config.group() + "\"}";
        samples.accept("bulkhead_replica_leader" + group, status.role() == AgreementStatus.Role.LEADER ? 1 : 0);
        samples.accept("bulkhead_replica_witness" + group, status.role() == AgreementStatus.Role.WITNESS ? 1 : 0);
        samples.accept("bulkhead_replica_ready" + group, isReady() ? 1 : 0);
        for (PeerFault fault : PeerFault.values()) {
            samples.accept(
                    "bulkhead_replica_faulty_peers{group=\"%s\",fault=\"%s\"}"
                            .formatted(config.group(), fault.name().toLowerCase(Locale.ROOT)),
                    Collections.frequency(status.peerFaults().values(), fault));
        }
        samples.accept("bulkhead_replica_term" + group, (double) status.generation());
        samples.accept("bulkhead_replica_view" + group, (double) status.view());
        samples.accept("bulkhead_replica_batch_index" + group, (double) status.batchIndex());
        samples.accept("bulkhead_replica_applied_index" + group, (double) status.durableIndex());
        samples.accept("bulkhead_replica_uncommitted_appends" + group, (double) status.uncommittedAppendCount());
        samples.accept("bulkhead_certificate_expiry_timestamp_seconds", (double)
                credentials.getExpiryTime().getEpochSecond());
        return samples.toSnapshots();
    }
}
