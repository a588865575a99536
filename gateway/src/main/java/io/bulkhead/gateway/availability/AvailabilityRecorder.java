package io.bulkhead.gateway.availability;

import io.bulkhead.gateway.alarm.GatewayFaults;
import io.bulkhead.gateway.http.ProblemException;
import io.bulkhead.gateway.parent.FlowHealths;
import io.bulkhead.gateway.parent.FlowMirror;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.FlowRecord;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.WorkerExecutor;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Collects the mirror's transitions on the event loop, and has one worker thread store and read them. */
public final class AvailabilityRecorder implements FlowMirror.Listener {
    private static final String FAULT_KIND = "availability_not_recorded";
    private static final String FILE_NAME = "availability.db";

    /** A longer time between two confirmations is a gap: the parent or this gateway has not been working. */
    private static final long MAX_CONFIRMATION_INTERVAL_MS = 3_000;

    private static final long WRITE_INTERVAL_MS = 5_000;

    /** The reroute of a large failure needs the machine's cores more. */
    private static final long STORM_WRITE_INTERVAL_MS = 20_000;

    private static final int STORM_TRANSITION_COUNT = 1_000;

    /** The receivers of a stream report one cut in separate records, which count as one failure within this time. */
    private static final long STREAM_FAILURE_WINDOW_MS = 1_000;

    /** About 30 MB, if the disk does not keep up. */
    private static final int MAX_PENDING_COUNT = 500_000;

    private interface StoreTask<T> {
        T run(AvailabilityStore store) throws SQLException, IOException;
    }

    private final ParentLink parent;
    private final GatewayFaults faults;
    private final Path file;
    private final WorkerExecutor worker;
    private final Map<String, Long> streamFailureTimesMs = new HashMap<>();
    private List<AvailabilityStore.Observation> observations = new ArrayList<>();
    private List<Coverage.Interval> intervals = new ArrayList<>();
    private Future<?> lastWrite = Future.succeededFuture();

    /** The store and {@link #observations} may lack a change, so the next confirmation reads the whole mirror. */
    private boolean needsSnapshot = true;

    private boolean hasSnapshot;
    private int transitionCountSinceConfirmation;
    private long sessionCount;
    private long intervalStartMs;
    private long confirmedMs;
    private long writtenMs;

    /** Only the worker uses it. */
    private @Nullable AvailabilityStore store;

    public AvailabilityRecorder(Vertx vertx, Path directory, ParentLink parent, GatewayFaults faults) {
        this.parent = parent;
        this.faults = faults;
        file = directory.resolve(FILE_NAME);
        worker = vertx.createSharedWorkerExecutor("availability", 1);
        parent.getMirror().addListener(this);
    }

    @Override
    public void onFlowReplaced(@Nullable FlowRecord previous, FlowRecord flow) {
        if (needsSnapshot) {
            return;
        }
        ServiceState state = ServiceState.forFlow(flow);
        boolean isPathFailure = previous != null && hasLostActivePath(previous, flow) && registerFailure(flow);
        if (previous == null || isPathFailure || state != ServiceState.forFlow(previous)) {
            addObservation(flow, state, isPathFailure);
            transitionCountSinceConfirmation++;
        }
        if (observations.size() > MAX_PENDING_COUNT + parent.getMirror().getRecordCount()) {
            discardPendingData();
        }
    }

    @Override
    public void onCleared() {
        if (hasSnapshot) {
            // The flows of the earlier snapshot would pass for those of the next.
            discardPendingData();
        }
        needsSnapshot = true;
    }

    /** The mirror has every change up to the parent's {@code timeMs}. */
    public void confirmObservation(long timeMs) {
        if (timeMs <= confirmedMs) {
            return;
        }
        if (needsSnapshot
                || sessionCount != parent.getSessionCount()
                || timeMs - confirmedMs > MAX_CONFIRMATION_INTERVAL_MS) {
            intervalStartMs = timeMs;
        }
        if (needsSnapshot && !takeSnapshot()) {
            return;
        }
        sessionCount = parent.getSessionCount();
        confirmedMs = timeMs;
        streamFailureTimesMs.values().removeIf(failureMs -> timeMs - failureMs >= STREAM_FAILURE_WINDOW_MS);
        intervals.removeIf(interval -> interval.startMs() == intervalStartMs);
        intervals.add(new Coverage.Interval(intervalStartMs, timeMs));
        boolean isStorm = transitionCountSinceConfirmation > STORM_TRANSITION_COUNT;
        transitionCountSinceConfirmation = 0;
        if (lastWrite.isComplete() && timeMs - writtenMs >= (isStorm ? STORM_WRITE_INTERVAL_MS : WRITE_INTERVAL_MS)) {
            writePendingData();
        }
    }

    /** Completes with the parent's present time, once the store has everything up to that. */
    public Future<Long> awaitCurrentStore() {
        return parent.fetchMirrorTimeMs().compose(timeMs -> {
            confirmObservation(timeMs);
            return awaitWrite().map(timeMs);
        });
    }

    /** The result is empty if this gateway has no timeline of the flow. */
    public Future<Optional<Availability>> readFlow(String id, long fromMs, long toMs) {
        return runOnStore(openStore -> Optional.ofNullable(openStore.readFlow(id, fromMs, toMs)));
    }

    /** Maps each flow that {@code idFilter} accepts and that was in service in the period. The functions run on the worker. */
    public <T> Future<List<T>> readFlows(
            Predicate<String> idFilter, long fromMs, long toMs, Function<Availability, T> mapper) {
        return runOnStore(openStore -> {
            List<T> rows = new ArrayList<>();
            openStore.scanFlows(idFilter, fromMs, toMs, flow -> rows.add(mapper.apply(flow)));
            return rows;
        });
    }

    public Future<?> close() {
        return awaitWrite()
                .eventually(() -> worker.executeBlocking(() -> {
                    closeStore();
                    return file;
                }));
    }

    /** Returns false if the observations before the gap must be written first, since they may name a deleted flow. */
    private boolean takeSnapshot() {
        if (!observations.isEmpty() || !intervals.isEmpty()) {
            if (!lastWrite.isComplete()) {
                return false;
            }
            writePendingData();
        }
        parent.getMirror()
                .listFlows("", flow -> true, Integer.MAX_VALUE)
                .forEach(flow -> addObservation(flow, ServiceState.forFlow(flow), false));
        needsSnapshot = false;
        hasSnapshot = true;
        return true;
    }

    private void addObservation(FlowRecord flow, ServiceState state, boolean isPathFailure) {
        boolean isDown = state == ServiceState.DOWN || state == ServiceState.INSTALLING;
        int cause = isDown ? FlowHealths.computeHealth(flow).getCauseValue() : 0;
        // A snapshot's records may be older than what was observed before it.
        long timeMs = needsSnapshot ? Math.max(flow.getChangedAtMs(), confirmedMs) : flow.getChangedAtMs();
        observations.add(new AvailabilityStore.Observation(
                flow.getSpec().getId(), new Transition(timeMs, state, cause, isPathFailure)));
    }

    /** Returns false if another receiver of {@code flow} has just reported the failure. */
    private boolean registerFailure(FlowRecord flow) {
        if (flow.getReceiversCount() < 2) {
            return true;
        }
        Long previousMs = streamFailureTimesMs.get(flow.getSpec().getId());
        if (previousMs != null && flow.getChangedAtMs() - previousMs < STREAM_FAILURE_WINDOW_MS) {
            return false;
        }
        streamFailureTimesMs.put(flow.getSpec().getId(), flow.getChangedAtMs());
        return true;
    }

    private static boolean hasLostActivePath(FlowRecord previous, FlowRecord flow) {
        if (flow.getCause() != ChangeCause.PATH_FAILURE || flow.getDeleteRequested()) {
            return false;
        }
        List<FlowRecord> previousParts = FlowMirror.listParts(previous);
        List<FlowRecord> parts = FlowMirror.listParts(flow);
        for (int index = 0; index < Math.min(previousParts.size(), parts.size()); index++) {
            long version = getActiveVersion(previousParts.get(index));
            if (version != 0 && version != getActiveVersion(parts.get(index))) {
                return true;
            }
        }
        return false;
    }

    private static long getActiveVersion(FlowRecord flow) {
        return flow.getPathsCount() == 0 ? 0 : flow.getPaths(0).getVersion();
    }

    /** One write at a time, so that none follows a failed one whose changes it would need. */
    private Future<?> awaitWrite() {
        return lastWrite.transform(unused -> lastWrite.isComplete()
                ? writePendingData().mapEmpty()
                : awaitWrite().mapEmpty());
    }

    private Future<?> writePendingData() {
        if (observations.isEmpty() && intervals.isEmpty()) {
            return Future.succeededFuture();
        }
        AvailabilityStore.Batch batch = new AvailabilityStore.Batch(observations, hasSnapshot, intervals);
        observations = new ArrayList<>();
        intervals = new ArrayList<>();
        hasSnapshot = false;
        writtenMs = confirmedMs;
        lastWrite = runOnStore(openStore -> {
                    openStore.writeBatch(batch);
                    faults.clearFault(FAULT_KIND, FILE_NAME);
                    return batch;
                })
                .andThen(result -> {
                    if (result.failed()) {
                        discardPendingData();
                    }
                })
                .mapEmpty();
        return lastWrite;
    }

    private void discardPendingData() {
        observations = new ArrayList<>();
        intervals = new ArrayList<>();
        hasSnapshot = false;
        needsSnapshot = true;
    }

    private <T> Future<T> runOnStore(StoreTask<T> task) {
        return worker.executeBlocking(() -> {
            try {
                if (store == null) {
                    store = new AvailabilityStore(file);
                }
                return task.run(store);
            } catch (SQLException | IOException e) {
                closeStore();
                String detail = "cannot use " + FILE_NAME + ": " + e.getMessage();
                faults.setFault(FAULT_KIND, FILE_NAME, detail + "; free disk space, or move a corrupt file aside");
                throw new ProblemException(503, "the gateway " + detail);
            }
        });
    }

    private void closeStore() throws SQLException {
        AvailabilityStore openStore = store;
        store = null;
        if (openStore != null) {
            openStore.close();
        }
    }
}
