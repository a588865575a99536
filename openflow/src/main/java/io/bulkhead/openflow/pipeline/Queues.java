package io.bulkhead.openflow.pipeline;

import io.bulkhead.model.QueueClasses;

/**
 * The output queues of a port, which serves a lower ID first. Queue 0 carries BFD and the controllers' frames.
 *
 * <p>A frame carries its queue in the destination MAC address. The MPLS traffic class marks probes, and OpenFlow 1.3
 * cannot set a part of it, so it would take two entries for each hop.
 */
public final class Queues {
    public static final int COUNT = 5;

    private static final long FIRST_MAC = Frames.GATEWAY_MAC.getLong() + 0xff;

    private Queues() {}

    static int getQueueId(int queueClass) {
        return switch (queueClass) {
            case QueueClasses.EXPEDITED -> 1;
            case QueueClasses.STANDARD -> 2;
            case QueueClasses.BULK -> 3;
            case QueueClasses.OVERBOOKED -> 4;
            default -> throw new IllegalArgumentException("queueClass " + queueClass + " is unknown");
        };
    }

    /** Returns the destination address of the frames in queue {@code queueId}: 06:42:48:00:01:{@code queueId}. */
    public static long getMac(int queueId) {
        return FIRST_MAC + queueId;
    }

    /**
     * Returns the source address of an IP packet of {@code queueClass} that leaves by an access port. Its destination address is the
     * receiver's, so this one marks its queue for {@link LinkQueues#ACCESS_PROGRAM}.
     */
    static long getSourceMac(int queueClass) {
        return queueClass == QueueClasses.EXPEDITED
                ? Frames.GATEWAY_MAC.getLong()
                : getMac(getQueueId(queueClass == QueueClasses.STANDARD ? queueClass : QueueClasses.BULK));
    }

    /** Returns 0 for an address that is no queue's. */
    static int findQueueId(long mac) {
        return mac > FIRST_MAC && mac < FIRST_MAC + COUNT ? (int) (mac - FIRST_MAC) : 0;
    }
}
