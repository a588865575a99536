package io.bulkhead.controller.parent.recovery;

import io.bulkhead.controller.parent.child.Child;
import java.util.BitSet;

/**
 * What the children say about the top group's log. One that has lost state itself cannot tell, and would obey an old log, so it
 * gets a session only if the others accept that log. They count by majority, so that one liar blocks no child.
 */
public final class LogConfirmations {
    private final int childCount;
    private final BitSet acceptingChildren = new BitSet();
    private final BitSet rejectingChildren = new BitSet();
    private final BitSet answeredChildren = new BitSet();

    /** They have lost state, so a later Hello may only repeat the position that this leader gave them. */
    private final BitSet staleChildren = new BitSet();

    public LogConfirmations(int childCount) {
        this.childCount = childCount;
    }

    public void recordRejection(Child child) {
        answeredChildren.set(child.number);
        rejectingChildren.set(child.number);
        acceptingChildren.clear(child.number);
    }

    public void recordHello(Child child, boolean hasLostState) {
        answeredChildren.set(child.number);
        rejectingChildren.clear(child.number);
        if (hasLostState) {
            staleChildren.set(child.number);
        } else if (!staleChildren.get(child.number) || hasAcceptingChild()) {
            acceptingChildren.set(child.number);
        }
    }

    private boolean hasAcceptingChild() {
        return !acceptingChildren.isEmpty();
    }

    /** With no witness after the warm-up, the network is either new or has lost all state, which look alike. */
    public boolean isLogAccepted(boolean isWarmingUp) {
        return acceptingChildren.cardinality() >= rejectingChildren.cardinality()
                && (hasAcceptingChild() || !isWarmingUp || answeredChildren.cardinality() == childCount);
    }
}
