package io.bulkhead.controller.parent.preemption;

import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.protocol.LegProperties;
import io.bulkhead.protocol.Overbooking;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Selects the paths whose withdrawal ends the overbooking that one trial's holds have caused. An overbooking's ID depends on
 * the child that reports it, so a liar can make only a path that crosses it look necessary.
 */
final class VictimSelector {
    /** One version of a flow's path, which both its directions give up together. */
    private static final class Candidate {
        final Path path;
        final LongList overbookingIds = new LongArrayList();

        Candidate(Path path) {
            this.path = path;
        }
    }

    private record Version(long flowKey, long version) {}

    /** The lowest priority first, then standbys, and then the narrowest, which frees the least bandwidth in excess. */
    private static final Comparator<Candidate> WITHDRAWAL_ORDER = Comparator.<Candidate>comparingInt(
                    candidate -> candidate.path.flow.getPriority())
            .thenComparing(candidate -> candidate.path.direction.getPaths().indexOf(candidate.path) == 0)
            .thenComparingInt(candidate -> candidate.path.bandwidthKbps);

    private final long bandwidthKbps;

    /** By overbooking: the bandwidth that is still to be freed. */
    private final Long2LongMap missingKbps = new Long2LongLinkedOpenHashMap();

    private final Map<Version, Candidate> candidates = new LinkedHashMap<>();

    /** {@code heldParts} describe the trial's paths, which have {@code bandwidthKbps}. */
    VictimSelector(List<LegProperties> heldParts, long bandwidthKbps) {
        this.bandwidthKbps = bandwidthKbps;
        for (LegProperties part : heldParts) {
            part.getOverbookingsList().forEach(link -> missingKbps.put(link.getId(), link.getExcessKbps()));
        }
    }

    /** Counts a path that another trial has withdrawn, and whose reservations have yet to be released. */
    void addWithdrawnPath(Path path, LegProperties properties) {
        for (Overbooking link : properties.getOverbookingsList()) {
            missingKbps.computeIfPresent(link.getId(), (id, excessKbps) -> excessKbps - path.bandwidthKbps);
        }
    }

    void addCandidate(Path path, LegProperties properties) {
        for (Overbooking link : properties.getOverbookingsList()) {
            if (missingKbps.containsKey(link.getId())) {
                candidates
                        .computeIfAbsent(new Version(path.flow.key, path.version), unused -> new Candidate(path))
                        .overbookingIds
                        .add(link.getId());
            }
        }
    }

    /**
     * Returns paths of which none is dispensable, or null if all candidates together free too little. Other trials free up to
     * {@code otherHoldsKbps} for themselves. Any further excess is that of a link above its reservable rate, and must go too.
     */
    @Nullable
    List<Path> selectVictims(long otherHoldsKbps) {
        missingKbps.replaceAll(
                (id, excessKbps) -> Math.max(Math.min(excessKbps, bandwidthKbps), excessKbps - otherHoldsKbps));
        List<Candidate> selected = new ArrayList<>();
        for (Candidate candidate :
                candidates.values().stream().sorted(WITHDRAWAL_ORDER).toList()) {
            if (hasMissingBandwidth(candidate)) {
                addMissingBandwidth(candidate, -candidate.path.bandwidthKbps);
                selected.add(candidate);
            }
        }
        if (missingKbps.values().longStream().anyMatch(remainingKbps -> remainingKbps > 0)) {
            return null;
        }
        List<Path> victims = new ArrayList<>();
        for (int index = selected.size() - 1; index >= 0; index--) {
            Candidate candidate = selected.get(index);
            addMissingBandwidth(candidate, candidate.path.bandwidthKbps);
            if (hasMissingBandwidth(candidate)) {
                addMissingBandwidth(candidate, -candidate.path.bandwidthKbps);
                victims.add(candidate.path);
            }
        }
        return victims;
    }

    private boolean hasMissingBandwidth(Candidate candidate) {
        return candidate.overbookingIds.longStream().anyMatch(id -> missingKbps.get(id) > 0);
    }

    private void addMissingBandwidth(Candidate candidate, long changeKbps) {
        candidate.overbookingIds.forEach((long id) -> missingKbps.put(id, missingKbps.get(id) + changeKbps));
    }
}
