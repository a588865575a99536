package io.bulkhead.controller.domain.verification;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.PortCauses;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.controller.domain.state.NetworkState;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks that each interior link joins the ports that the inventory names, when it comes up and periodically, and
 * schedules the {@link LinkRound}s that measure its loss and latency, the {@link LinkHeartbeats} and the {@link PortMonitor}.
 */
public final class LinkVerifier {
    private static final long ROUND_INTERVAL_NS = 2_500_000_000L;

    /** The other rounds cover only the switches of suspect links. */
    private static final int ROUNDS_PER_COMPLETE_ROUND = 4;

    /** Longer than a reroute. */
    private static final long MAX_POSTPONEMENT_NS = 10_000_000_000L;

    /** Each round adds this to the allowed postponement, so that a flapping link or continuous updates slow the rounds by a tenth. */
    private static final long POSTPONEMENT_PER_ROUND_NS = ROUND_INTERVAL_NS / 10;

    private static final long HEARTBEAT_INTERVAL_NS = 1_000_000_000;
    private static final long HANDSHAKE_RETRY_INTERVAL_NS = 100_000_000;
    private static final int HANDSHAKE_ATTEMPT_COUNT = 20;

    private static final class Link {
        final int number;
        final List<LinkDirection> directions;
        boolean isMeasurable;
        int outageCount;

        /** The direction's index is added to it. */
        long handshakeNonce;

        int remainingAttemptCount;

        /** It has been down, and no token has crossed it both ways since. */
        boolean isUnverified;

        Link(int number, List<LinkDirection> directions) {
            this.number = number;
            this.directions = directions;
        }
    }

    public final LinkFindingLog findingLog;
    public final PortMonitor ports;
    final LossyLegs lossyLegs = new LossyLegs();
    private BitSet linksOfLossyLegs = new BitSet();
    private final LinkHeartbeats heartbeats;
    private final Interior interior;
    private final NetworkState network;
    private final DataPlane dataPlane;
    private final Environment environment;
    private final ForwardingVerifier forwardingVerifier;
    private final List<Link> links = new ArrayList<>();
    private final Link[] linksByNumber;
    private final List<LinkDirection> directions = new ArrayList<>();
    private final Long2ObjectMap<LinkDirection> handshakesByNonce = new Long2ObjectOpenHashMap<>();
    private @Nullable LinkRound round;
    private long roundCount;
    private long nextRoundNs;
    private long nextRetryNs;
    private long heartbeatCount;
    private long nextHeartbeatNs;
    private boolean isRepeatDue;
    private long allowedPostponementNs = MAX_POSTPONEMENT_NS;

    public LinkVerifier(DomainContext context, ForwardingVerifier forwardingVerifier) {
        interior = context.interior;
        dataPlane = context.dataPlane;
        environment = context.environment;
        this.forwardingVerifier = forwardingVerifier;
        network = interior.network;
        ports = new PortMonitor(interior, dataPlane);
        linksByNumber = new Link[interior.graph.getLinkCount()];
        LinkDelayDetector.NoiseFloor noiseFloor = new LinkDelayDetector.NoiseFloor();
        for (InteriorLink entry : interior.inventory.getLinksList()) {
            Link link = new Link(
                    entry.getNumber(),
                    List.of(
                            new LinkDirection(entry, false, ports, noiseFloor),
                            new LinkDirection(entry, true, ports, noiseFloor)));
            links.add(link);
            linksByNumber[link.number] = link;
            directions.addAll(link.directions);
        }
        findingLog = new LinkFindingLog(directions, ports, lossyLegs, context.generations, environment);
        heartbeats = new LinkHeartbeats(interior, dataPlane, ports, directions);
        nextHeartbeatNs = environment.getTimeNs() + HEARTBEAT_INTERVAL_NS;
        nextRoundNs = environment.getTimeNs() + ROUND_INTERVAL_NS;
    }

    List<LinkDirection> getDirections() {
        return directions;
    }

    LinkDirection getDirection(int directedLink) {
        return linksByNumber[directedLink >> 1].directions.get(directedLink & 1);
    }

    /** Returns a lower bound on how far the latency of {@code leg} is above the inventory's. */
    public int sumExcessLatencyUs(Leg leg) {
        int excessUs = 0;
        for (int index = 0; index < leg.getLinkCount(); index++) {
            excessUs += getDirection(leg.getLink(index)).delay.getExcessUs();
        }
        return excessUs;
    }

    /** Starts a handshake on each link that has come up, or whose switch has returned. */
    public void updateLinkStates(long nowNs) {
        for (Link link : links) {
            boolean isMeasurable = network.isLinkReportedUp(link.number);
            int outageCount = network.getOutageCount(link.number);
            if (isMeasurable == link.isMeasurable && outageCount == link.outageCount) {
                continue;
            }
            link.isUnverified |= outageCount != link.outageCount;
            link.isMeasurable = isMeasurable;
            link.outageCount = outageCount;
            if (round != null) {
                round.discardLink(link.number);
            }
            for (LinkDirection direction : link.directions) {
                direction.isVerified = false;
                direction.loss.discardSamples();
                direction.missingTokenCount = 0;
            }
            endHandshake(link);
            if (isMeasurable) {
                startHandshake(link, nowNs);
            }
        }
        reviewFaults();
    }

    private void startHandshake(Link link, long nowNs) {
        if (handshakesByNonce.isEmpty()) {
            nextRetryNs = nowNs + HANDSHAKE_RETRY_INTERVAL_NS;
        }
        link.handshakeNonce = environment.getRandom().nextLong();
        link.remainingAttemptCount = HANDSHAKE_ATTEMPT_COUNT;
        link.isUnverified &= sendHandshakeTokens(link);
        network.setLinkAwaitingToken(link.number, link.isUnverified);
    }

    /** Returns whether any token was sent. */
    private boolean sendHandshakeTokens(Link link) {
        boolean isSent = false;
        for (int index = 0; index < link.directions.size(); index++) {
            LinkDirection direction = link.directions.get(index);
            long nonce = link.handshakeNonce + index;
            if (!direction.isVerified
                    && dataPlane.sendLinkToken(
                            direction.fromSwitch, direction.fromPort, nonce, DataPlane.SMALL_TOKEN_LENGTH)) {
                handshakesByNonce.put(nonce, direction);
                isSent = true;
            }
        }
        return isSent;
    }

    private void endHandshake(Link link) {
        link.remainingAttemptCount = 0;
        handshakesByNonce.remove(link.handshakeNonce);
        handshakesByNonce.remove(link.handshakeNonce + 1);
        network.setLinkAwaitingToken(link.number, false);
    }

    public void receiveToken(int switchNumber, int switchPort, long nonce) {
        if (LinkHeartbeats.isHeartbeat(nonce)) {
            receiveHeartbeat(ports.findPort(switchNumber, switchPort), nonce);
            return;
        }
        LinkDirection sent = handshakesByNonce.get(nonce);
        if (sent == null && round != null) {
            sent = round.recordArrival(nonce);
        }
        if (sent == null) {
            forwardingVerifier.receiveToken(nonce);
            return;
        }
        boolean isMiscabled = sent.toSwitch != switchNumber || sent.toPort != switchPort;
        setCabling(sent, isMiscabled);
        if (isMiscabled) {
            directions.stream()
                    .filter(expected -> expected.toSwitch == switchNumber && expected.toPort == switchPort)
                    .forEach(expected -> setCabling(expected, true));
        }
    }

    private void receiveHeartbeat(@Nullable PortCondition port, long nonce) {
        if (port != null && port.kind == PortCondition.Kind.BOUNDARY) {
            heartbeats.receiveBoundaryToken(port, nonce);
        } else if (port != null && port.kind == PortCondition.Kind.INTERIOR) {
            List<LinkDirection> both = linksByNumber[port.number].directions;
            int index = both.get(0).receiver.equals(port) ? 0 : 1;
            heartbeats.receiveInteriorToken(both.get(index), both.get(1 - index), nonce);
        }
    }

    private void setCabling(LinkDirection direction, boolean isMiscabled) {
        direction.isMiscabled = isMiscabled;
        direction.isVerified = !isMiscabled;
        direction.lostTokenCount = 0;
        direction.heartbeat.clearMissing();
        direction.missingTokenCount = 0;
        Link link = linksByNumber[direction.linkNumber];
        LinkDirection forward = link.directions.get(0);
        LinkDirection reverse = link.directions.get(1);
        network.setLinkMiscabled(link.number, forward.isMiscabled || reverse.isMiscabled, environment.getTimeNs());
        if (forward.isVerified && reverse.isVerified) {
            link.isUnverified = false;
            endHandshake(link);
            updateImpairment(link);
        }
    }

    /** {@code isBusy} postpones the next round, but no heartbeat. */
    public void advanceRounds(long nowNs, boolean isBusy) {
        if (nowNs - nextHeartbeatNs >= 0) {
            nextHeartbeatNs = nowNs + HEARTBEAT_INTERVAL_NS;
            ports.startRound(++heartbeatCount);
            heartbeats.startRound(heartbeatCount);
            reviewFaults();
            findingLog.writeChanges();
            isRepeatDue = true;
        } else if (isRepeatDue && nextHeartbeatNs - nowNs <= HEARTBEAT_INTERVAL_NS / 2) {
            isRepeatDue = false;
            heartbeats.repeatTokens();
        }
        if (!handshakesByNonce.isEmpty() && nowNs - nextRetryNs >= 0) {
            nextRetryNs = nowNs + HANDSHAKE_RETRY_INTERVAL_NS;
            links.forEach(this::retryHandshake);
        }
        if (round != null) {
            round.pingReceivers(nowNs);
        }
        if (nowNs - nextRoundNs < (isBusy ? allowedPostponementNs : 0)) {
            return;
        }
        if (round != null) {
            round.applyResults(nowNs);
            directions.forEach(direction -> direction.loss.expireHoldDown(nowNs));
            links.forEach(this::updateImpairment);
            findingLog.writeChanges();
        }
        boolean isOverdue = nowNs - nextRoundNs >= MAX_POSTPONEMENT_NS;
        boolean coversAllLinks = roundCount++ % ROUNDS_PER_COMPLETE_ROUND == 0 || isOverdue;
        allowedPostponementNs = Math.min(
                MAX_POSTPONEMENT_NS,
                Math.max(0, allowedPostponementNs - (nowNs - nextRoundNs)) + POSTPONEMENT_PER_ROUND_NS);
        nextRoundNs = nowNs + ROUND_INTERVAL_NS;
        List<LinkDirection> selected = selectDirections(coversAllLinks);
        round = selected.isEmpty() ? null : new LinkRound(selected, coversAllLinks, dataPlane, environment);
    }

    /** Precedes each collection of findings, so that no flow is told to leave a link that searches would still offer. */
    void reviewFaults() {
        ports.collectFaults();
        linksOfLossyLegs = lossyLegs.findSuspectLinks(network);
        links.forEach(this::updateImpairment);
    }

    /** Missing tokens prove nothing, so after the last attempt the link is usable as a last resort. */
    private void retryHandshake(Link link) {
        if (link.remainingAttemptCount > 1) {
            link.remainingAttemptCount--;
            sendHandshakeTokens(link);
        } else if (link.remainingAttemptCount == 1) {
            endHandshake(link);
            updateImpairment(link);
        }
    }

    private void updateImpairment(Link link) {
        boolean hasFailedHandshake = link.isMeasurable && link.isUnverified && link.remainingAttemptCount == 0;
        boolean isImpaired = hasFailedHandshake || linksOfLossyLegs.get(link.number);
        boolean isFaulty = false;
        for (LinkDirection direction : link.directions) {
            isImpaired |= direction.hasFinding() || PortCauses.movesFlows(direction.findPortCause());
            isFaulty |= direction.receiver.hasFault();
        }
        interior.setLinkFaults(link.number, isImpaired, isFaulty);
    }

    /** A suspect direction is compared with the others from its sender and to its receiver. Loopback tokens need its reverse too. */
    private List<LinkDirection> selectDirections(boolean coversAllLinks) {
        BitSet senders = new BitSet();
        BitSet receivers = new BitSet();
        for (LinkDirection direction : directions) {
            if (linksByNumber[direction.linkNumber].isMeasurable && (coversAllLinks || direction.isSuspect())) {
                senders.set(direction.fromSwitch);
                receivers.set(direction.toSwitch);
                if (direction.hasSharedDelay) {
                    senders.set(direction.toSwitch);
                    receivers.set(direction.fromSwitch);
                }
            }
        }
        return directions.stream()
                .filter(direction -> linksByNumber[direction.linkNumber].isMeasurable
                        && (senders.get(direction.fromSwitch) || receivers.get(direction.toSwitch)))
                .toList();
    }
}
