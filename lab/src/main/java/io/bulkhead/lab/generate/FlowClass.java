package io.bulkhead.lab.generate;

import static io.bulkhead.model.Diversity.DOMAIN;
import static io.bulkhead.model.Diversity.LINK;
import static io.bulkhead.model.Diversity.NODE;
import static io.bulkhead.model.Diversity.SRLG;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.IpProtocol;
import java.util.List;
import java.util.Random;

/**
 * One kind of a utility's traffic. Each property of a flow is drawn uniformly from its list.
 *
 * @param diverseFraction the fraction of the flows that ask for a standby path
 */
record FlowClass(
        String name,
        IpProtocol protocol,
        int port,
        List<Integer> bandwidthsKbps,
        List<Integer> maxLatenciesUs,
        List<Integer> priorities,
        double diverseFraction) {
    static final FlowClass TELEPROTECTION = new FlowClass(
            "teleprotection",
            IpProtocol.UDP,
            102,
            List.of(64, 64, 64, 64, 128, 128, 256),
            List.of(1000, 2000, 2500, 3000),
            List.of(7),
            1);
    static final FlowClass PHASOR = new FlowClass(
            "phasor",
            IpProtocol.UDP,
            4713,
            List.of(64, 64, 128, 128, 128, 128, 256, 256, 256, 512),
            List.of(6000, 8000, 10_000, 12_000),
            List.of(5, 6, 6, 6),
            0.65);
    static final FlowClass SCADA = new FlowClass(
            "scada",
            IpProtocol.TCP,
            2404,
            List.of(16, 16, 32, 32, 64, 64, 128),
            List.of(20_000, 50_000, 100_000),
            List.of(3, 4, 4, 4, 5),
            0.45);
    static final FlowClass VIDEO = new FlowClass(
            "video",
            IpProtocol.UDP,
            5004,
            List.of(1000, 1000, 1000, 2000, 2000, 4000),
            List.of(100_000, 150_000),
            List.of(1, 1, 2),
            0);
    static final FlowClass BULK = new FlowClass(
            "bulk",
            IpProtocol.TCP,
            873,
            List.of(2000, 2000, 5000, 5000, 10_000),
            List.of(30_000, 50_000),
            List.of(0, 0, 0, 3),
            0.4);

    private static final List<List<Diversity>> DIVERSITIES = List.of(
            List.of(LINK),
            List.of(LINK),
            List.of(NODE),
            List.of(NODE),
            List.of(NODE, SRLG),
            List.of(NODE, SRLG),
            List.of(SRLG),
            List.of(DOMAIN));

    static <T> T pick(List<T> values, Random random) {
        return values.get(random.nextInt(values.size()));
    }

    /** Returns a flow without an ID or endpoints. */
    FlowSpec.Builder drawFlow(Random random) {
        return FlowSpec.newBuilder()
                .setProtocol(protocol)
                .setPort(port)
                .setBandwidthKbps(pick(bandwidthsKbps, random))
                .setMaxLatencyUs(pick(maxLatenciesUs, random))
                .setPriority(pick(priorities, random))
                .addAllDiversity(random.nextDouble() < diverseFraction ? pick(DIVERSITIES, random) : List.of());
    }
}
