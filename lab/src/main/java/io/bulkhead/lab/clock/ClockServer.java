package io.bulkhead.lab.clock;

import io.bulkhead.transport.Address;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the probes of each {@link ClockFollower}: it appends this machine's monotonic time to the datagram. */
public final class ClockServer implements AutoCloseable {
    static final int PROBE_LENGTH = 2 * Long.BYTES;

    private static final Logger LOG = LoggerFactory.getLogger(ClockServer.class);

    private final DatagramSocket socket;

    public ClockServer(Address address) throws IOException {
        socket = new DatagramSocket(address.toSocketAddress());
        new DefaultThreadFactory("clock-server", true)
                .newThread(this::answerProbes)
                .start();
    }

    @Override
    public void close() {
        socket.close();
    }

    private void answerProbes() {
        ByteBuffer probe = ByteBuffer.allocate(PROBE_LENGTH);
        while (!socket.isClosed()) {
            try {
                DatagramPacket packet = new DatagramPacket(probe.array(), PROBE_LENGTH);
                socket.receive(packet);
                probe.putLong(Long.BYTES, System.nanoTime());
                socket.send(packet);
            } catch (IOException e) {
                LOG.debug("A clock probe failed", e);
            }
        }
    }
}
