package io.bulkhead.lab.channel;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import io.bulkhead.transport.Address;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes the commands of a {@link CommandClient}, each on its own connection and thread. A request is the token and
 * a command as JSON. A reply is an error message, which is empty on success, and then the command's own output.
 */
public final class CommandServer<C> implements AutoCloseable {
    static final ObjectMapper MAPPER = new ObjectMapper()
            .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
            .disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET);

    private static final Logger LOG = LoggerFactory.getLogger(CommandServer.class);
    private static final int READ_TIMEOUT_MS = 30_000;

    /** Executes one command. */
    @FunctionalInterface
    public interface Handler<C> {
        Reply executeCommand(C command) throws IOException, InterruptedException;
    }

    /** The output of a command that has succeeded. */
    @FunctionalInterface
    public interface Reply {
        Reply EMPTY = output -> {};

        static Reply createJson(Object value) {
            return output -> MAPPER.writeValue(output, value);
        }

        void writeTo(OutputStream output) throws IOException;
    }

    private final ServerSocket server = new ServerSocket();
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final byte[] token;
    private final Class<C> commandType;
    private final Handler<C> handler;

    public CommandServer(Address address, String token, Class<C> commandType, Handler<C> handler) throws IOException {
        this.token = token.getBytes(StandardCharsets.UTF_8);
        this.commandType = commandType;
        this.handler = handler;
        try {
            server.bind(address.toSocketAddress());
        } catch (IOException e) {
            server.close();
            throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
        }
    }

    /** Serves commands until {@link #close}. */
    public void serveCommands() throws IOException {
        try {
            while (true) {
                Socket socket = server.accept();
                executor.execute(() -> serveCommand(socket));
            }
        } catch (IOException e) {
            if (!server.isClosed()) {
                throw e;
            }
        } finally {
            executor.shutdown();
        }
    }

    /** Accepts no more commands. Those that have started still reply. */
    @Override
    public void close() throws IOException {
        server.close();
    }

    private void serveCommand(Socket socket) {
        try (socket) {
            socket.setSoTimeout(READ_TIMEOUT_MS);
            socket.setTcpNoDelay(true);
            InputStream input = socket.getInputStream();
            Reply reply = Reply.EMPTY;
            String error = "";
            try {
                if (!MessageDigest.isEqual(token, input.readNBytes(token.length))) {
                    // Unread input would turn the close into a reset, which discards the reply.
                    input.transferTo(OutputStream.nullOutputStream());
                    throw new IOException("the token is that of another lab");
                }
                reply = handler.executeCommand(MAPPER.readValue(input.readAllBytes(), commandType));
            } catch (IOException | InterruptedException | RuntimeException e) {
                LOG.warn("A command failed", e);
                error = e.toString();
            }
            try (DataOutputStream output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()))) {
                output.writeUTF(error);
                reply.writeTo(output);
            }
        } catch (IOException e) {
            LOG.warn("Cannot reply to a command: {}", e.toString());
        }
    }
}
