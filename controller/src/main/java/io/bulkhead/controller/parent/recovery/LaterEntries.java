package io.bulkhead.controller.parent.recovery;

import com.google.common.hash.Hashing;
import io.bulkhead.controller.parent.state.Counters;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.model.Receivers;
import io.bulkhead.protocol.RelayedRequest;
import io.bulkhead.protocol.SurveyedFlow;
import io.bulkhead.protocol.SurveyedPath;
import java.util.stream.LongStream;

/** Tells whether a surveyed entry is for a later request than the top group's log has for its match. */
public final class LaterEntries {
    /** A child chooses the size of its requests, and must not make its region's Hello too large. */
    private static final int MAX_RELAYED_SPEC_BYTES = 256;

    private LaterEntries() {}

    public static boolean isLater(SurveyedFlow entry, Flow direction, Counters counters) {
        long revision = getRevision(entry);
        if (direction.isDeleteRequested() && hasOtherId(entry, direction)) {
            // The match has passed to another flow, which this delete does not name.
            return true;
        }
        if (revision != 0) {
            return revision > direction.getRevision()
                    && (direction.isDeleteRequested() || getSpecHash(entry) != hashSpec(direction.getSpec()));
        }
        // A switch shows no revision, so only a request that was made since the loss is known to be the later one.
        return !counters.isRevisionAfterLoss(direction.getRevision())
                && entry.getPathsList().stream()
                        .filter(path -> direction.findHeldPath(path.getVersion()) == null)
                        .anyMatch(path -> Path.isChildVersion(direction, path.getVersion())
                                ? !mayHaveEarlierRequest(direction)
                                        && (counters.isFromBackup()
                                                || contradictsRequest(entry, path, direction.getSpec()))
                                : counters.isVersionAfterLog(path.getVersion()));
    }

    /** Returns whether {@code entry} is known to be for a request with another ID than that of {@code direction}. */
    public static boolean hasOtherId(SurveyedFlow entry, Flow direction) {
        return getRevision(entry) != 0 && getIdHash(entry) != hashId(direction.getSpec());
    }

    /** Returns whether the request of {@code direction} is known to have been made after that of {@code entry}. */
    static boolean isEarlier(SurveyedFlow entry, Flow direction, Counters counters) {
        long revision = getRevision(entry);
        return revision != 0
                ? revision < direction.getRevision()
                : counters.isRevisionAfterLoss(direction.getRevision());
    }

    /** Returns whether the log itself shows that the entry may be for an earlier request, whose form it no longer has. */
    private static boolean mayHaveEarlierRequest(Flow direction) {
        return direction.isDeleteRequested()
                ? direction.getPathsRevision() != direction.getOfferedRevision()
                : LongStream.of(direction.getPathsRevision(), direction.getOfferedRevision())
                        .anyMatch(revision -> revision != 0 && revision != direction.getRevision());
    }

    /**
     * A child's versions have no order, and it replaces paths without its parent. So in a log that may be intact, only the entry's
     * form shows a modification.
     */
    private static boolean contradictsRequest(SurveyedFlow entry, SurveyedPath path, FlowSpec spec) {
        return path.getBandwidthKbps() != spec.getBandwidthKbps()
                || QueueClasses.fromPriority(entry.getRequest().getSpec().getPriority())
                        != QueueClasses.fromPriority(spec.getPriority())
                || (entry.getPathsCount() > 1 && spec.getDiversityCount() == 0);
    }

    public static RelayedRequest relayRequest(SurveyedFlow entry) {
        FlowSpec spec = getSpec(entry);
        return RelayedRequest.newBuilder()
                .setSpec(spec.getSerializedSize() <= MAX_RELAYED_SPEC_BYTES ? spec : FlowSpec.getDefaultInstance())
                .setRevision(getRevision(entry))
                .setSpecHash(getSpecHash(entry))
                .setIdHash(getIdHash(entry))
                .build();
    }

    /** Returns the revision of the request that the entry's domain has, or 0 if it has lost that. */
    static long getRevision(SurveyedFlow entry) {
        return entry.hasRelayedRequest()
                ? entry.getRelayedRequest().getRevision()
                : entry.getRequest().getRevision();
    }

    /** Returns the request that the entry's domain has, which is incomplete if that has lost it or a region could not relay it. */
    static FlowSpec getSpec(SurveyedFlow entry) {
        return entry.hasRelayedRequest()
                ? entry.getRelayedRequest().getSpec()
                : entry.getRequest().getSpec();
    }

    private static long getSpecHash(SurveyedFlow entry) {
        return entry.hasRelayedRequest()
                ? entry.getRelayedRequest().getSpecHash()
                : hashSpec(entry.getRequest().getSpec());
    }

    private static long getIdHash(SurveyedFlow entry) {
        return entry.hasRelayedRequest()
                ? entry.getRelayedRequest().getIdHash()
                : hashId(entry.getRequest().getSpec());
    }

    private static long hashId(FlowSpec spec) {
        return Hashing.farmHashFingerprint64()
                .hashUnencodedChars(Receivers.getRequestId(spec.getId()))
                .asLong();
    }

    private static long hashSpec(FlowSpec spec) {
        return Hashing.farmHashFingerprint64().hashBytes(spec.toByteArray()).asLong();
    }
}
