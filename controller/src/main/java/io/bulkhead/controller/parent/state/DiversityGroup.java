package io.bulkhead.controller.parent.state;

import io.bulkhead.model.FlowSpecs;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.routing.RelatedPaths.GroupPath;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Flows that are kept disjoint from each other. A member's search avoids every path that the others
 * have or are about to get. So no member has to move for another, unless a domain on its path has named an SRLG that its contract lacks.
 */
public final class DiversityGroup {
    static final int MAX_MEMBER_COUNT = FlowSpecs.MAX_GROUP_MEMBER_COUNT;

    final String name;
    final List<Flow> members = new ArrayList<>(2);

    /** The paths that searches were told to avoid. */
    private final Set<Path> avoidedPaths = new ObjectLinkedOpenHashSet<>();

    /** The members that have had such a conflict. They avoid uncontracted SRLGs too, so that two do not displace each other in turn. */
    private final Set<Flow> displacedMembers = new ObjectLinkedOpenHashSet<>();

    DiversityGroup(String name) {
        this.name = name;
    }

    public List<Flow> getMembers() {
        return List.copyOf(members);
    }

    /** Returns whether a member other than {@code flow} has a path that is newer than {@code minVersion}. */
    public boolean hasNewPath(Flow flow, long minVersion) {
        return collectPaths().stream().anyMatch(path -> path.flow != flow && path.version > minVersion);
    }

    /** Returns the paths of all members but {@code flow}, and watches them for {@link #detectReleasedPath}. */
    List<GroupPath> collectPathsToAvoid(@Nullable Flow flow) {
        List<Path> paths = collectPaths();
        paths.removeIf(path -> path.flow == flow);
        avoidedPaths.addAll(paths);
        return paths.stream()
                .map(path -> new GroupPath(
                        path.direction.source.getDomain(),
                        path.direction.source.getNumber(),
                        getAvoidedRecord(flow, path.getRecord())))
                .toList();
    }

    /** Returns another member's {@code path} with only the SRLGs that {@code flow} must avoid. */
    public PathRecord getAvoidedRecord(@Nullable Flow flow, PathRecord path) {
        return path.getUncontractedSrlgsCount() == 0 || displacedMembers.contains(flow)
                ? path
                : path.toBuilder()
                        .clearSharedSrlgs()
                        .addAllSharedSrlgs(path.getSharedSrlgsList().stream()
                                .filter(srlg -> !path.getUncontractedSrlgsList().contains(srlg))
                                .toList())
                        .build();
    }

    /** Returns the live paths with an uncontracted SRLG that another member has too. Of two such paths it returns the newer. */
    public List<Path> takeConflictingPaths() {
        List<Path> paths = collectPaths();
        paths.removeIf(path -> path.getState() != PathState.LIVE || path.getValidity() != Validity.VALID);
        List<Path> conflicting = paths.stream()
                .filter(path -> path.getRecord().getUncontractedSrlgsList().stream()
                        .anyMatch(srlg -> paths.stream().anyMatch(other -> hasPrecedence(other, path, srlg))))
                .toList();
        displacedMembers.retainAll(members);
        conflicting.forEach(path -> displacedMembers.add(path.flow));
        return conflicting;
    }

    private static boolean hasPrecedence(Path other, Path path, int srlg) {
        return other.flow != path.flow
                && other.getRecord().getSharedSrlgsList().contains(srlg)
                && (other.version < path.version
                        || !other.getRecord().getUncontractedSrlgsList().contains(srlg));
    }

    /** Returns whether a path that a search had to avoid has left the group since the last call. */
    public boolean detectReleasedPath() {
        return avoidedPaths.retainAll(collectPaths());
    }

    /** Leaves out the paths from before a member joined: they were not placed for the group, and will be replaced. */
    List<Path> collectPaths() {
        List<Path> paths = new ArrayList<>();
        for (Flow member : members) {
            for (Flow direction : member.getDirections()) {
                for (Path path : direction.heldPaths) {
                    long revision = switch (path.getState()) {
                        case PREPARING -> member.revision;
                        case OFFERED -> direction.offeredRevision;
                        case LIVE -> direction.pathsRevision;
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
