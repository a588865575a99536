package io.bulkhead.controller.domain.verification;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.model.network.Network;
import io.bulkhead.openflow.DataPlane;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * Sends tokens of full size over each link. One loopback token covers both directions of an interior link. Only
 * if that is missing does each direction get its own tokens, of both sizes.
 */
final class LinkHeartbeats {
    private static final int ROUNDS_PER_TOKEN = 2;

    /** For a link without reservations. */
    private static final int ROUNDS_PER_IDLE_TOKEN = 10;

    /** So that an {@link MtuCheck} takes two rounds. */
    private static final int PAIRS_PER_ROUND = 3;

    // A nonce has a kind below a link's number. Tokens count only at their own port, so none needs to be secret.
    private static final int LOOPBACK = 1;
    private static final int FULL_SIZE = 2;
    private static final int SMALL = 3;
    private static final int KIND_BIT_COUNT = 2;

    private static final int ETHERNET_HEADER_LENGTH = 14;
    private static final int LABEL_LENGTH = 4;

    private final Interior interior;
    private final DataPlane dataPlane;
    private final PortMonitor ports;
    private final List<LinkDirection> directions;
    private final int hostFrameLength;

    /** By link number. */
    private final BitSet awaitedLoopbacks = new BitSet();

    /** For each link, the direction in which its loopback token starts. */
    private final List<LinkDirection> loopbackDirections = new ArrayList<>();

    /** {@code directions} has the two of each link in a row. */
    LinkHeartbeats(Interior interior, DataPlane dataPlane, PortMonitor ports, List<LinkDirection> directions) {
        this.interior = interior;
        this.dataPlane = dataPlane;
        this.ports = ports;
        this.directions = directions;
        hostFrameLength = ETHERNET_HEADER_LENGTH + Network.getHostMtu(interior.inventory);
        BitSet passiveSwitches = selectPassiveSwitches(directions);
        for (int index = 0; index < directions.size(); index += 2) {
            boolean isPassive = passiveSwitches.get(directions.get(index).fromSwitch);
            loopbackDirections.add(directions.get(isPassive ? index + 1 : index));
        }
    }

    /**
     * Returns switches of which no two are neighbours, so that the others can send all loopback tokens. A write to a switch
     * costs far more than a further token in it.
     */
    private static BitSet selectPassiveSwitches(List<LinkDirection> directions) {
        ListMultimap<Integer, LinkDirection> exitsBySwitch =
                Multimaps.index(directions, direction -> direction.fromSwitch);
        BitSet passiveSwitches = new BitSet();
        exitsBySwitch.keySet().stream()
                .sorted(Comparator.comparingInt(
                        number -> exitsBySwitch.get(number).size()))
                .forEachOrdered(number -> passiveSwitches.set(
                        number,
                        exitsBySwitch.get(number).stream().noneMatch(exit -> passiveSwitches.get(exit.toSwitch))));
        return passiveSwitches;
    }

    void startRound(long round) {
        for (int index = 0; index < directions.size(); index += 2) {
            checkLink(directions.get(index), directions.get(index + 1), loopbackDirections.get(index / 2), round);
        }
        // The neighbour does the same, so each end checks the frames that it receives.
        for (PortCondition port : ports.getBoundaryPorts().values()) {
            if (interior.network.isPortUsable(port.number)) {
                sendPair(port, hostFrameLength + LABEL_LENGTH);
            }
        }
    }

    /** Between two rounds, repeats the tokens of the links whose loopback token was missing. */
    void repeatTokens() {
        for (int index = 0; index < directions.size(); index += 2) {
            LinkDirection forward = directions.get(index);
            LinkDirection reverse = directions.get(index + 1);
            if ((forward.heartbeat.isUndecided() || reverse.heartbeat.isUndecided())
                    && interior.network.isLinkReportedUp(forward.linkNumber)) {
                sendOwnTokens(forward, false);
                sendOwnTokens(reverse, false);
            }
        }
    }

    private void checkLink(LinkDirection forward, LinkDirection reverse, LinkDirection loopback, long round) {
        int link = forward.linkNumber;
        if (!interior.network.isLinkReportedUp(link)) {
            awaitedLoopbacks.clear(link);
            forward.heartbeat.reset();
            reverse.heartbeat.reset();
        } else if (awaitedLoopbacks.get(link) || needsOwnTokens(forward) || needsOwnTokens(reverse)) {
            sendOwnTokens(forward, awaitedLoopbacks.get(link));
            sendOwnTokens(reverse, awaitedLoopbacks.get(link));
            awaitedLoopbacks.clear(link);
        } else if ((round + loopback.fromSwitch) % (isInUse(link) ? ROUNDS_PER_TOKEN : ROUNDS_PER_IDLE_TOKEN) == 0
                || !forward.heartbeat.hasArrivedOnce()) {
            awaitedLoopbacks.set(link);
            dataPlane.sendLoopbackToken(
                    loopback.fromSwitch,
                    loopback.fromPort,
                    getNonce(link, LOOPBACK),
                    hostFrameLength + 2 * LABEL_LENGTH);
        }
    }

    private boolean isInUse(int link) {
        return interior.getReservedKbps(2 * link) + interior.getReservedKbps(2 * link + 1) > 0;
    }

    private static boolean needsOwnTokens(LinkDirection direction) {
        return direction.heartbeat.isAwaited() || direction.receiver.mtu.isSuspect();
    }

    private void sendOwnTokens(LinkDirection direction, boolean isLoopbackMissing) {
        direction.heartbeat.startToken(isLoopbackMissing);
        direction.needsRecheck |= direction.heartbeat.isMissing();
        if (direction.receiver.mtu.isSuspect()) {
            direction.sender.explainDrops();
        }
        if (direction.receiver.mtu.isTooSmall()) {
            // The port counters lack the tokens of full size.
            direction.loss.discardSamples();
        }
        for (int count = 0; count < PAIRS_PER_ROUND; count++) {
            sendPair(direction.sender, hostFrameLength + 2 * LABEL_LENGTH);
        }
        dataPlane.pingSwitch(
                direction.fromSwitch,
                () -> dataPlane.pingSwitch(direction.toSwitch, direction.heartbeat::recordReplies));
    }

    private void sendPair(PortCondition sender, int fullLength) {
        int link = sender.kind == PortCondition.Kind.INTERIOR ? sender.number : 0;
        dataPlane.sendLinkToken(sender.switchNumber, sender.switchPort, getNonce(link, FULL_SIZE), fullLength);
        dataPlane.sendLinkToken(
                sender.switchNumber, sender.switchPort, getNonce(link, SMALL), DataPlane.SMALL_TOKEN_LENGTH);
    }

    /** The nonces of other tokens are random. */
    static boolean isHeartbeat(long nonce) {
        return nonce >>> Integer.SIZE == 0;
    }

    void receiveBoundaryToken(PortCondition port, long nonce) {
        if (nonce == FULL_SIZE || nonce == SMALL) {
            port.mtu.recordToken(nonce == FULL_SIZE);
        }
    }

    /** {@code inbound} is the direction that ends at the port of arrival. */
    void receiveInteriorToken(LinkDirection inbound, LinkDirection outbound, long nonce) {
        int link = inbound.linkNumber;
        if (nonce == getNonce(link, LOOPBACK)) {
            awaitedLoopbacks.clear(link);
            recordArrival(inbound, true);
            recordArrival(outbound, true);
        } else if (nonce == getNonce(link, FULL_SIZE) || nonce == getNonce(link, SMALL)) {
            recordArrival(inbound, nonce == getNonce(link, FULL_SIZE));
        }
    }

    private static void recordArrival(LinkDirection direction, boolean isFullSize) {
        direction.heartbeat.recordArrival();
        direction.receiver.mtu.recordToken(isFullSize);
    }

    private static long getNonce(int link, int kind) {
        return (long) link << KIND_BIT_COUNT | kind;
    }
}
