package io.bulkhead.controller.parent.api;

import io.bulkhead.protocol.DomainRevisions;
import io.bulkhead.protocol.DomainStatus;
import io.bulkhead.protocol.Evidence;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.SetQuarantine;
import java.util.function.Consumer;

/** Evaluates {@code If-Match} on the release of a domain. */
public final class ReleaseCondition {
    private ReleaseCondition() {}

    /** Passes {@code request} to {@code releaser} if {@code status} meets its condition. */
    public static Outcome applyIfMet(SetQuarantine request, DomainStatus status, Consumer<SetQuarantine> releaser) {
        if (DomainRevisions.computeRevision(status) != request.getExpectedRevision()) {
            return RequestHandler.buildError(
                    Outcome.Code.REVISION_MISMATCH,
                    "revision",
                    Long.toString(request.getExpectedRevision()),
                    "the domain's quarantine or evidence has changed since");
        }
        releaser.accept(request.toBuilder()
                .addAllSeenEvidenceKinds(
                        status.getEvidenceList().stream().map(Evidence::getKind).toList())
                .build());
        return Outcome.getDefaultInstance();
    }

    /** Returns whether a region has evidence that it had not reported when the top group evaluated the condition. */
    public static boolean hasUnseenEvidence(SetQuarantine request, DomainStatus status) {
        return request.hasExpectedRevision()
                && !status.getEvidenceList().stream()
                        .map(Evidence::getKind)
                        .allMatch(request.getSeenEvidenceKindsList()::contains);
    }
}
