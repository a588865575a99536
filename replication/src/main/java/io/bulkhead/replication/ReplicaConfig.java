package io.bulkhead.replication;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;

/**
 * What a replica needs to start.
 *
 * @param groupId the group's name, the same on all its replicas
 * @param replicaId this replica's ID, which must equal the common name (CN) of its certificate
 * @param listenAddress where this replica accepts its peers
 * @param peers the other replicas of the group; only their certificates are admitted
 * @param directory where this replica alone keeps its log and snapshots; created if absent
 * @param sslContext holds this replica's key and certificate, and trusts the deployment's certificate authority
 * @param certificate identifies what {@code sslContext} presents now; connections are renewed when it changes
 * @param startsAtClockTerm a group without any log takes its first term from the clock, so that a former log which returns
 *     is recognized. Not for an application that reads a high term as a restore.
 */
public record ReplicaConfig(
        String groupId,
        String replicaId,
        InetSocketAddress listenAddress,
        List<Member> peers,
        Path directory,
        SSLContext sslContext,
        Supplier<?> certificate,
        boolean startsAtClockTerm) {
    public ReplicaConfig {
        peers = List.copyOf(peers);
        if (peers.stream()
                        .map(Member::id)
                        .filter(id -> !id.equals(replicaId))
                        .distinct()
                        .count()
                != peers.size()) {
            throw new IllegalArgumentException(
                    "peers must have distinct IDs other than replicaId " + replicaId + ", but are " + peers);
        }
    }
}
