package io.bulkhead.lab.cluster;

import io.bulkhead.deployment.HostList;
import io.bulkhead.model.network.Network;
import io.bulkhead.softswitch.host.HostLayout;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How the switches of a lab on several machines are divided among processes.
 *
 * @param isProcessPerSwitch whether each switch is a process; otherwise each machine has one for all of its switches
 * @param threadCount the forwarding threads of such a process
 */
public record SwitchPlacement(boolean isProcessPerSwitch, int threadCount) {
    /** Consecutive switches share a machine, since a network file tends to list a domain's switches together. */
    HostLayout createLayout(Network network, List<String> machines, HostList hosts) {
        if (!isProcessPerSwitch) {
            return new HostLayout(machines.stream().map(hosts::allocateAddress).toList(), threadCount);
        }
        int switchCount = network.switches().size();
        return new HostLayout(
                IntStream.range(0, switchCount)
                        .mapToObj(index -> machines.get((int) ((long) index * machines.size() / switchCount)))
                        .map(hosts::allocateAddress)
                        .toList(),
                1);
    }
}
