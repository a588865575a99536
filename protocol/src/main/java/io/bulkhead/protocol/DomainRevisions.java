package io.bulkhead.protocol;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The entity tag of a domain's status, which lets a release clear only what its operator has seen. */
public final class DomainRevisions {
    /** JavaScript's numbers hold it exactly. */
    private static final long MASK = (1L << 53) - 1;

    private DomainRevisions() {}

    /** Covers the quarantine and the evidence, and not whether the domain is reachable or drained. */
    public static long computeRevision(DomainStatus status) {
        byte[] bytes = DomainStatus.newBuilder()
                .setState(status.getState() == TrustState.QUARANTINED ? TrustState.QUARANTINED : TrustState.SUSPECT)
                .addAllEvidence(status.getEvidenceList())
                .build()
                .toByteArray();
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(bytes))
                            .getLong()
                    & MASK;
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK does not support SHA-256", e);
        }
    }
}
