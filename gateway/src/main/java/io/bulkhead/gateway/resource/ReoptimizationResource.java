package io.bulkhead.gateway.resource;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.gateway.http.ApiRequest;
import io.bulkhead.gateway.http.ApiRouter;
import io.bulkhead.gateway.http.ChangeSender;
import io.bulkhead.gateway.http.RequestObject;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.model.Receivers;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.OperationCommand;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.protocol.OperationReply;
import io.bulkhead.protocol.ReoptimizationProgress;
import io.bulkhead.protocol.Reoptimize;
import io.vertx.core.Future;
import java.util.List;

/** Starts a reoptimization, and reports its progress. */
public final class ReoptimizationResource {
    private static final int MAX_NAMED_FLOW_COUNT = 5_000;

    private record Progress(
            int remainingCount, int movedCount, int unchangedCount, int skippedCount, int blockedCount, long term) {
        Progress(ReoptimizationProgress progress, long term) {
            this(
                    progress.getRemainingCount(),
                    progress.getMovedCount(),
                    progress.getUnchangedCount(),
                    progress.getSkippedCount(),
                    progress.getBlockedCount(),
                    term);
        }
    }

    private final ParentLink parent;
    private final ChangeSender sender;

    public ReoptimizationResource(ParentLink parent, ChangeSender sender) {
        this.parent = parent;
        this.sender = sender;
    }

    public void bindOperations(ApiRouter router) {
        router.bindOperation("reoptimizeFlows", this::reoptimizeFlows);
        router.bindOperation("getReoptimization", this::getReoptimization);
    }

    private Future<?> reoptimizeFlows(ApiRequest request) {
        RequestObject body = request.parseObject("flows", "all");
        // Generated clients send an empty array for an absent one.
        boolean hasFlows = body.hasField("flows")
                && !(body.getNode("flows").isArray() && body.getNode("flows").isEmpty());
        if (body.getFlag("all") == hasFlows) {
            throw body.createError("flows", "must name flows unless all is true, and none if it is");
        }
        List<String> ids = hasFlows ? parseFlowIds(body) : List.of();
        return sender.sendChange(
                        request,
                        GatewayMessage.newBuilder()
                                .setCommand(OperationCommand.newBuilder()
                                        .setReoptimize(Reoptimize.newBuilder().addAllFlowIds(ids))),
                        ChangeSender.createAuditItem(
                                "flow.reoptimize",
                                ids.size() == 1 ? ids.get(0) : "",
                                ids.isEmpty() ? "all flows" : String.join(" ", ids)))
                .map(reply -> reply.getOperationReply().getReoptimization())
                .compose(progress -> request.sendJson(202, new Progress(progress, progress.getTerm())));
    }

    private static List<String> parseFlowIds(RequestObject body) {
        JsonNode ids = body.getNode("flows");
        if (!ids.isArray()
                || ids.size() > MAX_NAMED_FLOW_COUNT
                || !ids.valueStream().allMatch(JsonNode::isTextual)) {
            throw body.createError("flows", "must be an array of 1 to " + MAX_NAMED_FLOW_COUNT + " flow IDs");
        }
        return ids.valueStream()
                .map(id -> Receivers.validateFlowId("flows", id.asText()))
                .toList();
    }

    private Future<?> getReoptimization(ApiRequest request) {
        return fetchProgress().compose(progress -> request.sendJson(200, progress));
    }

    private Future<Progress> fetchProgress() {
        return sender.sendQuery(OperationQuery.newBuilder().setGetReoptimization(true))
                .map(OperationReply::getReoptimization)
                .map(progress -> new Progress(progress, parent.getTerm()));
    }
}
