package io.bulkhead.controller.parent.state;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.routing.RelatedPaths;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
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
                reversePaths.stream().map(path -> path.record).toList(),
                group == null ? List.of() : group.collectPathsToAvoid(stored));
    }

    /** Gives the reverse direction of {@code flow}, if it has one, the flow's request with the endpoints swapped. */
    public static void copyRequestToReverse(Flow flow) {
        Flow reverse = flow.getReverse();
        if (reverse != null) {
            FlowSpec spec = flow.getSpec();
            reverse.setSpec(spec.toBuilder()
                    .setSource(spec.getDestination())
                    .setDestination(spec.getSource())
                    .build());
            reverse.setRevision(flow.getRevision());
            reverse.setDeleteRequested(flow.isDeleteRequested());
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

    static FlowRecord toReverseRecord(Flow reverse) {
        FlowRecord.Builder record = FlowRecord.newBuilder()
                .setKey(reverse.key)
                .setEpoch(reverse.getEpoch())
                .setPathsRevision(reverse.getPathsRevision())
                .setOfferedRevision(reverse.getOfferedRevision());
        reverse.getPaths().forEach(path -> record.addPaths(path.record));
        reverse.getOfferedPaths().forEach(path -> record.addOfferedPaths(path.record));
        reverse.getBrokenPaths().forEach(path -> record.addBrokenPaths(path.record));
        return record.build();
    }

    /** Gives {@code flow} the reverse direction that {@link #toReverseRecord} saved. */
    public static void restoreReverse(
            Flow flow, FlowRecord record, BiFunction<Flow, List<PathRecord>, List<Path>> restorePaths) {
        Flow reverse = new Flow(record.getKey(), flow);
        reverse.restoreFields(record);
        reverse.setPaths(restorePaths.apply(reverse, record.getPathsList()));
        reverse.setOfferedPaths(restorePaths.apply(reverse, record.getOfferedPathsList()));
        reverse.setBrokenPaths(restorePaths.apply(reverse, record.getBrokenPathsList()));
        reverse.setAwaitingIngress(reverse.getEpoch() > 0);
        flow.setReverse(reverse);
        copyRequestToReverse(flow);
    }
}
