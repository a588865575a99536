package io.bulkhead.gateway.resource;

import io.bulkhead.gateway.http.ApiRequest;
import io.bulkhead.gateway.http.ApiRouter;
import io.bulkhead.gateway.http.ChangeSender;
import io.bulkhead.gateway.http.Json;
import io.bulkhead.gateway.http.ProblemException;
import io.bulkhead.gateway.parent.FlowMirror;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.InvalidFieldException;
import io.bulkhead.model.Receivers;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.OperationCommand;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import org.jspecify.annotations.Nullable;

/** Switches a flow to its standby. The parent does not store that request, so the response waits for the ingress switch. */
public final class SwitchoverResource {
    private static final long CONFIRMATION_TIMEOUT_MS = 5_000;

    private final ParentLink parent;
    private final ChangeSender sender;
    private final FlowWaiters waiters;

    public SwitchoverResource(Vertx vertx, ParentLink parent, ChangeSender sender) {
        this.parent = parent;
        this.sender = sender;
        waiters = new FlowWaiters(vertx);
        parent.getMirror().addListener(waiters);
    }

    public void bindOperations(ApiRouter router) {
        router.bindOperation("switchOverFlow", this::switchOverFlow);
    }

    private Future<?> switchOverFlow(ApiRequest request) {
        String pathId = request.getPathFlowId("id");
        String id = Receivers.getRequestId(pathId);
        String receiver = request.findParameter("destination");
        if (receiver != null && Receivers.isReceiverId(pathId)) {
            throw new InvalidFieldException("destination", receiver, "must be absent if the id names a receiver");
        }
        String flowId =
                receiver == null ? pathId : Receivers.getFlowId(id, FlowSpecs.validateId("destination", receiver));
        return parent.awaitCurrentMirror()
                .compose(unused -> sender.runCheckedChange(request, false, () -> sendSwitchover(request, id, flowId)))
                .compose(reply -> sender.buildResponseOnce(
                        request,
                        () -> awaitActivePath(id, reply.getOutcome().getRevision())
                                .map(flow -> Json.encodeValue(FlowView.create(flow, parent.getInventory())))))
                .compose(body -> request.sendBody(200, "application/json", body));
    }

    private Future<LeaderMessage> sendSwitchover(ApiRequest request, String id, String flowId) {
        FlowRecord flow = parent.getMirror().findFlow(id);
        if (flow != null && flowId.equals(id) && flow.getReceiversCount() > 0) {
            throw ProblemException.forField(400, "destination", "", "is required for a flow with destinations");
        }
        OperationCommand.Builder command = OperationCommand.newBuilder().setSwitchOver(flowId);
        long unchangedSinceMs = request.getLongParameter("unchanged_since_ms", 0, Long.MAX_VALUE, -1);
        if (unchangedSinceMs >= 0) {
            command.setUnchangedSinceMs(unchangedSinceMs);
        }
        return sender.sendChange(
                request,
                GatewayMessage.newBuilder().setCommand(command),
                ChangeSender.createAuditItem("flow.switchover", id, flowId.equals(id) ? "" : flowId));
    }

    private Future<FlowRecord> awaitActivePath(String id, long version) {
        return parent.awaitCurrentMirror()
                .compose(unused -> isActive(parent.getMirror().findFlow(id), version)
                        ? Future.succeededFuture()
                        : waiters.awaitChange(id, flow -> isActive(flow, version), CONFIRMATION_TIMEOUT_MS))
                .map(unused -> {
                    FlowRecord flow = parent.getMirror().findFlow(id);
                    if (flow == null || !isActive(flow, version)) {
                        throw ProblemException.forField(
                                503, "id", id, "its ingress switch has not confirmed the switchover; read the flow");
                    }
                    return flow;
                });
    }

    private static boolean isActive(@Nullable FlowRecord flow, long version) {
        return flow != null
                && FlowMirror.listParts(flow).stream()
                        .anyMatch(part -> part.getPathsCount() > 0
                                && part.getPaths(0).getVersion() == version
                                && (!part.hasReverse() || isActive(part.getReverse(), version)));
    }
}
