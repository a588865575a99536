package io.bulkhead.gateway.parent;

import io.bulkhead.model.FlowLimits;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.Envelope;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.GetSequence;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.Leadership;
import io.bulkhead.protocol.MultipartConnection;
import io.bulkhead.protocol.Subscribe;
import io.bulkhead.protocol.TokenSet;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.Identity;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the parent's controller requests, and mirrors its state. A request that is unanswered when the session
 * ends is sent again; its idempotency key makes that safe. Only the gateway's event loop uses this class.
 */
public final class ParentLink implements ConnectionListener<LeaderMessage, GatewayMessage> {
    private static final Logger LOG = LoggerFactory.getLogger(ParentLink.class);

    private record PendingRequest(GatewayMessage message, Promise<LeaderMessage> reply) {}

    private record SequenceWaiter(long sequence, Promise<Void> promise) {}

    private final Vertx vertx;
    private final Duration timeout;
    private final FlowMirror mirror = new FlowMirror();
    private final Map<Long, PendingRequest> pendingRequests = new LinkedHashMap<>();
    private final Map<Connection<GatewayMessage>, MultipartConnection<LeaderMessage, GatewayMessage>> sessions =
            new HashMap<>();
    private final List<SequenceWaiter> sequenceWaiters = new ArrayList<>();

    private InventoryIndex inventory = new InventoryIndex(ParentInventory.getDefaultInstance());
    private @Nullable TokenSet tokenSet;
    private @Nullable Connection<GatewayMessage> leader;
    private long leaderLostAtNs = System.nanoTime();
    private long sessionCount;
    private long term;
    private long restoreTerm;
    private LongSupplier parentHeapSupplier = () -> 0;
    private Consumer<TokenSet> tokenListener = tokens -> {};
    private long lastRequestId;
    private long lastAnsweredRequestId;
    private @Nullable Future<LeaderMessage> roundTrip;

    /** @param timeout how long a request waits for a leader and its answer */
    public ParentLink(Vertx vertx, Duration timeout) {
        this.vertx = vertx;
        this.timeout = timeout;
    }

    /** {@code supplier} returns the heap limit of the parent's replicas, in bytes. */
    public void setParentHeapSupplier(LongSupplier supplier) {
        parentHeapSupplier = supplier;
    }

    /** {@code listener} gets each token set before any request uses it. */
    public void setTokenListener(Consumer<TokenSet> listener) {
        tokenListener = listener;
    }

    /** Returns how many flows both this gateway and the parent can hold. */
    public int getMaxFlowCount() {
        return Math.min(
                FlowLimits.GATEWAY.computeMaxFlowCount(Runtime.getRuntime().maxMemory()),
                FlowLimits.computeParentMaxFlowCount(
                        parentHeapSupplier.getAsLong(), inventory.getInventory().getAuditLogMib()));
    }

    public FlowMirror getMirror() {
        return mirror;
    }

    public InventoryIndex getInventory() {
        return inventory;
    }

    /** Returns null until a leader has said which tokens are revoked. */
    public @Nullable TokenSet getTokenSet() {
        return tokenSet;
    }

    public long getTerm() {
        return term;
    }

    /** Increases with each session. The feed may omit what happened between two. */
    public long getSessionCount() {
        return sessionCount;
    }

    public boolean hasLeader() {
        return leader != null;
    }

    /** Fails with {@link ParentUnavailableException} after the timeout, or at once during a longer outage. */
    public Future<LeaderMessage> sendRequest(GatewayMessage.Builder request) {
        if (leader == null && System.nanoTime() - leaderLostAtNs > timeout.toNanos()) {
            return Future.failedFuture(new ParentUnavailableException("the parent group has no reachable leader"));
        }
        long requestId = ++lastRequestId;
        PendingRequest pending =
                new PendingRequest(request.setRequestId(requestId).build(), Promise.promise());
        pendingRequests.put(requestId, pending);
        if (leader != null) {
            leader.send(pending.message());
        }
        return applyTimeout(pending.reply(), () -> pendingRequests.remove(requestId));
    }

    /** Completes once the mirror has every change that was acknowledged, by any gateway, before this call. */
    public Future<Void> awaitCurrentMirror() {
        return fetchMirrorTimeMs().mapEmpty();
    }

    /** As {@link #awaitCurrentMirror}, and returns the parent's time up to which the mirror is complete. */
    public Future<Long> fetchMirrorTimeMs() {
        return fetchMirrorTimeMs(createSequenceRequest());
    }

    /** The same for another request that is answered with a sequence. */
    public Future<Long> fetchMirrorTimeMs(GatewayMessage.Builder request) {
        return sendRequest(request).compose(reply -> {
            long timeMs = reply.getSequenceReply().getTimeMs();
            SequenceWaiter waiter = new SequenceWaiter(reply.getSequenceReply().getSequence(), Promise.promise());
            if (mirror.hasReached(waiter.sequence())) {
                return Future.succeededFuture(timeMs);
            }
            sequenceWaiters.add(waiter);
            return applyTimeout(waiter.promise(), () -> sequenceWaiters.remove(waiter))
                    .map(timeMs);
        });
    }

    public long getLastRequestId() {
        return lastRequestId;
    }

    /**
     * Completes once a request later than {@code requestId} is answered. The token set then has every change that any
     * gateway had acknowledged while {@code requestId} was the last. Concurrent callers share one request.
     */
    public Future<Void> awaitReplyAfter(long requestId) {
        if (lastAnsweredRequestId > requestId) {
            return Future.succeededFuture();
        }
        if (roundTrip == null || roundTrip.isComplete()) {
            roundTrip = sendRequest(createSequenceRequest());
        }
        return roundTrip.compose(unused -> awaitReplyAfter(requestId));
    }

    @Override
    public void onConnected(Connection<GatewayMessage> connection, Identity peer) {
        LOG.debug("Connected to {}", peer.name());
    }

    @Override
    public void onMessage(Connection<GatewayMessage> connection, LeaderMessage message) {
        sessions.computeIfAbsent(connection, this::createSession).receiveMessage(message, Long.MAX_VALUE);
    }

    private MultipartConnection<LeaderMessage, GatewayMessage> createSession(Connection<GatewayMessage> connection) {
        return new MultipartConnection<>(
                connection,
                Envelope.LEADER,
                Envelope.GATEWAY,
                (task, onDone) -> {
                    task.run();
                    onDone.run();
                },
                message -> dispatchMessage(Objects.requireNonNull(sessions.get(connection)), message));
    }

    private void dispatchMessage(Connection<GatewayMessage> session, LeaderMessage message) {
        if (message.hasLeadership()) {
            followLeader(session, message.getLeadership());
        } else if (session == leader) {
            onLeaderMessage(message);
        }
    }

    @Override
    public void onDisconnected(Connection<GatewayMessage> connection) {
        Connection<GatewayMessage> session = sessions.remove(connection);
        if (session != null && session == leader) {
            LOG.info("Lost the session with the parent's term {}", term);
            leader = null;
            leaderLostAtNs = System.nanoTime();
        }
    }

    private void followLeader(Connection<GatewayMessage> connection, Leadership leadership) {
        LOG.info("Following the parent's term {}", leadership.getTerm());
        if (leadership.getTerm() < term || leadership.getRestoreTerm() != restoreTerm) {
            // The group was restored from a backup, so its feed does not continue the mirror.
            mirror.clear();
        }
        // A waiting change was authorized by the tokens from before the restore.
        if (tokenSet != null && leadership.getRestoreTerm() != restoreTerm) {
            List<PendingRequest> changes = pendingRequests.values().stream()
                    .filter(pending -> pending.message().hasCaller())
                    .toList();
            pendingRequests.values().removeAll(changes);
            changes.forEach(
                    change -> change.reply().tryFail(new ParentUnavailableException("the parent group was restored")));
        }
        leader = connection;
        sessionCount++;
        term = leadership.getTerm();
        restoreTerm = leadership.getRestoreTerm();
        tokenSet = leadership.getTokenSet();
        if (!leadership.getInventory().equals(inventory.getInventory())) {
            inventory = new InventoryIndex(leadership.getInventory());
        }
        connection.send(GatewayMessage.newBuilder()
                .setSubscribe(Subscribe.newBuilder().setAfterSequence(mirror.getSequence()))
                .build());
        // The revocations that old disks have lost must precede the waiting requests.
        List<PendingRequest> unanswered = List.copyOf(pendingRequests.values());
        tokenListener.accept(tokenSet);
        unanswered.forEach(pending -> connection.send(pending.message()));
    }

    private void onLeaderMessage(LeaderMessage message) {
        if (message.hasFeed()) {
            mirror.applyFeed(message.getFeed());
            List<SequenceWaiter> satisfied = sequenceWaiters.stream()
                    .filter(waiter -> mirror.hasReached(waiter.sequence()))
                    .toList();
            sequenceWaiters.removeIf(waiter -> mirror.hasReached(waiter.sequence()));
            satisfied.forEach(waiter -> waiter.promise().tryComplete());
        } else if (message.hasTokenSet()) {
            tokenSet = message.getTokenSet();
            tokenListener.accept(tokenSet);
        } else {
            PendingRequest pending = pendingRequests.remove(message.getRequestId());
            if (pending != null) {
                lastAnsweredRequestId = Math.max(lastAnsweredRequestId, message.getRequestId());
                pending.reply().tryComplete(message);
            }
        }
    }

    private <T> Future<T> applyTimeout(Promise<T> promise, Runnable onTimeout) {
        long timerId = vertx.setTimer(timeout.toMillis(), unused -> {
            onTimeout.run();
            promise.tryFail(new ParentUnavailableException(
                    "the parent group did not answer within " + timeout.toMillis() + " ms"));
        });
        return promise.future().andThen(unused -> vertx.cancelTimer(timerId));
    }

    private static GatewayMessage.Builder createSequenceRequest() {
        return GatewayMessage.newBuilder().setGetSequence(GetSequence.getDefaultInstance());
    }
}
