package io.bulkhead.deployment.administration;

import io.bulkhead.attestation.QuorumClient;
import io.bulkhead.attestation.QuorumProtocol;
import io.bulkhead.deployment.AdministratorConfig;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.protocol.Connection;
import io.bulkhead.transport.Address;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.Credentials;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.MessageProtocol;
import io.bulkhead.transport.PeerLimits;
import io.bulkhead.transport.Transport;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Sends requests to the leader of one group, one at a time. */
final class AdminClient implements AutoCloseable, ConnectionListener<AdminReply, AdminRequest> {
    static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final long RETRY_INTERVAL_MS = 250;

    private final AdministratorConfig config;
    private final Credentials credentials;
    private final Transport transport;
    private final Set<Connection<AdminRequest>> connections = ConcurrentHashMap.newKeySet();
    private final BlockingQueue<AdminReply> replies = new LinkedBlockingQueue<>();
    private long lastRequestId;

    AdminClient(ProcessDirectory administrator) throws IOException {
        config = administrator.readConfig(AdministratorConfig.class);
        credentials = administrator.loadCredentials();
        transport = new Transport(credentials, 1);
        if (config.group().equals(Identity.PARENT_GROUP)) {
            QuorumClient.connect(
                            transport,
                            credentials,
                            config.replicas().values(),
                            new QuorumProtocol<>(AdminReply.parser(), Runnable::run, this))
                    .setEnabled(true);
            return;
        }
        var protocol = new MessageProtocol<>(
                AdminReply.parser(),
                peer -> peer.isControllerOf(config.group()),
                PeerLimits.TRUSTED,
                Runnable::run,
                this);
        for (Address address : config.replicas().values()) {
            transport.connect(address, protocol);
        }
    }

    AdminReply fetchInventory(Duration timeout) throws IOException {
        return callLeader(AdminRequest.newBuilder().setGetInventory(GetInventory.getDefaultInstance()), timeout);
    }

    void applyInventory(ApplyInventory.Builder request) throws IOException {
        callLeader(AdminRequest.newBuilder().setApplyInventory(request), TIMEOUT);
    }

    @Override
    public void onConnected(Connection<AdminRequest> connection, Identity peer) {
        connections.add(connection);
    }

    @Override
    public void onMessage(Connection<AdminRequest> connection, AdminReply reply) {
        if (!reply.hasNotLeader()) {
            replies.add(reply);
        }
    }

    @Override
    public void onDisconnected(Connection<AdminRequest> connection) {
        connections.remove(connection);
    }

    @Override
    public void close() {
        transport.close();
        credentials.close();
    }

    private AdminReply callLeader(AdminRequest.Builder body, Duration timeout) throws IOException {
        AdminRequest request = body.setRequestId(++lastRequestId).build();
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        try {
            while (System.nanoTime() - deadlineNs < 0) {
                connections.forEach(connection -> connection.send(request));
                AdminReply reply = replies.poll(RETRY_INTERVAL_MS, TimeUnit.MILLISECONDS);
                if (reply != null && reply.getRequestId() == request.getRequestId()) {
                    if (reply.hasRefusal()) {
                        throw new RefusalException(config.group(), reply.getRefusal());
                    }
                    return reply;
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for group " + config.group());
        }
        throw new ConnectException("no leader of group " + config.group() + " answered within " + timeout.toSeconds()
                + " s at " + config.replicas().values());
    }
}
