package io.bulkhead.lab.behavior;

import io.bulkhead.attestation.CertificateSigner;
import io.bulkhead.deployment.ControllerConfig;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.node.ControllerProcess;
import io.bulkhead.node.ParentProcess;
import io.bulkhead.transport.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/** Runs the replica whose directory is the only argument. It is honest until its {@link LieFile} says otherwise. */
public final class CompromisableMain {
    /** A lie starts and ends within this time of its file's change. */
    public static final long POLL_INTERVAL_MS = 20;

    private CompromisableMain() {}

    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        LieFile file = new LieFile(directory);
        AtomicReference<Optional<Lie>> lie = new AtomicReference<>(file.read());
        Thread poller = new Thread(() -> pollFile(file, lie), "lie-poller");
        poller.setDaemon(true);
        poller.start();
        ProcessDirectory process = new ProcessDirectory(directory);
        if (process.readConfig(ControllerConfig.class).isParent()) {
            try (Credentials credentials = process.loadCredentials()) {
                new ParentProcess(process, new LyingReplica(lie::get, new CertificateSigner(credentials))).run();
            }
            return;
        }
        ControllerProcess.run(
                directory,
                (inventory, store, environment, dataPlane) ->
                        LyingDomain.createLeader(inventory, store, environment, dataPlane, lie::get),
                (inventory, store, environment) -> LyingRegion.createLeader(inventory, store, environment, lie::get));
    }

    private static void pollFile(LieFile file, AtomicReference<Optional<Lie>> lie) {
        try {
            while (true) {
                Thread.sleep(POLL_INTERVAL_MS);
                lie.set(file.read());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
