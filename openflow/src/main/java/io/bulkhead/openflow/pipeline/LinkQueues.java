package io.bulkhead.openflow.pipeline;

import io.bulkhead.model.QueueModel;
import java.util.ArrayList;
import java.util.List;
import org.projectfloodlight.openflow.types.MacAddress;

/**
 * The {@code tc} commands that limit a Linux interface to its link's capacity, with the {@link Queues} in strict priority. Open
 * vSwitch's userspace datapath does not pass {@code set_queue} to the kernel, so filters select the queue by the destination
 * address alone: the pipeline overwrites that, while the sender chooses the rest of the frame.
 */
public final class LinkQueues {
    /** Leaves room for labels on a full-size packet. */
    public static final int LINK_MTU = 1600;

    /** Charges each frame for its padding, preamble, frame check sequence and interframe gap. */
    public static final String ETHERNET_FRAMING = "overhead 24 mpu 84";

    /** For the ingress of every port: a classic BPF program that returns TC_ACT_SHOT. Open vSwitch's socket gets each frame before this filter does. */
    public static final String DROP_PROGRAM = "bytecode '1,6 0 0 2'";

    /** The destination addresses of queue 0. The first is that of Open vSwitch's BFD. */
    private static final List<MacAddress> CONTROL_MACS =
            List.of(MacAddress.of("00:23:20:00:00:01"), Frames.GATEWAY_MAC);

    /** HTB serves by priority only among the classes that are within their own rates, so the inner classes never exceed theirs. */
    private static final String UNLIMITED_RATE = "rate 1tbit burst 1g cburst 1g";

    private static final long MAX_BUFFER_BYTES = 2_000_000_000;

    private LinkQueues() {}

    public static String getClassId(int queueId) {
        return "10:" + (queueId + 1);
    }

    public static List<MacAddress> listAddresses(int queueId) {
        return queueId == 0 ? CONTROL_MACS : List.of(MacAddress.of(Queues.getMac(queueId)));
    }

    public static long computeBufferBytes(long capacityKbps) {
        return Math.min(capacityKbps * QueueModel.BUFFER_MS / Byte.SIZE, MAX_BUFFER_BYTES);
    }

    /** Returns the arguments of each command. With {@code isPhysical}, the shaper counts {@link #ETHERNET_FRAMING}. */
    public static List<String> createCommands(String interfaceName, long capacityKbps, boolean isPhysical) {
        // The default burst suits only exact timers; this one lasts 1 ms.
        long burstBytes = capacityKbps / Byte.SIZE + LINK_MTU;
        List<String> commands = new ArrayList<>();
        commands.add("qdisc replace dev %s root handle 1: htb default 1".formatted(interfaceName));
        commands.add("class add dev %s parent 1: classid 1:1 htb rate %dkbit burst %d cburst %d quantum %d%s"
                .formatted(
                        interfaceName,
                        capacityKbps,
                        burstBytes,
                        burstBytes,
                        LINK_MTU,
                        isPhysical ? " " + ETHERNET_FRAMING : ""));
        commands.add("qdisc add dev %s parent 1:1 handle 10: htb default %d".formatted(interfaceName, Queues.COUNT));
        for (int queueId = 0; queueId < Queues.COUNT; queueId++) {
            String classId = getClassId(queueId);
            commands.add("class add dev %s parent 10: classid %s htb prio %d %s quantum %d"
                    .formatted(interfaceName, classId, queueId, UNLIMITED_RATE, LINK_MTU));
            commands.add("qdisc add dev %s parent %s bfifo limit %d"
                    .formatted(interfaceName, classId, computeBufferBytes(capacityKbps)));
            for (MacAddress address : listAddresses(queueId)) {
                commands.add("filter add dev %s parent 10: protocol all prio 1 u32 match ether dst %s flowid %s"
                        .formatted(interfaceName, address, classId));
            }
        }
        return commands;
    }
}
