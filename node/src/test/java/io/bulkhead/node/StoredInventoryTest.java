package io.bulkhead.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.BytesValue;
import io.bulkhead.controller.PatchedStore;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.replication.LeaderLog;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The inventories are of release 0.3.0, which stored no revisions. */
final class StoredInventoryTest {
    private final ProcessDirectory directory;

    StoredInventoryTest(@TempDir Path path) throws IOException {
        directory = new ProcessDirectory(path);
        directory.writeInventory(createInventory("initial"));
    }

    @Test
    void inventoryAtTheUpgradeOutranksAnOlderBackup() throws IOException {
        startLeader("latest");

        assertThat(startLeader("backup")).isEqualTo("latest");
    }

    @Test
    void inventoryThatAFollowerReplaysDoesNotOutrankALaterOne() throws IOException {
        new StoredInventory(directory, InventoryRules.DOMAIN)
                .selectNewest(
                        BytesValue.of(createInventory("earlier").toByteString()).toByteString());

        assertThat(startLeader("latest")).isEqualTo("latest");
    }

    /** Returns the ID in the inventory that the leader uses. */
    private String startLeader(String storedId) throws IOException {
        StoreContents store = new PatchedStore(
                table -> Long2ObjectMaps.emptyMap(),
                List.of(StoredInventory.createWrite(createInventory(storedId).toByteString())));
        StoredInventory.Contents contents = new StoredInventory(directory, InventoryRules.DOMAIN)
                .prepareContents(store, new LeaderLog() {
                    @Override
                    public long getTerm() {
                        return 1;
                    }

                    @Override
                    public void append(List<Write> writes, Runnable onCommit) {}
                });
        return DomainInventory.parseFrom(contents.inventory()).getId();
    }

    private static DomainInventory createInventory(String id) {
        return DomainInventory.newBuilder().setId(id).build();
    }
}
