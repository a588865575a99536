package io.bulkhead.lab.dataplane;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bulkhead.deployment.JsonFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;

/** Sends commands to all switch hosts of a lab. Thread-safe. */
final class HostClient {
    private static final int REPLY_TIMEOUT_MS = 60_000;

    private final List<Integer> ports = new ArrayList<>();
    private final byte[] token;

    HostClient(StateDirectory directory, StateDirectory.Settings settings) throws IOException {
        token = settings.token().getBytes(UTF_8);
        for (int index = 0; index < settings.layout().addresses().size(); index++) {
            ports.add(JsonFiles.read(directory.getControlPortFile(index), Integer.class));
        }
    }

    /** Returns the answers of all partitions. The hosts work concurrently. */
    LongSummaryStatistics broadcastCommand(HostCommand command) throws IOException {
        byte[] request = HostCommand.MAPPER.writeValueAsBytes(command);
        List<Socket> sockets = new ArrayList<>();
        try {
            for (int port : ports) {
                Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
                sockets.add(socket);
                socket.setSoTimeout(REPLY_TIMEOUT_MS);
                socket.setTcpNoDelay(true);
                socket.getOutputStream().write(token);
                socket.getOutputStream().write(request);
                socket.shutdownOutput();
            }
            LongSummaryStatistics answers = new LongSummaryStatistics();
            for (Socket socket : sockets) {
                Arrays.stream(HostCommand.MAPPER.readValue(socket.getInputStream(), long[].class))
                        .forEach(answers);
            }
            return answers;
        } catch (IOException e) {
            throw new IOException(
                    "a switch host did not answer " + command.getClass().getSimpleName() + "; see its log: " + e, e);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }
}
