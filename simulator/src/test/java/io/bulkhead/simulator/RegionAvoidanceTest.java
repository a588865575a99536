package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The shortest path from s to t crosses x, which lies inside an honest region. A longer one needs x's neighbours. */
class RegionAvoidanceTest {
    /** @param regions the members of each region, as in "s/a x/t", and after a colon those of each outer region, by index */
    private static ChainFixture createFixture(Behavior behavior, String regions, String chains) {
        Map<String, String> regionIds = new HashMap<>();
        List<String> tiers = Splitter.on(':').splitToList(regions);
        List<String> innerIds = new ArrayList<>();
        for (String members : Splitter.on('/').split(tiers.get(0))) {
            String regionId = "region-" + members.replace(" ", "");
            innerIds.add(regionId);
            Splitter.on(' ').split(members).forEach(id -> regionIds.put(id, regionId));
        }
        for (String indexes : tiers.size() > 1 ? Splitter.on('/').split(tiers.get(1)) : List.<String>of()) {
            Splitter.on(' ')
                    .split(indexes)
                    .forEach(index ->
                            regionIds.put(innerIds.get(Integer.parseInt(index)), "outer-" + indexes.replace(" ", "")));
        }
        ChainFixture fixture = new ChainFixture(Conditions.FAST, regionIds, chains.split("; ", -1));
        fixture.cluster.setLie("x", Optional.of(new Lie(behavior, Lie.Costs.HONEST, Map.of())));
        return fixture;
    }

    private static void assertDeliveryWithin(long timeoutMs, ChainFixture fixture) {
        FlowSpec flow = fixture.putFlow(fixture.createFlow("s", "t"), 0);
        AtomicInteger deliveredCount = fixture.startTraffic(flow);

        assertThat(fixture.measureMsUntil(() -> deliveredCount.get() > 0)).isLessThan(timeoutMs);

        fixture.runForMs(5_000);
        assertThat(fixture.isRoutedThrough(flow, "x")).isFalse();
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
    }

    /** The loss is next to a link between regions that every path crosses. */
    @ParameterizedTest
    @CsvSource({"BLACKHOLE", "FALSE_ACK", "SESSION_FLAP", "SELECTIVE_BLACKHOLE"})
    void flowKeepsTheLinkIntoTheLiarsRegion(Behavior behavior) {
        assertDeliveryWithin(2_000, createFixture(behavior, "s/a x t", "900 s a t; 20 a x t"));
    }

    /** The loss makes b a last resort together with x. */
    @ParameterizedTest
    @CsvSource({"BLACKHOLE", "FALSE_ACK", "SESSION_FLAP", "SELECTIVE_BLACKHOLE"})
    void neededLastResortDoesNotAdmitTheLiar(Behavior behavior) {
        assertDeliveryWithin(2_000, createFixture(behavior, "s/a b x t", "900 s a b t; 20 a x b"));
    }

    /** The loss is seen at the region's only exit, and x is at one of its entries. */
    @Test
    void flowEntersTheRegionByAnotherPort() {
        assertDeliveryWithin(2_000, createFixture(Behavior.FALSE_ACK, "s b/a x/c t", "900 s a b c t; 20 s x a"));
    }

    @Test
    void flowTriesEachPortOfTheLiarOnce() {
        assertDeliveryWithin(4_000, createFixture(Behavior.BLACKHOLE, "s/a x/t", "900 s a t; 20 s x a; 300 s x"));
    }

    /** Between the ports of the shortest path the region has no leg without x, and both ports are on the other path too. */
    @Test
    void flowLeavesAndEntersTheRegionAgain() {
        assertDeliveryWithin(4_000, createFixture(Behavior.SESSION_FLAP, "s c/a b x/t", "900 s a c b t; 20 a x b"));
    }

    @Test
    void flowLeavesAndEntersTheRegionOfItsDestination() {
        assertDeliveryWithin(
                10_000,
                createFixture(Behavior.SESSION_FLAP, "s b/a c d t x", "900 s c b t; 20 c a x d b; 385 t b; 684 x t"));
    }

    /** The route lies inside one region, or visits the liar's region twice, or the liar has three ports. */
    @ParameterizedTest
    @CsvSource({
        "SESSION_FLAP, a d s t x/b c, 900 s b d t; 20 s a x c d; 717 x d",
        "SELECTIVE_BLACKHOLE, a s t x/b/d, 900 s b a t; 20 s d x a; 346 x s",
        "SELECTIVE_BLACKHOLE, a b s t x/c d, 900 s d a t; 20 d b c x a; 669 c x; 410 c x",
        "SELECTIVE_BLACKHOLE, b c t/d s x, 900 s b d c t; 20 b x d; 666 b d",
        "SELECTIVE_BLACKHOLE, b d/c s t x, 900 s b c d t; 20 s x b; 445 c x; 639 x b"
    })
    void flowLeavesAndEntersTheRegionOfItsSource(Behavior behavior, String regions, String chains) {
        assertDeliveryWithin(10_000, createFixture(behavior, regions, chains));
    }

    /** The liar has two ports, and the flow needs its neighbour a. */
    @Test
    void flowCrossesTheRegionOfALiarWithSeveralPorts() {
        assertDeliveryWithin(
                10_000,
                createFixture(Behavior.SESSION_FLAP, "a x/b d s t", "900 s b a d t; 20 s x a; 169 x b; 601 a t"));
    }

    /** The probes of the source's region would hide the loss from the top group. */
    @ParameterizedTest
    @CsvSource({"a s t/x, 900 s a t; 20 s x a", "s t/c x, 900 s c t; 20 c x t; 247 s c"})
    void flowThatReturnsToItsRegionLeavesABlackholeWithinTwoSeconds(String regions, String chains) {
        assertDeliveryWithin(2_000, createFixture(Behavior.SELECTIVE_BLACKHOLE, regions, chains));
    }

    /** Two losses are next to both x and b, which the flow needs. */
    @Test
    void flowGetsAroundALiarAtItsRegionsEntryWithinFourSeconds() {
        assertDeliveryWithin(
                4_000, createFixture(Behavior.SESSION_FLAP, "b t x/a s", "900 s b t; 20 s a x b; 432 s x; 521 a s"));
    }

    @Test
    void flowThatNeedsAFlappingDomainOfARegionIsRefusedWithinTwoSeconds() {
        ChainFixture fixture = createFixture(Behavior.PORT_FLAP, "s/a x/t", "20 s a x t");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("s", "t"), 2_000);

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.REFUSED);
    }

    /** Every path inside the region crosses x, by one of several ports. */
    @Test
    void flowLeavesABlackholeInItsOwnRegionWithinTwoSeconds() {
        assertDeliveryWithin(
                2_000,
                createFixture(
                        Behavior.SELECTIVE_BLACKHOLE,
                        "b c/d s t x",
                        "900 s c b d t; 20 d x t; 508 s x; 156 b x; 386 b x"));
    }

    /** The first loss is between x and c, and no path avoids both x and the region of c. */
    @Test
    void flowLeavesAFlappingDomainOfItsOwnRegionWithinTwoSeconds() {
        assertDeliveryWithin(
                2_000, createFixture(Behavior.SESSION_FLAP, "a d s t x/b c", "900 s b d t; 20 s a x c d; 717 x d"));
    }

    @Test
    void flowOfTheRegionLeavesItToAvoidABlackhole() {
        assertDeliveryWithin(4_000, createFixture(Behavior.SELECTIVE_BLACKHOLE, "s x t/c", "900 s c t; 20 s x t"));
    }

    /** The flow is handed up twice, or its loss is next to a link between inner regions. */
    @ParameterizedTest
    @CsvSource({
        "FALSE_ACK, s x/a t/c:0 1/2, 900 s c t; 20 s a x c; 257 x t; 333 c x",
        "BLACKHOLE, c/a b s/d t x:1 2/0, 900 s c a d t; 20 s b x a; 377 s x",
        "SESSION_FLAP, b d x/a c t/s:0 1/2, 900 s d a c t; 20 a b x t; 568 a x",
        "PORT_FLAP, s t x/d:0/1, 900 s d t; 20 d x t; 421 x s; 128 d x"
    })
    void flowGetsAroundALiarWithFourTiersWithinTwoSeconds(Behavior behavior, String regions, String chains) {
        assertDeliveryWithin(2_000, createFixture(behavior, regions, chains));
    }

    /** The flow must leave its region, and with four tiers also the outer one. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void flowGetsAroundASelectiveBlackholeWithFourTiersWithinTwoSeconds() {
        checkState(measureLongestOutageMs("d/s t x") < 2_000);

        assertThat(measureLongestOutageMs("d/s t x:0/1")).isLessThan(2_000);
    }

    /** The time depends on the phase of the counter sweeps, so one start can pass by chance. */
    private static long measureLongestOutageMs(String regions) {
        long longestMs = 0;
        for (long offsetMs = 0; offsetMs < 1_000; offsetMs += 125) {
            ChainFixture fixture =
                    createFixture(Behavior.SELECTIVE_BLACKHOLE, regions, "900 s d t; 20 s x t; 760 x d; 533 t x");
            fixture.runForMs(offsetMs);
            AtomicInteger deliveredCount = fixture.startTraffic(fixture.putFlow(fixture.createFlow("s", "t"), 0));
            longestMs = Math.max(longestMs, fixture.measureMsUntil(() -> deliveredCount.get() > 0));
        }
        return longestMs;
    }

    /** The losses make t a last resort in its region, which is no fault of that region. */
    @Test
    void refusalCallsNoHonestRegionFaulty() {
        ChainFixture fixture = createFixture(Behavior.FALSE_ACK, "s/x/t", "20 s x t");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("s", "t"), 100);
        TreeSet<String> details = new TreeSet<>();
        fixture.repeatTask(
                20, () -> details.add(fixture.getRecord(flow).getRefusal().getDetail()));

        fixture.runForMs(8_000);

        checkState(fixture.getRecord(flow).getState() == FlowState.REFUSED);
        assertThat(details).noneMatch(detail -> detail.matches(".*region-[st] is faulty.*"));
    }
}
