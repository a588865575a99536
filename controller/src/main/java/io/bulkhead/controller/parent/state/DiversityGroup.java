package io.bulkhead.controller.parent.state;

import io.bulkhead.allocation.RelatedPaths.GroupPath;
import io.bulkhead.model.FlowSpecs;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Flows that are kept disjoint from each other. A member's search avoids every path that the others
 * have or are about to get. So no member has to move for another, unless its path names an SRLG that no contract has.
 */
public final class DiversityGroup {
    static final int MAX_MEMBER_COUNT = FlowSpecs.MAX_GROUP_MEMBER_COUNT;

    final String name;
    final List<Flow> members = new ArrayList<>(2);

    /** The paths that searches were told to avoid. */
    private final Set<Path> avoidedPaths = new ObjectLinkedOpenHashSet<>();

    DiversityGroup(String name) {
        this.name = name;
    }

    public List<Flow> getMembers() {
        return List.copyOf(members);
    }

    /** Returns whether a member other than {@code flow} has a path that is not among {@code knownPaths}. */
    public boolean hasNewPath(Flow flow, List<Path> knownPaths) {
        return collectPaths().stream().anyMatch(path -> path.flow != flow && !knownPaths.contains(path));
    }

    /** Returns the other members' live paths that {@code path} was placed to be disjoint from. */
    public static List<Path> listOtherPaths(Path path) {
        DiversityGroup group = path.flow.getGroup();
        if (group == null) {
            return List.of();
        }
        List<Path> paths = group.collectPaths();
        paths.removeIf(other -> other.getState() != PathState.LIVE
                || other.getValidity() != Validity.VALID
                || other.direction != other.flow);
        return paths.contains(path)
                ? paths.stream().filter(other -> other.flow != path.flow).toList()
                : List.of();
    }

    /** Returns the paths of all members but {@code flow}, and watches them for {@link #detectReleasedPath}. */
    List<GroupPath> collectPathsToAvoid(@Nullable Flow flow) {
        List<Path> paths = collectPaths();
        paths.removeIf(path -> path.flow == flow);
        avoidedPaths.addAll(paths);
        return paths.stream()
                .map(path -> new GroupPath(
                        path.direction.source.getDomain(), path.direction.source.getNumber(), path.getRecord()))
                .toList();
    }

    /** Returns whether a path that a search had to avoid has left the group since the last call. */
    public boolean detectReleasedPath() {
        return avoidedPaths.retainAll(collectPaths());
    }

    /** Leaves out the paths from before a member joined: they were not placed for the group, and will be replaced. */
    public List<Path> collectPaths() {
        List<Path> paths = new ArrayList<>();
        for (Flow member : members) {
            for (Flow direction : member.getDirections()) {
                for (Path path : direction.heldPaths) {
                    long revision = switch (path.getState()) {
                        case PREPARING -> member.revision;
                        case OFFERED -> direction.offeredRevision;
                        // The revision is unknown if the path's source has lost its state too.
                        case LIVE -> direction.pathsRevision == 0 ? member.groupRevision : direction.pathsRevision;
                        case BROKEN, DRAINING, RELEASED -> -1;
                    };
                    if (revision >= member.groupRevision) {
                        paths.add(path);
                    }
                }
            }
        }
        return paths;
    }
}
