package io.bulkhead.node;

import io.bulkhead.agreement.Agreement;
import io.bulkhead.agreement.DiskStore;
import io.bulkhead.attestation.CertificateSigner;
import io.bulkhead.controller.Controller;
import io.bulkhead.deployment.ControllerConfig;
import io.bulkhead.deployment.MonitoringServer;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.deployment.Service;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.replay.PeerEndpoint;
import io.bulkhead.replay.Replay;
import io.bulkhead.replay.ReplayContext;
import io.bulkhead.replay.ReplayExecutors;
import io.bulkhead.transport.Credentials;
import io.bulkhead.transport.Transport;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One of the four replicas of the parent group. */
public final class ParentProcess extends ReplicaProcess {

    private static final Logger LOG = LoggerFactory.getLogger(ParentProcess.class);
    private static final int MAX_IO_THREAD_COUNT = 4;
    private static final int MAX_HELPER_COUNT = 8;
    private static final long FAULT_REPORT_INTERVAL_MS = 1_000;

    /** Starts the replica in {@code directory}, without waiting for its peers. */
    public ParentProcess(ProcessDirectory directory, ParentDecorator decorator) throws IOException {
        try {
            start(directory, directory.readConfig(ControllerConfig.class), decorator);
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    private void start(ProcessDirectory directory, ControllerConfig config, ParentDecorator decorator)
            throws IOException {
        List<String> names = config.replicas().keySet().stream().sorted().toList();
        String version = CodeVersion.compute();
        LOG.info("The code has version {}. The replicas, by index from 0, are {}", version, names);
        Credentials credentials = loadCredentials(directory, config);
        if (DiskStore.wasOpenedByEarlierRelease(directory.getDataDirectory())) {
            StoredInventory.clearFileRevision(directory, InventoryRules.PARENT);
        }
        DiskStore disk = DiskStore.open(
                directory.getDataDirectory(), "group=" + config.group() + " replicas=" + String.join(",", names));
        // A thread of its own, so that no flood of inputs delays the votes.
        Transport meshTransport = addResource(new Transport(credentials, 1, "agreement"));
        CertificateKeyring keyring = new CertificateKeyring(credentials, names);
        AgreementLoop agreement =
                new AgreementLoop(meshTransport, createThreadPool("encoder", 1), keyring::verifyInAdvance, this::fail);
        ReplicaMesh mesh = new ReplicaMesh(names, agreement);
        ReplicaEffects effects = addResource(new ReplicaEffects(names, mesh, disk, agreement, this::fail));
        addResource(agreement::shutDown);

        ControllerLoop loop = new ControllerLoop(this::fail, this::fail);
        // Every update passes through this one thread, and it waits for the helpers.
        loop.raisePriority();
        addResource(loop::stop);
        ReplayExecutors executors = new ReplayExecutors(
                loop,
                IntStream.range(0, limitToCoreCount(MAX_IO_THREAD_COUNT))
                        .mapToObj(index -> createThreadPool("output", 1))
                        .toList(),
                createWorkers(),
                createThreadPool("helper", MAX_HELPER_COUNT, Thread.MAX_PRIORITY));
        Transport transport = addResource(new Transport(credentials, limitToCoreCount(MAX_IO_THREAD_COUNT)));
        PeerEndpoint peers = new PeerEndpoint(
                agreement,
                new CertificateSigner(credentials),
                System.currentTimeMillis(),
                Runtime.getRuntime().maxMemory(),
                () -> agreement.getStatus().generation(),
                System::nanoTime);
        ParentInventory inventory = directory.readParentInventory();
        ParentServices services = new ParentServices(config, directory, transport, peers, decorator.wrapPeers(peers));
        Replay replay = new Replay(new ReplayContext(names, services, agreement, executors), peers);

        mesh.connect(config, meshTransport, decorator.wrapReplicas(mesh));
        loop.start(Controller.MAX_STEP_INTERVAL_NS);
        agreement.start(new Agreement(
                names.indexOf(config.name()),
                disk.getContents(),
                decorator.wrapKeyring(keyring),
                effects,
                decorator.wrapApplication(replay),
                new SecureRandom().nextLong(),
                new Agreement.Settings(version)));
        transport.repeat(FAULT_REPORT_INTERVAL_MS, () -> peers.reportFaults(agreement.getStatus()));
        warmUpParent(inventory, executors.workers());
        // Filling the heap costs a small network more than the collection that it avoids.
        if (inventory.getEndpointsCount() >= MIN_WARM_UP_ENDPOINT_COUNT) {
            IdleCollector.start(transport, replay::isUrgent, executors.workers());
        }

        ParentMonitor monitor = new ParentMonitor(config, credentials, agreement, loop, replay, services);
        addResource(new MonitoringServer(
                config.getListenAddress(Service.MONITORING),
                config.publicMetrics(),
                registry -> registry.register(monitor),
                monitor));
        LOG.info("Started {}, listening on {}", config.name(), config.listen());
    }
}
