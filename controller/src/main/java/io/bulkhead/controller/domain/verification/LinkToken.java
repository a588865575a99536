package io.bulkhead.controller.domain.verification;

import io.bulkhead.controller.Environment;
import io.bulkhead.openflow.DataPlane;

/**
 * One token on an interior link, and a lower bound on its time there that no delay of a control channel can raise. It
 * had left when its sender answered a later ping. It had not arrived when the controller sent the receiver a ping whose
 * reply precedes it.
 */
final class LinkToken {
    /** A token that is this late counts as lost. */
    private static final long TIMEOUT_NS = 1_000_000_000;

    /** Steps can be this far apart, so a shorter delay is measured by consecutive pings. */
    private static final long STEP_RESOLUTION_NS = 10_000_000;

    /** Between the pings for an overdue token. The bound is too low by up to this much, or by one step. */
    private static final long MAX_PING_INTERVAL_NS = 2_000_000;

    private static final int MAX_CONSECUTIVE_PING_COUNT = 100;

    final long nonce;
    private final LinkDirection direction;
    private final boolean isLoopback;
    private final DataPlane dataPlane;
    private final Environment environment;
    private int remainingConsecutivePings;
    private boolean hasDeparted;

    /** The latest time of arrival at the inventory's latency. */
    private long dueNs;

    private boolean isPingOutstanding;
    private boolean hasArrived;
    private boolean isReportLate;
    private long excessNs;

    /** {@code isPrecise} spends more pings, for a finer bound. A token that {@code isLoopback} measures the round trip. */
    LinkToken(
            LinkDirection direction,
            boolean isLoopback,
            boolean isPrecise,
            DataPlane dataPlane,
            Environment environment) {
        this.direction = direction;
        this.isLoopback = isLoopback;
        this.dataPlane = dataPlane;
        this.environment = environment;
        nonce = environment.getRandom().nextLong();
        remainingConsecutivePings = isPrecise ? MAX_CONSECUTIVE_PING_COUNT : 0;
    }

    void recordDeparture(long nowNs) {
        hasDeparted = true;
        dueNs = nowNs + (isLoopback ? 2 : 1) * direction.latencyNs;
        pingReceiverIfDue(nowNs);
    }

    void recordArrival(long nowNs) {
        isReportLate |= !hasArrived && hasDeparted && nowNs - dueNs >= LinkDelayDetector.MIN_EXCESS_NS;
        hasArrived = true;
    }

    void pingReceiverIfDue(long nowNs) {
        if (!hasDeparted || isPingOutstanding || isFinished()) {
            return;
        }
        long overdueNs = nowNs - dueNs;
        long expectedExcessNs = direction.delay.getLatestExcessNs();
        boolean isArrivalNear = Math.abs(overdueNs - expectedExcessNs) < STEP_RESOLUTION_NS;
        if (remainingConsecutivePings > 0 && isArrivalNear) {
            remainingConsecutivePings--;
        } else if (overdueNs
                < Math.max(LinkDelayDetector.MIN_EXCESS_NS, excessNs + Math.min(excessNs / 8, MAX_PING_INTERVAL_NS))) {
            return;
        }
        isPingOutstanding = true;
        dataPlane.pingSwitch(isLoopback ? direction.fromSwitch : direction.toSwitch, () -> {
            isPingOutstanding = false;
            if (!hasArrived) {
                excessNs = Math.max(0, overdueNs);
                pingReceiverIfDue(environment.getTimeNs());
            }
        });
    }

    boolean hasArrived() {
        return hasArrived;
    }

    /** Returns whether the link or a control channel delayed it. */
    boolean isReportLate() {
        return isReportLate;
    }

    boolean isLost() {
        return !hasArrived && excessNs >= TIMEOUT_NS;
    }

    boolean isFinished() {
        return hasArrived || isLost();
    }

    long getExcessNs() {
        return excessNs;
    }
}
