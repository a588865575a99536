package io.bulkhead.controller;

import io.bulkhead.protocol.FlowHealth.Cause;
import java.util.List;

/** The causes that a faulty port gives to the health of its flows. */
public final class PortCauses {
    /** The most severe first. */
    private static final List<Cause> CAUSES = List.of(Cause.MTU_TOO_SMALL, Cause.PORT_TOO_SLOW, Cause.FRAMES_DROPPED);

    private PortCauses() {}

    /** Returns NONE unless one of them is a port's cause. */
    public static Cause selectWorse(Cause first, Cause second) {
        for (Cause cause : CAUSES) {
            if (cause == first || cause == second) {
                return cause;
            }
        }
        return Cause.NONE;
    }

    /** A counted drop may be a single one. The checks of loss move the flows if it lasts. */
    public static boolean movesFlows(Cause cause) {
        return cause == Cause.MTU_TOO_SMALL || cause == Cause.PORT_TOO_SLOW;
    }
}
