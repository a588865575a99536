package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.Report;
import io.bulkhead.simulator.ScriptedLiar.Script;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Reroutes around a faulty region, or a faulty domain in a region. A failed set-up throws no AssertionError. */
class RegionRerouteTest {

    private static final long MAX_REROUTE_MS = 2_000;
    private static final long TOLERANCE_MS = 200;

    /** The time to detect the loss depends on the phase of the counter sweeps, so one cut can pass by chance. */
    @Test
    void lyingRegionDelaysARerouteNoLongerThanALyingDomain() {
        for (long offsetMs = 0; offsetMs < 1_000; offsetMs += 50) {
            long controlMs = measureRerouteMsBesideLiar("x", offsetMs, 950);
            checkState(controlMs < MAX_REROUTE_MS);
            assertThat(measureRerouteMsBesideLiar("middle", offsetMs, 950))
                    .isLessThan(Math.min(MAX_REROUTE_MS, controlMs + TOLERANCE_MS));
            // Just before the search for an alternative would start.
            assertThat(measureRerouteMsBesideLiar("middle", offsetMs, 690))
                    .isLessThan(Math.min(MAX_REROUTE_MS, controlMs + TOLERANCE_MS));
        }
    }

    /** The liar is domain x, or a region of only x. It answers each reservation late, and forwards only probes. */
    private static long measureRerouteMsBesideLiar(String liarId, long cutOffsetMs, long answerDelayMs) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                liarId.equals("x") ? Map.of() : Map.of("x", liarId),
                "200 a b f",
                "400 a x f",
                "500 a x f",
                "600 a x f",
                "3000 a c f");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "f"), 2_000);
        fixture.startTraffic(flow);
        Script liar = fixture.liar.getScript(liarId);
        liar.reportFilter = report -> {
            fixture.scheduler.schedule(
                    answerDelayMs * MS,
                    () -> liar.sendReport(Report.newBuilder().addAllReplies(report.getRepliesList())));
            return report.toBuilder().clearReplies().build();
        };
        fixture.cluster.setLie(liarId, Optional.of(Lie.of(Behavior.SELECTIVE_BLACKHOLE)));

        fixture.runForMs(cutOffsetMs);
        fixture.cutLink("a-b");
        return fixture.measureMsUntil(() -> fixture.isRoutedThrough(flow, "c"));
    }

    /** The path through c is the longer one only with its two links, and an escalation would wait for the top group. */
    @Test
    void regionEscalatesNoFlowWhosePathOutsideIsLonger() {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST, Map.of("a", "west", "b", "west", "d", "west"), "100 a b", "200 a d b", "900 a c b");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "b"), 3_000);
        fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.PAUSE, 60_000 * MS, true);

        fixture.cutLink("a-b");

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(flow))).isLessThan(250);
    }

    /** The domains of one cut report one after another. The top group's searches waste rounds until it has the last costs. */
    @Test
    void regionAdvertisesEachChangeOfALargeCutAtOnce() {
        List<String> transitIds =
                IntStream.range(0, 12).mapToObj(index -> "m" + index).toList();
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                Maps.toMap(Iterables.concat(transitIds, List.of("a", "b")), id -> "west"),
                transitIds.stream().map(id -> "200 a " + id + " b").toArray(String[]::new));
        AtomicInteger advertisementCount = new AtomicInteger();
        fixture.liar.getScript("west").reportFilter = report -> {
            advertisementCount.addAndGet(report.hasCosts() ? 1 : 0);
            return report;
        };
        fixture.runForMs(5_000);
        advertisementCount.set(0);

        for (String id : transitIds) {
            fixture.cutLink("a-" + id);
            fixture.runForMs(10);
        }

        assertThat(advertisementCount).hasValueGreaterThanOrEqualTo(transitIds.size() - 1);
    }

    @Test
    void flowLeavesABlackholeInARegionWithinTwoSeconds() {
        checkState(measureMsInBlackhole(Map.of()) < MAX_REROUTE_MS);

        assertThat(measureMsInBlackhole(Maps.toMap(List.of("g", "h", "k", "m", "x", "y"), id -> "middle")))
                .isLessThan(MAX_REROUTE_MS);
    }

    /** Domain x has true costs and forwards only probes. Four paths cross it, and a longer one through h and y avoids it. */
    private static long measureMsInBlackhole(Map<String, String> regionIds) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST, regionIds, "200 a h x e", "300 a g x", "400 a k x", "500 a m x", "3000 h y e");
        FlowSpec flow = fixture.startFlow("a", "e");
        fixture.runForMs(2_000);
        checkState(fixture.isRoutedThrough(flow, "x"));

        fixture.dropPackets(
                true,
                wire -> wire.from().getDomain().equals("x")
                        && !wire.to().getDomain().equals("x"));
        return fixture.measureMsUntil(() -> fixture.isForwarding(flow) && !fixture.isRoutedThrough(flow, "x"));
    }
}
