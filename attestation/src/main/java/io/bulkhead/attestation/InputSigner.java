package io.bulkhead.attestation;

import io.bulkhead.agreement.wire.SignedInput;

/** The private key of one origin of inputs. */
public interface InputSigner {
    /** Sets the origin, the credential and the signature of {@code input}, whose other fields are final. */
    SignedInput signInput(SignedInput.Builder input);
}
