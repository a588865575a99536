package io.bulkhead.gateway;

import io.bulkhead.gateway.alarm.FlowConditions;
import io.bulkhead.gateway.alarm.GatewayFaults;
import io.bulkhead.gateway.availability.AvailabilityRecorder;
import io.bulkhead.gateway.parent.FlowMirror;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.protocol.GatewayConditions;
import io.bulkhead.protocol.GatewayMessage;
import io.vertx.core.Vertx;

/** The gateway's one periodic request. It reports conditions, and its reply proves that the mirror was current. */
final class Heartbeat {
    private static final long INTERVAL_MS = 1_000;

    private final String gatewayName;
    private final ParentLink parent;
    private final FlowConditions flowConditions;
    private final GatewayFaults faults;
    private final AvailabilityRecorder availability;
    private long currentSessionCount = -1;
    private boolean isPending;

    Heartbeat(
            String gatewayName,
            ParentLink parent,
            FlowConditions flowConditions,
            GatewayFaults faults,
            AvailabilityRecorder availability) {
        this.gatewayName = gatewayName;
        this.parent = parent;
        this.flowConditions = flowConditions;
        this.faults = faults;
        this.availability = availability;
    }

    void start(Vertx vertx) {
        vertx.setPeriodic(INTERVAL_MS, unused -> sendReport());
    }

    private void sendReport() {
        if (isPending || !parent.hasLeader()) {
            return;
        }
        GatewayConditions.Builder report =
                GatewayConditions.newBuilder().setGateway(gatewayName).addAllOwnConditions(faults.listConditions());
        FlowMirror mirror = parent.getMirror();
        // A partial copy would clear alarms.
        if (currentSessionCount == parent.getSessionCount() && mirror.hasReached(0)) {
            report.setSequence(Math.max(1, mirror.getSequence())).addAllFlowConditions(flowConditions.listConditions());
        }
        isPending = true;
        parent.fetchMirrorTimeMs(GatewayMessage.newBuilder().setReportConditions(report))
                .onComplete(timeMs -> {
                    isPending = false;
                    if (timeMs.succeeded()) {
                        currentSessionCount = parent.getSessionCount();
                        availability.confirmObservation(timeMs.result());
                    }
                });
    }
}
