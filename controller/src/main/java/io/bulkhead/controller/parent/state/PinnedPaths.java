package io.bulkhead.controller.parent.state;

import io.bulkhead.protocol.PathRecord;
import io.bulkhead.routing.RelatedPaths;
import java.util.List;

/** The paths that a pinned flow was placed on. It may return to those that it has lost, and take no other. */
public final class PinnedPaths {
    private PinnedPaths() {}

    /** Returns whether the flow may take only its pinned paths, unless an operator moves it. */
    public static boolean isPinned(Flow flow) {
        return flow.getSpec().getPinned() && flow.wasPlaced();
    }

    /** Pins the live paths of {@code flow}, if they are a new placement. */
    static void recordPlacement(Flow flow) {
        if (!flow.getSpec().getPinned() || flow != flow.owner) {
            flow.pinnedPaths = List.of();
        } else if (!flow.livePaths.isEmpty()
                && (!flow.isDiverse()
                        || flow.livePaths.stream()
                                .anyMatch(path -> flow.pinnedPaths.stream().noneMatch(path::hasSameLegs)))) {
            flow.pinnedPaths = flow.livePaths.stream().map(Path::getRecord).toList();
        }
    }

    /** Sets the version of the pinned record of {@code path} to that of the newest path in its diversity group. */
    static void recordLoss(Path path) {
        Flow flow = path.direction;
        DiversityGroup group = flow.group;
        if (group != null && !flow.pinnedPaths.isEmpty()) {
            flow.pinnedPaths = flow.pinnedPaths.stream()
                    .map(pinned -> path.hasSameLegs(pinned)
                            ? pinned.toBuilder()
                                    .setVersion(group.getNewestVersion())
                                    .build()
                            : pinned)
                    .toList();
        }
    }

    /** Leaves out the group's paths that existed beside {@code lostPath}: it may cross the switch of a later member's endpoint. */
    public static RelatedPaths getRelatedPaths(Flow flow, PathRecord lostPath) {
        RelatedPaths related = FlowRules.getRelatedPaths(flow);
        return new RelatedPaths(
                related.reversePaths(),
                related.groupPaths().stream()
                        .filter(path -> path.record().getVersion() > lostPath.getVersion())
                        .toList());
    }

    /** Returns the live paths that every direction has. */
    public static List<Path> listWholePaths(Flow flow) {
        return flow.reverse == null ? flow.livePaths : FlowRules.findCommonPaths(flow, flow.reverse);
    }

    public static List<PathRecord> listLostPaths(Flow flow) {
        List<Path> wholePaths = listWholePaths(flow);
        return flow.pinnedPaths.stream()
                .filter(pinned -> wholePaths.stream().noneMatch(path -> path.hasSameLegs(pinned)))
                .toList();
    }
}
