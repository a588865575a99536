package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.wire.ChainRequest;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.agreement.wire.Statement;
import io.bulkhead.agreement.wire.StoreEntry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Fetches the entries that turn the local chain into a certified one. Digests verify them, so any peer may serve. */
final class EntryDownload {
    /** A reply ends with the item that reaches this size. */
    static final int MAX_REPLY_BYTES = 4 << 20;

    private static final long TIMEOUT_NS = MILLISECONDS.toNanos(300);

    private final Peers peers;
    private final EntryChain local;
    private final Map<ByteString, Entry> entries = new HashMap<>();
    private @Nullable ChainRequest request;
    private int source;
    private long deadlineNs;

    EntryDownload(Peers peers, EntryChain local) {
        this.peers = peers;
        this.local = local;
        source = peers.findNextPeer(peers.getSelf()).getIndex();
    }

    /** Moves on to the next peer if the source has not answered in time, and returns whether it did. */
    boolean replaceFailedSource() {
        boolean hasFailed = deadlineNs != 0 && peers.getNowNs() >= deadlineNs;
        if (hasFailed) {
            setSource(peers.findNextPeer(source));
        }
        return hasFailed;
    }

    Peer getSource() {
        return peers.getPeer(source);
    }

    void setSource(Peer peer) {
        source = peer.getIndex();
        request = null;
        deadlineNs = 0;
    }

    boolean isWaiting() {
        return request != null;
    }

    /** Returns the entries of {@code target} that the local chain lacks, or null after requesting some of them. */
    @Nullable
    List<Entry> collectEntries(Statement target) {
        List<Entry> added = new ArrayList<>();
        long index = target.getIndex();
        ByteString digest = target.getDigest();
        long firstIndex = 1;
        while (index >= firstIndex) {
            Entry shared = local.findEntry(index, digest);
            Entry entry = shared != null ? shared : entries.get(digest);
            if (entry == null) {
                requestEntries(index, digest);
                return null;
            }
            firstIndex = Math.max(firstIndex, entry.content().getFirstIndex());
            if (shared == null) {
                added.add(entry);
            }
            // The ancestors of a shared entry are shared too.
            Entry oldest = shared == null ? entry : local.getFirstEntry();
            index = oldest.getIndex() - 1;
            digest = oldest.content().getParentDigest();
        }
        entries.clear();
        setSource(getSource());
        Collections.reverse(added);
        return added;
    }

    void onEntries(List<StoreEntry> reply, int sender) {
        if (request == null) {
            return;
        }
        ByteString expectedDigest = request.getDigest();
        long byteCount = 0;
        long index = request.getIndex();
        for (StoreEntry content : reply) {
            Entry entry = content.getIndex() == index ? Entry.of(content) : null;
            if (entry == null || !entry.digest().equals(expectedDigest)) {
                break;
            }
            entries.put(entry.digest(), entry);
            expectedDigest = content.getParentDigest();
            index--;
            byteCount += entry.getByteCount();
        }
        // Another peer's short reply must not cancel the request that the source is answering.
        if (byteCount > 0 && (sender == source || byteCount >= MAX_REPLY_BYTES || index < request.getLowestIndex())) {
            request = null;
        }
        // Only a full reply earns more time, so a peer cannot prolong the download with short ones.
        if (byteCount >= MAX_REPLY_BYTES) {
            deadlineNs = 0;
        }
    }

    private void requestEntries(long index, ByteString digest) {
        request = ChainRequest.newBuilder()
                .setIndex(index)
                .setDigest(digest)
                .setLowestIndex(index > local.getLastIndex() ? local.getLastIndex() + 1 : 0)
                .build();
        if (deadlineNs == 0) {
            deadlineNs = peers.getNowNs() + peers.extendTimeout(TIMEOUT_NS);
        }
        peers.send(source, ReplicaMessage.newBuilder().setEntryRequest(request));
    }
}
