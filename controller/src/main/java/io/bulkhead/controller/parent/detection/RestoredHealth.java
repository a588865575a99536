package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.update.HealthTracker;
import io.bulkhead.controller.parent.update.UpdateEngine;
import io.bulkhead.protocol.FlowHealth;
import java.util.ArrayList;
import java.util.List;

/** Keeps the stored health of flows until the children have reported their findings to a new controller. */
final class RestoredHealth {
    private final UpdateEngine engine;
    private final List<Flow> flows = new ArrayList<>();
    private final List<Flow> downFlows = new ArrayList<>();

    RestoredHealth(UpdateEngine engine) {
        this.engine = engine;
    }

    void addFlow(Flow flow, FlowHealth health) {
        engine.setRestoredHealth(flow, health);
        flows.add(flow);
        if (health.getLevel() == FlowHealth.Level.DOWN) {
            downFlows.add(flow);
        }
    }

    boolean isAwaitingChildren() {
        return !flows.isEmpty();
    }

    void replaceDownWithUnknown() {
        downFlows.forEach(flow -> engine.setRestoredHealth(flow, HealthTracker.PATH_UNVERIFIED));
        downFlows.clear();
    }

    void endWaitForChildren() {
        flows.forEach(flow -> engine.setRestoredHealth(flow, null));
        flows.clear();
        downFlows.clear();
    }
}
