package io.bulkhead.deployment;

import static io.bulkhead.transport.Identity.PARENT_GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.transport.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The parent's replicas bind other addresses than their children dial. */
final class BoundaryAddressTest {
    private final Inventories split;
    private final Deployment utility;
    private final List<Address> dialed;

    BoundaryAddressTest(@TempDir Path root) throws IOException {
        split = TestNetworks.split(root, TestNetworks.TWO_DOMAINS);
        utility = Deployment.create(
                root.resolve("utility"),
                Hierarchy.TWO_TIERS,
                split.parent(),
                List.of(),
                1,
                HostList.createLoopback(17_000));
        dialed = readBoundaryAddresses();
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.0.0.0", "192.0.2.7"})
    void rewrittenBoundaryFileKeepsItsAddresses(String boundHost) throws IOException {
        bindParents(boundHost);

        utility.writeBoundary(split.parent(), "carrier", PARENT_GROUP);

        assertThat(readBoundaryAddresses()).isEqualTo(dialed);
    }

    @Test
    void newDomainsGetNoWildcardAddress() throws IOException {
        bindParents("0.0.0.0");
        Files.delete(utility.getBoundaryFile("carrier"));

        utility.writeBoundary(split.parent(), "carrier", PARENT_GROUP);
        utility.addDomains(split.domains().subList(0, 1), HostList.createLoopback(18_000));

        assertThat(readBoundaryAddresses()).isEqualTo(dialed);
        assertThat(utility.getProcess("controller-north-1")
                        .readConfig(ControllerConfig.class)
                        .parents())
                .isEqualTo(dialed);
    }

    private void bindParents(String host) throws IOException {
        for (String name : ProcessNames.getReplicaNames(PARENT_GROUP)) {
            ProcessDirectory replica = utility.getProcess(name);
            ObjectNode config = replica.readConfig(ObjectNode.class);
            ObjectNode listen = config.withObjectProperty("listen");
            listen.put("children", listen.required("children").asText().replace(Address.LOOPBACK, host));
            replica.writeConfig(config);
        }
    }

    private List<Address> readBoundaryAddresses() throws IOException {
        return JsonFiles.read(utility.getBoundaryFile("carrier"), DomainBoundary.class)
                .parents();
    }
}
