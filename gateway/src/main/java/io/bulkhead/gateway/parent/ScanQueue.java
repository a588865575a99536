package io.bulkhead.gateway.parent;

import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.LeaderMessage;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Paces the reads that scan a large table on the parent's controller thread. Equal reads that are waiting share one
 * request. None joins a request that is already sent, whose reply could miss an acknowledged change.
 */
public final class ScanQueue {
    private static final long QUEUE_TIMEOUT_MS = 5_000;
    private static final long MAX_IDLE_MS = 1_000;

    private final Vertx vertx;
    private final ParentLink parent;
    private final Map<GatewayMessage, Promise<LeaderMessage>> queue = new LinkedHashMap<>();
    private int freeSlotCount;

    /** @param slotCount how many requests the parent may have at a time */
    public ScanQueue(Vertx vertx, ParentLink parent, int slotCount) {
        this.vertx = vertx;
        this.parent = parent;
        freeSlotCount = slotCount;
    }

    /** As {@link ParentLink#sendRequest}, but also fails if the request gets no slot in time. */
    public Future<LeaderMessage> sendRequest(GatewayMessage.Builder request) {
        Future<LeaderMessage> reply =
                queue.computeIfAbsent(request.build(), this::createReply).future();
        sendNextRequest();
        return reply;
    }

    private Promise<LeaderMessage> createReply(GatewayMessage request) {
        Promise<LeaderMessage> reply = Promise.promise();
        long timerId = vertx.setTimer(QUEUE_TIMEOUT_MS, unused -> {
            if (queue.remove(request, reply)) {
                reply.fail(new ParentUnavailableException(
                        "the parent group did not answer the earlier reads within " + QUEUE_TIMEOUT_MS + " ms"));
            }
        });
        reply.future().onComplete(unused -> vertx.cancelTimer(timerId));
        return reply;
    }

    /** A slot idles for as long as its request took, which leaves the controller time for other work. */
    private void sendNextRequest() {
        if (freeSlotCount == 0 || queue.isEmpty()) {
            return;
        }
        Map.Entry<GatewayMessage, Promise<LeaderMessage>> next =
                queue.entrySet().iterator().next();
        queue.remove(next.getKey());
        freeSlotCount--;
        long startNs = System.nanoTime();
        parent.sendRequest(next.getKey().toBuilder()).onComplete(result -> {
            long durationMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
            vertx.setTimer(Math.min(durationMs + 1, MAX_IDLE_MS), unused -> {
                freeSlotCount++;
                sendNextRequest();
            });
            next.getValue().handle(result);
        });
    }
}
