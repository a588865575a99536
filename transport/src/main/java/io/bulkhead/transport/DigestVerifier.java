package io.bulkhead.transport;

import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Checks the signatures of {@link DigestSigner}. Its arguments are untrusted, and it never throws. Thread-safe. */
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
    private final Map<ByteString, Signer> signersByCertificate = new ConcurrentHashMap<>();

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
        return Instant.now().isBefore(signer.certificate.getNotAfter().toInstant())
                && !credentials.getMaterial().revocations().isRevoked(signer.certificate);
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
