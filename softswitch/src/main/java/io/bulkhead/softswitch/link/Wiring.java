package io.bulkhead.softswitch.link;

import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Network;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A network's connections by list index. Link {@code n} has the link ends {@code 2n}, at its switch a, and
 * {@code 2n + 1}, at its switch b. Immutable.
 */
public final class Wiring {
    public static final int NO_LINK_END = -1;

    private final Network network;
    private final int[] switchByLinkEnd;
    private final int[] portByLinkEnd;
    private final int[] switchByEndpoint;
    private final int[] portOwnerByEndpoint;
    private final int[] domainBySwitch;
    private final List<IntArrayList> linkEndsBySwitch;

    public Wiring(Network network) {
        this.network = network;
        switchByLinkEnd = network.links().stream()
                .flatMap(link -> Stream.of(link.a(), link.b()))
                .mapToInt(network::getSwitchIndex)
                .toArray();
        portByLinkEnd = network.links().stream()
                .flatMapToInt(link -> IntStream.of(link.portA(), link.portB()))
                .toArray();
        switchByEndpoint = network.endpoints().stream()
                .map(Endpoint::switchId)
                .mapToInt(network::getSwitchIndex)
                .toArray();
        Map<List<Integer>, Integer> ownersByPort = new HashMap<>();
        portOwnerByEndpoint = IntStream.range(0, switchByEndpoint.length)
                .map(index -> ownersByPort.computeIfAbsent(
                        List.of(
                                switchByEndpoint[index],
                                network.endpoints().get(index).port()),
                        unused -> index))
                .toArray();
        domainBySwitch = network.switches().stream()
                .mapToInt(element -> network.getDomainIndex(element.domain()))
                .toArray();
        linkEndsBySwitch =
                network.switches().stream().map(element -> new IntArrayList(4)).toList();
        for (int linkEnd = 0; linkEnd < switchByLinkEnd.length; linkEnd++) {
            linkEndsBySwitch.get(switchByLinkEnd[linkEnd]).add(linkEnd);
        }
    }

    public static int getLinkIndex(int linkEnd) {
        return linkEnd >> 1;
    }

    public static int getOppositeEnd(int linkEnd) {
        return linkEnd ^ 1;
    }

    public Network getNetwork() {
        return network;
    }

    public int getLinkEndCount() {
        return switchByLinkEnd.length;
    }

    public int getSwitchOfLinkEnd(int linkEnd) {
        return switchByLinkEnd[linkEnd];
    }

    public int getPortOfLinkEnd(int linkEnd) {
        return portByLinkEnd[linkEnd];
    }

    /** Returns {@link #NO_LINK_END} if no link is attached to {@code port}. */
    public int findLinkEnd(int switchIndex, int port) {
        IntList linkEnds = getLinkEnds(switchIndex);
        for (int index = 0; index < linkEnds.size(); index++) {
            if (portByLinkEnd[linkEnds.getInt(index)] == port) {
                return linkEnds.getInt(index);
            }
        }
        return NO_LINK_END;
    }

    public int getSwitchOfEndpoint(int endpointIndex) {
        return switchByEndpoint[endpointIndex];
    }

    /** Returns the first of the endpoints that are on the port of {@code endpointIndex}. It stands for that port. */
    public int getPortOwner(int endpointIndex) {
        return portOwnerByEndpoint[endpointIndex];
    }

    public int getDomainOfSwitch(int switchIndex) {
        return domainBySwitch[switchIndex];
    }

    public IntList getLinkEnds(int switchIndex) {
        return linkEndsBySwitch.get(switchIndex);
    }
}
