package io.bulkhead.replication;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.RatisInternals;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's side of a handover: it surveys and calls the followers, and makes one of them stand for election. */
final class LeadershipTransfer {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeadershipTransfer.class);
    private static final long CATCH_UP_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private final RaftServer.Division division;
    private final Map<String, PeerClient> clients;
    private final ElectionMonitor monitor;
    private final FailureDetector failureDetector;
    private final Executor executor;
    private final Set<String> surveyedPeerIds = ConcurrentHashMap.newKeySet();

    LeadershipTransfer(
            RaftServer.Division division,
            Map<String, PeerClient> clients,
            ElectionMonitor monitor,
            FailureDetector failureDetector,
            Executor executor) {
        this.division = division;
        this.clients = clients;
        this.monitor = monitor;
        this.failureDetector = failureDetector;
        this.executor = executor;
    }

    /** Sends {@code survey} to each peer that has none outstanding. */
    void sendSurvey(Survey survey, ObjIntConsumer<String> onScore) {
        for (PeerClient client : clients.values()) {
            if (surveyedPeerIds.add(client.getPeerId())) {
                executor.execute(() -> onScore.accept(client.getPeerId(), requestScore(client, survey)));
            }
        }
    }

    void callFollower(
            String replicaId,
            long term,
            ByteString request,
            Consumer<ByteString> onReply,
            Consumer<Exception> onError) {
        PeerClient client = Objects.requireNonNull(clients.get(replicaId), replicaId);
        executor.execute(() -> {
            try {
                onReply.accept(ByteString.copyFrom(client.callListener(term, request.toByteArray())));
            } catch (IOException | RuntimeException e) {
                onError.accept(e);
            }
        });
    }

    /** Ends {@code term}, in which nothing more is appended. If the peer fails, an ordinary election follows. */
    void transferTerm(long term, String peerId) throws IOException {
        PeerClient client = Objects.requireNonNull(clients.get(peerId), peerId);
        try {
            awaitCaughtUp(client);
            // Without a live leader, this replica would stand for election before the peer has won.
            failureDetector.recordContact(peerId, System.nanoTime());
            client.requestElection(term);
        } catch (IOException e) {
            failureDetector.recordDisconnection(peerId);
            LOGGER.warn("Cannot transfer term {} to {}: {}", term, peerId, e.toString());
        }
        RatisInternals.becomeFollower(division, term);
    }

    private int requestScore(PeerClient client, Survey survey) {
        try {
            return client.sendSurvey(survey);
        } catch (IOException e) {
            return Survey.DECLINED;
        } finally {
            surveyedPeerIds.remove(client.getPeerId());
        }
    }

    private void awaitCaughtUp(PeerClient client) throws IOException {
        long deadlineNs = System.nanoTime() + failureDetector.getTimeoutNs();
        while (client.getState().lastEntry().compareTo(monitor.getOwnState().lastEntry()) < 0) {
            if (System.nanoTime() - deadlineNs > 0) {
                throw new IOException("its log has not caught up within the election timeout");
            }
            LockSupport.parkNanos(CATCH_UP_POLL_INTERVAL_NS);
        }
    }
}
