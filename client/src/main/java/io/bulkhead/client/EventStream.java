package io.bulkhead.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectReader;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import okhttp3.Call;
import okhttp3.OkHttpClient;
import okhttp3.Response;
import okhttp3.sse.EventSource;
import okhttp3.sse.EventSourceListener;
import okhttp3.sse.EventSources;
import org.jspecify.annotations.Nullable;

/** A subscription to flow events that resumes on any gateway after a failure, until it is closed. */
public final class EventStream implements AutoCloseable {
    /** A gateway sends a comment every second, so this much silence means that it is paused or cut off. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);

    private static final long RECONNECT_DELAY_MS = 50;
    private static final ObjectReader EVENT_READER = ApiJson.MAPPER.readerFor(FlowEvent.class);

    private final Gateways gateways;
    private final FlowEventListener listener;
    private final Thread thread = new Thread(this::followEvents, "bulkhead-events");
    private volatile @Nullable Call currentCall;
    private volatile boolean closed;
    private long lastSequence;

    /**
     * The events of an unfinished copy, which have ID 0. A gateway ends a stream that it cannot write to, and an interrupted
     * copy starts again, so a slow listener must get them only after the last one has been read.
     */
    private final Deque<String> undeliveredEvents = new ArrayDeque<>();

    /** Whether the listener may have flows, which a reset would discard. */
    private boolean hasState;

    EventStream(Gateways gateways, long afterSequence, FlowEventListener listener) {
        this.gateways = gateways;
        this.lastSequence = afterSequence;
        this.hasState = afterSequence != 0;
        this.listener = listener;
        thread.setDaemon(true);
        thread.start();
    }

    private void followEvents() {
        OkHttpClient client = gateways.createHttpClient(READ_TIMEOUT);
        int untrustedCount = 0;
        try {
            while (!closed) {
                int index = gateways.getCurrentIndex();
                try {
                    readEvents(client, index);
                    untrustedCount = 0;
                } catch (IOException e) {
                    if (Gateways.isTransient(e)) {
                        untrustedCount = 0;
                    } else if (!Gateways.isCertificateFailure(e) || ++untrustedCount == gateways.getGatewayCount()) {
                        throw e;
                    }
                }
                if (!closed) {
                    gateways.reportFailure(index);
                    Gateways.sleepBeforeRetry(RECONNECT_DELAY_MS);
                }
            }
        } catch (IOException e) {
            listener.onFailure(e);
        }
    }

    private void readEvents(OkHttpClient client, int index) throws IOException {
        Call call = client.newCall(gateways.createRequest(index, "/v1/events", Map.of())
                .header("Accept", "text/event-stream")
                .header("Last-Event-ID", Long.toString(lastSequence))
                .build());
        currentCall = call;
        undeliveredEvents.clear();
        if (closed) {
            return;
        }
        try (Response response = call.execute()) {
            if (!response.isSuccessful()) {
                throw Gateways.readProblem(response);
            }
            EventSources.processResponse(response, new EventSourceListener() {
                @Override
                public void onEvent(EventSource source, @Nullable String id, @Nullable String type, String data) {
                    dispatchEvent(id, type, data);
                }

                /** A broken connection is resumed. A failure to parse or handle an event would only recur. */
                @Override
                public void onFailure(EventSource source, @Nullable Throwable cause, @Nullable Response failed) {
                    if (cause instanceof RuntimeException && !closed) {
                        closed = true;
                        listener.onFailure(new IOException("cannot process the event stream: " + cause, cause));
                    }
                }
            });
        }
    }

    private void dispatchEvent(@Nullable String id, @Nullable String type, String data) {
        lastSequence = Long.parseLong(Objects.requireNonNull(id, "an event has no ID"));
        if ("reset".equals(type) && hasState) {
            hasState = false;
            listener.onReset();
        } else if ("flow".equals(type)) {
            undeliveredEvents.add(data);
        }
        while (lastSequence != 0 && !undeliveredEvents.isEmpty() && !closed) {
            hasState = true;
            try {
                listener.onEvent(EVENT_READER.readValue(undeliveredEvents.remove()));
            } catch (JsonProcessingException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** Returns once the listener has had its last call. The listener itself must not call this. */
    @Override
    public void close() throws InterruptedIOException {
        closed = true;
        Call call = currentCall;
        if (call != null) {
            call.cancel();
        }
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while closing the event stream");
        }
    }
}
