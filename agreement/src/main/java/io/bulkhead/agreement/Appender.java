package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.bulkhead.agreement.wire.Certificate;
import io.bulkhead.agreement.wire.Signature;
import io.bulkhead.agreement.wire.Statement;
import io.bulkhead.agreement.wire.Statement.Kind;
import io.bulkhead.replication.StoreContents;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The store's side of an executing replica. It endorses each entry that it builds, stores the entry once a peer has
 * endorsed the same, and counts it as committed once a quorum has it on disk.
 *
 * <p>A tip gets a third signature if one arrives in time, so that it stays provable after one key is revoked. A commit
 * needs a third replica anyway. That signature is checked only when it is used.
 */
final class Appender {
    private static final int MAX_EARLY_ENDORSEMENT_COUNT = 64;

    /** A replica that lags for longer copies the entries, so that a commit waits for only two executions. */
    private static final long MAX_LAG_NS = MILLISECONDS.toNanos(10);

    private final long generation;
    private final Peers peers;
    private final Certifier certifier;
    private final Store store;
    private final EntryBuilder builder;
    private final long startIndex;

    /** The entries that are not in the store's chain yet. */
    private final NavigableMap<Long, Entry> uncertified = new TreeMap<>();

    /** By the index of each recent append's last entry: the number of appends up to it. No other entry may become a tip. */
    private final NavigableMap<Long, Long> appendCounts = new TreeMap<>();

    /** For each peer, its endorsements of entries that this replica has yet to build. */
    private final Map<Peer, NavigableMap<Long, Certificate>> endorsements = new LinkedHashMap<>();

    private final List<Acknowledgement> acknowledgements = new ArrayList<>();
    private Certificate endorsement = Certificate.getDefaultInstance();
    private Entry lastEntry;
    private long currentNs;

    /** Since when the next tip has waited for its third signature. */
    private long waitStartNs = Long.MAX_VALUE;

    Appender(long generation, Replica replica, EntryChain base) {
        this.generation = generation;
        peers = replica.peers();
        certifier = replica.certifier();
        store = replica.store();
        builder = new EntryBuilder(generation, store.createIndex(base), replica.minChainBytes());
        base.getEntries().stream()
                .filter(entry -> store.getChain().findEntry(entry.getIndex(), entry.digest()) == null)
                .forEach(entry -> uncertified.put(entry.getIndex(), entry));
        // Nothing says that the base is on three disks. An empty entry's commit proves it.
        lastEntry = addEntries(new EncodedWrites(List.of()), 0);
        startIndex = lastEntry.getIndex();
        for (Peer peer : peers.getAll()) {
            endorsements.put(peer, new TreeMap<>());
            acknowledgements.add(new Acknowledgement(peer, generation));
            recordEndorsements(peer);
        }
    }

    void append(EncodedWrites writes) {
        lastEntry = addEntries(writes, getAppendCount() + 1);
    }

    /** Returns the last one. */
    private Entry addEntries(EncodedWrites writes, long appendCount) {
        List<Entry> entries = builder.buildEntries(writes);
        entries.forEach(entry -> uncertified.put(entry.getIndex(), entry));
        Entry last = entries.get(entries.size() - 1);
        appendCounts.put(last.getIndex(), appendCount);
        return last;
    }

    StoreContents copyContents() {
        return builder.copyContents();
    }

    long getAppendCount() {
        return appendCounts.lastEntry().getValue();
    }

    Certificate endorseLastEntry() {
        endorsement = endorsement.getStatement().getIndex() == lastEntry.getIndex()
                ? certifier.renewSignature(endorsement)
                : certifier.sign(Statements.createEndorsement(lastEntry));
        return endorsement;
    }

    void recordEndorsements(Peer peer) {
        NavigableMap<Long, Certificate> early = Objects.requireNonNull(endorsements.get(peer));
        for (Certificate certificate :
                List.of(peer.getStatus().getEndorsement(), peer.getStatus().getTip())) {
            Statement statement = certificate.getStatement();
            if (statement.getGeneration() == generation && statement.getIndex() >= startIndex) {
                early.merge(statement.getIndex(), certificate, Appender::chooseStronger);
            }
            // The lowest ones stay, so that a replica that lags far behind still reaches some.
            if (early.size() > MAX_EARLY_ENDORSEMENT_COUNT) {
                early.remove(early.lowerKey(early.lastKey()));
            }
        }
    }

    /** Advances the store's tip. Returns the index of an entry that two replicas built differently, or else 0. */
    long certifyEntries() {
        Map<Long, Entry> copied = uncertified.headMap(
                getIndexInGeneration(store.getState().getTip().getStatement()), true);
        for (Entry entry : copied.values()) {
            if (entry.getIndex() >= store.getChain().getFirstIndex()
                    && store.getChain().findEntry(entry.getIndex(), entry.digest()) == null) {
                return entry.getIndex();
            }
        }
        copied.clear();
        boolean mayWait = mayWaitForThirdSignature();
        boolean isWaiting = false;
        for (Map.Entry<Peer, NavigableMap<Long, Certificate>> peer : endorsements.entrySet()) {
            Iterator<Certificate> reached = peer.getValue()
                    .headMap(lastEntry.getIndex(), true)
                    .descendingMap()
                    .values()
                    .iterator();
            while (reached.hasNext()) {
                Certificate theirs = reached.next();
                long index = theirs.getStatement().getIndex();
                Entry entry = appendCounts.containsKey(index) ? uncertified.get(index) : null;
                if (entry != null
                        && mayWait
                        && listPeerSignatures(theirs.getStatement()).size() == 1) {
                    isWaiting = true;
                } else if (entry == null
                        || certifyEntry(entry, theirs, peer.getKey().getIndex())) {
                    reached.remove();
                } else {
                    return entry.getIndex();
                }
            }
        }
        waitStartNs = isWaiting ? Math.min(waitStartNs, peers.getNowNs()) : Long.MAX_VALUE;
        return 0;
    }

    /** A peer that copies entries signs none in advance, and needs a tip at once. */
    private boolean mayWaitForThirdSignature() {
        return peers.getNowNs() - MAX_LAG_NS < waitStartNs
                && peers.count(peer -> peers.isLive(peer) && peer.getStatus().getCopying()) == 0;
    }

    /** Returns each peer's own signature of {@code statement}, unchecked. */
    private List<Signature> listPeerSignatures(Statement statement) {
        List<Signature> signatures = new ArrayList<>();
        endorsements.forEach((peer, certificates) -> {
            Certificate theirs = certificates.get(statement.getIndex());
            if (theirs != null && theirs.getStatement().equals(statement)) {
                theirs.getSignaturesList().stream()
                        .filter(signature -> signature.getReplica() == peer.getIndex())
                        .findFirst()
                        .filter(signature -> Certifier.isWellFormed(statement, signature))
                        .ifPresent(signatures::add);
            }
        });
        return signatures;
    }

    /** Returns the position after which to copy the peers' entries, or null while this replica builds its own in time. */
    @Nullable
    Position findLag() {
        Position built = new Position(generation, lastEntry.getIndex());
        if (peers.count(peer -> Position.ofTip(peer.getStatus().getTip()).isAfter(built)) == 0
                && peers.count(peer -> Position.ofTip(peer.getStatus().getEndorsement())
                                .isAfter(built))
                        < Quorums.WEAK_QUORUM
                && !Position.ofTip(store.getState().getTip()).isAfter(built)) {
            currentNs = peers.getNowNs();
        }
        return peers.getNowNs() - currentNs > MAX_LAG_NS ? built : null;
    }

    /** Returns how many appends are committed, or -1 if that is less than at an earlier call, or not even the base is. */
    long countCommittedAppends() {
        LongStream acknowledged =
                acknowledgements.stream().mapToLong(acknowledgement -> acknowledgement.confirmIndex(store.getChain()));
        long index = Math.min(
                Quorums.findHighestReachedBy(Quorums.QUORUM - 1, acknowledged),
                getIndexInGeneration(store.getDurableState().getTip().getStatement()));
        Map.Entry<Long, Long> committed = appendCounts.floorEntry(index);
        if (committed == null) {
            return -1;
        }
        long appendCount = committed.getValue();
        appendCounts.headMap(committed.getKey()).clear();
        return appendCount;
    }

    /** Returns false if {@code theirs} proves that {@code entry} is wrong. */
    private boolean certifyEntry(Entry entry, Certificate theirs, int sender) {
        Statement own = Statements.createEndorsement(entry);
        if (!own.equals(theirs.getStatement())) {
            return certifier.verify(theirs, Kind.ENDORSEMENT, Quorums.WEAK_QUORUM, sender) == null;
        }
        Map<Long, Entry> certified = uncertified.headMap(entry.getIndex(), true);
        Certificate tip = certifier
                .startTally(own, Quorums.WEAK_QUORUM)
                .add(entry.equals(lastEntry) ? endorseLastEntry() : certifier.sign(own), peers.getSelf())
                .add(theirs, sender)
                .toCertificate();
        if (tip != null) {
            Certificate.Builder extended = tip.toBuilder();
            listPeerSignatures(own).stream()
                    .filter(signature -> !tip.getSignaturesList().contains(signature))
                    .limit(Quorums.REPLICA_COUNT - Quorums.WEAK_QUORUM)
                    .forEach(extended::addSignatures);
            store.advanceTip(extended.build(), List.copyOf(certified.values()));
            certified.clear();
        }
        return true;
    }

    private long getIndexInGeneration(Statement tip) {
        return tip.getGeneration() == generation ? Math.max(0, tip.getIndex()) : 0;
    }

    private static Certificate chooseStronger(Certificate first, Certificate second) {
        return first.getSignaturesCount() > second.getSignaturesCount() ? first : second;
    }
}
