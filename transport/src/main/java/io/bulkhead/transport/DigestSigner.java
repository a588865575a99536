package io.bulkhead.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.Security;
import java.security.Signature;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.conscrypt.Conscrypt;
import org.jspecify.annotations.Nullable;

/** Signs digests with the present key of a process, in BoringSSL: the JDK's ECDSA is 20 times slower. Thread-safe. */
public final class DigestSigner {
    static final String ALGORITHM = "NONEwithECDSA";
    static final Provider PROVIDER = Conscrypt.newProvider();

    static {
        // A validator of certificates finds its provider by name. The last position keeps every default.
        Security.addProvider(PROVIDER);
    }

    /** A key and its DER certificate, which a rotation replaces together. */
    public static final class SigningKey {
        private final ByteString certificate;
        private final PrivateKey key;

        /** Creating one takes almost half as long as signing. */
        private final Queue<Signature> idleSignatures = new ConcurrentLinkedQueue<>();

        private SigningKey(ByteString certificate, PrivateKey key) {
            this.certificate = certificate;
            this.key = key;
        }

        public ByteString certificate() {
            return certificate;
        }

        public ByteString sign(ByteString digest) {
            try {
                Signature signature = idleSignatures.poll();
                if (signature == null) {
                    signature = Signature.getInstance(ALGORITHM, PROVIDER);
                    signature.initSign(key);
                }
                signature.update(digest.toByteArray());
                byte[] result = signature.sign();
                idleSignatures.add(signature);
                return UnsafeByteOperations.unsafeWrap(result);
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException("cannot sign with " + ALGORITHM, e);
            }
        }
    }

    private final Credentials credentials;
    private @Nullable KeyMaterial material;
    private @Nullable SigningKey key;

    public DigestSigner(Credentials credentials) {
        this.credentials = credentials;
    }

    public synchronized SigningKey getKey() {
        KeyMaterial current = credentials.getMaterial();
        if (key == null || !current.equals(material)) {
            try {
                key = new SigningKey(ByteString.copyFrom(current.certificate().getEncoded()), (PrivateKey)
                        KeyFactory.getInstance("EC", PROVIDER).translateKey(current.key()));
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException("cannot use the key of " + current.getIdentity(), e);
            }
        }
        material = current;
        return key;
    }
}
