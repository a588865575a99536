package io.bulkhead.replay;

import com.google.common.util.concurrent.Futures;
import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.bulkhead.attestation.wire.Output;
import io.bulkhead.attestation.wire.SessionInput;
import io.bulkhead.protocol.Connection;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.Role;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A peer's session, which the controller uses like a connection. Its state depends only on the ordered inputs. */
final class ReplaySession<I extends Message, O extends MessageLite> implements Connection<O> {
    private static final long WINDOW_BYTES = 4 << 20;
    private static final long KEEP_ALIVE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** One connection loss is reported by all replicas within their heartbeat timeout. */
    private static final long LOSS_REPORT_LIFETIME_NS = TimeUnit.SECONDS.toNanos(30);

    /** The controller's thread decodes a smaller message faster than it hands it over. */
    static final int MIN_HELPER_MESSAGE_BYTES = 2 << 10;

    /** A child's larger message is decoded while the controller serves the others. */
    private static final int MAX_UNDEFERRED_BYTES = 1 << 20;
    /** Of a message that has an object for every two bytes. */
    private static final long DECODING_NS_PER_BYTE = 40;

    private record DeferredAction(long dueNs, int byteCount, Runnable action) {}

    final Identity peer;
    final long number;

    private final String origin;
    private final StateMachine.Endpoint<I, O> endpoint;
    private final Parser<I> parser;
    private final Allowance allowance;
    private final Consumer<PendingOutput> outbox;
    private final Map<String, Long> lossTimesNsByReplica = new HashMap<>();
    private final Queue<DeferredAction> deferredActions = new ArrayDeque<>();
    private long inputCount = 1;
    private long outputCount;
    private long keptAliveOutputCount;
    private long keptAliveNs;
    private long sentBytes;
    private long acknowledgedBytes;
    private long deferredBytes;
    private long batchTimeNs;
    private boolean isClosed;

    ReplaySession(
            Identity peer,
            long number,
            StateMachine.Endpoint<I, O> endpoint,
            Allowance allowance,
            Consumer<PendingOutput> outbox) {
        this.peer = peer;
        this.number = number;
        this.endpoint = endpoint;
        this.allowance = allowance;
        this.outbox = outbox;
        origin = peer.toString();
        parser = DiscardUnknownFieldsParser.wrap(endpoint.parser());
    }

    @Override
    public void send(O message) {
        if (!isClosed) {
            sentBytes += peer.role() == Role.GATEWAY ? message.getSerializedSize() : 0;
            allowance.creditAnswer(message, batchTimeNs);
            addOutput(Output.newBuilder(), message);
        }
    }

    /** Only gateways receive bulk data. The size of a message to a child is not worth the controller's time. */
    @Override
    public boolean isWritable() {
        return sentBytes - acknowledgedBytes < WINDOW_BYTES;
    }

    @Override
    public void close(String reason) {
        if (!isClosed) {
            addOutput(Output.newBuilder().setCloseReason(reason), null);
            isClosed = true;
        }
    }

    boolean isClosed() {
        return isClosed;
    }

    void open(long nowNs) {
        batchTimeNs = nowNs;
        keptAliveNs = nowNs;
        addOutput(Output.newBuilder(), null);
        endpoint.handler().onConnected(this, peer.getPeerName());
    }

    void notifyDisconnection() {
        endpoint.handler().onDisconnected(this);
    }

    void countInput(SessionInput input) {
        inputCount++;
        acknowledgedBytes = Math.max(acknowledgedBytes, input.getAcknowledgedBytes());
    }

    /** The decoding of one message. Any thread may create and start it. */
    final class Decoding {
        private final FutureTask<@Nullable I> task;
        private final int byteCount;
        private boolean isStarted;

        Decoding(ByteString bytes) {
            task = new FutureTask<>(() -> decodeMessage(bytes));
            byteCount = bytes.size();
        }

        void start(Executor helpers) {
            if (!isStarted && byteCount >= MIN_HELPER_MESSAGE_BYTES && !isTooLarge()) {
                isStarted = true;
                helpers.execute(task);
            }
        }

        boolean belongsTo(ReplaySession<?, ?> session) {
            return session == ReplaySession.this;
        }

        private boolean isTooLarge() {
            return byteCount > endpoint.limits().maxMessageBytes();
        }

        /** Passes the message to the controller, on its thread. */
        void deliverMessage() {
            if (isTooLarge()) {
                close("a message has " + byteCount + " bytes; the limit is "
                        + endpoint.limits().maxMessageBytes());
            } else if (!isClosed) {
                task.run();
                I message = Futures.getUnchecked(task);
                if (message == null) {
                    close("a message is malformed");
                } else {
                    endpoint.handler().onMessage(ReplaySession.this, message);
                }
            }
        }
    }

    /** Starts to decode {@code bytes} unless {@code started} does, and returns the action that passes the message to the controller. */
    Runnable prepareDelivery(ByteString bytes, ReplaySession<?, ?>.@Nullable Decoding started, Executor helpers) {
        // A decoded message can be 30 times as large, so one that must wait for the allowance stays encoded.
        if (!allowance.hasTokens(batchTimeNs)) {
            return new Decoding(bytes)::deliverMessage;
        }
        ReplaySession<?, ?>.Decoding decoding =
                started != null && started.belongsTo(this) ? started : new Decoding(bytes);
        decoding.start(helpers);
        return decoding::deliverMessage;
    }

    /** Runs the action of an input of {@code byteCount} bytes after those of the earlier inputs. */
    void runInOrder(int byteCount, long nowNs, Runnable action) {
        long excessBytes = peer.role() == Role.CONTROLLER ? Math.max(0, byteCount - MAX_UNDEFERRED_BYTES) : 0;
        deferredActions.add(new DeferredAction(nowNs + excessBytes * DECODING_NS_PER_BYTE, byteCount, action));
        deferredBytes += byteCount;
        runDueActions(nowNs);
        if (!allowance.admitsBacklog(deferredActions.size(), deferredBytes)) {
            close(deferredActions.size() + " messages of " + deferredBytes + " bytes exceed the allowance of "
                    + peer.getPeerName());
        }
    }

    void runDueActions(long nowNs) {
        batchTimeNs = nowNs;
        while (!deferredActions.isEmpty()
                && deferredActions.element().dueNs - nowNs <= 0
                && allowance.tryAcquire(deferredActions.element().byteCount, nowNs)) {
            DeferredAction due = deferredActions.remove();
            deferredBytes -= due.byteCount;
            due.action.run();
        }
    }

    /** One replica may lie, so the session ends only when two have lost their connection to the peer. */
    void recordConnectionLoss(String replica, long nowNs) {
        lossTimesNsByReplica.values().removeIf(timeNs -> nowNs - timeNs > LOSS_REPORT_LIFETIME_NS);
        lossTimesNsByReplica.put(replica, nowNs);
        if (lossTimesNsByReplica.size() > 1) {
            close("two replicas have lost their connection to " + peer.name());
        }
    }

    void keepAlive(long nowNs) {
        if (nowNs - keptAliveNs >= KEEP_ALIVE_INTERVAL_NS) {
            if (outputCount == keptAliveOutputCount) {
                addOutput(Output.newBuilder(), null);
            }
            keptAliveOutputCount = outputCount;
            keptAliveNs = nowNs;
        }
    }

    private @Nullable I decodeMessage(ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            return null;
        }
    }

    private void addOutput(Output.Builder header, @Nullable MessageLite message) {
        header.setSession(number).setSequence(outputCount++).setInputCount(inputCount);
        outbox.accept(new PendingOutput(origin, peer.role() == Role.GATEWAY, header, message));
    }
}
