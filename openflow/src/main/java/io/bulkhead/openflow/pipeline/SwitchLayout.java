package io.bulkhead.openflow.pipeline;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.model.SwitchEntry;
import io.bulkhead.model.match.Prefixes;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the inventory attaches to the ports of one switch. */
public final class SwitchLayout {
    private final SwitchEntry entry;
    private final IntList ports = new IntArrayList();
    private final IntList interiorPorts = new IntArrayList();
    private final Int2ObjectMap<BoundaryPort> boundaryPortsByNumber = new Int2ObjectLinkedOpenHashMap<>();
    private final Int2ObjectMap<BoundaryPort> boundaryPortsBySwitchPort = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<AccessPort> endpointsByNumber = new Int2ObjectLinkedOpenHashMap<>();
    private final ListMultimap<Integer, AccessPort> endpointsBySwitchPort = ArrayListMultimap.create(16, 1);
    private final Int2IntMap endpointIndexes = new Int2IntOpenHashMap();

    private SwitchLayout(SwitchEntry entry) {
        this.entry = entry;
    }

    /** Returns the layout of each switch, in inventory order. */
    public static List<SwitchLayout> fromInventory(DomainInventory inventory) {
        Int2ObjectMap<SwitchLayout> layouts = new Int2ObjectLinkedOpenHashMap<>();
        for (SwitchEntry entry : inventory.getSwitchesList()) {
            layouts.put(entry.getNumber(), new SwitchLayout(entry));
        }
        for (InteriorLink link : inventory.getLinksList()) {
            layouts.get(link.getSwitchA()).addInteriorPort(link.getPortA());
            layouts.get(link.getSwitchB()).addInteriorPort(link.getPortB());
        }
        for (BoundaryPort port : inventory.getPortsList()) {
            SwitchLayout layout = layouts.get(port.getSwitchNumber());
            layout.ports.add(port.getSwitchPort());
            layout.boundaryPortsByNumber.put(port.getNumber(), port);
            layout.boundaryPortsBySwitchPort.put(port.getSwitchPort(), port);
        }
        for (AccessPort endpoint : inventory.getEndpointsList()) {
            SwitchLayout layout = layouts.get(endpoint.getSwitchNumber());
            if (!layout.isAccessPort(endpoint.getSwitchPort())) {
                layout.ports.add(endpoint.getSwitchPort());
            }
            layout.endpointsByNumber.put(endpoint.getNumber(), endpoint);
            layout.endpointsBySwitchPort.put(endpoint.getSwitchPort(), endpoint);
            layout.endpointIndexes.put(endpoint.getNumber(), layout.endpointIndexes.size());
        }
        return List.copyOf(layouts.values());
    }

    public SwitchEntry getEntry() {
        return entry;
    }

    /** Returns the OpenFlow numbers of the interior, boundary and access ports. */
    public IntList getPorts() {
        return ports;
    }

    public BoundaryPort getBoundaryPort(int number) {
        BoundaryPort port = boundaryPortsByNumber.get(number);
        checkArgument(port != null, "boundary port %s is not on switch %s", number, entry.getId());
        return port;
    }

    public @Nullable BoundaryPort findBoundaryPortAt(int switchPort) {
        return boundaryPortsBySwitchPort.get(switchPort);
    }

    public boolean isAccessPort(int switchPort) {
        return endpointsBySwitchPort.containsKey(switchPort);
    }

    List<AccessPort> listEndpointsAt(int switchPort) {
        return endpointsBySwitchPort.get(switchPort);
    }

    /** Returns the endpoint on {@code switchPort} that has the address {@code ip}. */
    @Nullable
    AccessPort findEndpointAt(int switchPort, int ip) {
        return listEndpointsAt(switchPort).stream()
                .filter(endpoint -> Prefixes.containsIp(Prefixes.listPrefixes(endpoint), ip))
                .findFirst()
                .orElse(null);
    }

    boolean isPortShared(AccessPort endpoint) {
        return listEndpointsAt(endpoint.getSwitchPort()).size() > 1;
    }

    IntList getInteriorPorts() {
        return interiorPorts;
    }

    public Collection<BoundaryPort> getBoundaryPorts() {
        return boundaryPortsByNumber.values();
    }

    Collection<AccessPort> getEndpoints() {
        return endpointsByNumber.values();
    }

    @Nullable
    AccessPort findEndpoint(int number) {
        return endpointsByNumber.get(number);
    }

    AccessPort getEndpoint(int number) {
        AccessPort endpoint = endpointsByNumber.get(number);
        checkArgument(endpoint != null, "endpoint %s is not on switch %s", number, entry.getId());
        return endpoint;
    }

    /** Returns the endpoint's position among those of this switch. */
    int getEndpointIndex(int number) {
        return endpointIndexes.get(number);
    }

    boolean hasEndpointAt(int number, int switchPort) {
        AccessPort endpoint = endpointsByNumber.get(number);
        return endpoint != null && endpoint.getSwitchPort() == switchPort;
    }

    private void addInteriorPort(int switchPort) {
        ports.add(switchPort);
        interiorPorts.add(switchPort);
    }
}
