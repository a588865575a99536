package io.bulkhead.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.bulkhead.controller.Environment;
import io.bulkhead.deployment.ControllerConfig;
import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.Hierarchy;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.deployment.Service;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.model.network.NetworkFile;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.InteriorReply;
import io.bulkhead.protocol.InteriorRequest;
import io.bulkhead.transport.Address;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.Credentials;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.MessageProtocol;
import io.bulkhead.transport.PeerLimits;
import io.bulkhead.transport.PortAllocator;
import io.bulkhead.transport.Transport;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ControllerProcessTest {
    private final PortAllocator ports = new PortAllocator();
    private final Deployment deployment;
    private final List<ControllerProcess> processes = new ArrayList<>();

    ControllerProcessTest(@TempDir Path root) throws IOException {
        Inventories split =
                Inventories.split(NetworkFile.read(Path.of("../examples/three-domains/network.json")), new Random(1));
        deployment = Deployment.create(
                root,
                Hierarchy.TWO_TIERS,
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
    void anExceptionEndsTheTermAndItsCallbacks() throws IOException {
        List<Long> terms = new CopyOnWriteArrayList<>();
        AtomicBoolean hasStaleCallbackRun = new AtomicBoolean();
        DomainFactory failingTwice = (inventory, store, environment, dataPlane) -> {
            terms.add(environment.getLog().getTerm());
            if (terms.size() == 1) {
                environment.getLog().append(List.of(), () -> hasStaleCallbackRun.set(true));
                environment.runOnWorker(() -> {}, () -> hasStaleCallbackRun.set(true));
                throw new IllegalStateException("the constructor failed");
            } else if (terms.size() == 2) {
                failOnWorker(environment);
            }
            return DomainFactory.STANDARD.createLeader(inventory, store, environment, dataPlane);
        };

        for (String name : ProcessNames.getReplicaNames("west")) {
            processes.add(new ControllerProcess(deployment.getProcess(name), failingTwice, RegionFactory.STANDARD));
        }

        await().atMost(Duration.ofMinutes(1)).until(() -> terms.size() >= 3);
        assertThat(terms).isSorted().doesNotHaveDuplicates();
        assertThat(hasStaleCallbackRun).isFalse();
    }

    @Test
    void anotherReplicaLeadsIfOneCannotBuildItsController() throws IOException {
        AtomicReference<String> firstLeader = new AtomicReference<>();
        AtomicBoolean hasOtherLeader = new AtomicBoolean();
        for (String name : ProcessNames.getReplicaNames("west")) {
            DomainFactory failingOnFirstLeader = (inventory, store, environment, dataPlane) -> {
                firstLeader.compareAndSet(null, name);
                if (name.equals(firstLeader.get())) {
                    throw new IllegalStateException("the store of " + name + " is inconsistent");
                }
                hasOtherLeader.set(true);
                return DomainFactory.STANDARD.createLeader(inventory, store, environment, dataPlane);
            };
            processes.add(
                    new ControllerProcess(deployment.getProcess(name), failingOnFirstLeader, RegionFactory.STANDARD));
        }

        await().atMost(Duration.ofMinutes(1)).untilTrue(hasOtherLeader);
    }

    @Test
    void declinesGatewayRequestsUnlessItSharesItsInterior() throws IOException {
        List<InteriorReply> replies = new CopyOnWriteArrayList<>();
        ConnectionListener<InteriorReply, InteriorRequest> gateway = new ConnectionListener<>() {
            @Override
            public void onConnected(Connection<InteriorRequest> connection, Identity peer) {}

            @Override
            public void onMessage(Connection<InteriorRequest> connection, InteriorReply reply) {
                if (reply.getIsLeader()) {
                    connection.send(
                            InteriorRequest.newBuilder().setListDrains(true).build());
                } else {
                    replies.add(reply);
                }
            }

            @Override
            public void onDisconnected(Connection<InteriorRequest> connection) {}
        };
        try (Credentials credentials = deployment.getProcess("gateway-1").loadCredentials();
                Transport transport = new Transport(credentials, 1)) {
            for (String name : ProcessNames.getReplicaNames("carrier")) {
                ProcessDirectory directory = deployment.getProcess(name);
                ControllerConfig config = directory.readConfig(ControllerConfig.class);
                directory.writeConfig(new ControllerConfig(
                        name,
                        config.group(),
                        config.listen(),
                        config.replicas(),
                        "parent",
                        config.parents(),
                        false,
                        false,
                        ""));
                processes.add(new ControllerProcess(directory, DomainFactory.STANDARD, RegionFactory.STANDARD));
                transport.connect(
                        config.getListenAddress(Service.GATEWAYS),
                        new MessageProtocol<>(
                                InteriorReply.parser(),
                                peer -> peer.isControllerOf("carrier"),
                                PeerLimits.CHILD,
                                Runnable::run,
                                gateway));
            }

            await().atMost(Duration.ofMinutes(1)).until(() -> !replies.isEmpty());
        }
        assertThat(replies).extracting(InteriorReply::getCode).containsOnly(InteriorReply.Code.DECLINED);
    }

    @Test
    void namesThePortThatIsInUse() throws IOException {
        ProcessDirectory directory = deployment.getProcess("controller-parent-1");
        Address address = directory.readConfig(ControllerConfig.class).getListenAddress(Service.GATEWAYS);

        try (ServerSocket occupant = new ServerSocket()) {
            occupant.bind(address.toSocketAddress());
            assertThatThrownBy(() -> new ParentProcess(directory, ParentDecorator.NONE))
                    .hasMessageStartingWith("cannot listen on " + address);
        }
    }

    private static void failOnWorker(Environment environment) {
        environment.runOnWorker(
                () -> {
                    throw new IllegalStateException("the search failed");
                },
                () -> {});
    }
}
