package io.bulkhead.deployment;

import io.bulkhead.transport.Address;
import io.bulkhead.transport.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maps each address that a process dialed at its start to the one that has replaced it in {@code config.json}, so that a
 * peer can move without a restart of this process. Thread-safe.
 */
public final class PeerAddresses implements UnaryOperator<Address> {
    private static final Logger LOG = LoggerFactory.getLogger(PeerAddresses.class);

    /** Returns the dialed addresses, each under a key that identifies its peer. */
    private interface ConfigReader {
        Map<String, Address> readAddresses() throws IOException;
    }

    private final ProcessDirectory directory;
    private final Map<String, Address> initialAddresses;
    private final ConfigReader reader;
    private final Map<Address, Address> presentAddresses = new HashMap<>();
    private @Nullable FileTime modificationTime;
    private String lastFailure = "";

    private PeerAddresses(ProcessDirectory directory, Map<String, Address> initialAddresses, ConfigReader reader) {
        this.directory = directory;
        this.initialAddresses = initialAddresses;
        this.reader = reader;
    }

    public static PeerAddresses follow(ProcessDirectory directory, ControllerConfig initial) {
        return new PeerAddresses(
                directory, indexAddresses(initial), () -> indexAddresses(directory.readConfig(ControllerConfig.class)));
    }

    public static PeerAddresses follow(ProcessDirectory directory, GatewayConfig initial) {
        return new PeerAddresses(
                directory, indexAddresses(initial), () -> indexAddresses(directory.readConfig(GatewayConfig.class)));
    }

    /** Is called for each connection attempt, so a process whose peers are all connected never looks at the file. */
    @Override
    public synchronized Address apply(Address initial) {
        try {
            FileTime time = Files.getLastModifiedTime(directory.getConfigFile());
            if (!time.equals(modificationTime)) {
                reader.readAddresses().forEach(this::updateAddress);
                modificationTime = time;
            }
        } catch (IOException e) {
            if (!e.toString().equals(lastFailure)) {
                lastFailure = e.toString();
                LOG.warn("Keeping the previous addresses of the peers: {}", lastFailure);
            }
        }
        return presentAddresses.getOrDefault(initial, initial);
    }

    private void updateAddress(String peer, Address address) {
        Address initial = initialAddresses.get(peer);
        if (initial != null && !address.equals(presentAddresses.getOrDefault(initial, initial))) {
            LOG.info("The address of {} is now {}", peer, address);
            presentAddresses.put(initial, address);
        }
    }

    private static Map<String, Address> indexAddresses(ControllerConfig config) {
        Map<String, Address> addresses = new HashMap<>(config.replicas());
        addReplicas(addresses, config.parentGroup(), config.parents());
        return addresses;
    }

    private static Map<String, Address> indexAddresses(GatewayConfig config) {
        Map<String, Address> addresses = new HashMap<>();
        addReplicas(addresses, Identity.PARENT_GROUP, config.parents());
        config.domains().forEach((domain, replicas) -> addReplicas(addresses, domain, replicas));
        return addresses;
    }

    private static void addReplicas(Map<String, Address> addresses, String group, List<Address> replicas) {
        for (int index = 0; index < replicas.size(); index++) {
            addresses.put(ProcessNames.getReplicaName(group, index + 1), replicas.get(index));
        }
    }
}
