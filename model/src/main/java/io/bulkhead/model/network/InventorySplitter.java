package io.bulkhead.model.network;

import io.bulkhead.model.AccessPort;
import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.SharedSrlg;
import io.bulkhead.model.Site;
import io.bulkhead.model.SwitchEntry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds the inventories of one network. An instance is used once. */
final class InventorySplitter {
    private final Network network;
    private final ParentInventory.Builder parent = ParentInventory.newBuilder();
    private final List<DomainInventory.Builder> domains = new ArrayList<>();
    private final Map<String, Integer> sharedSrlgNumbers = new HashMap<>();
    private final Map<String, Integer> privateSrlgNumbers = new HashMap<>();

    /** Each switch's number inside its domain, indexed like {@link Network#switches()}. */
    private final List<Integer> switchNumbers = new ArrayList<>();

    InventorySplitter(Network network) {
        this.network = network;
        parent.setAuditLogMib(network.auditLogMib()).setHostMtu(encodeHostMtu());
        network.planBudget().ifPresent(parent::setPlanBudget);
    }

    Inventories split(RandomGenerator keyGenerator) {
        network.domains().forEach(domain -> addDomain(domain, keyGenerator.nextLong()));
        network.switches().forEach(this::addSwitch);
        network.srlgs().forEach(this::addSrlg);
        // The top group's arrays are as long as its highest link number, so the links between regions come first.
        for (Link link : network.links().stream()
                .sorted(Comparator.comparing(this::isInsideRegion))
                .toList()) {
            if (network.isBoundary(link)) {
                addBoundaryLink(link);
            } else {
                addInteriorLink(link);
            }
        }
        addEndpoints();
        for (DomainEntry.Builder domain : parent.getDomainsBuilderList()) {
            domain.setContract(Contracts.computeDomainContract(domains.get(domain.getNumber())));
        }
        return new Inventories(
                parent.build(),
                domains.stream().map(DomainInventory.Builder::build).toList());
    }

    private void addDomain(Domain domain, long legIdKey) {
        parent.addDomains(DomainEntry.newBuilder()
                .setNumber(domains.size())
                .setId(domain.id())
                .setKind(Objects.requireNonNullElse(domain.kind(), "")));
        domains.add(DomainInventory.newBuilder()
                .setId(domain.id())
                .setLegIdKey(legIdKey)
                .setHostMtu(encodeHostMtu()));
    }

    private void addSwitch(Switch element) {
        DomainInventory.Builder domain = getDomain(element.id());
        switchNumbers.add(domain.getSwitchesCount());
        domain.addSwitches(SwitchEntry.newBuilder()
                .setNumber(domain.getSwitchesCount())
                .setId(element.id())
                .setDatapathId(element.datapathId()));
    }

    /** An SRLG is shared if its links touch more than one domain, which every boundary link does. */
    private void addSrlg(String id) {
        List<DomainInventory.Builder> owners = network.getSrlgLinks(id).stream()
                .flatMap(link -> Stream.of(link.a(), link.b()))
                .map(this::getDomainNumber)
                .distinct()
                .map(domains::get)
                .toList();
        if (owners.size() == 1) {
            privateSrlgNumbers.put(id, owners.get(0).getPrivateSrlgsCount());
            owners.get(0).addPrivateSrlgs(id);
            return;
        }
        SharedSrlg srlg = SharedSrlg.newBuilder()
                .setNumber(parent.getSharedSrlgsCount())
                .setId(id)
                .build();
        sharedSrlgNumbers.put(id, srlg.getNumber());
        parent.addSharedSrlgs(srlg);
        owners.forEach(owner -> owner.addSharedSrlgs(srlg));
    }

    private void addBoundaryLink(Link link) {
        int number = parent.getBoundaryLinksCount();
        BoundaryLink.Builder entry = BoundaryLink.newBuilder()
                .setNumber(number)
                .setId(link.id())
                .setDomainA(getDomainNumber(link.a()))
                .setDomainB(getDomainNumber(link.b()))
                .setLatencyUs(link.latencyUs())
                .setCapacityKbps(link.capacityKbps())
                .setReservableKbps(link.reservableKbps())
                .addAllSharedSrlgs(getSrlgNumbers(link, sharedSrlgNumbers));
        findSite(link.a()).ifPresent(entry::setSiteA);
        findSite(link.b()).ifPresent(entry::setSiteB);
        parent.addBoundaryLinks(entry);
        addBoundaryPort(number, link, link.a(), link.portA());
        addBoundaryPort(number, link, link.b(), link.portB());
    }

    private void addBoundaryPort(int number, Link link, String switchId, int port) {
        getDomain(switchId)
                .addPorts(BoundaryPort.newBuilder()
                        .setNumber(number)
                        .setLinkId(link.id())
                        .setSwitchNumber(getSwitchNumber(switchId))
                        .setSwitchPort(port)
                        .setLatencyUs(link.latencyUs()));
    }

    private void addInteriorLink(Link link) {
        DomainInventory.Builder domain = getDomain(link.a());
        domain.addLinks(InteriorLink.newBuilder()
                .setNumber(domain.getLinksCount())
                .setId(link.id())
                .setSwitchA(getSwitchNumber(link.a()))
                .setPortA(link.portA())
                .setSwitchB(getSwitchNumber(link.b()))
                .setPortB(link.portB())
                .setLatencyUs(link.latencyUs())
                .setCapacityKbps(link.capacityKbps())
                .setReservableKbps(link.reservableKbps())
                .addAllSharedSrlgs(getSrlgNumbers(link, sharedSrlgNumbers))
                .addAllPrivateSrlgs(getSrlgNumbers(link, privateSrlgNumbers)));
    }

    private void addEndpoints() {
        Function<Endpoint, String> portGroups =
                groupEndpoints(endpoint -> List.of(endpoint.switchId(), endpoint.port()));
        Function<Endpoint, String> vlanGroups = groupEndpoints(endpoint ->
                List.of(endpoint.switchId(), endpoint.port(), endpoint.lan().vlanId()));
        network.endpoints()
                .forEach(endpoint -> addEndpoint(endpoint, portGroups.apply(endpoint), vlanGroups.apply(endpoint)));
    }

    private int encodeHostMtu() {
        return network.hostMtu() == Network.DEFAULT_HOST_MTU ? 0 : network.hostMtu();
    }

    /** Maps an endpoint to the least ID of those with its key, or to an empty string if no other has that. */
    private Function<Endpoint, String> groupEndpoints(Function<Endpoint, List<?>> getKey) {
        Map<List<?>, List<String>> idsByKey = network.endpoints().stream()
                .collect(Collectors.groupingBy(getKey, Collectors.mapping(Endpoint::id, Collectors.toList())));
        return endpoint -> {
            List<String> ids = Objects.requireNonNull(idsByKey.get(getKey.apply(endpoint)));
            return ids.size() == 1 ? "" : Collections.min(ids);
        };
    }

    private void addEndpoint(Endpoint endpoint, String portGroup, String vlanGroup) {
        Lan lan = endpoint.lan();
        AccessPort access = AccessPort.newBuilder()
                .setNumber(parent.getEndpointsCount())
                .setId(endpoint.id())
                .setSwitchNumber(getSwitchNumber(endpoint.switchId()))
                .setSwitchPort(endpoint.port())
                .setIp(endpoint.ip())
                .setMac(endpoint.mac())
                .addAllPrefixes(lan.prefixes())
                .setGatewayIp(lan.gatewayIp())
                .addAllHosts(lan.hosts())
                .setNextHopMac(lan.nextHopMac())
                .setVlanId(lan.vlanId())
                .build();
        getDomain(endpoint.switchId()).addEndpoints(access);
        parent.addEndpoints(Inventories.describeAddresses(access)
                .setDomain(getDomainNumber(endpoint.switchId()))
                .setPortGroup(portGroup)
                .setVlanGroup(vlanGroup));
    }

    private static List<Integer> getSrlgNumbers(Link link, Map<String, Integer> numbers) {
        return link.srlgs().stream()
                .map(numbers::get)
                .filter(Objects::nonNull)
                .sorted()
                .toList();
    }

    private Optional<Site> findSite(String switchId) {
        return Optional.ofNullable(network.getSwitch(switchId).location())
                .map(location -> Site.newBuilder()
                        .setLatitude(location.latitude())
                        .setLongitude(location.longitude())
                        .build());
    }

    private boolean isInsideRegion(Link link) {
        return Objects.equals(
                network.domains().get(getDomainNumber(link.a())).region(),
                network.domains().get(getDomainNumber(link.b())).region());
    }

    private int getSwitchNumber(String switchId) {
        return switchNumbers.get(network.getSwitchIndex(switchId));
    }

    private int getDomainNumber(String switchId) {
        return network.getDomainIndex(network.getSwitch(switchId).domain());
    }

    private DomainInventory.Builder getDomain(String switchId) {
        return domains.get(getDomainNumber(switchId));
    }
}
