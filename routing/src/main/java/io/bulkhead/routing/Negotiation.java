package io.bulkhead.routing;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.PathRecord;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parent's search for one flow's paths, in rounds of requests to domains. It may move between threads, but only one
 * may use it at a time.
 */
public final class Negotiation {
    /**
     * The caller must not change the arguments afterwards.
     *
     * @param heldPaths the flow's present reservations, the survivor included, whose bandwidth the new paths may use
     * @param survivor a compliant path that is kept if it has a partner; ignored when one path is sought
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

    private final FlowSpec spec;
    private final Options options;
    private final RelatedPaths related;
    private @Nullable Planner planner;

    /** The flow's endpoints must be in the inventory. */
    public Negotiation(FlowSpec spec, Options options) {
        this(spec, options, RelatedPaths.NONE);
    }

    public Negotiation(FlowSpec spec, Options options, RelatedPaths related) {
        this.spec = spec;
        this.options = options;
        this.related = related;
    }

    /** Stores an untrusted answer to a request of the last {@link Step.Ask}. Any other answer is ignored. */
    public void addAnswer(int domain, LegAnswer answer) {
        if (planner != null) {
            planner.addAnswer(domain, answer);
        }
    }

    /** {@code residualKbps} is by directed boundary link. The links of the last Ask count as held if it was answered. */
    public Step advance(TopologyView view, long[] residualKbps) {
        if (planner == null) {
            planner = new Planner(Demand.resolveSpec(view.topology, spec), options, related);
        }
        return planner.advance(view, residualKbps);
    }
}
