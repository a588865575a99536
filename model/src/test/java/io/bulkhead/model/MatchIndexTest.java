package io.bulkhead.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.match.IpProtocols;
import io.bulkhead.model.match.MatchIndex;
import io.bulkhead.model.match.Prefixes;
import io.bulkhead.model.match.Selector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MatchIndexTest {
    private static final int ADDRESS_BIT_COUNT = 5;
    private static final int ADDRESS_COUNT = 1 << ADDRESS_BIT_COUNT;
    private static final List<Integer> PROTOCOLS = List.of(IpProtocols.ICMP, IpProtocols.TCP, IpProtocols.UDP, 50);

    /** A fragment has port 0. */
    private static final int PORT_COUNT = 4;

    private record Stored(FlowSpec spec, BitSet packets) {}

    /** The expectation enumerates every packet of a small address space. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void findsAnOverlapExactlyIfAPacketIsInBothFlows(long seed) {
        Random random = new Random(seed);
        MatchIndex<Stored> index = new MatchIndex<>();
        List<Stored> flows = new ArrayList<>();
        int maxFlowCount = 0;
        for (int step = 0; step < 5_000; step++) {
            FlowSpec spec = drawSpec(random);
            Stored candidate = new Stored(spec, listPackets(spec));
            boolean isExpected = flows.stream().anyMatch(flow -> flow.packets.intersects(candidate.packets));

            assertThat(index.hasOwner(listSelectors(spec), flow -> true))
                    .as("%s", spec)
                    .isEqualTo(isExpected);

            if (!isExpected) {
                index.addOwner(listSelectors(spec), candidate);
                flows.add(candidate);
            } else if (random.nextInt(4) == 0) {
                Stored removed = flows.remove(random.nextInt(flows.size()));
                assertThat(index.removeOwner(listSelectors(removed.spec), removed))
                        .isTrue();
            }
            maxFlowCount = Math.max(maxFlowCount, flows.size());
        }
        flows.forEach(flow -> index.removeOwner(listSelectors(flow.spec), flow));
        assertThat(maxFlowCount).isGreaterThan(100);
        assertThat(index.isEmpty()).isTrue();
    }

    /** Half are from single hosts to one, and half from the whole LAN to single hosts. A scan would make 7 billion comparisons. */
    @Test
    void holds120000FlowsBetweenTwoLans() {
        MatchIndex<Integer> index = new MatchIndex<>();
        for (int number = 0; number < 120_000; number++) {
            FlowSpec.Builder spec = FlowSpec.newBuilder().setProtocol(IpProtocol.ANY);
            if (number < 60_000) {
                spec.setSourcePrefix(Prefixes.fromIp(number)).setDestinationPrefix(Prefixes.fromIp(0));
            } else {
                spec.setDestinationPrefix(Prefixes.fromIp(number));
            }
            List<Selector> selectors = listSelectors(spec.build());
            assertThat(index.hasOwner(selectors, owner -> true)).isFalse();
            index.addOwner(selectors, number);
        }

        FlowSpec narrow = FlowSpec.newBuilder()
                .setPort(22)
                .setDestinationPrefix(Prefixes.fromIp(77_777))
                .build();
        assertThat(index.findOwner(listSelectors(narrow).get(0), owner -> true)).isEqualTo(77_777);
    }

    @Test
    void keepsManyOwnersOfOneSelector() {
        MatchIndex<Integer> index = new MatchIndex<>();
        List<Selector> selectors =
                listSelectors(FlowSpec.newBuilder().setPort(1).build());
        for (int owner = 0; owner < 100; owner++) {
            index.addOwner(selectors, owner);
        }

        assertThat(index.removeOwner(selectors, 98)).isTrue();

        assertThat(index.findOwner(selectors.get(0), owner -> owner >= 98)).isEqualTo(99);
    }

    private static List<Selector> listSelectors(FlowSpec spec) {
        return Selector.listSelectors(spec, spec.getSource());
    }

    private static FlowSpec drawSpec(Random random) {
        FlowSpec.Builder spec =
                FlowSpec.newBuilder().setSourcePrefix(drawPrefix(random)).setDestinationPrefix(drawPrefix(random));
        int protocol = random.nextInt(8) == 0 ? IpProtocols.ANY : PROTOCOLS.get(random.nextInt(PROTOCOLS.size()));
        if (protocol == IpProtocols.TCP || protocol == IpProtocols.UDP) {
            spec.setPort(random.nextInt(PORT_COUNT)).setAllowFragments(random.nextBoolean());
        }
        return IpProtocols.setNumber(spec, protocol).build();
    }

    private static Prefix drawPrefix(Random random) {
        int hostBitCount = Math.min(random.nextInt(ADDRESS_BIT_COUNT + 1), random.nextInt(ADDRESS_BIT_COUNT + 1));
        return Prefixes.create(
                random.nextInt(ADDRESS_COUNT) >> hostBitCount << hostBitCount, Integer.SIZE - hostBitCount);
    }

    private static BitSet listPackets(FlowSpec spec) {
        BitSet packets = new BitSet();
        for (int packet = 0; packet < ADDRESS_COUNT * ADDRESS_COUNT * PROTOCOLS.size() * PORT_COUNT; packet++) {
            int port = packet % PORT_COUNT;
            int protocol = PROTOCOLS.get(packet / PORT_COUNT % PROTOCOLS.size());
            int addresses = packet / PORT_COUNT / PROTOCOLS.size();
            packets.set(
                    packet,
                    Prefixes.containsIp(spec.getSourcePrefix(), addresses / ADDRESS_COUNT)
                            && Prefixes.containsIp(spec.getDestinationPrefix(), addresses % ADDRESS_COUNT)
                            && (spec.getProtocol() == IpProtocol.ANY || IpProtocols.getNumber(spec) == protocol)
                            && (spec.getPort() == 0
                                    || spec.getPort() == port
                                    || (spec.getAllowFragments() && port == 0)));
        }
        return packets;
    }
}
