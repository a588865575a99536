package io.bulkhead.gateway.resource;

import io.bulkhead.gateway.http.ApiRequest;
import io.bulkhead.gateway.http.ApiRouter;
import io.bulkhead.gateway.http.ChangeSender;
import io.bulkhead.gateway.http.ProblemException;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.GatewayMessage;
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
        String id = request.getPathId("id");
        return sender.sendChange(
                        request,
                        GatewayMessage.newBuilder()
                                .setCommand(OperationCommand.newBuilder().setSwitchOver(id)),
                        ChangeSender.createAuditItem("flow.switchover", id, ""))
                .compose(reply -> awaitActivePath(id, reply.getOutcome().getRevision()))
                .compose(flow -> request.sendJson(200, FlowView.create(flow, parent.getInventory())));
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
                && flow.getPathsCount() > 0
                && flow.getPaths(0).getVersion() == version
                && (!flow.hasReverse() || isActive(flow.getReverse(), version));
    }
}
