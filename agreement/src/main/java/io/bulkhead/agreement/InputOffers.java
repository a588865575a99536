package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.bulkhead.agreement.wire.Digests;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.agreement.wire.SignedInput;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A follower's defence against censorship: it offers the leader the inputs that wait too long. The leader owes a batch
 * only to those, so each account's offers are paced, and its backlog can make no leader late.
 */
final class InputOffers {
    /** Long enough for an input that the leader also received to be ordered without an offer. */
    private static final long DELAY_NS = MILLISECONDS.toNanos(30);
    /** An account that does not reach the leader has its inputs offered at once, until the leader had this many. */
    private static final int MAX_UNFETCHED_OFFER_COUNT = 4;

    /** Of one account. More could pile up while the leader stalls, and then exceed this replica's share there. */
    private static final int MAX_OPEN_OFFER_COUNT = 16;

    private static final long REPEAT_INTERVAL_NS = MILLISECONDS.toNanos(20);
    /** An input that a leader refuses, as after the revocation of its key, must not count against it for ever. */
    private static final long MAX_WAIT_NS = SECONDS.toNanos(5);

    record Omission(SignedInput input, long ageNs) {}

    private final Peers peers;
    private final Views views;
    private final InputPool pool;
    private final BatchLog log;
    /** The time of each input's first offer in this view. */
    private final Map<InputSlot, Long> offerTimesNs = new LinkedHashMap<>();

    private final Set<InputQueue> forwardedQueues = new HashSet<>();
    private long view;
    private long repeatedNs;

    InputOffers(Peers peers, Views views, InputPool pool, BatchLog log) {
        this.peers = peers;
        this.views = views;
        this.pool = pool;
        this.log = log;
    }

    /** Returns whether an input that arrives now may be due for an offer at once. */
    boolean isForwarding() {
        return !forwardedQueues.isEmpty();
    }

    /** Returns the input that was offered first and still waits, if there is one. */
    @Nullable
    Omission findOldestOmission() {
        return offerTimesNs.entrySet().stream()
                .findFirst()
                .map(offer -> new Omission(offer.getKey().getInput(), peers.getNowNs() - offer.getValue()))
                .orElse(null);
    }

    /** Only a replica that executes knows which inputs are obsolete, so no other offers any. */
    void step(boolean isExecuting) {
        if (view != views.getView() || !isExecuting) {
            view = views.getView();
            offerTimesNs.clear();
            forwardedQueues.clear();
        }
        if (!isExecuting || views.isLeader() || !log.isCurrent(views.getCommittedIndex())) {
            return;
        }
        removeSettledOffers();
        long nowNs = peers.getNowNs();
        boolean isRepeated = offerTimesNs.isEmpty() || nowNs - repeatedNs >= peers.extendTimeout(REPEAT_INTERVAL_NS);
        repeatedNs = isRepeated ? nowNs : repeatedNs;
        int skippedCount = isRepeated ? 0 : offerTimesNs.size();
        pool.listActiveQueues().forEach(this::addOffers);
        if (offerTimesNs.size() > skippedCount) {
            Digests.Builder offer = Digests.newBuilder().setBatchIndex(log.getResolvedIndex());
            offerTimesNs.keySet().stream()
                    .skip(skippedCount)
                    .limit(InputPool.MAX_DIGEST_COUNT)
                    .forEach(slot -> offer.addDigests(slot.digest));
            peers.send(
                    views.getLeader(),
                    ReplicaMessage.newBuilder().setGeneration(views.generation).setOffer(offer));
        }
    }

    private void removeSettledOffers() {
        offerTimesNs.forEach((slot, offeredNs) -> {
            if (slot.queue != null
                    && (pool.isObsolete(slot.getInput()) || peers.getNowNs() - offeredNs > MAX_WAIT_NS)) {
                pool.dequeueSlot(slot);
            }
        });
        offerTimesNs.keySet().removeIf(slot -> slot.queue == null);
    }

    private void addOffers(InputQueue queue) {
        long nowNs = peers.getNowNs();
        boolean isForwarded =
                queue.wasRequestedSince(views.getLeader(), 0) && queue.unfetchedOfferCount < MAX_UNFETCHED_OFFER_COUNT;
        if (isForwarded) {
            forwardedQueues.add(queue);
        } else {
            forwardedQueues.remove(queue);
        }
        long overdueNs = isForwarded ? nowNs : nowNs - peers.extendTimeout(DELAY_NS);
        List<InputSlot> rejected = new ArrayList<>();
        int openCount = 0;
        for (InputSlot slot : queue.slots) {
            if (openCount == MAX_OPEN_OFFER_COUNT
                    || slot.sinceNs > overdueNs
                    || !queue.offers.hasToken(nowNs)
                    || !queue.bytes.hasToken(nowNs)) {
                break;
            }
            if (pool.isObsolete(slot.getInput())) {
                rejected.add(slot);
            } else if (slot.pinnedIndex <= log.getResolvedIndex() && !offerTimesNs.containsKey(slot)) {
                queue.offers.chargeTokens(1, nowNs);
                queue.unfetchedOfferCount++;
                queue.bytes.chargeTokens(slot.getByteCount(), nowNs);
                if (pool.checkSignature(slot)) {
                    offerTimesNs.put(slot, nowNs);
                } else {
                    rejected.add(slot);
                }
            }
            openCount += offerTimesNs.containsKey(slot) ? 1 : 0;
        }
        rejected.forEach(pool::dequeueSlot);
    }
}
