package io.bulkhead.deployment.administration;

import static io.bulkhead.transport.Identity.PARENT_GROUP;

import com.google.protobuf.MessageLite;
import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.DomainBoundary;
import io.bulkhead.deployment.Hierarchy;
import io.bulkhead.deployment.HostList;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.deployment.inventory.InventoryChange;
import io.bulkhead.deployment.inventory.InventoryDiff;
import io.bulkhead.deployment.inventory.InventoryNumbers;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.network.Contracts;
import io.bulkhead.model.network.Inventories;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The change from a running network to another. The parent learns of new elements first and forgets old ones last, so
 * that no honest domain ever reports a port that the parent does not know. An interrupted update can be planned and
 * applied again.
 */
public final class NetworkUpdate implements AutoCloseable {
    private record Step(String group, MessageLite expected, MessageLite inventory) {}

    private final Deployment deployment;
    private final Map<String, AdminClient> clients = new HashMap<>();
    private final Map<String, List<InventoryChange>> changesByGroup = new LinkedHashMap<>();
    private final List<Step> steps = new ArrayList<>();
    private final List<Step> dryRuns = new ArrayList<>();
    private final List<DomainInventory> newDomains = new ArrayList<>();
    private final List<String> externalDomains = new ArrayList<>();
    private ParentInventory flat = ParentInventory.getDefaultInstance();
    private Hierarchy hierarchy = Hierarchy.TWO_TIERS;

    public NetworkUpdate(Deployment deployment) {
        this.deployment = deployment;
    }

    /** Plans the update of all groups that are not external. {@code newExternalDomains} get no directories. */
    public void planNetwork(Inventories split, Hierarchy newHierarchy, Set<String> newExternalDomains)
            throws IOException {
        hierarchy = newHierarchy;
        Map<String, ParentInventory> previousByGroup = fetchParentInventories();
        Predicate<String> isExternal = id -> !deployment.hasGroup(id)
                && (newExternalDomains.contains(id) || Files.exists(deployment.getBoundaryFile(id)));
        flat = InventoryNumbers.renumberParent(
                deployment.replaceExternalContracts(split.parent(), isExternal),
                InventoryNumbers.collectElements(previousByGroup.values()));
        List<Step> lastSteps = new ArrayList<>();
        hierarchy.splitInventory(flat).forEach((group, next) -> {
            ParentInventory previous = Objects.requireNonNull(previousByGroup.get(group));
            ParentInventory union = InventoryNumbers.retainRemoved(previous, next);
            addChanges(InventoryDiff.compare(previous, next), new Step(group, previous, next));
            steps.add(new Step(group, previous, union));
            lastSteps.add(0, new Step(group, union, next));
        });
        for (DomainInventory domain : split.domains()) {
            String id = domain.getId();
            DomainBoundary boundary = DomainBoundary.extract(flat, id, hierarchy.getParentGroup(id), List.of());
            if (deployment.hasGroup(id)) {
                planDomain(domain, boundary);
            } else if (isExternal.test(id)) {
                externalDomains.add(id);
            } else {
                newDomains.add(InventoryNumbers.renumberDomain(domain, domain, boundary));
            }
        }
        steps.addAll(lastSteps);
    }

    /** Plans the update of one domain. It is contacted only if it may differ, so that it may be down otherwise. */
    public void planDomain(DomainInventory split, DomainBoundary boundary) throws IOException {
        String id = split.getId();
        ProcessDirectory administrator = getAdministrator(id);
        if (Files.exists(administrator.getInventoryFile())) {
            DomainInventory lastApplied = administrator.readDomainInventory();
            if (InventoryNumbers.renumberDomain(split, lastApplied, boundary).equals(lastApplied)) {
                return;
            }
        }
        DomainInventory previous = fetchDomainInventory(id);
        DomainInventory next = InventoryNumbers.renumberDomain(split, previous, boundary);
        Step step = new Step(id, previous, next);
        addChanges(InventoryDiff.compare(previous, next), step);
        steps.add(step);
    }

    public DomainInventory fetchDomainInventory(String domain) throws IOException {
        return DomainInventory.parseFrom(getClient(domain).fetchInventory());
    }

    /** Returns the changes of each running group that has any. */
    public Map<String, List<InventoryChange>> getChanges() {
        return Collections.unmodifiableMap(changesByGroup);
    }

    /** Returns the IDs of the domains whose directories {@link #apply} will write. */
    public List<String> getNewDomainIds() {
        return newDomains.stream().map(DomainInventory::getId).toList();
    }

    /** Returns the IDs of the external domains whose contract is missing, or lacks a port. */
    public List<String> listDomainsWithoutContract() {
        return Contracts.listUncoveredChildren(flat);
    }

    /** Throws if a group would refuse its change. */
    public void check() throws IOException {
        for (Step step : dryRuns) {
            getClient(step.group).applyInventory(step.expected, step.inventory, true);
        }
    }

    /** Makes the planned changes. {@code hosts} places the processes of new domains. */
    public void apply(HostList hosts) throws IOException {
        if (!newDomains.isEmpty()) {
            deployment.addDomains(newDomains, hosts);
        }
        for (Step step : steps) {
            ProcessDirectory administrator = getAdministrator(step.group);
            // Without this copy, the plan after an interruption asks the group.
            Files.deleteIfExists(administrator.getInventoryFile());
            getClient(step.group).applyInventory(step.expected, step.inventory, false);
            administrator.writeInventory(step.inventory);
        }
        for (String domain : externalDomains) {
            deployment.writeBoundary(flat, domain, hierarchy.getParentGroup(domain));
        }
    }

    @Override
    public void close() {
        clients.values().forEach(AdminClient::close);
    }

    /** A region's number and its ports' far ends derive from its domains' numbers, so its members cannot change. */
    private Map<String, ParentInventory> fetchParentInventories() throws IOException {
        ParentInventory top = ParentInventory.parseFrom(getClient(PARENT_GROUP).fetchInventory());
        Map<String, String> regionIds = new HashMap<>();
        for (DomainEntry child : top.getDomainsList()) {
            child.getMemberDomainsList().forEach(domain -> regionIds.put(domain, child.getId()));
        }
        if (!regionIds.equals(hierarchy.regionIds())) {
            List<String> changed = Stream.concat(regionIds.keySet().stream(), hierarchy.regionIds().keySet().stream())
                    .filter(domain -> !Objects.equals(
                            regionIds.get(domain), hierarchy.regionIds().get(domain)))
                    .distinct()
                    .sorted()
                    .toList();
            throw new IllegalArgumentException(
                    "domains " + changed + " would join or leave a region; a running region keeps its domains");
        }
        Map<String, ParentInventory> inventories = new HashMap<>(Map.of(PARENT_GROUP, top));
        for (String region : hierarchy.listRegions()) {
            inventories.put(region, ParentInventory.parseFrom(getClient(region).fetchInventory()));
        }
        return inventories;
    }

    private void addChanges(List<InventoryChange> changes, Step step) {
        if (!changes.isEmpty()) {
            changesByGroup.put(step.group, changes);
            dryRuns.add(step);
        }
    }

    private ProcessDirectory getAdministrator(String group) {
        return deployment.getProcess(ProcessNames.getAdministratorName(group));
    }

    private AdminClient getClient(String group) throws IOException {
        AdminClient client = clients.get(group);
        if (client == null) {
            client = new AdminClient(getAdministrator(group));
            clients.put(group, client);
        }
        return client;
    }
}
