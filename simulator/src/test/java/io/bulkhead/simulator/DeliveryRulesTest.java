package io.bulkhead.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.Protection;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.Submit;
import io.bulkhead.simulator.cluster.Group;
import java.util.ArrayList;
import java.util.List;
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

    /** The parent stores this outcome for retries. A gateway's own rejection could differ between attempts. */
    @Test
    void parentRejectsAPutThatIsTooSlowForTheHostMtu() {
        restartParent(9_000);
        Submit.Builder submit = Submit.newBuilder();
        for (int bandwidthKbps : List.of(89, 90)) {
            submit.addChangesBuilder().setPut(fixture.createFlow("a", "e").setBandwidthKbps(bandwidthKbps));
        }
        List<Outcome> outcomes = new ArrayList<>();

        fixture.cluster
                .getOperator()
                .sendRequest(
                        GatewayMessage.newBuilder().setSubmit(submit.setDryRun(true)),
                        reply -> outcomes.addAll(reply.getSubmitReply().getOutcomesList()));
        fixture.runForMs(1_000);

        assertThat(outcomes).map(Outcome::getCode).containsExactly(Outcome.Code.INVALID, Outcome.Code.ACCEPTED);
    }

    private void restartParent(int hostMtu) {
        fixture.cluster.changeParentInventory(Network.PARENT_GROUP, inventory -> inventory.setHostMtu(hostMtu));
        fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 1_000 * ChainFixture.MS, true);
        fixture.runForMs(10_000);
    }
}
