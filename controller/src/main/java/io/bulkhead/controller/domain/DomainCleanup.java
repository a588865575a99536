package io.bulkhead.controller.domain;

import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_FENCES_VALUE;
import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_GENERATION_VALUE;
import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_HOPS_VALUE;
import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_INGRESSES;
import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_INGRESSES_VALUE;
import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_LEGS_VALUE;
import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_LINK_FINDINGS_VALUE;
import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_LOOPBACK_ENTRIES_VALUE;
import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_PINNED_LEGS_VALUE;
import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_REMOVALS_VALUE;
import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_REQUESTS;
import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_REQUESTS_VALUE;
import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_SESSION_VALUE;
import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_UNREAD_SWITCHES_VALUE;

import com.google.common.primitives.Ints;
import io.bulkhead.controller.RecordCleaner;
import io.bulkhead.controller.domain.state.StoreTables;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import io.bulkhead.routing.InteriorGraph;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Fits a domain's store to another inventory. After a change that {@link DomainUsage} admitted, the only legs and hops
 * that go are those of plans. A backup that is older than the inventory can lose flows too; its switches are ahead of it, and are adopted.
 */
public final class DomainCleanup {
    private record LegEnds(int startSwitch, int endSwitch, int exitPort) {}

    private final InteriorGraph graph;
    private final BitSet switches = new BitSet();
    private final BitSet links = new BitSet();
    private final Map<String, AccessPort> endpoints = new HashMap<>();
    private final Long2ObjectMap<LegEnds> validLegs = new Long2ObjectOpenHashMap<>();

    /** The store is from a deployment with another {@code leg_id_key}. */
    private boolean hasForeignLegs;

    private DomainCleanup(DomainInventory inventory) {
        graph = new InteriorGraph(inventory);
        inventory.getSwitchesList().forEach(entry -> switches.set(entry.getNumber()));
        inventory.getLinksList().forEach(link -> links.set(link.getNumber()));
        inventory.getEndpointsList().forEach(endpoint -> endpoints.put(endpoint.getId(), endpoint));
    }

    public static List<Write> listWrites(DomainInventory inventory, StoreContents store) {
        return new DomainCleanup(inventory).cleanStore(store);
    }

    /** Removes the plans' legs over links that are about to change, since the parent relies on their old properties. */
    public static List<Write> listWritesForChangedLinks(BitSet changedLinks, StoreContents store) {
        RecordCleaner cleaner = new RecordCleaner(store);
        LongSet legIds = new LongOpenHashSet();
        cleaner.cleanTable(DOMAIN_TABLE_LEGS_VALUE, StoredLeg.parser(), (id, leg) -> {
            if (leg.getLinksList().stream().noneMatch(directedLink -> changedLinks.get(directedLink >> 1))) {
                return leg;
            }
            legIds.add((long) id);
            return null;
        });
        cleaner.cleanTable(
                DOMAIN_TABLE_HOPS_VALUE,
                StoredHop.parser(),
                (key, hop) -> legIds.contains(hop.getHop().getLegId()) ? null : hop);
        return cleaner.getWrites();
    }

    /** Retiring paths, replaced paths and activations need no cleaning: each is ignored if its leg, hop or flow is absent. */
    private List<Write> cleanStore(StoreContents store) {
        RecordCleaner cleaner = new RecordCleaner(store);
        cleaner.cleanTable(DOMAIN_TABLE_LEGS_VALUE, StoredLeg.parser(), this::cleanLeg);
        cleaner.cleanTable(
                DOMAIN_TABLE_HOPS_VALUE, StoredHop.parser(), (key, hop) -> isValid(hop.getHop()) ? hop : null);
        LongSet invalidFlows = new LongOpenHashSet();
        for (Ingress request : StoreTables.readTable(store, DOMAIN_TABLE_REQUESTS, Ingress.parser())) {
            long key = request.getFlowKey();
            if (!isValid(request, StoreTables.readRecord(store, DOMAIN_TABLE_INGRESSES, key, StoredIngress.parser()))) {
                invalidFlows.add(key);
            }
        }
        cleaner.deleteKeys(DOMAIN_TABLE_REQUESTS_VALUE, invalidFlows::contains);
        cleaner.deleteKeys(DOMAIN_TABLE_INGRESSES_VALUE, invalidFlows::contains);
        cleaner.cleanTable(
                DOMAIN_TABLE_REMOVALS_VALUE, StoredRemoval.parser(), (key, removal) -> cleanRemoval(removal));
        cleaner.deleteKeys(DOMAIN_TABLE_FENCES_VALUE, number -> !switches.get((int) number));
        cleaner.deleteKeys(DOMAIN_TABLE_LOOPBACK_ENTRIES_VALUE, number -> !switches.get((int) number));
        cleaner.deleteKeys(DOMAIN_TABLE_UNREAD_SWITCHES_VALUE, number -> hasForeignLegs || !switches.get((int) number));
        // Without these, every switch is ahead of the log, and its rules are adopted.
        cleaner.deleteKeys(DOMAIN_TABLE_GENERATION_VALUE, key -> hasForeignLegs);
        cleaner.deleteKeys(DOMAIN_TABLE_SESSION_VALUE, key -> hasForeignLegs);
        cleaner.cleanTable(
                DOMAIN_TABLE_PINNED_LEGS_VALUE,
                StoredPinnedLeg.parser(),
                (key, leg) -> hasLinks(leg.getLinksList()) ? leg : null);
        cleaner.cleanTable(
                DOMAIN_TABLE_LINK_FINDINGS_VALUE,
                StoredLinkFindings.parser(),
                (key, stored) -> StoredLinkFindings.newBuilder()
                        .addAllFindings(stored.getFindingsList().stream()
                                .filter(finding -> links.get(finding.getLinkNumber()))
                                .toList())
                        .build());
        return cleaner.getWrites();
    }

    private @Nullable StoredLeg cleanLeg(long id, StoredLeg leg) {
        int endSwitch = leg.getStartSwitch();
        if (!switches.get(endSwitch) || !hasLinks(leg.getLinksList())) {
            return null;
        }
        for (int directedLink : leg.getLinksList()) {
            if (graph.getFromSwitch(directedLink) != endSwitch) {
                return null;
            }
            endSwitch = graph.getToSwitch(directedLink);
        }
        if (leg.getExitPort() != Leg.NO_EXIT_PORT && graph.findPortSwitch(leg.getExitPort()) != endSwitch) {
            return null;
        }
        if (graph.createLeg(leg.getStartSwitch(), Ints.toArray(leg.getLinksList()), leg.getExitPort())
                        .getId()
                != id) {
            hasForeignLegs = true;
            return null;
        }
        validLegs.put(id, new LegEnds(leg.getStartSwitch(), endSwitch, leg.getExitPort()));
        return leg;
    }

    private boolean hasLinks(List<Integer> directedLinks) {
        return directedLinks.stream().allMatch(directedLink -> links.get(directedLink >> 1));
    }

    private boolean isValid(Hop hop) {
        LegEnds leg = validLegs.get(hop.getLegId());
        return leg != null
                && graph.findPortSwitch(hop.getEntryPort()) == leg.startSwitch
                && (!hop.hasEndpoint() || graph.findEndpointSwitch(hop.getEndpoint()) == leg.endSwitch);
    }

    private boolean isValid(Ingress request, StoredIngress stored) {
        AccessPort source = endpoints.get(request.getSpec().getSource());
        AccessPort destination = endpoints.get(request.getSpec().getDestination());
        if (source == null || (destination == null && (request.getDelegated() || stored.hasRetainedPath()))) {
            return false;
        }
        for (StoredPath path : stored.getPathsList()) {
            LegEnds leg = validLegs.get(path.getLegId());
            if (leg == null
                    || leg.startSwitch != source.getSwitchNumber()
                    || (leg.exitPort == Leg.NO_EXIT_PORT
                            && (destination == null || destination.getSwitchNumber() != leg.endSwitch))) {
                return false;
            }
        }
        return true;
    }

    /** The parent repeats a removal, which is then confirmed at once. */
    private @Nullable StoredRemoval cleanRemoval(StoredRemoval removal) {
        if (!switches.get(removal.getIngressSwitch())) {
            return null;
        }
        return removal.hasDestinationSwitch() && !switches.get(removal.getDestinationSwitch())
                ? removal.toBuilder().clearDestinationSwitch().build()
                : removal;
    }
}
