package io.bulkhead.gateway.http;

import io.bulkhead.gateway.parent.InventoryIndex;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.gateway.parent.ScanQueue;
import io.bulkhead.protocol.AuditItem;
import io.bulkhead.protocol.Caller;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.protocol.OperationReply;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.Scope;
import io.bulkhead.protocol.Submit;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/** Sends changes to the parent in the name of their caller, who appears in the audit log. */
public final class ChangeSender {
    private final ParentLink parent;
    private final BatchWindow window;
    private final Vertx vertx;

    /** By the regions that the parent asks too, since a scan keeps its slot while it waits for a silent one. */
    private final Map<List<String>, ScanQueue> flowScans = new HashMap<>();

    public ChangeSender(Vertx vertx, ParentLink parent) {
        window = new BatchWindow(vertx);
        this.vertx = vertx;
        this.parent = parent;
    }

    /** Returns an outcome for each change. Fails as a whole if the parent was too busy for all of them. */
    public Future<List<Outcome>> submitFlowChanges(ApiRequest request, Submit submit) {
        GatewayMessage.Builder message =
                GatewayMessage.newBuilder().setSubmit(submit.toBuilder().setMaxFlowCount(parent.getMaxFlowCount()));
        if (!submit.getDryRun()) {
            message.setCaller(createCaller(request));
        }
        int changeCount = submit.getChangesCount();
        Future<LeaderMessage> response =
                changeCount > 1 ? window.sendBatch(changeCount, () -> sendMessage(message)) : sendMessage(message);
        return response.map(reply -> {
            List<Outcome> outcomes = reply.getSubmitReply().getOutcomesList();
            if (!outcomes.isEmpty()
                    && outcomes.stream().allMatch(outcome -> outcome.getCode() == Outcome.Code.OVERLOADED)) {
                throw ProblemException.forOutcome(outcomes.get(0));
            }
            return outcomes;
        });
    }

    /** Sends any other change, and fails if the parent rejects it. {@code auditItem} describes it. */
    public Future<LeaderMessage> sendChange(ApiRequest request, GatewayMessage.Builder message, AuditItem auditItem) {
        return sendMessage(message.setCaller(createCaller(request).setAuditItem(auditItem)));
    }

    /**
     * As {@link #sendChange}, for a request that names an interior element. The parent could recover that ID from the
     * request's hash by guessing, so the hash is keyed with the caller's secret, which the parent lacks.
     */
    public Future<LeaderMessage> sendInteriorChange(
            ApiRequest request, GatewayMessage.Builder message, AuditItem auditItem) {
        Caller.Builder caller = createCaller(request).setAuditItem(auditItem);
        long requestHash = caller.getRequestHash();
        return sendChildChange(
                request, message, caller.setRequestHash(request.computeKeyedHash(requestHash)), requestHash);
    }

    /** As {@link #sendChange}, for a drain that a region applies. */
    public Future<LeaderMessage> sendRegionChange(
            ApiRequest request, GatewayMessage.Builder message, AuditItem auditItem) {
        Caller.Builder caller = createCaller(request).setAuditItem(auditItem);
        return sendChildChange(request, message, caller, caller.getRequestHash());
    }

    private Future<LeaderMessage> sendChildChange(
            ApiRequest request, GatewayMessage.Builder message, Caller.Builder caller, long unkeyedHash) {
        return parent.sendRequest(message.clone().setCaller(caller)).compose(reply -> {
            if (reply.getOutcome().getCode() != Outcome.Code.IDEMPOTENCY_KEY_REUSED) {
                return Future.succeededFuture(requireAcceptance(reply));
            }
            // Release 0.3.0 stored an attempt without a hash, and its success under a second key. If the key has
            // such an attempt, the change goes under the second key, and so takes effect unless it already has.
            Caller.Builder completion = request.createCaller(request.findHeader("Idempotency-Key") + "\n" + unkeyedHash)
                    .setAuditItem(caller.getAuditItem());
            return sendMessage(message.clone().setCaller(caller.clearRequestHash()))
                    .compose(unused -> sendMessage(message.setCaller(completion.clearRequestHash())));
        });
    }

    /** Sends a query, which changes nothing and is not audited, and fails if the parent rejects it. */
    public Future<OperationReply> sendQuery(OperationQuery.Builder query) {
        GatewayMessage.Builder message = GatewayMessage.newBuilder().setQuery(query);
        boolean scansFlows = query.hasGetDrainProgress() || query.hasListContingencies();
        return (scansFlows
                        ? getScanQueue(query.getGetDrainProgress()).sendRequest(message)
                        : parent.sendRequest(message))
                .map(ChangeSender::requireAcceptance)
                .map(LeaderMessage::getOperationReply);
    }

    private ScanQueue getScanQueue(Scope scope) {
        InventoryIndex inventory = parent.getInventory();
        List<String> regionIds = inventory.listRegionIds();
        Element element = scope.getElement();
        String domainId = scope.getFootprintsCount() > 0
                ? scope.getFootprints(0).getDomain()
                : element.getKind() == Element.Kind.DOMAIN ? element.getId() : "";
        List<String> askedIds = element.getKind() == Element.Kind.SRLG
                ? regionIds
                : regionIds.stream()
                        .filter(id -> id.equals(domainId) || id.equals(inventory.findRegionId(domainId)))
                        .toList();
        return flowScans.computeIfAbsent(askedIds, unused -> new ScanQueue(vertx, parent, 1));
    }

    public static AuditItem createAuditItem(String action, String subject, String detail) {
        return AuditItem.newBuilder()
                .setAction(action)
                .setSubject(subject)
                .setDetail(detail)
                .build();
    }

    private Future<LeaderMessage> sendMessage(GatewayMessage.Builder message) {
        return parent.sendRequest(message).map(ChangeSender::requireAcceptance);
    }

    private static LeaderMessage requireAcceptance(LeaderMessage reply) {
        if (reply.getOutcome().getCode() != Outcome.Code.ACCEPTED) {
            throw ProblemException.forOutcome(reply.getOutcome());
        }
        return reply;
    }

    /** Without a key from the client, a random one still covers this gateway's own retries. */
    private static Caller.Builder createCaller(ApiRequest request) {
        return request.createCaller(
                Objects.requireNonNullElseGet(request.findHeader("Idempotency-Key"), ChangeSender::generateKey));
    }

    private static String generateKey() {
        return UUID.randomUUID().toString();
    }
}
