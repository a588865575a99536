package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.wire.Batch;
import io.bulkhead.agreement.wire.Digests;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.replication.TokenBucket;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges inputs with the other replicas. Hashes and signature checks are charged to the replica that causes them.
 * What exceeds its share is dropped, like any lost message.
 */
final class InputRelay {
    /** Hashing this many bytes takes as long as one signature check, about 0.1 ms. */
    private static final int BYTES_PER_CHECK = 128 << 10;
    /** An honest replica relays an invalid input only while a revocation spreads. */
    private static final int FORGERY_FACTOR = 20;
    /** Sending an input of this size needlessly costs less than a fetch. */
    private static final int SMALL_INPUT_BYTES = 4 << 10;
    /** For this long after a follower has fetched an account's input, it gets that account's small ones unasked. */
    private static final long PUSH_DURATION_NS = SECONDS.toNanos(1);

    /** A request is repeated long before a large input has arrived, and a second copy would delay the votes. */
    private static final long TRANSIT_NS_PER_BYTE = 40;

    /** The signature checks that one peer may cause. */
    private static final class Share {
        /** Twice what a flood of one account makes an honest follower offer. */
        final TokenBucket offered =
                TokenBucket.withRate(2L * InputQueue.OFFER_BURST_COUNT, 2L * InputQueue.OFFERS_PER_SECOND);
        /** What a flood of one account makes an honest leader propose, with the offers of three followers. */
        final TokenBucket proposed = TokenBucket.withRate(256, 5_000);
        /** The publisher also offers its inputs, so those beyond this are only ordered later. */
        final TokenBucket published = TokenBucket.withRate(32, 50);
    }

    private final Peers peers;
    private final Keyring keyring;
    private final Views views;
    private final InputPool pool;
    private final Voter voter;
    private final List<Share> shares =
            Stream.generate(Share::new).limit(Quorums.REPLICA_COUNT).toList();

    InputRelay(Replica replica, Views views, InputPool pool, Voter voter) {
        peers = replica.peers();
        keyring = replica.keyring();
        this.views = views;
        this.pool = pool;
        this.voter = voter;
    }

    void onMessage(int sender, ReplicaMessage message) {
        for (int index = 0; index < Math.min(message.getInputsCount(), message.getInputDigestsCount()); index++) {
            acceptInput(message.getInputDigests(index), message.getInputs(index), sender);
        }
        if (message.hasPublishedInput()) {
            acceptPublishedInput(message.getPublishedInput(), sender);
        }
        if (message.hasOffer() && views.isLeader() && isWithinLimit(message.getOffer())) {
            acceptOffer(message.getOffer(), sender);
        }
        if (message.hasInputRequest() && peers.mayRequest(sender) && isWithinLimit(message.getInputRequest())) {
            serveInputs(message.getInputRequest(), sender);
        }
    }

    /** Sends each follower the inputs of {@code proposed} that it would probably have to fetch. */
    void pushInputs(Batch proposed) {
        for (Peer peer : peers.getAll()) {
            ReplicaMessage.Builder message = newMessage();
            for (ByteString digest : proposed.getInputDigestsList()) {
                InputSlot slot = Objects.requireNonNull(pool.findSlot(digest));
                if (slot.queue != null
                        && slot.getByteCount() <= SMALL_INPUT_BYTES
                        && slot.queue.wasRequestedSince(peer.getIndex(), peers.getNowNs() - PUSH_DURATION_NS)) {
                    message.addInputDigests(digest).addInputs(slot.getInput());
                }
            }
            if (message.getInputsCount() > 0) {
                peers.send(peer.getIndex(), message);
            }
        }
    }

    private void acceptInput(ByteString digest, SignedInput input, int sender) {
        if (digest.size() != Digest.SIZE_BYTES) {
            return;
        }
        InputSlot slot = pool.findSlot(digest);
        Share share = shares.get(sender);
        TokenBucket checks = sender == views.getLeader() ? share.proposed : share.offered;
        if (slot != null && slot.input == null) {
            // The votes for its batch vouch for the signature.
            storeIfValid(digest, input, checks, false);
        } else if (views.isLeader()) {
            boolean isNeeded = (slot == null || Objects.equals(slot.isAuthentic, false)) && !pool.isObsolete(input);
            if (isNeeded) {
                enqueueSlot(storeIfValid(digest, input, checks, true), sender);
            }
        } else if (slot == null && sender == views.getLeader() && voter.isProposed(digest)) {
            InputSlot stored = storeIfValid(digest, input, checks, true);
            if (stored != null && stored.getByteCount() > SMALL_INPUT_BYTES) {
                voter.recordInputReply();
            }
        }
    }

    private void acceptPublishedInput(SignedInput input, int sender) {
        TokenBucket checks = shares.get(sender).published;
        if (checks.hasToken(peers.getNowNs())
                && input.getSerializedSize() <= SMALL_INPUT_BYTES
                && !pool.isObsolete(input)) {
            ByteString digest = HashedInput.computeDigest(input);
            if (pool.findSlot(digest) == null) {
                enqueueSlot(storeIfValid(digest, input, checks, true), sender);
            }
        }
    }

    private @Nullable InputSlot storeIfValid(
            ByteString digest, SignedInput input, TokenBucket checks, boolean needsSignature) {
        if (!checks.hasToken(peers.getNowNs())) {
            return null;
        }
        HashedInput hashed = new HashedInput(input);
        long cost = 1L + input.getSerializedSize() / BYTES_PER_CHECK;
        if (!hashed.getDigest().equals(digest) || (needsSignature && !keyring.isAuthentic(input, digest))) {
            checks.chargeTokens(FORGERY_FACTOR * cost, peers.getNowNs());
            return null;
        }
        InputSlot slot = pool.storeInput(hashed);
        if (needsSignature) {
            checks.chargeTokens(cost, peers.getNowNs());
            slot.isAuthentic = true;
        }
        return slot;
    }

    /** Moves the offered inputs past their accounts' backlogs, and asks for those that this leader lacks. */
    private void acceptOffer(Digests offer, int sender) {
        TokenBucket checks = shares.get(sender).offered;
        Digests.Builder missing = Digests.newBuilder();
        for (ByteString digest : offer.getDigestsList()) {
            InputSlot slot = pool.findSlot(digest);
            if (!checks.hasToken(peers.getNowNs())) {
                break;
            }
            if (slot == null || slot.input == null) {
                missing.addDigests(digest);
            } else if (needsBatch(slot, offer)) {
                checks.chargeTokens(1 + slot.getByteCount() / BYTES_PER_CHECK, peers.getNowNs());
                if (pool.checkSignature(slot)) {
                    enqueueSlot(slot, sender);
                } else {
                    missing.addDigests(digest);
                }
            }
        }
        if (missing.getDigestsCount() > 0) {
            peers.send(sender, newMessage().setInputRequest(missing));
        }
    }

    /** A follower that has seen the input's batch offers the input only if it has forgotten that batch. */
    private boolean needsBatch(InputSlot slot, Digests offer) {
        return !pool.isObsolete(slot.getInput())
                && (slot.queue == null ? slot.batchIndex <= offer.getBatchIndex() : slot.isAuthentic == null);
    }

    private void enqueueSlot(@Nullable InputSlot slot, int sender) {
        if (slot != null) {
            pool.enqueueSlot(slot, "replica " + sender);
        }
    }

    private void serveInputs(Digests request, int requester) {
        ReplicaMessage.Builder reply = newMessage();
        long byteCount = 0;
        for (ByteString digest : new LinkedHashSet<>(request.getDigestsList())) {
            InputSlot slot = pool.findSlot(digest);
            if (slot != null
                    && slot.input != null
                    && byteCount < EntryDownload.MAX_REPLY_BYTES
                    && peers.getNowNs() >= slot.transitEndNs[requester]) {
                slot.transitEndNs[requester] = peers.getNowNs() + slot.getByteCount() * TRANSIT_NS_PER_BYTE;
                reply.addInputDigests(digest).addInputs(slot.input);
                byteCount += slot.getByteCount();
                if (slot.queue != null) {
                    slot.queue.recordRequest(requester, peers.getNowNs());
                }
            }
        }
        peers.sendReply(requester, reply, byteCount);
    }

    private static boolean isWithinLimit(Digests digests) {
        return digests.getDigestsCount() <= InputPool.MAX_DIGEST_COUNT
                && digests.getDigestsList().stream().allMatch(digest -> digest.size() == Digest.SIZE_BYTES);
    }

    private ReplicaMessage.Builder newMessage() {
        return ReplicaMessage.newBuilder().setGeneration(views.generation);
    }
}
