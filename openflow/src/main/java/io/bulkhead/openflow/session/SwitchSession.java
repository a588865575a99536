package io.bulkhead.openflow.session;

import io.bulkhead.model.SwitchEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.protocol.OFEchoRequest;
import org.projectfloodlight.openflow.protocol.OFErrorMsg;
import org.projectfloodlight.openflow.protocol.OFFeaturesReply;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFStatsReply;
import org.projectfloodlight.openflow.protocol.OFStatsReplyFlags;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection to a switch: its handshake, transaction IDs and liveness. It outlives leadership terms.
 *
 * <p>Timeouts count ticks, not time, so they stretch when this process is paused or short of CPU.
 */
public final class SwitchSession {
    static final long NO_XID = -1;

    private static final Logger LOGGER = LoggerFactory.getLogger(SwitchSession.class);
    private static final long FIRST_REQUEST_XID = Requests.UNTRACKED_XID + 1;

    private static final int LEADER_ECHO_INTERVAL_TICKS = 20;
    private static final int FOLLOWER_ECHO_INTERVAL_TICKS = 100;

    /** How long a switch may be silent while other switches reply. */
    private static final int LONE_SILENCE_TIMEOUT_TICKS = 10;

    /** How long it may be silent when all are, which suggests that the delay is on this side. */
    private static final int COMMON_SILENCE_TIMEOUT_TICKS = 50;

    private static final int CLOSE_TIMEOUT_TICKS = 200;

    private final SwitchDriver driver;
    private final SwitchChannel channel;
    private List<OFMessage> outbox = new ArrayList<>();
    private @Nullable SwitchEntry switchEntry;
    private @Nullable SessionHandler handler;
    private long nextXid = FIRST_REQUEST_XID;

    /** The last request, or NO_XID once it has been answered. */
    private long awaitedXid = NO_XID;

    /** The tick of the last reply, or of the request that ended an idle period. */
    private long progressTick;

    private boolean isSilent;
    private boolean isClosed;

    SwitchSession(SwitchDriver driver, SwitchChannel channel) {
        this.driver = driver;
        this.channel = channel;
    }

    /** Handles the next message from the switch. */
    public void onMessage(OFMessage message) {
        if (isClosed) {
            return;
        }
        if (message instanceof OFEchoRequest request) {
            send(Requests.createEchoReply(request.getXid(), request.getData()));
            return;
        }
        if (isReply(message)) {
            recordReply(message);
        }
        if (handler != null) {
            handler.onMessage(message);
        } else if (message instanceof OFFeaturesReply features) {
            driver.identifySession(this, features.getDatapathId().getLong());
        } else if (message instanceof OFErrorMsg error) {
            close("the handshake failed: " + Errors.describeError(error));
        }
    }

    /** Ends the session and closes its channel. The channel's owner calls it when the connection is lost. */
    public void close(String reason) {
        if (isClosed) {
            return;
        }
        isClosed = true;
        LOGGER.info("Closed the connection of {}: {}", switchEntry == null ? channel : switchEntry.getId(), reason);
        channel.close();
        driver.removeSession(this);
        if (handler != null) {
            handler.onClosed(reason);
        }
    }

    void startHandshake() {
        send(Requests.createHello());
        sendRequest(Requests.buildFeaturesRequest());
    }

    @Nullable
    SwitchEntry getSwitchEntry() {
        return switchEntry;
    }

    void setSwitchEntry(SwitchEntry switchEntry) {
        this.switchEntry = switchEntry;
    }

    /** The new handler has not been told of any silence, and its first request gets a whole timeout. */
    void setHandler(SessionHandler handler) {
        this.handler = handler;
        isSilent = false;
        progressTick = driver.getTick();
    }

    /** Queues a message. The driver sends all that one event queued in one batch. */
    void send(OFMessage message) {
        if (outbox.isEmpty()) {
            driver.scheduleOutput(this);
        }
        outbox.add(message);
    }

    /** Queues a message that the switch must answer, and returns its xid. */
    long sendRequest(OFMessage.Builder request) {
        if (awaitedXid == NO_XID) {
            progressTick = driver.getTick();
        }
        awaitedXid = nextXid;
        nextXid = nextXid == Integer.MAX_VALUE ? FIRST_REQUEST_XID : nextXid + 1;
        send(request.setXid(awaitedXid).build());
        return awaitedXid;
    }

    void flushOutput() {
        List<OFMessage> messages = outbox;
        outbox = new ArrayList<>();
        if (!isClosed) {
            channel.send(messages);
        }
    }

    void onTick(long tick) {
        if (awaitedXid == NO_XID) {
            sendEchoIfDue(tick);
        } else if (tick - progressTick > CLOSE_TIMEOUT_TICKS) {
            close("no reply for " + CLOSE_TIMEOUT_TICKS * SwitchDriver.TICK_INTERVAL_MS + " ms");
        } else if (!isSilent && handler != null && isOverdue(tick)) {
            isSilent = true;
            handler.onSilent();
        }
    }

    /** The offset spreads the echoes, so that at any time some other switch has replied recently. */
    private void sendEchoIfDue(long tick) {
        int intervalTicks = driver.isLeading() ? LEADER_ECHO_INTERVAL_TICKS : FOLLOWER_ECHO_INTERVAL_TICKS;
        if (switchEntry != null && (tick + 7L * switchEntry.getNumber()) % intervalTicks == 0) {
            sendRequest(Requests.buildEchoRequest());
        }
    }

    private boolean isOverdue(long tick) {
        return driver.getLastReplyTick() - progressTick >= LONE_SILENCE_TIMEOUT_TICKS
                || tick - progressTick > COMMON_SILENCE_TIMEOUT_TICKS;
    }

    private void recordReply(OFMessage reply) {
        progressTick = driver.recordReply();
        if (reply.getXid() == awaitedXid && isLastPart(reply)) {
            awaitedXid = NO_XID;
        }
        if (isSilent && handler != null) {
            isSilent = false;
            handler.onResponsive();
        }
    }

    static boolean isLastPart(OFMessage reply) {
        return !(reply instanceof OFStatsReply part && part.getFlags().contains(OFStatsReplyFlags.REPLY_MORE));
    }

    /** Asynchronous messages do not show that the switch still processes requests. */
    private static boolean isReply(OFMessage message) {
        return switch (message.getType()) {
            case FEATURES_REPLY, ECHO_REPLY, BARRIER_REPLY, ROLE_REPLY, STATS_REPLY, ERROR -> true;
            default -> false;
        };
    }
}
