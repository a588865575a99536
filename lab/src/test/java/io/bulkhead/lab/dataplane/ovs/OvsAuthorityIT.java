package io.bulkhead.lab.dataplane.ovs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.bulkhead.deployment.Certificates;
import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.OpenFlowAuthority;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.deployment.SwitchesConfig;
import io.bulkhead.lab.cluster.LabDirectory;
import io.bulkhead.lab.cluster.Slowdown;
import io.bulkhead.lab.process.Directories;
import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.openflow.wire.Wire;
import io.bulkhead.transport.Address;
import io.bulkhead.transport.Credentials;
import io.bulkhead.transport.PemFiles;
import io.bulkhead.transport.PortAllocator;
import io.bulkhead.transport.PrivateFiles;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whose credentials a real Open vSwitch of domain west accepts from the controller that it dials. */
@Tag("ovs")
class OvsAuthorityIT {
    private static final int TIMEOUT_MS = 60_000;
    private static final int MAX_ATTEMPT_COUNT = 10;

    @TempDir
    private Path directory;

    private final List<AutoCloseable> resources = new ArrayList<>();
    private Deployment deployment;
    private ServerSocket controllerPort;

    @BeforeEach
    void startSwitch() throws IOException {
        Optional<String> missingPrerequisite = OvsNetwork.findMissingPrerequisite();
        assumeTrue(missingPrerequisite.isEmpty(), () -> "Skipped: " + missingPrerequisite.orElseThrow());
        Network network = new Network(
                List.of(new Domain("west", null, null), new Domain("carrier", null, null)),
                List.of(new Switch("w", "west"), new Switch("c", "carrier")),
                List.of(new Link("lease", "w", "c", 100, 10_000, List.of())),
                List.of());
        LabDirectory lab = new LabDirectory(directory.resolve("lab"));
        lab.createLocal(network, addResource(new PortAllocator()), Set.of(), Slowdown.NONE);
        deployment = lab.getDeployment();
        controllerPort = addResource(new ServerSocket(0, 0, InetAddress.getLoopbackAddress()));
        controllerPort.setSoTimeout(TIMEOUT_MS);
        deployment
                .getProcess("switches-west")
                .writeConfig(new SwitchesConfig(
                        "west", List.of(new Address(Address.LOOPBACK, controllerPort.getLocalPort()))));
        addResource(OvsNetwork.start(lab.root(), network, directory.resolve("ovs")));
    }

    @AfterEach
    void stopSwitch() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    @Test
    void acceptsOnlyTheReplicasOfItsDomainThatAreNotRevoked() throws Exception {
        assertThat(isAccepted("controller-west-1")).isTrue();
        assertThat(isAccepted("controller-carrier-1")).isFalse();
        assertThat(isAccepted("switches-carrier")).isFalse();
        assertThat(isAccepted("controller-parent-1")).isFalse();

        new Certificates(deployment).revoke("controller-west-1");
        skipPendingConnection();

        assertThat(isAccepted("controller-west-1")).isFalse();
        assertThat(isAccepted("controller-west-2")).isTrue();
    }

    @Test
    void acceptsTheNewKeysAtOnceAndASupersededKeyOnlyUntilItHasTheNewAuthority() throws Exception {
        Path replica = deployment.getProcess("controller-west-1").getCredentialsDirectory();
        Path stolen = Files.createDirectories(directory.resolve("stolen/tls"));
        try (Stream<Path> files = Files.list(replica)) {
            for (Path file : files.toList()) {
                Files.copy(file, stolen.resolve(file.getFileName()));
            }
        }
        Path authorityFile =
                deployment.getProcess("switches-west").getCredentialsDirectory().resolve(PemFiles.AUTHORITY);
        byte[] previousAuthority = Files.readAllBytes(authorityFile);
        Certificates certificates = new Certificates(deployment);

        certificates.rotate("controller-west-1");
        certificates.revokeSuperseded();
        skipPendingConnection();
        assertThat(isAccepted(new ProcessDirectory(stolen.resolveSibling("")))).isFalse();
        assertThat(isAccepted("controller-west-1")).isTrue();

        new OpenFlowAuthority(deployment, "west").replaceAuthority();
        PrivateFiles.write(authorityFile, previousAuthority);
        skipPendingConnection();
        assertThat(isAccepted(new ProcessDirectory(stolen.resolveSibling("")))).isTrue();
        assertThat(isAccepted("controller-west-1")).isTrue();
    }

    @Test
    void migrationEndsTheTrustInOtherDomainsWithoutARestart() throws Exception {
        removeOpenFlowAuthority(deployment, "west");
        removeOpenFlowAuthority(deployment, "carrier");
        skipPendingConnection();
        assertThat(isAccepted("controller-west-1")).isTrue();
        assertThat(isAccepted("controller-carrier-1")).isTrue();

        new OpenFlowAuthority(deployment, "west").replaceAuthority();
        skipPendingConnection();

        assertThat(isAccepted("controller-carrier-1")).isFalse();
        assertThat(isAccepted("controller-west-1")).isTrue();
    }

    /** Leaves the domain's credentials as version 0.2.0 wrote them. */
    static void removeOpenFlowAuthority(Deployment deployment, String domain) throws IOException {
        Directories.deleteTree(deployment.root().resolve("openflow-authorities").resolve(domain));
        for (String replica : ProcessNames.getReplicaNames(domain)) {
            Files.delete(
                    deployment.getProcess(replica).getCredentialsDirectory().resolve(PemFiles.OPENFLOW_CERTIFICATE));
        }
        deployment
                .openAuthority()
                .copyCertificate(deployment
                        .getProcess(ProcessNames.getSwitchesName(domain))
                        .getCredentialsDirectory());
    }

    /** The switch may have opened it before it read its files again. */
    private void skipPendingConnection() throws IOException {
        controllerPort.accept().close();
    }

    /** Returns whether the switch sends its OpenFlow hello to a controller with the credentials of {@code process}. */
    private boolean isAccepted(String process) throws IOException, GeneralSecurityException {
        return isAccepted(deployment.getProcess(process));
    }

    private boolean isAccepted(ProcessDirectory process) throws IOException, GeneralSecurityException {
        try (Credentials credentials = process.loadCredentials()) {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(new KeyManager[] {credentials.createOpenFlowKeyManager()}, null, null);
            // The switch may have abandoned a connection that has waited.
            for (int attempt = 1; ; attempt++) {
                try (SSLSocket socket = (SSLSocket) context.getSocketFactory()
                        .createSocket(controllerPort.accept(), InputStream.nullInputStream(), true)) {
                    socket.setSoTimeout(TIMEOUT_MS);
                    // In TLS 1.3, the JDK cannot decode the alert with which OpenSSL rejects a certificate.
                    socket.setEnabledProtocols(new String[] {"TLSv1.2"});
                    if (socket.getInputStream().read() == Wire.VERSION) {
                        return true;
                    }
                } catch (SSLException | SocketException e) {
                    if (String.valueOf(e.getMessage()).contains("unknown_ca")) {
                        return false;
                    } else if (attempt == MAX_ATTEMPT_COUNT) {
                        throw e;
                    }
                }
            }
        }
    }

    private <T extends AutoCloseable> T addResource(T resource) {
        resources.add(0, resource);
        return resource;
    }
}
