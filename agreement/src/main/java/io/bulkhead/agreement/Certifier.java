package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.wire.Certificate;
import io.bulkhead.agreement.wire.Signature;
import io.bulkhead.agreement.wire.Statement;
import io.bulkhead.agreement.wire.Statement.Kind;
import io.bulkhead.replication.TokenBucket;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Signs statements, and assembles certificates from the signatures that verify. */
final class Certifier {
    static final int MAX_REASON_LENGTH = 200;

    private static final int MAX_SIGNATURE_BYTES = 2_048;
    private static final int MAX_CACHED_COUNT = 256;

    /** After a bad signature, its sender's are not checked for this long, which bounds the CPU that a liar can use. */
    private static final long PENALTY_NS = MILLISECONDS.toNanos(100);

    /** The votes of a batch, the endorsement of its entry, and a tip. */
    private static final int CHECKS_PER_BATCH = 6;

    private record SignedStatement(Statement statement, Signature signature, boolean acceptsRevokedKey) {}

    private final Peers peers;
    private final Keyring keyring;
    private final Map<SignedStatement, Boolean> results = new LinkedHashMap<>();
    private final long[] penaltyEndNs = new long[Quorums.REPLICA_COUNT];

    /** By sender. A liar can produce any number of valid signatures of its own. */
    private final List<TokenBucket> checks = Stream.generate(() -> TokenBucket.withRate(64, 1_000))
            .limit(Quorums.REPLICA_COUNT)
            .toList();

    Certifier(Peers peers, Keyring keyring) {
        this.peers = peers;
        this.keyring = keyring;
    }

    static boolean isPresent(Certificate certificate) {
        return certificate.hasStatement();
    }

    static boolean isWellFormed(Statement statement, Signature signature) {
        return signature.getReplica() >= 0
                && signature.getReplica() < Quorums.REPLICA_COUNT
                && signature.getValue().size() <= MAX_SIGNATURE_BYTES
                && signature.getReason().length() <= MAX_REASON_LENGTH
                && signature.getReason().chars().noneMatch(Character::isISOControl)
                && signature.getUnknownFields().getSerializedSize() == 0
                && statement.getDigest().size() <= Digest.SIZE_BYTES
                && statement.getUnknownFields().getSerializedSize() == 0;
    }

    Certificate sign(Statement statement) {
        return sign(statement, "");
    }

    Certificate sign(Statement statement, String reason) {
        String text = reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH));
        Signature signature = Signature.newBuilder()
                .setReplica(peers.getSelf())
                .setValue(keyring.sign(Statements.computeDigest(statement, text)))
                .setReason(text)
                .build();
        cacheResult(new SignedStatement(statement, signature, false), true);
        return Certificate.newBuilder()
                .setStatement(statement)
                .addSignatures(signature)
                .build();
    }

    /** Returns {@code own}, a result of {@link #sign}, signed with the current key. The former key may have expired. */
    Certificate renewSignature(Certificate own) {
        return own.getSignaturesCount() == 0
                        || keyring.isSignedWithCurrentKey(own.getSignatures(0).getValue())
                ? own
                : sign(own.getStatement(), own.getSignatures(0).getReason());
    }

    /** Lets each peer cause the checks that one more batch needs. */
    void creditBatch() {
        checks.forEach(bucket -> bucket.addTokens(CHECKS_PER_BATCH));
    }

    /** Starts to collect {@code requiredCount} signatures of {@code statement}. */
    Tally startTally(Statement statement, int requiredCount) {

        return new Tally(statement, requiredCount);
    }

    /** Returns {@code certificate} with exactly {@code requiredCount} valid signatures, or null. */
    @Nullable
    Certificate verify(Certificate certificate, Kind kind, int requiredCount, int sender) {
        return certificate.getStatement().getKind() == kind
                ? startTally(certificate.getStatement(), requiredCount)
                        .add(certificate, sender)
                        .toCertificate()
                : null;
    }

    /** Returns the signature of {@code signer} alone, or null if {@code certificate} has no valid one. */
    @Nullable
    Certificate verifySigner(Certificate certificate, int signer, int sender) {
        return certificate.getSignaturesList().stream()
                .limit(Quorums.REPLICA_COUNT)
                .filter(signature -> signature.getReplica() == signer)
                .findFirst()
                .map(signature -> startTally(certificate.getStatement(), 1)
                        .add(signature, sender)
                        .toCertificate())
                .orElse(null);
    }

    private boolean isValid(SignedStatement key, int sender) {
        Boolean cached = results.get(key);
        if (cached != null) {
            return cached;
        }
        if (peers.getNowNs() < penaltyEndNs[sender]
                || (sender != peers.getSelf() && !checks.get(sender).tryAcquire(1, peers.getNowNs()))) {
            return false;
        }
        Signature signature = key.signature;
        ByteString digest = Statements.computeDigest(key.statement, signature.getReason());
        boolean isValid = key.acceptsRevokedKey
                ? keyring.wasSignedByReplica(signature.getReplica(), digest, signature.getValue())
                : keyring.isSignedByReplica(signature.getReplica(), digest, signature.getValue());
        cacheResult(key, isValid);
        if (!isValid && sender != peers.getSelf()) {
            penaltyEndNs[sender] = peers.getNowNs() + PENALTY_NS;
        }
        return isValid;
    }

    private void cacheResult(SignedStatement key, boolean isValid) {
        results.put(key, isValid);
        if (results.size() > MAX_CACHED_COUNT) {
            results.remove(results.keySet().iterator().next());
        }
    }

    /** The valid signatures of one statement, at most one from each replica. */
    final class Tally {
        private final Statement statement;
        private final int requiredCount;

        private final Map<Integer, Signature> signatures = new TreeMap<>();
        private boolean acceptsRevokedKeys;

        private Tally(Statement statement, int requiredCount) {

            this.statement = statement;
            this.requiredCount = requiredCount;
        }

        Tally setAcceptsRevokedKeys(boolean accepts) {
            acceptsRevokedKeys = accepts;
            return this;
        }

        /** Does nothing if {@code certificate} has another statement. */
        Tally add(Certificate certificate, int sender) {
            if (certificate.getSignaturesCount() <= Quorums.REPLICA_COUNT
                    && certificate.getStatement().equals(statement)) {
                certificate.getSignaturesList().forEach(signature -> add(signature, sender));
            }
            return this;
        }

        /** Returns null if there are too few signatures. */
        @Nullable
        Certificate toCertificate() {
            return signatures.size() < requiredCount
                    ? null
                    : Certificate.newBuilder()
                            .setStatement(statement)
                            .addAllSignatures(signatures.values())
                            .build();
        }

        private Tally add(Signature signature, int sender) {
            if (signatures.size() < requiredCount
                    && !signatures.containsKey(signature.getReplica())
                    && isWellFormed(statement, signature)
                    && isValid(new SignedStatement(statement, signature, acceptsRevokedKeys), sender)) {
                signatures.put(signature.getReplica(), signature);
            }
            return this;
        }
    }
}
