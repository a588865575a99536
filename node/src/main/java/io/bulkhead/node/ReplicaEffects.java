package io.bulkhead.node;

import com.google.common.util.concurrent.MoreExecutors;
import io.bulkhead.agreement.AgreementStatus;
import io.bulkhead.agreement.DiskStore;
import io.bulkhead.agreement.DiskWrite;
import io.bulkhead.agreement.Effects;
import io.bulkhead.agreement.RecoveryStatus;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.replication.RecoveryMarkers;
import io.bulkhead.replication.RecoveryMarkers.Permission;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sockets and the disk of a parent replica's agreement. */
final class ReplicaEffects implements Effects, Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaEffects.class);
    private static final long MARKER_POLL_INTERVAL_MS = 500;

    private final ScheduledExecutorService diskThread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("disk", true));
    private final List<String> names;
    private final ReplicaMesh mesh;
    private final DiskStore disk;
    private final AgreementLoop loop;
    private final Consumer<Throwable> onFailure;
    private final Future<?> markerPolling;
    private volatile @Nullable RecoveryStatus recoveryStatus;

    ReplicaEffects(
            List<String> names, ReplicaMesh mesh, DiskStore disk, AgreementLoop loop, Consumer<Throwable> onFailure) {
        this.names = names;
        this.mesh = mesh;
        this.disk = disk;
        this.loop = loop;
        this.onFailure = onFailure;
        markerPolling = diskThread.scheduleWithFixedDelay(
                this::checkRecovery, MARKER_POLL_INTERVAL_MS, MARKER_POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void send(int replica, ReplicaMessage message) {
        mesh.send(replica, message);
    }

    @Override
    public void write(DiskWrite write) {
        diskThread.execute(() -> {
            try {
                disk.write(write);
                loop.execute(() -> loop.getAgreement().onWritten());
            } catch (IOException | RuntimeException e) {
                onFailure.accept(e);
            }
        });
    }

    @Override
    public void close() throws IOException {
        MoreExecutors.shutdownAndAwaitTermination(diskThread, Duration.ofSeconds(10));
        disk.close();
    }

    private void checkRecovery() {
        try {
            if (loop.getStatus().role() != AgreementStatus.Role.RECOVERING) {
                disk.finishRecovery();
                markerPolling.cancel(false);
            } else if (disk.getMarkers().readPermission() != Permission.NONE) {
                forceRecovery(disk.getMarkers());
            }
        } catch (IOException e) {
            onFailure.accept(e);
        }
    }

    private void forceRecovery(RecoveryMarkers markers) throws IOException {
        RecoveryStatus status = recoveryStatus;
        if (status != null) {
            Map<String, String> disks = new TreeMap<>();
            status.disksByIndex().forEach((index, description) -> disks.put(names.get(index), description));
            markers.writeReport(disks);
            if (status.needsConfirmation() && markers.readPermission() == Permission.FORCED) {
                LOG.warn(
                        "The absent replica may have the only copy of requests, so force-recovery needs --yes: {}",
                        disks);
                markers.withdrawPermission();
            }
        }
        Permission permission = markers.readPermission();
        loop.execute(() -> {
            loop.getAgreement().permitRecovery(permission);
            recoveryStatus =
                    permission == Permission.NONE ? null : loop.getAgreement().getRecoveryStatus();
        });
    }
}
