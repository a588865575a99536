package io.bulkhead.cli.deployment;

import io.bulkhead.deployment.Certificates;
import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.OpenFlowAuthority;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "certificate",
        description = "Lists, rotates, revokes and signs certificates. No process needs a restart.")
public final class CertificateCommand {
    @Spec
    private CommandSpec spec;

    static final class DeploymentOption {
        @Option(
                names = "--directory",
                required = true,
                paramLabel = "DIRECTORY",
                description = "The output of 'bulkhead init'.")
        private Path directory;

        Certificates openCertificates() throws IOException {
            return new Certificates(Deployment.open(directory));
        }
    }

    @Command(name = "list", description = "Prints when each process's certificate expires.")
    void listCertificates(@Mixin DeploymentOption deployment) throws IOException {
        Certificates certificates = deployment.openCertificates();
        for (String process : certificates.deployment().listProcessNames()) {
            getOutput()
                    .printf(
                            "%-32s %s%n",
                            process,
                            certificates.readCertificate(process).getNotAfter().toInstant());
        }
    }

    @Command(
            name = "rotate",
            description = "Issues new keys and certificates. An external domain gets signing requests.")
    void rotateCertificates(
            @Mixin DeploymentOption deployment,
            @Parameters(paramLabel = "PROCESS", arity = "0..*", description = "Default: all that are not revoked.")
                    @Nullable
                    List<String> names)
            throws IOException {
        Certificates certificates = deployment.openCertificates();
        List<String> allNames = certificates.deployment().listProcessNames();
        List<String> processes = names == null ? allNames : names;
        for (String process : processes) {
            if (!allNames.contains(process)) {
                throw new IllegalArgumentException("the deployment has no process '" + process + "'");
            }
        }
        for (String process : processes) {
            if (names == null && certificates.isRevoked(process)) {
                getOutput().println("Skipped " + process + ", which is revoked. Name it to issue a certificate again.");
            } else {
                getOutput().println("Wrote " + certificates.rotate(process));
            }
        }
    }

    @Command(name = "revoke", description = "Revokes every certificate of a process or of a whole group.")
    void revokeCertificates(
            @Mixin DeploymentOption deployment,
            @Parameters(paramLabel = "NAME", description = "A process name or a group ID.") String name)
            throws IOException {
        Certificates certificates = deployment.openCertificates();
        List<Identity> revoked = certificates.revoke(name);
        if (revoked.isEmpty()) {
            throw new IllegalArgumentException("no valid certificate belongs to a process or group '" + name + "'");
        }
        printRevoked(certificates, revoked);
    }

    @Command(
            name = "rotate-openflow-authority",
            description =
                    "Gives domains new authorities, so that their switches accept only their replicas' present keys.")
    void rotateOpenFlowAuthorities(
            @Mixin DeploymentOption deployment,
            @Parameters(paramLabel = "DOMAIN", arity = "0..*", description = "Default: all.") @Nullable
                    List<String> names)
            throws IOException {
        List<OpenFlowAuthority> authorities =
                OpenFlowAuthority.listAll(deployment.openCertificates().deployment());
        List<String> allDomains =
                authorities.stream().map(OpenFlowAuthority::domain).toList();
        List<String> domains = names == null ? allDomains : names;
        for (String domain : domains) {
            if (!allDomains.contains(domain)) {
                throw new IllegalArgumentException("the deployment has no domain '" + domain + "'");
            }
        }
        for (OpenFlowAuthority authority : authorities) {
            if (domains.contains(authority.domain())) {
                authority.replaceAuthority();
                getOutput().println(authority.describeInstallation());
                List<String> revoked = authority.listRevokedReplicas();
                getOutput()
                        .println(
                                revoked.isEmpty()
                                        ? "It certifies all replicas, since no crl.pem in their directories of this master copy revokes one."
                                        : "It leaves out the revoked " + String.join(", ", revoked) + ".");
            }
        }
    }

    @Command(name = "revoke-superseded", description = "Revokes each certificate whose process has a newer one.")
    void revokeSuperseded(@Mixin DeploymentOption deployment) throws IOException {
        Certificates certificates = deployment.openCertificates();
        List<Identity> revoked = certificates.revokeSuperseded();
        printRevoked(certificates, revoked);
        revoked.stream()
                .filter(identity -> identity.role() == Role.SWITCH)
                .distinct()
                .forEach(identity -> getOutput()
                        .println("Before crl.pem, copy " + identity.name()
                                + "/tls/key.pem to its switches again, so that they load their new certificate."));
    }

    @Command(name = "sign", description = "Signs the requests of an external domain.")
    void signRequests(
            @Mixin DeploymentOption deployment,
            @Option(names = "--domain", required = true, paramLabel = "DOMAIN", description = "Who sent the requests.")
                    String domain,
            @Option(
                            names = "--output",
                            required = true,
                            paramLabel = "OUTPUT",
                            description = "The directory to send back.")
                    Path output,
            @Parameters(paramLabel = "REQUEST", arity = "1..*", description = "The .csr files.") List<Path> requests)
            throws IOException {
        deployment
                .openCertificates()
                .sign(domain, requests, output)
                .forEach(identity -> getOutput().println("Signed " + identity));
        Deployment master = Deployment.open(deployment.directory);
        if (master.importContract(domain, requests.get(0).resolveSibling(""))) {
            getOutput()
                    .println("Saved " + master.getContractFile(domain)
                            + ". Run 'bulkhead network apply' to put it in force.");
        }
    }

    @Command(name = "install", description = "Installs an external domain's signed certificates.")
    void installCertificates(
            @Mixin DeploymentOption deployment,
            @Parameters(paramLabel = "SIGNED", description = "The output of 'certificate sign'.") Path signedDirectory)
            throws IOException {
        Certificates certificates = deployment.openCertificates();
        List<Identity> installed = new ArrayList<>();
        for (String process : certificates.install(signedDirectory)) {
            getOutput().println("Installed " + process);
            installed.add(certificates.readIdentity(process));
        }
        printAuthorities(certificates, installed);
    }

    private void printRevoked(Certificates certificates, List<Identity> revoked) {
        revoked.forEach(identity -> getOutput().println("Revoked " + identity));
        getOutput().println("Copy authority/crl.pem into the tls directory of each process that runs elsewhere.");
        printAuthorities(certificates, revoked);
    }

    private void printAuthorities(Certificates certificates, List<Identity> identities) {
        certificates
                .listAffectedAuthorities(identities)
                .forEach(authority -> getOutput().println(authority.describeInstallation()));
    }

    private PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }
}
