package io.bulkhead.controller.parent.update;

import com.google.common.collect.Iterables;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.PinnedPaths;
import io.bulkhead.protocol.PathRecord;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Confines an update to {@code lostPath}, one of the paths that a pinned flow was placed on. */
record Restoration(PathRecord lostPath, @Nullable Path survivor) {
    /** Returns null if the flow of {@code update} has lost no more than {@code index} paths. */
    static @Nullable Restoration configureUpdate(Update update, int index) {
        List<PathRecord> lostPaths = PinnedPaths.listLostPaths(update.flow);
        if (index >= lostPaths.size()) {
            return null;
        }
        PathRecord path = lostPaths.get(index);
        // If both paths count as lost, a live one is a region's own restoration, which this one replaces.
        update.survivor =
                lostPaths.size() > 1 ? null : Iterables.getFirst(PinnedPaths.listWholePaths(update.flow), null);
        update.isSinglePath = update.survivor == null;
        update.pinnedLegIds = Stream.concat(Stream.of(path.getFirstLegId()), path.getRoute().getLegIdsList().stream())
                .toList();
        return new Restoration(path, update.survivor);
    }

    /** Returns the boundary links that the path does not use. */
    BitSet findOtherLinks(int linkCount) {
        BitSet links = new BitSet();
        links.set(0, linkCount);
        lostPath.getRoute().getLinksList().forEach(link -> links.clear(link >> 1));
        return links;
    }

    /** A region, or a domain that has forgotten the legs, offers the best that it has. */
    boolean acceptsPaths(List<PathRecord> paths) {
        return paths.stream().anyMatch(this::isLostPath)
                && paths.stream().allMatch(path -> isLostPath(path) || isSurvivor(path));
    }

    /** A region does not name the leg of a path that it has placed, so only its latency identifies it. */
    private boolean isSurvivor(PathRecord path) {
        return survivor != null
                && (survivor.hasSameLegs(path)
                        || (survivor.isPlacedByChild()
                                && path.getRoute().getLinksCount() == 0
                                && path.getLatencyUs() == survivor.getRecord().getLatencyUs()));
    }

    private boolean isLostPath(PathRecord path) {
        return path.getFirstLegId() == lostPath.getFirstLegId()
                && path.getRoute().getPrefixId() == lostPath.getRoute().getPrefixId()
                && path.getRoute().getLegIdsList().equals(lostPath.getRoute().getLegIdsList());
    }
}
