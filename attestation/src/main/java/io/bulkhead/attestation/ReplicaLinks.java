package io.bulkhead.attestation;

import static io.bulkhead.attestation.QuorumClient.QUORUM_SIZE;

import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.attestation.wire.Offer;
import io.bulkhead.protocol.Connection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A peer's connections to the replicas, by the names in their certificates, and what each replica offers. */
final class ReplicaLinks {

    private static final class Link {
        final String replica;
        Offer offer = Offer.getDefaultInstance();

        Link(String replica) {
            this.replica = replica;
        }
    }

    private final Map<Connection<SignedInput>, Link> links = new LinkedHashMap<>();
    private volatile List<Connection<SignedInput>> connections = List.of();
    private volatile long maxHeapBytes;
    private long quorumGeneration;

    /** Replaces any other connection to {@code replica}, so that no replica counts twice. */
    void addConnection(Connection<SignedInput> connection, String replica) {
        for (Connection<SignedInput> earlier : connections) {
            if (replica.equals(findReplica(earlier))) {
                removeConnection(earlier);
                earlier.close("replica " + replica + " has a newer connection");
            }
        }
        links.put(connection, new Link(replica));
        connections = List.copyOf(links.keySet());
    }

    void removeConnection(Connection<SignedInput> connection) {
        links.remove(connection);
        updateGeneration();
        connections = List.copyOf(links.keySet());
    }

    @Nullable
    String findReplica(Connection<SignedInput> connection) {
        Link link = links.get(connection);
        return link == null ? null : link.replica;
    }

    void setOffer(Connection<SignedInput> connection, Offer offer) {
        Objects.requireNonNull(links.get(connection)).offer = offer;
        updateGeneration();
        // The second smallest of three or four is at least one honest replica's, and at most another's.
        long[] heapSizes = links.values().stream()
                .mapToLong(link -> link.offer.getMaxHeapBytes())
                .filter(size -> size > 0)
                .sorted()
                .toArray();
        if (heapSizes.length > QUORUM_SIZE) {
            maxHeapBytes = heapSizes[1];
        } else if (heapSizes.length == QUORUM_SIZE && maxHeapBytes == 0) {
            maxHeapBytes = heapSizes[0];
        }
    }

    /** Thread-safe. */
    long getMaxHeapBytes() {
        return maxHeapBytes;
    }

    /** Returns the highest generation that a quorum offers, or 0. */
    long getGeneration() {
        return quorumGeneration;
    }

    private void updateGeneration() {
        quorumGeneration = links.values().stream()
                .mapToLong(link -> link.offer.getGeneration())
                .filter(generation -> streamOffers(generation).count() >= QUORUM_SIZE)
                .max()
                .orElse(0);
    }

    /** Returns the highest session that an honest replica has seen, or a lower one. */
    long findLastSession(long generation) {
        return streamOffers(generation)
                .map(Offer::getLastSession)
                .sorted(Comparator.reverseOrder())
                .skip(QUORUM_SIZE - 1)
                .findFirst()
                .orElse(0L);
    }

    void closeConnections(String reason) {
        for (Connection<SignedInput> connection : connections) {
            removeConnection(connection);
            connection.close(reason);
        }
    }

    void broadcast(SignedInput input) {
        connections.forEach(connection -> connection.send(input));
    }

    /** Thread-safe. One replica that reads slowly must not slow the peer. */
    boolean isWritable() {
        int writableCount = 0;
        for (Connection<SignedInput> connection : connections) {
            writableCount += connection.isWritable() ? 1 : 0;
        }
        return writableCount >= QUORUM_SIZE;
    }

    /** Thread-safe. */
    int getConnectionCount() {
        return connections.size();
    }

    private Stream<Offer> streamOffers(long generation) {
        return links.values().stream().map(link -> link.offer).filter(offer -> offer.getGeneration() == generation);
    }
}
