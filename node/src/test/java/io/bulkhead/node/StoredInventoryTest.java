package io.bulkhead.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.model.DomainInventory;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StoredInventoryTest {
    /** Release 0.3.0 stored no revisions. */
    @Test
    void inventoryAtTheUpgradeOutranksAnOlderBackup(@TempDir Path path) throws IOException {
        ProcessDirectory directory = new ProcessDirectory(path);
        directory.writeInventory(DomainInventory.newBuilder().setId("initial").build());
        new StoredInventory(directory, InventoryRules.DOMAIN).selectNewest(encodeInventory("latest"));

        ByteString restored =
                new StoredInventory(directory, InventoryRules.DOMAIN).selectNewest(encodeInventory("backup"));

        assertThat(DomainInventory.parseFrom(restored).getId()).isEqualTo("latest");
    }

    private static ByteString encodeInventory(String id) {
        return BytesValue.of(DomainInventory.newBuilder().setId(id).build().toByteString())
                .toByteString();
    }
}
