package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.deployment.Certificates;
import io.bulkhead.deployment.Deployment;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateCommandTest {
    @Test
    void rotatesARevokedProcessOnlyIfItIsNamed(@TempDir Path root) throws IOException {
        Path directory = root.resolve("grid");
        runCommand("init", "../examples/three-domains/network.json", "--directory", directory);
        runCommand("certificate", "revoke", "gateway-2", "--directory", directory);
        Certificates certificates = new Certificates(Deployment.open(directory));
        var revoked = certificates.readCertificate("gateway-2");

        runCommand("certificate", "rotate", "--directory", directory);
        assertThat(certificates.readCertificate("gateway-2")).isEqualTo(revoked);

        runCommand("certificate", "rotate", "gateway-2", "--directory", directory);
        assertThat(certificates.readCertificate("gateway-2")).isNotEqualTo(revoked);
    }
}
