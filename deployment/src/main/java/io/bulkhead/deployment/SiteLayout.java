package io.bulkhead.deployment;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.transport.Address;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The hosts and sites of a deployment's replicas and gateways. */
public final class SiteLayout {
    static final Set<String> WILDCARD_HOSTS = Set.of("0.0.0.0", "::");

    private final Map<String, Placement> placementsByProcess = new TreeMap<>();
    private final Map<String, String> sitesByHost = new TreeMap<>();

    /** One process that names the site of its host speaks for the others there. */
    private SiteLayout(List<Placement> configured) {
        for (Placement placement : configured) {
            String host = placement.host();
            String site = placement.site().isEmpty() ? "" : Placement.parseSite(placement.site());
            String other = site.isEmpty() ? null : sitesByHost.put(host, site);
            if (other != null && !other.equals(site)) {
                throw new IllegalArgumentException("config.json of " + placement.process() + " has site " + site
                        + ", but another process on host " + host + " has site " + other);
            }
        }
        configured.forEach(placement -> placementsByProcess.put(
                placement.process(),
                new Placement(placement.process(), placement.host(), sitesByHost.getOrDefault(placement.host(), ""))));
    }

    public static SiteLayout read(Deployment deployment) throws IOException {
        List<Placement> placements = new ArrayList<>();
        for (String name : deployment.listProcessNames()) {
            ProcessDirectory process = deployment.getProcess(name);
            if (ProcessNames.isReplica(name)) {
                ControllerConfig config = process.readConfig(ControllerConfig.class);
                String host = Objects.requireNonNull(config.replicas().get(config.name()))
                        .host();
                placements.add(new Placement(name, host, config.site()));
            } else if (ProcessNames.isGateway(name)) {
                GatewayConfig config = process.readConfig(GatewayConfig.class);
                placements.add(new Placement(name, findGatewayHost(deployment, name, config.listen()), config.site()));
            }
        }
        return new SiteLayout(placements);
    }

    /** A wildcard address names no host. {@code client.json} has the gateways' URLs in the order of their numbers. */
    private static String findGatewayHost(Deployment deployment, String name, Address listen) throws IOException {
        if (WILDCARD_HOSTS.contains(listen.host()) && Files.exists(deployment.getClientFile())) {
            JsonNode urls =
                    JsonFiles.read(deployment.getClientFile(), JsonNode.class).path("urls");
            for (int index = 0; index < urls.size(); index++) {
                String host = URI.create(urls.get(index).asText()).getHost();
                if (host != null && ProcessNames.getGatewayName(index + 1).equals(name)) {
                    // A URL has an IPv6 address in brackets.
                    return host.replaceAll("[\\[\\]]", "");
                }
            }
        }
        return listen.host();
    }

    /** Returns the placements in the order of their process names. */
    public List<Placement> listPlacements() {
        return List.copyOf(placementsByProcess.values());
    }

    public Placement getPlacement(String process) {
        Placement placement = placementsByProcess.get(process);
        if (placement == null) {
            throw new IllegalArgumentException("the deployment has no replica or gateway '" + process + "'");
        }
        return placement;
    }

    public boolean hasNamedSites() {
        return !sitesByHost.isEmpty();
    }

    /** Returns the sites, and the hosts that have none, sorted. */
    public List<String> listSites() {
        return placementsByProcess.values().stream()
                .map(Placement::getSiteOrHost)
                .distinct()
                .sorted()
                .toList();
    }

    /** {@code sites} are elements of {@link #listSites}, in any letter case. */
    public SiteLoss assessLoss(Collection<String> sites) {
        List<Placement> lost = new ArrayList<>();
        List<Placement> surviving = new ArrayList<>();
        for (Placement placement : placementsByProcess.values()) {
            (sites.stream().anyMatch(placement.getSiteOrHost()::equalsIgnoreCase) ? lost : surviving).add(placement);
        }
        return new SiteLoss(lost, surviving);
    }

    /** Returns the site of {@code host}, which the operator has given as {@code site} unless that is null. */
    String resolveSite(String host, @Nullable String site) {
        String known = sitesByHost.get(host);
        boolean isNewHost = listPlacements().stream()
                .noneMatch(placement -> placement.host().equals(host));
        if (site == null && isNewHost && hasNamedSites()) {
            throw new IllegalArgumentException("host " + host + " is new to the deployment; name its site with --site");
        }
        if (site != null && known != null && !known.equals(Placement.parseSite(site))) {
            throw new IllegalArgumentException("host " + host + " is in site " + known + ", not in " + site);
        }
        return site != null ? Placement.parseSite(site) : Objects.requireNonNullElse(known, "");
    }
}
