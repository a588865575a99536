package io.bulkhead.adversary;

import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.Commands;
import java.util.stream.IntStream;

/** Guesses the labels of other routes. A parent issues them in order from a pseudorandom start, so they are near a liar's own. */
public final class SeenLabels {
    private int lastLabel = DataPlane.MIN_LABEL;

    public void recordCommands(Commands commands) {
        commands.getHopsList().forEach(hop -> lastLabel = hop.getRouteLabel());
        commands.getProbesList().forEach(probe -> lastLabel = probe.getRouteLabel());
    }

    /** Returns the first of {@code count} labels around the last one seen. */
    int getFirstLabel(int count) {
        return Math.max(DataPlane.MIN_LABEL, lastLabel - count / 2);
    }

    public IntStream streamLabels(int count) {
        return IntStream.range(getFirstLabel(count), getFirstLabel(count) + count);
    }
}
