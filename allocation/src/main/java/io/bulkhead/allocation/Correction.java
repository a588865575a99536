package io.bulkhead.allocation;

import com.google.common.primitives.Ints;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a domain has said about one flow's legs: if the two paths avoid the assumed SRLGs, their legs in the domain
 * satisfy at least one alternative. It can only raise the latency of legs in that domain, so a false correction has no
 * effect on paths that avoid the domain.
 *
 * @param alternatives never empty
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Correction(int domain, int[] firstAssumedSrlgs, int[] secondAssumedSrlgs, List<Alternative> alternatives) {
    /** Returns the same statement with the paths exchanged, which is equally true. */
    Correction swapSides() {
        return new Correction(
                domain,
                secondAssumedSrlgs,
                firstAssumedSrlgs,
                alternatives.stream()
                        .map(alternative -> new Alternative(alternative.secondBounds, alternative.firstBounds))
                        .toList());
    }

    /** Returns the weaker statement that keeps only the unreachable legs. */
    Correction omitLatencies() {
        return new Correction(
                domain,
                firstAssumedSrlgs,
                secondAssumedSrlgs,
                alternatives.stream()
                        .map(alternative -> new Alternative(
                                omitLatencies(alternative.firstBounds), omitLatencies(alternative.secondBounds)))
                        .toList());
    }

    private static @Nullable LegBounds omitLatencies(@Nullable LegBounds bounds) {
        return bounds == null ? null : bounds.omitLatencies();
    }

    boolean assumesSrlg(int srlg) {
        return Ints.contains(firstAssumedSrlgs, srlg) || Ints.contains(secondAssumedSrlgs, srlg);
    }

    boolean isUnconditional() {
        return alternatives.size() == 1 && firstAssumedSrlgs.length == 0 && secondAssumedSrlgs.length == 0;
    }

    /** Returns whether every alternative raises the latency of a leg. One side is null for a single path. */
    boolean contradictsPaths(@Nullable AbstractPath first, @Nullable AbstractPath second) {
        for (Alternative alternative : alternatives) {
            if (!raisesPath(alternative.firstBounds, first) && !raisesPath(alternative.secondBounds, second)) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether {@code bounds}, of one of the alternatives, are above the latency of a leg of {@code path}. */
    boolean raisesPath(@Nullable LegBounds bounds, @Nullable AbstractPath path) {
        return bounds != null && path != null && bounds.raisesPath(domain, path);
    }

    /** Lower bounds for each path; null for none. */
    record Alternative(
            @Nullable LegBounds firstBounds, @Nullable LegBounds secondBounds) {}
}
