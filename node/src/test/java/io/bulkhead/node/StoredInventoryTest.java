package io.bulkhead.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.BytesValue;
import io.bulkhead.controller.PatchedStore;
import io.bulkhead.controller.parent.state.FlowRecords;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.replication.LeaderLog;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The domains' inventories are of release 0.3.0, which stored no revisions. */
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

    /** The backup precedes the first change of the network, and so has no inventory from {@code network apply}. */
    @Test
    void backupIsComparedWithTheInventoryOfItsTime() throws IOException {
        ParentInventory.Builder inventory = ParentInventory.newBuilder()
                .addDomains(DomainEntry.newBuilder().setId("west"))
                .addEndpoints(EndpointEntry.newBuilder().setId("pmu"))
                .addEndpoints(EndpointEntry.newBuilder().setId("pdc").setNumber(1));
        directory.writeInventory(inventory.build());
        FlowRecord flow = FlowRecord.newBuilder()
                .setSpec(FlowSpec.newBuilder().setSource("pmu").setDestination("pdc"))
                .build();
        StoreContents backup = prepareContents(
                        InventoryRules.PARENT, createStore(new Write(LogBatch.FLOW_TABLE, 1, flow)))
                .store();
        inventory.setRevision(2).getEndpointsBuilder(0).setNumber(2);
        directory.writeInventory(inventory.build());

        StoreContents restored = prepareContents(InventoryRules.PARENT, backup).store();

        assertThat(FlowRecords.readRecords(backup)).containsExactly(flow);
        assertThat(FlowRecords.readRecords(restored))
                .containsExactly(flow.toBuilder().setPrecedesEndpointMove(true).build());
    }

    /** Returns the ID in the inventory that the leader uses. */
    private String startLeader(String storedId) throws IOException {
        StoreContents store = createStore(
                StoredInventory.createWrite(createInventory(storedId).toByteString()));
        return DomainInventory.parseFrom(
                        prepareContents(InventoryRules.DOMAIN, store).inventory())
                .getId();
    }

    private static StoreContents createStore(Write write) {
        return new PatchedStore(table -> Long2ObjectMaps.emptyMap(), List.of(write));
    }

    private StoredInventory.Contents prepareContents(InventoryRules rules, StoreContents store) throws IOException {
        return new StoredInventory(directory, rules).prepareContents(store, new LeaderLog() {
            @Override
            public long getTerm() {
                return 1;
            }

            @Override
            public void append(List<Write> writes, Runnable onCommit) {}
        });
    }

    private static DomainInventory createInventory(String id) {
        return DomainInventory.newBuilder().setId(id).build();
    }
}
