package io.bulkhead.simulator.cluster;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RequestSplitter;
import io.bulkhead.model.RequestSplitter.Part;
import io.bulkhead.protocol.Caller;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.FlowChange;
import io.bulkhead.protocol.FlowFeed;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.GetOverview;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.Leadership;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.Overview;
import io.bulkhead.protocol.SetQuarantine;
import io.bulkhead.protocol.Submit;
import io.bulkhead.protocol.Subscribe;
import io.bulkhead.simulator.runtime.Host;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client and its gateway in one. It sends each flow's requests in order until they are acknowledged. */
public final class Operator implements PeerHandler<LeaderMessage, GatewayMessage> {
    /** Observes the requests and their results. Each of a stream's {@code destinations} is a flow of its own. */
    public interface Listener {
        /** {@code spec} is null for a delete. */
        void onRequest(String flowId, @Nullable FlowSpec spec);

        /** The oldest unacknowledged request of the flow was answered. */
        void onAcknowledged(String flowId, Outcome outcome);

        void onRecord(FlowRecord record);
    }

    private static final long OVERVIEW_INTERVAL_NS = 100 * MILLISECOND_NS;

    private final Scheduler scheduler;
    private final Host host;
    private final List<Listener> listeners = new ArrayList<>();
    private final Map<String, ArrayDeque<GatewayMessage>> requestsByFlow = new LinkedHashMap<>();
    private final Map<Long, String> flowIdsByRequest = new HashMap<>();
    private final RequestSplitter splitter = new RequestSplitter();
    private final ListMultimap<String, List<Part>> unacknowledgedParts = ArrayListMultimap.create();
    private final Map<String, FlowRecord> records = new HashMap<>();
    private final Map<Long, Consumer<LeaderMessage>> replyHandlers = new HashMap<>();
    private final List<GatewayMessage> pendingReleases = new ArrayList<>();
    private @Nullable Connection<GatewayMessage> leader;
    private @Nullable Overview overview;
    private Leadership leadership = Leadership.getDefaultInstance();
    private long feedSequence;
    private long lastRequestId;

    Operator(Scheduler scheduler) {
        this.scheduler = scheduler;
        host = new Host(scheduler, "operator");
        host.repeat(
                OVERVIEW_INTERVAL_NS,
                () -> send(createRequest()
                        .setGetOverview(GetOverview.getDefaultInstance())
                        .build()));
    }

    public Host getHost() {
        return host;
    }

    public void addListener(Listener listener) {
        listeners.add(listener);
    }

    public void putFlow(FlowSpec spec) {
        submitChange(spec.getId(), spec, FlowChange.newBuilder().setPut(spec));
    }

    public void deleteFlow(String flowId) {
        submitChange(flowId, null, FlowChange.newBuilder().setDelete(flowId));
    }

    /** Lifts a domain's quarantine and suspicion. */
    public void releaseDomain(String domainId) {
        GatewayMessage request = createRequest()
                .setSetQuarantine(SetQuarantine.newBuilder().setDomain(domainId))
                .build();
        pendingReleases.add(request);
        replyHandlers.put(request.getRequestId(), reply -> pendingReleases.remove(request));
        send(request);
    }

    /** Sends any request to the parent's leader. It is not retried. */
    public void sendRequest(GatewayMessage.Builder request, Consumer<LeaderMessage> onReply) {
        replyHandlers.put(++lastRequestId, onReply);
        send(request.setRequestId(lastRequestId).build());
    }

    /** Returns the flow's latest record in the change feed. */
    public @Nullable FlowRecord findRecord(String flowId) {
        return records.get(flowId);
    }

    public @Nullable FlowState findState(String flowId) {
        FlowRecord record = records.get(flowId);
        return record == null ? null : record.getState();
    }

    /** Returns the message with which the latest leader announced itself. */
    public Leadership getLeadership() {
        return leadership;
    }

    /** Returns the current leader's latest overview. */
    public @Nullable Overview findOverview() {
        return overview;
    }

    public boolean hasUnacknowledgedRequests() {
        return !requestsByFlow.isEmpty();
    }

    private GatewayMessage.Builder createRequest() {
        return GatewayMessage.newBuilder().setRequestId(++lastRequestId);
    }

    private void submitChange(String flowId, @Nullable FlowSpec spec, FlowChange.Builder change) {
        List<Part> parts = splitter.splitRequest(flowId, spec);
        unacknowledgedParts.put(flowId, parts);
        parts.forEach(part -> listeners.forEach(listener -> listener.onRequest(part.flowId(), part.spec())));
        GatewayMessage.Builder request = createRequest();
        request.setSubmit(Submit.newBuilder().addChanges(change))
                .setCaller(Caller.newBuilder().setName("operator").setIdempotencyKey(request.getRequestId()));
        flowIdsByRequest.put(request.getRequestId(), flowId);
        ArrayDeque<GatewayMessage> queue = requestsByFlow.computeIfAbsent(flowId, unused -> new ArrayDeque<>());
        queue.add(request.build());
        if (queue.size() == 1) {
            send(queue.element());
        }
    }

    private void send(GatewayMessage message) {
        if (leader != null) {
            leader.send(message);
        }
    }

    @Override
    public void onConnected(Connection<GatewayMessage> connection, String peerName) {
        // The connection is of use only once its leader has announced itself.
    }

    @Override
    public void onMessage(Connection<GatewayMessage> connection, LeaderMessage message) {
        Consumer<LeaderMessage> replyHandler = replyHandlers.remove(message.getRequestId());
        if (replyHandler != null) {
            replyHandler.accept(message);
        } else if (message.hasLeadership() && message.getLeadership().getTerm() >= leadership.getTerm()) {
            leadership = message.getLeadership();
            leader = connection;
            overview = null;
            Subscribe.Builder subscribe = Subscribe.newBuilder().setAfterSequence(feedSequence);
            send(createRequest().setSubscribe(subscribe).build());
            requestsByFlow.values().forEach(queue -> send(queue.element()));
            pendingReleases.forEach(this::send);
        } else if (message.hasSubmitReply()) {
            // An acknowledgement binds the system, even if it comes from a deposed leader.
            acknowledgeRequest(message.getRequestId(), message.getSubmitReply().getOutcomes(0));
        } else if (message.hasFeed() && connection.equals(leader)) {
            applyFeed(message.getFeed());
        } else if (message.hasOverview() && connection.equals(leader)) {
            overview = message.getOverview();
        }
    }

    private void acknowledgeRequest(long requestId, Outcome outcome) {
        String flowId = flowIdsByRequest.get(requestId);
        ArrayDeque<GatewayMessage> queue = flowId == null ? null : requestsByFlow.get(flowId);
        if (flowId == null || queue == null) {
            return;
        }
        if (outcome.getCode() == Outcome.Code.FLOW_LIMIT) {
            // A liar can claim to have no room for its own flows. The parent stores that answer under the request's
            // key.
            GatewayMessage.Builder retry = queue.remove().toBuilder();
            retry.setRequestId(++lastRequestId).getCallerBuilder().setIdempotencyKey(lastRequestId);
            flowIdsByRequest.remove(requestId);
            flowIdsByRequest.put(lastRequestId, flowId);
            queue.addFirst(retry.build());
        }
        if (outcome.getCode() == Outcome.Code.OVERLOADED || outcome.getCode() == Outcome.Code.FLOW_LIMIT) {
            GatewayMessage request = queue.element();
            scheduler.schedule(OVERVIEW_INTERVAL_NS, () -> send(request));
            return;
        }
        flowIdsByRequest.remove(requestId);
        queue.remove();
        if (queue.isEmpty()) {
            requestsByFlow.remove(flowId);
        } else {
            send(queue.element());
        }
        for (Part part : unacknowledgedParts.get(flowId).remove(0)) {
            listeners.forEach(listener -> listener.onAcknowledged(part.flowId(), outcome));
        }
    }

    private void applyFeed(FlowFeed feed) {
        if (feed.getReset()) {
            records.clear();
        }
        for (FlowRecord record : feed.getFlowsList()) {
            records.put(record.getSpec().getId(), record);
            listeners.forEach(listener -> listener.onRecord(record));
        }
        feedSequence = feed.getSequence();
    }

    @Override
    public void onDisconnected(Connection<GatewayMessage> connection) {
        if (connection.equals(leader)) {
            leader = null;
            overview = null;
        }
    }
}
