package io.bulkhead.controller.parent.state;

import io.bulkhead.allocation.RelatedPaths;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.match.PacketMatches;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the rules {@code bidirectional} and {@code diversity_group} add to the handling of a flow. */
public final class FlowRules {
    private FlowRules() {}

    /** Returns the paths, other than the flow's own, that a search for it depends on. */
    public static RelatedPaths getRelatedPaths(Flow flow) {
        return flow.getReverse() == null && flow.getGroup() == null
                ? RelatedPaths.NONE
                : getRelatedPaths(flow, flow.getGroup());
    }

    /** The same for a request in {@code group}, which would replace {@code stored}. */
    public static RelatedPaths getRelatedPaths(@Nullable Flow stored, @Nullable DiversityGroup group) {
        List<Path> reversePaths = stored == null || stored.getReverse() == null
                ? List.of()
                : stored.getReverse().getPaths();
        return new RelatedPaths(
                reversePaths.stream().map(path -> path.getRecord()).toList(),
                group == null ? List.of() : group.collectPathsToAvoid(stored));
    }

    /** Gives the reverse direction of {@code flow}, if it has one, the flow's request with the endpoints swapped. */
    static void copyRequestToReverse(Flow flow) {
        Flow reverse = flow.getReverse();
        if (reverse != null) {
            reverse.setSpec(PacketMatches.reverseSpec(flow.getSpec()));
            reverse.revision = flow.revision;
            reverse.isDeleteRequested = flow.isDeleteRequested;
        }
    }

    /** Returns the opposite direction of each of {@code directedLinks}. */
    public static int[] reverseLinks(int[] directedLinks) {
        return Arrays.stream(directedLinks).map(link -> link ^ 1).toArray();
    }

    /** Returns whether both directions have the same paths, and have selected the same one. */
    static boolean areAligned(Flow forward, Flow reverse) {
        return listVersions(forward).equals(listVersions(reverse));
    }

    /** Returns the paths of {@code direction} that {@code opposite} has too. */
    public static List<Path> findCommonPaths(Flow direction, Flow opposite) {
        List<Long> versions = listVersions(opposite);
        return direction.getPaths().stream()
                .filter(path -> versions.contains(path.version))
                .toList();
    }

    private static List<Long> listVersions(Flow direction) {
        return direction.getPaths().stream().map(path -> path.version).toList();
    }

    /** Returns the live paths that are impaired or invalid in neither direction. */
    public static List<Path> listUnimpairedPaths(Flow flow) {
        return omitPaths(flow, path -> path.findImpairment() != null || path.getValidity() != Validity.VALID);
    }

    /** Returns the live paths whose records break the latency bound or the SRLG diversity that they were placed for. */
    public static List<Path> findViolatingPaths(Flow direction) {
        List<Path> paths = direction.pathsRevision == direction.revision ? direction.livePaths : List.of();
        FlowSpec spec = direction.getSpec();
        List<Path> violating = new ArrayList<>(0);
        for (Path path : paths) {
            boolean sharesSrlg = path != paths.get(0)
                    && spec.getDiversityList().contains(Diversity.SRLG)
                    && !Collections.disjoint(
                            path.getRecord().getSharedSrlgsList(),
                            paths.get(0).getRecord().getSharedSrlgsList());
            if (path.isPlacedHere() && (sharesSrlg || path.getRecord().getLatencyUs() > spec.getMaxLatencyUs())) {
                violating.add(path);
            }
        }
        return violating;
    }

    /** Returns whether a live path of either direction matches. */
    public static boolean hasLivePath(Flow flow, Predicate<Path> predicate) {
        for (Flow direction : flow.getDirections()) {
            for (Path path : direction.livePaths) {
                if (predicate.test(path)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns whether {@code flow} has reservations, and none that an inspection has evicted. */
    public static boolean canKeepReservations(Flow flow) {
        return hasLivePath(flow, path -> true) && !hasOverbookedPath(flow);
    }

    public static boolean hasOverbookedPath(Flow flow) {
        return flow.owner.hadInvalidPath && hasLivePath(flow, path -> path.getValidity() == Validity.OVERBOOKED);
    }

    /** Returns the live paths of {@code direction}, without those that match in either direction. */
    public static List<Path> omitPaths(Flow direction, Predicate<Path> isOmitted) {
        List<Path> paths = direction.livePaths;
        for (Flow either : direction.owner.getDirections()) {
            for (Path path : either.livePaths) {
                if (isOmitted.test(path)) {
                    paths = paths.stream()
                            .filter(other -> other.version != path.version)
                            .toList();
                }
            }
        }
        return paths;
    }

    /** A flow that still forwards on one path lacks only its diversity, whatever kept the second path from it. */
    public static Refusal toDiversityRefusal(Refusal refusal) {
        return switch (refusal.getReason()) {
            case SEARCH_LIMIT, DOMAIN_UNAVAILABLE -> refusal;
            default ->
                refusal.toBuilder().setReason(RefusalReason.NO_DIVERSE_PATH).build();
        };
    }
}
