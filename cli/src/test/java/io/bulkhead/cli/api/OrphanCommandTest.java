package io.bulkhead.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.client.Orphan;
import io.bulkhead.model.FlowSpec;
import java.util.List;
import org.junit.jupiter.api.Test;

class OrphanCommandTest {
    @Test
    void exportsTheLatestRequestOfEachId() {
        FlowSpec earlier =
                FlowSpec.newBuilder().setId("stream").setBandwidthKbps(64).build();
        FlowSpec latest = earlier.toBuilder().setBandwidthKbps(32).build();
        FlowSpec other = earlier.toBuilder().setId("other").build();

        assertThat(OrphanCommand.selectLatestRequests(List.of(
                        createOrphan(earlier, 5),
                        createOrphan(latest, 9),
                        createOrphan(earlier, 5),
                        createOrphan(other, 7))))
                .containsExactlyInAnyOrder(latest, other);
    }

    private static Orphan createOrphan(FlowSpec spec, long revision) {
        return new Orphan("id", "kept", "west", "pmu", null, null, null, 0, false, null, 64, 1, null, spec, revision);
    }
}
