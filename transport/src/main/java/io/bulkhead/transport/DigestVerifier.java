package io.bulkhead.transport;

import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRLEntry;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks the signatures of {@link DigestSigner}. Its arguments are untrusted, and it never throws. Not thread-safe. */
public final class DigestVerifier {
    private static final int MAX_CERTIFICATE_BYTES = 1_900;
    private static final int MAX_CACHED_CERTIFICATE_COUNT = 10_000;

    /** The holder of a certificate that the authority issued. */
    public record Signer(Identity identity, X509Certificate certificate, PublicKey key) {
        public boolean hasSigned(ByteString digest, ByteString signature) {
            try {
                Signature verifier = Signature.getInstance(DigestSigner.ALGORITHM, DigestSigner.PROVIDER);
                verifier.initVerify(key);
                verifier.update(digest.toByteArray());
                return verifier.verify(signature.toByteArray());
            } catch (GeneralSecurityException | RuntimeException e) {
                return false;
            }
        }
    }

    private final Credentials credentials;
    private final Map<ByteString, Signer> signersByCertificate = new HashMap<>();

    public DigestVerifier(Credentials credentials) {
        this.credentials = credentials;
    }

    /** Returns null unless the authority issued {@code certificate}, which may have expired or been revoked since. */
    public @Nullable Signer findSigner(ByteString certificate) {
        // The holder of a certificate can vary its encoding.
        if (signersByCertificate.size() > MAX_CACHED_CERTIFICATE_COUNT) {
            signersByCertificate.clear();
        }
        return certificate.size() > MAX_CERTIFICATE_BYTES
                ? null
                : signersByCertificate.computeIfAbsent(certificate, this::parseSigner);
    }

    /** Returns whether the certificate of {@code signer} is neither expired nor revoked. */
    public boolean isCurrent(Signer signer) {
        return wasCurrent(signer, Long.MAX_VALUE);
    }

    /** Like {@link #isCurrent}, but ignores the revocations after {@code revocationTimeMs}. */
    public boolean wasCurrent(Signer signer, long revocationTimeMs) {
        X509CRLEntry revocation = credentials.getMaterial().revocations().getRevokedCertificate(signer.certificate);
        return Instant.now().isBefore(signer.certificate.getNotAfter().toInstant())
                && (revocation == null || getTimeMs(revocation) > revocationTimeMs);
    }

    /** Returns the time of the last revocation, or 0 if there has been none. */
    public long getRevocationTimeMs() {
        Set<? extends X509CRLEntry> entries =
                credentials.getMaterial().revocations().getRevokedCertificates();
        return entries == null
                ? 0
                : entries.stream().mapToLong(DigestVerifier::getTimeMs).max().orElse(0);
    }

    private static long getTimeMs(X509CRLEntry revocation) {
        return revocation.getRevocationDate().toInstant().toEpochMilli();
    }

    private @Nullable Signer parseSigner(ByteString encoded) {
        try {
            X509Certificate certificate =
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(encoded.newInput());
            certificate.verify(credentials.getMaterial().authority().getPublicKey(), DigestSigner.PROVIDER);
            return new Signer(Identity.fromSubject(certificate.getSubjectX500Principal()), certificate, (PublicKey)
                    KeyFactory.getInstance("EC", DigestSigner.PROVIDER).translateKey(certificate.getPublicKey()));
        } catch (GeneralSecurityException | RuntimeException e) {
            return null;
        }
    }
}
