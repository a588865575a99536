package io.bulkhead.openflow;

import java.util.List;

/** How many more rules of each kind a switch accepts, up to {@link #MAX_COUNT}, and the desired rules that it lacks. */
public record SwitchCapacity(
        int freeIngressEntryCount,
        int freeHopCount,
        int freeSegmentCount,
        int freeMeterCount,
        List<RejectedRule> rejectedRules) {
    public static final int MAX_COUNT = 4096;

    /** Applies to a switch until its first report. */
    public static final SwitchCapacity UNLIMITED =
            new SwitchCapacity(MAX_COUNT, MAX_COUNT, MAX_COUNT, MAX_COUNT, List.of());

    /**
     * A rule that the switch did not install.
     *
     * @param error the OpenFlow error's type and code
     * @param isFull the cause is a lack of entries or meters
     * @param isModification the switch still has an earlier version of the rule
     */
    public record RejectedRule(RuleId id, String error, boolean isFull, boolean isModification) {}
}
