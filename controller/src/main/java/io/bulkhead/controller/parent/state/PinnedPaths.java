package io.bulkhead.controller.parent.state;

import io.bulkhead.allocation.RelatedPaths;
import io.bulkhead.protocol.PathRecord;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The paths that a pinned flow was placed on. It may return to those that it has lost, and take no other. */
public final class PinnedPaths {
    /** Each member has up to two paths in each direction. */
    private static final int MAX_PAIR_COUNT = 4 * 4 * DiversityGroup.MAX_MEMBER_COUNT;

    private PinnedPaths() {}

    /** Returns whether the flow may take only its pinned paths, unless an operator moves it. */
    public static boolean isPinned(Flow flow) {
        return flow.isPinned() && flow.wasPlaced();
    }

    /** Pins the live paths of {@code flow}, if they are a new placement. */
    static void recordPlacement(Flow flow) {
        if (!flow.isPinned() || flow != flow.owner) {
            // A store of a reference costs a cache miss in the collector's card table.
            if (!flow.pinnedPaths.isEmpty()) {
                flow.pinnedPaths = List.of();
            }
        } else if (!flow.livePaths.isEmpty()
                && (!flow.isDiverse()
                        || flow.livePaths.stream()
                                .anyMatch(path -> flow.pinnedPaths.stream().noneMatch(path::hasSameLegs)))) {
            flow.pinnedPaths = flow.livePaths.stream().map(Path::getRecord).toList();
        }
    }

    /** Remembers the paths of its diversity group that {@code path} existed beside, if it was placed for the group. */
    static void recordLoss(Path path) {
        Flow flow = path.flow;
        if (flow.group != null
                && !flow.pinnedPaths.isEmpty()
                && flow.group.collectPaths().contains(path)) {
            flow.groupPairIds = Stream.concat(
                            flow.group.collectPaths().stream()
                                    .filter(other -> other.flow != flow)
                                    .map(other -> computePairId(path.getRecord(), other.getRecord())),
                            flow.groupPairIds.stream())
                    .distinct()
                    .limit(MAX_PAIR_COUNT)
                    .toList();
        }
    }

    private static long computePairId(PathRecord first, PathRecord second) {
        return Stream.of(first, second)
                .mapToLong(path -> path.getFirstLegId()
                        + path.getRoute().getLegIdsList().stream()
                                .mapToLong(Long::longValue)
                                .sum())
                .map(HashCommon::murmurHash3)
                .sum();
    }

    /** {@code lostPath} may share switches with the paths that it existed beside: it may cross a later member's end switch. */
    public static RelatedPaths getRelatedPaths(Flow flow, PathRecord lostPath) {
        RelatedPaths related = FlowRules.getRelatedPaths(flow);
        Set<Long> pairIds = new HashSet<>();
        if (flow.group != null && !lacksPartner(flow)) {
            flow.group.members.forEach(member -> pairIds.addAll(member.groupPairIds));
        }
        return new RelatedPaths(
                related.reversePaths(),
                related.groupPaths().stream()
                        .map(path -> pairIds.contains(computePairId(lostPath, path.record()))
                                ? path.withSharing(RelatedPaths.Sharing.SWITCHES)
                                : path)
                        .toList());
    }

    /** Returns the live paths that every direction has. A provisional one is negotiated again, as if it were lost. */
    public static List<Path> listWholePaths(Flow flow) {
        return (flow.reverse == null ? flow.livePaths : FlowRules.findCommonPaths(flow, flow.reverse))
                .stream()
                        .filter(path -> path.getValidity() != Validity.PROVISIONAL)
                        .toList();
    }

    /**
     * Returns whether a diverse flow lost one path before its placement was recorded, and still has the other. Only the top
     * group can tell: a region may have lost the record with its disks.
     */
    public static boolean lacksPartner(Flow flow) {
        return flow.isDiverse()
                && flow.inherited == null
                && flow.pinnedPaths.size() == 1
                && listWholePaths(flow).size() == 1
                && !flow.hasInvalidPath();
    }

    /** If the flow {@link #lacksPartner}, its only path stands for the unknown one. */
    public static List<PathRecord> listLostPaths(Flow flow) {
        if (lacksPartner(flow)) {
            return flow.pinnedPaths;
        }
        List<Path> wholePaths = listWholePaths(flow);
        return flow.pinnedPaths.stream()
                .filter(pinned -> wholePaths.stream().noneMatch(path -> path.hasSameLegs(pinned)))
                .toList();
    }
}
