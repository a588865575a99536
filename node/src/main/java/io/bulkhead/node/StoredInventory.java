package io.bulkhead.node;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.controller.PatchedStore;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.replication.LeaderLog;
import io.bulkhead.replication.Replica;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import io.bulkhead.transport.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's inventory: the one that {@code network apply} has put in the store, or that of {@code inventory.pb} if it
 * has a higher revision. The file follows the store, so it outlasts a loss of the data directory and an older backup.
 */
final class StoredInventory {
    private static final Logger LOG = LoggerFactory.getLogger(StoredInventory.class);

    /** The controllers number their tables from 0. */
    private static final int TABLE = 255;

    private static final long KEY = 0;

    /** Earlier releases stored only a hash of the cleaned inventory. */
    private static final long CLEANED_HASH_KEY = 1;

    /** The inventory for which the records were last cleaned. It spares a failover that scan, and shows what has changed since a backup. */
    private static final long CLEANED_KEY = 2;

    /** What a controller is built from. {@code store} names no element that {@code inventory} lacks. */
    record Contents(ByteString inventory, StoreContents store) {}

    private final Path file;
    private final InventoryRules rules;
    private ByteString newest;
    private boolean isFileStale;

    StoredInventory(ProcessDirectory directory, InventoryRules rules) throws IOException {
        this.rules = rules;
        file = directory.getInventoryFile();
        newest = ByteString.copyFrom(Files.readAllBytes(file));
    }

    /**
     * Must precede opening a store in which an earlier release has run. That release may have stored a newer inventory,
     * without a revision, and left the file of an upgrade that was taken back.
     */
    static void clearFileRevision(ProcessDirectory directory, InventoryRules rules) throws IOException {
        ByteString inventory = ByteString.copyFrom(Files.readAllBytes(directory.getInventoryFile()));
        if (rules.getRevision(inventory) > 0) {
            PrivateFiles.write(
                    directory.getInventoryFile(),
                    rules.setRevision(inventory, 0).toByteArray());
        }
    }

    static Write createWrite(ByteString inventory) {
        return new Write(TABLE, KEY, BytesValue.of(inventory));
    }

    /** Returns the encoded {@link BytesValue} that a follower has applied, if any. */
    static @Nullable ByteString findApplied(Replica replica) {
        return replica.findAppliedValue(TABLE, KEY);
    }

    /** Selects the inventory of a new controller, and appends to {@code log} what fits the store to it. */
    Contents prepareContents(StoreContents store, LeaderLog log) throws InvalidProtocolBufferException {
        ByteString stored = store.getTable(TABLE).get(KEY);
        ByteString inventory = selectNewest(stored);
        // Earlier releases stored no revision. The last inventory gets the first, so that it outranks their backups. A
        // follower cannot do this, since it may not have applied the last one yet.
        if (stored != null && rules.getRevision(inventory) == 0) {
            inventory =
                    selectNewest(BytesValue.of(rules.setRevision(inventory, 1)).toByteString());
        }
        ByteString cleaned = store.getTable(TABLE).get(CLEANED_KEY);
        ByteString former = decodeInventory(cleaned != null ? cleaned : stored, inventory);
        if (cleaned != null && former.equals(inventory)) {
            return new Contents(inventory, store);
        }
        List<Write> writes = new ArrayList<>(rules.listCleanupWrites(former, inventory, store));
        if (!writes.isEmpty()) {
            LOG.info("Cleaning {} records that name elements which the inventory lacks", writes.size());
        }
        writes.add(new Write(TABLE, CLEANED_HASH_KEY, null));
        writes.add(new Write(TABLE, CLEANED_KEY, BytesValue.of(inventory)));
        if (rules.getRevision(inventory) > 0) {
            writes.add(createWrite(inventory));
        }
        log.append(writes, () -> {});
        return new Contents(inventory, new PatchedStore(store, writes));
    }

    private static ByteString decodeInventory(@Nullable ByteString value, ByteString fallback)
            throws InvalidProtocolBufferException {
        return value == null ? fallback : BytesValue.parseFrom(value).getValue();
    }

    /** Takes a committed value of the store. */
    synchronized ByteString selectNewest(@Nullable ByteString stored) throws InvalidProtocolBufferException {
        ByteString inventory = decodeInventory(stored, newest);
        if (!inventory.equals(newest) && rules.getRevision(inventory) >= rules.getRevision(newest)) {
            newest = inventory;
            isFileStale = true;
        }
        if (isFileStale) {
            try {
                PrivateFiles.write(file, newest.toByteArray());
                isFileStale = false;
            } catch (IOException e) {
                LOG.error("Cannot write {}; a replica that loses its data would use an earlier network", file, e);
            }
        }
        return newest;
    }
}
