package io.bulkhead.node;

import com.google.protobuf.ByteString;
import io.bulkhead.controller.leadership.HandoverPolicy;
import io.bulkhead.replication.Replica;
import io.bulkhead.replication.Survey;
import io.bulkhead.transport.Credentials;
import io.bulkhead.transport.Transport;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The periodic work of a replica: a leader looks for a better successor, and a follower stays ready to be one. */
final class RoleTicker implements HandoverPolicy.Followers {
    private static final Logger LOG = LoggerFactory.getLogger(RoleTicker.class);
    private static final long FOLLOWER_INTERVAL_MS = 250;

    private final Tier tier;
    private final Leadership leadership;
    private final Replica replica;
    private final Credentials credentials;
    private final HandoverPolicy policy;
    private @Nullable ByteString followedInventory;

    RoleTicker(
            Tier tier,
            HandoverPolicy.Downstream downstream,
            Leadership leadership,
            Replica replica,
            Credentials credentials) {
        this.tier = tier;
        this.leadership = leadership;
        this.replica = replica;
        this.credentials = credentials;
        policy = new HandoverPolicy(tier::getLinks, downstream, this);
    }

    /** A tick passes through the same two threads as the answer to a ping, so it is late whenever answers are. */
    void scheduleTicks(Transport transport, Executor loop) {
        long intervalMs = leadership.getTermNumber() == 0 ? FOLLOWER_INTERVAL_MS : HandoverPolicy.TICK_INTERVAL_MS;
        transport.schedule(
                TimeUnit.MILLISECONDS.toNanos(intervalMs),
                () -> loop.execute(() -> {
                    scheduleTicks(transport, loop);
                    runTick();
                }));
    }

    @Override
    public void sendSurvey(Survey survey, ObjIntConsumer<String> onScore) {
        replica.sendSurvey(survey, onScore);
    }

    @Override
    public void transferLeadership(String replicaId, String reason) {
        LOG.warn("Handing term {} over to {}: {}", leadership.getTermNumber(), replicaId, reason);
        replica.transferLeadership(replicaId);
    }

    @Override
    public void startRelay(String replicaId, Set<String> reachedChildren) {
        tier.startRelay(replica, leadership.getTermNumber(), replicaId, reachedChildren);
    }

    @Override
    public void stopRelay(Set<String> reachedChildren) {
        tier.stopRelay(reachedChildren);
    }

    private void runTick() {
        long term = leadership.getTermNumber();
        if (term != 0) {
            // A follower that has yet to load a revocation still reaches the switches whose sessions it ends.
            if (!credentials.isRevocationRecent()) {
                policy.tick(term);
            }
            return;
        }
        policy.recordFollowerLinks();
        ByteString stored = StoredInventory.findApplied(replica);
        if (stored != null && !stored.equals(followedInventory)) {
            followedInventory = stored;
            leadership.followInventory(stored);
        }
    }
}
