package io.bulkhead.simulator.cluster;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.bulkhead.adversary.Lie;
import io.bulkhead.adversary.LyingDomain;
import io.bulkhead.adversary.LyingRegion;
import io.bulkhead.controller.Controller;
import io.bulkhead.controller.MultipartHandler;
import io.bulkhead.controller.PatchedStore;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.controller.domain.DomainCleanup;
import io.bulkhead.controller.domain.DomainController;
import io.bulkhead.controller.parent.ParentCleanup;
import io.bulkhead.controller.parent.ParentController;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.RegionSplitter;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.session.SwitchDriver;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Envelope;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.InteriorReply;
import io.bulkhead.protocol.InteriorRequest;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import io.bulkhead.simulator.network.ControlConnection;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.runtime.Endpoint;
import io.bulkhead.simulator.runtime.Host;
import io.bulkhead.simulator.runtime.Scheduler;
import io.bulkhead.transport.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The controller groups of a network, the operator, and the connections among them. */
public final class Cluster {
    /** Has the inventory for which a parent's records were last cleaned, as in a real replica. */
    private static final int INVENTORY_TABLE = 255;

    private final Scheduler scheduler;
    private final Fabric fabric;
    private final DomainWrapper wrapper;
    private final Map<String, String> regionIds;
    private final Map<String, ParentInventory> parentInventories;
    private final Map<String, DomainInventory> domainInventories = new HashMap<>();
    private final Map<String, ParentInventory> changedParentInventories = new HashMap<>();
    private final Map<String, DomainInventory> changedDomainInventories = new HashMap<>();
    private final Operator operator;
    private final List<Group> groups = new ArrayList<>();
    private final List<Peer<ChildMessage, ParentMessage>> parentLeaders = new ArrayList<>();
    private final List<Peer<ParentMessage, ChildMessage>> childLeaders = new ArrayList<>();
    private final Map<String, Peer<InteriorRequest, InteriorReply>> gatewayHandlers = new HashMap<>();
    private final Map<String, Optional<Lie>> lies = new HashMap<>();
    private final @Nullable ReplicatedParent replicatedParent;
    private Consumer<Message> parentInputListener = message -> {};

    public Cluster(
            Scheduler scheduler, Fabric fabric, Map<String, String> regionIds, DomainWrapper wrapper, ParentMode mode) {
        this.regionIds = regionIds;
        this.scheduler = scheduler;
        this.fabric = fabric;
        this.wrapper = wrapper;
        Inventories inventories = Inventories.split(fabric.getNetwork(), scheduler.getRandom());
        parentInventories = RegionSplitter.split(inventories.parent(), regionIds);
        operator = new Operator(scheduler);
        if (mode == ParentMode.MODEL) {
            replicatedParent = null;

        } else {
            replicatedParent = new ReplicatedParent(
                    scheduler,
                    mode,
                    Objects.requireNonNull(parentInventories.get(Network.PARENT_GROUP)),
                    message -> parentInputListener.accept(message));
            replicatedParent.addClient(createGatewayPeer(), Role.GATEWAY, LeaderMessage.parser());
        }
        parentInventories.forEach((id, inventory) -> {
            if (inventory.hasOutsideDomain() || mode == ParentMode.MODEL) {
                groups.add(new Group(
                        scheduler,
                        id,
                        peers -> listPeerHosts(id, peers),
                        host -> (leader, store) -> createParent(id, leader, store)));
            }
        });
        for (DomainInventory inventory : inventories.domains()) {
            domainInventories.put(inventory.getId(), inventory);
            groups.add(new Group(
                    scheduler,
                    inventory.getId(),
                    peers -> listPeerHosts(inventory.getId(), peers),
                    host -> startDomainReplica(inventory.getId(), host)));
        }
    }

    public Operator getOperator() {
        return operator;
    }

    /** Returns null in {@link ParentMode#MODEL}. */
    public @Nullable ReplicatedParent findReplicatedParent() {
        return replicatedParent;
    }

    public boolean isHealthy() {
        return groups.stream().allMatch(Group::isHealthy) && (replicatedParent == null || replicatedParent.isHealthy());
    }

    /** Returns whether the top group and the regions are healthy. */
    public boolean areParentsHealthy() {
        return groups.stream().allMatch(group -> group.isHealthy() || !parentInventories.containsKey(group.getId()))
                && (replicatedParent == null || replicatedParent.isHealthy());
    }

    /** Returns whether a group above {@code groupId} has a reachable leader. A replicated top group always counts. */
    public boolean hasReachableAncestor(String groupId) {
        String regionId = regionIds.get(groupId);
        return regionId == null
                ? replicatedParent != null || getGroup(Network.PARENT_GROUP).hasReachableLeader()
                : getGroup(regionId).hasReachableLeader() || hasReachableAncestor(regionId);
    }

    /** Returns the inventory of the top group, and then those of the regions, by group ID. */
    public Map<String, ParentInventory> getParentInventories() {
        return parentInventories;
    }

    /** Returns the first inventory of a domain. */
    public DomainInventory getDomainInventory(String domainId) {
        return Objects.requireNonNull(domainInventories.get(domainId));
    }

    /** Gives the next leaders of a region, or of a top group that is a model, an edit of its first inventory. */
    public void changeParentInventory(String groupId, Consumer<ParentInventory.Builder> edit) {
        ParentInventory.Builder inventory = Objects.requireNonNull(parentInventories.get(groupId)).toBuilder();
        edit.accept(inventory);
        changedParentInventories.put(groupId, inventory.build());
    }

    /** Gives the next leaders of a domain an edit of its first inventory. */
    public void changeDomainInventory(String domainId, Consumer<DomainInventory.Builder> edit) {
        DomainInventory.Builder inventory = Objects.requireNonNull(domainInventories.get(domainId)).toBuilder();
        edit.accept(inventory);
        changedDomainInventories.put(domainId, inventory.build());
    }

    /** Returns whether {@code groupId} names a region whose parent is a region. */
    public boolean isInnerRegion(String groupId) {
        return parentInventories.containsKey(groupId) && regionIds.containsKey(groupId);
    }

    /** Returns the IDs of the domains in a region, or the ID of a domain itself. */
    public List<String> listDomainIds(String groupId) {
        ParentInventory inventory = parentInventories.get(groupId);
        return inventory == null
                ? List.of(groupId)
                : inventory.getDomainsList().stream()
                        .flatMap(child -> listDomainIds(child.getId()).stream())
                        .toList();
    }

    /** Returns the top group if it is a model, the regions, and then the domains. */
    public List<Group> getGroups() {
        return groups;
    }

    public Group getGroup(String id) {
        return groups.stream()
                .filter(group -> group.getId().equals(id))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("the cluster has no group with id " + id));
    }

    /** {@code listener} gets the inventories of the top group and the regions now, and then each message that reaches one. */
    public void setParentInputListener(Consumer<Message> listener) {
        parentInputListener = listener;
        parentInventories.values().forEach(listener);
    }

    private Peer<LeaderMessage, GatewayMessage> createGatewayPeer() {
        Host host = operator.getHost();
        return new Peer<>(
                host,
                "gateway",
                new MultipartHandler<>(
                        operator,
                        Envelope.LEADER,
                        Envelope.GATEWAY,
                        (task, onDone) -> {
                            task.run();
                            host.schedule(0, onDone);
                        },
                        MultipartHandler.NO_LIMIT));
    }

    /** Sends a gateway's request to a domain's latest leader, on a connection of its own. It is not retried. */
    public void sendInteriorRequest(String domainId, InteriorRequest request, Consumer<InteriorReply> onReply) {
        Peer<InteriorRequest, InteriorReply> server = Objects.requireNonNull(gatewayHandlers.get(domainId));
        Endpoint.Pair<InteriorRequest, InteriorReply> ends =
                Endpoint.connect(scheduler, operator.getHost(), server.host());
        ends.client().setPeerReceiver(message -> server.handler().onMessage(ends.server(), message));
        ends.server().setPeerReceiver(onReply);
        ends.client().send(request);
    }

    /** Makes a domain or a region tell {@code lie} under all its leaders, or makes it honest. */
    public void setLie(String groupId, Optional<Lie> lie) {
        scheduler.trace(() -> groupId + " behaves as "
                + lie.map(told -> told.behavior() + " with costs " + told.costs())
                        .orElse("honest"));
        lies.put(groupId, lie);
        for (String domainId : listDomainIds(groupId)) {
            for (SwitchNode node : fabric.getDomainSwitches(domainId)) {
                node.setBehavior(lie.map(Lie::behavior).orElse(null));
            }
        }
    }

    private Optional<Lie> findLie(String groupId) {
        return lies.getOrDefault(groupId, Optional.empty());
    }

    private List<Host> listPeerHosts(String groupId, Group.Peers peers) {
        String parentId = regionIds.getOrDefault(groupId, Network.PARENT_GROUP);
        if (groupId.equals(Network.PARENT_GROUP)) {
            return List.of();
        }
        return switch (peers) {
            case SWITCHES ->
                parentInventories.containsKey(groupId)
                        ? List.of()
                        : fabric.getDomainSwitches(groupId).stream()
                                .map(SwitchNode::getHost)
                                .toList();
            case CHILDREN ->
                groups.stream()
                        .filter(group -> groupId.equals(regionIds.get(group.getId())))
                        .flatMap(Group::streamLeaderHost)
                        .toList();
            case PARENT ->
                replicatedParent != null && parentId.equals(Network.PARENT_GROUP)
                        ? replicatedParent.listHosts()
                        : getGroup(parentId).streamLeaderHost().toList();
        };
    }

    private static StoreContents applyCleanup(StoreContents store, List<Write> writes, Leader leader) {
        leader.getLog().append(writes, () -> {});
        return new PatchedStore(store, writes);
    }

    private List<Write> listParentCleanupWrites(String id, ParentInventory inventory, StoreContents store) {
        ByteString cleaned = store.getTable(INVENTORY_TABLE).get(0);
        ParentInventory former = cleaned == null
                ? Objects.requireNonNull(parentInventories.get(id))
                : LogBatch.parseValue(ParentInventory.parser(), cleaned);
        List<Write> writes = new ArrayList<>(ParentCleanup.listWrites(former, inventory, store));
        writes.add(new Write(INVENTORY_TABLE, 0, inventory));
        return writes;
    }

    private Controller createParent(String id, Leader leader, StoreContents stored) {
        ParentInventory changed = changedParentInventories.get(id);
        ParentInventory inventory = changed == null ? Objects.requireNonNull(parentInventories.get(id)) : changed;
        StoreContents store =
                changed == null ? stored : applyCleanup(stored, listParentCleanupWrites(id, changed, stored), leader);
        ParentController controller = new ParentController(inventory, store, leader);
        if (inventory.hasOutsideDomain()) {
            LyingRegion region = new LyingRegion(inventory, controller, leader, () -> findLie(id));
            addParentLeader(new Peer<>(leader.host, id, region.getChildHandler()));
            addChildLeader(leader.host, id, region.getParentHandler());
            return region;
        }
        addParentLeader(new Peer<>(leader.host, id, controller.getChildHandler()));
        scheduleConnect(createGatewayPeer(), new Peer<>(leader.host, id, controller.getGatewayHandler()));
        return controller;
    }

    private void addParentLeader(Peer<ChildMessage, ParentMessage> parent) {
        parentLeaders.add(parent);
        childLeaders.forEach(child -> connectIfRelated(child, parent));
    }

    private void addChildLeader(Host host, String id, PeerHandler<ParentMessage, ChildMessage> handler) {
        Peer<ParentMessage, ChildMessage> child = new Peer<>(host, id, wrapper.wrapParentHandler(id, handler));
        childLeaders.add(child);
        parentLeaders.forEach(parent -> connectIfRelated(child, parent));
        if (replicatedParent != null && !regionIds.containsKey(id)) {
            replicatedParent.addClient(child, Role.CONTROLLER, ParentMessage.parser());
        }
    }

    private void connectIfRelated(Peer<ParentMessage, ChildMessage> child, Peer<ChildMessage, ParentMessage> parent) {
        if (regionIds.getOrDefault(child.name(), Network.PARENT_GROUP).equals(parent.name())) {
            scheduleConnect(child, parent);
        }
    }

    private BiFunction<Leader, StoreContents, Controller> startDomainReplica(String id, Host host) {
        DomainInventory changed = changedDomainInventories.get(id);
        DomainInventory inventory = changed == null ? Objects.requireNonNull(domainInventories.get(id)) : changed;
        SwitchDriver driver = new SwitchDriver(inventory, task -> host.schedule(0, task));
        host.repeat(SwitchDriver.TICK_INTERVAL_MS * MILLISECOND_NS, driver::tick);
        for (SwitchNode node : fabric.getDomainSwitches(id)) {
            new ControlConnection(scheduler, fabric, node, host, driver).scheduleConnect();
        }
        return (leader, stored) -> {
            StoreContents store =
                    changed == null ? stored : applyCleanup(stored, DomainCleanup.listWrites(changed, stored), leader);
            DataPlane dataPlane = wrapper.wrapDataPlane(id, driver.openDataPlane());
            LyingDomain controller = new LyingDomain(
                    inventory,
                    dataPlane,
                    wrapped -> new DomainController(inventory, store, leader, wrapped),
                    leader,
                    () -> findLie(id));

            gatewayHandlers.put(id, new Peer<>(host, id, controller.getGatewayHandler()));
            addChildLeader(host, id, controller.getParentHandler());
            return controller;
        };
    }

    /** Keeps the two connected for as long as both live. */
    private <U extends Message, D extends Message> void scheduleConnect(Peer<D, U> client, Peer<U, D> server) {
        scheduler.schedule(scheduler.drawDuration(MILLISECOND_NS, 100 * MILLISECOND_NS), () -> {
            if (client.host().isReachable() && server.host().isReachable()) {
                connect(client, server);
            } else if (client.host().isAlive() && server.host().isAlive()) {
                scheduleConnect(client, server);
            }
        });
    }

    private <U extends Message, D extends Message> void connect(Peer<D, U> client, Peer<U, D> server) {
        Endpoint.Pair<U, D> ends = Endpoint.connect(scheduler, client.host(), server.host());
        ends.client().setPeerReceiver(message -> {
            traceMessage(client, server, message);
            parentInputListener.accept(message);
            server.handler().onMessage(ends.server(), message);
        });
        ends.server().setPeerReceiver(message -> {
            traceMessage(server, client, message);
            client.handler().onMessage(ends.client(), message);
        });
        ends.server().setCloseListener(() -> server.handler().onDisconnected(ends.server()));
        ends.client().setCloseListener(() -> {
            scheduler.trace(() -> client.host() + " lost its connection to " + server.host());
            client.handler().onDisconnected(ends.client());
            scheduleConnect(client, server);
        });
        server.host().schedule(0, () -> server.handler().onConnected(ends.server(), client.name()));
        client.host().schedule(0, () -> client.handler().onConnected(ends.client(), server.name()));
    }

    private void traceMessage(Peer<?, ?> sender, Peer<?, ?> receiver, Message message) {
        scheduler.trace(() -> sender.host() + " -> " + receiver.host() + ": " + formatMessage(message));
    }

    static String formatMessage(Message message) {
        return TextFormat.printer().emittingSingleLine(true).printToString(message);
    }
}
