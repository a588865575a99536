package io.bulkhead.gateway.resource;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bulkhead.gateway.http.ApiRequest;
import io.bulkhead.gateway.http.ApiRouter;
import io.bulkhead.gateway.http.ChangeSender;
import io.bulkhead.gateway.http.ProblemException;
import io.bulkhead.gateway.http.ProblemException.Problem;
import io.bulkhead.gateway.http.RequestObject;
import io.bulkhead.model.DeliveryRules;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowSpecJson;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.InvalidFieldException;
import io.bulkhead.model.SharedUsage;
import io.bulkhead.protocol.FlowChange;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.Submit;
import io.vertx.core.Future;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Creates, replaces and deletes flows, singly and in batches. */
public final class FlowChanges {
    private static final int MAX_BATCH_SIZE = 5_000;

    /** About 10 full batches. More are refused unparsed, so that refusals take little CPU time from the admitted ones. */
    private static final int MAX_BATCH_BYTES_IN_PROGRESS = 12 << 20;

    private static final Pattern ENTITY_TAG = Pattern.compile("(\"?)([0-9]{1,18})\\1");

    private record Acknowledgement(String id, long revision) {}

    @JsonInclude(JsonInclude.Include.NON_NULL)
    private record Result(
            String id,
            int status,
            @Nullable Long revision,
            @Nullable Problem problem) {
        static Result createRejection(String id, ProblemException exception) {
            return new Result(id, exception.getProblem().status(), null, exception.getProblem());
        }
    }

    private record BatchResponse(List<Result> results) {}

    /** A request of a batch. Without a {@code rejection} by the gateway, it is part of the Submit. */
    private record BatchItem(String id, @Nullable ProblemException rejection) {}

    private record Batch(List<BatchItem> items, Submit submit) {}

    private final ChangeSender sender;
    private final SharedUsage batchBytes = new SharedUsage();

    public FlowChanges(ChangeSender sender) {
        this.sender = sender;
    }

    public void bindOperations(ApiRouter router) {
        router.bindOperation("putFlow", this::putFlow);
        router.bindOperation("deleteFlow", this::deleteFlow);
        router.bindOperation("submitBatch", this::submitBatch);
    }

    static String formatEntityTag(long revision) {
        return "\"" + revision + "\"";
    }

    static long parseEntityTag(String ifMatch) {
        Matcher tag = ENTITY_TAG.matcher(ifMatch);
        if (!tag.matches()) {
            throw new InvalidFieldException("If-Match", ifMatch, "must be * or one revision, such as \"42\"");
        }
        return Long.parseLong(tag.group(2));
    }

    private Future<?> putFlow(ApiRequest request) {
        String id = request.getPathId("id");
        return submitChange(request, id, FlowChange.newBuilder().setPut(parsePut(id, request.parseBody())));
    }

    private Future<?> deleteFlow(ApiRequest request) {
        String id = request.getPathId("id");
        return submitChange(request, id, FlowChange.newBuilder().setDelete(id));
    }

    private Future<?> submitChange(ApiRequest request, String id, FlowChange.Builder change) {
        addPrecondition(request, change);
        return sender.submitFlowChanges(
                        request, Submit.newBuilder().addChanges(change).build())
                .compose(outcomes -> {
                    Outcome outcome = outcomes.get(0);
                    if (outcome.getCode() != Outcome.Code.ACCEPTED) {
                        throw ProblemException.forOutcome(outcome);
                    }
                    request.getResponse()
                            .putHeader("ETag", formatEntityTag(outcome.getRevision()))
                            .putHeader("Location", "/v1/flows/" + id);
                    return request.sendJson(202, new Acknowledgement(id, outcome.getRevision()));
                });
    }

    private static void addPrecondition(ApiRequest request, FlowChange.Builder change) {
        String ifMatch = request.findHeader("If-Match");
        String ifNoneMatch = request.findHeader("If-None-Match");
        if (ifNoneMatch != null) {
            if (!ifNoneMatch.equals("*") || ifMatch != null) {
                throw new InvalidFieldException("If-None-Match", ifNoneMatch, "must be * and excludes If-Match");
            }
            change.setExpectedRevision(0);
        } else if ("*".equals(ifMatch)) {
            change.setMustExist(true);
        } else if (ifMatch != null) {
            long revision = parseEntityTag(ifMatch);
            if (revision == 0) {
                // The parent would read it as "only if there is no such flow".
                throw ProblemException.forField(
                        412, "revision", "0", "no flow has this revision; to create one, use If-None-Match: *");
            }
            change.setExpectedRevision(revision);
        }
    }

    private Future<?> submitBatch(ApiRequest request) {
        if (!batchBytes.hasRoom(request.getOwner(), request.getBodyLength(), MAX_BATCH_BYTES_IN_PROGRESS)) {
            throw ProblemException.forUsage(batchBytes, request.getOwner(), "bytes of batches in progress");
        }
        request.requireResponseCapacity();
        batchBytes.addAmount(request.getOwner(), request.getBodyLength());
        return request.runOnWorker(() -> parseBatch(request.parseObject("requests", "dry_run")))
                .compose(batch -> sender.submitFlowChanges(request, batch.submit())
                        .<Supplier<Object>>map(
                                (List<Outcome> outcomes) -> () -> mergeResults(batch, outcomes.iterator())))
                // Before the response, so that a client that does not read it holds up no other.
                .andThen(unused -> batchBytes.addAmount(request.getOwner(), -request.getBodyLength()))
                .compose(request::sendLargeJson);
    }

    private static Batch parseBatch(RequestObject body) {
        JsonNode requests = body.getNode("requests");
        if (!requests.isArray()) {
            throw body.createError("requests", "must be an array");
        }
        if (requests.size() > MAX_BATCH_SIZE) {
            throw ProblemException.forField(
                    413, "requests", requests.size() + " entries", "must have at most " + MAX_BATCH_SIZE + " entries");
        }
        Submit.Builder submit = Submit.newBuilder().setDryRun(body.getFlag("dry_run"));
        List<BatchItem> items = new ArrayList<>();
        for (JsonNode entry : requests) {
            String id = (entry.hasNonNull("id") ? entry : entry.path("flow"))
                    .path("id")
                    .asText();
            try {
                submit.addChanges(parseChange(
                        id,
                        new RequestObject("requests[" + items.size() + "]", entry, "op", "id", "flow", "if_revision")));
                items.add(new BatchItem(id, null));
            } catch (InvalidFieldException e) {
                items.add(new BatchItem(id, new ProblemException(400, e)));
            }
        }
        return new Batch(items, submit.build());
    }

    private static FlowChange parseChange(String id, RequestObject entry) {
        FlowChange.Builder change = FlowChange.newBuilder();
        switch (entry.getText("op")) {
            case "put" -> change.setPut(parsePut(id, entry.getNode("flow")));
            case "delete" -> change.setDelete(FlowSpecs.validateId("id", entry.getText("id")));
            default -> throw entry.createError("op", "must be put or delete");
        }
        if (entry.hasField("if_revision")) {
            change.setExpectedRevision(entry.getLong("if_revision", 0, Long.MAX_VALUE));
        }
        return change.build();
    }

    /**
     * As {@link #parseSpec}, and checks the protection. A rule that depends on the inventory is left to the parent, since a retry
     * must submit the same changes as the attempt whose outcomes it gets.
     */
    static FlowSpec parsePut(String id, JsonNode node) {
        FlowSpec spec = parseSpec(id, node);
        InvalidFieldException error = DeliveryRules.findProtectionError(spec);
        if (error != null) {
            throw error;
        }
        return spec;
    }

    /** {@code node} may omit the ID. */
    private static FlowSpec parseSpec(String id, JsonNode node) {
        if (node instanceof ObjectNode object && !object.hasNonNull("id")) {
            object.put("id", id);
        }
        FlowSpec spec = FlowSpecJson.parseSpec(node);
        if (!spec.getId().equals(id)) {
            throw new InvalidFieldException("id", spec.getId(), "differs from the ID that the request addresses");
        }
        return spec;
    }

    private static BatchResponse mergeResults(Batch batch, Iterator<Outcome> outcomes) {
        List<Result> results = new ArrayList<>();
        for (BatchItem item : batch.items()) {
            ProblemException rejection = item.rejection();
            if (rejection != null) {
                results.add(Result.createRejection(item.id(), rejection));
                continue;
            }
            Outcome outcome = outcomes.next();
            if (outcome.getCode() != Outcome.Code.ACCEPTED) {
                results.add(Result.createRejection(item.id(), ProblemException.forOutcome(outcome)));
            } else if (batch.submit().getDryRun()) {
                results.add(new Result(item.id(), 200, null, null));
            } else {
                results.add(new Result(item.id(), 202, outcome.getRevision(), null));
            }
        }
        return new BatchResponse(results);
    }
}
