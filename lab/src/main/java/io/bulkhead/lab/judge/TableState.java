package io.bulkhead.lab.judge;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the switch tables do with a flow from {@code startUs} until just before {@code endUs}. */
record TableState(
        long startUs,
        long endUs,
        @Nullable TracedPath active,
        @Nullable TracedPath standby) {
    List<TracedPath> getPaths() {
        return Stream.of(active, standby).filter(Objects::nonNull).toList();
    }

    boolean overlaps(long fromUs, long toUs) {
        return startUs <= toUs && endUs > fromUs;
    }
}
