package io.bulkhead.lab.cluster;

import io.bulkhead.deployment.HostList;
import io.bulkhead.model.network.Network;
import io.bulkhead.softswitch.host.HostLayout;
import io.bulkhead.softswitch.link.Wiring;
import io.bulkhead.transport.Address;
import java.util.ArrayList;
import java.util.List;

/**
 * How the switches of a lab on several machines are divided among processes.
 *
 * @param isProcessPerSwitch whether each switch is a process; otherwise each machine has one for all of its switches
 * @param threadCount the forwarding threads of such a process
 */
public record SwitchPlacement(boolean isProcessPerSwitch, int threadCount) {
    /**
     * Consecutive switches share a machine, since a network file tends to list a domain's switches together. Machines
     * get equal numbers of link ends, because a switch process spends most of its time on its tunnels.
     */
    HostLayout createLayout(Network network, List<String> machines, HostList hosts) {
        if (!isProcessPerSwitch) {
            return new HostLayout(machines.stream().map(hosts::allocateAddress).toList(), threadCount);
        }
        Wiring wiring = new Wiring(network);
        List<Address> addresses = new ArrayList<>();
        long linkEndCount = 0;
        for (int index = 0; index < network.switches().size(); index++) {
            int machine = (int) (linkEndCount * machines.size() / (wiring.getLinkEndCount() + 1));
            addresses.add(hosts.allocateAddress(machines.get(machine)));
            linkEndCount += wiring.getLinkEnds(index).size();
        }
        return new HostLayout(addresses, 1);
    }
}
