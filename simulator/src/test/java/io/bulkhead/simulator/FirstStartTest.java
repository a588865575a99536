package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FirstStartTest {
    /** A switch that has not been given a generation yet looks like one that has restarted. */
    @Test
    void failoverWhileTheSwitchesConnectIsNoLossOfState() {
        assertThat(IntStream.range(0, 12).filter(FirstStartTest::reportsLostState))
                .isEmpty();
    }

    private static boolean reportsLostState(int delayMs) {
        List<Boolean> claims = new ArrayList<>();
        new ChainFixture(
                Conditions.FAST,
                Map.of(),
                Map.of(),
                ParentMode.MODEL,
                Map.of(),
                fixture -> {
                    fixture.liar.getScript("a").helloFilter = message -> {
                        claims.add(message.getHello().getHasLostState());
                        return message;
                    };
                    Group group = fixture.cluster.getGroup("a");
                    while (!group.hasReachableLeader()) {
                        fixture.runForMs(1);
                    }
                    fixture.runForMs(delayMs);
                    group.injectFault(Group.Fault.KILL, 100 * MS, false);
                },
                "200 a b");
        assertThat(claims).isNotEmpty();
        return claims.contains(true);
    }
}
