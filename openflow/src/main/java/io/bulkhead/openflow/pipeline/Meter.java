package io.bulkhead.openflow.pipeline;

import static io.bulkhead.openflow.pipeline.Instructions.FACTORY;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFMeterConfig;
import org.projectfloodlight.openflow.protocol.OFMeterFlags;
import org.projectfloodlight.openflow.protocol.OFMeterModCommand;
import org.projectfloodlight.openflow.protocol.meterband.OFMeterBand;

/** A meter with one drop band. {@code flags} gives the unit of {@code rate} and {@code burst}: kbit or packets. */
record Meter(Set<OFMeterFlags> flags, long rate, long burst) {
    private static final Set<OFMeterFlags> KILOBIT_FLAGS =
            Sets.immutableEnumSet(OFMeterFlags.KBPS, OFMeterFlags.BURST, OFMeterFlags.STATS);
    private static final Set<OFMeterFlags> PACKET_FLAGS =
            Sets.immutableEnumSet(OFMeterFlags.PKTPS, OFMeterFlags.BURST, OFMeterFlags.STATS);

    private static final long MAX_RATE_KBPS = 1_000_000_000;

    /** Five full-size frames, so that the slowest flow can send a fragmented or windowed message. */
    private static final long MIN_INGRESS_BURST_KBIT = 64;

    /** More than at the ingress, because queues on the way compress bursts, and probes share the meter. */
    private static final long MIN_HOP_BURST_KBIT = 256;

    /** Only counts: no port reaches its rate. */
    static final Meter COUNTER = new Meter(KILOBIT_FLAGS, MAX_RATE_KBPS, MAX_RATE_KBPS);

    /** The bucket holds one second of traffic. */
    static Meter forIngress(long rateKbps) {
        long rate = Math.min(rateKbps, MAX_RATE_KBPS);
        return new Meter(KILOBIT_FLAGS, rate, rate + MIN_INGRESS_BURST_KBIT);
    }

    /** The ingress meters frames before it adds the route label, which lengthens a 60-byte frame by 1/15. */
    static Meter forHop(long rateKbps) {
        long rate = Math.min(rateKbps + (rateKbps + 14) / 15, MAX_RATE_KBPS);
        return new Meter(KILOBIT_FLAGS, rate, rate + MIN_HOP_BURST_KBIT);
    }

    static Meter forPackets(long packetsPerSecond) {
        return new Meter(PACKET_FLAGS, packetsPerSecond, packetsPerSecond);
    }

    static OFMessage createDeleteMessage(long meterId) {
        return FACTORY.buildMeterMod()
                .setXid(ChangeSet.CHANGE_XID)
                .setCommand(OFMeterModCommand.DELETE)
                .setMeterId(meterId)
                .build();
    }

    OFMessage toMessage(OFMeterModCommand command, long meterId) {
        return FACTORY.buildMeterMod()
                .setXid(ChangeSet.CHANGE_XID)
                .setCommand(command)
                .setMeterId(meterId)
                .setFlags(flags)
                .setMeters(createBands())
                .build();
    }

    boolean matches(OFMeterConfig config) {
        return flags.equals(config.getFlags()) && createBands().equals(config.getEntries());
    }

    private List<OFMeterBand> createBands() {
        return List.of(FACTORY.meterBands().drop(rate, burst));
    }
}
