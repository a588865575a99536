package io.bulkhead.agreement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.StringValue;
import io.bulkhead.agreement.wire.Status;
import io.bulkhead.agreement.wire.Timing;
import io.bulkhead.replication.Write;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AcknowledgementTest {
    private static final long OWN_INCARNATION = 7;

    private final Peer peer = new Peer(1);
    private final Acknowledgement acknowledgement = new Acknowledgement(peer, 1);
    private final List<Entry> entries = buildEntries("own");
    private final EntryChain chain = new EntryChain();

    @Test
    void tipBeyondTheChainCountsOnceTheChainReachesIt() {
        chain.moveTo(1, entries.subList(0, 1));
        assertThat(acknowledge(entries.get(1), 1)).isZero();

        chain.moveTo(2, entries.subList(1, 2));
        assertThat(acknowledge(entries.get(2), 1)).isEqualTo(2);
    }

    @Test
    void tipOfAnotherChainNeverCounts() {
        chain.moveTo(2, entries.subList(0, 2));

        assertThat(buildEntries("other")).allMatch(entry -> acknowledge(entry, 1) == 0);
    }

    @Test
    void restartedPeerCountsOnlyForWhatItHasNow() {
        chain.moveTo(3, entries);

        assertThat(acknowledge(entries.get(2), 1)).isEqualTo(3);
        assertThat(acknowledge(entries.get(0), 2)).isEqualTo(1);
    }

    private long acknowledge(Entry tip, long incarnation) {
        Status.Builder status = Status.newBuilder()
                .setIncarnation(incarnation)
                .setTiming(Timing.newBuilder().setEchoedIncarnation(OWN_INCARNATION))
                .setGeneration(1)
                .setDurableTip(Statements.createEndorsement(tip));
        peer.recordStatus(status.build(), OWN_INCARNATION, 0);
        return acknowledgement.confirmIndex(chain);
    }

    private static List<Entry> buildEntries(String value) {
        EntryBuilder builder = new EntryBuilder(1, new EntryChain(), 1 << 20);
        EncodedWrites writes = new EncodedWrites(List.of(new Write(0, 0, StringValue.of(value))));
        return Stream.generate(() -> builder.buildEntries(writes).get(0))
                .limit(3)
                .toList();
    }
}
