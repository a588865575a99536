package io.bulkhead.node;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.bulkhead.agreement.HashedInput;
import io.bulkhead.agreement.Keyring;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.transport.Credentials;
import io.bulkhead.transport.DigestSigner;
import io.bulkhead.transport.DigestVerifier;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.Role;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;

/** A parent replica's keys. A replica's signature is the length of its certificate, the certificate, and the ECDSA value. */
final class CertificateKeyring implements Keyring {
    /** A replica's own inputs only report lost connections. */
    private static final int MAX_REPLICA_INPUT_BYTES = 1 << 10;

    private static final int MAX_VERIFIED_INPUT_COUNT = 1_024;

    /** The signatures that {@link #verifyInAdvance} has accepted, by the input's digest. */
    private final Cache<ByteString, ByteString> verifiedSignatures =
            CacheBuilder.newBuilder().maximumSize(MAX_VERIFIED_INPUT_COUNT).build();

    private final List<String> replicaNames;
    private final DigestSigner signer;
    private final DigestVerifier verifier;

    CertificateKeyring(Credentials credentials, List<String> replicaNames) {
        this.replicaNames = replicaNames;
        signer = new DigestSigner(credentials);
        verifier = new DigestVerifier(credentials);
    }

    @Override
    public ByteString sign(ByteString digest) {
        DigestSigner.SigningKey key = signer.getKey();
        ByteString value = key.sign(digest);
        ByteBuffer signature =
                ByteBuffer.allocate(Short.BYTES + key.certificate().size() + value.size());
        key.certificate().copyTo(signature.putShort((short) key.certificate().size()));
        value.copyTo(signature);
        return UnsafeByteOperations.unsafeWrap(signature.array());
    }

    @Override
    public boolean isSignedWithCurrentKey(ByteString ownSignature) {
        return ownSignature.substring(Short.BYTES).startsWith(signer.getKey().certificate());
    }

    @Override
    public boolean isSignedByReplica(int replica, ByteString digest, ByteString signature) {
        return verifySignature(replica, digest, signature, verifier::isCurrent);
    }

    @Override
    public boolean wasSignedByReplica(int replica, ByteString digest, ByteString signature) {
        return verifySignature(replica, digest, signature, holder -> true);
    }

    private boolean verifySignature(
            int replica, ByteString digest, ByteString signature, Predicate<DigestVerifier.Signer> isAccepted) {
        int valueOffset = signature.size() < Short.BYTES
                ? -1
                : Short.BYTES + signature.asReadOnlyByteBuffer().getShort();
        if (valueOffset < Short.BYTES || valueOffset > signature.size()) {
            return false;
        }
        DigestVerifier.Signer holder = verifier.findSigner(signature.substring(Short.BYTES, valueOffset));
        return holder != null
                && holder.identity().isControllerOf(Identity.PARENT_GROUP)
                && replicaNames.indexOf(holder.identity().name()) == replica
                && isAccepted.test(holder)
                && holder.hasSigned(digest, signature.substring(valueOffset));
    }

    @Override
    public boolean isAuthentic(SignedInput input, ByteString digest) {
        DigestVerifier.Signer holder = verifier.findSigner(input.getCredential());
        return holder != null
                && isOrigin(holder.identity())
                && !(holder.identity().isControllerOf(Identity.PARENT_GROUP)
                        && input.getBody().size() > MAX_REPLICA_INPUT_BYTES)
                && holder.identity().toString().equals(input.getOrigin())
                && verifier.isCurrent(holder)
                && (input.getSignature().equals(verifiedSignatures.getIfPresent(digest))
                        || holder.hasSigned(digest, input.getSignature()));
    }

    /** Makes a later {@link #isAuthentic} of {@code input} cheap. Thread-safe. */
    void verifyInAdvance(HashedInput input) {
        if (isAuthentic(input.getInput(), input.getDigest())) {
            verifiedSignatures.put(input.getDigest(), input.getInput().getSignature());
        }
    }

    private static boolean isOrigin(Identity identity) {
        return identity.role() == Role.CONTROLLER
                || identity.role() == Role.GATEWAY
                || identity.isAdministratorOf(Identity.PARENT_GROUP);
    }
}
