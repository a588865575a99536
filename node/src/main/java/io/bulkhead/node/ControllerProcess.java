package io.bulkhead.node;

import io.bulkhead.controller.Controller;
import io.bulkhead.controller.leadership.HandoverPolicy.Downstream;
import io.bulkhead.deployment.ControllerConfig;
import io.bulkhead.deployment.MonitoringServer;
import io.bulkhead.deployment.PeerAddresses;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.deployment.Service;
import io.bulkhead.deployment.administration.AdminRequest;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.replication.Member;
import io.bulkhead.replication.Replica;
import io.bulkhead.replication.ReplicaConfig;
import io.bulkhead.replication.ReplicaStorage;
import io.bulkhead.transport.Credentials;
import io.bulkhead.transport.MessageProtocol;
import io.bulkhead.transport.PeerLimits;
import io.bulkhead.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica of a domain's or a region's group, which runs on Raft. */
public final class ControllerProcess extends ReplicaProcess {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerProcess.class);

    /** A domain has one: a thread that serves more connections is woken less often for the same messages. */
    private static final int MAX_PARENT_IO_THREAD_COUNT = 4;

    /** A smaller domain has too few flows for their reroute to repay about a second of CPU time at each start. */
    private static final int MIN_WARM_UP_SWITCH_COUNT = 50;

    /** A rough ratio, since the flows grow with the endpoints. */
    private static final int STORE_BYTES_PER_INVENTORY_BYTE = 32;

    /** An idle domain has only retries and clean-ups due, which may be this late. */
    private static final long MAX_DOMAIN_IDLE_WAIT_NS = 4 * Controller.MAX_STEP_INTERVAL_NS;

    private final ControllerLoop loop = new ControllerLoop(this::onControllerException, this::fail);
    private final Leadership leadership;
    private final Replica replica;
    private final List<Member> peers;

    /** Starts the replica in {@code directory}, without waiting for its peers. */
    public ControllerProcess(ProcessDirectory directory, DomainFactory domainFactory, RegionFactory regionFactory)
            throws IOException {
        try {
            ControllerConfig config = directory.readConfig(ControllerConfig.class);
            Credentials credentials = loadCredentials(directory, config);
            Executor workers = createWorkers();
            addResource(loop::stop);
            PeerAddresses peerAddresses = PeerAddresses.follow(directory, config);
            Transport transport = addResource(new Transport(
                    credentials,
                    config.isDomain() ? 1 : limitToCoreCount(MAX_PARENT_IO_THREAD_COUNT),
                    "io",
                    peerAddresses));
            Tier tier = config.isDomain()
                    ? new DomainTier(
                            config, directory.readDomainInventory(), credentials, transport, loop, domainFactory)
                    : new RegionTier(config, credentials, transport, loop, regionFactory);
            if (ReplicaStorage.wasOpenedByEarlierRelease(directory.getDataDirectory())) {
                StoredInventory.clearFileRevision(directory, tier.getInventoryRules());
            }
            leadership = new Leadership(
                    tier, new StoredInventory(directory, tier.getInventoryRules()), loop, workers, this::fail);
            long storeBytes = STORE_BYTES_PER_INVENTORY_BYTE * Files.size(directory.getInventoryFile());
            ReplicaConfig replicaConfig = createReplicaConfig(config, directory, credentials, peerAddresses);
            peers = replicaConfig.peers();
            replica = addResource(Replica.start(replicaConfig, storeBytes, leadership, loop));
            transport.listen(
                    config.getListenAddress(Service.ADMINISTRATION),
                    new MessageProtocol<>(
                            AdminRequest.parser(),
                            peer -> peer.isAdministratorOf(config.group()),
                            PeerLimits.TRUSTED,
                            loop,
                            new AdminHandler(tier, leadership, replica)));
            new RoleTicker(
                            tier,
                            config.isDomain() ? Downstream.SWITCHES : Downstream.CHILDREN,
                            leadership,
                            replica,
                            credentials)
                    .scheduleTicks(transport, loop);
            loop.start(config.isDomain() ? MAX_DOMAIN_IDLE_WAIT_NS : Controller.MAX_STEP_INTERVAL_NS);
            if (!config.isDomain()) {
                warmUpParent(directory.readParentInventory(), workers);
            } else {
                warmUpDomain(directory.readDomainInventory(), workers);
            }

            ControllerMonitor monitor = new ControllerMonitor(config, credentials, replica, loop, leadership);
            addResource(new MonitoringServer(
                    config.getListenAddress(Service.MONITORING),
                    config.publicMetrics(),
                    registry -> registry.register(monitor),
                    monitor));
            LOG.info("Started {}, listening on {}", config.name(), config.listen());
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Runs the replica in {@code path} until the JVM is told to stop. Throws if the replica fails. */
    public static void run(Path path, DomainFactory domainFactory) throws IOException {
        run(path, domainFactory, RegionFactory.STANDARD);
    }

    public static void run(Path path, DomainFactory domainFactory, RegionFactory regionFactory) throws IOException {
        ProcessDirectory directory = new ProcessDirectory(path);
        ControllerConfig config = directory.readConfig(ControllerConfig.class);
        run(() -> config.isParent()
                ? new ParentProcess(directory, ParentDecorator.NONE)
                : new ControllerProcess(directory, domainFactory, regionFactory));
    }

    private static void warmUpDomain(DomainInventory inventory, Executor workers) {
        if (inventory.getSwitchesCount() >= MIN_WARM_UP_SWITCH_COUNT) {
            workers.execute(() -> DomainWarmUp.run(inventory));
        }
    }

    /**
     * The controller's memory may be half changed, so the next leader builds a new one from the store. This replica's store may be
     * the cause, and it could win every election, so it hands over. A fixed choice could be down, or hand back.
     */
    private void onControllerException(RuntimeException cause) {
        LOG.error("The controller has failed; ending term {}", leadership.getTermNumber(), cause);
        leadership.stopController();
        if (peers.isEmpty()) {
            replica.stepDown();
        } else {
            replica.transferLeadership(
                    peers.get(ThreadLocalRandom.current().nextInt(peers.size())).id());
        }
    }

    private static ReplicaConfig createReplicaConfig(
            ControllerConfig config, ProcessDirectory directory, Credentials credentials, PeerAddresses peerAddresses)
            throws IOException {
        List<Member> peers = config.replicas().entrySet().stream()
                .filter(entry -> !entry.getKey().equals(config.name()))
                .map(entry -> new Member(
                        entry.getKey(),
                        () -> peerAddresses.apply(entry.getValue()).toSocketAddress()))
                .toList();
        return new ReplicaConfig(
                config.group(),
                config.name(),
                config.getListenAddress(Service.RAFT).toSocketAddress(),
                peers,
                directory.getDataDirectory(),
                credentials.createJdkContext(peer -> peer.isControllerOf(config.group())),
                credentials::getCertificate,
                config.isDomain());
    }
}
