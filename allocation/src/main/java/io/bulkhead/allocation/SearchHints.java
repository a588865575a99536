package io.bulkhead.allocation;

import io.bulkhead.routing.BoundaryTopology;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What has ended a flow's latest searches soonest, and is tried first in its next. */
final class SearchHints {
    /** A long search has finished first from the destination. */
    boolean prefersBackward;

    /** How a path avoids a risk that all paths had. It is valid only in the same topology. */
    @Nullable
    UnaryOperator<PathConstraints> bottleneck;

    /** A domain of which one correction alone has left no pair. */
    int bottleneckDomain = BoundaryTopology.NO_DOMAIN;

    void copyFrom(SearchHints other, boolean isSameTopology) {
        prefersBackward = other.prefersBackward;
        bottleneck = isSameTopology ? other.bottleneck : null;
        bottleneckDomain = other.bottleneckDomain;
    }
}
