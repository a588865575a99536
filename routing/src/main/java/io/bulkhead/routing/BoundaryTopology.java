package io.bulkhead.routing;

import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.SharedSrlg;
import io.bulkhead.model.Site;
import io.bulkhead.model.network.LinkCapacities;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.RouteRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The parent's inventory, indexed. Immutable. Each count is one more than the highest number, so it sizes an array.
 * A boundary link {@code n} has the directed links {@code 2n} and {@code 2n + 1}.
 */
public final class BoundaryTopology {
    /** The outside domain of the top group. */
    public static final int NO_DOMAIN = -1;

    private record Member(String id, int region) {}

    private final ParentInventory inventory;
    private final int outsideDomain;
    private final @Nullable DomainEntry[] domains;
    private final @Nullable EndpointEntry[] endpoints;
    private final @Nullable BoundaryLink[] links;
    private final Map<String, DomainEntry> domainsById = new HashMap<>();
    private final Map<String, EndpointEntry> endpointsById = new HashMap<>();
    private final Map<String, Integer> leafNumbersById = new HashMap<>();

    /** By leaf number, less {@link #getDomainCount}. */
    private final List<Member> members = new ArrayList<>();

    private final BitSet regions = new BitSet();
    private final BitSet knownSrlgs = new BitSet();
    private final int[] endpointCounts;
    private final int[] endpointIndexes;
    private final int[][] lightLatenciesUs;
    private final PortContract[] contracts;

    /** By directed link. */
    public final int[] fromDomains;

    /** By directed link: its index among the {@link #exits} of the domain that it leaves. */
    public final int[] exitIndexes;

    /** By domain: the directed links that leave it. Their order defines the domain's port indexes. */
    public final int[][] exits;

    /** By link. */
    public final int[] latenciesUs;

    /** By link. */
    public final int[][] linkSrlgs;

    /** By shared SRLG: its boundary links. */
    public final int[][] srlgLinks;

    public BoundaryTopology(ParentInventory inventory) {
        this.inventory = inventory;
        outsideDomain = inventory.hasOutsideDomain() ? inventory.getOutsideDomain() : NO_DOMAIN;
        domains = new DomainEntry
                [Math.max(outsideDomain + 1, getArraySize(inventory.getDomainsList(), DomainEntry::getNumber))];
        for (DomainEntry domain : inventory.getDomainsList()) {
            domains[domain.getNumber()] = domain;
            domainsById.put(domain.getId(), domain);
            regions.set(domain.getNumber(), domain.getMemberDomainsCount() > 0);
            leafNumbersById.put(domain.getId(), domain.getNumber());
            for (String id : domain.getMemberDomainsList()) {
                leafNumbersById.put(id, getLeafCount());
                members.add(new Member(id, domain.getNumber()));
            }
        }
        endpoints = new EndpointEntry[getArraySize(inventory.getEndpointsList(), EndpointEntry::getNumber)];
        endpointCounts = new int[domains.length];
        endpointIndexes = new int[endpoints.length];
        for (EndpointEntry endpoint : inventory.getEndpointsList()) {
            endpoints[endpoint.getNumber()] = endpoint;
            endpointsById.put(endpoint.getId(), endpoint);
            endpointIndexes[endpoint.getNumber()] = endpointCounts[endpoint.getDomain()]++;
        }
        inventory.getSharedSrlgsList().forEach(srlg -> knownSrlgs.set(srlg.getNumber()));

        links = new BoundaryLink[getArraySize(inventory.getBoundaryLinksList(), BoundaryLink::getNumber)];
        fromDomains = new int[2 * links.length];
        exitIndexes = new int[2 * links.length];
        latenciesUs = new int[links.length];
        linkSrlgs = new int[links.length][0];
        IntArrayList[] exitLists = IntLists.createLists(domains.length);
        IntArrayList[] srlgLists =
                IntLists.createLists(getArraySize(inventory.getSharedSrlgsList(), SharedSrlg::getNumber));
        for (BoundaryLink link : inventory.getBoundaryLinksList().stream()
                .sorted(Comparator.comparingInt(BoundaryLink::getNumber))
                .toList()) {
            int number = link.getNumber();
            links[number] = link;
            latenciesUs[number] = Latency.clampLatency(link.getLatencyUs());
            linkSrlgs[number] = new IntArrayList(link.getSharedSrlgsList()).toIntArray();
            link.getSharedSrlgsList().forEach(srlg -> srlgLists[srlg].add(number));
            fromDomains[2 * number] = link.getDomainA();
            fromDomains[2 * number + 1] = link.getDomainB();
            for (int directedLink = 2 * number; directedLink <= 2 * number + 1; directedLink++) {
                exitIndexes[directedLink] = exitLists[fromDomains[directedLink]].size();
                exitLists[fromDomains[directedLink]].add(directedLink);
            }
        }
        exits = IntLists.toArrays(exitLists);
        srlgLinks = IntLists.toArrays(srlgLists);
        lightLatenciesUs = new int[domains.length][];
        Arrays.setAll(lightLatenciesUs, domain -> computeLightLatencies(exits[domain]));
        contracts = new PortContract[domains.length];
        Arrays.setAll(contracts, this::createContract);
    }

    private PortContract createContract(int domain) {
        DomainEntry entry = Objects.requireNonNullElse(domains[domain], DomainEntry.getDefaultInstance());
        return new PortContract(
                entry.getContract(),
                Arrays.stream(exits[domain])
                        .mapToObj(exit -> getLink(exit >> 1).getId())
                        .toList(),
                inventory.getSharedSrlgsList());
    }

    public static <T> int getArraySize(List<T> elements, ToIntFunction<T> getNumber) {
        return elements.stream().mapToInt(getNumber).max().orElse(-1) + 1;
    }

    private int[] computeLightLatencies(int[] domainExits) {
        int[] matrix = new int[domainExits.length * domainExits.length];
        Arrays.setAll(matrix, index -> {
            Site from = getSite(domainExits[index / domainExits.length]);
            Site to = getSite(domainExits[index % domainExits.length]);
            return from == null || to == null ? 0 : SpeedOfLight.computeLatencyUs(from, to);
        });
        return matrix;
    }

    private @Nullable Site getSite(int exit) {
        BoundaryLink link = getLink(exit >> 1);
        if ((exit & 1) == 0) {
            return link.hasSiteA() ? link.getSiteA() : null;
        }
        return link.hasSiteB() ? link.getSiteB() : null;
    }

    public ParentInventory getInventory() {
        return inventory;
    }

    public int getDomainCount() {
        return domains.length;
    }

    public int getLinkCount() {
        return links.length;
    }

    public int getDirectedLinkCount() {
        return fromDomains.length;
    }

    public @Nullable DomainEntry findDomain(String id) {
        return domainsById.get(id);
    }

    /** Returns the child that is or contains the domain {@code id}, or {@link #NO_DOMAIN}. */
    public int findOwner(String id) {
        int leaf = findLeaf(id);
        return leaf == NO_DOMAIN || isRegion(leaf) ? NO_DOMAIN : getOwner(leaf);
    }

    /** Returns a bound on the leaf numbers. They extend the children's numbers to the domains in regions, and are never stored. */
    public int getLeafCount() {
        return domains.length + members.size();
    }

    /** Returns the leaf number of the child or member {@code id}, or {@link #NO_DOMAIN}. */
    public int findLeaf(String id) {
        return leafNumbersById.getOrDefault(id, NO_DOMAIN);
    }

    /** Returns whether {@code leaf} is a domain in a region, and not a child. */
    public boolean isMember(int leaf) {
        return leaf >= domains.length;
    }

    /** Returns the child that is or contains {@code leaf}. */
    public int getOwner(int leaf) {
        return isMember(leaf) ? members.get(leaf - domains.length).region() : leaf;
    }

    /** Returns the IDs of the domains that {@code leaf} is or contains. */
    public List<String> listDomainIds(int leaf) {
        return isRegion(leaf) ? getDomain(leaf).getMemberDomainsList() : List.of(getLeafId(leaf));
    }

    public String getLeafId(int leaf) {
        return isMember(leaf)
                ? members.get(leaf - domains.length).id()
                : getDomain(leaf).getId();
    }

    /** Returns whether the child {@code domain} is a region. */
    public boolean isRegion(int domain) {
        return regions.get(domain);
    }

    public boolean hasRegions() {
        return !regions.isEmpty();
    }

    /** Returns the number that stands for all domains outside this region, or {@link #NO_DOMAIN}. It is no child. */
    public int getOutsideDomain() {
        return outsideDomain;
    }

    /** Returns whether {@code link} is a port of this region. */
    public boolean isOuterLink(int link) {
        return fromDomains[2 * link] == outsideDomain || fromDomains[2 * link + 1] == outsideDomain;
    }

    public DomainEntry getDomain(int number) {
        return Objects.requireNonNull(domains[number], () -> "unknown domain " + number);
    }

    public @Nullable EndpointEntry findEndpoint(String id) {
        return endpointsById.get(id);
    }

    public @Nullable EndpointEntry findEndpoint(int number) {
        return number >= 0 && number < endpoints.length ? endpoints[number] : null;
    }

    /** Returns whether {@code other}, an endpoint of another inventory of this group, has the same number and child here. */
    public boolean hasUnmovedEndpoint(EndpointEntry other) {
        EndpointEntry endpoint = findEndpoint(other.getId());
        return endpoint != null
                && endpoint.getNumber() == other.getNumber()
                && endpoint.getDomain() == other.getDomain();
    }

    public EndpointEntry getEndpoint(String id) {
        return Objects.requireNonNull(findEndpoint(id), () -> "unknown endpoint " + id);
    }

    public EndpointEntry getEndpoint(int number) {
        return Objects.requireNonNull(findEndpoint(number), () -> "unknown endpoint " + number);
    }

    public BoundaryLink getLink(int number) {
        return Objects.requireNonNull(links[number], () -> "unknown boundary link " + number);
    }

    public int getFromDomain(int directedLink) {
        return fromDomains[directedLink];
    }

    public int getToDomain(int directedLink) {
        return fromDomains[directedLink ^ 1];
    }

    /** Returns 0 for a gap in the link numbers. */
    public long getCapacityKbps(int directedLink) {
        BoundaryLink link = links[directedLink >> 1];
        return link == null ? 0 : LinkCapacities.getReservableKbps(link);
    }

    /** Returns the line rate, which exceeds the reservable {@link #getCapacityKbps}. */
    public long getLineRateKbps(int directedLink) {
        BoundaryLink link = links[directedLink >> 1];
        return link == null ? 0 : link.getCapacityKbps();
    }

    public int getLatencyUs(int directedLink) {
        return latenciesUs[directedLink >> 1];
    }

    /** Returns the directed link that leaves {@code domain} by {@code port}, or -1 if it has no such port. */
    public int findExit(int domain, int port) {
        if (port < 0 || port >= links.length || links[port] == null) {
            return -1;
        }
        if (fromDomains[2 * port] == domain) {
            return 2 * port;
        }
        return fromDomains[2 * port + 1] == domain ? 2 * port + 1 : -1;
    }

    /** Returns the port index of an untrusted port number. */
    public int getPortIndex(int domain, int port) throws InvalidClaimException {
        int exit = findExit(domain, port);
        if (exit < 0) {
            throw new InvalidClaimException(
                    InvalidClaimException.PHANTOM_PORT,
                    "port " + Integer.toUnsignedString(port) + " is not a port of "
                            + (domain == outsideDomain
                                    ? "this region"
                                    : getDomain(domain).getId()));
        }
        return exitIndexes[exit];
    }

    public PortContract getContract(int domain) {
        return contracts[domain];
    }

    public int getLightLatencyUs(int domain, int entryIndex, int exitIndex) {
        return lightLatenciesUs[domain][entryIndex * exits[domain].length + exitIndex];
    }

    /** Rejects a latency between two port indexes that is below that of light. */
    public void checkLatency(int domain, int entryIndex, int exitIndex, int latencyUs) throws InvalidClaimException {
        int[] domainExits = exits[domain];
        int lightUs = getLightLatencyUs(domain, entryIndex, exitIndex);
        if (latencyUs < lightUs) {
            throw new InvalidClaimException(
                    InvalidClaimException.IMPOSSIBLE_LATENCY,
                    "latency from " + getLink(domainExits[entryIndex] >> 1).getId() + " to "
                            + getLink(domainExits[exitIndex] >> 1).getId() + " is " + latencyUs
                            + " us, but light needs " + lightUs + " us");
        }
    }

    public boolean hasSrlg(int srlg) {
        return srlg >= 0 && knownSrlgs.get(srlg);
    }

    public int getEndpointCount(int domain) {
        return endpointCounts[domain];
    }

    /** Returns the endpoint's index among those of its domain. */
    public int getEndpointIndex(int endpoint) {
        return endpointIndexes[endpoint];
    }

    public int getSrlgCount() {
        return srlgLinks.length;
    }

    /** Visits the IDs of the legs in {@code domain} of a path, or a part of one, that starts in {@code sourceDomain}. */
    public void visitLegs(int sourceDomain, PathRecord path, int domain, LongConsumer visitor) {
        RouteRecord route = path.getRoute();
        if (domain == sourceDomain && path.getFirstLegId() != 0) {
            visitor.accept(path.getFirstLegId());
        }
        if (domain == sourceDomain && route.getPrefixId() != 0) {
            visitor.accept(route.getPrefixId());
        }
        for (int index = 0; index < route.getLinksCount(); index++) {
            if (getToDomain(route.getLinks(index)) == domain) {
                visitor.accept(route.getLegIds(index));
            }
        }
    }
}
