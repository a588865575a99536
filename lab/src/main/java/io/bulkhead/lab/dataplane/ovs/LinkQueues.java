package io.bulkhead.lab.dataplane.ovs;

import io.bulkhead.openflow.pipeline.Queues;
import java.util.ArrayList;
import java.util.List;
import org.projectfloodlight.openflow.types.MacAddress;

/**
 * The {@code tc} commands that limit an interface to its link's capacity, with queues in strict priority. The userspace
 * datapath does not pass {@code set_queue} to the kernel, so filters select the queue by the destination address.
 */
final class LinkQueues {
    /** For the simultaneous bursts of all meters. */
    private static final long BUFFER_MS = 1100;

    /** The guaranteed rate of each queue. All the rest is lent in the order of priority. */
    private static final long MIN_RATE_KBPS = 8;

    private LinkQueues() {}

    static List<String> createCommands(String interfaceName, long capacityKbps) {
        // The default burst suits only exact timers; this one lasts 1 ms.
        long burstBytes = capacityKbps / Byte.SIZE + OvsTopology.LINK_MTU;
        String ceiling = "ceil %dkbit cburst %d quantum %d".formatted(capacityKbps, burstBytes, OvsTopology.LINK_MTU);
        long bufferBytes = Math.min(capacityKbps * BUFFER_MS / Byte.SIZE, Integer.MAX_VALUE);
        List<String> commands = new ArrayList<>();
        commands.add("qdisc replace dev %s root handle 1: htb default 1".formatted(interfaceName));
        commands.add("class add dev %s parent 1: classid 1:ff htb rate %dkbit burst %d %s"
                .formatted(interfaceName, capacityKbps, burstBytes, ceiling));
        for (int queueId = 0; queueId < Queues.COUNT; queueId++) {
            String classId = "1:" + (queueId + 1);
            commands.add("class add dev %s parent 1:ff classid %s htb prio %d rate %dkbit %s"
                    .formatted(interfaceName, classId, queueId, MIN_RATE_KBPS, ceiling));
            commands.add("qdisc add dev %s parent %s bfifo limit %d".formatted(interfaceName, classId, bufferBytes));
            if (queueId > 0) {
                commands.add("filter add dev %s parent 1: protocol mpls_uc prio 1 u32 match ether dst %s flowid %s"
                        .formatted(interfaceName, MacAddress.of(Queues.getMac(queueId)), classId));
            }
        }
        return commands;
    }
}
