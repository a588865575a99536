package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every route through the liar x crosses its honest neighbour a, which is not next to the losses. */
class RepeatedLieTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void releasedLiarBecomesSuspectAgainBesideAnHonestNeighbour(boolean hasRegionFailover) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                Map.of("s", "west", "a", "middle", "x", "middle", "t", "east", "p", "north", "q", "south"),
                "20 s a x t",
                "20 p a",
                "20 x q");
        Optional<Lie> lie = Optional.of(new Lie(Behavior.BLACKHOLE, Lie.Costs.HONEST, Map.of()));
        fixture.cluster.setLie("x", lie);
        fixture.startFlow("s", "t");
        fixture.startFlow("s", "q");
        fixture.startFlow("p", "t");
        fixture.startFlow("p", "q");
        fixture.runForMs(8_000);
        checkState(getMemberState(fixture, "x") == TrustState.SUSPECT);
        fixture.cluster.setLie("x", Optional.empty());
        fixture.runForMs(3_000);
        fixture.cluster.getOperator().releaseDomain("x");
        if (hasRegionFailover) {
            fixture.runForMs(1_000);
            fixture.cluster.getGroup("middle").injectFault(Group.Fault.KILL, 500 * ChainFixture.MS, true);
        }
        fixture.runForMs(22_000);
        checkState(getMemberState(fixture, "x") == TrustState.HEALTHY);
        assertThat(getMemberState(fixture, "a")).isEqualTo(TrustState.HEALTHY);

        fixture.cluster.setLie("x", lie);
        fixture.runForMs(8_000);

        assertThat(getMemberState(fixture, "x")).as("after the second lie").isEqualTo(TrustState.SUSPECT);
    }

    private static TrustState getMemberState(ChainFixture fixture, String domainId) {
        return Objects.requireNonNull(fixture.cluster.getOperator().findOverview()).getMembersList().stream()
                .filter(member -> member.getId().equals(domainId))
                .findFirst()
                .orElseThrow()
                .getStatus()
                .getState();
    }
}
