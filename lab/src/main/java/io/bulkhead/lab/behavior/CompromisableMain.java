package io.bulkhead.lab.behavior;

import io.bulkhead.node.ControllerProcess;
import io.bulkhead.node.DomainFactory.DomainLeader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/** Runs the domain replica whose directory is the only argument. It is honest until its {@link LieFile} says otherwise. */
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
        ControllerProcess.run(directory, (inventory, store, environment, dataPlane) -> {
            LyingDomain domain = new LyingDomain(inventory, store, environment, dataPlane, lie::get);
            return new DomainLeader(domain, domain, domain.getGatewayHandler());
        });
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
