package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.TIMEOUT;
import static io.bulkhead.cli.TestDeployment.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.Resources;
import io.bulkhead.deployment.ControllerConfig;
import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.deployment.Service;
import io.bulkhead.lab.process.Directories;
import io.bulkhead.openflow.wire.Wire;
import io.bulkhead.transport.Credentials;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/**
 * What a deployment of an earlier release wrote until SIGTERM stopped it. The archive has no keys. {@code record-release.py}
 * writes one.
 *
 * <ul>
 *   <li>{@code network.json}, {@code flows.csv}: its input
 *   <li>{@code flows.json}: its last listing of the flows
 *   <li>{@code audit.json}, after 0.2.0: its audit log, with the tokens {@code kept} and the revoked {@code leaked}
 *   <li>{@code deployment/}: the inventories and the replicas' data
 *   <li>{@code backups/GROUP}: the output of {@code bulkhead backup}
 *   <li>{@code rules/DATAPATH_ID}: the last leader's role request, and every table change, in OpenFlow's wire format
 * </ul>
 */
record PreviousRelease(String version, Path directory) {
    private static final List<String> DOMAINS = List.of("west", "carrier", "east");
    private static final int SWITCHES_PER_DOMAIN = 2;

    static PreviousRelease extractArchive(String version, Path directory) throws IOException {
        PreviousRelease release = new PreviousRelease(version, directory);
        release.extractEntries("", directory);
        return release;
    }

    boolean isOldest() {
        return version.equals("0.2.0");
    }

    /** Returns whether its links have no reservable rate, and its tokens no expiry. */
    boolean precedesReservableRates() {
        return List.of("0.2.0", "0.3.0", "0.4.0").contains(version);
    }

    Path getBackupFile(String group) {
        return directory.resolve("backups").resolve(group);
    }

    Path getListingFile() {
        return directory.resolve("flows.json");
    }

    /** Adds new keys and ports to the archive's deployment. Version 0.2.0 had no authorities for OpenFlow. */
    void createDeployment(Deployment deployment, int firstPort) throws IOException {
        runCommand(
                "init", directory.resolve("network.json"), "--directory", deployment.root(), "--first-port", firstPort);
        if (precedesReservableRates()) {
            removeNewFields(deployment);
        }
        if (isOldest()) {
            removeOpenFlowAuthorities(deployment);
        }
        extractEntries("deployment/", deployment.root());
    }

    private static void removeNewFields(Deployment deployment) throws IOException {
        for (String name : deployment.readListenAddresses().keySet()) {
            ObjectNode config = deployment.getProcess(name).readConfig(ObjectNode.class);
            config.remove("public_metrics");
            config.path("tokens")
                    .forEach(token -> ((ObjectNode) token).remove(List.of("created_at_ms", "expires_at_ms")));
            deployment.getProcess(name).writeConfig(config);
        }
    }

    private static void removeOpenFlowAuthorities(Deployment deployment) throws IOException {
        Directories.deleteTree(deployment.root().resolve("openflow-authorities"));
        for (String name : deployment.listProcessNames()) {
            Files.deleteIfExists(
                    deployment.getProcess(name).getCredentialsDirectory().resolve("openflow-cert.pem"));
        }
        for (String domain : DOMAINS) {
            ProcessDirectory switches = deployment.getProcess(ProcessNames.getSwitchesName(domain));
            deployment.openAuthority().copyCertificate(switches.getCredentialsDirectory());
            deployment.openAuthority().copyRevocations(switches.getCredentialsDirectory());
        }
    }

    /** Acts as each domain's first replica, which must not be running, until its switches have the archive's rules. */
    void installRules(Deployment deployment) throws IOException {
        for (String domain : DOMAINS) {
            ProcessDirectory replica = deployment.getProcess(ProcessNames.getReplicaName(domain, 1));
            int port = replica.readConfig(ControllerConfig.class)
                    .getListenAddress(Service.OPENFLOW)
                    .port();
            try (Credentials credentials = replica.loadCredentials();
                    ServerSocket server = createOpenFlowContext(credentials, domain)
                            .getServerSocketFactory()
                            .createServerSocket(port, SWITCHES_PER_DOMAIN, InetAddress.getLoopbackAddress())) {
                server.setSoTimeout((int) TIMEOUT.toMillis());
                Set<Long> datapathIds = new HashSet<>();
                while (datapathIds.size() < SWITCHES_PER_DOMAIN) {
                    try (Socket socket = server.accept()) {
                        sendRules(socket, datapathIds);
                    }
                }
            }
        }
    }

    private static SSLContext createOpenFlowContext(Credentials credentials, String domain) throws IOException {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(
                    new KeyManager[] {credentials.createOpenFlowKeyManager()},
                    new TrustManager[] {credentials.createTrustManager(peer -> peer.isSwitchOf(domain))},
                    null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IOException(e);
        }
    }

    /** Sends none to a switch that is in {@code datapathIds} already. */
    private void sendRules(Socket socket, Set<Long> datapathIds) throws IOException {
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        sendRequest(socket, Wire.HELLO, Wire.HELLO);
        long datapathId =
                sendRequest(socket, Wire.FEATURES_REQUEST, Wire.FEATURES_REPLY).getLong();
        if (datapathIds.add(datapathId)) {
            Files.copy(directory.resolve("rules/%016x".formatted(datapathId)), socket.getOutputStream());
            sendRequest(socket, Wire.BARRIER_REQUEST, Wire.BARRIER_REPLY);
        }
    }

    /** Returns the body of the next message of {@code replyType}. */
    private static ByteBuffer sendRequest(Socket socket, int type, int replyType) throws IOException {
        byte[] header = {Wire.VERSION, (byte) type, 0, Wire.HEADER_LENGTH, 0, 0, 0, 0};
        socket.getOutputStream().write(header);
        DataInputStream input = new DataInputStream(socket.getInputStream());
        while (true) {
            input.readFully(header);
            byte[] body = input.readNBytes(ByteBuffer.wrap(header).getChar(Wire.LENGTH_OFFSET) - Wire.HEADER_LENGTH);
            assertThat(Wire.getType(header)).isNotEqualTo(Wire.ERROR);
            if (Wire.getType(header) == replyType) {
                return ByteBuffer.wrap(body);
            }
        }
    }

    private void extractEntries(String prefix, Path outputDirectory) throws IOException {
        try (ZipInputStream archive = new ZipInputStream(
                Resources.getResource("deployment-" + version + ".zip").openStream())) {
            for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                if (entry.getName().startsWith(prefix)) {
                    Path path = outputDirectory.resolve(entry.getName().substring(prefix.length()));
                    Files.createDirectories(
                            entry.isDirectory() ? path : path.resolve("..").normalize());
                    if (!entry.isDirectory()) {
                        Files.copy(archive, path, StandardCopyOption.REPLACE_EXISTING);
                    }
                }
            }
        }
    }
}
