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

    private final OvsTopology topology;
    private final Selector selector = Selector.open();
    private final BitSet disconnectedSwitches = new BitSet();
    private final List<TableChange> changes = new ArrayList<>();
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
        synchronized (changes) {
            return List.copyOf(changes);
        }
    }

    @Override
    public void close() throws IOException {
        task.stop();
        for (SelectionKey key : selector.keys()) {
            key.channel().close();
        }
        selector.close();
    }

    /** Reads until no socket has data, so that a change is never recorded later than one that it caused. */
    private void readBatch() throws IOException {
        ChangeBatch batch = new ChangeBatch();
        for (int count = selector.select(RECONNECT_INTERVAL_MS); count > 0; count = selector.selectNow()) {
            for (SelectionKey key : selector.selectedKeys()) {
                readMessages((Connection) key.attachment(), batch);
            }
            selector.selectedKeys().clear();
        }
        List<TableChange> batchChanges = batch.toTableChanges(LabClock.getTimeNs());
        synchronized (changes) {
            changes.addAll(batchChanges);
        }
        for (int switchIndex : disconnectedSwitches.stream().toArray()) {
            disconnectedSwitches.set(switchIndex, !tryConnect(switchIndex));
        }
    }

    private void readMessages(Connection connection, ChangeBatch batch) throws IOException {
        ByteBuffer input = connection.input();
        if (!tryRead(connection)) {
            // The bridge or its daemon is gone, and the tables with it.
            connection.channel().close();
            disconnectedSwitches.set(connection.switchIndex());
            batch.addRestart(connection.switchIndex());
            return;
        }
        input.flip();
        while (input.remaining() >= HEADER_LENGTH && input.remaining() >= getMessageLength(input)) {
            byte[] message = new byte[getMessageLength(input)];
            input.get(message);
            handleMessage(connection, message, batch);
        }
        input.compact();
    }

    private static void handleMessage(Connection connection, byte[] message, ChangeBatch batch) throws IOException {
        if (message[1] == ECHO_REQUEST_TYPE) {
            connection.channel().write(ByteBuffer.wrap(message).put(1, ECHO_REPLY_TYPE));
            return;
        }
        try {
            for (OFFlowMod change : FlowUpdates.decodeUpdates(Unpooled.wrappedBuffer(message))) {
                batch.addChange(connection.switchIndex(), change);
            }
        } catch (OFParseError e) {
            throw new IOException("cannot decode a flow update of switch index " + connection.switchIndex(), e);
        }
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
