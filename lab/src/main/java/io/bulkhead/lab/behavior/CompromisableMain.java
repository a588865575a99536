package io.bulkhead.lab.behavior;

import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.adversary.LyingDomain;
import io.bulkhead.adversary.LyingRegion;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.attestation.CertificateSigner;
import io.bulkhead.attestation.InputSigner;
import io.bulkhead.attestation.wire.ReplicaOutput;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.domain.DomainController;
import io.bulkhead.controller.parent.ParentController;
import io.bulkhead.deployment.ControllerConfig;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.node.ControllerProcess;
import io.bulkhead.node.DomainFactory;
import io.bulkhead.node.DomainFactory.DomainLeader;
import io.bulkhead.node.ParentProcess;
import io.bulkhead.node.RegionFactory.RegionLeader;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.transport.ConnectionListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** Runs the replica whose directory is the only argument. It is honest until its {@link LieFile} says otherwise. */
public final class CompromisableMain {
    /** A lie starts and ends within this time of its file's change. */
    public static final long POLL_INTERVAL_MS = 20;

    private CompromisableMain() {}

    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        LieFile file = new LieFile(directory);
        AtomicReference<Optional<Lie>> lie = new AtomicReference<>(file.read());
        Thread poller = new Thread(() -> pollFile(file, lie), "lie-poller");
        poller.setDaemon(true);
        poller.start();
        ProcessDirectory process = new ProcessDirectory(directory);
        // The credentials are in use until the process exits.
        InputSigner signer = new CertificateSigner(process.loadCredentials());
        if (process.readConfig(ControllerConfig.class).isParent()) {
            ParentProcess.run(() -> new ParentProcess(process, new LyingReplica(lie::get, signer)));
            return;
        }
        ControllerProcess.run(
                directory,
                addInputFlood(lie::get, signer, (inventory, store, environment, dataPlane) -> {
                    LyingDomain domain = new LyingDomain(
                            inventory,
                            dataPlane,
                            wrapped -> new DomainController(inventory, store, environment, wrapped),
                            environment,
                            lie::get);
                    return new DomainLeader(domain, domain.getParentHandler(), domain.getGatewayHandler());
                }),
                (inventory, store, environment) -> {
                    LyingRegion region = new LyingRegion(
                            inventory, new ParentController(inventory, store, environment), environment, lie::get);
                    return new RegionLeader(region, region.getParentHandler(), region.getChildHandler());
                });
    }

    private static DomainFactory addInputFlood(
            Supplier<Optional<Lie>> lies, InputSigner signer, DomainFactory factory) {
        return new DomainFactory() {
            @Override
            public DomainLeader createLeader(
                    DomainInventory inventory, StoreContents store, Environment environment, DataPlane dataPlane) {
                return factory.createLeader(inventory, store, environment, dataPlane);
            }

            @Override
            public ConnectionListener<ReplicaOutput, SignedInput> wrapUplink(
                    ConnectionListener<ReplicaOutput, SignedInput> listener) {
                return new DomainInputFlood(listener, signer)
                        .start(() -> lies.get()
                                .filter(lie -> lie.behavior() == Behavior.INPUT_FLOOD)
                                .isPresent());
            }
        };
    }

    private static void pollFile(LieFile file, AtomicReference<Optional<Lie>> lie) {
        try {
            while (true) {
                Thread.sleep(POLL_INTERVAL_MS);
                lie.set(file.read());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
