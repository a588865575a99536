package io.bulkhead.lab.dataplane.replay;

import io.bulkhead.softswitch.pipeline.FlowEntry;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/** The result of tracing one packet through the tables. */
final class Walk {
    final IntArrayList linkIndexes = new IntArrayList();

    /** Schedules the flow that owns this walk to be traced again. */
    final Runnable onStale;

    /** The entry that stamps the packet with a path version; null if the ingress switch has none. */
    @Nullable
    FlowEntry ingressEntry;

    boolean isComplete;
    boolean isStale;

    Walk(Runnable onStale) {
        this.onStale = onStale;
    }
}
