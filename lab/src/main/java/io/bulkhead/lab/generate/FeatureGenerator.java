package io.bulkhead.lab.generate;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.Protection;
import java.util.Random;

/**
 * Gives a share of the flows a substation's features. It has its own random generator, so the workload is otherwise the one
 * that the seed gives without them.
 */
final class FeatureGenerator {
    private final double share;
    private final Random random;

    /** The flows that were selected, and to which no feature applied. Later flows take their turn. */
    private int deferredCount;

    FeatureGenerator(double share, long seed) {
        this.share = share;
        random = new Random(~seed);
    }

    FlowSpec addFeatures(FlowSpec flow) {
        deferredCount += random.nextDouble() < share ? 1 : 0;
        if (deferredCount == 0 || flow.getDiversityCount() == 0) {
            return flow;
        }
        deferredCount--;
        return flow.toBuilder().setProtection(Protection.ONE_PLUS_ONE).build();
    }
}
