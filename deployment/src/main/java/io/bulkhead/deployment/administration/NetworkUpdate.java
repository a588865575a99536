package io.bulkhead.deployment.administration;

import static io.bulkhead.transport.Identity.PARENT_GROUP;

import com.google.protobuf.ByteString;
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
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.SwitchEntry;
import io.bulkhead.model.network.Contracts;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.model.network.NetworkFile;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The change from a running network to another. The top group and the regions change first, so that no new flow takes
 * an element that is about to go. An interrupted update can be planned and applied again.
 */
public final class NetworkUpdate implements AutoCloseable {
    /** For all the domains that are expected to be unchanged, and may be down. */
    private static final Duration UNCHANGED_DOMAINS_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration MIN_FETCH_TIMEOUT = Duration.ofMillis(500);

    private static final String INCOMPLETE_HINT = "; the change is applied in part, so repeat this command";

    /** {@code rollback} is {@code expected} with a revision above that of {@code inventory}. */
    private record Step(String group, MessageLite expected, MessageLite inventory, MessageLite rollback) {}

    private final Deployment deployment;
    private final Map<String, AdminClient> clients = new HashMap<>();
    private final Map<String, List<InventoryChange>> changesByGroup = new LinkedHashMap<>();
    private final List<Step> steps = new ArrayList<>();
    private final Map<String, MessageLite> unchangedInventories = new LinkedHashMap<>();
    private final List<String> uncheckedDomains = new ArrayList<>();

    /** See {@code ApplyInventory.endpoints_of_kept_switches}. */
    private final List<String> endpointsOfKeptSwitches = new ArrayList<>();

    private final DrainCheck drainCheck = new DrainCheck();

    /** By group, of those that have answered. */
    private final Map<String, List<String>> drainedIds = new HashMap<>();

    private final Map<String, Long> unlimitedLinksKbps = new HashMap<>();

    private final List<DomainInventory> newDomains = new ArrayList<>();
    private final List<String> externalDomains = new ArrayList<>();
    private ParentInventory flat = ParentInventory.getDefaultInstance();
    private Hierarchy hierarchy = Hierarchy.TWO_TIERS;
    private Duration remainingTimeout = UNCHANGED_DOMAINS_TIMEOUT;

    public NetworkUpdate(Deployment deployment) {
        this.deployment = deployment;
    }

    /** Plans the update of all groups that are not external. {@code newExternalDomains} get no directories. */
    public void planNetwork(Inventories split, Hierarchy newHierarchy, Set<String> newExternalDomains)
            throws IOException {
        hierarchy = newHierarchy;
        Map<String, ParentInventory> runningByGroup = fetchParentInventories();
        Map<String, ParentInventory> latestByGroup = new LinkedHashMap<>();
        for (Map.Entry<String, ParentInventory> running : runningByGroup.entrySet()) {
            ParentInventory applied = ParentInventory.parseFrom(readLastApplied(running.getKey()));
            latestByGroup.put(
                    running.getKey(),
                    applied.getRevision() > running.getValue().getRevision() ? applied : running.getValue());
        }
        Predicate<String> isExternal = id -> !deployment.hasGroup(id)
                && (newExternalDomains.contains(id) || Files.exists(deployment.getBoundaryFile(id)));
        for (DomainInventory domain : split.domains()) {
            if (deployment.hasGroup(domain.getId())) {
                // All clients connect at once.
                getClient(domain.getId());
            }
        }
        ParentInventory latest = InventoryNumbers.collectElements(latestByGroup.values());
        flat = InventoryNumbers.renumberParent(
                deployment.replaceExternalContracts(InventoryNumbers.retainSharedSrlgs(split, latest), isExternal),
                latest);
        hierarchy
                .splitInventory(flat)
                .forEach((group, next) -> planParent(
                        group,
                        Objects.requireNonNull(runningByGroup.get(group)),
                        Objects.requireNonNull(latestByGroup.get(group)).getRevision(),
                        next));
        for (DomainInventory domain : split.domains()) {
            String id = domain.getId();
            DomainBoundary boundary = DomainBoundary.extract(flat, id, hierarchy.getParentGroup(id), List.of());
            if (deployment.hasGroup(id)) {
                planDomain(domain, boundary);
                continue;
            }
            drainCheck.addChange(Set.of(), DrainCheck.collectIds(domain));
            if (isExternal.test(id)) {
                externalDomains.add(id);
                addExternalEndpointsOfKeptSwitches(
                        Objects.requireNonNull(runningByGroup.get(hierarchy.getParentGroup(id))), domain);
            } else {
                newDomains.add(InventoryNumbers.renumberDomain(domain, domain, boundary));
            }
        }
        for (String id : flat.getRemovedDomainsList()) {
            addDrainsOfRemovedDomain(id);
        }
    }

    private void addDrainsOfRemovedDomain(String id) throws IOException {
        if (!deployment.hasGroup(id)
                || !drainCheck.isAnyGained(DrainCheck.collectIds(DomainInventory.parseFrom(readLastApplied(id))))) {
            return;
        }
        if (fetchIfRunning(id) == null) {
            uncheckedDomains.add(id);
        } else {
            addDrains(id, Set.of());
        }
    }

    private void addDrains(String group, Set<String> nextIds) {
        drainCheck.addDrains(group, Objects.requireNonNull(drainedIds.get(group)), nextIds);
    }

    private void planParent(String group, ParentInventory running, long latestRevision, ParentInventory split) {
        drainCheck.addChange(DrainCheck.collectIds(running), DrainCheck.collectIds(split));
        addDrains(group, DrainCheck.collectIds(split));
        ParentInventory.Builder next = split.toBuilder().setRevision(latestRevision);
        if (group.equals(PARENT_GROUP)) {
            next.addAllRemovedDomains(flat.getRemovedDomainsList());
            if (flat.hasNextNumbers()) {
                next.setNextNumbers(flat.getNextNumbers());
            }
        }
        if (next.build().equals(running)) {
            unchangedInventories.put(group, running);
            return;
        }
        addStep(
                new Step(
                        group,
                        running,
                        next.setRevision(latestRevision + 1).build(),
                        running.toBuilder().setRevision(latestRevision + 2).build()),
                InventoryDiff.compare(running, split));
    }

    /** Plans the update of one domain. If the last update gave it this inventory already, it may be down. */
    public void planDomain(DomainInventory split, DomainBoundary boundary) throws IOException {
        String id = split.getId();
        DomainInventory applied = DomainInventory.parseFrom(readLastApplied(id));
        DomainInventory running =
                InventoryNumbers.renumberDomain(split, applied, boundary).equals(applied)
                        ? fetchIfRunning(id)
                        : fetchDomainInventory(id);
        if (running == null) {
            uncheckedDomains.add(id);
            return;
        }
        DomainInventory next = InventoryNumbers.renumberDomain(
                split, applied.getRevision() > running.getRevision() ? applied : running, boundary);
        drainCheck.addChange(DrainCheck.collectIds(running), DrainCheck.collectIds(next));
        if (!deployment.hasGroup(PARENT_GROUP)) {
            drainCheck.addChange(DrainCheck.collectBoundaryIds(running), DrainCheck.collectBoundaryIds(next));
        }
        addDrains(id, DrainCheck.collectIds(next));
        addEndpointsOfKeptSwitches(running, next);
        if (next.equals(running)) {
            unchangedInventories.put(id, running);
            return;
        }
        addStep(
                new Step(
                        id,
                        running,
                        next.toBuilder().setRevision(next.getRevision() + 1).build(),
                        running.toBuilder().setRevision(next.getRevision() + 2).build()),
                Stream.concat(
                                InventoryDiff.compare(running, next).stream(),
                                InventoryDiff.compareSrlgSharing(running, next).stream())
                        .toList());
    }

    private void addEndpointsOfKeptSwitches(DomainInventory running, DomainInventory next) {
        Set<Integer> switches =
                next.getSwitchesList().stream().map(SwitchEntry::getNumber).collect(Collectors.toSet());
        Set<String> endpoints =
                next.getEndpointsList().stream().map(AccessPort::getId).collect(Collectors.toSet());
        running.getEndpointsList().stream()
                .filter(endpoint ->
                        switches.contains(endpoint.getSwitchNumber()) && !endpoints.contains(endpoint.getId()))
                .forEach(endpoint -> endpointsOfKeptSwitches.add(endpoint.getId()));
    }

    /** No group of this deployment knows an external endpoint's switch, so it stays unless the network file shows its removal. */
    private void addExternalEndpointsOfKeptSwitches(ParentInventory running, DomainInventory next) throws IOException {
        if (running.getDomainsList().stream().noneMatch(child -> child.getId().equals(next.getId()))) {
            return;
        }
        Set<String> leaving = new TreeSet<>(DomainBoundary.extract(running, next.getId(), "", List.of())
                .endpoints()
                .keySet());
        next.getEndpointsList().forEach(endpoint -> leaving.remove(endpoint.getId()));
        if (!leaving.isEmpty() && Files.exists(deployment.getNetworkFile())) {
            Set<String> switches =
                    next.getSwitchesList().stream().map(SwitchEntry::getId).collect(Collectors.toSet());
            NetworkFile.read(deployment.getNetworkFile()).endpoints().stream()
                    .filter(endpoint -> !switches.contains(endpoint.switchId()))
                    .forEach(endpoint -> leaving.remove(endpoint.id()));
        }
        endpointsOfKeptSwitches.addAll(leaving);
    }

    /** Returns the endpoints whose removal completes no pending delete. */
    public List<String> getEndpointsOfKeptSwitches() {
        return Collections.unmodifiableList(endpointsOfKeptSwitches);
    }

    public DomainInventory fetchDomainInventory(String domain) throws IOException {
        return DomainInventory.parseFrom(fetchInventory(domain, AdminClient.TIMEOUT));
    }

    private ByteString fetchInventory(String group, Duration timeout) throws IOException {
        AdminReply reply = getClient(group).fetchInventory(timeout);
        drainedIds.put(group, reply.getDrainedIdsList());
        reply.getUnlimitedLinksKbpsMap().forEach((id, kbps) -> unlimitedLinksKbps.merge(id, kbps, Math::max));
        return reply.getInventory();
    }

    private @Nullable DomainInventory fetchIfRunning(String domain) throws IOException {
        try {
            return DomainInventory.parseFrom(fetchInventory(domain, remainingTimeout));
        } catch (ConnectException e) {
            remainingTimeout = MIN_FETCH_TIMEOUT;
            return null;
        }
    }

    /** Returns what flows reserve on each running link that has no reservable rate yet, by its ID. */
    public Map<String, Long> getUnlimitedLinksKbps() {
        return Collections.unmodifiableMap(unlimitedLinksKbps);
    }

    /** Returns the domains that did not answer, and need no change. */
    public List<String> getUncheckedDomainIds() {
        return Collections.unmodifiableList(uncheckedDomains);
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

    /** Throws if a drain would end, or a group would refuse its change. */
    public void check() throws IOException {
        drainCheck.checkDrains();
        for (Step step : steps) {
            getClient(step.group)
                    .applyInventory(createRequest(step.expected, step.inventory).setDryRun(true));
        }
    }

    /** Makes the planned changes, or takes them back if a group refuses. {@code hosts} places the processes of new domains. */
    public void apply(HostList hosts) throws IOException {
        int appliedCount = 0;
        try {
            for (Step step : steps) {
                applyInventory(step.group, createRequest(step.expected, step.inventory), step.inventory);
                appliedCount++;
                checkLateDrains(step.group);
            }
        } catch (RefusalException e) {
            rollBack(appliedCount, e);
            throw e;
        } catch (ConnectException e) {
            throw new IOException(e.getMessage() + INCOMPLETE_HINT, e);
        }
        for (Map.Entry<String, MessageLite> unchanged : unchangedInventories.entrySet()) {
            writeCopies(unchanged.getKey(), unchanged.getValue());
        }
        if (!newDomains.isEmpty()) {
            deployment.addDomains(newDomains, hosts);
        }
        for (String domain : externalDomains) {
            deployment.writeBoundary(flat, domain, hierarchy.getParentGroup(domain));
        }
    }

    /** An operator can drain an element after {@link #check}, until its group has the new inventory. */
    private void checkLateDrains(String group) throws IOException {
        drainCheck.replaceDrains(
                group, getClient(group).fetchInventory(AdminClient.TIMEOUT).getDrainedIdsList());
        drainCheck.checkDrains();
    }

    /** A flow can take an element into use after {@link #check}. */
    private void rollBack(int appliedCount, RefusalException cause) throws IOException {
        try {
            for (int index = appliedCount - 1; index >= 0; index--) {
                Step step = steps.get(index);
                applyInventory(step.group, createRequest(step.inventory, step.rollback), step.rollback);
            }
        } catch (IOException e) {
            throw new IOException(cause.getMessage() + "; in the rollback, " + e.getMessage() + INCOMPLETE_HINT, e);
        }
    }

    private void applyInventory(String group, ApplyInventory.Builder request, MessageLite inventory)
            throws IOException {
        getClient(group).applyInventory(request);
        writeCopies(group, inventory);
    }

    private ApplyInventory.Builder createRequest(MessageLite expected, MessageLite inventory) {
        return ApplyInventory.newBuilder()
                .addAllEndpointsOfKeptSwitches(endpointsOfKeptSwitches)
                .setExpectedInventory(expected.toByteString())
                .setInventory(inventory.toByteString());
    }

    /** A replica that is installed from the master copy must not start with an earlier network. */
    private void writeCopies(String group, MessageLite inventory) throws IOException {
        getAdministrator(group).writeInventory(inventory);
        for (String name : ProcessNames.getReplicaNames(group)) {
            ProcessDirectory replica = deployment.getProcess(name);
            Path file = replica.getInventoryFile();
            if (Files.exists(file) && !Arrays.equals(Files.readAllBytes(file), inventory.toByteArray())) {
                replica.writeInventory(inventory);
            }
        }
    }

    /** Returns an empty inventory if the administrator has no copy. */
    private byte[] readLastApplied(String group) throws IOException {
        Path file = getAdministrator(group).getInventoryFile();
        return Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    }

    @Override
    public void close() {
        clients.values().forEach(AdminClient::close);
    }

    /** A region's number and its ports' far ends derive from its domains' numbers, so its members cannot change. */
    private Map<String, ParentInventory> fetchParentInventories() throws IOException {
        ParentInventory top = ParentInventory.parseFrom(fetchInventory(PARENT_GROUP, AdminClient.TIMEOUT));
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
            inventories.put(region, ParentInventory.parseFrom(fetchInventory(region, AdminClient.TIMEOUT)));
        }
        return inventories;
    }

    private void addStep(Step step, List<InventoryChange> changes) {
        steps.add(step);
        if (!changes.isEmpty()) {
            changesByGroup.put(step.group, changes);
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
