package io.bulkhead.openflow.pipeline;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A flow entry or a meter that a switch should have. */
final class Rule {
    static final long NO_METER = 0;
    static final int NOT_COUNTED = -1;

    /** The flow-mod or meter-mod that adds it. */
    final byte[] message;

    /** An entry's meter, which is created and deleted with it. */
    final long meterId;

    // The route whose packets that meter counts, if any.
    final int boundaryPort;
    final int routeLabel;

    /** A packet-out bypasses the tables, so an exit counter's meter misses the probes. */
    long sentProbeCount;

    Rule(byte[] message, long meterId) {
        this(message, meterId, NOT_COUNTED, NOT_COUNTED);
    }

    Rule(byte[] message, long meterId, int boundaryPort, int routeLabel) {
        this.message = message;
        this.meterId = meterId;
        this.boundaryPort = boundaryPort;
        this.routeLabel = routeLabel;
    }

    boolean isCounted() {
        return boundaryPort != NOT_COUNTED;
    }

    static boolean areEqual(@Nullable Rule first, @Nullable Rule second) {
        return first == null ? second == null : second != null && Arrays.equals(first.message, second.message);
    }
}
