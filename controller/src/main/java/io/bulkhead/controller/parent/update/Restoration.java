package io.bulkhead.controller.parent.update;

import com.google.common.collect.Iterables;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.PinnedPaths;
import io.bulkhead.protocol.PathRecord;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Confines an update to {@code lostPath}, one of the paths that a pinned flow was placed on. With {@code acceptsAnyPartner}, the flow still has that path, and only keeps it. */
record Restoration(PathRecord lostPath, @Nullable Path survivor, boolean acceptsAnyPartner) {
    /** Returns null if the flow of {@code update} has lost no more than {@code index} paths. */
    static @Nullable Restoration configureUpdate(Update update, int index) {
        List<PathRecord> lostPaths = PinnedPaths.listLostPaths(update.flow);
        if (index >= lostPaths.size()) {
            return null;
        }
        PathRecord path = lostPaths.get(index);
        update.survivor = Iterables.getFirst(PinnedPaths.listWholePaths(update.flow), null);
        update.isSinglePath = update.survivor == null;
        if (PinnedPaths.lacksPartner(update.flow)) {
            return new Restoration(path, update.survivor, true);
        }
        // A path that a child has placed has one ID, which includes any prefix.
        update.pinnedLegIds = Path.isChildVersion(update.flow, path.getVersion())
                ? List.of(path.getFirstLegId())
                : Stream.concat(
                                Stream.of(path.getFirstLegId(), path.getRoute().getPrefixId()),
                                path.getRoute().getLegIdsList().stream())
                        .toList();
        return new Restoration(path, update.survivor, false);
    }

    /** Returns the boundary links that the path does not use. */
    BitSet findOtherLinks(int linkCount) {
        BitSet links = new BitSet();
        links.set(0, linkCount, !acceptsAnyPartner);
        lostPath.getRoute().getLinksList().forEach(link -> links.clear(link >> 1));
        return links;
    }

    /** A child that has forgotten the legs offers the best that it has. */
    boolean acceptsPaths(List<PathRecord> paths) {
        if (acceptsAnyPartner) {
            return paths.size() == 1 || paths.stream().anyMatch(this::isLostPath);
        }
        return paths.stream().anyMatch(this::isLostPath)
                && paths.stream()
                        .allMatch(path -> isLostPath(path) || (survivor != null && survivor.hasSameLegs(path)));
    }

    private boolean isLostPath(PathRecord path) {
        return Path.haveSameLegs(path, lostPath);
    }
}
