package io.bulkhead.transport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Allocates loopback ports that stay free until a server binds them, or binds them again after a restart.
 *
 * <p>The ports are below the ephemeral range, so no outgoing connection takes one. Concurrent labs and tests exclude
 * each other by blocks: an allocator owns a block while it listens on the block's first port, which the kernel releases
 * however the process exits. Not thread-safe.
 */
public final class PortAllocator implements AutoCloseable {
    private static final int FIRST_PORT = 10_240;

    /** Linux's ephemeral range starts at 32,768 by default, and at this port on some cloud images. */
    private static final int END_PORT = 16_384;

    /** A caller may use the rest of a block as a range. A deployment of three domains needs 67 consecutive ports. */
    private static final int BLOCK_SIZE = 128;

    private static final int PORT_COUNT = END_PORT - FIRST_PORT;

    private final List<ServerSocket> blockLocks = new ArrayList<>();

    private final int startOffset;
    private int visitedCount;

    /** A random start makes it unlikely that a new lab takes the ports of a stopped one. */
    public PortAllocator() {
        this(ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT));
    }

    /** Starts at the block of {@code startPort}. */
    PortAllocator(int startPort) {
        startOffset = startPort - startPort % BLOCK_SIZE - FIRST_PORT;
    }

    /** Returns a port that is free for both TCP and UDP. */
    public int allocatePort() {
        try {
            while (visitedCount < PORT_COUNT) {
                int port = FIRST_PORT + (startOffset + visitedCount) % PORT_COUNT;
                if (port % BLOCK_SIZE == 0) {
                    visitedCount += tryLockBlock(port) ? 1 : BLOCK_SIZE;
                } else {
                    visitedCount++;
                    if (isFree(port)) {
                        return port;
                    }
                }
            }
            throw new IOException("no free loopback port from " + FIRST_PORT + " to " + (END_PORT - 1));
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    /** Locks the blocks of {@code ports}, which an earlier allocator returned. Skips blocks that are already locked. */
    public void reservePorts(Collection<Integer> ports) throws IOException {
        for (int port : ports) {
            if (port >= FIRST_PORT && port < END_PORT) {
                tryLockBlock(port - port % BLOCK_SIZE);
            }
        }
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket lock : blockLocks) {
            lock.close();
        }
    }

    private boolean tryLockBlock(int port) throws IOException {
        try {
            return blockLocks.add(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
        } catch (BindException inUse) {
            return false;
        }
    }

    private static boolean isFree(int port) throws IOException {
        try {
            new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
            new DatagramSocket(new InetSocketAddress(InetAddress.getLoopbackAddress(), port)).close();
            return true;
        } catch (BindException inUse) {
            return false;
        }
    }
}
