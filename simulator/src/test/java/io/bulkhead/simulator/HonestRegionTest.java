package io.bulkhead.simulator;

import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Switch;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Honest regions that the top group must not penalize. */
class HonestRegionTest {
    /** The shortest legs cross {@code domains}, of which x drops packets. Each longer one skips one more of the others. */
    @ParameterizedTest
    @ValueSource(strings = {"h x", "h i x"})
    void regionThatFirstAvoidsAnHonestDomainIsNotExcluded(String domains) {
        Map<String, String> regionIds = new HashMap<>();
        List<String> members = List.of(domains.split(" ", -1));
        members.forEach(id -> regionIds.put(id, "middle"));
        List.of("a", "b", "c", "d", "e", "f", "g").forEach(id -> regionIds.put(id, "region-" + id));
        List<String> chains = new ArrayList<>(List.of("200 " + domains, "200 h g"));
        for (String source : List.of("a", "b", "c")) {
            for (int index = 0; index < members.size(); index++) {
                chains.add((200 + 2_000 * index) + " " + source + " " + members.get(index));
            }
        }
        List.of("d", "e", "f").forEach(destination -> chains.add("200 x " + destination));
        ChainFixture fixture = new ChainFixture(Conditions.FAST, regionIds, chains.toArray(String[]::new));
        for (String source : List.of("a", "b", "c")) {
            List.of("d", "e", "f").forEach(destination -> fixture.startFlow(source, destination));
        }

        fixture.dropPackets(
                true,
                wire -> wire.from().getDomain().equals("x")
                        && !wire.to().getDomain().equals("x"));

        for (int count = 0; count < 10; count++) {
            FlowSpec bystander = fixture.putFlow(fixture.createFlow("b", "g").addExcludeDomains("x"), 2_000);
            assertThat(fixture.isForwarding(bystander))
                    .as("a new flow after %d s", 2 * count)
                    .isTrue();
        }
    }

    /** The deadline of the transit region and the timer of the pending flow end in the same step, or close to it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 7})
    void stallingRegionGetsOnlyAFlowThatNeedsItRefused(int delayMs) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                Map.of("s", "west", "d", "west", "x", "east", "e", "north"),
                "5000 s d",
                "100 s x d",
                "100 x e");
        fixture.cluster.setLie("east", Optional.of(Lie.of(Behavior.STALL)));
        fixture.runForMs(100 + delayMs);
        FlowSpec flexible = fixture.putFlow(fixture.createFlow("s", "d"), 0);
        FlowSpec dependent = fixture.putFlow(fixture.createFlow("s", "e"), 50);

        for (int timeMs = 0; timeMs < 1_500; timeMs++) {
            fixture.runForMs(1);
            assertThat(fixture.getRecord(flexible).getState())
                    .as(
                            "after %d ms, with %s",
                            timeMs, fixture.getRecord(flexible).getRefusal())
                    .isNotEqualTo(FlowState.REFUSED);
        }

        assertThat(fixture.getRecord(dependent).getState()).isEqualTo(FlowState.REFUSED);
        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(flexible))).isLessThan(1_000);
    }

    @Test
    void legMayCrossEverySharedSrlg() {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> a = builder.addDomain("a", 2);
        List<Switch> b = builder.addDomain("b", 2);
        List<Switch> c = builder.addDomain("c", 2);
        List<String> srlgs =
                IntStream.range(0, 300).mapToObj(number -> "duct-" + number).toList();
        builder.addLink(a.get(0), a.get(1), 100, WIDE_KBPS, List.of());
        builder.addLink(a.get(1), b.get(0), 100, WIDE_KBPS, List.of());
        builder.addLink(b.get(0), b.get(1), 100, WIDE_KBPS, srlgs);
        builder.addLink(b.get(1), c.get(0), 100, WIDE_KBPS, List.of());
        builder.addLink(c.get(0), c.get(1), 100, WIDE_KBPS, srlgs);
        ContainmentFixture fixture =
                new ContainmentFixture(builder.build(), Map.of("a", "west", "b", "east", "c", "east"));
        FlowSpec flow = ContainmentFixture.createFlow(1, "a", "c");

        fixture.installFlow(flow);

        assertThat(fixture.isRoutedThrough(flow, "b")).isTrue();
    }
}
