package io.bulkhead.lab.dataplane.ovs;

import io.bulkhead.softswitch.pipeline.Messages;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** An OpenFlow connection to a bridge's management socket. */
final class BridgeWire implements DrivenSwitch.Wire, AutoCloseable {
    private static final byte HELLO_TYPE = 0;

    private final UnixDomainSocketAddress address;
    private final SocketChannel channel;
    private final ByteBuffer input = ByteBuffer.allocate(1 << 20);

    BridgeWire(Path socket) throws IOException {
        address = UnixDomainSocketAddress.of(socket);
        channel = SocketChannel.open(StandardProtocolFamily.UNIX);
    }

    @Override
    public void sendMessage(byte[] message) throws IOException {
        if (!channel.isConnected()) {
            // Open vSwitch closes a connection that sends no hello for a second, which loading the driver can take.
            channel.connect(address);
            channel.configureBlocking(false);
        }
        ByteBuffer output = ByteBuffer.wrap(message);
        while (output.hasRemaining()) {
            channel.write(output);
        }
        if (message[1] == HELLO_TYPE) {
            // Unlike a controller's connection, this one gets asynchronous messages only after a set-config.
            sendMessage(Messages.encode(
                    Messages.FACTORY.buildSetConfig().setMissSendLen(128).build()));
        }
    }

    @Override
    public List<byte[]> receiveMessages() throws IOException {
        LockSupport.parkNanos(1_000_000);
        channel.read(input);
        input.flip();
        List<byte[]> messages = new ArrayList<>();
        while (input.remaining() >= 4 && input.remaining() >= input.getChar(input.position() + 2)) {
            byte[] message = new byte[input.getChar(input.position() + 2)];
            input.get(message);
            messages.add(message);
        }
        input.compact();
        return messages;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
