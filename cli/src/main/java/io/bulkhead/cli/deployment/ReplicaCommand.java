package io.bulkhead.cli.deployment;

import io.bulkhead.deployment.Certificates;
import io.bulkhead.deployment.ControllerConfig;
import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.GroupDiskQuery;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.deployment.ProcessReplacement;
import io.bulkhead.deployment.SiteLayout;
import io.bulkhead.replication.RecoveryMarkers;
import io.bulkhead.replication.RecoveryMarkers.Permission;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "replica", description = "Replaces or moves a replica or a gateway, or forces the recovery of a group.")
public final class ReplicaCommand {
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(8);
    private static final Duration INSTALLATION_TIMEOUT = Duration.ofMinutes(10);
    private static final long POLL_INTERVAL_MS = 50;

    @Spec
    private CommandSpec spec;

    @Command(
            name = "replace",
            description = "Revokes the key of a replica or a gateway, and prepares its directory for another machine.")
    int replaceProcess(
            @Option(
                            names = "--directory",
                            required = true,
                            paramLabel = "DIRECTORY",
                            description = "The output of 'bulkhead init'.")
                    Path directory,
            @Option(
                            names = "--host",
                            paramLabel = "HOST",
                            description = "The new machine, if its name or address differs.")
                    @Nullable
                    String host,
            @Option(
                            names = "--site",
                            paramLabel = "SITE",
                            description = "The site of a machine that is new to the deployment.")
                    @Nullable
                    String site,
            @Option(names = "--installer", paramLabel = "PROGRAM", description = SiteCommand.INSTALLER_DESCRIPTION)
                    @Nullable
                    String installer,
            @Option(names = "--yes", description = "Proceed although only this replica has some log entries.")
                    boolean isConfirmed,
            @Parameters(paramLabel = "PROCESS", description = "For example controller-parent-2 or gateway-1.")
                    String name)
            throws IOException, InterruptedException {
        Deployment deployment = Deployment.open(directory);
        if (installer != null && deployment.isExternal()) {
            throw new IllegalArgumentException(
                    "--installer cannot start " + name + " before the parent's operator has signed its new key");
        }
        ProcessReplacement.Changes changes =
                new ProcessReplacement(deployment).replaceProcess(name, host, site, isConfirmed);
        var output = spec.commandLine().getOut();
        int exitCode = 0;
        if (installer == null) {
            printSteps(deployment, name, changes, output);
        } else {
            exitCode = SiteCommand.installProcesses(deployment, installer, List.of(name), INSTALLATION_TIMEOUT, output);
            SiteCommand.printFollowUps(deployment, List.of(name), output);
        }
        SiteLayout layout = SiteLayout.read(deployment);
        if (layout.hasNamedSites()) {
            SiteCommand.printLosses(layout, output);
        }
        return exitCode;
    }

    private static void printSteps(
            Deployment deployment, String name, ProcessReplacement.Changes changes, PrintWriter output)
            throws IOException {
        if (deployment.isExternal()) {
            output.println("Send " + deployment.getRequestFile(name)
                    + " to the parent's operator, who runs 'certificate revoke " + name
                    + "' and then 'certificate sign'. The old key is valid until then.");
            output.println("Run 'certificate install', and copy " + name
                    + "/tls/crl.pem into the tls directory of each other process.");
        } else {
            output.println("Copy authority/crl.pem into the tls directory of each process that runs elsewhere.");
            Certificates certificates = new Certificates(deployment);
            certificates
                    .listAffectedAuthorities(List.of(certificates.readIdentity(name)))
                    .forEach(authority -> output.println(authority.describeInstallation()));
        }
        output.println("Start " + name + " from its directory, without data. It copies the state from the others.");
        if (!changes.processes().isEmpty()) {
            output.println(
                    "Copy each changed config.json to its host. A running process follows it without a restart.");
        }
        changes.processes().forEach(process -> output.println("Changed config.json of " + process));
        if (ProcessNames.isGateway(name) && changes.processes().contains(name)) {
            output.println("Give the API's clients the URLs in " + deployment.getClientFile() + ".");
        }
        for (String domain : changes.externalDomains()) {
            output.println("Send " + deployment.getBoundaryFile(domain) + " to the operator of " + domain
                    + ", who runs 'network apply --boundary'.");
        }
    }

    @Command(
            name = "force-recovery",
            description = "Lets a recovering replica proceed without its absent peer, or after several were replaced."
                    + " It keeps all that the answering replicas have. Writes that only the absent peer has are lost.")
    void forceRecovery(
            @Option(names = "--yes", description = "Proceed although the answering replicas have lost data.")
                    boolean isConfirmed,
            @Parameters(paramLabel = "DIRECTORY", description = "The running replica's directory.") Path directory)
            throws IOException, InterruptedException {
        ProcessDirectory replica = new ProcessDirectory(directory);
        ControllerConfig config = replica.readConfig(ControllerConfig.class);
        String name = config.name();
        RecoveryMarkers markers = new RecoveryMarkers(replica.getDataDirectory());
        // A running replica may have recovered by itself since its caller saw it wait.
        if (markers.isRecovering() || GroupDiskQuery.fetchStatus(config) == null) {
            markers.forceRecovery(isConfirmed);
        }
        long deadlineNs = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
        while (markers.readPermission() != Permission.NONE && System.nanoTime() - deadlineNs < 0) {
            Thread.sleep(POLL_INTERVAL_MS);
        }
        boolean isRefused = markers.readPermission() == Permission.NONE;
        var output = spec.commandLine().getOut();
        if (!markers.isRecovering()) {
            output.println(name + " has recovered.");
            return;
        }
        markers.readReport().lines().forEach(output::println);
        if (isRefused) {
            throw new IOException(
                    "the answering replicas have lost data, so the one that does not answer may have the only copy of"
                            + " acknowledged requests. Start it, or repeat the command with --yes to discard them");
        }
        output.println(name + " is still recovering, and proceeds once it has all that the answering replicas have."
                + " It needs a majority of them; force the others that are recovering too.");
    }
}
