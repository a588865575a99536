package io.bulkhead.controller.parent.api;

import com.google.common.collect.Lists;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.MemberLimits;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Counters;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.controller.parent.update.StateRecovery;
import io.bulkhead.controller.parent.update.UpdateEngine;
import io.bulkhead.model.DeliveryRules;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FieldErrors;
import io.bulkhead.model.FlowOverlay;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.FlowWeights;
import io.bulkhead.model.InvalidFieldException;
import io.bulkhead.model.match.EndpointRules;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.DiscardOrphans;
import io.bulkhead.protocol.FlowChange;
import io.bulkhead.protocol.IngressUsage;
import io.bulkhead.protocol.ListOrphans;
import io.bulkhead.protocol.OrphanPage;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.Submit;
import io.bulkhead.protocol.SubmitReply;
import io.bulkhead.routing.BoundaryTopology;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Validates operators' changes and applies them to the flow table. */
public final class RequestHandler {
    /** With more writes or updates than this outstanding, as {@link BacklogShares} counts them, changes are turned away rather than queued. */
    private static final int MAX_BACKLOG = 200_000;

    /**
     * The limit for a batch that changes stored flows, which a client can repeat faster than they install. It is a few
     * seconds of work, so a client that waits for Retry-After leaves the controller busy.
     */
    private static final int MAX_BATCH_BACKLOG = 50_000;

    /** The revision of a flow that a dry run has changed. No precondition names it. */
    private static final long UNISSUED_REVISION = -1;

    private static final Outcome UNKNOWN_ORPHAN =
            buildError(Outcome.Code.NOT_FOUND, "id", "", "is not a present orphan");

    private final BoundaryTopology topology;
    private final Children children;
    private final FlowTable flows;
    private final UpdateEngine engine;
    private final LogBatch batch;
    private final Counters counters;
    private final BacklogShares backlogShares = new BacklogShares();

    public RequestHandler(ParentContext context, UpdateEngine engine) {
        topology = context.topology();
        flows = context.flows();
        batch = context.batch();
        counters = context.counters();
        this.engine = engine;
        children = context.children();
    }

    /** The reply must not be sent before this step is committed. */
    public SubmitReply handleSubmit(Submit submit, String owner) {
        int backlog = engine.getQueuedCount() + batch.getUncommittedWriteCount();
        long charge = backlogShares.computeCharge(owner, backlog);
        boolean isOverloaded = charge > MAX_BACKLOG
                || (charge > MAX_BATCH_BACKLOG
                        && submit.getChangesCount() > 1
                        && submit.getChangesList().stream().anyMatch(this::changesStoredFlow));
        if (submit.hasMaxFlowCount()) {
            flows.setMaxFlowCount(submit.getMaxFlowCount());
        }
        FlowQuota quota = new FlowQuota(children, submit, flows.weights);
        // A dry run records its changes here, and any other request in the flow table.
        FlowOverlay overlay = new FlowOverlay(new StoredFlows(topology, flows));
        SubmitReply.Builder reply = SubmitReply.newBuilder();
        for (FlowChange change : submit.getChangesList()) {
            reply.addOutcomes(
                    isOverloaded
                            ? buildError(Outcome.Code.OVERLOADED, "", "", backlog + " changes are waiting")
                            : handleChange(change, submit.getDryRun(), overlay, quota));
        }
        if (!submit.getDryRun()) {
            backlogShares.addChanges(owner, (int) reply.getOutcomesList().stream()
                    .filter(outcome -> outcome.getCode() == Outcome.Code.ACCEPTED)
                    .count());
        }
        return reply.build();
    }

    IngressUsage getIngressUsage() {
        IngressUsage.Builder usage = IngressUsage.newBuilder().setFlowCount(flows.weights.getTotalWeight());
        for (Child child : children.getAll()) {
            usage.addEntriesBuilder()
                    .setDomain(child.id)
                    .setFlowCount(flows.weights.getChildWeight(child.number, child.isRegion))
                    .setMaxFlowCount(child.getMaxFlowCount());
            for (MemberLimits.Limit limit : child.memberLimits.getLimits()) {
                usage.addMembersBuilder()
                        .setDomain(limit.id())
                        .setFlowCount(child.memberLimits.computeWeight(limit))
                        .setMaxFlowCount(limit.maxFlowCount())
                        .addAllEndpoints(Lists.transform(limit.endpoints(), EndpointEntry::getId));
            }
        }
        return usage.build();
    }

    OrphanPage listOrphans(ListOrphans request) {
        return engine.recovery
                .orphans
                .table
                .listOrphans(request)
                .addAllUnreadDomains(engine.recovery.listUnreadChildren())
                .build();
    }

    /** The reply must not be sent before this step is committed. */
    SubmitReply discardOrphans(DiscardOrphans request) {
        SubmitReply.Builder reply = SubmitReply.newBuilder();
        for (String id : request.getIdsList()) {
            reply.addOutcomes(
                    engine.recovery.orphans.discardOrphan(id) ? Outcome.getDefaultInstance() : UNKNOWN_ORPHAN);
        }
        return reply.build();
    }

    private boolean changesStoredFlow(FlowChange change) {
        Flow stored =
                StoredFlows.findLatest(flows, change.hasPut() ? change.getPut().getId() : change.getDelete());
        return stored != null && !Objects.equals(change.getPut(), StoredFlows.findSpec(stored));
    }

    private Outcome handleChange(FlowChange change, boolean isDryRun, FlowOverlay overlay, FlowQuota quota) {
        try {
            return change.hasPut()
                    ? handlePut(change, isDryRun, overlay, quota)
                    : handleDelete(change, isDryRun, overlay);
        } catch (InvalidFieldException e) {
            return buildError(Outcome.Code.INVALID, e);
        }
    }

    private Outcome handlePut(FlowChange change, boolean isDryRun, FlowOverlay overlay, FlowQuota quota) {
        FlowSpec spec = FlowSpecs.validate(change.getPut());
        InvalidFieldException rateError =
                DeliveryRules.findRateError(spec, Network.getHostMtu(topology.getInventory()));
        if (rateError != null) {
            throw rateError;
        }
        checkNames(spec);
        FlowSpec stored = overlay.findById(spec.getId());
        long revision = stored == null ? 0 : getRevision(spec.getId(), overlay);
        if (!meetsPrecondition(change, revision)) {
            return buildMismatch(change, revision);
        }
        // A new revision replaces an invalid flow, or an orphan that may supersede the stored one.
        if (stored != null
                && spec.equals(stored)
                && flows.listByRequestId(spec.getId()).stream()
                        .noneMatch(flow -> (flow.isInvalid() && !flow.isDeleteRequested())
                                || (!isDryRun && StateRecovery.needsNewRevision(flow, counters)))) {
            return buildAcceptance(isDryRun ? 0 : revision);
        }
        Set<String> replacedIds = listReplacedIds(spec, overlay);
        Outcome rejection = admitPut(spec, stored, replacedIds, overlay, quota);
        if (rejection != null) {
            return rejection;
        }
        if (isDryRun) {
            replacedIds.forEach(overlay::deleteFlow);
            overlay.putFlow(spec);
            return buildAcceptance(0);
        }
        Outcome.Builder outcome = Outcome.newBuilder();
        for (String id : replacedIds) {
            outcome.addSideEffectsBuilder()
                    .setAction("flow.delete")
                    .setSubject(id)
                    .setDetail("replaced by " + spec.getId())
                    .setRevision(engine.requests.deleteRequest(id));
        }
        return outcome.setRevision(engine.requests.putRequest(spec)).build();
    }

    /**
     * Returns the restored flows that a put of {@code spec} deletes, because it takes an orphan over for whose packets they are refused.
     * The lost log must have deleted them, or changed their matches.
     */
    private Set<String> listReplacedIds(FlowSpec spec, FlowOverlay overlay) {
        if (!engine.recovery.orphans.hasMatch(spec)) {
            return Set.of();
        }
        Set<String> ids = overlay.listOverlappingIds(spec);
        ids.removeIf(id -> overlay.hasChange(id)
                || flows.listByRequestId(id).stream()
                        .noneMatch(flow ->
                                StateRecovery.isSuperseded(flow) && !counters.isRevisionAfterLoss(flow.getRevision())));
        return ids;
    }

    /** Returns why {@code spec} cannot replace {@code stored}, or null. Counts what it adds in {@code quota}. */
    private @Nullable Outcome admitPut(
            FlowSpec spec, @Nullable FlowSpec stored, Set<String> replacedIds, FlowOverlay overlay, FlowQuota quota) {
        InvalidFieldException matchConflict = overlay.findMatchConflict(spec, replacedIds);
        if (matchConflict != null) {
            return buildError(Outcome.Code.DUPLICATE_MATCH, matchConflict);
        }
        InvalidFieldException groupConflict = overlay.findGroupConflict(spec);
        if (groupConflict != null) {
            return buildError(Outcome.Code.INVALID, groupConflict);
        }
        return quota.tryAddCharge(FlowWeights.computeCharge(stored, spec, topology::getEndpoint));
    }

    private Outcome handleDelete(FlowChange change, boolean isDryRun, FlowOverlay overlay) {
        String id = change.getDelete();
        if (flows.listByRequestId(id).isEmpty() && !overlay.hasChange(id)) {
            return buildError(Outcome.Code.NOT_FOUND, "id", id, "is not a known flow");
        }
        long revision = getRevision(id, overlay);
        if (overlay.findById(id) == null) {
            // A read shows the revision of a pending delete, so that one matches too.
            boolean namesPendingDelete =
                    change.getExpectedRevision() == revision && getFlow(id).getState() != FlowState.DELETED;
            return meetsPrecondition(change, 0) || namesPendingDelete
                    ? buildAcceptance(isDryRun ? 0 : revision)
                    : buildMismatch(change, 0);
        }
        if (!meetsPrecondition(change, revision)) {
            return buildMismatch(change, revision);
        }
        if (isDryRun) {
            overlay.deleteFlow(id);
            return buildAcceptance(0);
        }
        return buildAcceptance(engine.requests.deleteRequest(id));
    }

    private Flow getFlow(String id) {
        return Objects.requireNonNull(StoredFlows.findLatest(flows, id));
    }

    private long getRevision(String id, FlowOverlay overlay) {
        return overlay.hasChange(id) ? UNISSUED_REVISION : getFlow(id).getPublishedRevision();
    }

    private void checkNames(FlowSpec spec) {
        FieldErrors errors = new FieldErrors();
        new EndpointRules(topology::findEndpoint).checkRequest(spec, errors);
        for (String domain : spec.getExcludeDomainsList()) {
            if (topology.findOwner(domain) == BoundaryTopology.NO_DOMAIN
                    && !topology.getInventory().getRemovedDomainsList().contains(domain)) {
                errors.addError("exclude_domains", domain, "is not a known domain");
            }
        }
        errors.throwIfAny();
    }

    /** {@code revision} is 0 if there is no flow. A retry is not checked again: its idempotency key has a reply. */
    private static boolean meetsPrecondition(FlowChange change, long revision) {
        return change.hasExpectedRevision()
                ? change.getExpectedRevision() == revision
                : !change.getMustExist() || revision != 0;
    }

    private static Outcome buildMismatch(FlowChange change, long revision) {
        String detail = "the flow is at revision " + revision;
        if (revision == 0) {
            detail = "the flow does not exist";
        } else if (revision == UNISSUED_REVISION) {
            detail = "an earlier request of the batch changes the flow";
        }
        return buildError(
                Outcome.Code.REVISION_MISMATCH,
                "revision",
                change.getMustExist() ? "*" : Long.toString(change.getExpectedRevision()),
                detail);
    }

    private static Outcome buildError(Outcome.Code code, InvalidFieldException error) {
        return buildError(code, error.getField(), error.getValue(), error.getDetail());
    }

    private static Outcome buildAcceptance(long revision) {
        return Outcome.newBuilder().setRevision(revision).build();
    }

    public static Outcome buildError(Outcome.Code code, String field, String value, String detail) {
        return Outcome.newBuilder()
                .setCode(code)
                .setField(field)
                .setValue(value)
                .setDetail(detail)
                .build();
    }
}
