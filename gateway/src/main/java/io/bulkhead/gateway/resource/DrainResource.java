package io.bulkhead.gateway.resource;

import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.util.RawValue;
import io.bulkhead.gateway.domain.DomainLinks;
import io.bulkhead.gateway.http.ApiRequest;
import io.bulkhead.gateway.http.ApiRouter;
import io.bulkhead.gateway.http.ChangeSender;
import io.bulkhead.gateway.http.Json;
import io.bulkhead.gateway.http.ProblemException;
import io.bulkhead.gateway.http.RequestObject;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.model.EnumNames;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.AuditItem;
import io.bulkhead.protocol.Drain;
import io.bulkhead.protocol.DrainList;
import io.bulkhead.protocol.DrainProgress;
import io.bulkhead.protocol.DrainRevisions;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.EncryptedDrain;
import io.bulkhead.protocol.Footprint;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.InteriorReply;
import io.bulkhead.protocol.InteriorRequest;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.OperationCommand;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.protocol.OperationReply;
import io.bulkhead.protocol.RegionDrain;
import io.bulkhead.protocol.Scope;
import io.bulkhead.protocol.SetDrain;
import io.vertx.core.Future;
import java.time.Clock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Drains. The parent logs one of an interior element as its domain has encrypted it, and audits only who changed which domain. */
public final class DrainResource {
    private enum State {
        DRAINING,
        /** Only flows that cannot move are left. */
        BLOCKED,
        DRAINED
    }

    private record DrainView(
            Element.Kind kind, String id, @Nullable String domain, String reason, String actor, long createdAtMs) {
        DrainView(Drain drain, @Nullable String domain) {
            this(
                    drain.getElement().getKind(),
                    drain.getElement().getId(),
                    drain.getRegion().isEmpty() || domain != null ? domain : drain.getRegion(),
                    drain.getReason(),
                    drain.getActor(),
                    drain.getCreatedAtMs());
        }
    }

    private record DrainListView(List<DrainView> drains, List<String> unansweredDomains) {}

    private record BlockedFlowView(String id, RefusalReason reason, String detail) {}

    private record StatusView(
            DrainView drain,
            State state,
            int movingFlowCount,
            RawValue blockedFlows,
            List<String> unconfirmedDomains) {}

    private record EncodedFlows(DrainProgress progress, RawValue json) {}

    private final ParentLink parent;
    private final ChangeSender sender;
    private final DomainLinks domains;
    private final Clock clock;
    private @Nullable EncodedFlows lastEncodedFlows;

    public DrainResource(ParentLink parent, ChangeSender sender, DomainLinks domains, Clock clock) {
        this.parent = parent;
        this.sender = sender;
        this.domains = domains;
        this.clock = clock;
    }

    public void bindOperations(ApiRouter router) {
        router.bindOperation("listDrains", this::listDrains);
        router.bindOperation("getDrain", this::getDrain);
        router.bindOperation("drainElement", this::drainElement);
        router.bindOperation("undrainElement", request -> setDrain(request, false, ""));
    }

    private Future<?> drainElement(ApiRequest request) {
        RequestObject body = request.parseObject("reason");
        return setDrain(request, true, body.hasField("reason") ? body.getText("reason") : "");
    }

    private Future<?> setDrain(ApiRequest request, boolean isDrained, String reason) {
        // Not from the target, whose domain may have left the inventory since an earlier attempt.
        String domain = request.findParameter("domain");
        boolean isInterior =
                domain != null && !parent.getInventory().listRegionIds().contains(domain);
        return sender.runCheckedChange(request, isInterior, () -> sendDrain(request, isDrained, reason))
                .compose(unused -> request.getResponse().setStatusCode(204).end());
    }

    private Future<LeaderMessage> sendDrain(ApiRequest request, boolean isDrained, String reason) {
        Target target = Target.parse(request, parent.getInventory());
        SetDrain change = SetDrain.newBuilder()
                .setDrained(isDrained)
                .setDrain(Drain.newBuilder()
                        .setElement(target.element())
                        .setReason(reason)
                        .setActor(request.getToken().getName())
                        .setCreatedAtMs(clock.millis()))
                .build();
        String domain = target.domain();
        Future<?> result = domain == null
                ? setParentDrain(request, target, change)
                : setInteriorDrain(request, target, domain, change);
        return result.mapEmpty();
    }

    private Future<?> setParentDrain(ApiRequest request, Target target, SetDrain change) {
        AuditItem auditItem = ChangeSender.createAuditItem(
                EnumNames.formatName(target.element().getKind()) + getActionSuffix(change),
                target.element().getId(),
                change.getDrain().getReason());
        String region = target.region();
        if (region != null) {
            return setRegionDrain(
                    request,
                    RegionDrain.newBuilder().setRegion(region).setChange(change).build(),
                    auditItem);
        }
        return checkParentElement(target)
                .compose(unused -> sender.sendChange(
                        request,
                        GatewayMessage.newBuilder()
                                .setCommand(OperationCommand.newBuilder().setSetDrain(change)),
                        auditItem));
    }

    /** The region answers the second check only after it has logged the change. */
    private Future<?> setRegionDrain(ApiRequest request, RegionDrain drain, AuditItem auditItem) {
        OperationQuery.Builder check = OperationQuery.newBuilder().setCheckRegionDrain(drain);
        return sender.sendQuery(check)
                .compose(unused -> sender.sendChange(
                        request,
                        GatewayMessage.newBuilder()
                                .setCommand(OperationCommand.newBuilder().setSetRegionDrain(drain)),
                        auditItem))
                .compose(unused -> sender.sendQuery(check).recover(failure -> {
                    // An undrain makes the region forget an element that has left the inventory.
                    if (failure instanceof ProblemException problem
                            && problem.getProblem().status() == 404) {
                        return Future.succeededFuture();
                    }
                    throw ProblemException.forField(503, "domain", drain.getRegion(), "has not confirmed the change");
                }));
    }

    /** A drained element may have left the inventory since. */
    private Future<?> checkParentElement(Target target) {
        if (target.region() != null || target.isInInventory(parent.getInventory())) {
            return Future.succeededFuture();
        }
        return fetchParentDrains()
                .map(drains -> drains.getDrainsList().stream()
                        .filter(drain -> drain.getElement().equals(target.element()))
                        .findAny()
                        .orElseThrow(target::createNotFoundError));
    }

    /** The audit record omits the reason, which may name the element. */
    private Future<?> setInteriorDrain(ApiRequest request, Target target, String domain, SetDrain change) {
        AuditItem auditItem = ChangeSender.createAuditItem("interior" + getActionSuffix(change), domain, "");
        return encryptDrain(target, domain, change)
                .compose(drain -> sender.sendInteriorChange(
                        request,
                        GatewayMessage.newBuilder()
                                .setCommand(OperationCommand.newBuilder().setSetInteriorDrain(drain)),
                        auditItem))
                .compose(reply -> domains.sendRequest(
                        domain, createListRequest(reply.getOutcome().getRevision())));
    }

    private Future<EncryptedDrain> encryptDrain(Target target, String domain, SetDrain change) {
        return domains.sendRequest(domain, InteriorRequest.newBuilder().setEncryptDrain(change))
                .map(reply -> {
                    if (reply.getCode() == InteriorReply.Code.TOO_MANY_DRAINS) {
                        throw ProblemException.forField(400, "domain", domain, "has reached its limit of drains");
                    }
                    return target.requireFound(reply).getEncryptedDrain().toBuilder()
                            .setDomain(domain)
                            .build();
                });
    }

    private static InteriorRequest.Builder createListRequest(long minDrainRevision) {
        return InteriorRequest.newBuilder().setListDrains(true).setMinDrainRevision(minDrainRevision);
    }

    private static String getActionSuffix(SetDrain change) {
        return change.getDrained() ? ".drain" : ".undrain";
    }

    private Future<?> getDrain(ApiRequest request) {
        Target target = Target.parse(request, parent.getInventory());
        String domain = target.domain();
        Future<Supplier<Object>> status =
                domain == null ? fetchParentStatus(request, target) : fetchInteriorStatus(request, target, domain);
        // A status can list every flow, so it is built on the worker that encodes it.
        return status.compose(request::sendLargeJson);
    }

    private Future<Supplier<Object>> fetchParentStatus(ApiRequest request, Target target) {
        Scope.Builder scope = Scope.newBuilder().setElement(target.element());
        if (target.region() != null) {
            // Tells the parent which region to ask about a link that it does not know.
            scope.addFootprintsBuilder().setDomain(target.region());
        }
        return checkParentElement(target)
                .compose(unused -> fetchProgress(request, scope))
                .map(progress -> {
                    if (!progress.hasDrain()
                            && target.region() != null
                            && progress.getUnconfirmedDomainsList().contains(target.region())) {
                        throw ProblemException.forField(503, "domain", target.region(), "did not answer");
                    }
                    requireDrained(target, progress.hasDrain());
                    return () -> createStatus(new DrainView(progress.getDrain(), null), progress, false);
                });
    }

    private Future<Supplier<Object>> fetchInteriorStatus(ApiRequest request, Target target, String domain) {
        return fetchFootprint(target, domain).compose(reply -> {
            requireDrained(target, reply.getDrainsCount() > 0);
            Footprint.Builder footprint = Footprint.newBuilder()
                    .setDomain(domain)
                    .addAllLegIds(reply.getFootprint().getLegIdsList());
            return fetchProgress(request, Scope.newBuilder().addFootprints(footprint))
                    .map(progress -> () -> createStatus(
                            new DrainView(reply.getDrains(0), domain), progress, isUnsettled(reply, progress)));
        });
    }

    /** The domain repairs its own flows without the parent, whose view of their paths may therefore be out of date. */
    private static boolean isUnsettled(InteriorReply reply, DrainProgress progress) {
        return reply.getIsHeld() || (reply.getIsReserved() && progress.getBlockedFlowsCount() == 0);
    }

    private static void requireDrained(Target target, boolean isDrained) {
        if (!isDrained) {
            throw ProblemException.forField(404, "id", target.element().getId(), "is not drained");
        }
    }

    private StatusView createStatus(DrainView drain, DrainProgress progress, boolean isUnsettled) {
        State state = progress.getBlockedFlowsCount() > 0 ? State.BLOCKED : State.DRAINED;
        if (isUnsettled || progress.getMovingFlowCount() > 0 || progress.getUnconfirmedDomainsCount() > 0) {
            state = State.DRAINING;
        }
        return new StatusView(
                drain,
                state,
                progress.getMovingFlowCount(),
                encodeBlockedFlows(progress),
                progress.getUnconfirmedDomainsList());
    }

    /** The reads that shared a scan also share the encoding of its flows. Runs on worker threads. */
    private synchronized RawValue encodeBlockedFlows(DrainProgress progress) {
        if (lastEncodedFlows != null && lastEncodedFlows.progress().equals(progress)) {
            return lastEncodedFlows.json();
        }
        List<BlockedFlowView> blockedFlows = progress.getBlockedFlowsList().stream()
                .map(flow -> new BlockedFlowView(
                        flow.getId(),
                        flow.getRefusal().getReason(),
                        flow.getRefusal().getDetail()))
                .sorted(Comparator.comparing(BlockedFlowView::id))
                .toList();
        RawValue json =
                new RawValue(new SerializedString(Json.encodeValue(blockedFlows).toString()));
        lastEncodedFlows = new EncodedFlows(progress, json);
        return json;
    }

    private Future<?> listDrains(ApiRequest request) {
        return fetchParentDrains().compose(parentDrains -> {
            List<String> domainIds = parent.getInventory().listAllDomainIds();
            return fetchDrainRevisions()
                    .compose(revisions -> domains.broadcastRequest(
                            domainIds, domain -> createListRequest(revisions.getRevisionsOrDefault(domain, 0))))
                    .compose(replies -> {
                        List<DrainView> drains = new ArrayList<>();
                        parentDrains.getDrainsList().forEach(drain -> drains.add(new DrainView(drain, null)));
                        replies.forEach((domain, reply) ->
                                reply.getDrainsList().forEach(drain -> drains.add(new DrainView(drain, domain))));
                        List<String> unanswered = Stream.concat(
                                        parentDrains.getUnansweredRegionsList().stream(),
                                        domainIds.stream().filter(domain -> !replies.containsKey(domain)))
                                .toList();
                        return request.sendJson(200, new DrainListView(drains, unanswered));
                    });
        });
    }

    private Future<DrainList> fetchParentDrains() {
        return sender.sendQuery(OperationQuery.newBuilder().setListDrains(true)).map(OperationReply::getDrains);
    }

    private Future<InteriorReply> fetchFootprint(Target target, String domain) {
        return fetchDrainRevisions()
                .compose(revisions -> domains.sendRequest(
                        domain,
                        InteriorRequest.newBuilder()
                                .setGetFootprint(target.element())
                                .setMinDrainRevision(revisions.getRevisionsOrDefault(domain, 0))))
                .map(target::requireFound);
    }

    /** A domain that has lost its disks must not answer before it has these again. */
    private Future<DrainRevisions> fetchDrainRevisions() {
        return sender.sendQuery(OperationQuery.newBuilder().setGetDrainRevisions(true))
                .map(OperationReply::getDrainRevisions);
    }

    private Future<DrainProgress> fetchProgress(ApiRequest request, Scope.Builder scope) {
        return sender.queueQuery(request, OperationQuery.newBuilder().setGetDrainProgress(scope))
                .map(OperationReply::getDrainProgress);
    }
}
