package io.bulkhead.agreement;

import io.bulkhead.agreement.wire.Certificate;
import io.bulkhead.agreement.wire.DiskState;
import io.bulkhead.agreement.wire.Shutdown;
import io.bulkhead.agreement.wire.Statement;
import io.bulkhead.agreement.wire.Statement.Kind;
import io.bulkhead.agreement.wire.StoreEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * This replica's copy of the store. Its tip only advances, and only to an entry that two replicas have endorsed, so a
 * replica can prove its tip to the others and a liar cannot invent one.
 */
final class Store {
    /** A replica that copies this many entries after its start is a witness, and has no use for the disk's index. */
    private static final int MAX_UNINDEXED_ENTRY_COUNT = 64;

    private final Peers peers;
    private final Certifier certifier;
    private final Effects effects;
    private final EntryChain chain;
    private final EntryDownload download;
    private List<StoreEntry> unwrittenEntries = new ArrayList<>();
    private StoreIndex diskIndex;
    private DiskState state;
    private DiskState durableState;
    private @Nullable DiskState writtenState;
    private long writeStartNs;
    private @Nullable Certificate downloadTarget;
    private Certificate tipEndorsement = Certificate.getDefaultInstance();

    Store(Peers peers, Certifier certifier, Effects effects, IndexedDisk disk) {
        this.peers = peers;
        this.certifier = certifier;
        this.effects = effects;
        state = disk.state.toBuilder()
                .clearShutdown()
                .setRefilling(disk.state.getRefilling() || disk.state.equals(DiskState.getDefaultInstance()))
                .build();
        durableState = disk.state;
        chain = disk.chain;
        diskIndex = disk.index;
        download = new EntryDownload(peers, chain);
    }

    EntryChain getChain() {
        return chain;
    }

    /** Returns an index of {@code base}. After a restart, that of the disk has most of it. */
    StoreIndex createIndex(EntryChain base) {
        StoreIndex index = diskIndex.moveTo(base);
        diskIndex = new StoreIndex();
        return index;
    }

    DiskState getState() {
        return state;
    }

    DiskState getDurableState() {
        return durableState;
    }

    void setGeneration(long generation, Certificate proof) {
        state = state.toBuilder()
                .setGeneration(generation)
                .setGenerationProof(proof)
                .setRestored(state.getRestored() && !Certifier.isPresent(proof))
                .build();
    }

    void finishRefill() {
        state = state.toBuilder().clearRefilling().build();
    }

    void setShutdown(Shutdown shutdown) {
        state = state.toBuilder().setShutdown(shutdown).build();
    }

    /** {@code added} has the entries of the chain of {@code tip} that the present chain lacks. */
    void advanceTip(Certificate tip, List<Entry> added) {
        chain.moveTo(tip.getStatement().getIndex(), added);
        if (diskIndex.getLastIndex() > 0
                && chain.getLastIndex() > diskIndex.getLastIndex() + MAX_UNINDEXED_ENTRY_COUNT) {
            diskIndex = new StoreIndex();
        }
        added.forEach(entry -> unwrittenEntries.add(entry.content()));
        state = state.toBuilder().setTip(tip).clearRestored().build();
    }

    /** Returns this replica's signature of its tip. It lets peers prove a tip whose stored signatures were revoked. */
    Certificate endorseTip() {
        Statement tip = state.getTip().getStatement();
        tipEndorsement = tipEndorsement.getStatement().equals(tip)
                ? certifier.renewSignature(tipEndorsement)
                : certifier.sign(tip);
        return tipEndorsement;
    }

    /** Returns a certificate of {@code tip} that verifies now, or null. The empty store needs no signature. */
    @Nullable
    Certificate proveTip(Certificate tip, int sender) {
        return proveTip(tip, sender, false);
    }

    private @Nullable Certificate proveTip(Certificate tip, int sender, boolean acceptsRevokedKeys) {

        if (!Certifier.isPresent(tip)) {
            return Certificate.getDefaultInstance();
        }
        if (tip.getStatement().getKind() != Kind.ENDORSEMENT) {
            return null;
        }
        Certifier.Tally tally = certifier
                .startTally(tip.getStatement(), Quorums.WEAK_QUORUM)
                .setAcceptsRevokedKeys(acceptsRevokedKeys)
                .add(tip, sender);
        peers.getAll().forEach(peer -> tally.add(peer.getStatus().getEndorsement(), peer.getIndex()));
        return tally.add(tipEndorsement, peers.getSelf()).toCertificate();
    }

    /**
     * Copies the entries of the peers whose tips are ahead, and after {@code floor}.
     *
     * @param acceptsRevokedKeys lets a liar that has a revoked key forge a tip, so it needs the operator's permission
     */
    void followPeers(Position floor, boolean acceptsRevokedKeys) {
        if (download.replaceFailedSource()) {
            downloadTarget = null;
        }
        while (!download.isWaiting()) {
            Certificate target = downloadTarget != null && isAhead(downloadTarget, floor)
                    ? downloadTarget
                    : findPeerTip(floor, acceptsRevokedKeys);
            downloadTarget = target;
            if (target == null) {
                return;
            }
            List<Entry> added = download.collectEntries(target.getStatement());
            if (added != null) {
                advanceTip(target, added);
            }
        }
    }

    void onEntries(List<StoreEntry> entries, int sender) {
        download.onEntries(entries, sender);
    }

    void startWrite() {
        if (writtenState == null && !state.equals(durableState)) {
            writtenState = state;
            writeStartNs = peers.getNowNs();
            effects.write(new DiskWrite(unwrittenEntries, state, chain.getFirstIndex()));
            unwrittenEntries = new ArrayList<>();
        }
    }

    /** Returns how long the write in progress has taken, or 0. */
    long getWriteAgeNs() {
        return writtenState == null ? 0 : peers.getNowNs() - writeStartNs;
    }

    void onWritten() {
        durableState = Objects.requireNonNull(writtenState, "no write is in progress");
        writtenState = null;
    }

    private boolean isAhead(Certificate tip, Position floor) {
        return Position.ofTip(tip).isAfter(floor) && Position.ofTip(tip).isAfter(Position.ofTip(state.getTip()));
    }

    /** Returns a proven tip that is ahead, and makes its holder the source. It prefers the present source. */
    private @Nullable Certificate findPeerTip(Position floor, boolean acceptsRevokedKeys) {
        Peer peer = download.getSource();
        for (int attempt = 1; attempt < Quorums.REPLICA_COUNT; attempt++) {
            Certificate claimed = peer.getStatus().getTip();
            Certificate tip = isAhead(claimed, floor) && peers.isLive(peer)
                    ? proveTip(claimed, peer.getIndex(), acceptsRevokedKeys)
                    : null;
            if (tip != null) {
                download.setSource(peer);
                return tip;
            }
            peer = peers.findNextPeer(peer.getIndex());
        }
        return null;
    }
}
