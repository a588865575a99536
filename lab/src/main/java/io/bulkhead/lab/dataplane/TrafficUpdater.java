package io.bulkhead.lab.dataplane;

import io.bulkhead.lab.dataplane.FlowRegistry.Traffic;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;

/** Sends changes of traffic to the hosts in the background, so that a slow host cannot delay the lab's requests. */
final class TrafficUpdater {
    /** Bounds the time for which one command keeps a forwarding thread busy. */
    private static final int MAX_FLOWS_PER_COMMAND = 5000;

    private final HostClient hosts;
    private final BlockingQueue<Traffic> unsent = new LinkedBlockingQueue<>();
    private final ExecutorService executor =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("traffic-updates", true));

    /** Each send depends on the one before, which carries a failure forward to {@link #awaitChanges}. */
    private CompletableFuture<Void> lastSend = CompletableFuture.completedFuture(null);

    TrafficUpdater(HostClient hosts) {
        this.hosts = hosts;
    }

    void addChange(Traffic change) {
        unsent.add(change);
        lastSend = lastSend.thenRunAsync(this::sendChanges, executor);
    }

    /** Returns once the hosts have every change. */
    void awaitChanges() throws IOException {
        try {
            lastSend.join();
        } catch (CompletionException e) {
            throw new IOException("cannot update the traffic: " + e.getMessage(), e);
        }
    }

    void close() {
        executor.shutdown();
    }

    private void sendChanges() {
        List<Traffic> changes = new ArrayList<>();
        if (unsent.drainTo(changes, MAX_FLOWS_PER_COMMAND) > 0) {
            try {
                hosts.broadcastCommand(new HostCommand.SetTraffic(changes));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
