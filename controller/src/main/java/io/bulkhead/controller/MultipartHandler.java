package io.bulkhead.controller;

import com.google.protobuf.Message;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.Envelope;
import io.bulkhead.protocol.MultipartConnection;
import io.bulkhead.protocol.ParentMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/** Lets a handler send and receive messages of any size, by making each of its connections a {@link MultipartConnection}. */
public final class MultipartHandler<I extends Message, O extends Message> implements PeerHandler<I, O> {
    /** For a peer that is believed anyway. */
    public static final LongSupplier NO_LIMIT = () -> Long.MAX_VALUE;

    private final class Peer {
        final String name;
        final MultipartConnection<I, O> connection;

        Peer(Connection<O> base, String name) {
            this.name = name;
            connection = new MultipartConnection<>(base, inputs, outputs, worker, this::deliverMessage);
        }

        private void deliverMessage(I message) {
            handler.onMessage(connection, message);
        }
    }

    private final PeerHandler<I, O> handler;
    private final Envelope<I> inputs;
    private final Envelope<O> outputs;
    private final BiConsumer<Runnable, Runnable> worker;
    private final LongSupplier maxHeapBytes;
    private final Map<Connection<O>, Peer> peers = new HashMap<>();

    /** The replicas of a group share a name, and so the memory for one incomplete message. */
    private final Map<String, Peer> lastSendersByName = new HashMap<>();

    /**
     * @param worker as {@link Environment#runOnWorker}
     * @param maxHeapBytes returns how much memory a received message may take
     */
    public MultipartHandler(
            PeerHandler<I, O> handler,
            Envelope<I> inputs,
            Envelope<O> outputs,
            BiConsumer<Runnable, Runnable> worker,
            LongSupplier maxHeapBytes) {
        this.handler = handler;
        this.inputs = inputs;
        this.outputs = outputs;
        this.worker = worker;
        this.maxHeapBytes = maxHeapBytes;
    }

    /** Wraps a child's handler of its connections to the group above. */
    public static PeerHandler<ParentMessage, ChildMessage> wrapUplink(
            PeerHandler<ParentMessage, ChildMessage> uplink, Environment environment) {
        return new MultipartHandler<>(uplink, Envelope.PARENT, Envelope.CHILD, environment::runOnWorker, NO_LIMIT);
    }

    @Override
    public void onConnected(Connection<O> connection, String peerName) {
        Peer peer = new Peer(connection, peerName);
        peers.put(connection, peer);
        handler.onConnected(peer.connection, peerName);
    }

    @Override
    public void onMessage(Connection<O> connection, I message) {
        Peer peer = peers.get(connection);
        if (peer == null) {
            // A warm-up drives its controller without announcing a connection.
            handler.onMessage(connection, message);
            return;
        }
        peer.connection.receiveMessage(message, maxHeapBytes.getAsLong());
        if (peer.connection.isReceiving()) {
            Peer previous = lastSendersByName.put(peer.name, peer);
            if (previous != null && previous != peer && previous.connection.isReceiving()) {
                previous.connection.close("another connection of " + peer.name + " sends a message in parts");
            }
        }
    }

    @Override
    public void onDisconnected(Connection<O> connection) {
        Peer peer = peers.remove(connection);
        if (peer != null) {
            lastSendersByName.remove(peer.name, peer);
            peer.connection.markClosed();
        }
        handler.onDisconnected(peer == null ? connection : peer.connection);
    }
}
