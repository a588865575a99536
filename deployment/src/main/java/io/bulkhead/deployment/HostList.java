package io.bulkhead.deployment;

import io.bulkhead.transport.Address;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.commons.io.input.BOMInputStream;

/**
 * Places processes on hosts. Each line of a host list names a host, optionally followed by what it runs: process
 * names, group IDs, or {@code gateway}. A process goes to the hosts that name it, else to those that name its group,
 * else to those that name nothing or {@code *}. The word {@code switches} is for the lab.
 * Among them it avoids the hosts and then the sites of the rest of its group, and then takes the least loaded.
 * A line may name the host's site, as {@code site=NAME}.
 */
public final class HostList implements AddressPlan {
    public static final int DEFAULT_FIRST_PORT = 17_000;

    private static final String ANY_PROCESS = "*";
    private static final String SWITCHES = "switches";

    private static final String SITE_PREFIX = "site=";

    private record Host(String name, String site, Set<String> selectors) {}

    private final List<Host> hosts;
    private final int firstPort;
    private final Map<String, String> hostByProcess = new HashMap<>();
    private final Map<String, String> siteByHost = new HashMap<>();
    private final Map<String, List<String>> hostsByOwner = new HashMap<>();
    private final Map<String, Integer> firstReplicaCounts = new HashMap<>();
    private final Map<String, Integer> nextPortByHost = new HashMap<>();

    private HostList(List<Host> hosts, int firstPort) {
        this.hosts = hosts;
        this.firstPort = firstPort;
        hosts.forEach(host -> siteByHost.put(host.name, host.site));
    }

    public static HostList createLoopback(int firstPort) {
        return new HostList(List.of(new Host(Address.LOOPBACK, "", Set.of())), firstPort);
    }

    public static HostList read(Path file, int firstPort) throws IOException {
        List<String> lines;
        try (InputStream input = BOMInputStream.builder().setPath(file).get()) {
            lines = new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
        }
        List<Host> hosts = new ArrayList<>();
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index).replaceFirst("#.*", "").strip();
            if (!line.isEmpty()) {
                try {
                    hosts.add(parseHost(line, hosts));
                } catch (IllegalArgumentException e) {
                    throw new IOException(file + ", line " + (index + 1) + ": " + e.getMessage(), e);
                }
            }
        }
        return new HostList(hosts, firstPort);
    }

    /** Lists the hosts of {@code placements}, each only for the groups whose keys it already has. */
    static HostList fromPlacements(List<Placement> placements) {
        return new HostList(
                placements.stream()
                        .map(placement -> new Host(
                                placement.host(), placement.site(), Set.of(ProcessNames.getOwner(placement.process()))))
                        .toList(),
                DEFAULT_FIRST_PORT);
    }

    private static Host parseHost(String line, List<Host> earlierHosts) {
        List<String> words = List.of(line.replaceAll("\\s*=\\s*", "=").split("[\\s,;]+"));
        String name = words.get(0);
        if (!name.matches("[\\w.-]+|[0-9A-Fa-f]*(:[0-9A-Fa-f.]*){2,}")) {
            throw new IllegalArgumentException("'" + name + "' is not a host name or an IP address");
        }
        String site = "";
        Set<String> selectors = new HashSet<>();
        for (String word : words.subList(1, words.size())) {
            if (!word.toLowerCase(Locale.ROOT).startsWith(SITE_PREFIX)) {
                selectors.add(word);
            } else if (site.isEmpty()) {
                site = Placement.parseSite(word.substring(SITE_PREFIX.length()));
            } else {
                throw new IllegalArgumentException("host " + name + " names two sites");
            }
        }
        for (Host earlier : earlierHosts) {
            if (earlier.site.isEmpty() != site.isEmpty()) {
                throw new IllegalArgumentException("only one of the hosts " + earlier.name + " and " + name
                        + " names its site; give every line a site=NAME, or none");
            }
            if (earlier.name.equals(name) && !earlier.site.equals(site)) {
                throw new IllegalArgumentException("host " + name + " is already in site " + earlier.site);
            }
        }
        return new Host(name, site, selectors);
    }

    /** Keeps later ports on the host of {@code address} above it. */
    public void reserve(Address address) {
        nextPortByHost.merge(address.host(), Math.max(firstPort, address.port() + 1), Math::max);
    }

    public Address allocateAddress(String host) {
        Address address = new Address(host, nextPortByHost.getOrDefault(host, firstPort));
        reserve(address);
        return address;
    }

    /** Returns the hosts that run a lab's software switches. */
    public List<String> listSwitchHosts() {
        return selectHosts(SWITCHES);
    }

    /** Throws unless each selector is one of {@code groups}, one of their replicas, a gateway, or a keyword. */
    public void checkSelectors(List<String> groups) {
        for (Host host : hosts) {
            for (String selector : host.selectors) {
                String owner = ProcessNames.getOwner(selector);
                if (!groups.contains(owner)
                        && !Set.of(ProcessNames.GATEWAYS, SWITCHES, ANY_PROCESS).contains(owner)) {
                    throw new IllegalArgumentException(
                            "host " + host.name + " names '" + selector + "', which is no group and no process");
                }
            }
        }
    }

    @Override
    public Address getListenAddress(String process, Service service) {
        return allocateAddress(placeProcess(process).host());
    }

    @Override
    public String getSite(String process) {
        return placeProcess(process).site();
    }

    /** Makes later processes avoid the host and the site of one that is already placed. */
    void addPlacement(Placement placement) {
        hostByProcess.put(placement.process(), placement.host());
        siteByHost.putIfAbsent(placement.host(), placement.site());
        addGroupHost(placement.process(), placement.host());
    }

    /** Chooses the host of {@code process} at the first call. */
    Placement placeProcess(String process) {
        String host = hostByProcess.get(process);
        if (host == null) {
            host = chooseHost(process);
            hostByProcess.put(process, host);
            addGroupHost(process, host);
        }
        return new Placement(process, host, siteByHost.getOrDefault(host, ""));
    }

    private String chooseHost(String process) {
        String owner = ProcessNames.getOwner(process);
        List<String> candidates = selectHosts(process);
        if (candidates.isEmpty()) {
            candidates = selectHosts(owner);
        }
        if (candidates.isEmpty()) {
            candidates = hosts.stream()
                    .filter(host -> host.selectors.isEmpty() || host.selectors.contains(ANY_PROCESS))
                    .map(Host::name)
                    .toList();
        }
        List<String> groupHosts = getGroupHosts(process);
        List<String> groupSites = groupHosts.stream()
                .map(host -> siteByHost.getOrDefault(host, ""))
                .toList();
        return candidates.stream()
                .min(Comparator.comparingInt((String host) -> Collections.frequency(groupHosts, host))
                        .thenComparingInt(host -> Collections.frequency(groupSites, siteByHost.get(host)))
                        .thenComparingInt(host -> nextPortByHost.getOrDefault(host, firstPort))
                        // A group's first replica tends to win its first election, so those must not all share a host.
                        .thenComparingInt(host -> groupHosts.isEmpty() ? firstReplicaCounts.getOrDefault(host, 0) : 0))
                .orElseThrow(() -> new IllegalArgumentException("the host list has no host for " + process));
    }

    private List<String> selectHosts(String selector) {
        return hosts.stream()
                .filter(host -> host.selectors.contains(selector))
                .map(Host::name)
                .toList();
    }

    private void addGroupHost(String process, String host) {
        List<String> groupHosts = getGroupHosts(process);
        if (groupHosts.isEmpty()) {
            firstReplicaCounts.merge(host, 1, Integer::sum);
        }
        groupHosts.add(host);
    }

    private List<String> getGroupHosts(String process) {
        return hostsByOwner.computeIfAbsent(ProcessNames.getOwner(process), owner -> new ArrayList<>());
    }
}
