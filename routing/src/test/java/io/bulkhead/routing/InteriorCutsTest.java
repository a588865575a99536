package io.bulkhead.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.ByteString;
import io.bulkhead.protocol.CapacityCut;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InteriorCutsTest {
    private static final int MAX_GROUP = 20;

    /** Compares the cuts, as the parent has them after several deltas, with all subsets of the switches. */
    @Test
    void noCutIsTighterThanTheNetwork() throws InvalidClaimException {
        int tightCount = 0;
        int pairCount = 0;
        for (int seed = 0; seed < 150; seed++) {
            RandomDomain domain = new RandomDomain(seed);
            InteriorCuts cuts = domain.router.createCuts();
            ReportedCuts reported = ReportedCuts.NONE;
            for (int round = 0; round < 3; round++) {
                domain.changeState();
                if (round != 1) {
                    cuts.searchCuts();
                }
                reported = reported.withChanges(cuts.takeChanges(), MAX_GROUP);
                for (int from = 1; from <= domain.graph.groupSwitches.length; from++) {
                    for (int to = 1; to <= domain.graph.groupSwitches.length; to++) {
                        long leastFreeKbps = from == to ? 0 : checkPair(domain, reported, from, to);
                        long minimumKbps = from == to ? 0 : computeMinimumKbps(domain, from, to, Long::sum);
                        pairCount += minimumKbps > 0 && round != 1 ? 1 : 0;
                        tightCount += minimumKbps > 0 && round != 1 && leastFreeKbps <= minimumKbps * 9 / 8 ? 1 : 0;
                    }
                }
            }
        }
        assertThat(tightCount).isGreaterThan(pairCount * 3 / 4);
    }

    /** Returns the least free bandwidth of the cuts between two groups. */
    private static long checkPair(RandomDomain domain, ReportedCuts reported, int from, int to) {
        long minimumKbps = computeMinimumKbps(domain, from, to, Long::sum);
        long widestPathKbps = computeMinimumKbps(domain, from, to, Math::max);
        long leastFreeKbps = Long.MAX_VALUE;
        for (int cut = 0; cut < reported.getCutCount(); cut++) {
            if ((reported.getCrossedCuts(from, to) >>> cut & 1) != 0) {
                assertThat(reported.getFreeKbps(cut)).isGreaterThanOrEqualTo(minimumKbps);
                assertThat(reported.getWidestKbps(cut)).isBetween(widestPathKbps, reported.getFreeKbps(cut));
                leastFreeKbps = Math.min(leastFreeKbps, reported.getFreeKbps(cut));
            }
        }
        return leastFreeKbps;
    }

    private static long computeMinimumKbps(
            RandomDomain domain, int fromGroup, int toGroup, LongBinaryOperator combiner) {
        InteriorGraph graph = domain.graph;
        int[] links = IntStream.range(0, 2 * graph.getLinkCount())
                .filter(domain::isUsable)
                .toArray();
        long minimumKbps = Long.MAX_VALUE;
        for (int side = 0; side < 1 << graph.getSwitchCount(); side++) {
            if (isLeaving(side, graph.groupSwitches[fromGroup - 1], graph.groupSwitches[toGroup - 1])) {
                long cutKbps = 0;
                for (int link : links) {
                    if (isLeaving(side, graph.getFromSwitch(link), graph.getToSwitch(link))) {
                        cutKbps = combiner.applyAsLong(
                                cutKbps, Math.max(0, domain.router.getLedger().getResidualKbps(link)));
                    }
                }
                minimumKbps = Math.min(minimumKbps, cutKbps);
            }
        }
        return minimumKbps;
    }

    private static boolean isLeaving(int side, int from, int to) {
        return (side >> from & 1) == 1 && (side >> to & 1) == 0;
    }

    @Test
    void repeatedSearchReportsNothingAndANewSessionEverything() {
        InteriorCuts cuts = new RandomDomain(1).router.createCuts();
        cuts.searchCuts();
        List<CapacityCut> first = cuts.takeChanges();

        cuts.searchCuts();
        assertThat(cuts.takeChanges()).isEmpty();
        cuts.forgetReports();
        assertThat(cuts.takeChanges()).isNotEmpty().isEqualTo(first);
    }

    @Test
    void rejectsIndexesThatAreTooHighOrRepeated() {
        for (int[] indexes : new int[][] {{64}, {-1}, {3, 3}, {3, 2}}) {
            List<CapacityCut> changes = Arrays.stream(indexes)
                    .mapToObj(index -> CapacityCut.newBuilder().setIndex(index).build())
                    .toList();
            assertThatExceptionOfType(InvalidClaimException.class)
                    .isThrownBy(() -> ReportedCuts.NONE.withChanges(changes, MAX_GROUP));
        }
    }

    @Test
    void boundsTheGroupsAndValuesOfAFalseCut() throws InvalidClaimException {
        byte[] groups = new byte[100_000];
        Arrays.fill(groups, (byte) 0b0101_0101);
        CapacityCut change = CapacityCut.newBuilder()
                .setIndex(63)
                .setGroups(ByteString.copyFrom(groups))
                .setFreeKbps(-1)
                .build();

        ReportedCuts reported = ReportedCuts.NONE.withChanges(List.of(change), MAX_GROUP);

        assertThat(reported.getCrossedCuts(2, 1)).isEqualTo(1L << 63);
        assertThat(reported.getCrossedCuts(2, 0)).isZero();
        assertThat(reported.getCrossedCuts(MAX_GROUP + 2, 1)).isZero();
        assertThat(reported.getFreeKbps(63)).isBetween(1L << 40, 1L << 50);
    }
}
