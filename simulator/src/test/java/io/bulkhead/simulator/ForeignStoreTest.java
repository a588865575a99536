package io.bulkhead.simulator;

import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.cluster.Group;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A domain's store is from a deployment with another {@code leg_id_key}, as after the restore of a backup without an inventory. */
class ForeignStoreTest {
    @Test
    void domainAdoptsItsSwitchesInsteadOfItsLegs() {
        ChainFixture chain = new ChainFixture("200 a b c");
        FlowSpec transit = chain.putFlow(chain.createFlow("a", "c"), 1_000);
        FlowSpec local = chain.putFlow(chain.createFlow("b", "b"), 1_000);
        chain.repeatTask(5, () -> assertThat(chain.isForwarding(local)).isTrue());

        chain.cluster.changeDomainInventory("b", inventory -> inventory.setLegIdKey(inventory.getLegIdKey() + 1));
        chain.cluster.getGroup("b").injectFault(Group.Fault.KILL, SECOND_NS, true);
        chain.runForMs(10_000);

        assertThat(List.of(transit, local))
                .allMatch(chain::isForwarding)
                .map(flow -> chain.getRecord(flow).getState())
                .containsOnly(FlowState.INSTALLED);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void domainWithAnotherKeyInterruptsNoTransitFlow() {
        ChainFixture chain = new ChainFixture("200 a b c");
        FlowSpec transit = chain.putFlow(chain.createFlow("a", "c"), 1_000);
        Group parent = chain.cluster.getGroup(Network.PARENT_GROUP);
        parent.saveBackup();
        List<Boolean> samples = new ArrayList<>();
        chain.repeatTask(5, () -> samples.add(chain.isForwarding(transit)));

        chain.cluster.changeDomainInventory("b", inventory -> inventory.setLegIdKey(inventory.getLegIdKey() + 1));
        chain.cluster.getGroup("b").loseDisks(false, SECOND_NS);
        parent.restoreBackup(SECOND_NS);
        chain.runForMs(10_000);

        assertThat(samples).containsOnly(true);
    }
}
