package io.bulkhead.gateway.export;

import com.google.common.util.concurrent.Uninterruptibles;
import io.bulkhead.deployment.JsonFiles;
import io.bulkhead.gateway.alarm.GatewayFaults;
import io.bulkhead.protocol.ReadExport;
import io.bulkhead.transport.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs the exports of a gateway's {@code exports.json}. */
public final class Exports implements AutoCloseable {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(1);

    private final List<Thread> threads = new ArrayList<>();

    /** @throws IOException if the file or an authority that it names is invalid */
    public Exports(
            Path directory, String gatewayName, Credentials credentials, ExportSource source, GatewayFaults faults)
            throws IOException {
        Path file = directory.resolve("exports.json");
        if (!Files.exists(file)) {
            return;
        }
        for (ExportConfig config : JsonFiles.read(file, ExportConfig.File.class).exports()) {
            Destination destination = config.createDestination(directory, credentials, gatewayName);
            for (ReadExport.Log log : config.records()) {
                Thread thread = new Thread(
                        new LogExporter(config.name(), log, destination, source, faults, gatewayName, directory),
                        "export-" + config.name());
                thread.setDaemon(true);
                threads.add(thread);
            }
        }
    }

    public void start() {
        threads.forEach(Thread::start);
    }

    /** Does not wait for a destination. The next start repeats what it has not confirmed. */
    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        threads.forEach(thread -> Uninterruptibles.joinUninterruptibly(thread, STOP_TIMEOUT));
    }
}
