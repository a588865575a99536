package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * After a cut, a flow's only path crosses an honest group that is late. That may cost the flow time, but not its installation. A failed
 * set-up throws no AssertionError.
 */
class LateRegionTest {
    private static final long TIMEOUT_MS = 20_000;
    private static final Map<String, String> EAST = Map.of("p", "east", "x", "east", "q", "east", "e", "east");

    /** A round takes two message delays, and a hop four. */
    @ParameterizedTest
    @CsvSource({"x, 1200", "e, 700"})
    void flowThatNeedsAVeryLateDomainOutsideARegionIsInstalled(String domainId, int delayMs) {
        assertInstalledBesideLateDomain(Map.of(), domainId, delayMs);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void flowThatNeedsAVeryLateTransitDomainOfARegionIsInstalled() {
        assertInstalledBesideLateDomain(EAST, "x", 1_200);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void flowToAVeryLateDomainOfARegionIsInstalled() {
        assertInstalledBesideLateDomain(EAST, "e", 700);
    }

    @Test
    void installationOutlastsRefusalsInAnotherRegion() {
        assertInstalledBesideRefusals("north");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void installationOutlastsRefusalsInOtherDomainsOfItsRegion() {
        assertInstalledBesideRefusals("west");
    }

    private static void assertInstalledBesideLateDomain(Map<String, String> regionIds, String domainId, int delayMs) {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, regionIds, "100 a b e", "900 a p x q e", "2000 u v w");
        FlowSpec flow = cutPathBesideLateGroup(fixture, domainId, delayMs);

        fixture.runForMs(TIMEOUT_MS);

        assertThat(fixture.isForwarding(flow)).isTrue();
    }

    /** Four flows a second are refused for the link m-n of {@code fullRegionId}. The flow from a crosses neither domain. */
    private static void assertInstalledBesideRefusals(String fullRegionId) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                Map.of("p", "east", "x", "east", "q", "east", "a", "west", "m", fullRegionId, "n", fullRegionId),
                "100 a b e",
                "900 a p x q e",
                "2000 u v w",
                "100 a m",
                "100/50 m n",
                "100 n f");
        FlowSpec flow = cutPathBesideLateGroup(fixture, "east", 450);

        for (long elapsedMs = 0; elapsedMs < TIMEOUT_MS; elapsedMs += 250) {
            fixture.putFlow(fixture.createFlow("m", "f"), 250);
        }

        FlowSpec refused = fixture.putFlow(fixture.createFlow("m", "f"), 1_000);
        checkState(fixture.getRecord(refused).getRefusal().getReason() == RefusalReason.NO_CAPACITY);
        assertThat(fixture.isForwarding(flow)).isTrue();
    }

    private static FlowSpec cutPathBesideLateGroup(ChainFixture fixture, String groupId, int delayMs) {
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 2_000);
        checkState(fixture.isRoutedThrough(flow, "b"));
        fixture.cluster.getGroup(groupId).setMessageDelay(delayMs * MS);
        fixture.runForMs(5_000);
        fixture.cutLink("a-b");
        return flow;
    }
}
