package io.bulkhead.lab.clock;

import io.bulkhead.transport.Address;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this machine's {@link OffsetFile} at the first machine's clock, and logs the bound on its error. */
public final class ClockFollower implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ClockFollower.class);
    private static final long ROUND_INTERVAL_MS = 250;
    private static final int PROBE_TIMEOUT_MS = 200;

    /** The first probes of a round wake idle cores, so the later ones are faster. */
    private static final int PROBES_PER_ROUND = 6;

    private final Address server;
    private final OffsetFile offsetFile;
    private final ClockLog log;
    private final DatagramSocket socket = new DatagramSocket();
    private final CountDownLatch synchronization = new CountDownLatch(1);
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private final Future<?> rounds;
    private @Nullable ClockSample best;

    public ClockFollower(Address server, Path offsetFile, ClockLog log) throws IOException {
        this.server = server;
        this.offsetFile = new OffsetFile(offsetFile);
        this.log = log;
        socket.setSoTimeout(PROBE_TIMEOUT_MS);
        Files.deleteIfExists(log.file());
        rounds = executor.scheduleWithFixedDelay(this::runRound, 0, ROUND_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    /** Blocks until the first machine has answered. */
    public void awaitSynchronization() throws InterruptedException {
        synchronization.await();
    }

    @Override
    public void close() {
        rounds.cancel(false);
        executor.shutdown();
        socket.close();
    }

    private void runRound() {
        ClockSample previous = best;
        try {
            for (int count = 0; count < PROBES_PER_ROUND; count++) {
                ClockSample sample = sendProbe();
                best = best == null ? sample : best.selectBetter(sample);
            }
        } catch (IOException e) {
            LOG.debug("The clock at {} did not answer", server, e);
        }
        if (best == null) {
            return;
        }
        offsetFile.setOffsetNs(best.getOffsetNs());
        long nowNs = System.nanoTime();
        // The previous offset was in use until now, and its error was greatest at the end.
        long errorNs = Objects.requireNonNullElse(previous, best).getErrorNs(nowNs);
        try {
            log.append(nowNs + best.getOffsetNs(), best.getOffsetNs(), errorNs);
        } catch (IOException e) {
            LOG.warn("Cannot log the clock's error", e);
        }
        synchronization.countDown();
    }

    private ClockSample sendProbe() throws IOException {
        ByteBuffer probe = ByteBuffer.allocate(ClockServer.PROBE_LENGTH);
        DatagramPacket packet = new DatagramPacket(probe.array(), ClockServer.PROBE_LENGTH, server.toSocketAddress());
        long sentNs = System.nanoTime();
        probe.putLong(0, sentNs);
        socket.send(packet);
        do {
            socket.receive(packet);
        } while (probe.getLong(0) != sentNs);
        return new ClockSample(sentNs, probe.getLong(Long.BYTES), System.nanoTime());
    }
}
