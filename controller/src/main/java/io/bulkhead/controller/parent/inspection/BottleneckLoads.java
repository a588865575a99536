package io.bulkhead.controller.parent.inspection;

import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.PathState;
import io.bulkhead.controller.parent.state.Validity;
import io.bulkhead.protocol.Bottleneck;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * This group's paths on each link that has more reservations than capacity. That is normal while a flow moves over a full
 * link, so only live paths count, of which a flow has one version.
 */
final class BottleneckLoads {
    /** The newest paths are those that were admitted without capacity, and no flow preempts another. */
    private static final Comparator<Path> NEWEST_FIRST =
            Comparator.comparingLong((Path path) -> path.version).reversed();

    private static final class Load {
        final List<Path> paths = new ArrayList<>();
        long availableKbps;

        long sumBandwidthsKbps() {
            paths.removeIf(path -> path.getState() != PathState.LIVE || path.getValidity() == Validity.OVERBOOKED);
            return paths.stream().mapToLong(path -> path.bandwidthKbps).sum();
        }
    }

    private final Long2ObjectMap<Load> loadsById = new Long2ObjectLinkedOpenHashMap<>();

    void addPath(Path path, Bottleneck bottleneck) {
        Load load = loadsById.computeIfAbsent(bottleneck.getId(), unused -> new Load());
        load.paths.add(path);
        load.availableKbps = Math.max(load.availableKbps, bottleneck.getAvailableKbps());
    }

    long sumBandwidthsKbps(long bottleneckId) {
        Load load = loadsById.get(bottleneckId);
        return load == null ? 0 : load.sumBandwidthsKbps();
    }

    /** {@code evictor} must make each path that it receives {@link Validity#OVERBOOKED}. */
    void evictExcessPaths(Consumer<Path> evictor) {
        for (Load load : loadsById.values()) {
            long excessKbps = load.sumBandwidthsKbps() - load.availableKbps;
            load.paths.sort(NEWEST_FIRST);
            for (int index = 0; excessKbps > 0; index++) {
                excessKbps -= load.paths.get(index).bandwidthKbps;
                evictor.accept(load.paths.get(index));
            }
        }
    }
}
