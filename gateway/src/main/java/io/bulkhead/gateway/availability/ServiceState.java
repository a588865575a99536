package io.bulkhead.gateway.availability;

import io.bulkhead.gateway.parent.FlowHealths;
import io.bulkhead.gateway.parent.FlowMirror;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowRecord;
import java.util.List;

/** What a flow's time counts as. Timelines store the ordinals. */
enum ServiceState {
    /** Before the outcome of its first put, and after its delete. */
    ABSENT,
    OK,
    DEGRADED,
    DOWN,
    UNKNOWN,
    /** A put without paths yet: absent for a new flow, and otherwise down. Never stored. */
    INSTALLING,
    /** A stream forwards to some receivers, and the others await their first path: it keeps its state. Never stored. */
    JOINING;

    static ServiceState forFlow(FlowRecord flow) {
        if (flow.getDeleteRequested() || flow.getState() == FlowState.DELETED) {
            return ABSENT;
        }
        return switch (FlowHealths.computeHealth(flow).getLevel()) {
            case OK -> OK;
            case DEGRADED -> DEGRADED;
            case DOWN -> FlowHealths.isAwaitingFirstPath(flow) ? forPutInProgress(flow) : DOWN;
            case UNKNOWN, UNRECOGNIZED -> UNKNOWN;
        };
    }

    private static ServiceState forPutInProgress(FlowRecord flow) {
        List<FlowHealth> healths = FlowMirror.listParts(flow).stream()
                .map(FlowHealths::computeHealth)
                .toList();
        if (healths.stream().anyMatch(health -> health.getLevel() == FlowHealth.Level.UNKNOWN)) {
            return UNKNOWN;
        }
        return healths.stream().anyMatch(FlowHealths::isForwarding) ? JOINING : INSTALLING;
    }
}
