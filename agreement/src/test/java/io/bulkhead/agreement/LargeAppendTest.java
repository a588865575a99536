package io.bulkhead.agreement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.StringValue;
import io.bulkhead.agreement.wire.Statement;
import io.bulkhead.agreement.wire.Status;
import io.bulkhead.agreement.wire.Timing;
import io.bulkhead.replication.Write;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** An append of any size becomes entries that a peer can copy, and stays atomic. */
class LargeAppendTest {
    private static final long INCARNATION = 7;
    private static final int RECORD_COUNT = 20;
    private static final StringValue VALUE = StringValue.of("x".repeat(1 << 20));
    private static final EncodedWrites WRITES = new EncodedWrites(LongStream.range(0, RECORD_COUNT)
            .mapToObj(key -> new Write(0, key, VALUE))
            .toList());

    private final ScriptedPeers script = new ScriptedPeers();
    private final Replica replica = Replica.create(0, new IndexedDisk(DiskContents.EMPTY), script, script, 0);

    @Test
    void entriesAreBoundedWithTheRecordsThatTheyCarry() {
        EntryChain chain = new EntryChain();
        EntryBuilder builder = new EntryBuilder(1, chain, 0);
        EncodedWrites churn = new EncodedWrites(LongStream.range(0, RECORD_COUNT)
                .mapToObj(unused -> new Write(1, 0, VALUE))
                .toList());
        for (EncodedWrites writes : List.of(WRITES, churn, churn, churn, churn, churn)) {
            List<Entry> entries = builder.buildEntries(writes);
            assertThat(entries).map(Entry::getByteCount).allMatch(size -> size <= 2L * Entry.MAX_RECORDS_BYTES);
            chain.moveTo(entries.get(entries.size() - 1).getIndex(), entries);
        }

        assertThat(chain.getFirstIndex()).isGreaterThan(WRITES.parts.size());
        assertThat(new EntryBuilder(2, chain, 0).copyContents().getTable(0).size())
                .isEqualTo(RECORD_COUNT);
    }

    @Test
    void endorsementOfAnInnerEntryMakesNoTip() {
        Appender appender = new Appender(1, replica, new EntryChain());
        appender.append(WRITES);
        EntryBuilder peerBuilder = new EntryBuilder(1, new EntryChain(), 0);
        peerBuilder.buildEntries(new EncodedWrites(List.of()));
        List<Entry> entries = peerBuilder.buildEntries(WRITES);

        endorseEntry(appender, entries.get(0));
        assertThat(replica.store().getChain().getEntries()).isEmpty();
        assertThat(appender.countCommittedAppends()).isNegative();

        endorseEntry(appender, entries.get(entries.size() - 1));
        assertThat(appender.countCommittedAppends()).isEqualTo(1);
    }

    /** Two peers sign {@code entry}, and claim to have it on disk. */
    private void endorseEntry(Appender appender, Entry entry) {
        Statement statement = Statements.createEndorsement(entry);
        for (int index = 1; index <= 2; index++) {
            Peer peer = replica.peers().getPeer(index);
            Status.Builder status = Status.newBuilder()
                    .setIncarnation(index)
                    .setTiming(Timing.newBuilder().setEchoedIncarnation(INCARNATION))
                    .setGeneration(1)
                    .setEndorsement(ScriptedPeers.sign(statement, index))
                    .setDurableTip(statement);
            peer.recordStatus(status.build(), INCARNATION, 0);
            appender.recordEndorsements(peer);
        }
        assertThat(appender.certifyEntries()).isZero();
        replica.store().startWrite();
        replica.store().onWritten();
    }
}
