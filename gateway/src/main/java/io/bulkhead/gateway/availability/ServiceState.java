package io.bulkhead.gateway.availability;

import io.bulkhead.gateway.parent.FlowHealths;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.FlowRecord;

/** What a flow's time counts as. Timelines store the ordinals. */
enum ServiceState {
    /** Before the outcome of its first put, and after its delete. */
    ABSENT,
    OK,
    DEGRADED,
    DOWN,
    UNKNOWN,
    /** A put without paths yet: absent for a new flow, and otherwise down. Never stored. */
    INSTALLING;

    static ServiceState forFlow(FlowRecord flow) {
        if (flow.getDeleteRequested() || flow.getState() == FlowState.DELETED) {
            return ABSENT;
        }
        return switch (FlowHealths.computeHealth(flow).getLevel()) {
            case OK -> OK;
            case DEGRADED -> DEGRADED;
            case DOWN -> FlowHealths.isAwaitingFirstPath(flow) ? INSTALLING : DOWN;
            case UNKNOWN, UNRECOGNIZED -> UNKNOWN;
        };
    }
}
