package io.bulkhead.routing;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.PathRecord;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parent's search for one flow's paths, in rounds of requests to domains. */
public final class Negotiation {
    /**
     * The caller must not change the arguments afterwards.
     *
     * @param heldPaths the flow's present reservations, the survivor included, whose bandwidth the new paths may use
     * @param survivor a path that is kept if it has a partner; ignored when one path is sought
     * @param singlePath seek one path, whatever the flow's diversity
     * @param avoidedDomains by domain number: domains that may carry no transit leg
     * @param avoidedLinks by boundary link number
     */
    public record Options(
            List<PathRecord> heldPaths,
            @Nullable PathRecord survivor,
            boolean singlePath,
            BitSet avoidedDomains,
            BitSet avoidedLinks) {}

    public Negotiation(FlowSpec spec, Options options) {}

    public void addAnswer(int domain, LegAnswer answer) {}

    /** {@code residualKbps} is by directed boundary link. The links of the last answered Ask count as held. */
    public Step advance(TopologyView view, long[] residualKbps) {
        throw new UnsupportedOperationException();
    }
}
