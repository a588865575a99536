package io.bulkhead.gateway.http;

import com.google.protobuf.ByteString;
import io.bulkhead.gateway.parent.InventoryIndex;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.gateway.parent.ScanQueue;
import io.bulkhead.model.FlowWeights;
import io.bulkhead.protocol.AuditItem;
import io.bulkhead.protocol.Caller;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.FlowChange;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.protocol.OperationReply;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.Scope;
import io.bulkhead.protocol.Submit;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;

/** Sends changes to the parent in the name of their caller, who appears in the audit log. */
public final class ChangeSender {
    /** Half of the parent's limit, as is one assessment of a cut, so that two gateways get no refusal. */
    private static final int MAX_DRY_RUN_COUNT = 32;

    private static final Set<Integer> STATE_REJECTION_STATUSES = Set.of(400, 404, 409);

    private final ParentLink parent;
    private final BatchWindow window;
    private final ScanQueue cutAssessments;
    private final ScanQueue dryRuns;
    private final Vertx vertx;

    /** By the regions that the parent asks too, since a scan keeps its slot while it waits for a silent one. */
    private final Map<List<String>, ScanQueue> flowScans = new HashMap<>();

    public ChangeSender(Vertx vertx, ParentLink parent) {
        window = new BatchWindow(vertx);
        cutAssessments = new ScanQueue(vertx, parent, 1, false);
        dryRuns = new ScanQueue(vertx, parent, MAX_DRY_RUN_COUNT, false);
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
        Future<LeaderMessage> response = submit.getChangesCount() > 1
                ? window.sendBatch(request.getOwner(), computeWeight(submit), () -> sendMessage(message))
                : sendMessage(message);
        return response.map(reply -> {
            List<Outcome> outcomes = reply.getSubmitReply().getOutcomesList();
            if (!outcomes.isEmpty()
                    && outcomes.stream().allMatch(outcome -> outcome.getCode() == Outcome.Code.OVERLOADED)) {
                throw ProblemException.forOutcome(outcomes.get(0));
            }
            return outcomes;
        });
    }

    /** A change of a stream is one for each of its receivers. */
    private int computeWeight(Submit submit) {
        int weight = 0;
        for (FlowChange change : submit.getChangesList()) {
            FlowRecord deleted = change.hasPut() ? null : parent.getMirror().findFlow(change.getDelete());
            weight += FlowWeights.computeRequestWeight(deleted == null ? change.getPut() : deleted.getSpec());
        }
        return weight;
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
        return sendMessage(message.setCaller(createInteriorCaller(request).setAuditItem(auditItem)));
    }

    /**
     * Runs {@code change}, whose checks depend on state that may differ between attempts. If they reject it, it gets the reply to
     * an earlier attempt. Without one, the parent stores the rejection for the later attempts: only its status, since its text
     * may name an interior element.
     */
    public Future<LeaderMessage> runCheckedChange(
            ApiRequest request, boolean isInterior, Supplier<Future<LeaderMessage>> change) {
        return Future.succeededFuture().compose(unused -> change.get()).recover(failure -> {
            int status = failure instanceof ProblemException problem
                    ? problem.getProblem().status()
                    : 0;
            if (request.findHeader("Idempotency-Key") == null || !STATE_REJECTION_STATUSES.contains(status)) {
                return Future.failedFuture(failure);
            }
            ByteString rejection = ByteString.copyFromUtf8(Integer.toString(status));
            return parent.sendRequest(GatewayMessage.newBuilder()
                            .setCaller(isInterior ? createInteriorCaller(request) : createCaller(request))
                            .setStoreResponse(rejection))
                    .compose(reply -> reply.getStoredResponse().equals(rejection)
                            ? Future.failedFuture(failure)
                            : Future.succeededFuture(requireAcceptance(reply)));
        });
    }

    /**
     * For an accepted change whose response does not follow from the parent's reply: returns the body that an earlier attempt
     * has built, or builds it and has the parent store it for the retries.
     */
    public Future<Buffer> buildResponseOnce(ApiRequest request, Supplier<Future<Buffer>> builder) {
        String key = request.findHeader("Idempotency-Key");
        if (key == null) {
            return builder.get();
        }
        // No header has a line break, so no client can choose this key.
        Caller.Builder caller = request.createCaller(key + "\nresponse");
        return parent.sendRequest(GatewayMessage.newBuilder().setCaller(caller).setFindReply(true))
                .compose(reply -> reply.hasStoredResponse()
                        ? Future.succeededFuture(reply)
                        : builder.get()
                                .compose(body -> parent.sendRequest(GatewayMessage.newBuilder()
                                        .setCaller(caller)
                                        .setStoreResponse(ByteString.copyFrom(body.getBytes())))))
                .map(reply -> {
                    // A 429 would say that nothing has changed.
                    if (!reply.hasStoredResponse()) {
                        throw new ProblemException(
                                503,
                                "the change took effect, but its response was not stored: "
                                        + reply.getOutcome().getDetail());
                    }
                    return Buffer.buffer(reply.getStoredResponse().toByteArray());
                });
    }

    /** Sends a query, which changes nothing and is not audited, and fails if the parent rejects it. */
    public Future<OperationReply> sendQuery(OperationQuery.Builder query) {
        return sendMessage(GatewayMessage.newBuilder().setQuery(query)).map(LeaderMessage::getOperationReply);
    }

    /** As {@link #sendQuery}, for a scan, an assessment, a dry run or a trace. The parent runs few of each at a time. */
    public Future<OperationReply> queueQuery(ApiRequest request, OperationQuery.Builder query) {
        ScanQueue queue = query.hasAssessCut() || query.hasAssessRisk() ? cutAssessments : dryRuns;
        if (query.hasGetDrainProgress() || query.hasListContingencies()) {
            queue = getScanQueue(query.getGetDrainProgress());
        }
        return queue.sendRequest(request.getOwner(), GatewayMessage.newBuilder().setQuery(query))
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
        return flowScans.computeIfAbsent(askedIds, unused -> new ScanQueue(vertx, parent, 1, true));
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
        if (reply.hasStoredResponse()) {
            throw new ProblemException(
                    Integer.parseInt(reply.getStoredResponse().toStringUtf8()),
                    "an earlier attempt with this Idempotency-Key was rejected; use another key to try again");
        }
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

    private static Caller.Builder createInteriorCaller(ApiRequest request) {
        Caller.Builder caller = createCaller(request);
        return caller.setRequestHash(request.computeKeyedHash(caller.getRequestHash()));
    }

    private static String generateKey() {
        return UUID.randomUUID().toString();
    }
}
