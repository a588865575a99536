package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.bulkhead.agreement.wire.Certificate;
import io.bulkhead.agreement.wire.OrderingStatus;
import io.bulkhead.agreement.wire.Proposal;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.agreement.wire.Status;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sends this replica's status whenever it changes. Only a heartbeat repeats the certificates that a peer has. */
final class StatusSender {
    private static final long HEARTBEAT_INTERVAL_NS = MILLISECONDS.toNanos(50);

    private final Peers peers;
    private final GroupClock clock;
    private final Map<Peer, Certificate> sentTips = new HashMap<>();
    private Status sentStatus = Status.getDefaultInstance();
    private long heartbeatDueNs;
    private long sentNs;

    StatusSender(Peers peers, GroupClock clock) {
        this.peers = peers;
        this.clock = clock;
    }

    void requestHeartbeat() {
        heartbeatDueNs = 0;
        sentStatus = Status.getDefaultInstance();
    }

    /** {@code status} lacks the timing and the tip, whose changes most peers need not know at once. */
    void sendStatus(Status status, Certificate tip, @Nullable Proposal proposal) {
        long nowNs = peers.getNowNs();
        boolean isDue = proposal != null || nowNs - sentNs >= HEARTBEAT_INTERVAL_NS || !status.equals(sentStatus);
        boolean isHeartbeat = isDue && nowNs >= heartbeatDueNs;
        for (Peer peer : peers.getAll()) {
            boolean needsTip = peer.getStatus().getCopying() && !Objects.equals(tip, sentTips.put(peer, tip));
            if (isDue || needsTip) {
                Status.Builder sent = status.toBuilder().setTip(tip).setTiming(peer.createTiming(nowNs, clock));
                ReplicaMessage.Builder message = ReplicaMessage.newBuilder()
                        .setGeneration(status.getGeneration())
                        .setStatus(isHeartbeat ? sent : removeKnownCertificates(sent, peer.getStatus()));
                peers.send(peer.getIndex(), proposal == null ? message : message.setProposal(proposal));
            }
        }
        sentStatus = status;
        sentNs = isDue ? nowNs : sentNs;
        heartbeatDueNs = isHeartbeat ? nowNs + HEARTBEAT_INTERVAL_NS : heartbeatDueNs;
    }

    private static Status.Builder removeKnownCertificates(Status.Builder status, Status theirs) {
        if (theirs.getGeneration() != status.getGeneration() || !theirs.hasOrdering() || !status.hasOrdering()) {
            return status;
        }
        status.clearGenerationProof();
        if (!theirs.getCopying()) {
            status.getTipBuilder().clearSignatures();
        }
        OrderingStatus.Builder ordering = status.getOrderingBuilder();
        if (theirs.getOrdering().getView() >= ordering.getView()) {
            ordering.clearViewProof();
        }
        if (!Position.ofLock(ordering.getLock())
                .isAfter(Position.ofLock(theirs.getOrdering().getLock()))) {
            ordering.getLockBuilder().clearSignatures();
        }
        return status;
    }
}
