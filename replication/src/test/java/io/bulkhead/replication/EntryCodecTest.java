package io.bulkhead.replication;

import static io.bulkhead.replication.TestReplica.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class EntryCodecTest {
    private static final String LARGE_VALUE = "x".repeat(EntryCodec.MAX_PAYLOAD_BYTES);

    private final EntryCodec codec = new EntryCodec();
    private final Tables tables = new Tables();

    @Test
    void appliesABatchOnlyWithItsLastEntry() throws IOException {
        List<ByteString> entries = encode(put(1, "a"), put(2, LARGE_VALUE));

        assertThat(codec.apply(1, entries.get(0), tables)).isFalse();
        assertThat(tables.getTable(0)).isEmpty();
        assertThat(codec.apply(1, entries.get(1), tables)).isTrue();
        assertThat(tables.getTable(0)).containsOnlyKeys(1L, 2L);
    }

    @Test
    void discardsABatchThatItsLeaderDidNotFinish() throws IOException {
        codec.apply(1, encode(put(1, "a"), put(2, LARGE_VALUE)).get(0), tables);
        codec.apply(2, encode(put(3, "b")).get(0), tables);

        assertThat(tables.getTable(0)).containsOnlyKeys(3L);
    }

    @Test
    void refusesAnotherFormatVersion() {
        assertThatThrownBy(() -> codec.apply(1, ByteString.copyFrom(new byte[] {2, 1}), tables))
                .hasMessageContaining("format version 2");
    }

    private static List<ByteString> encode(Write... writes) throws IOException {
        return EntryCodec.encode(
                List.of(writes),
                Stream.of(writes).mapToInt(Tables::computeRecordSize).sum());
    }
}
