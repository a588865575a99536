package io.bulkhead.simulator;

import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @ParameterizedTest
    @CsvSource({
        "a, false, true",
        "b, false, true",
        "c, false, true",
        "b, false, false",
        "a, true, true",
        "b, true, true",
        "c, true, true",
        "d, true, true",
        "b, true, false",
        "c, true, false"
    })
    void domainWithAnotherKeyKeepsEveryPath(String domainId, boolean hasRegions, boolean restoresGroups) {
        ChainFixture chain = new ChainFixture(
                Conditions.FAST,
                hasRegions ? Map.of("a", "west", "b", "west", "c", "east", "d", "east") : Map.of(),
                "200 a b c d");
        List<FlowSpec> flows = List.of(
                chain.putFlow(chain.createFlow("a", "d"), 1_000),
                chain.putFlow(chain.createFlow("a", "d").setPinned(true), 1_000),
                chain.putFlow(chain.createFlow("a", "b"), 1_000),
                chain.putFlow(chain.createFlow("b", "c"), 1_000));
        chain.cluster.getGroups().forEach(Group::saveBackup);
        chain.repeatTask(5, () -> assertThat(flows).allMatch(chain::isForwarding));

        chain.cluster.changeDomainInventory(domainId, inventory -> inventory.setLegIdKey(inventory.getLegIdKey() + 1));
        Group domain = chain.cluster.getGroup(domainId);
        domain.loseDisks(false, SECOND_NS);
        chain.cluster.getGroups().stream()
                .filter(group -> restoresGroups && group != domain)
                .forEach(group -> group.restoreBackup(SECOND_NS));
        chain.runForMs(15_000);
        chain.cluster.getGroups().forEach(group -> group.injectFault(Group.Fault.KILL, SECOND_NS, true));
        chain.runForMs(10_000);

        assertThat(flows).map(flow -> chain.getRecord(flow).getState()).containsOnly(FlowState.INSTALLED);
    }

    @Test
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
