package io.bulkhead.cli.deployment;

import io.bulkhead.deployment.Hierarchy;
import io.bulkhead.deployment.HostList;
import io.bulkhead.model.network.Network;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Set;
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
