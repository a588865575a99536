package io.bulkhead.routing;

import static io.bulkhead.routing.BoundaryTopology.getArraySize;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.model.SwitchEntry;
import io.bulkhead.model.network.LinkCapacities;
import io.bulkhead.protocol.DisjointLegs;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * One domain's switches and links on primitive arrays. Immutable. Each count is one more than the highest number, so
 * it sizes an array. An interior link {@code n} has the directed links {@code 2n} and {@code 2n + 1}.
 */
public final class InteriorGraph {
    final HashFunction legHash;
    private final Int2IntMap terminalSwitches = new Int2IntOpenHashMap();
    private final Int2IntMap sharedSrlgIndexes = new Int2IntOpenHashMap();

    /** Boundary port numbers, ascending. */
    final int[] ports;

    /** By switch: the numbers of its endpoints. */
    final int[][] switchEndpoints;

    /** By switch: the number under which the parent knows its terminals, from 1; or 0 if it has none. */
    final int[] switchGroups;

    /** The switch of each group, in their order, which is that of their first ports, and then of their first endpoints. */
    final int[] groupSwitches;

    /** By directed link: a keyed hash, or 0 if the switch that it leaves has no endpoint. */
    final int[] uplinkIds;

    /** By switch: the directed links that leave it. */
    final int[][] outgoingLinks;

    /** By directed link. */
    final int[] toSwitches;

    /** By link. */
    final int[] latenciesUs;

    /** By link. */
    final long[] capacitiesKbps;

    private final long[] toleratedKbps;

    /** By link: SRLG indexes, which number the private SRLGs and then the shared ones. */
    final int[][] linkSrlgs;

    /** By link: shared SRLG numbers. */
    final int[][] linkSharedSrlgs;

    /** By SRLG index: its links. */
    final int[][] srlgLinks;

    public InteriorGraph(DomainInventory inventory) {
        legHash = Hashing.sipHash24(inventory.getLegIdKey(), ~inventory.getLegIdKey());
        terminalSwitches.defaultReturnValue(-1);
        sharedSrlgIndexes.defaultReturnValue(-1);
        int switchCount = getArraySize(inventory.getSwitchesList(), SwitchEntry::getNumber);
        ports = inventory.getPortsList().stream()
                .mapToInt(BoundaryPort::getNumber)
                .sorted()
                .toArray();
        for (BoundaryPort port : inventory.getPortsList()) {
            terminalSwitches.put(Terminal.ofPort(port.getNumber()), port.getSwitchNumber());
        }
        IntArrayList[] endpointLists = IntLists.createLists(switchCount);
        for (AccessPort endpoint : inventory.getEndpointsList()) {
            terminalSwitches.put(Terminal.ofEndpoint(endpoint.getNumber()), endpoint.getSwitchNumber());
            endpointLists[endpoint.getSwitchNumber()].add(endpoint.getNumber());
        }
        switchEndpoints = IntLists.toArrays(endpointLists);
        groupSwitches = IntStream.concat(
                        Arrays.stream(ports).map(this::findPortSwitch),
                        inventory.getEndpointsList().stream()
                                .mapToInt(AccessPort::getNumber)
                                .sorted()
                                .map(this::findEndpointSwitch))
                .distinct()
                .toArray();
        switchGroups = new int[switchCount];
        for (int index = 0; index < groupSwitches.length; index++) {
            switchGroups[groupSwitches[index]] = index + 1;
        }

        int linkCount = getArraySize(inventory.getLinksList(), InteriorLink::getNumber);
        toSwitches = new int[2 * linkCount];
        latenciesUs = new int[linkCount];
        capacitiesKbps = new long[linkCount];
        toleratedKbps = new long[linkCount];
        linkSrlgs = new int[linkCount][0];
        linkSharedSrlgs = new int[linkCount][0];
        IntArrayList[] outgoingLists = IntLists.createLists(switchCount);
        for (InteriorLink link : inventory.getLinksList()) {
            int number = link.getNumber();
            toSwitches[2 * number] = link.getSwitchB();
            toSwitches[2 * number + 1] = link.getSwitchA();
            outgoingLists[link.getSwitchA()].add(2 * number);
            outgoingLists[link.getSwitchB()].add(2 * number + 1);
            latenciesUs[number] = Latency.clampLatency(link.getLatencyUs());
            capacitiesKbps[number] = LinkCapacities.getReservableKbps(link);
            toleratedKbps[number] = LinkCapacities.getToleratedKbps(link);
            linkSharedSrlgs[number] = new IntArrayList(link.getSharedSrlgsList()).toIntArray();
            IntArrayList srlgs = new IntArrayList(link.getPrivateSrlgsList());
            for (int srlg : linkSharedSrlgs[number]) {
                sharedSrlgIndexes.putIfAbsent(srlg, inventory.getPrivateSrlgsCount() + sharedSrlgIndexes.size());
                srlgs.add(sharedSrlgIndexes.get(srlg));
            }
            linkSrlgs[number] = srlgs.toIntArray();
        }
        outgoingLinks = IntLists.toArrays(outgoingLists);
        uplinkIds = new int[2 * linkCount];
        Arrays.setAll(
                uplinkIds,
                link -> switchEndpoints[getFromSwitch(link)].length == 0
                        ? 0
                        : legHash.hashInt(link).asInt() | 1);
        IntArrayList[] srlgLists = IntLists.createLists(inventory.getPrivateSrlgsCount() + sharedSrlgIndexes.size());
        for (int link = 0; link < linkCount; link++) {
            for (int srlg : linkSrlgs[link]) {
                srlgLists[srlg].add(link);
            }
        }
        srlgLinks = IntLists.toArrays(srlgLists);
    }

    public int getSwitchCount() {
        return outgoingLinks.length;
    }

    public int getLinkCount() {
        return latenciesUs.length;
    }

    /** See {@link LinkCapacities#getToleratedKbps}. */
    public long getToleratedKbps(int directedLink) {
        return toleratedKbps[directedLink >> 1];
    }

    /** Returns what flows may reserve. */
    public long getCapacityKbps(int directedLink) {
        return capacitiesKbps[directedLink >> 1];
    }

    public int getFromSwitch(int directedLink) {
        return toSwitches[directedLink ^ 1];
    }

    public int getToSwitch(int directedLink) {
        return toSwitches[directedLink];
    }

    /** Returns the switch of a boundary port, or -1 if the domain has no such port. */
    public int findPortSwitch(int port) {
        // Doubling a negative number can overflow into a valid terminal.
        return port < 0 ? -1 : findTerminalSwitch(Terminal.ofPort(port));
    }

    /** Returns the switch of an endpoint, or -1 if the domain has no such endpoint. */
    public int findEndpointSwitch(int endpoint) {
        return endpoint < 0 ? -1 : findTerminalSwitch(Terminal.ofEndpoint(endpoint));
    }

    int findTerminalSwitch(int terminal) {
        return terminalSwitches.get(terminal);
    }

    /** Returns the index of a shared SRLG, or -1 if it has no interior link here. */
    int findSrlgIndex(int sharedSrlg) {
        return sharedSrlgIndexes.get(sharedSrlg);
    }

    /** Returns whether two legs share no link, and nothing else that {@code rules} forbids. */
    public boolean areDisjoint(Leg first, Leg second, DisjointLegs rules) {
        for (int link : first.getLinks()) {
            for (int other : second.getLinks()) {
                if (link >> 1 == other >> 1 || (rules.getSrlgDisjoint() && shareSrlg(link >> 1, other >> 1))) {
                    return false;
                }
            }
        }
        if (!rules.getNodeDisjoint()) {
            return true;
        }
        BitSet sharedSwitches = collectSwitches(first);
        sharedSwitches.and(collectSwitches(second));
        rules.getEndpointsList().stream()
                .map(this::findEndpointSwitch)
                .filter(switchNumber -> switchNumber >= 0)
                .forEach(sharedSwitches::clear);
        return sharedSwitches.isEmpty();
    }

    private boolean shareSrlg(int link, int otherLink) {
        for (int srlg : linkSrlgs[link]) {
            if (Ints.contains(linkSrlgs[otherLink], srlg)) {
                return true;
            }
        }
        return false;
    }

    private BitSet collectSwitches(Leg leg) {
        BitSet switches = new BitSet();
        switches.set(leg.getStartSwitch());
        Arrays.stream(leg.getLinks()).map(this::getToSwitch).forEach(switches::set);
        return switches;
    }

    /** Returns the distinct shared SRLGs of the leg's links. */
    public int[] getSharedSrlgs(Leg leg) {
        int[] srlgs = IntSets.EMPTY;
        for (int link : leg.links) {
            srlgs = IntSets.union(srlgs, linkSharedSrlgs[link >> 1]);
        }
        return srlgs;
    }

    /**
     * Creates the leg with this content, for example from a stored record.
     *
     * @param exitPort a boundary port, or {@link Leg#NO_EXIT_PORT}
     * @throws IllegalArgumentException if the links are not a walk from {@code startSwitch} to the exit port
     */
    public Leg createLeg(int startSwitch, int[] directedLinks, int exitPort) {
        Hasher hasher = legHash.newHasher().putInt(startSwitch).putInt(exitPort);
        int endSwitch = startSwitch;
        int latencyUs = 0;
        for (int link : directedLinks) {
            if (link < 0 || link >= toSwitches.length || getFromSwitch(link) != endSwitch) {
                throw new IllegalArgumentException(
                        "links " + Arrays.toString(directedLinks) + " are not a walk from switch " + startSwitch);
            }
            endSwitch = toSwitches[link];
            latencyUs = Latency.add(latencyUs, latenciesUs[link >> 1]);
            hasher.putInt(link);
        }
        if (exitPort != Leg.NO_EXIT_PORT && findPortSwitch(exitPort) != endSwitch) {
            throw new IllegalArgumentException("exitPort " + exitPort + " is not on switch " + endSwitch);
        }
        long hash = hasher.hash().asLong();
        return new Leg(
                hash == 0 ? 1 : hash,
                startSwitch,
                endSwitch,
                Arrays.copyOf(directedLinks, directedLinks.length),
                exitPort,
                latencyUs);
    }
}
