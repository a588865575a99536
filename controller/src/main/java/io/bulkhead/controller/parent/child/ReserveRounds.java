package io.bulkhead.controller.parent.child;

import io.bulkhead.allocation.Step;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.ReplyBatch;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.allocation.ReplyReader;
import io.bulkhead.protocol.allocation.ReserveWriter;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sends every Reserve of this parent, and collects the replies by request ID. */
public final class ReserveRounds {
    /** A batch with an abandoned round may never be answered. By this age, each of its rounds has timed out. */
    private static final long MAX_AGE_NS = 30_000 * Timing.MS;

    /** Its rounds have consecutive request IDs. */
    private record Batch(long firstRequestId, long createdNs, RoundBatch rounds) {
        boolean hasRequest(long requestId) {
            return requestId >= firstRequestId && requestId - firstRequestId < rounds.getRoundCount();
        }
    }

    private final Children children;
    private final NavigableMap<Long, Batch> batchesByFirstId = new TreeMap<>();
    private @Nullable Batch openBatch;

    /** A child answers in order, so the next reply is usually for the same batch. */
    private @Nullable Batch lastAnsweredBatch;

    private long lastRequestId;
    private long requestCount;

    ReserveRounds(Children children) {
        this.children = children;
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
            Objects.requireNonNull(children.findSession(request.domain()))
                    .getReserves()
                    .addRequest(header, request.packed());
        }
        return openBatch.rounds().closeRound(listener);
    }

    /** Ends the step's batch, before any of its Reserves is sent. */
    public void closeBatch(long nowNs) {
        openBatch = null;
        while (!batchesByFirstId.isEmpty()
                && nowNs - batchesByFirstId.firstEntry().getValue().createdNs() > MAX_AGE_NS) {
            batchesByFirstId.pollFirstEntry();
        }
    }

    /** Returns false if {@code replies} is malformed. */
    public boolean onReplies(int domain, ReplyBatch replies) {
        return ReplyReader.readReplies(replies, (answer, requestId) -> onReply(domain, requestId, answer));
    }

    private void onReply(int domain, long requestId, LegAnswer answer) {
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
