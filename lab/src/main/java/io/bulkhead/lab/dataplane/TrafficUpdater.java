package io.bulkhead.lab.dataplane;

import io.bulkhead.lab.dataplane.FlowRegistry.Traffic;
import io.bulkhead.lab.dataplane.replay.FlowHeaders;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends changes of traffic to the hosts in the background, so that a slow host cannot delay the lab's requests. */
final class TrafficUpdater {
    /** Bounds the time for which one command keeps a forwarding thread busy. */
    private static final int MAX_FLOWS_PER_HOST = 5000;

    private final HostClient hosts;
    /** The host of each flow's source, by flow index. Only the executor uses it. */
    private final Map<Integer, @Nullable Integer> hostsByFlow = new HashMap<>();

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
        Map<Integer, List<Traffic>> changesByHost = new HashMap<>();
        int maxChangeCount = 0;
        while (maxChangeCount < MAX_FLOWS_PER_HOST && !unsent.isEmpty()) {
            Traffic change = unsent.remove();
            for (int host : moveSource(change)) {
                List<Traffic> changes = changesByHost.computeIfAbsent(host, key -> new ArrayList<>());
                changes.add(change);
                maxChangeCount = Math.max(maxChangeCount, changes.size());
            }
        }
        try {
            hosts.sendCommands(
                    changesByHost.keySet(),
                    host -> new HostCommand.SetTraffic(Objects.requireNonNull(changesByHost.get(host))));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the hosts of the flow's previous and new source. */
    private List<Integer> moveSource(Traffic change) {
        FlowHeaders headers = change.headers();
        Integer host = headers == null ? null : hosts.getHostOfEndpoint(headers.source());
        Integer previousHost = hostsByFlow.put(change.flowIndex(), host);
        return Stream.of(previousHost, host).filter(Objects::nonNull).distinct().toList();
    }
}
