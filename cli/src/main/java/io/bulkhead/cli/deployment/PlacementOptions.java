package io.bulkhead.cli.deployment;

import io.bulkhead.deployment.Hierarchy;
import io.bulkhead.deployment.HostList;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.deployment.Service;
import io.bulkhead.model.network.Network;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where the processes of new groups run. */
final class PlacementOptions {
    @Option(
            names = "--hosts",
            paramLabel = "FILE",
            description = "One host per line, optionally followed by the groups or processes that it runs."
                    + " Default: all on 127.0.0.1.")
    private @Nullable Path hostsFile;

    @Option(
            names = "--first-port",
            paramLabel = "PORT",
            description = "The first port on each host. Default: ${DEFAULT-VALUE}.")
    private int firstPort = HostList.DEFAULT_FIRST_PORT;

    @Option(
            names = "--external",
            paramLabel = "DOMAIN",
            split = ",",
            description = "A domain that another operator deploys. It gets a boundary file instead of directories.")
    private Set<String> externalDomains = new LinkedHashSet<>();

    @Option(
            names = "--allow-shared-hosts",
            description = "Accept a group on several hosts of which one has two of its replicas.")
    private boolean allowsSharedHosts;

    /**
     * Names each group that stops when one host fails. It refuses one on several machines, which looks redundant; a group
     * on one host, or on loopback addresses, is evidently a trial.
     */
    void checkSharedHosts(Network network, Predicate<String> isPlaced, PrintWriter output) throws IOException {
        if (hostsFile == null) {
            return;
        }
        HostList hosts = readHosts(network);
        for (String group :
                Hierarchy.listGroups(network).stream().filter(isPlaced).toList()) {
            List<String> replicas = ProcessNames.getReplicaNames(group);
            Set<String> names = new TreeSet<>();
            replicas.forEach(replica ->
                    names.add(hosts.getListenAddress(replica, Service.RAFT).host()));
            if (names.size() == replicas.size()) {
                continue;
            }
            String problem = "the " + replicas.size() + " replicas of " + group + " share " + String.join(", ", names)
                    + ", so the group stops if one host fails";
            if (!allowsSharedHosts && names.size() > 1 && !names.stream().allMatch(name -> name.startsWith("127."))) {
                throw new IllegalArgumentException(problem + "; give it " + replicas.size() + " hosts in " + hostsFile
                        + ", or pass --allow-shared-hosts");
            }
            output.println("Warning: " + problem + ".");
        }
    }

    HostList readHosts(Network network) throws IOException {
        HostList hosts = hostsFile == null ? HostList.createLoopback(firstPort) : HostList.read(hostsFile, firstPort);
        hosts.checkSelectors(Hierarchy.listGroups(network));
        return hosts;
    }

    Set<String> getExternalDomains(Network network) {
        for (String domain : externalDomains) {
            if (!network.hasDomain(domain)) {
                throw new IllegalArgumentException("--external names '" + domain + "', which is not in the network");
            }
        }
        return externalDomains;
    }
}
