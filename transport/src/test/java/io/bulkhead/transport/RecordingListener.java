package io.bulkhead.transport;

import static org.awaitility.Awaitility.await;

import com.google.protobuf.StringValue;
import io.bulkhead.protocol.Connection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;

final class RecordingListener implements ConnectionListener<StringValue, StringValue> {
    final List<Connection<StringValue>> openConnections = new CopyOnWriteArrayList<>();
    final List<Identity> peers = new CopyOnWriteArrayList<>();
    final Queue<String> messages = new ConcurrentLinkedQueue<>();

    Connection<StringValue> awaitConnection() {
        await().until(() -> !openConnections.isEmpty());
        return openConnections.get(0);
    }

    @Override
    public void onConnected(Connection<StringValue> connection, Identity peer) {
        peers.add(peer);
        openConnections.add(connection);
    }

    @Override
    public void onMessage(Connection<StringValue> connection, StringValue message) {
        messages.add(message.getValue());
    }

    @Override
    public void onDisconnected(Connection<StringValue> connection) {
        openConnections.remove(connection);
    }
}
