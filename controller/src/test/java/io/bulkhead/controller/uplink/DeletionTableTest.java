package io.bulkhead.controller.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.protocol.Deletion;
import io.bulkhead.protocol.UplinkRecord;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DeletionTableTest {
    private final Map<Long, UplinkRecord> store = new HashMap<>();

    @Test
    void evictsTheOldestRecordsOfTheLargestPartitionAcrossARestart() {
        DeletionTable table = restoreTable();
        table.addDeletion(createDeletion(1, 1));
        for (int revision = 2; revision <= DeletionTable.MAX_COUNT; revision++) {
            table.addDeletion(createDeletion(2, revision));
        }

        table = restoreTable();
        table.addDeletion(createDeletion(2, DeletionTable.MAX_COUNT + 1));

        assertThat(store).hasSize(DeletionTable.MAX_COUNT);
        table = restoreTable();
        assertThat(table.findDeletion(createDeletion(2, 2).getKey())).isNull();
        for (Deletion kept : new Deletion[] {
            createDeletion(1, 1), createDeletion(2, 3), createDeletion(2, DeletionTable.MAX_COUNT + 1)
        }) {
            assertThat(table.findDeletion(kept.getKey())).isEqualTo(kept);
        }
    }

    @Test
    void keepsOneRecordWithTheHighestRevisionForEachFlow() {
        DeletionTable table = restoreTable();
        Deletion deletion = createDeletion(1, 5);

        table.addDeletion(deletion.toBuilder().setRevision(3).build());
        table.addDeletion(deletion);
        table.addDeletion(deletion.toBuilder().setRevision(4).build());
        table.revokeDeletion(deletion.getKey(), 6);

        assertThat(restoreTable().listDeletions()).containsExactly(deletion);
    }

    private DeletionTable restoreTable() {
        DeletionTable table = new DeletionTable(store::put, source -> source);
        store.values().forEach(table::restoreRecord);
        return table;
    }

    private static Deletion createDeletion(int sourceNumber, long revision) {
        return Deletion.newBuilder()
                .setKey(DeletionTable.computeKey(sourceNumber, "flow-" + revision))
                .setRevision(revision)
                .build();
    }
}
