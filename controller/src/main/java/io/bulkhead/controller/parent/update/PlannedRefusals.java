package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.allocation.RefusalWatch.Proof;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Timing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The proofs of an activated plan's refusals. Each replaces its flow's next update, which may have to wait for the source. */
final class PlannedRefusals {
    private static final long LIFETIME_NS = 3_000 * Timing.MS;

    private record PlannedRefusal(Proof proof, long revision, List<Path> paths) {}

    private final Map<Flow, PlannedRefusal> refusalsByFlow = new HashMap<>();

    /** The flows whose pairs were refused, and the version of the one path that each has got. */
    private final Map<Flow, Long> singleVersionsByFlow = new HashMap<>();

    private long expiryNs = Long.MAX_VALUE;

    void addProof(Flow flow, Proof proof, long nowNs) {
        refusalsByFlow.put(flow, new PlannedRefusal(proof, flow.getRevision(), flow.getPaths()));
        expiryNs = nowNs + LIFETIME_NS;
    }

    /** Removes the proof of {@code flow}, and returns it unless the flow has changed. */
    @Nullable
    Proof takeProof(Flow flow) {
        PlannedRefusal refusal = refusalsByFlow.isEmpty() ? null : refusalsByFlow.remove(flow);
        return refusal != null && refusal.revision == flow.getRevision() && refusal.paths.equals(flow.getPaths())
                ? refusal.proof
                : null;
    }

    void addSinglePath(Flow flow, long version, long nowNs) {
        singleVersionsByFlow.put(flow, version);
        expiryNs = nowNs + LIFETIME_NS;
    }

    /** Returns, once, whether {@code flow} has the one path that the plan gave it in place of a pair. */
    boolean takeSinglePath(Flow flow) {
        Long version = singleVersionsByFlow.isEmpty() ? null : singleVersionsByFlow.remove(flow);
        return version != null && Path.findVersion(flow.getPaths(), version) != null;
    }

    void expireProofs(long nowNs) {
        if (nowNs >= expiryNs) {
            expiryNs = Long.MAX_VALUE;
            refusalsByFlow.clear();
            singleVersionsByFlow.clear();
        }
    }
}
