package io.bulkhead.controller.parent.api;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.controller.parent.update.UpdateEngine;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FieldErrors;
import io.bulkhead.model.FlowLimits;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.InvalidFieldException;
import io.bulkhead.protocol.FlowChange;
import io.bulkhead.protocol.IngressUsage;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.Submit;
import io.bulkhead.protocol.SubmitReply;
import io.bulkhead.routing.BoundaryTopology;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Validates operators' changes and applies them to the flow table. */
public final class RequestHandler {
    /** With more writes or updates than this outstanding, changes are turned away rather than queued. */
    private static final int MAX_BACKLOG = 200_000;

    /**
     * The limit for a batch that changes stored flows, which a client can repeat faster than they install. It is a few
     * seconds of work, so a client that waits for Retry-After leaves the controller busy.
     */
    private static final int MAX_BATCH_BACKLOG = 50_000;

    private final BoundaryTopology topology;
    private final Children children;
    private final FlowTable flows;
    private final UpdateEngine engine;
    private final LogBatch batch;

    public RequestHandler(ParentContext context, UpdateEngine engine) {
        topology = context.topology();
        flows = context.flows();
        batch = context.batch();
        this.engine = engine;
        children = context.children();
    }

    /** The reply must not be sent before this step is committed. */
    public SubmitReply handleSubmit(Submit submit) {
        int backlog = engine.getQueuedCount() + batch.getUncommittedWriteCount();
        boolean isOverloaded = backlog > MAX_BACKLOG
                || (backlog > MAX_BATCH_BACKLOG
                        && submit.getChangesCount() > 1
                        && submit.getChangesList().stream().anyMatch(this::changesStoredFlow));
        if (submit.hasMaxFlowCount()) {
            flows.setMaxFlowCount(submit.getMaxFlowCount());
        }
        FlowQuota quota = new FlowQuota(
                submit,
                flows.countFlows(FlowState.PENDING)
                        + flows.countFlows(FlowState.INSTALLED)
                        + flows.countFlows(FlowState.REFUSED));
        SubmitReply.Builder reply = SubmitReply.newBuilder();
        for (FlowChange change : submit.getChangesList()) {
            reply.addOutcomes(
                    isOverloaded
                            ? buildError(Outcome.Code.OVERLOADED, "", "", backlog + " changes are waiting")
                            : handleChange(change, submit.getDryRun(), quota));
        }
        return reply.build();
    }

    IngressUsage getIngressUsage() {
        IngressUsage.Builder usage = IngressUsage.newBuilder();
        for (Child child : children.getAll()) {
            usage.addEntriesBuilder()
                    .setDomain(child.id)
                    .setFlowCount(child.ingressFlows.size())
                    .setMaxFlowCount(FlowQuota.getMaxFlowCount(child));
        }
        return usage.build();
    }

    private boolean changesStoredFlow(FlowChange change) {
        Flow stored = flows.findById(change.hasPut() ? change.getPut().getId() : change.getDelete());
        return stored != null && !stored.getSpec().equals(change.getPut());
    }

    private Outcome handleChange(FlowChange change, boolean isDryRun, FlowQuota quota) {
        try {
            return change.hasPut() ? handlePut(change, isDryRun, quota) : handleDelete(change, isDryRun);
        } catch (InvalidFieldException e) {
            return buildError(Outcome.Code.INVALID, e.getField(), e.getValue(), e.getDetail());
        }
    }

    private Outcome handlePut(FlowChange change, boolean isDryRun, FlowQuota quota) {
        FlowSpec spec = FlowSpecs.validate(change.getPut());
        checkNames(spec);
        EndpointEntry source = Objects.requireNonNull(topology.findEndpoint(spec.getSource()));
        EndpointEntry destination = Objects.requireNonNull(topology.findEndpoint(spec.getDestination()));
        Flow stored = flows.findById(spec.getId());
        Flow live = stored == null || stored.isDeleteRequested() ? null : stored;
        // Before the precondition, so that the retry of a conditional put succeeds.
        if (live != null && live.getSpec().equals(spec)) {
            return buildAcceptance(live.getRevision());
        }
        if (!meetsPrecondition(change, live)) {
            return buildMismatch(change, live);
        }
        Flow sameMatch = flows.findByMatch(new FlowTable.Match(source, destination, spec));
        if (sameMatch != null && sameMatch != live) {
            return buildDuplicate(spec, sameMatch);
        }
        Flow oppositeMatch =
                spec.getBidirectional() ? flows.findByMatch(new FlowTable.Match(destination, source, spec)) : null;
        if (oppositeMatch != null && oppositeMatch != live) {
            return buildDuplicate(spec, oppositeMatch);
        }
        flows.groups.checkMemberCount(spec.getDiversityGroup(), live);
        Flow flow = sameMatch != null
                        && sameMatch.source.equals(source)
                        && sameMatch.getSpec().getBidirectional() == spec.getBidirectional()
                ? sameMatch
                : null;
        if (flow == null) {
            Child ingress = children.getChild(source.getDomain());
            Outcome rejection = quota.tryAddFlow(
                    spec.getBidirectional()
                            ? List.of(ingress, children.getChild(destination.getDomain()))
                            : List.of(ingress));
            if (rejection != null) {
                return rejection;
            }
        } else if (quota.isFull()
                && spec.getExcludeDomainsCount()
                        > Math.max(
                                FlowLimits.EXCLUSIONS_PER_FLOW, flow.getSpec().getExcludeDomainsCount())) {
            return quota.createTotalRejection();
        }
        if (isDryRun) {
            return buildAcceptance(0);
        }
        return buildAcceptance(
                flow == null ? engine.requests.createFlow(spec) : engine.requests.modifyFlow(flow, spec));
    }

    private Outcome handleDelete(FlowChange change, boolean isDryRun) {
        Flow flow = flows.findById(change.getDelete());
        if (flow == null) {
            return buildError(Outcome.Code.NOT_FOUND, "id", change.getDelete(), "is not a known flow");
        }
        if (flow.isDeleteRequested()) {
            return buildAcceptance(flow.getRevision());
        }
        if (!meetsPrecondition(change, flow)) {
            return buildMismatch(change, flow);
        }
        if (isDryRun) {
            return buildAcceptance(0);
        }
        return buildAcceptance(engine.requests.deleteFlow(flow));
    }

    private void checkNames(FlowSpec spec) {
        FieldErrors errors = new FieldErrors();
        if (topology.findEndpoint(spec.getSource()) == null) {
            errors.addError("source", spec.getSource(), "is not a known endpoint");
        }
        if (topology.findEndpoint(spec.getDestination()) == null) {
            errors.addError("destination", spec.getDestination(), "is not a known endpoint");
        }
        for (String domain : spec.getExcludeDomainsList()) {
            if (topology.findOwner(domain) == BoundaryTopology.NO_DOMAIN) {
                errors.addError("exclude_domains", domain, "is not a known domain");
            }
        }
        errors.throwIfAny();
    }

    private static boolean meetsPrecondition(FlowChange change, @Nullable Flow flow) {
        return !change.hasExpectedRevision() || change.getExpectedRevision() == (flow == null ? 0 : flow.getRevision());
    }

    private static Outcome buildMismatch(FlowChange change, @Nullable Flow flow) {
        String detail = flow == null ? "the flow does not exist" : "the flow is at revision " + flow.getRevision();
        return buildError(
                Outcome.Code.REVISION_MISMATCH, "revision", Long.toString(change.getExpectedRevision()), detail);
    }

    private static Outcome buildDuplicate(FlowSpec spec, Flow other) {
        String detail = "flow " + other.getSpec().getId()
                + (other.getSpec().getSource().equals(spec.getSource())
                        ? " has the same source, destination, protocol and port"
                        : " has the same protocol and port in the opposite direction, and one of the two flows is bidirectional");
        return buildError(Outcome.Code.DUPLICATE_MATCH, "port", Integer.toString(spec.getPort()), detail);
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
