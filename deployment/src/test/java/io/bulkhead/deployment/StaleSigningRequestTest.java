package io.bulkhead.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bulkhead.model.network.Inventories;
import io.bulkhead.transport.Identity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StaleSigningRequestTest {
    @Test
    void signingAnAnsweredRequestAgainSupersedesNoInstalledCertificate(@TempDir Path root) throws IOException {
        Inventories split = TestNetworks.split(root, TestNetworks.TWO_DOMAINS);
        Deployment utility = Deployment.create(
                root.resolve("utility"),
                Hierarchy.TWO_TIERS,
                split.parent(),
                List.of(),
                1,
                HostList.createLoopback(17_000));
        DomainBoundary boundary = JsonFiles.read(utility.getBoundaryFile("north"), DomainBoundary.class);
        Deployment north = Deployment.createExternal(
                root.resolve("north"), boundary, split.domains(), HostList.createLoopback(18_000));
        List<Path> requestFiles = List.of(north.getRequestFile("controller-north-1"));
        Certificates certificates = new Certificates(utility);
        certificates.sign("north", requestFiles, root.resolve("signed"));
        new Certificates(north).install(root.resolve("signed"));
        if (!certificates.revokeSuperseded().isEmpty()) {
            throw new IllegalStateException("the first signing superseded a certificate");
        }

        certificates.sign("north", requestFiles, root.resolve("signed-again"));

        assertThat(certificates.revokeSuperseded()).map(Identity::name).isEmpty();
        assertThat(new Certificates(new Deployment(root.resolve("signed-again"))).readCertificate("controller-north-1"))
                .isEqualTo(new Certificates(north).readCertificate("controller-north-1"));
        certificates.revoke("controller-north-1");
        assertThatThrownBy(() -> certificates.sign("north", requestFiles, root.resolve("signed-again")))
                .hasMessageContaining("is revoked");
    }
}
