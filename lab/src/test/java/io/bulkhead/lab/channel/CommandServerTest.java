package io.bulkhead.lab.channel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.bulkhead.lab.channel.CommandServer.Reply;
import io.bulkhead.transport.Address;
import io.bulkhead.transport.PortAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CommandServerTest {
    private static final String TOKEN = "secret";

    private final PortAllocator ports = new PortAllocator();
    private final Address address = new Address(Address.LOOPBACK, ports.allocatePort());
    private final ExecutorService executor = Executors.newSingleThreadExecutor();

    @TempDir
    private Path directory;

    private CommandServer<Integer> server;
    private Future<?> serving;

    @BeforeEach
    void startServer() throws IOException {
        Path file = Files.writeString(directory.resolve("recording"), "content");
        server = new CommandServer<>(
                address,
                TOKEN,
                Integer.class,
                divisor -> divisor == 1 ? FileTransfer.createReply(List.of(file)) : Reply.createJson(12 / divisor));
        serving = executor.submit(() -> {
            server.serveCommands();
            return null;
        });
    }

    @AfterEach
    void stopServer() throws Exception {
        server.close();
        serving.get();
        executor.shutdown();
        ports.close();
    }

    @Test
    void returnsTheRepliesInTheOrderOfTheCalls() throws IOException {
        assertThat(CommandClient.callAll(List.of(2, 3, 4), divisor -> sendCommand(TOKEN, divisor)))
                .containsExactly(6, 4, 3);
    }

    @Test
    void copiesFiles() throws IOException {
        new CommandClient(TOKEN).sendCommand(address, 1, FileTransfer.createReader(directory.resolve("copy")));

        assertThat(directory.resolve("copy/recording")).hasContent("content");
    }

    @Test
    void reportsAFailedCommand() {
        assertThatIOException().isThrownBy(() -> sendCommand(TOKEN, 0)).withMessageContaining("by zero");
    }

    @Test
    void rejectsTheTokenOfAnotherLab() {
        assertThatIOException()
                .isThrownBy(() -> sendCommand("SECRET", 2))
                .isInstanceOf(CommandClient.RejectionException.class)
                .withMessageContaining("another lab");
    }

    private int sendCommand(String token, int divisor) throws IOException {
        return new CommandClient(token).sendCommand(address, divisor, CommandClient.createJsonReader(Integer.class));
    }
}
