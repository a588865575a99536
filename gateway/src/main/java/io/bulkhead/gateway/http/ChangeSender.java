package io.bulkhead.gateway.http;

import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.protocol.AuditItem;
import io.bulkhead.protocol.Caller;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.OperationCommand;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.protocol.OperationReply;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.Submit;
import io.vertx.core.Future;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/** Sends changes to the parent in the name of their caller, who appears in the audit log. */
public final class ChangeSender {
    private final ParentLink parent;

    public ChangeSender(ParentLink parent) {
        this.parent = parent;
    }

    /** Returns an outcome for each change. Fails as a whole if the parent was too busy for all of them. */
    public Future<List<Outcome>> submitFlowChanges(ApiRequest request, Submit submit) {
        GatewayMessage.Builder message = GatewayMessage.newBuilder().setSubmit(submit);
        if (!submit.getDryRun()) {
            message.setCaller(createCaller(request));
        }
        return sendMessage(message).map(reply -> {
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

    /** As {@link #sendChange}, but ignores the client's key, for a change whose response cannot be repeated. */
    public Future<LeaderMessage> sendUnrepeatableChange(
            ApiRequest request, GatewayMessage.Builder message, AuditItem auditItem) {
        return sendMessage(message.setCaller(request.createCaller(generateKey()).setAuditItem(auditItem)));
    }

    /** Audits a change that goes to a domain. The request's hash is left out: it would reveal the element's ID. */
    public Future<LeaderMessage> auditInteriorChange(ApiRequest request, AuditItem auditItem) {
        return sendMessage(GatewayMessage.newBuilder()
                .setCommand(OperationCommand.getDefaultInstance())
                .setCaller(createCaller(request).clearRequestHash().setAuditItem(auditItem)));
    }

    /** Sends a query, which changes nothing and is not audited, and fails if the parent rejects it. */
    public Future<OperationReply> sendQuery(OperationQuery.Builder query) {
        return sendMessage(GatewayMessage.newBuilder().setQuery(query)).map(LeaderMessage::getOperationReply);
    }

    public static AuditItem createAuditItem(String action, String subject, String detail) {
        return AuditItem.newBuilder()
                .setAction(action)
                .setSubject(subject)
                .setDetail(detail)
                .build();
    }

    private Future<LeaderMessage> sendMessage(GatewayMessage.Builder message) {
        return parent.sendRequest(message).map(reply -> {
            if (reply.getOutcome().getCode() != Outcome.Code.ACCEPTED) {
                throw ProblemException.forOutcome(reply.getOutcome());
            }
            return reply;
        });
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
