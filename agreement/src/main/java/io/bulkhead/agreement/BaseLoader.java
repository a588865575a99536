package io.bulkhead.agreement;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.wire.Statement;
import io.bulkhead.agreement.wire.StoreEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Holds the store from which a generation starts. It may be behind this replica's tip, or on another branch. */
final class BaseLoader {
    private final Peers peers;
    private final Store store;
    private Statement target = Statement.getDefaultInstance();
    private EntryChain chain = new EntryChain();
    private @Nullable EntryDownload download;

    BaseLoader(Peers peers, Store store) {
        this.peers = peers;
        this.store = store;
    }

    /** Returns the chain that ends at {@code base}, or null while it is being fetched, first from {@code holder}. */
    @Nullable
    EntryChain loadChain(Statement base, int holder) {
        if (!base.equals(target)) {
            target = base;
            chain = store.getChain().copy();
            download = new EntryDownload(peers, chain);
            if (holder != peers.getSelf()) {
                download.setSource(peers.getPeer(holder));
            }
        }
        if (download != null) {
            download.replaceFailedSource();
            List<Entry> added = download.isWaiting() ? null : download.collectEntries(base);
            if (added == null) {
                return null;
            }
            chain.moveTo(base.getIndex(), added);
            download = null;
        }
        return chain;
    }

    @Nullable
    Entry findEntry(long index, ByteString digest) {
        return chain.findEntry(index, digest);
    }

    void onEntries(List<StoreEntry> entries, int sender) {
        if (download != null) {
            download.onEntries(entries, sender);
        }
    }

    /** Frees the entries. */
    void clear() {
        target = Statement.getDefaultInstance();
        chain = new EntryChain();
        download = null;
    }
}
