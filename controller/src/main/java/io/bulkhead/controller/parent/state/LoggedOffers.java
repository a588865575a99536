package io.bulkhead.controller.parent.state;

import java.util.ArrayList;
import java.util.List;

/** The commits that one append has logged ahead of their probes. See {@link FlowLog#writeOffer}. */
public final class LoggedOffers {
    private final List<Runnable> waiters = new ArrayList<>();
    private boolean isDurable;

    /** Runs {@code action} once the append is committed; at once if it is. */
    public void runWhenDurable(Runnable action) {
        if (isDurable) {
            action.run();
        } else {
            waiters.add(action);
        }
    }

    void markDurable() {
        isDurable = true;
        waiters.forEach(Runnable::run);
        waiters.clear();
    }
}
