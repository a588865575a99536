package io.bulkhead.attestation;

import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.attestation.wire.FalseOutput;
import io.bulkhead.attestation.wire.Output;
import io.bulkhead.attestation.wire.SessionInput;
import io.bulkhead.protocol.Connection;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.Role;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One session, which its listener uses like a connection to a single honest leader. The methods of {@link Connection}
 * are thread-safe, and the others belong to the client's thread.
 */
final class ClientSession<I extends Message, O extends MessageLite> implements Connection<O> {
    private static final Logger LOG = LoggerFactory.getLogger(ClientSession.class);
    private static final Identity GROUP = new Identity(Role.CONTROLLER, Identity.PARENT_GROUP, Identity.PARENT_GROUP);

    /** A quarter of the replicas' window. */
    private static final long MAX_UNACKNOWLEDGED_BYTES = 1 << 20;

    /** The replicas read about this many inputs a second, and the next session would wait behind them. */
    private static final long MAX_ABANDONED_INPUT_COUNT = 1_000;

    /** Inputs are signed on the thread that also reads the outputs, which would wait behind a longer queue. */
    private static final int MAX_WRITABLE_UNSIGNED_COUNT = 64;

    /** Without this wait, a liar and one replica that connected late could end a session that the other two serve. */
    private static final long MAX_SKIPPED_TICKS = 400 / QuorumClient.TICK_INTERVAL_MS;

    final ReplicaClocks clocks;

    private final long generation;
    private final long number;
    private final ReplicaLinks links;
    private final StallTimer stallTimer;
    private final InputSigner signer;
    private final Executor clientExecutor;
    private final QuorumProtocol<I, O> protocol;
    private final Parser<I> parser;
    private final OutputMatcher matcher = new OutputMatcher(this::reportFalseOutput);
    private final Set<String> reportedReplicas = new HashSet<>();

    private final AtomicLong processedBytes = new AtomicLong();
    private final AtomicInteger unsignedCount = new AtomicInteger();
    private volatile long acknowledgedBytes;
    private volatile boolean isClosedByListener;
    private boolean hasEnded;
    private long sentCount;
    private long executedCount;
    private int skippedTicks;

    ClientSession(
            long generation,
            long number,
            ReplicaLinks links,
            StallTimer stallTimer,
            ReplicaClocks clocks,
            InputSigner signer,
            Executor clientExecutor,
            QuorumProtocol<I, O> protocol) {
        this.generation = generation;
        this.number = number;
        this.links = links;
        this.stallTimer = stallTimer;
        this.clocks = clocks;
        this.signer = signer;
        this.clientExecutor = clientExecutor;
        this.protocol = protocol;
        parser = DiscardUnknownFieldsParser.wrap(protocol.parser());
    }

    @Override
    public void send(O message) {
        if (!isClosedByListener) {
            unsignedCount.incrementAndGet();
            clientExecutor.execute(() -> {
                unsignedCount.decrementAndGet();
                sendInput(SessionInput.newBuilder()
                        .setMessage(clocks.stampInput(message).toByteString()));
            });
        }
    }

    @Override
    public boolean isWritable() {
        return links.isWritable() && unsignedCount.get() < MAX_WRITABLE_UNSIGNED_COUNT;
    }

    @Override
    public void close(String reason) {
        isClosedByListener = true;
        clientExecutor.execute(() -> end(reason));
    }

    void open() {
        stallTimer.startSession();
        sendInput(SessionInput.newBuilder());
    }

    void end(String reason) {
        if (hasEnded) {
            return;
        }
        LOG.info("Ending session {} of generation {}: {}", number, generation, reason);
        sendInput(SessionInput.newBuilder().setCloseReason(reason));
        hasEnded = true;
        if (sentCount - executedCount > MAX_ABANDONED_INPUT_COUNT) {
            links.closeConnections("they hold the backlog of an ended session");
        }
        if (executedCount > 0) {
            protocol.executor().execute(() -> protocol.listener().onDisconnected(this));
        }
    }

    boolean hasEnded() {
        return hasEnded;
    }

    long getGeneration() {
        return generation;
    }

    /** Outputs and inputs are never sent again, so a session that has lost one stalls, and is replaced. */
    void checkProgress() {
        skippedTicks = matcher.isNextOutputSkipped() ? skippedTicks + 1 : 0;
        if (stallTimer.advanceTick()) {
            end("no two replicas report progress");
        } else if (skippedTicks >= MAX_SKIPPED_TICKS) {
            end("two replicas have skipped an output, and the others do not confirm it");
        }
    }

    void addOutput(String replica, Output output) {
        if (hasEnded || output.getGeneration() != generation || output.getSession() != number) {
            return;
        }
        matcher.addOutput(replica, output);
        for (Output match = matcher.pollMatch(); match != null && !hasEnded; match = matcher.pollMatch()) {
            acceptOutput(match);
        }
    }

    private void acceptOutput(Output output) {
        skippedTicks = 0;
        if (executedCount == 0) {
            protocol.executor().execute(() -> protocol.listener().onConnected(this, GROUP));
        }
        if (output.getInputCount() > executedCount || output.getInputCount() == sentCount) {
            stallTimer.recordProgress();
        }
        executedCount = output.getInputCount();
        if (output.hasCloseReason()) {
            end("the parent closed it: " + output.getCloseReason());
        } else if (output.hasMessage()) {
            try {
                I message = clocks.stampOutput(parser.parseFrom(output.getMessage()));
                int byteCount = output.getMessage().size();
                protocol.executor().execute(() -> deliverMessage(message, byteCount));
            } catch (InvalidProtocolBufferException e) {
                end("malformed message: " + e.getMessage());
            }
        }
    }

    /** Runs on the listener's thread. */
    private void deliverMessage(I message, int byteCount) {
        if (processedBytes.addAndGet(byteCount) - acknowledgedBytes >= MAX_UNACKNOWLEDGED_BYTES) {
            clientExecutor.execute(this::sendAcknowledgement);
        }
        if (!isClosedByListener) {
            protocol.listener().onMessage(this, message);
        }
    }

    private void sendAcknowledgement() {
        if (processedBytes.get() - acknowledgedBytes >= MAX_UNACKNOWLEDGED_BYTES) {
            sendInput(SessionInput.newBuilder());
        }
    }

    private void reportFalseOutput(String replica, long sequence) {
        if (reportedReplicas.add(replica)) {
            LOG.warn("Output {} of {} contradicts that of two other replicas", sequence, replica);
            sendInput(SessionInput.newBuilder()
                    .setFalseOutput(FalseOutput.newBuilder().setReplica(replica).setSequence(sequence)));
        }
    }

    private void sendInput(SessionInput.Builder body) {
        if (!hasEnded) {
            acknowledgedBytes = processedBytes.get();
            clocks.recordInput(number + sentCount);
            SignedInput.Builder input = SignedInput.newBuilder()
                    .setGeneration(generation)
                    .setSession(number)
                    .setSequence(sentCount++)
                    .setBody(
                            body.setAcknowledgedBytes(acknowledgedBytes).build().toByteString());
            links.broadcast(signer.signInput(input));
        }
    }
}
