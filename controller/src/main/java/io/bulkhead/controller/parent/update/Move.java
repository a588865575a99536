package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.Refusal;
import io.bulkhead.protocol.PathRecord;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An update that an operator caused, of a flow that needs none otherwise. If it fails, the flow keeps its paths and its
 * state. A failure or a new revision changes the flow's generation, which overrides the move.
 */
public final class Move {
    public enum Goal {
        /** Paths that avoid the drained elements, as many as the flow has. */
        EVACUATE,
        /** Paths that are shorter than the present ones. */
        SHORTEN,
        /** As many paths as the flow has, that avoid some boundary links. They may be longer. */
        RELOCATE,
        /** Compliant paths for a pinned flow that has lost some. */
        RESTORE
    }

    private static final BitSet NONE = new BitSet(0);

    public final Flow flow;
    final Goal goal;
    public final int generation;

    /** What to search for. */
    final FlowSpec spec;

    /** A path that stays if it has a partner. */
    final @Nullable Path survivor;

    private final List<Path> oldPaths;

    private BitSet excludedLinks = NONE;
    private BitSet excludedLastResorts = NONE;

    /** Why the search found no paths. */
    public @Nullable Refusal refusal;

    /** The search found paths, but no shorter ones. */
    public boolean isUnnecessary;

    public Move(Flow flow, Goal goal) {
        this(flow, goal, flow.getSpec(), null);
    }

    private Move(Flow flow, Goal goal, FlowSpec spec, @Nullable Path survivor) {
        this.flow = flow;
        this.goal = goal;
        this.spec = spec;
        this.survivor = survivor;
        generation = FlowTask.of(flow).generation;
        oldPaths = List.copyOf(flow.getPaths());
    }

    /** Keeps the path that avoids the drained elements, unless another tier placed it: its shared SRLGs are unknown here. */
    public static Move createEvacuation(Flow flow, List<Path> avoiding, List<String> drainedDomainIds) {
        boolean hasSurvivor = avoiding.size() == 1 && avoiding.get(0).isPlacedHere();
        // With the drained domains excluded, a refusal explains the other paths instead of naming such a domain.
        FlowSpec spec = flow.getSpec().toBuilder()
                .addAllExcludeDomains(drainedDomainIds)
                .build();
        return new Move(flow, Goal.EVACUATE, spec, hasSurvivor ? avoiding.get(0) : null);
    }

    /** The paths cross none of {@code avoidedLinks}, and no transit domain of {@code lastResorts}. */
    public static Move createRelocation(Flow flow, BitSet avoidedLinks, BitSet lastResorts) {
        Move move = new Move(flow, Goal.RELOCATE);
        move.excludedLinks = avoidedLinks;
        move.excludedLastResorts = lastResorts;
        return move;
    }

    /** Gives the search of {@code update} this move's exclusions, survivor and number of paths. */
    void configureUpdate(Update update) {
        excludedLinks.stream().forEach(update.exclusions::excludeLink);
        excludedLastResorts.stream().filter(update.exclusions::isLastResort).forEach(update.exclusions::excludeDomain);
        if (goal != Goal.RESTORE) {
            update.survivor = survivor;
            update.isSinglePath = oldPaths.size() == 1;
        }
    }

    /** To shorten is to lower the total latency without raising the active path's. */
    boolean acceptPaths(List<PathRecord> newPaths) {
        if (goal == Goal.SHORTEN) {
            long oldTotalUs = oldPaths.stream()
                    .mapToLong(path -> path.getRecord().getLatencyUs())
                    .sum();
            isUnnecessary =
                    newPaths.stream().mapToLong(PathRecord::getLatencyUs).sum() >= oldTotalUs
                            || newPaths.get(0).getLatencyUs()
                                    > oldPaths.get(0).getRecord().getLatencyUs();
        }
        return !isUnnecessary;
    }

    public boolean hasNewPaths() {
        return !oldPaths.containsAll(flow.getPaths());
    }
}
