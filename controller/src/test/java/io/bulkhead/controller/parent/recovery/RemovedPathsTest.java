package io.bulkhead.controller.parent.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.SurveyedFlow;
import io.bulkhead.replication.LeaderLog;
import io.bulkhead.replication.Write;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

class RemovedPathsTest {
    private static final int PORT = 5_000;
    private static final int LABEL = 100;
    private static final EntryMatch MATCH =
            new EntryMatch(createEntry(PORT, LABEL).getRequest());

    private final Long2ObjectMap<ByteString> table = new Long2ObjectOpenHashMap<>();
    private final LogBatch batch = new LogBatch(new LeaderLog() {
        @Override
        public long getTerm() {
            return 1;
        }

        @Override
        public void append(List<Write> writes, Runnable onCommit) {
            for (Write write : writes) {
                table.compute(
                        write.key(),
                        (key, former) ->
                                write.value() == null ? null : write.value().toByteString());
            }
        }
    });

    @Test
    void coversOnlyAnEntryWhosePathsAreAllRecorded() {
        RemovedPaths paths = new RemovedPaths(batch);
        paths.addPath(MATCH, 2, LABEL);

        assertThat(paths.coversEntry(createEntry(PORT, LABEL, 2))).isTrue();
        assertThat(List.of(
                        createEntry(PORT, LABEL),
                        createEntry(PORT, LABEL, 1),
                        createEntry(PORT, LABEL, 2, 3),
                        createEntry(PORT, LABEL + 1, 2),
                        createEntry(PORT + 1, LABEL, 2)))
                .noneMatch(paths::coversEntry);
    }

    @Test
    void newLeaderEvictsTheOldestPaths() {
        RemovedPaths first = new RemovedPaths(batch);
        for (int version = 0; version <= RemovedPaths.MAX_COUNT; version++) {
            first.addPath(MATCH, version, LABEL);
        }
        RemovedPaths second = restorePaths();
        second.addPath(MATCH, 1, LABEL);
        second.addPath(MATCH, RemovedPaths.MAX_COUNT + 1, LABEL);
        RemovedPaths third = restorePaths();

        assertThat(table).hasSize(RemovedPaths.MAX_COUNT);
        assertThat(third.coversEntry(createEntry(PORT, LABEL, 1))).isFalse();
        assertThat(third.coversEntry(createEntry(PORT, LABEL, 2, RemovedPaths.MAX_COUNT + 1)))
                .isTrue();
    }

    private RemovedPaths restorePaths() {
        batch.append();
        RemovedPaths paths = new RemovedPaths(batch);
        paths.restorePaths(unused -> table);
        return paths;
    }

    private static SurveyedFlow createEntry(int port, int routeLabel, long... versions) {
        SurveyedFlow.Builder entry = SurveyedFlow.newBuilder()
                .setRequest(Ingress.newBuilder()
                        .setSpec(FlowSpec.newBuilder().setSource("a").setPort(port)));
        for (long version : versions) {
            entry.addPathsBuilder().setVersion(version).setRouteLabel(routeLabel);
        }
        return entry.build();
    }
}
