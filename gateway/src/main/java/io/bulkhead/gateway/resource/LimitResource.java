package io.bulkhead.gateway.resource;

import io.bulkhead.gateway.http.ApiRequest;
import io.bulkhead.gateway.http.ApiRouter;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.GetIngressUsage;
import io.bulkhead.protocol.IngressUsage;
import io.vertx.core.Future;
import java.util.List;

/** How many flows the processes' heaps hold, so that a client can check an import before it changes anything. */
public final class LimitResource {
    private record Limits(int flowCount, int maxFlowCount, List<DomainLimit> domains, List<MemberLimit> members) {}

    private record DomainLimit(String id, int flowCount, int maxFlowCount) {}

    private record MemberLimit(String id, int flowCount, int maxFlowCount, List<String> endpoints) {}

    private final ParentLink parent;

    public LimitResource(ParentLink parent) {
        this.parent = parent;
    }

    public void bindOperations(ApiRouter router) {
        router.bindOperation("getLimits", this::getLimits);
    }

    private Future<?> getLimits(ApiRequest request) {
        return parent.awaitCurrentMirror()
                .compose(unused -> parent.sendRequest(
                        GatewayMessage.newBuilder().setGetIngressUsage(GetIngressUsage.getDefaultInstance())))
                .compose(reply -> request.sendJson(200, createLimits(reply.getIngressUsage())));
    }

    private Limits createLimits(IngressUsage usage) {
        return new Limits(
                usage.getFlowCount(),
                parent.getMaxFlowCount(),
                usage.getEntriesList().stream()
                        .map(entry -> new DomainLimit(entry.getDomain(), entry.getFlowCount(), entry.getMaxFlowCount()))
                        .toList(),
                usage.getMembersList().stream()
                        .map(entry -> new MemberLimit(
                                entry.getDomain(),
                                entry.getFlowCount(),
                                entry.getMaxFlowCount(),
                                entry.getEndpointsList()))
                        .toList());
    }
}
