package io.bulkhead.openflow.session;

import io.bulkhead.openflow.pipeline.SwitchLayout;
import io.bulkhead.openflow.wire.PortState;
import io.bulkhead.openflow.wire.Wire;
import org.jspecify.annotations.Nullable;

/**
 * A connection with the datapath ID of a switch that is connected already. Either the switch has reconnected and its
 * earlier connection is half-open, or this is a second device. It gets no rule until it replaces the current session.
 */
final class CompetingSession implements SessionHandler {
    /** How long the current session has to show that it is not half-open. */
    private static final int REPLY_TIMEOUT_TICKS = SwitchDriver.toTicks(1500);

    /** How long a switch has to reconnect before a known second device with live ports replaces it. */
    private static final int RECONNECT_TIMEOUT_TICKS = SwitchDriver.toTicks(20_000);

    /** One read of a session's ports. */
    private final class PortRead {
        final SwitchSession source;
        boolean isComplete;
        boolean hasLivePort;

        PortRead(SwitchSession source) {
            this.source = source;
            source.sendQuery(Requests.PORT_READ, this::addReply);
        }

        private void addReply(byte[] reply) {
            if (Wire.getType(reply) == Wire.MULTIPART_REPLY) {
                PortState.readPorts(
                        reply,
                        port -> hasLivePort |= port.isUp() && layout.getPorts().contains(port.number()));
            }
            isComplete = Wire.isLastPart(reply);
            resolveConflict();
        }
    }

    private final SwitchDriver driver;
    private final SwitchSession session;
    private final SwitchLayout layout;
    private PortRead ownRead;
    private @Nullable PortRead currentRead;

    /** When {@link #currentRead} began, or the current session ended. */
    private long waitStartTick;

    /** Both sessions have answered, so they are not one switch's old and new connection. */
    private boolean isDuplicate;

    private boolean isClosed;

    CompetingSession(SwitchDriver driver, SwitchSession session, SwitchLayout layout) {
        this.driver = driver;
        this.session = session;
        this.layout = layout;
        ownRead = new PortRead(session);
        readCurrentSession();
    }

    int getSwitchNumber() {
        return layout.getEntry().getNumber();
    }

    boolean isDuplicate() {
        return isDuplicate;
    }

    SwitchSession getSession() {
        return session;
    }

    @Override
    public void onMessage(byte[] message) {
        // Only the replies to queries matter. Its port statuses must not be taken for those of the current session.
    }

    @Override
    public void onClosed(String reason) {
        isClosed = true;
    }

    /** Repeats the reads, since the cables may be moved to the second device. */
    void onTick() {
        if (resolveConflict() || driver.getTick() - waitStartTick <= REPLY_TIMEOUT_TICKS || !ownRead.isComplete) {
            return;
        }
        ownRead = new PortRead(session);
        if (currentRead != null && currentRead.isComplete) {
            readCurrentSession();
        }
    }

    /** Returns whether this session has replaced the current one. */
    boolean resolveConflict() {
        SwitchSession current = driver.findSession(getSwitchNumber());
        if (currentRead == null ? current != null : !currentRead.source.equals(current)) {
            readCurrentSession();
        }
        if (isClosed || !ownRead.isComplete) {
            return false;
        }
        long waitTicks = driver.getTick() - waitStartTick;
        boolean replacesCurrent;
        if (currentRead == null) {
            replacesCurrent = !isDuplicate || (ownRead.hasLivePort && waitTicks >= RECONNECT_TIMEOUT_TICKS);
        } else if (currentRead.isComplete) {
            isDuplicate = true;
            replacesCurrent = ownRead.hasLivePort && !currentRead.hasLivePort;
        } else {
            replacesCurrent = !isDuplicate
                    && ownRead.hasLivePort
                    && (waitTicks >= REPLY_TIMEOUT_TICKS || currentRead.source.isSilent());
        }
        if (replacesCurrent) {
            driver.adoptSession(session, layout.getEntry());
        }
        return replacesCurrent;
    }

    private void readCurrentSession() {
        SwitchSession current = driver.findSession(getSwitchNumber());
        currentRead = current == null ? null : new PortRead(current);
        waitStartTick = driver.getTick();
    }
}
