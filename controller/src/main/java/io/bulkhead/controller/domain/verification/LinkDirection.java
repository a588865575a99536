package io.bulkhead.controller.domain.verification;

import io.bulkhead.controller.PortCauses;
import io.bulkhead.controller.domain.StoredLinkFinding;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.protocol.FlowHealth.Cause;

/** What verification knows of one direction of an interior link. */
final class LinkDirection {
    private static final int MIN_LOST_TOKEN_COUNT = 4;

    final int linkNumber;
    final int directedLink;
    final int fromSwitch;
    final int fromPort;
    final int toSwitch;
    final int toPort;
    final long latencyNs;
    final PortCondition sender;
    final PortCondition receiver;
    final Heartbeat heartbeat = new Heartbeat();
    final LinkLossDetector loss = new LinkLossDetector();
    final LinkDelayDetector delay;

    /** Its token arrived at another port, or another's at its port, and none of its own has arrived since. */
    boolean isMiscabled;

    /** A token has arrived since the link last came up. */
    boolean isVerified;

    /** Its token of the latest complete round was late or lost, which may be due to a control channel. */
    boolean needsRecheck;

    /** Its latest token was late, and so were the other tokens of one of its switches. */
    boolean hasSharedDelay;

    /** The consecutive tokens that the link, and not a control channel, has lost. */
    int lostTokenCount;

    /** The consecutive tokens that were lost anywhere, and the packets sent less those received at the first of them. */
    int missingTokenCount;

    private long initialDeficit;

    LinkDirection(InteriorLink link, boolean isReverse, PortMonitor ports, LinkDelayDetector.NoiseFloor noiseFloor) {
        linkNumber = link.getNumber();
        fromSwitch = isReverse ? link.getSwitchB() : link.getSwitchA();
        fromPort = isReverse ? link.getPortB() : link.getPortA();
        toSwitch = isReverse ? link.getSwitchA() : link.getSwitchB();
        toPort = isReverse ? link.getPortA() : link.getPortB();
        directedLink = 2 * linkNumber + (isReverse ? 1 : 0);
        sender = ports.getPort(fromSwitch, fromPort);
        receiver = ports.getPort(toSwitch, toPort);
        latencyNs = link.getLatencyUs() * 1000L;
        delay = new LinkDelayDetector(noiseFloor);
    }

    StoredLinkFinding createFinding() {
        return StoredLinkFinding.newBuilder()
                .setLinkNumber(linkNumber)
                .setFromSwitch(fromSwitch)
                .setIsLossy(loss.isLossy())
                .setDeliversNothing(deliversNothing())
                .setExcessLatencyUs(delay.getExcessUs())
                .setLacksTokens(heartbeat.isMissing())
                .build();
    }

    void restoreFinding(StoredLinkFinding finding, long nowNs) {
        if (finding.getIsLossy()) {
            loss.recordProof(nowNs);
        }
        lostTokenCount = finding.getDeliversNothing() ? MIN_LOST_TOKEN_COUNT : 0;
        if (finding.getLacksTokens()) {
            heartbeat.restoreMissing();
        }
        delay.restoreExcessUs(finding.getExcessLatencyUs());
    }

    /** Counts a lost token, and the whole series as lost on the link if {@code deficit} has grown by a packet for each. */
    void addMissingToken(long deficit) {
        initialDeficit = missingTokenCount++ == 0 ? deficit : initialDeficit;
        if (missingTokenCount >= MIN_LOST_TOKEN_COUNT && deficit - initialDeficit >= missingTokenCount - 1) {
            lostTokenCount = Math.max(lostTokenCount, missingTokenCount);
        }
    }

    boolean deliversNothing() {
        return lostTokenCount >= MIN_LOST_TOKEN_COUNT;
    }

    boolean isSuspect() {
        return isMiscabled || needsRecheck || lostTokenCount > 0 || loss.isSuspect() || delay.isSuspect();
    }

    boolean hasFinding() {
        return deliversNothing() || loss.isLossy() || delay.getExcessUs() > 0 || heartbeat.isMissing();
    }

    boolean mayLosePackets() {
        return deliversNothing() || loss.isLossy() || heartbeat.isMissing() || findPortCause() != Cause.NONE;
    }

    /** Returns what its two ports mean for its flows, or NONE. */
    Cause findPortCause() {
        return PortCauses.selectWorse(sender.findCause(sender.outbound), receiver.findCause(receiver.inbound));
    }
}
