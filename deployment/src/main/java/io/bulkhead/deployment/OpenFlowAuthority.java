package io.bulkhead.deployment;

import io.bulkhead.transport.CertificateAuthority;
import io.bulkhead.transport.PemFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.security.auth.x500.X500Principal;

/**
 * The only authority that a domain's switches trust. A stock switch checks neither a controller's name nor a revocation
 * list, so this authority certifies nothing but the domain's replicas, and is replaced to shut one of them out.
 */
public record OpenFlowAuthority(Deployment deployment, String domain) {
    /** Returns one for each domain whose switches' directory is in {@code deployment}, whether or not it exists yet. */
    public static List<OpenFlowAuthority> listAll(Deployment deployment) throws IOException {
        String prefix = ProcessNames.getSwitchesName("");
        return deployment.listProcessNames().stream()
                .filter(name -> name.startsWith(prefix))
                .map(name -> new OpenFlowAuthority(deployment, name.substring(prefix.length())))
                .toList();
    }

    /** Creates a new authority, certifies the replicas that are not revoked, and makes the switches trust it alone. */
    public void replaceAuthority() throws IOException {
        CertificateAuthority authority = CertificateAuthority.create(
                getDirectory(), new X500Principal("CN=Bulkhead OpenFlow authority,OU=" + domain));
        for (String replica : ProcessNames.getReplicaNames(domain)) {
            certifyReplica(replica);
        }
        authority.copyCertificate(
                deployment.getProcess(ProcessNames.getSwitchesName(domain)).getCredentialsDirectory());
    }

    /** Is false for a group that is no domain, and in a deployment of version 0.2.0 that has not been migrated. */
    public boolean exists() {
        return Files.exists(getDirectory());
    }

    /** Returns what an operator must do after {@link #replaceAuthority}. */
    public String describeInstallation() {
        return "Domain %s has a new OpenFlow authority. Copy tls/%s to each of its replicas, and then %s/tls/%s to each of its switches, which accept the previous keys until they have it."
                .formatted(
                        domain,
                        PemFiles.OPENFLOW_CERTIFICATE,
                        ProcessNames.getSwitchesName(domain),
                        PemFiles.AUTHORITY);
    }

    /** Certifies the present key of {@code replica}, if the network's authority has certified and not revoked it. */
    void certifyReplica(String replica) throws IOException {
        Path directory = deployment.getProcess(replica).getCredentialsDirectory();
        if (!exists() || !ProcessNames.isReplica(replica) || !Files.exists(directory.resolve(PemFiles.CERTIFICATE))) {
            return;
        }
        if (!isRevoked(replica)) {
            CertificateAuthority.open(getDirectory())
                    .reissueCertificate(
                            new Certificates(deployment).readCertificate(replica),
                            directory.resolve(PemFiles.OPENFLOW_CERTIFICATE));
        }
    }

    /** Returns the replicas that {@link #replaceAuthority} leaves out. */
    public List<String> listRevokedReplicas() throws IOException {
        List<String> revoked = new ArrayList<>();
        for (String replica : ProcessNames.getReplicaNames(domain)) {
            if (isRevoked(replica)) {
                revoked.add(replica);
            }
        }
        return revoked;
    }

    /** Reads its peers' lists too, since an external domain has no reason to give a revoked replica the new one. */
    private boolean isRevoked(String replica) throws IOException {
        Path certificateFile =
                deployment.getProcess(replica).getCredentialsDirectory().resolve(PemFiles.CERTIFICATE);
        if (!Files.exists(certificateFile)) {
            return false;
        }
        X509Certificate certificate = PemFiles.readCertificate(certificateFile);
        for (String peer : ProcessNames.getReplicaNames(domain)) {
            Path file = deployment.getProcess(peer).getCredentialsDirectory().resolve(PemFiles.REVOCATIONS);
            if (Files.exists(file) && PemFiles.readRevocations(file).isRevoked(certificate)) {
                return true;
            }
        }
        return false;
    }

    private Path getDirectory() {
        return deployment.root().resolve("openflow-authorities").resolve(domain);
    }
}
