package io.bulkhead.controller.domain.verification;

import com.google.common.primitives.Longs;
import io.bulkhead.controller.Environment;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.PortCounters;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One simultaneous measurement of interior links: a token in each direction, and the port counters at both ends. */
final class LinkRound {
    private static final long NO_COUNT = -1;

    private static final class Measurement {
        final LinkDirection direction;
        final LinkToken token;

        @Nullable
        LinkToken loopback;

        long sentCount = NO_COUNT;
        long receivedCount = NO_COUNT;
        long replyNs;

        Measurement(LinkDirection direction, LinkToken token) {
            this.direction = direction;
            this.token = token;
        }

        void recordDeparture(long nowNs) {
            token.recordDeparture(nowNs);
            if (loopback != null) {
                loopback.recordDeparture(nowNs);
            }
        }

        long getLoopbackExcessNs() {
            return loopback != null && loopback.hasArrived() ? loopback.getExcessNs() : 0;
        }
    }

    private record SwitchMeasurements(List<Measurement> outgoing, List<Measurement> incoming) {}

    private final Environment environment;
    private final long startNs;
    private final boolean coversAllLinks;
    private final Long2ObjectMap<Measurement> measurementsByNonce = new Long2ObjectLinkedOpenHashMap<>();
    private final Int2ObjectMap<SwitchMeasurements> measurementsBySwitch = new Int2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectMap<LinkToken> loopbacksByNonce = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2IntMap switchesByLocalNonce = new Long2IntOpenHashMap();

    /** By switch: the time that its local token took, which bounds the delay that its control processor adds to any token. */
    private final Int2LongMap localDelaysNs = new Int2LongOpenHashMap();

    private final List<LinkToken> tokensInFlight = new ArrayList<>();
    private final BitSet interruptedLinks = new BitSet();

    /** Sends the tokens and the requests. */
    LinkRound(List<LinkDirection> directions, boolean coversAllLinks, DataPlane dataPlane, Environment environment) {
        this.environment = environment;
        this.coversAllLinks = coversAllLinks;
        startNs = environment.getTimeNs();
        BitSet loopbackLinks = new BitSet();
        directions.stream()
                .filter(direction -> direction.hasSharedDelay)
                .forEach(direction -> loopbackLinks.set(direction.linkNumber));
        for (LinkDirection direction : directions) {
            boolean isPrecise = direction.needsRecheck || direction.delay.isSuspect();
            LinkToken token = new LinkToken(direction, false, isPrecise, dataPlane, environment);
            Measurement measurement = new Measurement(direction, token);
            measurementsByNonce.put(token.nonce, measurement);
            tokensInFlight.add(token);
            if (loopbackLinks.get(direction.linkNumber)) {
                measurement.loopback = new LinkToken(direction, true, false, dataPlane, environment);
                loopbacksByNonce.put(measurement.loopback.nonce, measurement.loopback);
                tokensInFlight.add(measurement.loopback);
            }
            getMeasurementsAt(direction.fromSwitch).outgoing.add(measurement);
            getMeasurementsAt(direction.toSwitch).incoming.add(measurement);
        }
        measurementsBySwitch.forEach((switchNumber, measurements) -> {
            for (Measurement sent : measurements.outgoing) {
                dataPlane.sendLinkToken(
                        switchNumber, sent.direction.fromPort, sent.token.nonce, DataPlane.SMALL_TOKEN_LENGTH);
                if (sent.loopback != null) {
                    dataPlane.sendLoopbackToken(
                            switchNumber, sent.direction.fromPort, sent.loopback.nonce, DataPlane.SMALL_TOKEN_LENGTH);
                }
            }
            // It is the last, so a queue of the control processor delays it most.
            measurements.outgoing.stream()
                    .filter(sent -> sent.loopback != null)
                    .findFirst()
                    .ifPresent(sent -> {
                        long nonce = environment.getRandom().nextLong();
                        switchesByLocalNonce.put(nonce, switchNumber);
                        dataPlane.sendLocalToken(switchNumber, sent.direction.fromPort, nonce);
                    });
            dataPlane.pingSwitch(
                    switchNumber,
                    () -> measurements.outgoing.forEach(sent -> sent.recordDeparture(environment.getTimeNs())));
            dataPlane.readPortCounters(switchNumber, counters -> recordCounters(measurements, counters));
        });
    }

    private SwitchMeasurements getMeasurementsAt(int switchNumber) {
        return measurementsBySwitch.computeIfAbsent(
                switchNumber, unused -> new SwitchMeasurements(new ArrayList<>(), new ArrayList<>()));
    }

    private void recordCounters(SwitchMeasurements measurements, List<PortCounters> counters) {
        long nowNs = environment.getTimeNs();
        for (PortCounters port : counters) {
            for (Measurement measurement : measurements.outgoing) {
                if (measurement.direction.fromPort == port.port()) {
                    measurement.sentCount = port.sentCount();
                    measurement.replyNs = nowNs;
                }
            }
            for (Measurement measurement : measurements.incoming) {
                if (measurement.direction.toPort == port.port()) {
                    measurement.receivedCount = port.receivedCount();
                    measurement.replyNs = nowNs;
                }
            }
        }
    }

    /** Returns the direction in which the token was sent, or null if it is not a valid one of this round. */
    @Nullable
    LinkDirection recordArrival(long nonce) {
        if (switchesByLocalNonce.containsKey(nonce)) {
            localDelaysNs.put(switchesByLocalNonce.remove(nonce), environment.getTimeNs() - startNs);
        }
        LinkToken loopback = loopbacksByNonce.get(nonce);
        if (loopback != null) {
            loopback.recordArrival(environment.getTimeNs());
        }
        Measurement measurement = measurementsByNonce.get(nonce);
        if (measurement == null || interruptedLinks.get(measurement.direction.linkNumber)) {
            return null;
        }
        measurement.token.recordArrival(environment.getTimeNs());
        return measurement.direction;
    }

    /** Discards the measurements of a link that has gone down, or lost a switch, since the round began. */
    void discardLink(int linkNumber) {
        interruptedLinks.set(linkNumber);
    }

    void pingReceivers(long nowNs) {
        if (!tokensInFlight.isEmpty()) {
            tokensInFlight.removeIf(LinkToken::isFinished);
            tokensInFlight.forEach(token -> token.pingReceiverIfDue(nowNs));
        }
    }

    /** Passes the results to the detectors. What has no result by now counts neither way. */
    void applyResults(long nowNs) {
        for (Measurement measurement : measurementsByNonce.values()) {
            if (interruptedLinks.get(measurement.direction.linkNumber)) {
                continue;
            }
            if (measurement.sentCount >= 0 && measurement.receivedCount >= 0) {
                measurement.direction.loss.addSample(
                        measurement.sentCount,
                        measurement.receivedCount,
                        startNs,
                        measurement.replyNs,
                        !measurement.token.isLost());
            }
            applyTokenResult(measurement, nowNs);
        }
    }

    /** A delay or a loss that all the tokens of one switch share may lie between its ports and its control channel. */
    private void applyTokenResult(Measurement measurement, long nowNs) {
        LinkDirection direction = measurement.direction;
        LinkToken token = measurement.token;
        List<Measurement> sameSender = getMeasurementsAt(direction.fromSwitch).outgoing;
        List<Measurement> sameReceiver = getMeasurementsAt(direction.toSwitch).incoming;
        direction.needsRecheck = token.isLost() || (coversAllLinks && token.isReportLate());
        if (token.hasArrived()) {
            long sharedNs =
                    Math.max(findLeastExcessNs(sameSender, measurement), findLeastExcessNs(sameReceiver, measurement));
            direction.hasSharedDelay = Math.min(token.getExcessNs(), sharedNs) >= LinkDelayDetector.MIN_EXCESS_NS;
            direction.delay.addSample(
                    Longs.max(
                            token.getExcessNs() - sharedNs,
                            findConfirmedExcessNs(measurement),
                            findExcessBeyondLocalTokensNs(measurement)),
                    nowNs);
        } else if (token.isLost()) {
            boolean doesSenderPassTokens =
                    streamArrivedTokens(sameSender, measurement).findAny().isPresent();
            boolean doesReceiverPassTokens =
                    streamArrivedTokens(sameReceiver, measurement).findAny().isPresent();
            if ((doesSenderPassTokens && doesReceiverPassTokens) || direction.loss.isLossy()) {
                direction.lostTokenCount++;
            } else if ((doesSenderPassTokens || sameSender.size() == 1)
                    && (doesReceiverPassTokens || sameReceiver.size() == 1)
                    && Math.min(measurement.sentCount, measurement.receivedCount) >= 0) {
                // A switch with one link has no other tokens, so the port counters must confirm the loss.
                direction.addMissingToken(measurement.sentCount - measurement.receivedCount);
            }
        }
    }

    /** Returns 0 unless the local tokens of both ends have arrived. */
    private long findExcessBeyondLocalTokensNs(Measurement measurement) {
        LinkDirection direction = measurement.direction;
        return localDelaysNs.containsKey(direction.fromSwitch) && localDelaysNs.containsKey(direction.toSwitch)
                ? measurement.token.getExcessNs()
                        - localDelaysNs.get(direction.fromSwitch)
                        - localDelaysNs.get(direction.toSwitch)
                : 0;
    }

    /**
     * Returns how much of the token's excess the link's loopback tokens confirm. Each bypasses the control processor of one
     * end, so both must be late, and one of them later than the other tokens of its sender explain.
     */
    private long findConfirmedExcessNs(Measurement forward) {
        for (Measurement reverse : getMeasurementsAt(forward.direction.toSwitch).outgoing) {
            if (forward.loopback != null
                    && reverse.direction.linkNumber == forward.direction.linkNumber
                    && reverse.token.hasArrived()) {
                long roundTripExcessNs = Longs.min(
                        forward.getLoopbackExcessNs(),
                        reverse.getLoopbackExcessNs(),
                        Math.max(findUnexplainedExcessNs(forward, reverse), findUnexplainedExcessNs(reverse, forward)));
                return Math.min(forward.token.getExcessNs(), roundTripExcessNs - reverse.token.getExcessNs());
            }
        }
        return 0;
    }

    /** Returns the excess of the loopback token of {@code sent}, less what its sender shows on its other links. */
    private long findUnexplainedExcessNs(Measurement sent, Measurement reverse) {
        SwitchMeasurements sender = getMeasurementsAt(sent.direction.fromSwitch);
        return sent.getLoopbackExcessNs()
                - findLeastExcessNs(sender.outgoing, sent)
                - findLeastExcessNs(sender.incoming, reverse);
    }

    private static long findLeastExcessNs(List<Measurement> measurements, Measurement excluded) {
        return streamArrivedTokens(measurements, excluded)
                .mapToLong(LinkToken::getExcessNs)
                .min()
                .orElse(0);
    }

    private static Stream<LinkToken> streamArrivedTokens(List<Measurement> measurements, Measurement excluded) {
        return measurements.stream()
                .filter(other -> !other.equals(excluded) && other.token.hasArrived())
                .map(other -> other.token);
    }
}
