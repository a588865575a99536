package io.bulkhead.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bulkhead.model.network.Inventories;
import io.bulkhead.transport.PemFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SignatureException;
import java.security.cert.X509Certificate;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A revoked key stays excluded, whichever command is interrupted or comes late. The utility runs north, and not carrier. */
final class RevocationTest {
    private static final String OWN_REPLICA = "controller-north-1";
    private static final String ROTATED_REPLICA = "controller-carrier-1";
    private static final String REVOKED_REPLICA = "controller-carrier-3";

    private final Path signed;
    private final Deployment utility;
    private final Deployment carrier;

    RevocationTest(@TempDir Path root) throws IOException {
        signed = root.resolve("signed");
        Inventories split = TestNetworks.split(root, TestNetworks.TWO_DOMAINS);
        utility = Deployment.create(
                root.resolve("utility"),
                Hierarchy.TWO_TIERS,
                split.parent(),
                split.domains().subList(0, 1),
                1,
                HostList.createLoopback(17_000));
        DomainBoundary boundary = JsonFiles.read(utility.getBoundaryFile("carrier"), DomainBoundary.class);
        carrier = Deployment.createExternal(
                root.resolve("carrier"), boundary, split.domains(), HostList.createLoopback(18_000));
        signRequests(carrier.listProcessNames());
        new Certificates(carrier).install(signed);
    }

    @Test
    void installKeepsALaterRevocation() throws IOException {
        rotateAndSign();
        new Certificates(utility).revoke(REVOKED_REPLICA);
        utility.openAuthority().copyRevocations(getDirectory(carrier, ROTATED_REPLICA));

        new Certificates(carrier).install(signed);

        assertCarrierExcludesRevokedReplica();
    }

    @Test
    void installAppliesTheRevocationsThatItBringsToAllProcesses() throws IOException {
        new Certificates(utility).revoke(REVOKED_REPLICA);
        rotateAndSign();

        new Certificates(carrier).install(signed);

        assertCarrierExcludesRevokedReplica();
    }

    @Test
    void newOpenFlowAuthorityOmitsAReplicaThatOnlyItsPeersListRevokes() throws IOException {
        new Certificates(utility).revoke(REVOKED_REPLICA);
        utility.openAuthority().copyRevocations(getDirectory(carrier, ROTATED_REPLICA));

        new OpenFlowAuthority(carrier, "carrier").replaceAuthority();

        assertSwitchesRefuseRevokedReplica();
    }

    @Test
    void repeatedReplacementReplacesTheOpenFlowAuthority() throws Throwable {
        assertRepeatReplacesAuthority(
                utility, "north", () -> new ProcessReplacement(utility).replaceProcess(OWN_REPLICA, null, null, true));
    }

    @Test
    void repeatedRevocationReplacesTheOpenFlowAuthority() throws Throwable {
        assertRepeatReplacesAuthority(utility, "north", () -> new Certificates(utility).revoke(OWN_REPLICA));
    }

    @Test
    void repeatedRevocationOfSupersededKeysReplacesTheOpenFlowAuthority() throws Throwable {
        new Certificates(utility).rotate(OWN_REPLICA);

        assertRepeatReplacesAuthority(utility, "north", new Certificates(utility)::revokeSuperseded);
    }

    @Test
    void repeatedInstallReplacesTheOpenFlowAuthority() throws Throwable {
        rotateAndSign();

        assertRepeatReplacesAuthority(carrier, "carrier", () -> new Certificates(carrier).install(signed));
    }

    /** The first run of {@code command} fails at the first write of the new authority. */
    private static void assertRepeatReplacesAuthority(Deployment deployment, String domain, ThrowingCallable command)
            throws Throwable {
        X509Certificate former = readSwitchAuthority(deployment, domain);
        Path obstacle =
                Files.createDirectory(deployment.root().resolve("openflow-authorities/" + domain + "/succession.pem"));
        assertThatIOException().isThrownBy(command);
        Files.delete(obstacle);

        command.call();

        assertThat(readSwitchAuthority(deployment, domain)).isNotEqualTo(former);
    }

    private void assertCarrierExcludesRevokedReplica() throws IOException {
        for (String process : carrier.listProcessNames()) {
            assertThat(getDirectory(carrier, process).resolve(PemFiles.REVOCATIONS))
                    .hasSameBinaryContentAs(getDirectory(utility, OWN_REPLICA).resolve(PemFiles.REVOCATIONS));
        }
        assertSwitchesRefuseRevokedReplica();
    }

    private void assertSwitchesRefuseRevokedReplica() throws IOException {
        X509Certificate revoked =
                PemFiles.readCertificate(getDirectory(carrier, REVOKED_REPLICA).resolve(PemFiles.OPENFLOW_CERTIFICATE));
        assertThatThrownBy(() ->
                        revoked.verify(readSwitchAuthority(carrier, "carrier").getPublicKey()))
                .isInstanceOf(SignatureException.class);
    }

    private void rotateAndSign() throws IOException {
        new Certificates(carrier).rotate(ROTATED_REPLICA);
        signRequests(List.of(ROTATED_REPLICA));
    }

    private void signRequests(List<String> processes) throws IOException {
        new Certificates(utility)
                .sign("carrier", processes.stream().map(carrier::getRequestFile).toList(), signed);
    }

    private static X509Certificate readSwitchAuthority(Deployment deployment, String domain) throws IOException {
        return PemFiles.readCertificate(
                getDirectory(deployment, ProcessNames.getSwitchesName(domain)).resolve(PemFiles.AUTHORITY));
    }

    private static Path getDirectory(Deployment deployment, String process) {
        return deployment.getProcess(process).getCredentialsDirectory();
    }
}
