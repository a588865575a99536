package io.bulkhead.controller.parent;

import io.bulkhead.controller.parent.child.Child;
import java.util.BitSet;

/**
 * What the children say about the top group's log. One that has lost state itself cannot tell, and would obey an old log, so it
 * gets a session only if the others accept that log. They count by majority, so that one liar blocks no child.
 */
final class LogWitnesses {
    private final int childCount;
    private final BitSet acceptingChildren = new BitSet();
    private final BitSet rejectingChildren = new BitSet();
    private final BitSet answeredChildren = new BitSet();

    LogWitnesses(int childCount) {
        this.childCount = childCount;
    }

    void recordRejection(Child child) {
        answeredChildren.set(child.number);
        rejectingChildren.set(child.number);
        acceptingChildren.clear(child.number);
    }

    void recordHello(Child child, boolean hasLostState) {
        answeredChildren.set(child.number);
        rejectingChildren.clear(child.number);
        if (!hasLostState) {
            acceptingChildren.set(child.number);
        }
    }

    /** With no witness after the warm-up, the network is either new or has lost all state, which look alike. */
    boolean isLogAccepted(boolean isWarmingUp) {
        return acceptingChildren.cardinality() >= rejectingChildren.cardinality()
                && (!acceptingChildren.isEmpty() || !isWarmingUp || answeredChildren.cardinality() == childCount);
    }
}
