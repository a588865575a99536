package io.bulkhead.gateway.resource;

import com.fasterxml.jackson.core.JsonGenerator;
import io.bulkhead.gateway.http.ApiRequest;
import io.bulkhead.gateway.http.ApiRouter;
import io.bulkhead.gateway.http.Json;
import io.bulkhead.gateway.http.ProblemException;
import io.bulkhead.gateway.http.Tokens;
import io.bulkhead.gateway.parent.FlowHealths;
import io.bulkhead.gateway.parent.FlowMirror;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.model.EnumNames;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.SharedUsage;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowRecord;
import io.netty.channel.ChannelOption;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.net.impl.ConnectionBase;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ToLongFunction;

/**
 * Serves Server-Sent Events. A subscriber is only a position in the mirror, so a slow one uses no queue: it skips to
 * the latest event of each flow.
 */
public final class EventStreams implements FlowMirror.Listener {
    private static final int MAX_SUBSCRIBER_COUNT = 128;
    private static final int EVENTS_PER_WRITE = 128;
    private static final int EVENT_BYTES = 240;

    /** Vert.x's {@code writeQueueFull} does not count the bytes of the writes that wait for the socket. */
    private static final int MAX_UNWRITTEN_BYTES = 256 << 10;

    /**
     * Linux reports a full socket as writable only once a third of its buffer is free. With the default of up to 4 MiB,
     * a slow reader would count as blocked.
     */
    private static final int SEND_BUFFER_BYTES = 128 << 10;

    private static final long TICK_MS = 1_000;
    private static final int MAX_BLOCKED_TICK_COUNT = 30;

    /** Longer than an election. After that, the subscribers should try a gateway that can reach the leader. */
    private static final int MAX_LEADERLESS_TICK_COUNT = 5;

    private final Vertx vertx;
    private final ParentLink parent;
    private final FlowMirror mirror;
    private final Tokens tokens;
    private final List<Subscriber> subscribers = new CopyOnWriteArrayList<>();
    private final SharedUsage streams = new SharedUsage();
    private int leaderlessTickCount;

    public EventStreams(Vertx vertx, ParentLink parent, Tokens tokens) {
        this.vertx = vertx;
        this.parent = parent;
        this.mirror = parent.getMirror();
        this.tokens = tokens;
        mirror.addListener(this);
        vertx.setPeriodic(TICK_MS, unused -> onTick());
    }

    public void bindOperations(ApiRouter router) {
        router.bindOperation("streamEvents", this::streamEvents);
    }

    public int getSubscriberCount() {
        return subscribers.size();
    }

    @Override
    public void onFlowsChanged(List<FlowRecord> flows) {
        subscribers.forEach(Subscriber::sendEvents);
    }

    @Override
    public void onChangesLost(long sequence) {
        subscribers.stream()
                .filter(subscriber -> Math.max(subscriber.sequence, subscriber.resetSequence) < sequence)
                .forEach(Subscriber::close);
    }

    private Future<?> streamEvents(ApiRequest request) {
        String lastEventId = request.findHeader("Last-Event-ID");
        long afterSequence = lastEventId != null
                ? ApiRequest.parseLong("Last-Event-ID", lastEventId, 0, Long.MAX_VALUE)
                : request.getLongParameter("after", 0, Long.MAX_VALUE, -1);
        return parent.awaitCurrentMirror()
                .compose(unused -> request.checkRevocation())
                .map(unused -> {
                    if (!streams.hasRoom(request.getOwner(), 1, MAX_SUBSCRIBER_COUNT)) {
                        throw ProblemException.forUsage(streams, request.getOwner(), "event streams open");
                    }
                    if (!request.getResponse().closed()) {
                        new Subscriber(request).start(afterSequence);
                    }
                    return null;
                });
    }

    private void onTick() {
        leaderlessTickCount = parent.hasLeader() ? 0 : leaderlessTickCount + 1;
        subscribers.forEach(leaderlessTickCount > MAX_LEADERLESS_TICK_COUNT ? Subscriber::close : Subscriber::onTick);
    }

    /** {@code getId} returns the ID of an event. */
    private static Buffer encodeEvents(List<FlowRecord> flows, ToLongFunction<FlowRecord> getId) {
        ByteArrayOutputStream output = new ByteArrayOutputStream(flows.size() * EVENT_BYTES);
        try (JsonGenerator json = Json.MAPPER.createGenerator(output).setRootValueSeparator(null)) {
            for (FlowRecord flow : flows) {
                json.writeRaw("id: " + getId.applyAsLong(flow) + "\nevent: flow\ndata: ");
                json.writeStartObject();
                json.writeNumberField("sequence", flow.getSequence());
                json.writeStringField("id", flow.getSpec().getId());
                json.writeNumberField("revision", flow.getRevision());
                writeStatus(json, flow);
                json.writeStringField("cause", EnumNames.formatName(flow.getCause()));
                writeReceivers(json, flow);
                json.writeEndObject();
                json.writeRaw("\n\n");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Buffer.buffer(output.toByteArray());
    }

    private final class Subscriber {
        private final ApiRequest request;
        private final HttpServerResponse response;
        private long sequence;

        /** The mirror's sequence when a subscriber started without flows. It needs no delete up to there. */
        private long resetSequence;

        /** Until it has every flow, its events have ID 0, so that an interrupted copy starts again. */
        private boolean isCopying;

        private int unwrittenBytes;
        private int blockedTickCount;

        Subscriber(ApiRequest request) {
            this.request = request;
            this.response = request.getResponse();
        }

        /** A negative {@code afterSequence} starts now. */
        void start(long afterSequence) {
            ((ConnectionBase) request.getConnection())
                    .channel()
                    .config()
                    .setOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES);
            subscribers.add(this);
            streams.addAmount(request.getOwner(), 1);
            request.addEndHandler(this::unsubscribe);
            response.setChunked(true).putHeader("Content-Type", "text/event-stream");
            if (afterSequence < 0) {
                sequence = mirror.getSequence();
                // Lets the client resume if the stream ends before a flow changes. Some libraries ignore an ID without
                // data.
                response.write(": subscribed\nid: " + sequence + "\nevent: position\ndata: {}\n\n");
            } else if (mirror.canResume(afterSequence)) {
                sequence = afterSequence;
                response.write(": subscribed\n\n");
            } else {
                resetSequence = mirror.getSequence();
                isCopying = true;
                response.write("id: 0\nevent: reset\ndata: {}\n\n");
            }
            sendEvents();
        }

        void sendEvents() {
            while (subscribers.contains(this) && unwrittenBytes < MAX_UNWRITTEN_BYTES && isTokenActive()) {
                List<FlowRecord> flows = mirror.listChanges(sequence, EVENTS_PER_WRITE);
                if (flows.isEmpty()) {
                    return;
                }
                long lastSequence = flows.get(flows.size() - 1).getSequence();
                sequence = lastSequence;
                if (!isCopying) {
                    writeChunk(encodeEvents(flows, FlowRecord::getSequence));
                    continue;
                }
                isCopying = !mirror.listChanges(lastSequence, 1).isEmpty();
                // The last event's own sequence may precede a purged delete or a restore, and then cannot resume.
                long lastId = isCopying ? 0 : mirror.getSequence();
                writeChunk(encodeEvents(flows, flow -> flow.getSequence() == lastSequence ? lastId : 0));
            }
        }

        private void writeChunk(Buffer chunk) {
            int length = chunk.length();
            unwrittenBytes += length;
            // In a later event, so that a fast subscriber's backlog delays no request.
            response.write(chunk)
                    .onSuccess(unused -> vertx.runOnContext(event -> {
                        unwrittenBytes -= length;
                        blockedTickCount = 0;
                        sendEvents();
                    }));
        }

        void onTick() {
            if (!isTokenActive()) {
                close();
            } else if (unwrittenBytes == 0) {
                writeChunk(Buffer.buffer(": keep-alive\n\n"));
            } else if (++blockedTickCount > MAX_BLOCKED_TICK_COUNT) {
                unsubscribe();
                response.reset();
            }
        }

        /** The parent sends a revocation before the changes that follow it. */
        private boolean isTokenActive() {
            return tokens.getState(request.getToken()) == Tokens.State.ACTIVE;
        }

        private void unsubscribe() {
            if (subscribers.remove(this)) {
                streams.addAmount(request.getOwner(), -1);
            }
        }

        void close() {
            unsubscribe();
            response.end();
        }
    }

    private static void writeReceivers(JsonGenerator json, FlowRecord flow) throws IOException {
        if (flow.getReceiversCount() == 0) {
            return;
        }
        json.writeArrayFieldStart("receivers");
        for (FlowRecord receiver : flow.getReceiversList()) {
            json.writeStartObject();
            json.writeStringField("destination", receiver.getSpec().getDestination());
            writeStatus(json, receiver);
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private static void writeStatus(JsonGenerator json, FlowRecord flow) throws IOException {
        RefusalReason reason = FlowView.findReason(flow);
        FlowHealth health = FlowHealths.computeHealth(flow);
        json.writeStringField("state", EnumNames.formatName(flow.getState()));
        json.writeStringField("reason", reason == null ? null : EnumNames.formatName(reason));
        json.writeBooleanField("forwarding", FlowHealths.isForwarding(health));
        json.writeStringField("health", EnumNames.formatName(health.getLevel()));
        json.writeStringField("health_cause", FlowHealths.findCauseName(health));
    }
}
