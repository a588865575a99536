package io.bulkhead.attestation;

import io.bulkhead.agreement.HashedInput;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.transport.Credentials;
import io.bulkhead.transport.DigestSigner;

/** Signs inputs with the key of a process. The origin is the subject of its certificate. Thread-safe. */
public final class CertificateSigner implements InputSigner {
    private final DigestSigner signer;
    private final String origin;

    public CertificateSigner(Credentials credentials) {
        signer = new DigestSigner(credentials);
        origin = credentials.getIdentity().toString();
    }

    @Override
    public SignedInput signInput(SignedInput.Builder input) {
        DigestSigner.SigningKey key = signer.getKey();
        input.setOrigin(origin).setCredential(key.certificate());
        return input.setSignature(key.sign(HashedInput.computeDigest(input))).build();
    }
}
