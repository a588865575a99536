package io.bulkhead.replication;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a replica that stopped in order recover from one peer instead of all. That peer holds the replica's last state
 * in memory, which bounds all that the replica can have forgotten.
 *
 * <p>A record is valid only until the replica takes part in Raft again. So exactly one peer gets it, and shows it only to
 * the first later incarnation that calls. Every recovery that is not forced calls that peer. An incarnation that stops
 * before it has recovered gives the record back to that peer, together with its own state.
 */
final class StopRecords {
    private static final Logger LOGGER = LoggerFactory.getLogger(StopRecords.class);

    private static final class StopRecord {
        final long stoppedIncarnation;
        final PeerState state;

        @Nullable
        Long nextIncarnation;

        StopRecord(long stoppedIncarnation, PeerState state) {
            this.stoppedIncarnation = stoppedIncarnation;
            this.state = state;
        }
    }

    private record Delivery(PeerClient holder, PeerState state) {}

    private final Map<String, StopRecord> recordsByPeerId = new HashMap<>();
    private final Map<String, Long> incarnationsByPeerId = new HashMap<>();

    /**
     * Gives {@code state}, which can no longer change, to the first peer that answers. Closes {@code clients}.
     *
     * @param isRecovered if false, only the peer that has the record of the previous stop qualifies
     */
    static void sendRecord(
            PeerState state, boolean isRecovered, List<PeerClient> clients, ExecutorService executor, long timeoutNs)
            throws InterruptedException {
        List<Callable<Delivery>> calls = clients.stream()
                .<Callable<Delivery>>map(client -> () -> {
                    PeerState previous = client.getState().callerAtStop();
                    if (isRecovered) {
                        return new Delivery(client, state);
                    } else if (previous == null) {
                        throw new IOException(client.getPeerId() + " has no record of the previous stop");
                    }
                    return new Delivery(client, state.raiseTo(previous));
                })
                .toList();
        try {
            Delivery delivery = executor.invokeAny(calls, timeoutNs, TimeUnit.NANOSECONDS);
            executor.submit(() -> {
                        delivery.holder().recordStop(delivery.state());
                        return delivery;
                    })
                    .get(timeoutNs, TimeUnit.NANOSECONDS);
            LOGGER.info(
                    "{} has recorded the stop at {}",
                    delivery.holder().getPeerId(),
                    delivery.state().lastEntry());
        } catch (ExecutionException | TimeoutException e) {
            LOGGER.info("No peer has recorded this stop, so the next start needs all replicas: {}", e.toString());
        } finally {
            clients.forEach(PeerClient::close);
        }
    }

    /** Ignores a record that was delayed until after a later incarnation had called. */
    synchronized void addRecord(String peerId, long incarnation, PeerState state) {
        if (Objects.equals(incarnationsByPeerId.get(peerId), incarnation)) {
            recordsByPeerId.put(peerId, new StopRecord(incarnation, state));
        }
    }

    /** Notes a call from {@code incarnation}, and returns the state in which the one before it stopped, if known. */
    synchronized @Nullable PeerState claimRecord(String peerId, long incarnation) {
        incarnationsByPeerId.put(peerId, incarnation);
        StopRecord record = recordsByPeerId.get(peerId);
        if (record == null || record.stoppedIncarnation == incarnation) {
            return null;
        }
        if (record.nextIncarnation == null) {
            record.nextIncarnation = incarnation;
        }
        return record.nextIncarnation == incarnation ? record.state : null;
    }
}
