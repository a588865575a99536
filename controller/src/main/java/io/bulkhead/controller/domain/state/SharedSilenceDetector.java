package io.bulkhead.controller.domain.state;

import io.bulkhead.model.SwitchEntry;

/**
 * Notices that no switch answers. The driver leaves them all ready for a long time then, because the delay may be on its
 * own side, but what they forward is unknown either way.
 */
public final class SharedSilenceDetector {
    private static final long PING_INTERVAL_NS = 2_000_000_000L;

    /** They take longer than the driver needs to find a switch silent while another answers. */
    private static final int MAX_UNANSWERED_COUNT = 2;

    private final DomainContext context;
    private int pingedSwitch = -1;
    private int unansweredCount;
    private long pingedNs;

    public SharedSilenceDetector(DomainContext context) {
        this.context = context;
        pingedNs = context.environment.getTimeNs();
    }

    /** Pings the first ready switch if that is due, and returns whether all switches are silent. */
    public boolean detectSilence(long nowNs) {
        if (nowNs - pingedNs >= PING_INTERVAL_NS) {
            pingedNs = nowNs;
            context.interior.inventory.getSwitchesList().stream()
                    .mapToInt(SwitchEntry::getNumber)
                    .filter(context.interior.network::isSwitchReady)
                    .findFirst()
                    .ifPresent(this::pingSwitch);
        }
        return unansweredCount > MAX_UNANSWERED_COUNT;
    }

    private void pingSwitch(int switchNumber) {
        // Once all are silent, the end of one's connection says nothing about the others.
        boolean continuesSilence = switchNumber == pingedSwitch || unansweredCount > MAX_UNANSWERED_COUNT;
        unansweredCount = continuesSilence ? unansweredCount + 1 : 1;
        pingedSwitch = switchNumber;
        context.dataPlane.pingSwitch(switchNumber, () -> unansweredCount = 0);
    }
}
