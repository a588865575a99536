package io.bulkhead.controller.domain.verification;

import io.bulkhead.controller.domain.StoredDropCounts;
import io.bulkhead.controller.domain.StoredPortFinding;
import io.bulkhead.openflow.DataPlane.PortCounters;
import io.bulkhead.protocol.FlowHealth.Cause;
import io.bulkhead.protocol.PortFault;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What is wrong with one port of a switch although it is up. Every time is in rounds of the {@link PortMonitor}, which are 1 s apart. */
final class PortCondition {
    enum Kind {
        INTERIOR,
        BOUNDARY,
        ACCESS
    }

    private static final int FLAP_WINDOW_ROUNDS = 120;
    private static final int DROP_RETENTION_ROUNDS = 60;

    /** A switch may report counters that are 2 s old. */
    private static final int COUNTER_LAG_ROUNDS = 3;

    private static final long NEVER = Integer.MIN_VALUE;

    /** The frames that enter the switch by the port, or those that leave by it. */
    final class Direction {
        long reservedKbps;
        private long dropCount;
        private long dropRound = NEVER;

        private void addReading(long newDropCount, boolean isComparable) {
            if (isComparable && newDropCount > dropCount) {
                recordDrop();
            }
            dropCount = newDropCount;
        }

        void recordDrop() {
            dropRound = round;
        }

        boolean dropsFrames() {
            return round - dropRound < DROP_RETENTION_ROUNDS;
        }

        boolean exceedsSpeed() {
            return mayLimitFlows() && reservedKbps > speedKbps;
        }
    }

    final Kind kind;

    /** Of its link or endpoint, like {@link #elementId}. */
    final int number;

    final String elementId;
    final int switchNumber;
    final int switchPort;
    final Direction inbound = new Direction();
    final Direction outbound = new Direction();

    /** Of the frames that arrive here. */
    final MtuCheck mtu = new MtuCheck();

    /** Both are 0 while they are unknown. */
    long speedKbps;

    long lineRateKbps;

    private long round;
    private boolean isDown;

    /** The rounds of the latest three outages, the oldest first. */
    private final long[] outageRounds = {NEVER, NEVER, NEVER};

    private long readRound = NEVER;
    private long explainedDropsRound = NEVER;

    PortCondition(Kind kind, int number, String elementId, int switchNumber, int switchPort) {
        this.kind = kind;
        this.number = number;
        this.elementId = elementId;
        this.switchNumber = switchNumber;
        this.switchPort = switchPort;
    }

    void startRound(long newRound) {
        round = newRound;
        if (isDown || mtu.isSuspect()) {
            explainDrops();
        }
    }

    /** The frames that the port drops at about this time have a cause that shows otherwise. */
    void explainDrops() {
        explainedDropsRound = round;
    }

    void recordState(boolean isUp, boolean isOutage, long newSpeedKbps) {
        if (isOutage) {
            System.arraycopy(outageRounds, 1, outageRounds, 0, outageRounds.length - 1);
            outageRounds[outageRounds.length - 1] = round;
        }
        isDown = !isUp;
        if (isUp) {
            speedKbps = newSpeedKbps;
        } else {
            explainDrops();
        }
    }

    void recordCounters(PortCounters counters) {
        inbound.addReading(counters.receiveDropCount(), hasBaseline());
        outbound.addReading(counters.sendDropCount(), hasBaseline());
        readRound = round;
    }

    /** Returns whether a later reading with higher counts shows a fault. */
    boolean hasBaseline() {
        return readRound - explainedDropsRound > COUNTER_LAG_ROUNDS;
    }

    StoredDropCounts createDropCounts() {
        return StoredDropCounts.newBuilder()
                .setSwitchNumber(switchNumber)
                .setSwitchPort(switchPort)
                .setReceiveDropCount(inbound.dropCount)
                .setSendDropCount(outbound.dropCount)
                .build();
    }

    void restoreDropCounts(StoredDropCounts counts) {
        inbound.dropCount = counts.getReceiveDropCount();
        outbound.dropCount = counts.getSendDropCount();
        readRound = round;
    }

    /** The log's counts and verdicts are older than an unknown time, in which outages may have explained any drop. */
    void discardDrops() {
        explainDrops();
        inbound.dropRound = NEVER;
        outbound.dropRound = NEVER;
    }

    /** Admission keeps a link within its capacity, except briefly during a move. Nothing limits an access port. */
    boolean mayLimitFlows() {
        return speedKbps > 0 && (kind == Kind.ACCESS || speedKbps < lineRateKbps);
    }

    private boolean isFlapping() {
        return round - outageRounds[0] < FLAP_WINDOW_ROUNDS;
    }

    private boolean isTooSlow() {
        return (speedKbps > 0 && speedKbps < lineRateKbps) || inbound.exceedsSpeed() || outbound.exceedsSpeed();
    }

    boolean hasFault() {
        return isFlapping() || mtu.isTooSmall() || isTooSlow() || inbound.dropsFrames() || outbound.dropsFrames();
    }

    /** Returns the cause of the health of the flows in {@code direction}, or NONE. */
    Cause findCause(Direction direction) {
        if (direction.equals(inbound) && mtu.isTooSmall()) {
            return Cause.MTU_TOO_SMALL;
        } else if (direction.exceedsSpeed()) {
            return Cause.PORT_TOO_SLOW;
        }
        return direction.dropsFrames() ? Cause.FRAMES_DROPPED : Cause.NONE;
    }

    /** Returns what the port does, for each fault. The text changes only with the fault. */
    Map<PortFault, String> describeFaults() {
        Map<PortFault, String> faults = new EnumMap<>(PortFault.class);
        if (isFlapping()) {
            faults.put(PortFault.FLAPPING, "has gone down three times within " + FLAP_WINDOW_ROUNDS + " s");
        }
        if (mtu.isTooSmall()) {
            faults.put(PortFault.MTU_TOO_SMALL, "receives small frames, but none of full size");
        }
        if (isTooSlow()) {
            String limit = speedKbps < lineRateKbps ? "its link's capacity of " + lineRateKbps : "its reservations";
            faults.put(PortFault.SPEED_TOO_LOW, "reports " + speedKbps + " kbit/s, which is below " + limit);
        }
        if (inbound.dropsFrames() || outbound.dropsFrames()) {
            String received = outbound.dropsFrames() ? "received and sent" : "received";
            faults.put(
                    PortFault.DROPPING_FRAMES,
                    "has drops or errors among its " + (inbound.dropsFrames() ? received : "sent") + " frames");
        }
        return faults;
    }

    /** Returns the verdicts that a new leader cannot read from the switch, or null if there are none. */
    @Nullable
    StoredPortFinding createFinding() {
        if (!isFlapping() && !mtu.isTooSmall() && !inbound.dropsFrames() && !outbound.dropsFrames()) {
            return null;
        }
        return StoredPortFinding.newBuilder()
                .setSwitchNumber(switchNumber)
                .setSwitchPort(switchPort)
                .setIsFlapping(isFlapping())
                .setIsMtuTooSmall(mtu.isTooSmall())
                .setDropsReceivedFrames(inbound.dropsFrames())
                .setDropsSentFrames(outbound.dropsFrames())
                .build();
    }

    /** Each verdict lasts for its whole time again. */
    void restoreFinding(StoredPortFinding finding) {
        if (finding.getIsFlapping()) {
            Arrays.fill(outageRounds, round);
        }
        if (finding.getIsMtuTooSmall()) {
            mtu.restoreVerdict();
        }
        inbound.dropRound = finding.getDropsReceivedFrames() ? round : NEVER;
        outbound.dropRound = finding.getDropsSentFrames() ? round : NEVER;
    }
}
