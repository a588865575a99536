package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Host;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A region that has lost state cannot list the prefix of a route whose source is unread, even if it has read all ports. */
class UnreadPrefixTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flowForwardsWhileItsIngressSwitchIsUnread(boolean losesDomainDisks) {
        ChainFixture chain = new ChainFixture(Conditions.FAST, Map.of("a", "west", "b", "east"), "200 a b");
        FlowSpec flow = chain.putFlow(chain.createFlow("a", "b"), 1_000);
        Host ingress = chain.fabric.getEndpointSwitch(flow.getSource()).getHost();

        ingress.setIsolated(true);
        chain.cluster.getGroup("west").loseDisks(false, 1_000 * MS);
        if (losesDomainDisks) {
            chain.cluster.getGroup("a").loseDisks(false, 1_000 * MS);
        }
        chain.scheduler.schedule(15_000 * MS, () -> ingress.setIsolated(false));

        assertForwardsForOneMinute(chain, flow);
    }

    @Test
    void flowForwardsWhileItsSourceDomainInAnInnerRegionIsAbsent() {
        ChainFixture chain =
                new ChainFixture(Conditions.FAST, Map.of("a", "inner", "b", "inner", "inner", "outer"), "200 a b c");
        FlowSpec flow = chain.putFlow(chain.createFlow("a", "c"), 1_000);

        chain.cluster.getGroup("a").injectFault(Group.Fault.KILL, 15_000 * MS, true);
        chain.cluster.getGroup("inner").loseDisks(false, 1_000 * MS);
        chain.cluster.getGroup("outer").loseDisks(false, 1_000 * MS);

        assertForwardsForOneMinute(chain, flow);
    }

    private static void assertForwardsForOneMinute(ChainFixture chain, FlowSpec flow) {
        assertThat(chain.measureMsUntil(() -> !chain.isForwarding(flow)
                        || chain.fabric.walkTables(FlowKey.of(flow), false).isThrottled()))
                .isEqualTo(60_000);
        assertThat(chain.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
    }
}
