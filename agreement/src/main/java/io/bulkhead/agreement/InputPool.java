package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.wire.Batch;
import io.bulkhead.agreement.wire.SignedInput;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of one generation: those that wait for a batch, in one queue for each account, and recent ones that a
 * lagging peer may ask for. An input that came straight from its origin is authentic whatever its signature. That is
 * checked only before this replica asks others to accept the input, so a lying origin cannot make an honest replica look wrong.
 */
final class InputPool {
    static final int MAX_DIGEST_COUNT = 2_048;

    /** More than a child's rate limit admits while its inputs wait. */
    private static final long MAX_QUEUE_BYTES = 128 << 20;

    /** Only a peer that lags needs these, and no decision depends on them. */
    private static final long MAX_RETAINED_BYTES =
            Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 16);

    private static final long RETENTION_NS = SECONDS.toNanos(15);

    private final long generation;
    private final Peers peers;
    private final Keyring keyring;
    private final InputSequencer sequencer = new InputSequencer();
    private final Map<ByteString, InputSlot> waiting = new LinkedHashMap<>();
    private final Map<ByteString, InputSlot> retained = new LinkedHashMap<>();
    private final Map<String, InputQueue> queuesByAccount = new HashMap<>();
    /** The queues that are not empty. The one that was served longest ago is first. */
    private final Set<InputQueue> activeQueues = new LinkedHashSet<>();

    private long retainedBytes;

    InputPool(long generation, Peers peers, Keyring keyring) {
        this.generation = generation;
        this.peers = peers;
        this.keyring = keyring;
    }

    void addDirectInput(HashedInput input) {
        InputSlot slot = findSlot(input.getDigest());
        if (slot == null ? input.getInput().getGeneration() == generation : slot.input == null) {
            slot = storeInput(input);
        }
        if (slot != null && slot.queue == null && slot.batchIndex == 0) {
            // Only an unchecked input is subject to its account's share, and is moved ahead by an offer.
            slot.isAuthentic = null;
            enqueueSlot(slot, input.getAccount());
        }
    }

    /** Stores {@code input} in place of any copy with another signature. */
    InputSlot storeInput(HashedInput input) {
        InputSlot slot = removeSlot(input.getDigest());
        slot.input = input.getInput();
        retainSlot(slot);
        return slot;
    }

    /** Makes the input wait for a batch, unless the queue of {@code account} is full. */
    void enqueueSlot(InputSlot slot, String account) {
        InputQueue queue = queuesByAccount.computeIfAbsent(account, unused -> new InputQueue());
        if (queue.byteCount < MAX_QUEUE_BYTES) {
            removeSlot(slot.digest);
            slot.queue = queue;
            slot.sinceNs = peers.getNowNs();
            queue.slots.add(slot);
            queue.byteCount += slot.getByteCount();
            activeQueues.add(queue);
            waiting.put(slot.digest, slot);
        }
    }

    /** Ends the input's wait. It is retained, since this replica may have voted for a batch that has it. */
    void dequeueSlot(InputSlot slot) {
        retainSlot(removeSlot(slot.digest));
    }

    List<InputQueue> listActiveQueues() {
        return List.copyOf(activeQueues);
    }

    @Nullable
    InputSlot findSlot(ByteString digest) {
        InputSlot slot = waiting.get(digest);
        return slot != null ? slot : retained.get(digest);
    }

    @Nullable
    SignedInput findInput(ByteString digest) {
        InputSlot slot = findSlot(digest);
        return slot == null ? null : slot.input;
    }

    List<ByteString> findMissing(List<ByteString> digests) {
        return digests.stream().filter(digest -> findInput(digest) == null).toList();
    }

    /** Returns whether ordering {@code input} could have no effect. */
    boolean isObsolete(SignedInput input) {
        return input.getGeneration() != generation || sequencer.isObsolete(input);
    }

    boolean checkSignature(InputSlot slot) {
        if (slot.isAuthentic == null) {
            slot.isAuthentic = keyring.isAuthentic(slot.getInput(), slot.digest);
        }
        return slot.isAuthentic;
    }

    /** Keeps the inputs of the proposed {@code batch} until a batch with its index has been delivered. */
    void pinInputs(Batch batch) {
        for (ByteString digest : batch.getInputDigestsList()) {
            InputSlot slot = findSlot(digest);
            if (slot != null) {
                slot.pinnedIndex = Math.max(slot.pinnedIndex, batch.getIndex());
            }
        }
    }

    /** Records that {@code batch} has a quorum of votes, which also vouches for the inputs that have yet to arrive. */
    void markOrdered(Batch batch) {
        for (ByteString digest : batch.getInputDigestsList()) {
            InputSlot slot = removeSlot(digest);
            slot.batchIndex = batch.getIndex();
            slot.proposedView = -1;
            retainSlot(slot);
        }
        pinInputs(batch);
    }

    /** Returns the inputs that the next committed batch, {@code batch}, makes deliverable. */
    List<SignedInput> sequenceInputs(Batch batch) {
        List<SignedInput> ready = new ArrayList<>();
        for (ByteString digest : batch.getInputDigestsList()) {
            sequencer.addInput(Objects.requireNonNull(findInput(digest)), ready);
        }
        return ready;
    }

    boolean hasUnproposed(long view) {
        return activeQueues.stream()
                .anyMatch(queue -> queue.slots.stream()
                        .filter(slot -> slot.proposedView != view)
                        .limit(1)
                        .anyMatch(slot -> slot.isAuthentic != null || queue.bytes.hasToken(peers.getNowNs())));
    }

    /** Returns the inputs of the next batch. It checks at most {@code checkCount} signatures of each account. */
    List<InputSlot> takeUnproposed(long view, long checkCount) {
        List<InputSlot> selected = new ArrayList<>();
        List<InputSlot> rejected = new ArrayList<>();
        for (InputQueue queue : listActiveQueues()) {
            if (selected.size() == MAX_DIGEST_COUNT) {
                break;
            }
            activeQueues.remove(queue);
            activeQueues.add(queue);
            long remainingCount = checkCount;
            for (InputSlot slot : queue.slots) {
                if (slot.proposedView == view) {
                    continue;
                }
                if (isObsolete(slot.getInput())) {
                    rejected.add(slot);
                    continue;
                }
                // An input that is checked already was charged to the follower that offered it.
                boolean isWithinShare = slot.isAuthentic != null
                        || (remainingCount-- > 0 && queue.bytes.tryAcquire(slot.getByteCount(), peers.getNowNs()));
                if (!isWithinShare || selected.size() == MAX_DIGEST_COUNT) {
                    break;
                }
                (checkSignature(slot) ? selected : rejected).add(slot);
            }
        }
        selected.forEach(slot -> slot.proposedView = view);
        rejected.forEach(this::dequeueSlot);
        return selected;
    }

    /** Keeps the inputs of batches after {@code deliveredIndex}. */
    void evictInputs(long deliveredIndex) {
        long expiredNs = peers.getNowNs() - RETENTION_NS;
        waiting.values().stream()
                .takeWhile(slot -> slot.sinceNs <= expiredNs)
                .toList()
                .forEach(this::dequeueSlot);
        Iterator<InputSlot> slots = retained.values().iterator();
        while (slots.hasNext()) {
            InputSlot slot = slots.next();
            if (slot.batchIndex > deliveredIndex || (retainedBytes <= MAX_RETAINED_BYTES && slot.sinceNs > expiredNs)) {
                return;
            }
            if (slot.pinnedIndex <= deliveredIndex) {
                retainedBytes -= slot.getByteCount();
                slots.remove();
            }
        }
    }

    /** Returns a new slot if there is none. */
    private InputSlot removeSlot(ByteString digest) {
        InputSlot slot = waiting.remove(digest);
        if (slot != null) {
            InputQueue queue = Objects.requireNonNull(slot.queue);
            slot.queue = null;
            queue.slots.remove(slot);
            queue.byteCount -= slot.getByteCount();
            if (queue.slots.isEmpty()) {
                activeQueues.remove(queue);
            }
            return slot;
        }
        slot = retained.remove(digest);
        if (slot != null) {
            retainedBytes -= slot.getByteCount();
            return slot;
        }
        return new InputSlot(digest);
    }

    private void retainSlot(InputSlot slot) {
        slot.sinceNs = peers.getNowNs();
        retained.put(slot.digest, slot);
        retainedBytes += slot.getByteCount();
    }
}
