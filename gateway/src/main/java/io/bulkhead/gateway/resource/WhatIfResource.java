package io.bulkhead.gateway.resource;

import io.bulkhead.gateway.domain.DomainLinks;
import io.bulkhead.gateway.http.ApiRequest;
import io.bulkhead.gateway.http.ApiRouter;
import io.bulkhead.gateway.http.ChangeSender;
import io.bulkhead.gateway.http.ProblemException;
import io.bulkhead.gateway.parent.InventoryIndex;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.model.DeliveryRules;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.InvalidFieldException;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.CutAssessment;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.InteriorRequest;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.protocol.Placement;
import io.bulkhead.protocol.Risk;
import io.vertx.core.Future;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Predicts the result of a request or of a cut, and changes nothing. */
public final class WhatIfResource {
    private record PlacementView(
            boolean placed,
            List<FlowView.Path> paths,
            @Nullable RefusalReason reason,
            @Nullable String detail) {}

    private record CutView(
            List<String> reroutedFlows,
            List<String> degradedFlows,
            List<String> strandedFlows,
            List<String> unansweredDomains) {}

    private final ParentLink parent;
    private final ChangeSender sender;
    private final DomainLinks domains;

    public WhatIfResource(ParentLink parent, ChangeSender sender, DomainLinks domains) {
        this.parent = parent;
        this.sender = sender;
        this.domains = domains;
    }

    public void bindOperations(ApiRouter router) {
        router.bindOperation("tryFlow", this::tryFlow);
        router.bindOperation("assessCut", this::assessCut);
    }

    private Future<?> tryFlow(ApiRequest request) {
        FlowSpec spec = FlowChanges.parsePut(request.getPathId("id"), request.parseBody());
        InvalidFieldException error =
                DeliveryRules.findRateError(spec, parent.getInventory().getHostMtu());
        if (error != null) {
            throw error;
        }
        return sender.queueQuery(
                        request,
                        OperationQuery.newBuilder()
                                .setPlaceFlow(spec.toBuilder().clearDescription()))
                .compose(reply -> request.sendJson(200, describePlacement(spec, reply.getPlacement())));
    }

    private PlacementView describePlacement(FlowSpec spec, Placement placement) {
        if (placement.hasRefusal()) {
            return new PlacementView(
                    false,
                    List.of(),
                    placement.getRefusal().getReason(),
                    placement.getRefusal().getDetail());
        }
        List<FlowView.Path> paths = FlowView.Path.listPaths(spec, placement.getPathsList(), parent.getInventory());
        return new PlacementView(true, paths, null, null);
    }

    private Future<?> assessCut(ApiRequest request) {
        InventoryIndex inventory = parent.getInventory();
        Target target = Target.parse(request, inventory);
        boolean isInRegion = target.region() != null
                || target.domain() != null
                || target.element().getKind() == Element.Kind.SRLG;
        if (isInRegion && !inventory.listRegionIds().isEmpty()) {
            throw ProblemException.forField(
                    409,
                    "id",
                    target.element().getId(),
                    "cannot be assessed in a network with regions; only a region or a link between regions can");
        }
        return createQuery(target, inventory)
                .compose(query -> sender.queueQuery(request, query))
                .map(reply -> requireTracedPaths(reply.getCut()))
                .compose(cut -> request.sendLargeJson(() -> new CutView(
                        sortIds(cut.getReroutedFlowsList()),
                        sortIds(cut.getDegradedFlowsList()),
                        sortIds(cut.getStrandedFlowsList()),
                        cut.getUnansweredDomainsList())));
    }

    private static CutAssessment requireTracedPaths(CutAssessment cut) {
        if (cut.getUntracedDomainsCount() > 0) {
            throw new ProblemException(
                    503,
                    "the element may carry paths of " + String.join(", ", new TreeSet<>(cut.getUntracedDomainsList()))
                            + " that have not been traced since a loss of state");
        }
        return cut;
    }

    /** The parent knows an interior element only by the opaque ID that its domain gives it. */
    private Future<OperationQuery.Builder> createQuery(Target target, InventoryIndex inventory) {
        String domain = target.domain();
        if (domain == null) {
            target.requireInInventory(inventory);
            return Future.succeededFuture(OperationQuery.newBuilder().setAssessCut(target.element()));
        }
        int domainNumber = inventory.getInventory().getDomainsList().stream()
                .filter(entry -> entry.getId().equals(domain))
                .findAny()
                .orElseThrow()
                .getNumber();
        return domains.sendRequest(domain, InteriorRequest.newBuilder().setIdentifyRisk(target.element()))
                .map(reply -> OperationQuery.newBuilder()
                        .setAssessRisk(Risk.newBuilder()
                                .setDomain(domainNumber)
                                .setInteriorId(target.requireFound(reply).getRiskId())));
    }

    static List<String> sortIds(List<String> ids) {
        return ids.stream().sorted().toList();
    }
}
