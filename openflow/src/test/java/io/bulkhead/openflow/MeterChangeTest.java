package io.bulkhead.openflow;

import static io.bulkhead.model.QueueClasses.BULK;
import static io.bulkhead.model.QueueClasses.EXPEDITED;
import static io.bulkhead.openflow.DataPlane.NO_LABEL;
import static io.bulkhead.openflow.TestDomain.BOUNDARY_SWITCH_PORT;
import static io.bulkhead.openflow.TestDomain.DESTINATION;
import static io.bulkhead.openflow.TestDomain.FIRST;
import static io.bulkhead.openflow.TestDomain.FIRST_BOUNDARY;
import static io.bulkhead.openflow.TestDomain.LAST;
import static io.bulkhead.openflow.TestDomain.MATCH;
import static io.bulkhead.openflow.TestDomain.SOURCE;
import static io.bulkhead.openflow.TestDomain.getPortTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.MeterLimit;
import io.bulkhead.model.QueueModel;
import io.bulkhead.openflow.DataPlane.IngressEntry;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.openflow.TestFrames.Label;
import io.bulkhead.openflow.session.SwitchDriver;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Meters whose limits change, on switches that refill a bucket at each modification. */
class MeterChangeTest {
    private static final int ROUTE = 500;
    private static final long RESERVED_KBPS = 700;
    private static final long FRAME_KBIT = 8;
    private static final long STEP_MS = 100;
    private static final long DURATION_S = 60;
    private static final LegStart START = new LegStart(NO_LABEL, DESTINATION.getNumber(), NO_LABEL, getPortTo(LAST));

    private final TestDomain domain = new TestDomain();
    private TestReplica replica = new TestReplica(domain);
    private DataPlane dataPlane = replica.startTerm(1);

    /** The other hops make each batch large. */
    @ParameterizedTest
    @CsvSource({"true,0", "false,0", "true,40"})
    void floodStaysWithinReservationWhileRateChanges(boolean isHop, int otherHopCount) {
        long passedKbit = 0;
        for (int step = 0; step < DURATION_S * 1000 / STEP_MS; step++) {
            long reservedKbps = RESERVED_KBPS - 10 * (step % 2);
            for (int index = 1; index <= otherHopCount; index++) {
                dataPlane.putHop(
                        FIRST_BOUNDARY, ROUTE + index, BULK, QueueModel.getHopLimit(reservedKbps, BULK), START);
            }
            putRule(isHop, reservedKbps);
            passedKbit += sendUntilMetered(isHop);
            advanceTime(STEP_MS);
        }
        assertThat(passedKbit).isLessThan(DURATION_S * RESERVED_KBPS);

        advanceTime(10_000);
        assertThat(sendUntilMetered(isHop)).isGreaterThan(getLimit(isHop).burstKbit() - 2 * FRAME_KBIT);
    }

    /** A switch fills the bucket of a modified or new meter, and no rate changes without one of those. */
    @Test
    void floodGainsAtMostThreeBurstsFromRateChanges() {
        long burstKbit = QueueModel.getHopLimit(RESERVED_KBPS, EXPEDITED).burstKbit();

        assertThat(measureMaxExcessKbit(0)).isLessThanOrEqualTo(burstKbit);
        assertThat(new MeterChangeTest().measureMaxExcessKbit(10)).isLessThanOrEqualTo((1 + 3) * burstKbit);
    }

    /** Returns how far a flood gets ahead of its hop's rate while every other step lowers the reservation by {@code changeKbps}. */
    private long measureMaxExcessKbit(long changeKbps) {
        long rateKbps = QueueModel.getHopLimit(RESERVED_KBPS, EXPEDITED).rateKbps();
        long passedKbit = 0;
        long maxExcessKbit = 0;
        for (long timeMs = 0; timeMs < 10_000; timeMs += STEP_MS) {
            putRule(true, RESERVED_KBPS - changeKbps * (timeMs / STEP_MS % 2));
            passedKbit += sendUntilMetered(true);
            maxExcessKbit = Math.max(maxExcessKbit, passedKbit - rateKbps * timeMs / 1000);
            advanceTime(STEP_MS);
        }
        return maxExcessKbit;
    }

    @Test
    void unpaddedFramesWithinTheRateAreNotDropped() {
        putRule(false, RESERVED_KBPS);
        byte[] frame =
                Arrays.copyOf(TestFrames.createUdpFrame(SOURCE.getIp(), MATCH.destinationIp(), MATCH.port()), 46);
        long framesPerStep = getLimit(false).rateKbps() * STEP_MS / (8L * frame.length);

        for (long timeMs = 0; timeMs < 10_000; timeMs += STEP_MS) {
            for (long index = 0; index < framesPerStep; index++) {
                assertThat(domain.sendFrame(FIRST, SOURCE.getSwitchPort(), frame))
                        .isNotEmpty();
            }
            advanceTime(STEP_MS);
        }
    }

    @Test
    void throttleTakesBackRefillOfModificationThatRevealsExcess() {
        // The first modification gives the first reading, and each burst exceeds 1 s of the rate.
        for (int change = 0; change < 3; change++) {
            putHop(QueueModel.getHopLimit(RESERVED_KBPS + change * 10, BULK));
            sendUntilMetered(true);
        }

        putHop(QueueModel.getHopLimit(RESERVED_KBPS, BULK));

        assertThat(sendUntilMetered(true)).isLessThan(3 * FRAME_KBIT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void conformingSenderLosesNothingWhileRateChanges(boolean isHop) {
        MeterLimit limit = QueueModel.getFlowLimit(RESERVED_KBPS);
        long sentKbit = 0;
        for (long timeMs = 0; timeMs < DURATION_S * 1000; timeMs += STEP_MS) {
            putRule(isHop, RESERVED_KBPS + 10 * (timeMs / STEP_MS % 2));
            for (;
                    sentKbit + FRAME_KBIT <= limit.burstKbit() + limit.rateKbps() * timeMs / 1000;
                    sentKbit += FRAME_KBIT) {
                assertThat(sendFrame(isHop))
                        .as("the frame at %d ms passes", timeMs)
                        .isTrue();
            }
            advanceTime(STEP_MS);
        }
    }

    /** Ten flows send at their rate. An eleventh joins, sends its burst and leaves, five times a second. */
    @Test
    void burstsOfNewFlowsThrottleNoHop() {
        MeterLimit flowLimit = QueueModel.getFlowLimit(64);
        long allowedKbit = 0;
        long sentKbit = 0;
        for (int step = 0; step < DURATION_S * 1000 / STEP_MS; step++) {
            int flowCount = 10 + step % 2;
            MeterLimit flowLimits = new MeterLimit(flowCount * flowLimit.rateKbps(), flowCount * flowLimit.burstKbit());
            putHop(QueueModel.getHopLimit(flowCount * 64L, flowLimits, EXPEDITED));
            allowedKbit += flowLimits.rateKbps() * STEP_MS / 1000 + step % 2 * flowLimit.burstKbit();
            for (; sentKbit + FRAME_KBIT <= allowedKbit; sentKbit += FRAME_KBIT) {
                assertThat(sendFrame(true))
                        .as("the frame of step %d passes", step)
                        .isTrue();
            }
            advanceTime(STEP_MS);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loweredHopPassesQueuedPacketsForDrainTime(boolean changesLeader) {
        putHop(QueueModel.getHopLimit(RESERVED_KBPS, BULK));
        MeterLimit leastLimit = QueueModel.getHopLimit(1, BULK);
        putHop(leastLimit);
        if (changesLeader) {
            replica.driver.closeDataPlane();
            replica = new TestReplica(domain);
            dataPlane = replica.driver.openDataPlane();
            dataPlane.putHop(FIRST_BOUNDARY, ROUTE, BULK, leastLimit, START);
            dataPlane.start(2, replica);
            domain.runEvents();
        }

        advanceTime(QueueModel.MAX_DELAY_MS);
        assertThat(sendUntilMetered(true))
                .isGreaterThan(QueueModel.getFlowLimit(RESERVED_KBPS).rateKbps() * QueueModel.MAX_DELAY_MS / 1000);
        advanceTime(500);
        assertThat(sendUntilMetered(true)).as("the rate is free at once").isLessThanOrEqualTo(FRAME_KBIT);
        advanceTime(60_000);
        assertThat(sendUntilMetered(true)).isLessThanOrEqualTo(leastLimit.burstKbit());
    }

    @Test
    void shrinkingHopReachesItsFinalBurst() {
        for (long reservedKbps = RESERVED_KBPS; reservedKbps >= 100; reservedKbps -= 10) {
            putHop(QueueModel.getHopLimit(reservedKbps, BULK));
            advanceTime(STEP_MS);
        }
        advanceTime(3 * QueueModel.DRAIN_MS);

        long expectedKbit = QueueModel.getHopLimit(100, BULK).burstKbit();
        assertThat(sendUntilMetered(true)).isBetween(expectedKbit - 2 * FRAME_KBIT, expectedKbit);
    }

    private static MeterLimit getLimit(boolean isHop) {
        return isHop
                ? QueueModel.getHopLimit(RESERVED_KBPS - 10, EXPEDITED)
                : QueueModel.getFlowLimit(RESERVED_KBPS - 10);
    }

    private void putRule(boolean isHop, long reservedKbps) {
        if (isHop) {
            putHop(QueueModel.getHopLimit(reservedKbps, EXPEDITED));
        } else {
            dataPlane.putIngress(MATCH, EXPEDITED, reservedKbps, new IngressEntry(1, START), null);
            flushChanges();
        }
    }

    private void putHop(MeterLimit limit) {
        dataPlane.putHop(FIRST_BOUNDARY, ROUTE, BULK, limit, START);
        flushChanges();
    }

    private void flushChanges() {
        dataPlane.flush(() -> {});
        domain.runEvents();
    }

    private void advanceTime(long durationMs) {
        for (long timeMs = 0; timeMs < durationMs; timeMs += STEP_MS) {
            domain.timeNs += STEP_MS * 1_000_000;
            if (domain.timeNs % (SwitchDriver.TICK_INTERVAL_MS * 1_000_000) == 0) {
                replica.advanceTime(SwitchDriver.TICK_INTERVAL_MS);
            }
        }
    }

    private long sendUntilMetered(boolean isHop) {
        long passedKbit = 0;
        while (sendFrame(isHop)) {
            passedKbit += FRAME_KBIT;
        }
        return passedKbit;
    }

    private boolean sendFrame(boolean isHop) {
        domain.transmissionLog.clear();
        byte[] frame = isHop
                ? TestFrames.createLabelledFrame(new Label(ROUTE, 0, 64))
                : TestFrames.createUdpFrame(SOURCE.getIp(), MATCH.destinationIp(), MATCH.port());
        return !domain.sendFrame(FIRST, isHop ? BOUNDARY_SWITCH_PORT : SOURCE.getSwitchPort(), frame)
                .isEmpty();
    }
}
