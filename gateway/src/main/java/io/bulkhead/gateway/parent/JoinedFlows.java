package io.bulkhead.gateway.parent;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.match.PacketMatches;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowRecord;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Joins the flows that the parent stores for a request with {@code destinations} into one record; see {@link Receivers}. */
final class JoinedFlows {

    /** By the request's ID, and then by the flow's. Only for the requests that have, or lately had, receivers. */
    private final Map<String, Map<String, FlowRecord>> partsById = new HashMap<>();

    private final Deque<FlowRecord> deletedParts = new ArrayDeque<>();

    boolean isPart(FlowRecord flow) {
        FlowSpec spec = flow.getSpec();
        return spec.getDestinationsCount() > 0
                || Receivers.isReceiverId(spec.getId())
                || partsById.containsKey(spec.getId());
    }

    /**
     * Returns the request's record after the change, or null if only flows that it has omitted are known so far.
     *
     * @param previous the request's present record
     */
    @Nullable
    FlowRecord addPart(FlowRecord part, @Nullable FlowRecord previous) {
        String id = Receivers.getRequestId(part.getSpec().getId());
        if (!partsById.containsKey(id)) {
            partsById.put(id, new TreeMap<>());
            if (previous != null && previous.getState() != FlowState.DELETED) {
                partsById.get(id).put(id, previous);
            }
        }
        Map<String, FlowRecord> parts = partsById.get(id);
        parts.put(part.getSpec().getId(), part);
        if (part.getState() == FlowState.DELETED) {
            deletedParts.add(part);
        }
        // The records of one put arrive one by one, and an omitted flow's does not have the new request.
        FlowRecord latest = parts.values().stream()
                .filter(candidate -> !Receivers.isOmitted(candidate.getSpec()))
                .max(Comparator.comparingLong(FlowRecord::getRevision))
                .orElse(null);
        if (latest == null || latest.getRevision() < part.getRevision()) {
            return null;
        }
        FlowRecord.Builder joined =
                latest.getSpec().getDestinationsCount() == 0 ? latest.toBuilder() : joinReceivers(latest, parts);
        for (FlowRecord other : parts.values()) {
            if (other.getDeleteRequested() && other.getState() != FlowState.DELETED) {
                if (servesRefusedReceiver(other, latest, parts)) {
                    for (FlowRecord.Builder receiver : joined.getReceiversBuilderList()) {
                        if (receiver.getSpec()
                                        .getDestination()
                                        .equals(other.getSpec().getDestination())
                                && contradictsHealth(other, receiver.build())) {
                            receiver.setHealth(FlowHealths.REMOVAL_UNCONFIRMED);
                        }
                    }
                } else {
                    joined.setState(FlowState.PENDING).clearRefusal();
                }
                if (!isListed(other, latest) && contradictsHealth(other, joined.build())) {
                    joined.setHealth(FlowHealths.REMOVAL_UNCONFIRMED);
                }
            }
        }
        return joined.setSequence(part.getSequence())
                .setChangedAtMs(part.getChangedAtMs())
                .setCause(part.getCause())
                .build();
    }

    /** The parent keeps a receiver's earlier form while the later one waits for a domain, as any refused put keeps its paths. */
    private static boolean servesRefusedReceiver(
            FlowRecord removedPart, FlowRecord latest, Map<String, FlowRecord> parts) {
        FlowRecord counterpart = parts.get(Receivers.getCounterpartId(removedPart.getSpec()));
        return counterpart != null
                && counterpart.getRevision() == latest.getRevision()
                && counterpart.getRefusal().getReason() == RefusalReason.DOMAIN_UNAVAILABLE
                && PacketMatches.haveSameMatch(removedPart.getSpec(), counterpart.getSpec());
    }

    private static boolean isListed(FlowRecord part, FlowRecord latest) {
        return Receivers.listFlows(Receivers.toRequest(latest.getSpec())).stream()
                .anyMatch(spec -> spec.getId().equals(part.getSpec().getId()));
    }

    /** A removal that is merely in progress does not show while the listed receivers forward. */
    private static boolean contradictsHealth(FlowRecord removedPart, FlowRecord joined) {
        return switch (FlowHealths.computeHealth(removedPart).getLevel()) {
            case UNKNOWN -> true;
            case DOWN -> false;
            default -> FlowHealths.computeHealth(joined).getLevel() == FlowHealth.Level.DOWN;
        };
    }

    private static FlowRecord.Builder joinReceivers(FlowRecord latest, Map<String, FlowRecord> parts) {
        FlowSpec request = Receivers.toRequest(latest.getSpec());
        FlowRecord.Builder joined = FlowRecord.newBuilder()
                .setSpec(request)
                .setRevision(latest.getRevision())
                .setDeleteRequested(latest.getDeleteRequested())
                .setState(latest.getDeleteRequested() ? FlowState.DELETED : FlowState.INSTALLED);
        List<FlowRecord> receivers = Receivers.listFlows(request).stream()
                .map(spec -> getReceiver(spec, latest, parts.get(spec.getId())))
                .toList();

        for (FlowRecord receiver : receivers) {
            if (receiver.getState() == FlowState.PENDING) {
                joined.setState(FlowState.PENDING).clearRefusal();
            } else if (receiver.getState() == FlowState.REFUSED && joined.getState() == FlowState.INSTALLED) {
                joined.setState(FlowState.REFUSED)
                        .setRefusal(receiver.getRefusal().toBuilder()
                                .setDetail("destination " + receiver.getSpec().getDestination() + ": "
                                        + receiver.getRefusal().getDetail()));
            }
            joined.addReceivers(receiver);
        }
        return joined;
    }

    /** The record of the latest revision may not have arrived yet, and a tombstone may have expired. */
    private static FlowRecord getReceiver(FlowSpec spec, FlowRecord latest, @Nullable FlowRecord part) {
        if (part != null && part.getRevision() == latest.getRevision()) {
            return part;
        }
        return (part == null ? FlowRecord.newBuilder() : part.toBuilder())
                .setSpec(spec)
                .setRevision(latest.getRevision())
                .setState(part == null && latest.getDeleteRequested() ? FlowState.DELETED : FlowState.PENDING)
                .build();
    }

    void purgeDeletions(long throughSequence) {
        while (!deletedParts.isEmpty() && deletedParts.getFirst().getSequence() <= throughSequence) {
            FlowRecord part = deletedParts.removeFirst();
            partsById.computeIfPresent(Receivers.getRequestId(part.getSpec().getId()), (id, parts) -> {
                parts.remove(part.getSpec().getId(), part);
                return parts.keySet().stream().allMatch(id::equals) ? null : parts;
            });
        }
    }

    void clear() {
        partsById.clear();
        deletedParts.clear();
    }
}
