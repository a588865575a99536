package io.bulkhead.openflow.session;

import io.bulkhead.model.SwitchEntry;
import io.bulkhead.openflow.pipeline.TableCapacity;
import io.bulkhead.openflow.wire.MalformedMessageException;
import io.bulkhead.openflow.wire.SwitchFeatures;
import io.bulkhead.openflow.wire.Wire;
import io.bulkhead.protocol.ControlLink;
import it.unimi.dsi.fastutil.longs.Long2ObjectArrayMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.protocol.OFFeaturesReply;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection to a switch: its handshake, transaction IDs and liveness. It outlives leadership terms.
 *
 * <p>Timeouts count ticks, not time, so they stretch when this process is paused or short of CPU.
 */
public final class SwitchSession implements ControlLink {
    static final long NO_XID = -1;

    private static final Logger LOGGER = LoggerFactory.getLogger(SwitchSession.class);
    private static final long FIRST_REQUEST_XID = Requests.UNTRACKED_XID + 1;

    // Echoes find dead connections. A switch that delays a change is found by that change's barrier.
    private static final int LEADER_ECHO_INTERVAL_TICKS = SwitchDriver.toTicks(10_000);
    private static final int FOLLOWER_ECHO_INTERVAL_TICKS = SwitchDriver.toTicks(30_000);

    /** A switch is silent once it is this far behind another one. A delay that all share may be on this side. */
    private static final int SILENCE_TIMEOUT_TICKS = SwitchDriver.toTicks(3000);

    private static final int CLOSE_TIMEOUT_TICKS = SwitchDriver.toTicks(20_000);

    /** A slow hardware switch applies about 500 changes a second, and may answer an echo only after them. */
    private static final long MAX_CHANGE_TIME_MS = 2;

    /** A barrier follows this many changes, so that a switch that applies 64 a second replies in each tick, unlike one that hangs. */
    private static final int MAX_CHANGES_PER_REQUEST = 32;

    /**
     * A switch that receives nothing still sends a few asynchronous messages, until TCP stops it. This many count as the
     * answer to a ping, whose reply they may delay.
     */
    private static final int FLOOD_MESSAGE_COUNT = 20;

    /** Bounds the memory for a switch that ignores one kind of request. */
    private static final int MAX_QUERY_COUNT = 64;

    private final SwitchDriver driver;
    private final SwitchChannel channel;
    private final SwitchFeatures features = new SwitchFeatures(TableCapacity.TABLE_COUNT);
    private final Long2ObjectMap<Consumer<byte[]>> queriesByXid = new Long2ObjectArrayMap<>();

    /** The requests that the handler waits for, oldest first. A reply to a later request does not end their timeout. */
    private final LongSortedSet openXids = new LongLinkedOpenHashSet();

    private List<byte[]> outbox = new ArrayList<>();
    private @Nullable SwitchEntry switchEntry;
    private @Nullable SessionHandler handler;
    private long nextXid = FIRST_REQUEST_XID;

    /** The last request, or NO_XID once it has been answered. */
    private long awaitedXid = NO_XID;

    /** The tick of the last reply, or of the request that ended an idle period. */
    private long progressTick;

    private long replyTick;
    private boolean hasRequestedTableFeatures;
    private boolean isSilent;
    private boolean isClosed;
    private long receiveCount;
    private int asynchronousCount;
    private long unconfirmedChangeCount;
    private int changeCountSinceRequest;

    SwitchSession(SwitchDriver driver, SwitchChannel channel) {
        this.driver = driver;
        this.channel = channel;
    }

    /** Handles the next message from the switch, which is in wire format. A malformed one ends the session. */
    public void onMessage(byte[] message) {
        try {
            if (!isClosed) {
                dispatchMessage(message);
            }
        } catch (MalformedMessageException e) {
            close("malformed message: " + e.getMessage());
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

    @Override
    public String getPeerName() {
        return Objects.requireNonNull(switchEntry).getId();
    }

    @Override
    public void sendPing() {
        send(Requests.ECHO);
    }

    @Override
    public long getReceiveCount() {
        return receiveCount;
    }

    @Override
    public long getBacklogMs() {
        return unconfirmedChangeCount * MAX_CHANGE_TIME_MS;
    }

    void startHandshake() {
        send(Requests.HELLO);
        sendRequest(Requests.FEATURES);
        sendQuery(Requests.METER_FEATURES, features::readMeterFeatures);
    }

    /**
     * Reads the table sizes, once for each session. Open vSwitch's reply has 1.2 MB and stops its userspace forwarding for
     * 9 ms, so it is not in the handshake, which all bridges of a daemon perform at once.
     */
    void readTableFeatures(Runnable onRead) {
        if (!hasRequestedTableFeatures) {
            hasRequestedTableFeatures = true;
            sendQuery(Requests.TABLE_FEATURES, reply -> {
                features.readTableFeatures(reply);
                if (Wire.isLastPart(reply)) {
                    onRead.run();
                }
            });
        }
    }

    SwitchFeatures getFeatures() {
        return features;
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
        openXids.clear();
        progressTick = driver.getTick();
    }

    /** Queues a message. The driver sends all that one event queued in one batch. */
    void send(byte[] message) {
        if (outbox.isEmpty()) {
            driver.scheduleOutput(this);
        }
        outbox.add(message);
    }

    void sendAll(List<byte[]> messages) {
        for (byte[] message : messages) {
            if (changeCountSinceRequest++ == MAX_CHANGES_PER_REQUEST) {
                changeCountSinceRequest = 1;
                send(Requests.BARRIER);
            }
            send(message);
        }
        unconfirmedChangeCount += messages.size();
    }

    /** Queues a copy of a message that the switch must answer, and returns its xid. */
    long sendRequest(byte[] template) {
        long xid = sendNumbered(template);
        openXids.add(xid);
        return xid;
    }

    private long sendNumbered(byte[] template) {
        if (!isWaiting()) {
            progressTick = driver.getTick();
        }
        changeCountSinceRequest = 0;
        awaitedXid = nextXid;
        nextXid = nextXid == Integer.MAX_VALUE ? FIRST_REQUEST_XID : nextXid + 1;
        byte[] request = Wire.copyMessage(template);
        Wire.setXid(request, awaitedXid);
        send(request);
        return awaitedXid;
    }

    /** Sends a request whose reply parts, or error, go to {@code onReply} and not to the handler. Returns false if too many are open. */
    boolean sendQuery(byte[] template, Consumer<byte[]> onReply) {
        boolean hasRoom = queriesByXid.size() < MAX_QUERY_COUNT;
        if (hasRoom) {
            queriesByXid.put(sendNumbered(template), onReply);
        }
        return hasRoom;
    }

    boolean isSilent() {
        return isSilent;
    }

    String getAddress() {
        return channel.toString();
    }

    void flushOutput() {
        List<byte[]> messages = outbox;
        outbox = new ArrayList<>();
        if (!isClosed) {
            channel.send(messages);
        }
    }

    private boolean isWaiting() {
        return awaitedXid != NO_XID || !openXids.isEmpty();
    }

    void onTick(long tick) {
        if (!isWaiting()) {
            // All echoes share a tick, and so one wake-up.
            int intervalTicks = driver.isLeading() ? LEADER_ECHO_INTERVAL_TICKS : FOLLOWER_ECHO_INTERVAL_TICKS;
            // A leader's periodic reads make most echoes needless.
            if (tick % intervalTicks == 0 && !(driver.isLeading() && hasRepliedSince(tick - intervalTicks / 3))) {
                sendEchoIfIdle();
            }
        } else if (tick - progressTick > CLOSE_TIMEOUT_TICKS) {
            close("no reply for " + CLOSE_TIMEOUT_TICKS * SwitchDriver.TICK_INTERVAL_MS + " ms");
        } else if (!isSilent && handler != null && driver.isLeading()) {
            if (driver.getLastReplyTick() - progressTick >= SILENCE_TIMEOUT_TICKS) {
                declareSilent();
            } else if (tick - progressTick == SILENCE_TIMEOUT_TICKS) {
                driver.requestEchoes();
            }
        }
    }

    /** The handler gives up its requests, and synchronizes again at the next reply. */
    void declareSilent() {
        if (handler != null) {
            isSilent = true;
            openXids.clear();
            sendEchoIfIdle();
            handler.onSilent();
        }
    }

    /** Returns the ticks for which it has not replied to an open request. */
    long getWaitTicks(long tick) {
        return isWaiting() ? tick - progressTick : 0;
    }

    /** As {@link #getWaitTicks}, but 0 unless changes wait. */
    long getChangeDelayTicks(long tick) {
        return unconfirmedChangeCount == 0 || isSilent ? 0 : getWaitTicks(tick);
    }

    boolean hasRepliedSince(long tick) {
        return replyTick >= tick;
    }

    void sendEchoIfIdle() {
        if (awaitedXid == NO_XID) {
            sendNumbered(Requests.ECHO);
        }
    }

    private void dispatchMessage(byte[] message) {
        Wire.checkLength(message, Wire.HEADER_LENGTH);
        int version = Wire.getVersion(message);
        int type = Wire.getType(message);
        // A hello has the switch's highest version; the switch itself closes if it lacks the one in ours.
        if (type == Wire.HELLO ? version < Wire.VERSION : version != Wire.VERSION) {
            close("wire version " + version + " is not OpenFlow 1.3 (" + Wire.VERSION + ")");
            return;
        }
        if (isReply(type) || ++asynchronousCount == FLOOD_MESSAGE_COUNT) {
            receiveCount++;
            asynchronousCount = 0;
        }
        if (type == Wire.ECHO_REPLY && Wire.getXid(message) == Requests.UNTRACKED_XID) {
            // The answer to a ping may overtake a request that the switch has not processed.
            return;
        }
        if (isReply(type)) {
            recordReply(message);
        }
        if (type == Wire.ECHO_REQUEST) {
            send(Requests.createEchoReply(message));
        } else if (isReply(type) && queriesByXid.containsKey(Wire.getXid(message))) {
            long xid = Wire.getXid(message);
            (Wire.isLastPart(message) ? queriesByXid.remove(xid) : queriesByXid.get(xid)).accept(message);
        } else if (handler != null) {
            handler.onMessage(message);
        } else if (type == Wire.FEATURES_REPLY) {
            features.readCapabilities(message);
            driver.identifySession(
                    this,
                    ((OFFeaturesReply) Wire.decodeMessage(message))
                            .getDatapathId()
                            .getLong());
        } else if (type == Wire.ERROR) {
            close("the handshake failed: " + SwitchError.read(message).getDescription());
        }
    }

    private void recordReply(byte[] reply) {
        long xid = Wire.getXid(reply);
        replyTick = driver.recordReply();
        boolean isOvertaking = !openXids.isEmpty() && isLater(xid, openXids.firstLong());
        if (!isOvertaking) {
            progressTick = replyTick;
        }
        if (Wire.isLastPart(reply)) {
            openXids.remove(xid);
            if (xid == awaitedXid) {
                awaitedXid = NO_XID;
            }
            if (!isWaiting()) {
                unconfirmedChangeCount = 0;
            }
        }
        // A switch answers all earlier requests before a barrier, so a reply is lost.
        if (isOvertaking && Wire.getType(reply) == Wire.BARRIER_REPLY && !isSilent && driver.isLeading()) {
            declareSilent();
        }
        if (isSilent && handler != null) {
            isSilent = false;
            handler.onResponsive();
        }
    }

    /** Returns whether {@code xid} is that of a request that was sent after that of {@code earlierXid}. The IDs wrap around. */
    private boolean isLater(long xid, long earlierXid) {
        return xid >= FIRST_REQUEST_XID
                && xid <= Integer.MAX_VALUE
                && (earlierXid < nextXid ? xid > earlierXid && xid < nextXid : xid > earlierXid || xid < nextXid);
    }

    /** Asynchronous messages do not show that the switch still processes requests. */
    private static boolean isReply(int type) {
        return switch (type) {
            case Wire.FEATURES_REPLY,
                    Wire.ECHO_REPLY,
                    Wire.BARRIER_REPLY,
                    Wire.ROLE_REPLY,
                    Wire.MULTIPART_REPLY,
                    Wire.ERROR -> true;
            default -> false;
        };
    }
}
