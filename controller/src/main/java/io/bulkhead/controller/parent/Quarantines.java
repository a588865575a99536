package io.bulkhead.controller.parent;

import io.bulkhead.controller.Decisions;
import io.bulkhead.controller.parent.api.ReleaseCondition;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.DecisionLog;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.inspection.PathInspector;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.protocol.Decision;
import io.bulkhead.protocol.Evidence;
import io.bulkhead.protocol.SetQuarantine;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.routing.BoundaryTopology;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Applies operators' quarantines and releases. One that concerns a region goes to it as a decision. */
public final class Quarantines {
    private final BoundaryTopology topology;
    private final Children children;
    private final TrustRegistry trust;
    private final DecisionLog decisions;
    private final ChildSessions sessions;
    private final PathInspector inspector;

    Quarantines(
            ParentContext context,
            StoreContents store,
            DecisionLog decisions,
            ChildSessions sessions,
            PathInspector inspector) {
        topology = context.topology();
        children = context.children();
        trust = context.trust();
        this.decisions = decisions;
        this.sessions = sessions;
        this.inspector = inspector;
        migrateDeliveries(store, context.batch());
        if (topology.getInventory().hasOutsideDomain()) {
            children.getAll().forEach(this::migrateQuarantine);
        }
    }

    private void migrateDeliveries(StoreContents store, LogBatch batch) {
        new TreeMap<>(store.getTable(LogBatch.QUARANTINE_TABLE)).forEach((key, value) -> {
            SetQuarantine request = LogBatch.parseValue(SetQuarantine.parser(), value);
            Decision.Builder decision = Decision.newBuilder().setRevision(Decisions.UNDELIVERED_LEGACY_REVISION);
            if (topology.findDomain(request.getDomain()) == null) {
                decision.setQuarantine(request);
            } else {
                decision.setReleasedRegion(request.getDomain());
            }
            decisions.acceptDecision(decision.build());
            batch.delete(LogBatch.QUARANTINE_TABLE, key);
        });
    }

    private void migrateQuarantine(Child child) {
        for (Evidence evidence : trust.getStatus(child).getEvidenceList()) {
            if (evidence.getKind().equals(TrustRegistry.OPERATOR_EVIDENCE)) {
                decisions.acceptDecision(Decision.newBuilder()
                        .setRevision(Decisions.APPLIED_LEGACY_REVISION)
                        .setIssuedAtMs(evidence.getObservedAtMs())
                        .setQuarantine(SetQuarantine.newBuilder()
                                .setDomain(child.id)
                                .setQuarantined(true)
                                .setReason(evidence.getDetail()))
                        .build());
            }
        }
    }

    /** Only in the top group. {@code request} must name a child, or a domain in one. */
    public void applyRequest(SetQuarantine request) {
        DomainEntry child = topology.findDomain(request.getDomain());
        if (child == null) {
            if (!request.getQuarantined()) {
                trust.release(topology.findLeaf(request.getDomain()));
            }
            Decision previous = decisions.findQuarantine(request.getDomain());
            // The time of the first request identifies the evidence, also after the region has lost its disks.
            boolean isRepeat = previous != null
                    && previous.getQuarantine().getQuarantined()
                    && request.getQuarantined()
                    && (request.getReason().isEmpty()
                            || request.getReason()
                                    .equals(previous.getQuarantine().getReason()));
            decisions.issueDecision(
                    isRepeat
                            ? Objects.requireNonNull(previous).toBuilder()
                            : Decision.newBuilder().setQuarantine(request));
        } else {
            applyQuarantine(
                    children.getChild(child.getNumber()),
                    Decision.newBuilder().setQuarantine(request).build(),
                    decisions::issueDecision);
        }
    }

    /** Only in a region. Ignores a decision that is no quarantine or release of this region or of a child. */
    public void applyDecision(Decision decision) {
        Consumer<Decision.Builder> releaseSender = release -> decisions.acceptDecision(
                release.setRevision(decision.getRevision()).build());
        DomainEntry entry = topology.findDomain(decision.getQuarantine().getDomain());
        if (decision.hasQuarantine() && entry != null) {
            applyQuarantine(children.getChild(entry.getNumber()), decision, releaseSender);
        } else if (decision.hasReleasedRegion()) {
            // This region may have told its children lies, ignored them, or penalized them for its faults.
            for (Child child : children.getAll()) {
                trust.discardEvidence(child.number);
                resynchronizeChild(child, releaseSender);
            }
        }
    }

    private void applyQuarantine(Child child, Decision decision, Consumer<Decision.Builder> releaseSender) {
        if (decision.getQuarantine().getQuarantined()) {
            trust.applyQuarantine(child.number, decision);
        } else if (!ReleaseCondition.hasUnseenEvidence(decision.getQuarantine(), trust.getStatus(child))) {
            trust.release(child.number);
            resynchronizeChild(child, releaseSender);
        }
    }

    /** What the child has claimed may be false or damped. A new session replaces all of it. */
    private void resynchronizeChild(Child child, Consumer<Decision.Builder> releaseSender) {
        inspector.onChildReleased(child);
        sessions.endSession(child, "an operator released it or its region");
        if (child.isRegion) {
            releaseSender.accept(Decision.newBuilder().setReleasedRegion(child.id));
        }
    }
}
