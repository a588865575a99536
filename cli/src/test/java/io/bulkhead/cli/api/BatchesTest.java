package io.bulkhead.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.client.Change;
import io.bulkhead.model.FlowSpec;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchesTest {
    private static final FlowSpec.Builder NARROW_FLOW = FlowSpec.newBuilder().setId("flow");

    @Test
    void limitsTheChangeCount() throws IOException {
        assertThat(partitionCopies(NARROW_FLOW, 10_001)).containsExactly(5_000, 5_000, 1);
        assertThat(partitionCopies(NARROW_FLOW, 0)).isEmpty();
    }

    /** The excluded domains alone take 2,040 bytes of each change. */
    @Test
    void limitsTheBodySize() throws IOException {
        List<Integer> sizes = partitionCopies(
                NARROW_FLOW.clone().addAllExcludeDomains(Collections.nCopies(120, "substation-123")), 5_000);

        assertThat(sizes).hasSize(6).allMatch(size -> size < (2 << 20) / 2_040);
        assertThat(sizes.stream().mapToInt(Integer::intValue).sum()).isEqualTo(5_000);
    }

    /** Each excluded domain is one of the 1,000,000 JSON tokens that a gateway parses. */
    @Test
    void limitsTheTokenCount() throws IOException {
        assertThat(partitionCopies(NARROW_FLOW.clone().addAllExcludeDomains(Collections.nCopies(256, "d")), 5_000))
                .allMatch(size -> size * (256 + 100) <= 1_000_000);
    }

    private static List<Integer> partitionCopies(FlowSpec.Builder flow, int count) throws IOException {
        return Batches.partitionChanges(Collections.nCopies(count, Change.createPut(flow.build()))).stream()
                .map(List::size)
                .toList();
    }
}
