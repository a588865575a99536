package io.bulkhead.cli.deployment;

import io.bulkhead.cli.api.DurationConverter;
import io.bulkhead.cli.api.ExitCodes;
import io.bulkhead.cli.api.Table;
import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.Hierarchy;
import io.bulkhead.deployment.HostList;
import io.bulkhead.deployment.Placement;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.deployment.ReplacementInstaller;
import io.bulkhead.deployment.SiteLayout;
import io.bulkhead.deployment.SiteLoss;
import io.bulkhead.deployment.SiteRecovery;
import io.bulkhead.model.network.NetworkFile;
import io.bulkhead.transport.Identity;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "site", description = "Shows what the loss of each site stops, or resumes without a lost site.")
public final class SiteCommand {
    static final String INSTALLER_DESCRIPTION = "Is called with 'update', 'start' or 'force-recovery', a host and a"
            + " process's directory. The archive has examples/sites/install-over-ssh, and 'echo' prints the steps.";

    private static final int MAX_NAMED_GROUP_COUNT = 4;

    @Spec
    private CommandSpec spec;

    @Command(name = "list", description = "Lists each process's host and site, and what the loss of each site stops.")
    void listSites(
            @Option(
                            names = "--directory",
                            required = true,
                            paramLabel = "DIRECTORY",
                            description = "The output of 'bulkhead init'.")
                    Path directory)
            throws IOException {
        SiteLayout layout = SiteLayout.read(Deployment.open(directory));
        PrintWriter output = spec.commandLine().getOut();
        new Table<Placement>()
                .addColumn("PROCESS", Placement::process)
                .addColumn("HOST", Placement::host)
                .addColumn("SITE", Placement::site)
                .print(output, layout.listPlacements());
        printLosses(layout, output);
    }

    @Command(
            name = "recover",
            description = "Replaces every process of a lost site on the surviving hosts, and waits until all groups are"
                    + " ready. Exits with 4 if they are not; it can be repeated.")
    int recoverSites(
            @Option(
                            names = "--directory",
                            required = true,
                            paramLabel = "DIRECTORY",
                            description = "The output of 'bulkhead init'.")
                    Path directory,
            @Option(names = "--installer", required = true, paramLabel = "PROGRAM", description = INSTALLER_DESCRIPTION)
                    String installer,
            @Option(
                            names = "--hosts",
                            paramLabel = "FILE",
                            description =
                                    "The hosts for the replacements. Default: the surviving hosts of their groups.")
                    @Nullable
                    Path hostsFile,
            @Option(
                            names = "--wait",
                            paramLabel = "DURATION",
                            defaultValue = "10m",
                            converter = DurationConverter.class,
                            description = "How long to wait for the groups. Default: ${DEFAULT-VALUE}.")
                    Duration timeout,
            @Option(
                            names = "--yes",
                            description = "Proceed although the site answers, or may have the only copy of a request.")
                    boolean isConfirmed,
            @Parameters(paramLabel = "SITE", arity = "1..*", description = "A site, or a host that has none.")
                    List<String> sites)
            throws IOException, InterruptedException {
        Deployment deployment = Deployment.open(directory);
        HostList hosts = null;
        if (hostsFile != null) {
            hosts = HostList.read(hostsFile, HostList.DEFAULT_FIRST_PORT);
            hosts.checkSelectors(Hierarchy.listGroups(NetworkFile.read(deployment.getNetworkFile())));
        }
        List<String> moved = new SiteRecovery(deployment).moveProcesses(sites, hosts, isConfirmed);
        SiteLayout layout = SiteLayout.read(deployment);
        PrintWriter output = spec.commandLine().getOut();
        moved.forEach(name ->
                output.println(name + " moves to " + layout.getPlacement(name).host() + "."));
        int exitCode = installProcesses(deployment, installer, moved, timeout, output);
        printFollowUps(deployment, moved, output);
        return exitCode;
    }

    /** Returns the command's exit code. */
    static int installProcesses(
            Deployment deployment, String installer, List<String> replaced, Duration timeout, PrintWriter output)
            throws IOException, InterruptedException {
        boolean isComplete =
                new ReplacementInstaller(deployment, installer, output).installProcesses(replaced, timeout);
        output.println(isComplete ? "All groups are ready." : "The installation is incomplete.");
        return isComplete ? 0 : ExitCodes.PENDING_EXIT_CODE;
    }

    /** Names the steps that no installer can take, after {@code moved} have changed their hosts. */
    static void printFollowUps(Deployment deployment, List<String> moved, PrintWriter output) throws IOException {
        SiteLayout layout = SiteLayout.read(deployment);
        List<String> groups =
                new SiteLoss(moved.stream().map(layout::getPlacement).toList(), List.of()).listAffectedGroups();
        List<String> switches = groups.stream()
                .map(ProcessNames::getSwitchesName)
                .filter(deployment.listProcessNames()::contains)
                .toList();
        if (!switches.isEmpty()) {
            output.println("Give each switch tls/ca.pem and the controllers in config.json of its directory: "
                    + String.join(", ", switches) + ". Until then it reaches only the replicas that have not moved.");
        }
        if (moved.stream().anyMatch(ProcessNames::isGateway)) {
            output.println("Give the API's clients the URLs in " + deployment.getClientFile() + ".");
        }
        if (groups.size() > switches.size()) {
            for (String domain : deployment.listExternalDomains()) {
                output.println(
                        "Send " + deployment.getBoundaryFile(domain) + " and authority/crl.pem to the operator of "
                                + domain + ", who runs 'network apply --boundary'.");
            }
        }
    }

    static void printLosses(SiteLayout layout, PrintWriter output) {
        for (String site : layout.listSites()) {
            output.println("The loss of " + site + " " + describeLoss(site, layout.assessLoss(List.of(site))) + ".");
        }
    }

    private static String describeLoss(String site, SiteLoss loss) {
        if (loss.surviving().isEmpty()) {
            return "stops every process";
        }
        List<String> stopped = new ArrayList<>(loss.listStoppedGroups());
        boolean stopsParent = stopped.remove(Identity.PARENT_GROUP);
        if (stopped.size() > MAX_NAMED_GROUP_COUNT) {
            stopped = new ArrayList<>(List.of(stopped.size() + " lower groups"));
        }
        if (stopsParent) {
            stopped.add(0, "the parent");
        }
        if (loss.losesAllGateways()) {
            stopped.add("all gateways");
        }
        if (stopped.isEmpty()) {
            return "needs no operator";
        }
        String outage = "stops " + String.join(", ", stopped) + " until 'bulkhead site recover " + site + "'";
        if (loss.losesAllParentReplicas()) {
            return outage + " and a restore, and loses the requests since the parent's last backup";
        }
        return outage + (loss.canLoseRequests() ? ", and can lose acknowledged requests" : ", and loses no request");
    }
}
