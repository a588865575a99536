package io.bulkhead.gateway.parent;

import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.LeaderMessage;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Paces the reads that scan a large table on the parent's controller thread. Equal reads that are waiting share one
 * request. None joins a request that is already sent, whose reply could miss an acknowledged change. Tokens take turns.
 */
public final class ScanQueue {
    private static final long QUEUE_TIMEOUT_MS = 5_000;
    private static final long MAX_IDLE_MS = 1_000;

    private record WaitingRead(Set<String> owners, Promise<LeaderMessage> reply) {}

    private final Vertx vertx;
    private final ParentLink parent;
    private final Map<GatewayMessage, WaitingRead> queue = new LinkedHashMap<>();
    private final Map<String, Long> lastTurnsByOwner = new HashMap<>();
    private final long maxIdleMs;
    private long turnCount;
    private int freeSlotCount;

    /**
     * @param slotCount how many requests the parent may have at a time
     * @param isPaced false for reads that the parent runs in the background
     */
    public ScanQueue(Vertx vertx, ParentLink parent, int slotCount, boolean isPaced) {
        maxIdleMs = isPaced ? MAX_IDLE_MS : 1;
        this.vertx = vertx;
        this.parent = parent;
        freeSlotCount = slotCount;
    }

    /** As {@link ParentLink#sendRequest}, but also fails if the request gets no slot in time. */
    public Future<LeaderMessage> sendRequest(String owner, GatewayMessage.Builder request) {
        WaitingRead read = queue.computeIfAbsent(request.build(), this::createRead);
        read.owners().add(owner);
        sendNextRequest();
        return read.reply().future();
    }

    private WaitingRead createRead(GatewayMessage request) {
        Promise<LeaderMessage> reply = Promise.promise();
        WaitingRead read = new WaitingRead(new HashSet<>(), reply);
        long timerId = vertx.setTimer(QUEUE_TIMEOUT_MS, unused -> {
            if (queue.remove(request, read)) {
                reply.fail(new ParentUnavailableException(
                        "the parent group did not answer the earlier reads within " + QUEUE_TIMEOUT_MS + " ms"));
            }
        });
        reply.future().onComplete(unused -> vertx.cancelTimer(timerId));
        return read;
    }

    /** A slot idles for as long as its request took, which leaves the controller time for other work. */
    private void sendNextRequest() {
        if (freeSlotCount == 0 || queue.isEmpty()) {
            return;
        }
        Map.Entry<GatewayMessage, WaitingRead> next =
                Collections.min(queue.entrySet(), Comparator.comparingLong(entry -> getLastTurn(entry.getValue())));
        turnCount++;
        next.getValue().owners().forEach(owner -> lastTurnsByOwner.put(owner, turnCount));
        queue.remove(next.getKey());
        freeSlotCount--;
        long startNs = System.nanoTime();
        parent.sendRequest(next.getKey().toBuilder()).onComplete(result -> {
            long durationMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
            vertx.setTimer(Math.min(durationMs + 1, maxIdleMs), unused -> {
                freeSlotCount++;
                sendNextRequest();
            });
            next.getValue().reply().handle(result);
        });
    }

    private long getLastTurn(WaitingRead read) {
        return read.owners().stream()
                .mapToLong(owner -> lastTurnsByOwner.getOrDefault(owner, 0L))
                .min()
                .orElseThrow();
    }
}
