package io.bulkhead.controller.parent.child;

import com.google.common.collect.Lists;
import io.bulkhead.allocation.CutLedger;
import io.bulkhead.allocation.Step;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.CapacityCut;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.ReplyBatch;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.allocation.ReplyReader;
import io.bulkhead.protocol.allocation.ReserveWriter;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.InvalidClaimException;
import io.bulkhead.routing.ReportedCuts;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sends every Reserve of this parent, and collects the replies by request ID, and the cuts that come with them. */
public final class ReserveRounds {
    /** A batch with an abandoned round may never be answered. By this age, each of its rounds has timed out. */
    private static final long MAX_AGE_NS = 30_000 * Timing.MS;

    /** Its rounds have consecutive request IDs. */
    private record Batch(long firstRequestId, long createdNs, RoundBatch rounds) {
        boolean hasRequest(long requestId) {
            return requestId >= firstRequestId && requestId - firstRequestId < rounds.getRoundCount();
        }
    }

    /** Building the batches of fewer requests takes less time than waking another thread. */
    private static final int MIN_FORKED_REQUEST_COUNT = 512;

    private final Environment environment;
    private final BoundaryTopology topology;
    private final Children children;
    private final CutLedger cuts;

    /** By child: the latest request that it has answered. */
    private final long[] answeredRequestIds;

    /** By child: the session that its cuts belong to. */
    private final @Nullable Session[] cutSessions;

    private final NavigableMap<Long, Batch> batchesByFirstId = new TreeMap<>();
    private @Nullable Batch openBatch;

    /** The requests of {@link #openBatch}. */
    private final Map<Session, ReserveWriter> writers = new LinkedHashMap<>();

    private final List<Runnable> packingJoins = new ArrayList<>();
    private long packedRequestCount;

    /** A child answers in order, so the next reply is usually for the same batch. */
    private @Nullable Batch lastAnsweredBatch;

    private long lastRequestId;
    private long requestCount;

    ReserveRounds(Environment environment, BoundaryTopology topology, Children children) {
        this.environment = environment;
        this.topology = topology;
        this.children = children;
        cuts = new CutLedger(topology.getDomainCount());
        cutSessions = new Session[topology.getDomainCount()];
        answeredRequestIds = new long[topology.getDomainCount()];
    }

    public CutLedger getCuts() {
        return cuts;
    }

    /** Must follow {@link #onReplies} for the same report. */
    public void onCuts(int domain, Session session, List<CapacityCut> changes) throws InvalidClaimException {
        if (!session.equals(cutSessions[domain])) {
            cutSessions[domain] = session;
            cuts.setCuts(domain, ReportedCuts.NONE, lastRequestId);
        }
        int maxGroup = topology.exits[domain].length + topology.getEndpointCount(domain);
        cuts.setCuts(domain, cuts.getCuts(domain).withChanges(changes, maxGroup), answeredRequestIds[domain]);
    }

    public long getRoundCount() {
        return lastRequestId;
    }

    public long getRequestCount() {
        return requestCount;
    }

    /**
     * Queues {@code template} with each of {@code requests}, whose domains must have sessions. Children release holds before
     * they reserve, so a release that is queued later in the same step would miss these.
     */
    public Round beginRound(
            Reserve.Builder template, List<Step.DomainRequest> requests, Round.Listener listener, long nowNs) {
        ReserveWriter.Header header = new ReserveWriter.Header(template.setRequestId(++lastRequestId));
        requestCount += requests.size();
        if (openBatch == null) {
            openBatch = new Batch(lastRequestId, nowNs, new RoundBatch());
            batchesByFirstId.put(lastRequestId, openBatch);
        }
        for (Step.DomainRequest request : requests) {
            openBatch.rounds().addDomain(request.domain());
            Session session = Objects.requireNonNull(children.findSession(request.domain()));
            writers.computeIfAbsent(session, unused -> new ReserveWriter()).addRequest(header, request.packed());
        }
        return openBatch.rounds().closeRound(listener);
    }

    /** Has other threads pack the step's requests so far. Tasks that were forked after its searches would wait behind them. */
    public void startPacking() {
        int taskCount = (int) ((requestCount - packedRequestCount) / MIN_FORKED_REQUEST_COUNT);
        if (taskCount == 0) {
            return;
        }
        awaitPacking();
        packedRequestCount = requestCount;
        List<Runnable> tasks =
                writers.values().stream().map(ReserveWriter::createPackingTask).toList();
        for (List<Runnable> partition : Lists.partition(tasks, 1 + tasks.size() / taskCount)) {
            packingJoins.add(environment.forkTask(() -> partition.forEach(Runnable::run)));
        }
    }

    private void awaitPacking() {
        packingJoins.forEach(Runnable::run);
        packingJoins.clear();
    }

    /** Ends the step's batch, and adds its Reserves to the children's Commands. */
    public void closeBatch(long nowNs) {
        openBatch = null;
        startPacking();
        awaitPacking();
        writers.forEach((session, writer) -> session.getOutbox().setReserves(writer.buildBatch()));
        writers.clear();
        packedRequestCount = requestCount;
        cuts.closeBatches();
        while (!batchesByFirstId.isEmpty()
                && nowNs - batchesByFirstId.firstEntry().getValue().createdNs() > MAX_AGE_NS) {
            batchesByFirstId.pollFirstEntry();
        }
    }

    /** Returns false if {@code replies} is malformed. */
    public boolean onReplies(int domain, ReplyBatch replies) {
        Session session = children.findSession(domain);
        if (session != null) {
            session.recordReply(environment.getTimeNs());
        }
        return ReplyReader.readReplies(replies, (answer, requestId) -> onReply(domain, requestId, answer));
    }

    private void onReply(int domain, long requestId, LegAnswer answer) {
        answeredRequestIds[domain] = Math.max(answeredRequestIds[domain], Math.min(requestId, lastRequestId));
        Batch batch = findBatch(requestId);
        if (batch != null) {
            batch.rounds().addAnswer((int) (requestId - batch.firstRequestId()), domain, answer);
            if (batch.rounds().isAnswered()) {
                batchesByFirstId.remove(batch.firstRequestId());
            }
        }
    }

    private @Nullable Batch findBatch(long requestId) {
        if (lastAnsweredBatch == null || !lastAnsweredBatch.hasRequest(requestId)) {
            Map.Entry<Long, Batch> entry = batchesByFirstId.floorEntry(requestId);
            lastAnsweredBatch = entry != null && entry.getValue().hasRequest(requestId) ? entry.getValue() : null;
        }
        return lastAnsweredBatch;
    }
}
