package io.bulkhead.controller.domain.transit;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.controller.domain.NeighbourMessage;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.PortStatus;
import io.bulkhead.replication.TokenBucket;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The exchange of tokens and route failures with the controller at the other end of one boundary link. */
final class NeighbourChannel {
    private static final int MAX_FRAME_BYTES = 1400;
    private static final int MAX_LABEL_BYTES = 3;

    /** Exceeds all that a notice has besides its labels. */
    private static final int NOTICE_OVERHEAD_BYTES = 200;

    /** A failure is announced at once, and in the next two rounds of repeats. */
    private static final long REPEAT_INTERVAL_NS = 30_000_000;

    private static final long MIN_TOKEN_INTERVAL_NS = 20_000_000;
    private static final long MAX_TOKEN_INTERVAL_NS = 2_000_000_000;
    private static final long TOKEN_REFRESH_INTERVAL_NS = 10_000_000_000L;

    /** Keeps a neighbour that changes its token in every frame from making this domain's reports look like churn. */
    private static final long MIN_TOKEN_REPORT_INTERVAL_NS = 50_000_000;

    /** An older notice may name a route that has been repaired since. */
    private static final long MAX_NOTICE_AGE_NS = 750_000_000;

    private static final long FRAME_COST_NS = 500_000;
    private static final int MAX_FRAME_BURST = 1000;

    /** Keeps a neighbour that changes its token in every frame from having the notices repeated as often. */
    private static final long MIN_REPLAY_INTERVAL_NS = 100_000_000;

    private record Notice(IntArrayList routeLabels, long sentNs) {}

    private final int port;

    /** A link need not pass a frame above {@code host_mtu}. */
    private final int maxRoutesPerFrame;

    private final DataPlane dataPlane;
    private final TokenBucket frameLimiter;
    private final IntArrayList unsentRoutes = new IntArrayList();
    private IntArrayList routesSentOnce = new IntArrayList();
    private IntArrayList routesSentTwice = new IntArrayList();
    private long nextRepeatAtNs;

    /** The notices that are still current. A new token means a new leader, which has missed them. */
    private final ArrayDeque<Notice> recentNotices = new ArrayDeque<>();

    private boolean isReplayDue;
    private long nextReplayAtNs;
    private boolean isDown;
    private long sentToken;
    private long receivedToken;

    // Lower bounds on the neighbour's time less this domain's, from its last two tokens. A delayed frame lowers only
    // one.
    private long clockOffsetNs;
    private long earlierClockOffsetNs;

    private boolean isReplyDue;
    private long tokenIntervalNs;
    private long nextTokenAtNs;
    private boolean isStateChanged;
    private boolean isReceivedTokenChanged;
    private long nextTokenReportAtNs;

    NeighbourChannel(int port, int hostMtu, DataPlane dataPlane, long nowNs) {
        this.port = port;
        maxRoutesPerFrame = (Math.min(MAX_FRAME_BYTES, hostMtu) - NOTICE_OVERHEAD_BYTES) / MAX_LABEL_BYTES;
        this.dataPlane = dataPlane;
        nextTokenReportAtNs = nowNs;
        nextReplayAtNs = nowNs;
        frameLimiter = new TokenBucket(MAX_FRAME_BURST, FRAME_COST_NS);
    }

    /** Sets the port's state; with neither flag set it is unknown. */
    void setState(boolean isDownNow, boolean isUsable, RandomGenerator random, long nowNs) {
        if (isDownNow == isDown && isUsable == (sentToken != 0)) {
            return;
        }
        isDown = isDownNow;
        isStateChanged = true;
        sentToken = isUsable ? random.nextLong() | 1 : 0;
        receivedToken = 0;
        restartHandshake(nowNs);
    }

    /** Returns the message, an empty one if it is late, or null if it is over the rate limit or malformed. */
    @Nullable
    NeighbourMessage receiveFrame(byte[] payload, long nowNs) {
        if (payload.length > MAX_FRAME_BYTES || !frameLimiter.tryAcquire(nowNs)) {
            return null;
        }
        NeighbourMessage message;
        try {
            message = NeighbourMessage.parseFrom(payload);
        } catch (InvalidProtocolBufferException e) {
            return null;
        }
        if (sentToken != 0 && message.getToken() != 0) {
            acceptToken(message, nowNs);
        }
        boolean isCurrent =
                message.getReceivedToken() == sentToken && nowNs - message.getReceiverTimeNs() <= MAX_NOTICE_AGE_NS;
        // Release 0.2.0 does not date its notices, and a neighbour may run it during an upgrade.
        boolean isUndated =
                message.getReceivedToken() == 0 && message.getReceiverTimeNs() == 0 && message.getToken() == 0;
        return isCurrent || isUndated ? message : NeighbourMessage.getDefaultInstance();
    }

    private void acceptToken(NeighbourMessage message, long nowNs) {
        isReplyDue |= message.getReplyRequested();
        long offsetNs = message.getTimeNs() - nowNs;
        earlierClockOffsetNs = message.getToken() == receivedToken ? clockOffsetNs : offsetNs;
        clockOffsetNs = offsetNs;
        if (message.getToken() != receivedToken) {
            // The frame may be a delayed copy with an old token; the reply to the handshake corrects that.
            receivedToken = message.getToken();
            isReceivedTokenChanged = true;
            isReplayDue = true;
            restartHandshake(nowNs);
        } else if (message.getReceivedToken() == sentToken) {
            nextTokenAtNs = nowNs + TOKEN_REFRESH_INTERVAL_NS;
        }
    }

    private void restartHandshake(long nowNs) {
        tokenIntervalNs = MIN_TOKEN_INTERVAL_NS;
        nextTokenAtNs = nowNs;
    }

    void addFailedRoute(int routeLabel) {
        unsentRoutes.add(routeLabel);
    }

    void sendDueFrames(long nowNs) {
        replayNotices(nowNs);
        if (!unsentRoutes.isEmpty()) {
            recentNotices.add(new Notice(unsentRoutes.clone(), nowNs));
            sendFailedRoutes(unsentRoutes, nowNs);
            if (routesSentOnce.isEmpty() && routesSentTwice.isEmpty()) {
                nextRepeatAtNs = nowNs + REPEAT_INTERVAL_NS;
            }
            routesSentOnce.addAll(unsentRoutes);
            unsentRoutes.clear();
        } else if (!(routesSentOnce.isEmpty() && routesSentTwice.isEmpty()) && nowNs - nextRepeatAtNs >= 0) {
            routesSentTwice.addAll(routesSentOnce);
            sendFailedRoutes(routesSentTwice, nowNs);
            routesSentTwice = routesSentOnce;
            routesSentOnce = new IntArrayList();
            nextRepeatAtNs = nowNs + REPEAT_INTERVAL_NS;
        }
        boolean isHandshakeDue = nowNs - nextTokenAtNs >= 0;
        if (sentToken != 0 && (isReplyDue || isHandshakeDue)) {
            sendFrame(NeighbourMessage.newBuilder()
                    .setTimeNs(nowNs)
                    .setToken(sentToken)
                    .setReceivedToken(receivedToken)
                    .setReplyRequested(isHandshakeDue));
            isReplyDue = false;
            if (isHandshakeDue) {
                nextTokenAtNs = nowNs + tokenIntervalNs;
                tokenIntervalNs = Math.min(2 * tokenIntervalNs, MAX_TOKEN_INTERVAL_NS);
            }
        }
    }

    /** Each keeps the time of its first frame, so the neighbour ignores it as soon as it would ignore that frame. */
    private void replayNotices(long nowNs) {
        while (!recentNotices.isEmpty() && nowNs - recentNotices.element().sentNs() > MAX_NOTICE_AGE_NS) {
            recentNotices.remove();
        }
        if (isReplayDue && nowNs - nextReplayAtNs >= 0) {
            isReplayDue = false;
            nextReplayAtNs = nowNs + MIN_REPLAY_INTERVAL_NS;
            recentNotices.forEach(notice -> sendFailedRoutes(notice.routeLabels(), notice.sentNs()));
        }
    }

    private void sendFailedRoutes(IntArrayList routeLabels, long noticeTimeNs) {
        if (isDown) {
            return;
        }
        for (int from = 0; from < routeLabels.size(); from += maxRoutesPerFrame) {
            int to = Math.min(routeLabels.size(), from + maxRoutesPerFrame);
            NeighbourMessage.Builder message = NeighbourMessage.newBuilder()
                    .setReceivedToken(receivedToken)
                    .setReceiverTimeNs(noticeTimeNs + Math.max(clockOffsetNs, earlierClockOffsetNs));
            for (int index = from; index < to; index++) {
                message.addFailedRoutes(routeLabels.getInt(index));
            }
            sendFrame(message);
        }
    }

    private void sendFrame(NeighbourMessage.Builder message) {
        dataPlane.sendToNeighbour(port, message.build().toByteArray());
    }

    boolean isReportDue(long nowNs) {
        return isStateChanged || (isReceivedTokenChanged && nowNs - nextTokenReportAtNs >= 0);
    }

    /** Returns the port's status, and notes that the parent has it. */
    PortStatus takeStatus(long nowNs) {
        if (isReceivedTokenChanged) {
            nextTokenReportAtNs = nowNs + MIN_TOKEN_REPORT_INTERVAL_NS;
        }
        isStateChanged = false;
        isReceivedTokenChanged = false;
        return PortStatus.newBuilder()
                .setPort(port)
                .setDown(isDown)
                .setSentToken(sentToken)
                .setReceivedToken(receivedToken)
                .build();
    }
}
