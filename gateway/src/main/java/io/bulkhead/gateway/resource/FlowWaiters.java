package io.bulkhead.gateway.resource;

import io.bulkhead.gateway.parent.FlowMirror;
import io.bulkhead.protocol.FlowRecord;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The requests that wait for a change of a flow. */
final class FlowWaiters implements FlowMirror.Listener {
    private record Waiter(Predicate<FlowRecord> condition, Promise<Void> promise) {}

    private final Vertx vertx;
    private final Map<String, List<Waiter>> waitersById = new HashMap<>();

    FlowWaiters(Vertx vertx) {
        this.vertx = vertx;
    }

    /** Succeeds when flow {@code id} changes and meets {@code condition}, or after {@code timeoutMs}. */
    Future<Void> awaitChange(String id, Predicate<FlowRecord> condition, long timeoutMs) {
        Waiter waiter = new Waiter(condition, Promise.promise());
        List<Waiter> waiters = waitersById.computeIfAbsent(id, unused -> new ArrayList<>());
        waiters.add(waiter);
        long timerId = vertx.setTimer(timeoutMs, unused -> waiter.promise.tryComplete());
        return waiter.promise.future().andThen(unused -> {
            vertx.cancelTimer(timerId);
            waiters.remove(waiter);
            if (waiters.isEmpty()) {
                waitersById.remove(id);
            }
        });
    }

    @Override
    public void onFlowsChanged(List<FlowRecord> flows) {
        if (waitersById.isEmpty()) {
            return;
        }
        for (FlowRecord flow : flows) {
            for (Waiter waiter :
                    List.copyOf(waitersById.getOrDefault(flow.getSpec().getId(), List.of()))) {
                if (waiter.condition.test(flow)) {
                    waiter.promise.tryComplete();
                }
            }
        }
    }
}
