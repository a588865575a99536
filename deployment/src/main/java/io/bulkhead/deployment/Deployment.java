package io.bulkhead.deployment;

import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.transport.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The output of {@code bulkhead init}: one directory per process, the certificate authority and client.json. */
public record Deployment(Path root) {
    public static final int DEFAULT_GATEWAY_COUNT = 2;

    /** Writes a new deployment to {@code root}, which may exist but must not hold a deployment. */
    public static Deployment create(
            Path root, ParentInventory parent, List<DomainInventory> domains, int gatewayCount, AddressPlan addresses)
            throws IOException {
        Deployment deployment = new Deployment(root.toAbsolutePath());
        if (Files.exists(deployment.getAuthorityDirectory())) {
            throw new IOException(root + " already holds a deployment");
        }
        CertificateAuthority authority = CertificateAuthority.create(deployment.getAuthorityDirectory());
        DeploymentWriter writer = new DeploymentWriter(deployment, addresses, authority::issueCredentials);
        writer.writeParent(parent, gatewayCount);
        for (DomainInventory domain : domains) {
            writer.writeDomain(domain, writer::getParentAddresses);
        }
        return deployment;
    }

    /** Returns the directory of the process that {@link ProcessNames} calls {@code name}. */
    public ProcessDirectory getProcess(String name) {
        return new ProcessDirectory(root.resolve(name));
    }

    /** Returns the names of the process directories that are present, sorted. */
    public List<String> listProcessNames() throws IOException {
        try (Stream<Path> entries = Files.list(root)) {
            return entries.filter(entry -> Files.exists(new ProcessDirectory(entry).getConfigFile()))
                    .map(entry -> root.relativize(entry).toString())
                    .sorted()
                    .toList();
        }
    }

    public Path getAuthorityDirectory() {
        return root.resolve("authority");
    }

    /** Holds a {@link ClientConfig}, with the first admin token. */
    public Path getClientFile() {
        return root.resolve("client.json");
    }
}
