package io.bulkhead.node;

import com.google.protobuf.ByteString;
import io.bulkhead.controller.Controller;
import io.bulkhead.deployment.ControllerConfig;
import io.bulkhead.deployment.MonitoringServer;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.deployment.Service;
import io.bulkhead.deployment.administration.AdminRequest;
import io.bulkhead.replication.Member;
import io.bulkhead.replication.Replica;
import io.bulkhead.replication.ReplicaConfig;
import io.bulkhead.routing.RoutingWarmUp;
import io.bulkhead.transport.Credentials;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.MessageProtocol;
import io.bulkhead.transport.PeerLimits;
import io.bulkhead.transport.Role;
import io.bulkhead.transport.Transport;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica of the parent group or of a domain's group, with all its threads and sockets. */
public final class ControllerProcess implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerProcess.class);
    private static final int MAX_WORKER_COUNT = 16;

    /** A domain has one: a thread that serves more connections is woken less often for the same messages. */
    private static final int MAX_PARENT_IO_THREAD_COUNT = 4;

    /** Compiling the path search takes about 17 s of CPU time, which only the storms of a large network repay. */
    private static final int MIN_WARM_UP_DOMAIN_COUNT = 16;

    /** An idle domain has only retries and clean-ups due, which may be this late. */
    private static final long MAX_DOMAIN_IDLE_WAIT_NS = 4 * Controller.MAX_STEP_INTERVAL_NS;

    /** In the order of closing. */
    private final Deque<Runnable> closeActions = new ConcurrentLinkedDeque<>();

    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final ControllerLoop loop = new ControllerLoop(this::onControllerException, failure::complete);
    private final Leadership leadership;
    private final Replica replica;

    /** Starts the replica in {@code directory}, without waiting for its peers. */
    public ControllerProcess(ProcessDirectory directory, DomainFactory domainFactory) throws IOException {
        try {
            ControllerConfig config = directory.readConfig(ControllerConfig.class);
            Credentials credentials = directory.loadCredentials();
            closeActions.push(credentials::close);
            checkIdentity(config, credentials.getIdentity());

            int coreCount = Runtime.getRuntime().availableProcessors();
            ExecutorService workers = Executors.newFixedThreadPool(
                    Math.min(coreCount, MAX_WORKER_COUNT), new DefaultThreadFactory("worker", true));
            closeActions.push(workers::shutdownNow);
            closeActions.push(loop::stop);
            Transport transport =
                    new Transport(credentials, config.isParent() ? Math.min(coreCount, MAX_PARENT_IO_THREAD_COUNT) : 1);
            closeActions.push(transport::close);

            Tier tier = config.isParent()
                    ? new ParentTier(config, transport, loop)
                    : new DomainTier(
                            config, directory.readDomainInventory(), credentials, transport, loop, domainFactory);
            leadership = new Leadership(
                    tier,
                    ByteString.copyFrom(Files.readAllBytes(directory.getInventoryFile())),
                    loop,
                    workers,
                    failure::complete);
            replica = Replica.start(createReplicaConfig(config, directory, credentials), leadership, loop);
            closeActions.push(replica::close);
            transport.listen(
                    config.getListenAddress(Service.ADMINISTRATION),
                    new MessageProtocol<>(
                            AdminRequest.parser(),
                            peer -> peer.isAdministratorOf(config.group()),
                            PeerLimits.TRUSTED,
                            loop,
                            new AdminHandler(tier, leadership, replica)));
            loop.start(config.isParent() ? Controller.MAX_STEP_INTERVAL_NS : MAX_DOMAIN_IDLE_WAIT_NS);
            if (config.isParent() && directory.readParentInventory().getDomainsCount() >= MIN_WARM_UP_DOMAIN_COUNT) {
                workers.execute(() -> RoutingWarmUp.run(RoutingWarmUp.PARENT_NETWORK_COUNT));
            }

            ControllerMonitor monitor = new ControllerMonitor(config, credentials, replica, loop, leadership);
            closeActions.push(
                    new MonitoringServer(
                            config.getListenAddress(Service.MONITORING),
                            registry -> registry.register(monitor),
                            monitor)::close);
            LOG.info("Started {}, listening on {}", config.name(), config.listen());
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Runs the replica in {@code directory} until the JVM is told to stop. Throws if the replica fails. */
    public static void run(Path directory, DomainFactory domainFactory) throws IOException {
        ControllerProcess process = new ControllerProcess(new ProcessDirectory(directory), domainFactory);
        Runtime.getRuntime().addShutdownHook(new Thread(process::close, "shutdown"));
        Throwable cause = process.failure.join();
        LOG.error("The replica has failed", cause);
        process.close();
        throw new IOException("the replica in " + directory + " has failed: " + cause, cause);
    }

    @Override
    public void close() {
        for (Runnable action = closeActions.poll(); action != null; action = closeActions.poll()) {
            action.run();
        }
    }

    /** The controller's memory may be half changed, so the next leader builds a new one from the store. */
    private void onControllerException(RuntimeException cause) {
        LOG.error("The controller has failed; ending term {}", leadership.getTermNumber(), cause);
        leadership.stopController();
        replica.stepDown();
    }

    private static void checkIdentity(ControllerConfig config, Identity actual) throws IOException {
        Identity expected = new Identity(Role.CONTROLLER, config.group(), config.name());
        if (!actual.equals(expected)) {
            throw new IOException("the certificate names " + actual + ", but config.json expects " + expected);
        }
    }

    private static ReplicaConfig createReplicaConfig(
            ControllerConfig config, ProcessDirectory directory, Credentials credentials) throws IOException {
        List<Member> peers = config.replicas().entrySet().stream()
                .filter(entry -> !entry.getKey().equals(config.name()))
                .map(entry -> new Member(entry.getKey(), entry.getValue().toSocketAddress()))
                .toList();
        return new ReplicaConfig(
                config.group(),
                config.name(),
                config.getListenAddress(Service.RAFT).toSocketAddress(),
                peers,
                directory.getDataDirectory(),
                credentials.createJdkContext(peer -> peer.isControllerOf(config.group())));
    }
}
