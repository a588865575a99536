package io.bulkhead.allocation;

import io.bulkhead.protocol.PathRecord;
import java.util.List;
import java.util.stream.Stream;

/**
 * The paths other than a flow's own that its negotiation depends on.
 *
 * @param reversePaths the present reservations of the reverse direction of a bidirectional flow
 * @param groupPaths the paths of the other members of the flow's diversity group
 * @param replacedPaths other flows' paths that the request would remove, in a what-if or by preemption. Both
 *     directions may use their bandwidth
 */
public record RelatedPaths(List<PathRecord> reversePaths, List<GroupPath> groupPaths, List<GroupPath> replacedPaths) {
    public static final RelatedPaths NONE = new RelatedPaths(List.of(), List.of());

    public RelatedPaths(List<PathRecord> reversePaths, List<GroupPath> groupPaths) {
        this(reversePaths, groupPaths, List.of());
    }

    /** Returns these paths, with {@link Sharing#NAMED_SRLGS} for those of the group. */
    public RelatedPaths ignoreGroupSrlgs() {
        return new RelatedPaths(
                reversePaths,
                groupPaths.stream()
                        .map(path -> path.withSharing(Sharing.NAMED_SRLGS))
                        .toList(),
                replacedPaths);
    }

    /** Returns {@code paths} and the replaced ones. */
    List<PathRecord> addReplacedPaths(List<PathRecord> paths) {
        return replacedPaths.isEmpty()
                ? paths
                : Stream.concat(paths.stream(), replacedPaths.stream().map(GroupPath::record))
                        .toList();
    }

    /** {@code sourceDomain} is the number of the domain that has the path's first leg. */
    public record GroupPath(int sourceDomain, int sourceEndpoint, PathRecord record, Sharing sharing) {
        public GroupPath(int sourceDomain, int sourceEndpoint, PathRecord record) {
            this(sourceDomain, sourceEndpoint, record, Sharing.NOTHING);
        }

        public GroupPath withSharing(Sharing permitted) {
            return new GroupPath(sourceDomain, sourceEndpoint, record, permitted);
        }
    }

    /** What a new path may have in common with a {@link GroupPath}, apart from its own end switches. Never a link. */
    public enum Sharing {
        NOTHING,
        SWITCHES,
        /** The SRLGs in its record, which a domain on it may have invented. */
        NAMED_SRLGS
    }
}
