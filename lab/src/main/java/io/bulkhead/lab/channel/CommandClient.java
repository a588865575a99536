package io.bulkhead.lab.channel;

import io.bulkhead.transport.Address;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.Proxy;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;

/** Sends commands to {@link CommandServer}s. Thread-safe. */
public final class CommandClient {
    private static final int CONNECT_TIMEOUT_MS = 10_000;
    private static final int REPLY_TIMEOUT_MS = 60_000;
    private static final int MAX_PARALLEL_CALL_COUNT = 128;

    /** Consumes a command's output. */
    @FunctionalInterface
    public interface ReplyReader<R> {
        R readReply(InputStream input) throws IOException;
    }

    /** The exchange with one of several servers. */
    @FunctionalInterface
    public interface Call<T, R> {
        R execute(T target) throws IOException;
    }

    /** The server has answered that it cannot execute a command. */
    public static final class RejectionException extends IOException {
        private static final long serialVersionUID = 1;

        RejectionException(String message) {
            super(message);
        }
    }

    private static final ExecutorService EXECUTOR =
            Executors.newCachedThreadPool(new DefaultThreadFactory("lab-command", true));

    private final byte[] token;

    public CommandClient(String token) {
        this.token = token.getBytes(StandardCharsets.UTF_8);
    }

    /** Executes {@code call} for all {@code targets} concurrently, and returns the results in their order. */
    public static <T, R> List<R> callAll(Collection<T> targets, Call<T, R> call) throws IOException {
        Semaphore permits = new Semaphore(MAX_PARALLEL_CALL_COUNT);
        List<Future<R>> futures = new ArrayList<>();
        try {
            for (T target : targets) {
                permits.acquire();
                futures.add(EXECUTOR.submit(() -> {
                    try {
                        return call.execute(target);
                    } finally {
                        permits.release();
                    }
                }));
            }
            List<R> results = new ArrayList<>();
            for (Future<R> future : futures) {
                results.add(future.get());
            }
            return results;
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for the lab's other processes");
        }
    }

    public static <R> ReplyReader<R> createJsonReader(Class<R> type) {
        return input -> CommandServer.MAPPER.readValue(input, type);
    }

    public <R> R sendCommand(Address server, Object command, ReplyReader<R> reader) throws IOException {
        String prefix = command.getClass().getSimpleName() + " failed at " + server + ": ";
        String error;
        try (Socket socket = new Socket(Proxy.NO_PROXY)) {
            socket.connect(server.toSocketAddress(), CONNECT_TIMEOUT_MS);
            socket.setSoTimeout(REPLY_TIMEOUT_MS);
            socket.setTcpNoDelay(true);
            OutputStream output = new BufferedOutputStream(socket.getOutputStream());
            output.write(token);
            CommandServer.MAPPER.writeValue(output, command);
            output.flush();
            socket.shutdownOutput();
            DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
            error = input.readUTF();
            if (error.isEmpty()) {
                return reader.readReply(input);
            }
        } catch (IOException e) {
            throw new IOException(prefix + e, e);
        }
        throw new RejectionException(prefix + error);
    }
}
