package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.wire.Batch;
import io.bulkhead.agreement.wire.Digests;
import io.bulkhead.agreement.wire.SignedInput;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of one generation: those that wait for a batch, and recent ones that a lagging peer may ask for. An input
 * that came straight from its origin is authentic whatever its signature. That is checked only before this replica
 * asks others to accept the input, so a lying origin cannot make an honest replica look wrong.
 */
final class InputPool {
    static final int MAX_DIGEST_COUNT = 8_192;

    private static final long MAX_WAITING_BYTES = 256 << 20;
    private static final long MAX_RETAINED_BYTES = 128 << 20;
    private static final int SLOT_OVERHEAD_BYTES = 256;
    private static final long RETENTION_NS = SECONDS.toNanos(15);

    /** Long enough for an input that the leader also heard to be ordered without an offer. */
    private static final long OFFER_DELAY_NS = MILLISECONDS.toNanos(30);

    /** An input that successive leaders refuse, as after the revocation of its key, must not depose more of them. */
    private static final long MAX_WAIT_NS = SECONDS.toNanos(5);

    private static final class Slot {
        @Nullable
        HashedInput input;

        @Nullable
        Boolean isAuthentic;

        long sinceNs;
        long offeredNs;
        long offeredView = -1;
        long proposedView = -1;
        long batchIndex;

        long getByteCount() {
            return SLOT_OVERHEAD_BYTES + (input == null ? 0L : input.getInput().getSerializedSize());
        }
    }

    private final long generation;
    private final Peers peers;
    private final Keyring keyring;
    private final Map<ByteString, Slot> waiting = new LinkedHashMap<>();
    private final Map<ByteString, Slot> retained = new LinkedHashMap<>();
    private long waitingBytes;
    private long retainedBytes;

    InputPool(long generation, Peers peers, Keyring keyring) {
        this.generation = generation;
        this.peers = peers;
        this.keyring = keyring;
    }

    void addDirectInput(HashedInput input) {
        if (!fillSlot(input) && findSlot(input.getDigest()) == null && waitingBytes < MAX_WAITING_BYTES) {
            addWaitingInput(input, null);
        }
    }

    /** Returns false if the input is not authentic. */
    boolean addRelayedInput(HashedInput input) {
        Slot known = findSlot(input.getDigest());
        if (fillSlot(input) || (known != null && !Objects.equals(known.isAuthentic, false))) {
            return true;
        }
        boolean isAuthentic = keyring.isAuthentic(input.getInput(), input.getDigest());
        if (isAuthentic && waitingBytes < 2 * MAX_WAITING_BYTES) {
            addWaitingInput(input, true);
        }
        return isAuthentic;
    }

    @Nullable
    SignedInput findInput(ByteString digest) {
        Slot slot = findSlot(digest);
        return slot == null || slot.input == null ? null : slot.input.getInput();
    }

    List<ByteString> findMissing(List<ByteString> digests) {
        return digests.stream().filter(digest -> findInput(digest) == null).toList();
    }

    /** Records that {@code batch} has a quorum of votes, which also vouches for the inputs that have yet to arrive. */
    void markOrdered(Batch batch) {
        for (ByteString digest : batch.getInputDigestsList()) {
            Slot slot = removeSlot(digest);
            slot.batchIndex = batch.getIndex();
            retainSlot(digest, slot);
        }
    }

    boolean hasUnproposed(long view) {
        return waiting.values().stream().anyMatch(slot -> slot.proposedView != view);
    }

    List<ByteString> takeUnproposed(long view) {
        List<ByteString> digests = selectAuthentic(slot -> slot.proposedView != view);
        digests.forEach(digest -> Objects.requireNonNull(waiting.get(digest)).proposedView = view);
        return digests;
    }

    /** Returns the inputs that the leader of {@code view} should have ordered by now, and notes the first offer. */
    List<ByteString> listOverdue(long view) {
        long nowNs = peers.getNowNs();
        long delayNs = peers.extendTimeout(OFFER_DELAY_NS);
        List<ByteString> digests = selectAuthentic(slot -> nowNs - slot.sinceNs >= delayNs);
        for (ByteString digest : digests) {
            Slot slot = Objects.requireNonNull(waiting.get(digest));
            if (slot.offeredView != view) {
                slot.offeredView = view;
                slot.offeredNs = nowNs;
            } else if (nowNs - slot.offeredNs > MAX_WAIT_NS) {
                retainSlot(digest, removeSlot(digest));
            }
        }
        return digests;
    }

    /** Queues the offered inputs that the leader has, and returns those that it must ask for. */
    List<ByteString> acceptOffer(Digests offer) {
        List<ByteString> missing = new ArrayList<>();
        for (ByteString digest : offer.getDigestsList()) {
            Slot slot = findSlot(digest);
            if (slot == null) {
                missing.add(digest);
            } else if (!waiting.containsKey(digest) && slot.batchIndex <= offer.getBatchIndex()) {
                // The follower has forgotten or never saw the input's batch. A repetition is dropped at delivery.
                if (slot.input != null && checkAuthenticity(slot)) {
                    addWaitingInput(slot.input, true);
                } else {
                    missing.add(digest);
                }
            }
        }
        return missing;
    }

    /** Returns the input that was first offered to the leader of {@code view} and still waits, if there is one. */
    @Nullable
    Omission findOldestOmission(long view) {
        for (Slot slot : waiting.values()) {
            if (slot.offeredView == view && slot.input != null) {
                return new Omission(slot.input.getInput(), peers.getNowNs() - slot.offeredNs);
            }
        }
        return null;
    }

    record Omission(SignedInput input, long ageNs) {}

    /** Keeps the inputs of batches after {@code deliveredIndex}. */
    void evictInputs(long deliveredIndex) {
        Iterator<Slot> slots = retained.values().iterator();
        while (slots.hasNext()) {
            Slot slot = slots.next();
            if (slot.batchIndex > deliveredIndex
                    || (retainedBytes <= MAX_RETAINED_BYTES && peers.getNowNs() - slot.sinceNs < RETENTION_NS)) {
                return;
            }
            retainedBytes -= slot.getByteCount();
            slots.remove();
        }
    }

    /** An input with a bad signature is retained, since this replica may already have voted for a batch that has it. */
    private List<ByteString> selectAuthentic(Predicate<Slot> condition) {
        List<ByteString> selected = new ArrayList<>();
        List<ByteString> rejected = new ArrayList<>();
        waiting.forEach((digest, slot) -> {
            if (selected.size() < MAX_DIGEST_COUNT && condition.test(slot)) {
                (checkAuthenticity(slot) ? selected : rejected).add(digest);
            }
        });
        rejected.forEach(digest -> retainSlot(digest, removeSlot(digest)));
        return selected;
    }

    private boolean checkAuthenticity(Slot slot) {
        HashedInput input = Objects.requireNonNull(slot.input);
        if (slot.isAuthentic == null) {
            slot.isAuthentic = keyring.isAuthentic(input.getInput(), input.getDigest());
        }
        return slot.isAuthentic;
    }

    private @Nullable Slot findSlot(ByteString digest) {
        Slot slot = waiting.get(digest);
        return slot != null ? slot : retained.get(digest);
    }

    private boolean fillSlot(HashedInput input) {
        Slot slot = retained.get(input.getDigest());
        if (slot == null || slot.input != null) {
            return false;
        }
        slot.input = input;
        retainedBytes += input.getInput().getSerializedSize();
        return true;
    }

    private void addWaitingInput(HashedInput input, @Nullable Boolean isAuthentic) {
        if (input.getInput().getGeneration() == generation) {
            Slot slot = new Slot();
            slot.batchIndex = removeSlot(input.getDigest()).batchIndex;
            slot.input = input;
            slot.isAuthentic = isAuthentic;
            slot.sinceNs = peers.getNowNs();
            waiting.put(input.getDigest(), slot);
            waitingBytes += slot.getByteCount();
        }
    }

    /** Returns a new slot if there is none. */
    private Slot removeSlot(ByteString digest) {
        Slot slot = waiting.remove(digest);
        if (slot != null) {
            waitingBytes -= slot.getByteCount();
            return slot;
        }
        slot = retained.remove(digest);
        if (slot != null) {
            retainedBytes -= slot.getByteCount();
            return slot;
        }
        return new Slot();
    }

    private void retainSlot(ByteString digest, Slot slot) {
        slot.sinceNs = peers.getNowNs();
        retained.put(digest, slot);
        retainedBytes += slot.getByteCount();
    }
}
