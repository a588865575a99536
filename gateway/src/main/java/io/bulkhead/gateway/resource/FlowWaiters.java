package io.bulkhead.gateway.resource;

import io.bulkhead.gateway.parent.FlowMirror;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.FlowRecord;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The requests that wait for a flow to leave the pending state. */
final class FlowWaiters implements FlowMirror.Listener {
    private final Vertx vertx;
    private final Map<String, List<Promise<Void>>> waitersById = new HashMap<>();

    FlowWaiters(Vertx vertx) {
        this.vertx = vertx;
    }

    /** Succeeds when flow {@code id} changes to another state than pending, or after {@code timeoutMs}. */
    Future<Void> awaitResolution(String id, long timeoutMs) {
        Promise<Void> promise = Promise.promise();
        List<Promise<Void>> waiters = waitersById.computeIfAbsent(id, unused -> new ArrayList<>());
        waiters.add(promise);
        long timerId = vertx.setTimer(timeoutMs, unused -> {
            waiters.remove(promise);
            if (waiters.isEmpty()) {
                waitersById.remove(id);
            }
            promise.complete();
        });
        return promise.future().andThen(unused -> vertx.cancelTimer(timerId));
    }

    @Override
    public void onFlowsChanged(List<FlowRecord> flows) {
        if (waitersById.isEmpty()) {
            return;
        }
        for (FlowRecord flow : flows) {
            if (flow.getState() != FlowState.PENDING) {
                List<Promise<Void>> waiters = waitersById.remove(flow.getSpec().getId());
                if (waiters != null) {
                    waiters.forEach(Promise::complete);
                }
            }
        }
    }
}
