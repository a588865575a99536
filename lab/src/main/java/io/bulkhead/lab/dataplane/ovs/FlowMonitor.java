package io.bulkhead.lab.dataplane.ovs;

import io.bulkhead.lab.dataplane.LabClock;
import io.bulkhead.lab.dataplane.replay.TableChange;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.exceptions.OFParseError;
import org.projectfloodlight.openflow.protocol.OFFlowMod;

/** Records every bridge's table changes, as the bridge itself reports them on its management socket. */
final class FlowMonitor implements AutoCloseable {
    private static final int MAX_MESSAGE_LENGTH = 0xffff;
    private static final int HEADER_LENGTH = 8;
    private static final int ECHO_REQUEST_TYPE = 2;
    private static final byte ECHO_REPLY_TYPE = 3;
    private static final long RECONNECT_INTERVAL_MS = 10;

    private record Connection(int switchIndex, SocketChannel channel, ByteBuffer input) {}

    /** {@code message} is null if the bridge or its daemon is gone, and the tables with it. */
    @SuppressWarnings("ArrayRecordComponent") // Updates are never compared.
    private record Update(int switchIndex, byte @Nullable [] message) {}

    /** The updates that were read together. */
    private record Batch(long timeNs, List<Update> updates) {}

    private final OvsTopology topology;
    private final Selector selector = Selector.open();
    private final BitSet disconnectedSwitches = new BitSet();
    private final Queue<Batch> batches = new ConcurrentLinkedQueue<>();
    private final RepeatingTask task;

    FlowMonitor(OvsTopology topology) throws IOException {
        this.topology = topology;
        for (int index = 0; index < topology.getWiring().getNetwork().switches().size(); index++) {
            connect(index);
        }
        task = RepeatingTask.start("ovs-flow-monitor", this::readBatch);
    }

    /** Returns the changes so far, in time order. */
    List<TableChange> getChanges() throws IOException {
        task.checkFailure();
        List<TableChange> changes = new ArrayList<>();
        for (Batch batch : batches) {
            changes.addAll(decodeBatch(batch));
        }
        return changes;
    }

    @Override
    public void close() throws IOException {
        task.stop();
        for (SelectionKey key : selector.keys()) {
            key.channel().close();
        }
        selector.close();
    }

    /**
     * Reads until no socket has data, so that a change is never recorded later than one that it caused. It decodes
     * nothing: in a storm that is slower than the bridges, and would extend the batch and delay its timestamp.
     */
    private void readBatch() throws IOException {
        List<Update> updates = new ArrayList<>();
        for (int count = selector.select(RECONNECT_INTERVAL_MS); count > 0; count = selector.selectNow()) {
            for (SelectionKey key : selector.selectedKeys()) {
                readMessages((Connection) key.attachment(), updates);
            }
            selector.selectedKeys().clear();
        }
        if (!updates.isEmpty()) {
            batches.add(new Batch(LabClock.getTimeNs(), updates));
        }
        for (int switchIndex : disconnectedSwitches.stream().toArray()) {
            disconnectedSwitches.set(switchIndex, !tryConnect(switchIndex));
        }
    }

    private void readMessages(Connection connection, List<Update> updates) throws IOException {
        ByteBuffer input = connection.input();
        if (!tryRead(connection)) {
            connection.channel().close();
            disconnectedSwitches.set(connection.switchIndex());
            updates.add(new Update(connection.switchIndex(), null));
            return;
        }
        input.flip();
        while (input.remaining() >= HEADER_LENGTH && input.remaining() >= getMessageLength(input)) {
            byte[] message = new byte[getMessageLength(input)];
            input.get(message);
            if (message[1] == ECHO_REQUEST_TYPE) {
                connection.channel().write(ByteBuffer.wrap(message).put(1, ECHO_REPLY_TYPE));
            } else {
                updates.add(new Update(connection.switchIndex(), message));
            }
        }
        input.compact();
    }

    private static List<TableChange> decodeBatch(Batch batch) throws IOException {
        ChangeBatch changes = new ChangeBatch();
        for (Update update : batch.updates) {
            if (update.message == null) {
                changes.addRestart(update.switchIndex);
                continue;
            }
            try {
                for (OFFlowMod change : FlowUpdates.decodeUpdates(Unpooled.wrappedBuffer(update.message))) {
                    changes.addChange(update.switchIndex, change);
                }
            } catch (OFParseError e) {
                throw new IOException("cannot decode a flow update of switch index " + update.switchIndex, e);
            }
        }
        return changes.toTableChanges(batch.timeNs);
    }

    private static boolean tryRead(Connection connection) {
        try {
            return connection.channel().read(connection.input()) >= 0;
        } catch (IOException connectionReset) {
            return false;
        }
    }

    private boolean tryConnect(int switchIndex) {
        try {
            connect(switchIndex);
            return true;
        } catch (IOException bridgeIsStillDown) {
            return false;
        }
    }

    private void connect(int switchIndex) throws IOException {
        SocketChannel channel =
                SocketChannel.open(UnixDomainSocketAddress.of(topology.getManagementSocket(switchIndex)));
        channel.write(ByteBuffer.wrap(FlowUpdates.createSubscription()));
        Connection connection = new Connection(switchIndex, channel, ByteBuffer.allocate(MAX_MESSAGE_LENGTH));
        channel.configureBlocking(false).register(selector, SelectionKey.OP_READ, connection);
    }

    private static int getMessageLength(ByteBuffer input) {
        return Short.toUnsignedInt(input.getShort(input.position() + 2));
    }
}
