package io.bulkhead.model.network;

import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.Prefix;
import io.bulkhead.model.match.PrefixMap;
import io.bulkhead.model.match.Prefixes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;

/**
 * A validated, immutable network. Every switch has a datapath ID, every link end a port, and every endpoint a port, and every host
 * a MAC address: those that the caller left {@link #UNASSIGNED} are assigned deterministically, in list order. Methods
 * that take an ID throw an {@link IllegalArgumentException} if there is no such element.
 */
public final class Network {
    public static final int DEFAULT_HOST_MTU = 1500;

    /** The value of a datapath ID, port or MAC address that the network is to assign. */
    public static final int UNASSIGNED = 0;

    /** The name of the top controller group, which no domain or region may have. */
    public static final String PARENT_GROUP = "parent";

    /** A parent has at most this many plans, each with at most one entry for a flow. */
    public static final int MAX_PLAN_BUDGET = 64;

    /** A locally administered unicast prefix. The IPv4 address fills the other 32 bits. */
    private static final long MAC_PREFIX = 0x0200L << 32;

    private final List<Domain> domains;
    private final List<Switch> switches;
    private final List<Link> links;
    private final List<Endpoint> endpoints;
    private final int auditLogMib;
    private final OptionalInt planBudget;
    private final int hostMtu;
    private final IdIndex domainIndex;
    private final IdIndex switchIndex;
    private final IdIndex linkIndex;
    private final IdIndex endpointIndex;
    private final Map<String, List<Link>> srlgLinks = new LinkedHashMap<>();

    /** Throws an {@link IllegalArgumentException} that names the invalid elements, fields and values. */
    public Network(List<Domain> domains, List<Switch> switches, List<Link> links, List<Endpoint> endpoints) {
        this(domains, switches, links, endpoints, 0, OptionalInt.empty(), DEFAULT_HOST_MTU);
    }

    private Network(
            List<Domain> domains,
            List<Switch> switches,
            List<Link> links,
            List<Endpoint> endpoints,
            int auditLogMib,
            OptionalInt planBudget,
            int hostMtu) {
        this.hostMtu = hostMtu;
        this.planBudget = planBudget;
        this.auditLogMib = auditLogMib;
        domainIndex = new IdIndex("domain", domains, Domain::id);
        switchIndex = new IdIndex("switch", switches, Switch::id);
        linkIndex = new IdIndex("link", links, Link::id);
        endpointIndex = new IdIndex("endpoint", endpoints, Endpoint::id);
        checkDomains(domains, domainIndex);
        ElementErrors errors = new ElementErrors();
        checkReferences(switches, links, endpoints, errors);
        errors.throwIfAny();

        List<NumberPool> ports = reservePorts(switches, links, endpoints);
        this.domains = List.copyOf(domains);
        this.switches = assignDatapathIds(switches);
        this.links = links.stream().map(link -> assignPorts(link, ports)).toList();
        this.endpoints = endpoints.stream()
                .map(endpoint -> assignPortAndMac(endpoint, ports))
                .toList();
        for (Link link : this.links) {
            for (String srlg : link.srlgs()) {
                srlgLinks.computeIfAbsent(srlg, id -> new ArrayList<>()).add(link);
            }
        }
    }

    public List<Domain> domains() {
        return domains;
    }

    public List<Switch> switches() {
        return switches;
    }

    public List<Link> links() {
        return links;
    }

    public List<Endpoint> endpoints() {
        return endpoints;
    }

    /** Returns how much of its audit log the parent keeps, or 0 for the default. */
    public int auditLogMib() {
        return auditLogMib;
    }

    public Network withAuditLogMib(int sizeMib) {
        return new Network(domains, switches, links, endpoints, sizeMib, planBudget, hostMtu);
    }

    /** Returns the number of contingency plan entries for each flow, if it is not the default. */
    public OptionalInt planBudget() {
        return planBudget;
    }

    public Network withPlanBudget(int entriesPerFlow) {
        return new Network(domains, switches, links, endpoints, auditLogMib, OptionalInt.of(entriesPerFlow), hostMtu);
    }

    /** Returns the size of the largest IP packet that every link must pass, in bytes. */
    public int hostMtu() {
        return hostMtu;
    }

    public Network withHostMtu(int sizeBytes) {
        return new Network(domains, switches, links, endpoints, auditLogMib, planBudget, sizeBytes);
    }

    public static int getHostMtu(ParentInventory inventory) {
        return inventory.getHostMtu() == 0 ? DEFAULT_HOST_MTU : inventory.getHostMtu();
    }

    public static int getHostMtu(DomainInventory inventory) {
        return inventory.getHostMtu() == 0 ? DEFAULT_HOST_MTU : inventory.getHostMtu();
    }

    public Network withLinks(List<Link> newLinks) {
        return new Network(domains, switches, newLinks, endpoints, auditLogMib, planBudget, hostMtu);
    }

    /** Returns the SRLG IDs in order of first use. */
    public Set<String> srlgs() {
        return Collections.unmodifiableSet(srlgLinks.keySet());
    }

    public boolean hasDomain(String id) {
        return domainIndex.contains(id);
    }

    public int getDomainIndex(String id) {
        return domainIndex.getIndex(id);
    }

    public int getSwitchIndex(String id) {
        return switchIndex.getIndex(id);
    }

    public int getLinkIndex(String id) {
        return linkIndex.getIndex(id);
    }

    public int getEndpointIndex(String id) {
        return endpointIndex.getIndex(id);
    }

    public Switch getSwitch(String id) {
        return switches.get(getSwitchIndex(id));
    }

    public Link getLink(String id) {
        return links.get(getLinkIndex(id));
    }

    public Endpoint getEndpoint(String id) {
        return endpoints.get(getEndpointIndex(id));
    }

    public List<Link> getSrlgLinks(String srlg) {
        List<Link> members = srlgLinks.get(srlg);
        if (members == null) {
            throw new IllegalArgumentException("the network has no SRLG \"" + srlg + "\"");
        }
        return Collections.unmodifiableList(members);
    }

    public boolean isBoundary(Link link) {
        return !getSwitch(link.a()).domain().equals(getSwitch(link.b()).domain());
    }

    private static void checkDomains(List<Domain> domains, IdIndex domainIndex) {
        if (domains.isEmpty()) {
            throw new IllegalArgumentException("domains is empty; expected at least one domain");
        }
        if (domainIndex.contains(PARENT_GROUP)) {
            throw new IllegalArgumentException("domain id=\"" + PARENT_GROUP + "\" is reserved for the top group");
        }
        for (Domain domain : domains) {
            String region = domain.region();
            String owner = "domain " + domain.id();
            if ((region == null) != (domains.get(0).region() == null)) {
                throw new IllegalArgumentException(
                        owner + ": region=" + region + "; expected a region on every domain or on none");
            }
            if (region != null) {
                IdIndex.checkSyntax(owner + ": region", region);
                if (region.equals(PARENT_GROUP) || domainIndex.contains(region)) {
                    throw new IllegalArgumentException(
                            owner + ": region=\"" + region + "\" is the name of another controller group");
                }
            }
        }
    }

    private void checkReferences(
            List<Switch> switches, List<Link> links, List<Endpoint> endpoints, ElementErrors errors) {
        for (Switch element : switches) {
            errors.runCheck("", () -> domainIndex.checkReference("switch " + element.id(), "domain", element.domain()));
        }
        for (Link link : links) {
            errors.runCheck("", () -> checkLink(link));
        }
        PrefixMap<String> endpointsByIp = new PrefixMap<>();
        for (Endpoint endpoint : endpoints) {
            errors.runCheck("", () -> checkEndpoint(endpoint, endpointsByIp));
        }
    }

    private void checkLink(Link link) {
        String owner = "link " + link.id();
        switchIndex.checkReference(owner, "a", link.a());
        switchIndex.checkReference(owner, "b", link.b());
        if (link.a().equals(link.b())) {
            throw new IllegalArgumentException(owner + ": b=\"" + link.b() + "\"; expected another switch than a");
        }
        link.srlgs().forEach(srlg -> IdIndex.checkSyntax(owner + ": srlgs", srlg));
    }

    /** An ingress switch knows a flow's destination only by its address, so no VLAN can repeat one. */
    private void checkEndpoint(Endpoint endpoint, PrefixMap<String> endpointsByIp) {
        String owner = "endpoint " + endpoint.id();
        switchIndex.checkReference(owner, "switch", endpoint.switchId());
        for (Prefix prefix : endpoint.listPrefixes()) {
            String other = endpointsByIp.findOwner(prefix);
            if (other != null) {
                String text = "\"" + Prefixes.formatPrefix(prefix) + "\"";
                throw new IllegalArgumentException(owner
                        + (endpoint.isLan()
                                ? ": prefixes has " + text + ", which overlaps the addresses of endpoint "
                                : ": ip=" + text + " belongs to endpoint ")
                        + other);
            }
            endpointsByIp.putPrefix(prefix, endpoint.id());
        }
    }

    private List<NumberPool> reservePorts(List<Switch> switches, List<Link> links, List<Endpoint> endpoints) {
        List<NumberPool> ports =
                switches.stream().map(element -> new NumberPool(1)).toList();
        for (Link link : links) {
            ports.get(getSwitchIndex(link.a())).reserve("link " + link.id(), "a_port", link.portA());
            ports.get(getSwitchIndex(link.b())).reserve("link " + link.id(), "b_port", link.portB());
        }
        Set<Map.Entry<String, Integer>> accessPorts = new HashSet<>();
        for (Endpoint endpoint : endpoints) {
            if (accessPorts.add(Map.entry(endpoint.switchId(), endpoint.port()))) {
                ports.get(getSwitchIndex(endpoint.switchId()))
                        .reserve("endpoint " + endpoint.id(), "port", endpoint.port());
            }
        }
        return ports;
    }

    private static List<Switch> assignDatapathIds(List<Switch> switches) {
        NumberPool pool = new NumberPool(1);
        switches.forEach(element -> pool.reserve("switch " + element.id(), "datapath_id", element.datapathId()));
        return switches.stream()
                .map(element -> new Switch(
                        element.id(), element.domain(), pool.assign(element.datapathId()), element.location()))
                .toList();
    }

    private Link assignPorts(Link link, List<NumberPool> ports) {
        int portA = (int) ports.get(getSwitchIndex(link.a())).assign(link.portA());
        int portB = (int) ports.get(getSwitchIndex(link.b())).assign(link.portB());
        return new Link(
                link.id(),
                link.a(),
                link.b(),
                link.latencyUs(),
                link.capacityKbps(),
                link.reservableKbps(),
                link.srlgs(),
                portA,
                portB);
    }

    private Endpoint assignPortAndMac(Endpoint endpoint, List<NumberPool> ports) {
        int port = (int) ports.get(getSwitchIndex(endpoint.switchId())).assign(endpoint.port());
        long mac = endpoint.mac() == UNASSIGNED && !endpoint.isLan()
                ? MAC_PREFIX | Integer.toUnsignedLong(endpoint.ip())
                : endpoint.mac();
        return new Endpoint(endpoint.id(), endpoint.switchId(), endpoint.ip(), port, mac, endpoint.lan());
    }
}
