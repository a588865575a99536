package io.bulkhead.lab.dataplane.ovs;

import com.sun.jna.Memory;
import com.sun.jna.Pointer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A Linux packet socket: sends raw frames from, or captures them on, the interfaces of one namespace. */
final class PacketSocket implements AutoCloseable {
    /** {@code bytes} is valid until the next capture. */
    record CapturedFrame(int interfaceIndex, ByteBuffer bytes) {}

    private static final int AF_PACKET = 17;
    private static final int SOCK_RAW = 3;
    private static final int ALL_PROTOCOLS_IN_NETWORK_ORDER = 0x0300;
    private static final int SOL_SOCKET = 1;
    private static final int SO_RCVTIMEO = 20;
    private static final int SO_ATTACH_FILTER = 26;
    private static final int SO_SNDBUFFORCE = 32;
    private static final int SO_RCVBUFFORCE = 33;
    private static final int SO_DOMAIN = 39;
    private static final int SYS_PIDFD_OPEN = 434;
    private static final int SYS_PIDFD_GETFD = 438;
    private static final int SOL_PACKET = 263;
    private static final int PACKET_STATISTICS = 6;
    private static final int ADDRESS_LENGTH = 20;
    private static final int INTERFACE_INDEX_OFFSET = 4;

    private static final int MAX_FRAME_LENGTH = 2048;
    private static final int RECEIVE_BUFFER_BYTES = 128 << 20;
    private static final long RECEIVE_TIMEOUT_US = 100_000;

    /** Classic BPF, as {code, jump if true, jump if false, operand}: accept if the packet type is outgoing. */
    private static final int[][] OUTGOING_FILTER = {
        {0x28, 0, 0, 0xfffff004}, {0x15, 0, 1, 4}, {0x06, 0, 0, MAX_FRAME_LENGTH}, {0x06, 0, 0, 0}
    };

    private final int descriptor;
    private final Memory frame = new Memory(MAX_FRAME_LENGTH);
    private final ByteBuffer frameView =
            frame.getByteBuffer(0, MAX_FRAME_LENGTH).order(ByteOrder.BIG_ENDIAN);
    private final Memory address = new Memory(ADDRESS_LENGTH);
    private final Memory addressLength = new Memory(Integer.BYTES);

    private PacketSocket(NetworkNamespace namespace, int protocol) throws IOException {
        descriptor = namespace.callInside(() -> Libc.checkResult(
                Libc.socket(AF_PACKET, SOCK_RAW | Libc.CLOSE_ON_EXEC, protocol), "open a packet socket"));
    }

    static PacketSocket openSender(NetworkNamespace namespace) throws IOException {
        return new PacketSocket(namespace, 0);
    }

    /** Opens a socket that receives what any interface of the namespace transmits. */
    static PacketSocket openCapture(NetworkNamespace namespace) throws IOException {
        PacketSocket socket = new PacketSocket(namespace, ALL_PROTOCOLS_IN_NETWORK_ORDER);
        try (Memory program = new Memory(8L * OUTGOING_FILTER.length)) {
            ByteBuffer instructions = program.getByteBuffer(0, program.size());
            for (int[] instruction : OUTGOING_FILTER) {
                instructions.putShort((short) instruction[0]).put((byte) instruction[1]);
                instructions.put((byte) instruction[2]).putInt(instruction[3]);
            }
            socket.setOption(
                    SO_ATTACH_FILTER,
                    allocateStruct(16)
                            .putShort((short) OUTGOING_FILTER.length)
                            .putLong(8, Pointer.nativeValue(program)));
        }
        socket.setOption(SO_RCVBUFFORCE, allocateStruct(4).putInt(RECEIVE_BUFFER_BYTES));
        socket.setOption(SO_RCVTIMEO, allocateStruct(16).putLong(8, RECEIVE_TIMEOUT_US));
        return socket;
    }

    /** Enlarges the buffers of each packet socket of a child process, which leaves the host's default alone. */
    static void enlargeBuffers(Process child, int receiveBytes, int sendBytes) throws IOException {
        byte[] receiveSize = getBytes(allocateStruct(4).putInt(receiveBytes));
        byte[] sendSize = getBytes(allocateStruct(4).putInt(sendBytes));
        int process = Libc.checkResult(Libc.syscall(SYS_PIDFD_OPEN, child.pid(), 0, 0), "open process " + child.pid());
        try (DirectoryStream<Path> files = Files.newDirectoryStream(Path.of("/proc/" + child.pid() + "/fd"))) {
            for (Path file : files) {
                // The child may have closed the descriptor meanwhile.
                int copy = Libc.syscall(
                        SYS_PIDFD_GETFD, process, Long.parseLong(file.toFile().getName()), 0);
                if (copy >= 0) {
                    int[] family = new int[1];
                    Libc.getsockopt(copy, SOL_SOCKET, SO_DOMAIN, family, new int[] {Integer.BYTES});
                    if (family[0] == AF_PACKET) {
                        Libc.setsockopt(copy, SOL_SOCKET, SO_RCVBUFFORCE, receiveSize, receiveSize.length);
                        Libc.setsockopt(copy, SOL_SOCKET, SO_SNDBUFFORCE, sendSize, sendSize.length);
                    }
                    Libc.close(copy);
                }
            }
        } finally {
            Libc.close(process);
        }
    }

    /** A frame that the interface refuses, because it is down, is lost as on a real link. */
    void sendFrame(int interfaceIndex, byte[] bytes) {
        ByteBuffer destination = allocateStruct(ADDRESS_LENGTH)
                .putShort((short) AF_PACKET)
                .putInt(INTERFACE_INDEX_OFFSET, interfaceIndex);
        Libc.sendto(descriptor, bytes, bytes.length, 0, getBytes(destination), ADDRESS_LENGTH);
    }

    /** Returns the next frame, or null if there is none for 100 ms. */
    @Nullable
    CapturedFrame captureFrame() {
        addressLength.setInt(0, ADDRESS_LENGTH);
        long length = Libc.recvfrom(descriptor, frame, MAX_FRAME_LENGTH, 0, address, addressLength);
        return length < 0
                ? null
                : new CapturedFrame(address.getInt(INTERFACE_INDEX_OFFSET), frameView.limit((int) length));
    }

    /** Returns how many frames the capture has missed since the last call. */
    int takeMissedFrameCount() throws IOException {
        int[] statistics = new int[2];
        Libc.checkResult(
                Libc.getsockopt(descriptor, SOL_PACKET, PACKET_STATISTICS, statistics, new int[] {8}),
                "read a packet socket's statistics");
        return statistics[1];
    }

    @Override
    public void close() {
        Libc.close(descriptor);
    }

    private void setOption(int option, ByteBuffer value) throws IOException {
        Libc.checkResult(
                Libc.setsockopt(descriptor, SOL_SOCKET, option, getBytes(value), value.capacity()),
                "set socket option " + option);
    }

    private static ByteBuffer allocateStruct(int length) {
        return ByteBuffer.allocate(length).order(ByteOrder.nativeOrder());
    }

    @SuppressWarnings("ByteBufferBackingArray") // Every struct comes from allocateStruct.
    private static byte[] getBytes(ByteBuffer struct) {
        return struct.array();
    }
}
