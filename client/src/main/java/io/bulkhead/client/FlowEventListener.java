package io.bulkhead.client;

import java.io.IOException;

/** Receives an {@link EventStream}, in order and on the stream's own thread. */
@FunctionalInterface
public interface FlowEventListener {
    /** A listener that is behind, or that reconnects, gets only the latest event of each flow. */
    void onEvent(FlowEvent event);

    /** The stream could not resume where it stopped. The latest event of every known flow follows. */
    default void onReset() {}

    /** The stream has ended for a reason that no retry can fix, such as a revoked token. */
    default void onFailure(IOException failure) {}
}
