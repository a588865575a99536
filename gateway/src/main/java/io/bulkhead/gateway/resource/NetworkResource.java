package io.bulkhead.gateway.resource;

import static java.util.Collections.frequency;

import io.bulkhead.gateway.http.ApiRequest;
import io.bulkhead.gateway.http.ApiRouter;
import io.bulkhead.gateway.http.ChangeSender;
import io.bulkhead.gateway.http.RequestObject;
import io.bulkhead.gateway.parent.FlowMirror;
import io.bulkhead.gateway.parent.InventoryIndex;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.match.MatchRules;
import io.bulkhead.model.match.Prefixes;
import io.bulkhead.protocol.DomainStatus;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.GetOverview;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.LinkStatus;
import io.bulkhead.protocol.MemberStatus;
import io.bulkhead.protocol.Overview;
import io.bulkhead.protocol.SetQuarantine;
import io.bulkhead.protocol.TrustState;
import io.vertx.core.Future;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The system's status, its domains and the abstract topology. */
public final class NetworkResource {
    private record Status(
            long term,
            long sequence,
            FlowCounts flows,
            HealthCounts flowHealth,
            DomainCounts domains,
            LinkCounts boundaryLinks,
            int activeUpdateCount,
            int routeCount,
            int alarmCount,
            int lostPathFlowCount) {}

    private record FlowCounts(int pending, int installed, int refused) {}

    private record HealthCounts(int ok, int degraded, int down, int unknown) {}

    private record DomainCounts(long healthy, long suspect, long quarantined, long unreachable) {}

    private record LinkCounts(long up, long down, long unconfirmed) {}

    private record Quarantine(String domain, boolean quarantined) {}

    private record Endpoint(String id, String domain, String portGroup, List<String> addresses) {}

    private final ParentLink parent;
    private final ChangeSender sender;
    private final LostPaths lostPaths;

    public NetworkResource(ParentLink parent, ChangeSender sender, LostPaths lostPaths) {
        this.lostPaths = lostPaths;
        this.parent = parent;
        this.sender = sender;
    }

    public void bindOperations(ApiRouter router) {
        router.bindOperation("getStatus", this::getStatus);
        router.bindOperation("getTopology", request -> fetchTopology().compose(view -> request.sendJson(200, view)));
        router.bindOperation("listDomains", this::listDomains);
        router.bindOperation(
                "listEndpoints", request -> parent.awaitCurrentMirror().compose(unused -> listEndpoints(request)));
        router.bindOperation("quarantineDomain", this::quarantineDomain);
        router.bindOperation("releaseDomain", request -> setQuarantine(request, false, ""));
    }

    private Future<?> getStatus(ApiRequest request) {
        Future<Overview> overview = fetchOverview();
        return Future.all(overview, parent.awaitCurrentMirror())
                .compose(unused -> request.sendJson(200, createStatus(overview.result())));
    }

    private Future<?> listDomains(ApiRequest request) {
        return fetchOverview()
                .compose(overview -> request.sendJson(
                        200, Map.of("domains", TopologyView.listAllDomains(overview, parent.getInventory()))));
    }

    private Future<?> listEndpoints(ApiRequest request) {
        InventoryIndex inventory = parent.getInventory();
        return request.sendLargeJson(() -> Map.of(
                "endpoints",
                inventory.getInventory().getEndpointsList().stream()
                        .map(endpoint -> new Endpoint(
                                endpoint.getId(),
                                inventory.getDomainId(endpoint.getDomain()),
                                MatchRules.getPortGroup(endpoint),
                                Prefixes.listPrefixes(endpoint).stream()
                                        .map(Prefixes::formatPrefix)
                                        .toList()))
                        .toList()));
    }

    private Future<?> quarantineDomain(ApiRequest request) {
        RequestObject body = request.parseObject("reason");
        return setQuarantine(request, true, body.hasField("reason") ? body.getText("reason") : "");
    }

    private Future<?> setQuarantine(ApiRequest request, boolean quarantined, String reason) {
        String domain = request.getPathId("id");
        SetQuarantine.Builder change = SetQuarantine.newBuilder()
                .setDomain(domain)
                .setQuarantined(quarantined)
                .setReason(reason);
        String ifMatch = request.findHeader("If-Match");
        if (ifMatch != null && !ifMatch.equals("*")) {
            change.setExpectedRevision(FlowChanges.parseEntityTag(ifMatch));
        }
        return sender.sendChange(
                        request,
                        GatewayMessage.newBuilder().setSetQuarantine(change),
                        ChangeSender.createAuditItem(
                                quarantined ? "domain.quarantine" : "domain.release", domain, reason))
                .compose(unused -> request.sendJson(200, new Quarantine(domain, quarantined)));
    }

    private Future<Overview> fetchOverview() {
        return parent.sendRequest(GatewayMessage.newBuilder().setGetOverview(GetOverview.getDefaultInstance()))
                .map(LeaderMessage::getOverview);
    }

    private Future<TopologyView> fetchTopology() {
        return fetchOverview().map(overview -> TopologyView.create(overview, parent.getInventory()));
    }

    private Status createStatus(Overview overview) {
        FlowMirror mirror = parent.getMirror();
        List<TrustState> domainStates = Stream.concat(
                        overview.getDomainsList().stream(),
                        overview.getMembersList().stream().map(MemberStatus::getStatus))
                .map(DomainStatus::getState)
                .toList();
        List<LinkStatus.State> linkStates =
                overview.getLinksList().stream().map(LinkStatus::getState).toList();
        return new Status(
                parent.getTerm(),
                mirror.getSequence(),
                new FlowCounts(
                        mirror.getFlowCount(FlowState.PENDING),
                        mirror.getFlowCount(FlowState.INSTALLED),
                        mirror.getFlowCount(FlowState.REFUSED)),
                new HealthCounts(
                        mirror.getFlowCount(FlowHealth.Level.OK),
                        mirror.getFlowCount(FlowHealth.Level.DEGRADED),
                        mirror.getFlowCount(FlowHealth.Level.DOWN),
                        mirror.getFlowCount(FlowHealth.Level.UNKNOWN)),
                new DomainCounts(
                        frequency(domainStates, TrustState.HEALTHY),
                        frequency(domainStates, TrustState.SUSPECT),
                        frequency(domainStates, TrustState.QUARANTINED),
                        frequency(domainStates, TrustState.UNREACHABLE)),
                new LinkCounts(
                        frequency(linkStates, LinkStatus.State.UP),
                        frequency(linkStates, LinkStatus.State.DOWN),
                        frequency(linkStates, LinkStatus.State.UNCONFIRMED)),
                overview.getActiveUpdateCount(),
                overview.getRouteCount(),
                overview.getAlarmsCount(),
                lostPaths.countFlows());
    }
}
