package io.bulkhead.node;

import io.bulkhead.agreement.Quorums;
import io.bulkhead.attestation.QuorumClient;
import io.bulkhead.attestation.QuorumProtocol;
import io.bulkhead.deployment.ControllerConfig;
import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.Hierarchy;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.deployment.Service;
import io.bulkhead.deployment.administration.AdminReply;
import io.bulkhead.deployment.administration.AdminRequest;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.model.network.NetworkFile;
import io.bulkhead.protocol.Connection;
import io.bulkhead.transport.Address;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.Credentials;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.PortAllocator;
import io.bulkhead.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** The four replicas of a parent in this process, with real disks and TLS, and an administrator's session with them. */
final class ParentGroup implements AutoCloseable, ConnectionListener<AdminReply, AdminRequest> {
    private final PortAllocator ports = new PortAllocator();
    private final Deployment deployment;
    private final Map<Integer, ParentProcess> processes = new TreeMap<>();
    private final BlockingQueue<AdminReply> replies = new LinkedBlockingQueue<>();
    private final Credentials credentials;
    private final Transport transport;
    private volatile Connection<AdminRequest> session;

    ParentGroup(Path root) throws IOException {
        Inventories split =
                Inventories.split(NetworkFile.read(Path.of("../examples/three-domains/network.json")), new Random(1));
        deployment = Deployment.create(
                root,
                Hierarchy.TWO_TIERS,
                split.parent(),
                split.domains(),
                1,
                (process, service) -> new Address(Address.LOOPBACK, ports.allocatePort()));
        List<Address> addresses = new ArrayList<>();
        for (int index = 0; index < Quorums.REPLICA_COUNT; index++) {
            startReplica(index);
            addresses.add(getAddress(index, Service.ADMINISTRATION));
        }
        credentials = deployment.getProcess("admin-parent").loadCredentials();
        transport = new Transport(credentials, 1);
        QuorumClient.connect(
                        transport,
                        credentials,
                        addresses,
                        new QuorumProtocol<>(AdminReply.parser(), Runnable::run, this))
                .setEnabled(true);
    }

    void startReplica(int index) throws IOException {
        processes.put(index, new ParentProcess(getDirectory(index), ParentDecorator.NONE));
    }

    void stopReplica(int index) {
        processes.remove(index).close();
    }

    Address getAddress(int index, Service service) throws IOException {
        return getDirectory(index).readConfig(ControllerConfig.class).getListenAddress(service);
    }

    /** Sends one request, and returns whether two replicas answer it within a second. */
    boolean exchangeRequest() throws InterruptedException {
        if (session == null) {
            return false;
        }
        replies.clear();
        session.send(AdminRequest.newBuilder().setRequestId(1).build());
        return replies.poll(1, TimeUnit.SECONDS) != null;
    }

    ProcessDirectory getDirectory(int index) {
        return deployment.getProcess("controller-parent-" + (index + 1));
    }

    @Override
    public void onConnected(Connection<AdminRequest> connection, Identity peer) {
        session = connection;
    }

    @Override
    public void onMessage(Connection<AdminRequest> connection, AdminReply reply) {
        replies.add(reply);
    }

    @Override
    public void onDisconnected(Connection<AdminRequest> connection) {}

    @Override
    public void close() throws IOException {
        transport.close();
        credentials.close();
        processes.values().forEach(ParentProcess::close);
        ports.close();
    }
}
