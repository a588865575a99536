package io.bulkhead.gateway.domain;

import io.bulkhead.gateway.http.ProblemException;
import io.bulkhead.protocol.InteriorReply;
import io.bulkhead.protocol.InteriorRequest;
import io.bulkhead.transport.Address;
import io.bulkhead.transport.MessageClient;
import io.bulkhead.transport.MessageProtocol;
import io.bulkhead.transport.PeerLimits;
import io.bulkhead.transport.Transport;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Connects to a domain while requests need it, so that an idle gateway costs the domains nothing. */
public final class DomainLinks {
    /** Covers a handshake and an election, and leaves time for the parent's part of a request. */
    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(4);

    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration STALE_RETRY_INTERVAL = Duration.ofMillis(25);

    private final Vertx vertx;
    private final Context context;
    private final Transport transport;
    private final Map<String, List<Address>> addressesByDomain;
    private final Map<String, DomainLink> links = new HashMap<>();

    /** {@code context} is that of the event loop that makes every call. */
    public DomainLinks(Context context, Transport transport, Map<String, List<Address>> addressesByDomain) {
        vertx = context.owner();
        this.context = context;
        this.transport = transport;
        this.addressesByDomain = addressesByDomain;
    }

    /** Fails with a {@link ProblemException} if the domain declines or does not answer. The reply is untrusted. */
    public Future<InteriorReply> sendRequest(String domain, InteriorRequest.Builder request) {
        return sendUntilCurrent(domain, request, System.nanoTime() + REPLY_TIMEOUT.toNanos());
    }

    /** Repeats the request while the domain lacks its {@code min_drain_revision}. */
    private Future<InteriorReply> sendUntilCurrent(String domain, InteriorRequest.Builder request, long deadlineNs) {
        return sendOnce(domain, request).compose(reply -> {
            if (reply.getCode() != InteriorReply.Code.STALE) {
                return Future.succeededFuture(reply);
            }
            if (System.nanoTime() - deadlineNs > 0) {
                throw ProblemException.forField(
                        503, "domain", domain, "has not received its latest drain or undrain from its parent");
            }
            return vertx.timer(STALE_RETRY_INTERVAL.toMillis())
                    .compose(unused -> sendUntilCurrent(domain, request, deadlineNs));
        });
    }

    private Future<InteriorReply> sendOnce(String domain, InteriorRequest.Builder request) {
        List<Address> addresses = addressesByDomain.get(domain);
        if (addresses == null) {
            return Future.failedFuture(ProblemException.forField(
                    409, "domain", domain, "has no addresses in the gateway's configuration"));
        }
        DomainLink link = links.computeIfAbsent(domain, unused -> openLink(domain, addresses));
        ProblemException timeoutError = ProblemException.forField(
                503, "domain", domain, "did not answer within " + REPLY_TIMEOUT.toMillis() + " ms");
        Future<InteriorReply> reply = link.sendRequest(request, REPLY_TIMEOUT, timeoutError);
        long requestId = link.getLastRequestId();
        vertx.setTimer(IDLE_TIMEOUT.toMillis(), unused -> {
            if (link.getLastRequestId() == requestId) {
                closeLink(domain, link);
            }
        });
        return reply.map(answer -> {
            if (answer.getCode() == InteriorReply.Code.DECLINED) {
                throw ProblemException.forField(409, "domain", domain, "declines to share its interior");
            }
            return answer;
        });
    }

    /** Sends {@code request} to each of {@code domains}. Never fails: the result lacks a domain that gave no reply. */
    public Future<Map<String, InteriorReply>> broadcastRequest(List<String> domains, InteriorRequest.Builder request) {
        return broadcastRequest(domains, unused -> request);
    }

    public Future<Map<String, InteriorReply>> broadcastRequest(
            List<String> domains, Function<String, InteriorRequest.Builder> requestFactory) {
        Map<String, InteriorReply> replies = new TreeMap<>();
        return Future.join(domains.stream()
                        .map(domain -> sendRequest(domain, requestFactory.apply(domain))
                                .andThen(reply -> {
                                    if (reply.succeeded()) {
                                        replies.put(domain, reply.result());
                                    }
                                }))
                        .toList())
                .transform(unused -> Future.succeededFuture(replies));
    }

    private DomainLink openLink(String domain, List<Address> addresses) {
        DomainLink link = new DomainLink(vertx);
        var protocol = new MessageProtocol<>(
                InteriorReply.parser(),
                peer -> peer.isControllerOf(domain),
                PeerLimits.CHILD,
                task -> context.runOnContext(unused -> task.run()),
                link);
        try {
            for (Address address : addresses) {
                link.clients.add(transport.connect(address, protocol));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create the TLS context for domain " + domain, e);
        }
        return link;
    }

    private void closeLink(String domain, DomainLink link) {
        links.remove(domain, link);
        // A close waits for the transport's thread.
        vertx.executeBlocking(() -> {
            link.clients.forEach(MessageClient::close);
            return link;
        });
    }
}
