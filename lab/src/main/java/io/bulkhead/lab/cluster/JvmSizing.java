package io.bulkhead.lab.cluster;

import com.google.common.base.Splitter;
import io.bulkhead.deployment.JvmOptions;
import java.util.ArrayList;
import java.util.List;

/**
 * Chooses the JVM options of this machine's replicas and gateways. An environment variable such as
 * {@code BULKHEAD_PARENT_OPTIONS} adds to those of one kind of process.
 *
 * @param jvmCount the number of replicas on this machine
 * @param isProductionLike whether to use the options of the systemd units, instead of those for a shared machine
 */
record JvmSizing(int jvmCount, boolean isProductionLike, HeapPolicy heapPolicy) {
    /** A smaller lab on several machines tests faults, not speed, and its machines may be small. */
    private static final int MIN_PRODUCTION_LIKE_REPLICA_COUNT = 64;

    /** The serial collector enlarges the old generation only if a full collection frees too little. */
    private static final List<String> SMALL_OLD_GENERATION = List.of("-Xms80m", "-Xmn48m");

    private static final List<String> EARLY_MARKING =
            List.of("-XX:-G1UseAdaptiveIHOP", "-XX:InitiatingHeapOccupancyPercent=12");

    static JvmSizing choose(Layout layout, int jvmCount, HeapPolicy heapPolicy) {
        return new JvmSizing(
                jvmCount,
                layout.machines().size() > 1 && layout.replicas().size() >= MIN_PRODUCTION_LIKE_REPLICA_COUNT,
                heapPolicy);
    }

    List<String> getOptions(JvmOptions kind) {
        List<String> options =
                new ArrayList<>(isProductionLike ? kind.getOptions() : kind.getOptionsForSharedMachine(jvmCount));
        // A pre-touched heap is resident from the start, however much of it is garbage.
        if (heapPolicy == HeapPolicy.COLLECT_EARLY && options.contains("-XX:-AlwaysPreTouch")) {
            options.addAll(kind == JvmOptions.DOMAIN ? SMALL_OLD_GENERATION : EARLY_MARKING);
        }
        String added = System.getenv().getOrDefault("BULKHEAD_" + kind.name() + "_OPTIONS", "");
        options.addAll(Splitter.on(' ').omitEmptyStrings().splitToList(added));
        return options;
    }
}
