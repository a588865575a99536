package io.bulkhead.allocation;

import io.bulkhead.routing.BoundaryTopology;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What has ended a flow's latest searches soonest, and is tried first in its next. */
final class SearchHints {
    /** A long search has finished first from the destination. */
    boolean prefersBackward;

    /** How a path avoids a risk that all paths had. */
    @Nullable
    UnaryOperator<PathConstraints> bottleneck;

    /** The {@link TopologyView#id} of the only view in which {@link #bottleneck} means something. */
    @Nullable
    Object viewId;

    /** A domain of which one correction alone has left no pair. */
    int bottleneckDomain = BoundaryTopology.NO_DOMAIN;

    void copyFrom(SearchHints other) {
        prefersBackward = other.prefersBackward;
        bottleneck = other.bottleneck;
        viewId = other.viewId;
        bottleneckDomain = other.bottleneckDomain;
    }
}
