package io.bulkhead.simulator.cluster;

import static io.bulkhead.simulator.runtime.Scheduler.MICROSECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.bulkhead.agreement.Application;
import io.bulkhead.agreement.Quorums;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.attestation.QuorumClient;
import io.bulkhead.attestation.QuorumProtocol;
import io.bulkhead.attestation.wire.ReplicaOutput;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.Connection;
import io.bulkhead.replay.PeerEndpoint;
import io.bulkhead.replay.Replay;
import io.bulkhead.replay.ReplayContext;
import io.bulkhead.replay.ReplayExecutors;
import io.bulkhead.replay.StateMachine;
import io.bulkhead.simulator.agreement.Adversary;
import io.bulkhead.simulator.agreement.Instance;
import io.bulkhead.simulator.agreement.ReplicaFaults;
import io.bulkhead.simulator.agreement.ReplicaGroup;
import io.bulkhead.simulator.agreement.ReplicaProcess;
import io.bulkhead.simulator.agreement.SimulatedKeys;
import io.bulkhead.simulator.runtime.Endpoint;
import io.bulkhead.simulator.runtime.Host;
import io.bulkhead.simulator.runtime.Scheduler;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The top group as it runs in production: the agreement, the replay of the controller, and the peers' quorum clients. */
public final class ReplicatedParent {
    /** A liar can keep a restarted replica from recovering. After this long, the operator restarts the liar. */
    private static final long OPERATOR_DELAY_NS = 2 * SECOND_NS;

    private record Server(ReplicaProcess process, PeerEndpoint endpoint) {}

    private record Client(Host host, Identity identity, Parser<? extends Message> parser, QuorumClient<?, ?> quorum) {}

    private final Scheduler scheduler;
    private final ParentMode mode;
    private final StateMachine.Factory machines;
    private final Consumer<Message> inputListener;
    private final ReplicaGroup group;
    private final ReplicaFaults faults;
    private final Adversary adversary;
    private final List<Server> servers = new ArrayList<>();
    private final List<Client> clients = new ArrayList<>();
    private boolean wasReady = true;
    private long instanceCount;

    ReplicatedParent(Scheduler scheduler, ParentMode mode, ParentInventory inventory, Consumer<Message> inputListener) {
        this.scheduler = scheduler;
        this.mode = mode;
        this.inputListener = inputListener;
        machines =
                ParentMachine.createFactory(inventory, scheduler.getConditions().settings());
        // Replica 1 leads the first view.
        int liarIndex =
                mode == ParentMode.REPLICAS ? ReplicaGroup.NO_LIAR : scheduler.drawElement(List.of(0, 1, 1, 2, 3));
        adversary = mode == ParentMode.REPLICAS ? Adversary.NONE : new ParentAdversary(scheduler, liarIndex);
        group = new ReplicaGroup(scheduler, liarIndex, this::createReplay);
        faults = new ReplicaFaults(group);
        group.start();
        scheduler.schedule(SECOND_NS, this::superviseGroup);
    }

    public void injectFault(long durationNs) {
        faults.injectFault(durationNs);
    }

    /** Makes each input wait {@code delayNs} between its arrival at a running replica and its ordering. */
    public void delayOrdering(long delayNs) {
        group.getProcesses()
                .forEach(process -> process.getInstances().forEach(instance -> instance.setInputDelay(delayNs)));
    }

    boolean isHealthy() {
        return !faults.isActive() && group.isReady();
    }

    <I extends Message, O extends Message> void addClient(Peer<I, O> peer, Role role, Parser<I> parser) {
        String groupId = role == Role.GATEWAY ? Identity.PARENT_GROUP : peer.name();
        Identity identity = new Identity(role, groupId, peer.name() + "-" + ++instanceCount);
        Executor executor = task -> peer.host().schedule(0, task);
        QuorumClient<I, O> quorum = new QuorumClient<>(
                new SimulatedKeys(identity.toString()),
                scheduler.getRandom().split(),
                executor,
                scheduler::getNowNs,
                new QuorumProtocol<>(parser, executor, new SessionAdapter<>(peer)));
        quorum.setEnabled(true);
        peer.host().repeat(QuorumClient.TICK_INTERVAL_MS * MILLISECOND_NS, quorum::tick);
        Client client = new Client(peer.host(), identity, parser, quorum);
        clients.add(client);
        servers.forEach(server -> scheduleConnect(client, server));
    }

    private Application createReplay(Instance instance) {
        ReplicaProcess process = instance.getProcess();
        Host host = process.getHost();
        PeerEndpoint endpoint = new PeerEndpoint(
                instance,
                SimulatedKeys.ofReplica(process.getIndex()),
                ++instanceCount,
                0,
                () -> instance.getStatus().generation(),
                scheduler::getNowNs);
        if (instance.equals(process.getInstances().get(0))) {
            Server server = new Server(process, endpoint);
            servers.add(server);
            clients.forEach(client -> scheduleConnect(client, server));
        }
        Executor ordered = task -> host.schedule(0, task);
        Executor pool = task -> host.schedule(
                scheduler.drawDuration(
                        10 * MICROSECOND_NS, scheduler.getConditions().maxWorkerDelayNs()),
                task);
        // A result that depended on when a helper runs would make the replicas diverge.
        Executor helpers = process.getIndex() % 2 == 0 ? Runnable::run : pool;
        List<String> names = IntStream.range(0, Quorums.REPLICA_COUNT)
                .mapToObj(index -> SimulatedKeys.getReplicaIdentity(index).name())
                .toList();
        return new Replay(
                new ReplayContext(
                        names, machines, instance, new ReplayExecutors(ordered, List.of(ordered), pool, helpers)),
                endpoint);
    }

    private void superviseGroup() {
        boolean isReady = group.isReady() || faults.isActive();
        if (group.isReady()) {
            group.setAdversary(adversary);
        } else if (!isReady && !wasReady && isLying()) {
            group.setAdversary(Adversary.NONE);
            group.restartReplica(group.getLiarIndex(), ReplicaGroup.DiskFault.KEPT);
        }
        wasReady = isReady;
        scheduler.schedule(OPERATOR_DELAY_NS / 2, this::superviseGroup);
    }

    private boolean isLying() {
        return !group.getAdversary().equals(Adversary.NONE);
    }

    private void scheduleConnect(Client client, Server server) {
        Host serverHost = server.process.getHost();
        scheduler.schedule(scheduler.drawDuration(MILLISECOND_NS, 100 * MILLISECOND_NS), () -> {
            if (client.host.isReachable() && serverHost.isReachable()) {
                connect(client, server);
            } else if (client.host.isAlive() && serverHost.isAlive()) {
                scheduleConnect(client, server);
            }
        });
    }

    private void connect(Client client, Server server) {
        Endpoint.Pair<SignedInput, ReplicaOutput> ends =
                Endpoint.connect(scheduler, client.host, server.process.getHost());
        Connection<ReplicaOutput> serverEnd = server.process.isHonest()
                ? ends.server()
                : new OutputForger(scheduler, ends.server(), client.parser, this::isLying);
        Map<Connection<SignedInput>, Identity> clientEnds = new LinkedHashMap<>();
        clientEnds.put(ends.client(), SimulatedKeys.getReplicaIdentity(server.process.getIndex()));
        if (mode == ParentMode.UNATTESTED_LIAR && !server.process.isHonest()) {
            // Under a second name, the liar confirms its own outputs.
            clientEnds.put(
                    new ObservedConnection<>(ends.client(), input -> {}),
                    SimulatedKeys.getReplicaIdentity(Quorums.REPLICA_COUNT));
        }
        ends.client().setPeerReceiver(input -> server.endpoint.onMessage(serverEnd, input));
        ends.server()
                .setPeerReceiver(output -> clientEnds.keySet().forEach(end -> client.quorum.onMessage(end, output)));
        ends.server().setCloseListener(() -> server.endpoint.onDisconnected(serverEnd));
        ends.client().setCloseListener(() -> {
            clientEnds.keySet().forEach(client.quorum::onDisconnected);
            scheduleConnect(client, server);
        });
        server.process.getHost().schedule(0, () -> server.endpoint.onConnected(serverEnd, client.identity));
        client.host.schedule(0, () -> clientEnds.forEach(client.quorum::onConnected));
    }

    private record ObservedConnection<M>(Connection<M> connection, Consumer<M> observer) implements Connection<M> {
        @Override
        public void send(M message) {
            observer.accept(message);
            connection.send(message);
        }

        @Override
        public boolean isWritable() {
            return connection.isWritable();
        }

        @Override
        public void close(String reason) {
            connection.close(reason);
        }
    }

    /** Hands a client's sessions, of which it has one at a time, to its handler, and traces their messages. */
    private final class SessionAdapter<I extends Message, O extends Message> implements ConnectionListener<I, O> {
        private final Peer<I, O> peer;
        private final Map<Connection<O>, Connection<O>> observedSessions = new HashMap<>();

        SessionAdapter(Peer<I, O> peer) {
            this.peer = peer;
        }

        @Override
        public void onConnected(Connection<O> session, Identity parent) {
            Connection<O> observed = new ObservedConnection<>(session, message -> {
                scheduler.trace(() -> peer.host() + " -> parent: " + Cluster.formatMessage(message));
                inputListener.accept(message);
            });
            observedSessions.put(session, observed);
            peer.handler().onConnected(observed, Network.PARENT_GROUP);
        }

        @Override
        public void onMessage(Connection<O> session, I message) {
            scheduler.trace(() -> "parent -> " + peer.host() + ": " + Cluster.formatMessage(message));
            peer.handler().onMessage(Objects.requireNonNull(observedSessions.get(session)), message);
        }

        @Override
        public void onDisconnected(Connection<O> session) {
            scheduler.trace(() -> peer.host() + " lost its session with the parent");
            peer.handler().onDisconnected(Objects.requireNonNull(observedSessions.remove(session)));
        }
    }

    List<Host> listHosts() {
        return group.getProcesses().stream().map(ReplicaProcess::getHost).toList();
    }
}
