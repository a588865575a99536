package io.bulkhead.agreement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import io.bulkhead.replication.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntryBuilderTest {
    private static final int MIN_CHAIN_BYTES = 16 << 10;

    private final EntryChain chain = new EntryChain();
    private final EntryBuilder builder = new EntryBuilder(1, chain, MIN_CHAIN_BYTES);

    @ParameterizedTest
    @ValueSource(ints = {3, 2_000})
    void compactedChainIsBoundedAndHoldsTheWholeStore(int writesPerAppend) {
        SplittableRandom random = new SplittableRandom(1);
        Map<Long, ByteString> expected = new HashMap<>();
        for (int count = 0; count < 300; count++) {
            List<Write> writes = new ArrayList<>();
            for (int index = 0; index < writesPerAppend; index++) {
                long key = random.nextLong(1 + random.nextInt(500));
                StringValue value = random.nextInt(5) == 0 ? null : StringValue.of("x".repeat(random.nextInt(200)));
                writes.add(new Write(255, key, value));
                expected.compute(key, (unused, old) -> value == null ? null : value.toByteString());
            }
            append(writes);
        }

        long liveBytes =
                expected.values().stream().mapToLong(value -> value.size() + 13).sum();
        assertThat(chain.getEntries().stream().mapToLong(Entry::getByteCount).sum())
                .isLessThan(2 * (MIN_CHAIN_BYTES + 2 * liveBytes) + 2 * 220L * writesPerAppend);
        assertThat(new EntryBuilder(2, chain, MIN_CHAIN_BYTES).copyContents().getTable(255))
                .isEqualTo(expected);
    }

    /** Replicas restart from disks that end at different entries of the generation's base, or on another branch. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 5, 100})
    void indexOfAnEarlierChainBuildsTheSameEntries(int laterCount) {
        SplittableRandom random = new SplittableRandom(1);
        Supplier<List<Write>> writes = () -> List.of(
                new Write(1, random.nextLong(20), StringValue.of("x".repeat(random.nextInt(2_000)))),
                new Write(1, random.nextLong(20), null));
        Stream.generate(writes).limit(100).forEach(this::append);
        StoreIndex earlier = new StoreIndex().moveTo(chain);
        StoreIndex branch = new StoreIndex().moveTo(chain);
        new EntryBuilder(1, branch, MIN_CHAIN_BYTES).buildEntries(new EncodedWrites(writes.get()));
        Stream.generate(writes).limit(laterCount).forEach(this::append);

        List<EntryBuilder> builders = Stream.of(new StoreIndex(), earlier, branch)
                .map(index -> new EntryBuilder(2, index.moveTo(chain), MIN_CHAIN_BYTES))
                .toList();

        for (int count = 0; count < 50; count++) {
            List<Write> next = writes.get();
            assertThat(builders.stream()
                            .map(each -> each.buildEntries(new EncodedWrites(next))
                                    .get(0)
                                    .digest())
                            .distinct())
                    .hasSize(1);
        }
    }

    @Test
    void entryOfABurstCarriesNoOldRecords() {
        List<Write> burst = LongStream.range(0, 1_000)
                .mapToObj(key -> new Write(0, key, StringValue.of("x".repeat(100))))
                .toList();
        for (int count = 0; count < 4; count++) {
            append(burst);
        }
        assertThat(chain.getFirstIndex()).isEqualTo(1);

        append(List.of());
        assertThat(chain.getFirstIndex()).isEqualTo(2);
    }

    private void append(List<Write> writes) {
        Entry entry = builder.buildEntries(new EncodedWrites(writes)).get(0);
        chain.moveTo(entry.getIndex(), List.of(entry));
    }
}
