package io.bulkhead.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.Protection;
import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.cluster.Group;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Flows that were stored before a rule applied to them. */
class DeliveryRulesTest {
    private final ChainFixture fixture = new ChainFixture("200 a b e", "900 a c e", "100 a a", "100 e e");

    @ParameterizedTest
    @ValueSource(strings = {"a", "e"})
    void eachChangeOfTheRefusalByHostMtuHasANewSequence(String destination) {
        FlowSpec slow = fixture.putFlow(fixture.createFlow("a", destination).setBandwidthKbps(89), 1_500);
        FlowSpec fast = fixture.putFlow(fixture.createFlow("a", destination).setBandwidthKbps(90), 1_500);
        long installedSequence = fixture.getRecord(slow).getSequence();

        restartParent(9_000);
        long refusedSequence = fixture.getRecord(slow).getSequence();
        assertThat(refusedSequence).isGreaterThan(installedSequence);
        assertThat(fixture.getRecord(slow).getDeliveryRefusal().getDetail()).contains("at least 90");
        assertThat(fixture.isForwarding(slow)).isTrue();
        assertThat(fixture.getRecord(fast).hasDeliveryRefusal()).isFalse();

        restartParent(1_500);
        assertThat(fixture.getRecord(slow).getSequence()).isGreaterThan(refusedSequence);
        assertThat(fixture.getRecord(slow).hasDeliveryRefusal()).isFalse();
    }

    @Test
    void putWithoutProtectionEndsTheRefusalOfADuplicatedFlowWithoutAPort() {
        FlowSpec.Builder request =
                fixture.createFlow("a", "e").setProtocol(IpProtocol.ANY).clearPort();
        FlowSpec flow = fixture.putFlow(request.clone().setProtection(Protection.ONE_PLUS_ONE), 1_500);

        restartParent(1_500);
        assertThat(fixture.getRecord(flow).getDeliveryRefusal().getDetail()).contains("one_plus_one");

        fixture.putFlow(request, 1_500);
        assertThat(fixture.getRecord(flow).hasDeliveryRefusal()).isFalse();
    }

    private void restartParent(int hostMtu) {
        fixture.cluster.changeParentInventory(Network.PARENT_GROUP, inventory -> inventory.setHostMtu(hostMtu));
        fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 1_000 * ChainFixture.MS, true);
        fixture.runForMs(10_000);
    }
}
