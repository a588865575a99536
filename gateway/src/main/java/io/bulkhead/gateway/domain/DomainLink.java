package io.bulkhead.gateway.domain;

import io.bulkhead.gateway.http.ProblemException;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.InteriorReply;
import io.bulkhead.protocol.InteriorRequest;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.MessageClient;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The connections to one domain's replicas. A request goes to each replica that claims to lead, now or before its
 * timeout; only the real leader can answer. Only the gateway's event loop uses this class.
 */
final class DomainLink implements ConnectionListener<InteriorReply, InteriorRequest> {
    private record PendingRequest(InteriorRequest message, Promise<InteriorReply> reply) {}

    final List<MessageClient> clients = new ArrayList<>();

    private final Vertx vertx;
    private final Set<Connection<InteriorRequest>> leaders = new LinkedHashSet<>();
    private final Map<Long, PendingRequest> pendingRequests = new LinkedHashMap<>();
    private long lastRequestId;

    DomainLink(Vertx vertx) {
        this.vertx = vertx;
    }

    long getLastRequestId() {
        return lastRequestId;
    }

    /** Fails with {@code timeoutError} if no reply has arrived after {@code timeout}. */
    Future<InteriorReply> sendRequest(
            InteriorRequest.Builder request, Duration timeout, ProblemException timeoutError) {
        long requestId = ++lastRequestId;
        PendingRequest pending =
                new PendingRequest(request.setRequestId(requestId).build(), Promise.promise());
        pendingRequests.put(requestId, pending);
        leaders.forEach(leader -> leader.send(pending.message()));
        long timerId =
                vertx.setTimer(timeout.toMillis(), unused -> pending.reply().tryFail(timeoutError));
        return pending.reply().future().andThen(unused -> {
            pendingRequests.remove(requestId);
            vertx.cancelTimer(timerId);
        });
    }

    @Override
    public void onConnected(Connection<InteriorRequest> connection, Identity peer) {
        // A follower says nothing until it is elected.
    }

    @Override
    public void onMessage(Connection<InteriorRequest> connection, InteriorReply reply) {
        PendingRequest answered = pendingRequests.get(reply.getRequestId());
        if (answered != null) {
            answered.reply().tryComplete(reply);
        } else if (reply.getIsLeader() && leaders.add(connection)) {
            pendingRequests.values().forEach(pending -> connection.send(pending.message()));
        }
    }

    @Override
    public void onDisconnected(Connection<InteriorRequest> connection) {
        leaders.remove(connection);
    }
}
