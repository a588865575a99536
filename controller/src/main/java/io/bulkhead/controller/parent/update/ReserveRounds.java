package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.ReserveReply;
import io.bulkhead.routing.Step;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The rounds of Reserves that await replies, by request ID. */
final class ReserveRounds {
    /** A batch with a cancelled round may never be answered. By this age, each of its updates has timed out. */
    private static final long MAX_AGE_NS = 30_000 * Timing.MS;

    /** Its rounds have consecutive request IDs. */
    private record Batch(long firstRequestId, long createdNs, RoundBatch rounds, LongArrayList flowKeys) {
        boolean hasRequest(long requestId) {
            return requestId >= firstRequestId && requestId - firstRequestId < rounds.getRoundCount();
        }
    }

    private final NavigableMap<Long, Batch> batchesByFirstId = new TreeMap<>();
    private @Nullable Batch openBatch;

    /** A child answers in order, so the next reply is usually for the same batch. */
    private @Nullable Batch lastAnsweredBatch;

    private long lastRequestId;

    long getRoundCount() {
        return lastRequestId;
    }

    /** Gives {@code update} a request ID, and has it await a reply to each of {@code requests}. */
    void beginRound(Update update, List<Step.DomainRequest> requests, long nowNs) {
        update.requestId = ++lastRequestId;
        if (openBatch == null) {
            openBatch = new Batch(lastRequestId, nowNs, new RoundBatch(), new LongArrayList());
            batchesByFirstId.put(lastRequestId, openBatch);
        }
        for (Step.DomainRequest request : requests) {
            openBatch.rounds().addDomain(request.domain());
        }
        openBatch.flowKeys().add(update.flow.key);
        update.awaited = openBatch.rounds().closeRound(update);
    }

    /** Ends the step's batch, before any of its Reserves is sent. */
    void closeBatch(long nowNs) {
        openBatch = null;
        while (!batchesByFirstId.isEmpty()
                && nowNs - batchesByFirstId.firstEntry().getValue().createdNs() > MAX_AGE_NS) {
            batchesByFirstId.pollFirstEntry();
        }
    }

    /** Returns the update whose present round {@code reply} completes, or null. */
    @Nullable
    Update addReply(int domain, ReserveReply reply) {
        long requestId = reply.getRequestId();
        Batch batch = findBatch(requestId);
        if (batch == null) {
            return null;
        }
        int round = (int) (requestId - batch.firstRequestId());
        // Dry runs number their requests separately.
        if (batch.flowKeys().getLong(round) != reply.getFlowKey()
                || !batch.rounds().addAnswer(round, domain, reply.getAnswer())) {
            return null;
        }
        if (batch.rounds().isAnswered()) {
            batchesByFirstId.remove(batch.firstRequestId());
        }
        Update update = batch.rounds().getUpdate(round);
        return update.phase == Update.Phase.RESERVING && update.requestId == requestId ? update : null;
    }

    private @Nullable Batch findBatch(long requestId) {
        if (lastAnsweredBatch == null || !lastAnsweredBatch.hasRequest(requestId)) {
            Map.Entry<Long, Batch> entry = batchesByFirstId.floorEntry(requestId);
            lastAnsweredBatch = entry != null && entry.getValue().hasRequest(requestId) ? entry.getValue() : null;
        }
        return lastAnsweredBatch;
    }
}
