package io.bulkhead.softswitch.link;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Lossless, ordered messages to and from one peer over datagrams, by go-back-N. The window is smaller than the peer's
 * socket buffer, so a paused peer causes a backlog here rather than loss there. Either side may restart.
 *
 * <p>A datagram is a header (session, sequence, oldest unacknowledged sequence, acknowledged session, next expected
 * sequence) and length-prefixed messages. One without messages is only an acknowledgement.
 */
public final class ReliableChannel {
    public static final int MAX_DATAGRAM_LENGTH = 32 * 1024;

    private static final int HEADER_LENGTH = 5 * Long.BYTES;
    private static final int MAX_PAYLOAD_LENGTH = MAX_DATAGRAM_LENGTH - HEADER_LENGTH;
    /**
     * The window counts datagrams, so that small messages wait in the backlog and are packed together. A window of a
     * thousand small datagrams, all sent again at each timeout, congests a slow machine for good.
     */
    private static final int MAX_WINDOW_COUNT = 32;

    /** About 10 s of the traffic between two full-size hosts. */
    private static final int MAX_BACKLOG_BYTES = 64 << 20;

    /** A busy sender must not wait for the receiver's timer. */
    private static final int MAX_OWED_COUNT = MAX_WINDOW_COUNT / 4;

    /** Above the interval of the links' hellos, so that an acknowledgement travels with the next one. */
    private static final long ACKNOWLEDGEMENT_DELAY_NS = 120_000_000;

    private static final long MIN_TIMEOUT_NS = 300_000_000;
    private static final long MAX_TIMEOUT_NS = 600_000_000;

    private final long session;
    private final Consumer<byte[]> datagramSender;
    private final Consumer<byte[]> messageReceiver;
    private final Queue<byte[]> backlog = new ArrayDeque<>();
    private final Queue<byte[]> unacknowledged = new ArrayDeque<>();
    private int backlogBytes;

    private long oldestSequence;
    private long timeoutNs = MIN_TIMEOUT_NS;
    private long retransmitNs;
    private long peerSession;
    private long expectedSequence;
    private int owedCount;
    private long owedSinceNs;

    /** {@code session} is not 0, and differs between incarnations of this side. */
    public ReliableChannel(long session, Consumer<byte[]> datagramSender, Consumer<byte[]> messageReceiver) {
        this.session = session;
        this.datagramSender = datagramSender;
        this.messageReceiver = messageReceiver;
    }

    /** Queues {@code message} for {@link #flush}. Returns false, and discards it, if the backlog is full. */
    public boolean offerMessage(byte[] message) {
        if (Integer.BYTES + message.length > MAX_PAYLOAD_LENGTH) {
            throw new IllegalArgumentException("a message of " + message.length + " bytes exceeds a datagram");
        }
        if (backlogBytes > MAX_BACKLOG_BYTES) {
            return false;
        }
        backlog.add(message);
        backlogBytes += Integer.BYTES + message.length;
        return true;
    }

    /** Sends as much of the backlog as the window allows. */
    public void flush(long nowNs) {
        while (!backlog.isEmpty() && unacknowledged.size() < MAX_WINDOW_COUNT) {
            if (unacknowledged.isEmpty()) {
                retransmitNs = nowNs + timeoutNs;
            }
            byte[] payload = packMessages();
            sendDatagram(oldestSequence + unacknowledged.size(), payload);
            unacknowledged.add(payload);
        }
    }

    public boolean isIdle() {
        return unacknowledged.isEmpty() && owedCount == 0;
    }

    /** Retransmits and acknowledges; call it every 150 ms or sooner, unless the channel is idle. */
    public void advanceTime(long nowNs) {
        if (!unacknowledged.isEmpty() && nowNs >= retransmitNs) {
            long sequence = oldestSequence;
            for (byte[] payload : unacknowledged) {
                sendDatagram(sequence++, payload);
            }
            timeoutNs = Math.min(2 * timeoutNs, MAX_TIMEOUT_NS);
            retransmitNs = nowNs + timeoutNs;
        }
        if (owedCount > 0 && nowNs - owedSinceNs >= ACKNOWLEDGEMENT_DELAY_NS) {
            sendDatagram(0, new byte[0]);
        }
    }

    /** Ignores a datagram that is too short, and the rest of one after a message with an invalid length. */
    public void receiveDatagram(ByteBuffer datagram, long nowNs) {
        if (datagram.remaining() < HEADER_LENGTH) {
            return;
        }
        long senderSession = datagram.getLong();
        long sequence = datagram.getLong();
        long senderOldestSequence = datagram.getLong();
        long acknowledgedSession = datagram.getLong();
        long acknowledgedSequence = datagram.getLong();
        if (senderSession != peerSession) {
            peerSession = senderSession;
            expectedSequence = senderOldestSequence;
        }
        if (datagram.hasRemaining()) {
            if (owedCount++ == 0) {
                owedSinceNs = nowNs;
            }
            if (sequence == expectedSequence) {
                expectedSequence++;
                unpackMessages(datagram);
            }
        }
        if (acknowledgedSession == session) {
            releaseWindow(acknowledgedSequence, nowNs);
        }
        if (owedCount >= MAX_OWED_COUNT) {
            sendDatagram(0, new byte[0]);
        }
    }

    private void releaseWindow(long acknowledgedSequence, long nowNs) {
        while (oldestSequence < acknowledgedSequence && !unacknowledged.isEmpty()) {
            unacknowledged.remove();
            oldestSequence++;
            timeoutNs = MIN_TIMEOUT_NS;
            retransmitNs = nowNs + timeoutNs;
        }
        flush(nowNs);
    }

    private byte[] packMessages() {
        ByteBuffer payload = ByteBuffer.allocate(Math.min(backlogBytes, MAX_PAYLOAD_LENGTH));
        while (!backlog.isEmpty() && Integer.BYTES + backlog.element().length <= payload.remaining()) {
            byte[] message = backlog.remove();
            payload.putInt(message.length).put(message);
        }
        backlogBytes -= payload.position();
        return payload.hasRemaining() ? Arrays.copyOf(payload.array(), payload.position()) : payload.array();
    }

    private void unpackMessages(ByteBuffer payload) {
        while (payload.remaining() >= Integer.BYTES) {
            int length = payload.getInt();
            if (length < 0 || length > payload.remaining()) {
                return;
            }
            byte[] message = new byte[length];
            payload.get(message);
            messageReceiver.accept(message);
        }
    }

    private void sendDatagram(long sequence, byte[] payload) {
        owedCount = 0;
        datagramSender.accept(ByteBuffer.allocate(HEADER_LENGTH + payload.length)
                .putLong(session)
                .putLong(sequence)
                .putLong(oldestSequence)
                .putLong(peerSession)
                .putLong(expectedSequence)
                .put(payload)
                .array());
    }
}
