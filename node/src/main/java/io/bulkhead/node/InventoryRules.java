package io.bulkhead.node;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.controller.InventoryUsage;
import io.bulkhead.controller.domain.DomainCleanup;
import io.bulkhead.controller.domain.DomainTable;
import io.bulkhead.controller.domain.DomainUsage;
import io.bulkhead.controller.parent.ParentCleanup;
import io.bulkhead.controller.parent.ParentUsage;
import io.bulkhead.controller.parent.StoredRequests;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.deployment.administration.AdminReply;
import io.bulkhead.deployment.administration.ApplyInventory;
import io.bulkhead.deployment.inventory.InventoryChange;
import io.bulkhead.deployment.inventory.InventoryDiff;
import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.SwitchEntry;
import io.bulkhead.protocol.DrainList;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides whether a group may change its inventory. */
enum InventoryRules {
    /** For the parent or a region. */
    PARENT(LogBatch.DRAIN_TABLE) {
        @Override
        List<InventoryChange> compareInventories(ByteString previous, ByteString next)
                throws InvalidProtocolBufferException {
            return InventoryDiff.compare(ParentInventory.parseFrom(previous), ParentInventory.parseFrom(next));
        }

        @Override
        InventoryUsage readUsage(ByteString present, ApplyInventory change, StoreContents store)
                throws InvalidProtocolBufferException {
            return ParentUsage.read(
                    ParentInventory.parseFrom(present),
                    ParentInventory.parseFrom(change.getInventory()),
                    Set.copyOf(change.getEndpointsOfKeptSwitchesList()),
                    store);
        }

        @Override
        List<String> listRequestErrors(ByteString present, ByteString next, Supplier<StoreContents> store)
                throws InvalidProtocolBufferException {
            return StoredRequests.listErrors(
                    ParentInventory.parseFrom(present), ParentInventory.parseFrom(next), store);
        }

        @Override
        Map<String, Integer> indexUnlimitedLinks(ByteString inventory) throws InvalidProtocolBufferException {
            return ParentInventory.parseFrom(inventory).getBoundaryLinksList().stream()
                    .filter(link -> !link.hasReservableKbps())
                    .collect(Collectors.toMap(BoundaryLink::getId, BoundaryLink::getNumber));
        }

        @Override
        List<Write> listCleanupWrites(ByteString former, ByteString inventory, StoreContents store)
                throws InvalidProtocolBufferException {
            return ParentCleanup.listWrites(
                    ParentInventory.parseFrom(former), ParentInventory.parseFrom(inventory), store);
        }

        @Override
        long getRevision(ByteString inventory) throws InvalidProtocolBufferException {
            return ParentInventory.parseFrom(inventory).getRevision();
        }

        @Override
        ByteString setRevision(ByteString inventory, long revision) throws InvalidProtocolBufferException {
            return ParentInventory.parseFrom(inventory).toBuilder()
                    .setRevision(revision)
                    .build()
                    .toByteString();
        }
    },
    DOMAIN(DomainTable.DOMAIN_TABLE_DRAINS_VALUE) {
        @Override
        List<InventoryChange> compareInventories(ByteString previous, ByteString next)
                throws InvalidProtocolBufferException {
            return InventoryDiff.compare(DomainInventory.parseFrom(previous), DomainInventory.parseFrom(next));
        }

        @Override
        InventoryUsage readUsage(ByteString present, ApplyInventory change, StoreContents store)
                throws InvalidProtocolBufferException {
            return DomainUsage.read(
                    DomainInventory.parseFrom(present), DomainInventory.parseFrom(change.getInventory()), store);
        }

        @Override
        Map<String, Integer> indexUnlimitedLinks(ByteString inventory) throws InvalidProtocolBufferException {
            return DomainInventory.parseFrom(inventory).getLinksList().stream()
                    .filter(link -> !link.hasReservableKbps())
                    .collect(Collectors.toMap(InteriorLink::getId, InteriorLink::getNumber));
        }

        @Override
        List<Write> listCleanupWrites(ByteString former, ByteString inventory, StoreContents store)
                throws InvalidProtocolBufferException {
            return DomainCleanup.listWrites(DomainInventory.parseFrom(inventory), store);
        }

        @Override
        long getRevision(ByteString inventory) throws InvalidProtocolBufferException {
            return DomainInventory.parseFrom(inventory).getRevision();
        }

        @Override
        ByteString setRevision(ByteString inventory, long revision) throws InvalidProtocolBufferException {
            return DomainInventory.parseFrom(inventory).toBuilder()
                    .setRevision(revision)
                    .build()
                    .toByteString();
        }

        @Override
        String explainUsage(ByteString inventory, StoreContents store) throws InvalidProtocolBufferException {
            BitSet ahead = DomainUsage.findAheadSwitches(store);
            List<String> ids = DomainInventory.parseFrom(inventory).getSwitchesList().stream()
                    .filter(entry -> ahead.get(entry.getNumber()))
                    .map(SwitchEntry::getId)
                    .limit(MAX_LISTED_CONFLICTS)
                    .toList();
            return ids.isEmpty()
                    ? ""
                    : ". Switches " + ids + " may have rules that the domain has lost, so every element counts as used;"
                            + " connect the disconnected ones, or connect one switch and remove the dead ones first";
        }

        @Override
        List<Write> listChangeWrites(ByteString present, ByteString next, StoreContents store)
                throws InvalidProtocolBufferException {
            BitSet changedLinks = new BitSet();
            compareInventories(present, next).stream()
                    .filter(change -> change.isDisruptive() && change.kind() == InventoryChange.Kind.LINK)
                    .forEach(change -> changedLinks.set(change.number()));
            return DomainCleanup.listWritesForChangedLinks(changedLinks, store);
        }
    };

    private static final int MAX_LISTED_CONFLICTS = 20;

    private final int drainTable;

    InventoryRules(int drainTable) {
        this.drainTable = drainTable;
    }

    abstract List<InventoryChange> compareInventories(ByteString previous, ByteString next)
            throws InvalidProtocolBufferException;

    /** Returns the elements of {@code present} that flows would still need after {@code change}. */
    abstract InventoryUsage readUsage(ByteString present, ApplyInventory change, StoreContents store)
            throws InvalidProtocolBufferException;

    /** Returns what a refusal adds to its list of the elements in use. */
    String explainUsage(ByteString inventory, StoreContents store) throws InvalidProtocolBufferException {
        return "";
    }

    /** Returns the numbers of the links that have no reservable rate, by their IDs. */
    abstract Map<String, Integer> indexUnlimitedLinks(ByteString inventory) throws InvalidProtocolBufferException;

    /** Returns the writes after which {@code store}, written with {@code former}, names no element that {@code inventory} lacks. */
    abstract List<Write> listCleanupWrites(ByteString former, ByteString inventory, StoreContents store)
            throws InvalidProtocolBufferException;

    abstract long getRevision(ByteString inventory) throws InvalidProtocolBufferException;

    abstract ByteString setRevision(ByteString inventory, long revision) throws InvalidProtocolBufferException;

    /** Adds the fields that only the reply to GetInventory has. */
    AdminReply.Builder describeState(AdminReply.Builder reply, ByteString inventory, StoreContents store) {
        try {
            Map<String, Integer> links = indexUnlimitedLinks(inventory);
            if (!links.isEmpty()) {
                InventoryUsage usage = readUsage(
                        inventory,
                        ApplyInventory.newBuilder().setInventory(inventory).build(),
                        store);
                links.forEach((id, number) -> reply.putUnlimitedLinksKbps(id, usage.getReservedKbps(number)));
            }
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the running inventory is malformed", e);
        }
        return reply.addAllDrainedIds(listDrainedIds(store));
    }

    private List<String> listDrainedIds(StoreContents store) {
        return store.getTable(drainTable).values().stream()
                .flatMap(value -> LogBatch.parseValue(DrainList.parser(), value).getDrainsList().stream())
                .map(drain -> drain.getElement().getId())
                .toList();
    }

    /** Returns the writes that belong in one batch with {@code next}. */
    List<Write> listChangeWrites(ByteString present, ByteString next, StoreContents store)
            throws InvalidProtocolBufferException {
        return List.of();
    }

    /** Returns an error for each stored request that {@code next} would make invalid. */
    List<String> listRequestErrors(ByteString present, ByteString next, Supplier<StoreContents> store)
            throws InvalidProtocolBufferException {
        return List.of();
    }

    /** Returns why {@code apply} is refused, or null. */
    @Nullable
    String findRefusal(ByteString present, ApplyInventory apply, Supplier<StoreContents> store) {
        if (!apply.getExpectedInventory().equals(present)) {
            return "its inventory has changed meanwhile";
        }
        try {
            List<String> errors = listRequestErrors(present, apply.getInventory(), store);
            if (!errors.isEmpty()) {
                return "flows would become invalid; change or delete them first: "
                        + errors.stream().limit(MAX_LISTED_CONFLICTS).collect(Collectors.joining("; "));
            }
            List<InventoryChange> disruptive = compareInventories(present, apply.getInventory()).stream()
                    .filter(InventoryChange::isDisruptive)
                    .toList();
            if (disruptive.isEmpty()) {
                return null;
            }
            StoreContents contents = store.get();
            InventoryUsage usage = readUsage(present, apply, contents);
            String conflicts = disruptive.stream()
                    .filter(change -> selectNumbers(usage, change.kind()).get(change.number()))
                    .limit(MAX_LISTED_CONFLICTS)
                    .map(InventoryChange::toString)
                    .collect(Collectors.joining("; "));
            return conflicts.isEmpty()
                    ? null
                    : "flows still use the elements of: " + conflicts + explainUsage(present, contents);
        } catch (InvalidProtocolBufferException e) {
            return "the inventory is malformed: " + e.getMessage();
        }
    }

    private static BitSet selectNumbers(InventoryUsage usage, InventoryChange.Kind kind) {
        return switch (kind) {
            case DOMAIN -> usage.domains();
            case BOUNDARY_LINK -> usage.boundaryLinks();
            case ENDPOINT -> usage.endpoints();
            case SWITCH -> usage.switches();
            case LINK -> usage.links();
            case SETTING -> new BitSet();
        };
    }
}
