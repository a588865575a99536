package io.bulkhead.lab.dataplane.ovs;

import io.bulkhead.model.QueueModel;
import io.bulkhead.openflow.pipeline.Frames;
import io.bulkhead.openflow.pipeline.Queues;
import java.util.ArrayList;
import java.util.List;
import org.projectfloodlight.openflow.types.MacAddress;

/**
 * The {@code tc} commands that limit an interface to its link's capacity, with queues in strict priority. The userspace
 * datapath does not pass {@code set_queue} to the kernel, so filters select the queue by the destination address alone: the
 * pipeline overwrites that, while the sender chooses the rest of the frame.
 */
final class LinkQueues {
    /** The destination addresses of queue 0. The first is that of Open vSwitch's BFD. */
    private static final List<MacAddress> CONTROL_MACS =
            List.of(MacAddress.of("00:23:20:00:00:01"), Frames.GATEWAY_MAC);

    /** HTB serves by priority only among the classes that are within their own rates, so the inner classes never exceed theirs. */
    private static final String UNLIMITED_RATE = "rate 1tbit burst 1g cburst 1g";

    private LinkQueues() {}

    static List<String> createCommands(String interfaceName, long capacityKbps) {
        // The default burst suits only exact timers; this one lasts 1 ms.
        long burstBytes = capacityKbps / Byte.SIZE + OvsTopology.LINK_MTU;
        long bufferBytes = Math.min(capacityKbps * QueueModel.BUFFER_MS / Byte.SIZE, Integer.MAX_VALUE);
        List<String> commands = new ArrayList<>();
        commands.add("qdisc replace dev %s root handle 1: htb default 1".formatted(interfaceName));
        commands.add("class add dev %s parent 1: classid 1:1 htb rate %dkbit burst %d cburst %d quantum %d"
                .formatted(interfaceName, capacityKbps, burstBytes, burstBytes, OvsTopology.LINK_MTU));
        commands.add("qdisc add dev %s parent 1:1 handle 10: htb default %d".formatted(interfaceName, Queues.COUNT));
        for (int queueId = 0; queueId < Queues.COUNT; queueId++) {
            String classId = "10:" + (queueId + 1);
            commands.add("class add dev %s parent 10: classid %s htb prio %d %s quantum %d"
                    .formatted(interfaceName, classId, queueId, UNLIMITED_RATE, OvsTopology.LINK_MTU));
            commands.add("qdisc add dev %s parent %s bfifo limit %d".formatted(interfaceName, classId, bufferBytes));
            for (MacAddress address : queueId == 0 ? CONTROL_MACS : List.of(MacAddress.of(Queues.getMac(queueId)))) {
                commands.add("filter add dev %s parent 10: protocol all prio 1 u32 match ether dst %s flowid %s"
                        .formatted(interfaceName, address, classId));
            }
        }
        return commands;
    }
}
