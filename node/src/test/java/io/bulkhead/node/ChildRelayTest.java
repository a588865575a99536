package io.bulkhead.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.bulkhead.deployment.ControllerConfig;
import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.Hierarchy;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.deployment.Service;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.model.network.NetworkFile;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.transport.Address;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.Credentials;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.MessageProtocol;
import io.bulkhead.transport.PeerLimits;
import io.bulkhead.transport.PortAllocator;
import io.bulkhead.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ChildRelayTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    /** Answers a Welcome with a Hello that takes several calls to relay. */
    private static final class Child implements ConnectionListener<ParentMessage, ChildMessage> {
        volatile boolean hasSession;
        volatile boolean wasDisconnected;

        @Override
        public void onConnected(Connection<ChildMessage> connection, Identity peer) {}

        @Override
        public void onMessage(Connection<ChildMessage> connection, ParentMessage message) {
            hasSession = message.hasCommands();
            if (message.hasWelcome()) {
                ChildMessage.Builder reply = ChildMessage.newBuilder();
                reply.getHelloBuilder()
                        .setParentTerm(message.getWelcome().getParentTerm())
                        .getReportBuilder()
                        .getAlarmsBuilder()
                        .addAlarmsBuilder()
                        .setDetail("x".repeat(1 << 20));
                connection.send(reply.build());
            } else {
                ChildMessage.Builder reply = ChildMessage.newBuilder();
                reply.getReportBuilder()
                        .setAppliedSequence(message.getCommands().getSequence());
                connection.send(reply.build());
            }
        }

        @Override
        public void onDisconnected(Connection<ChildMessage> connection) {
            hasSession = false;
            wasDisconnected = true;
        }
    }

    private final PortAllocator ports = new PortAllocator();
    private final List<ControllerProcess> processes = new ArrayList<>();
    private final Deployment deployment;

    ChildRelayTest(@TempDir Path root) throws IOException {
        Inventories split =
                Inventories.split(NetworkFile.read(Path.of("../examples/three-domains/network.json")), new Random(1));
        deployment = Deployment.create(
                root,
                new Hierarchy(Map.of("west", "north", "carrier", "north")),
                split.parent(),
                split.domains(),
                1,
                (process, service) -> new Address(Address.LOOPBACK, ports.allocatePort()));
    }

    @AfterEach
    void stopProcesses() throws IOException {
        processes.forEach(ControllerProcess::close);
        ports.close();
    }

    @Test
    void childThatReachesOnlyFollowersGetsRelayedSessionWithoutHandover() throws IOException {
        List<String> leaders = new CopyOnWriteArrayList<>();
        for (String name : ProcessNames.getReplicaNames("north")) {
            processes.add(new ControllerProcess(
                    deployment.getProcess(name), DomainFactory.STANDARD, (inventory, store, environment) -> {
                        leaders.add(name);
                        return RegionFactory.STANDARD.createLeader(inventory, store, environment);
                    }));
        }
        await().atMost(TIMEOUT).until(() -> !leaders.isEmpty());
        String leader = leaders.get(0);
        Child relayed = new Child();
        Child direct = new Child();

        try (Credentials credentials =
                        deployment.getProcess("controller-west-1").loadCredentials();
                Transport transport = new Transport(credentials, 1);
                Credentials otherCredentials =
                        deployment.getProcess("controller-carrier-1").loadCredentials();
                Transport otherTransport = new Transport(otherCredentials, 1)) {
            for (String name : ProcessNames.getReplicaNames("north")) {
                if (!name.equals(leader)) {
                    connectChild(transport, name, relayed);
                }
            }
            await().atMost(TIMEOUT).until(() -> relayed.hasSession);
            assertThat(leaders).containsExactly(leader);

            Child other = new Child();
            connectChild(otherTransport, leader, other);
            await().atMost(TIMEOUT).during(Duration.ofSeconds(4)).until(() -> other.hasSession);
            assertThat(relayed.wasDisconnected)
                    .as("another child's connection ended the relay")
                    .isFalse();

            connectChild(transport, leader, direct);
            await().atMost(TIMEOUT).during(Duration.ofSeconds(1)).until(() -> direct.hasSession && !relayed.hasSession);
        }
    }

    private void connectChild(Transport transport, String replica, Child child) throws IOException {
        transport.connect(
                deployment
                        .getProcess(replica)
                        .readConfig(ControllerConfig.class)
                        .getListenAddress(Service.CHILDREN),
                new MessageProtocol<>(
                        ParentMessage.parser(),
                        peer -> peer.isControllerOf("north"),
                        PeerLimits.TRUSTED,
                        Runnable::run,
                        child));
    }
}
