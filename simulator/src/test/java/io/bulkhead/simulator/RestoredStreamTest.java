package io.bulkhead.simulator;

import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.Orphan;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream whose receivers have changed since the backup. They share one ingress entry and its meter. */
class RestoredStreamTest {
    private static final String SOURCE = getEndpointId("a", 1);
    private static final String LOCAL = getEndpointId("a", 0);
    private static final String IN_B = getEndpointId("b", 0);
    private static final String IN_C = getEndpointId("c", 0);

    private ChainFixture chain;

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void formerReceiverDoesNotJoinALaterStream(boolean hasRegions, boolean losesSourceDisks) {
        start(hasRegions);
        FlowSpec stored = chain.putFlow(createStream(64, LOCAL, IN_B), 1_000);
        saveBackup();
        FlowSpec later = chain.putFlow(createStream(4_000, IN_B, IN_C), 6_000);
        watchReceivers(later);

        if (losesSourceDisks) {
            chain.cluster.getGroup("a").loseDisks(false, SECOND_NS);
        }
        restoreParent();

        FlowSpec former = Receivers.listFlows(stored).get(0);
        assertThat(chain.isForwarding(former)).isFalse();
        assertThat(chain.getRecord(former).getState()).isEqualTo(FlowState.REFUSED);
        chain.putFlow(later.toBuilder(), 6_000);
        assertInstalled(later);
        assertThat(chain.isForwarding(former)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void putRemovesTheOrphanReceiversThatItOmits(boolean hasRegions) {
        start(hasRegions);
        saveBackup();
        FlowSpec lost = chain.putFlow(createStream(64, IN_B, IN_C), 1_000);
        restoreParent();
        FlowSpec stream = createStream(4_000, LOCAL, IN_B).build();
        watchReceivers(createStream(64, IN_B).build());

        chain.putFlow(stream.toBuilder(), 6_000);

        assertInstalled(stream);
        assertThat(chain.isForwarding(Receivers.listFlows(lost).get(1))).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"b, c", "c, b", "a, c", "c, a", "a, b"})
    void discardMovesAStreamToItsStoredDestination(String storedDomain, String laterDomain) {
        start(true);
        FlowSpec stored = chain.putFlow(createStream(64).setDestination(getEndpointId(storedDomain, 0)), 1_000);
        saveBackup();
        chain.putFlow(stored.toBuilder().setDestination(getEndpointId(laterDomain, 0)), 6_000);
        restoreParent();

        new OrphanClient(chain).discardAllOrphans();
        chain.runForMs(8_000);

        assertInstalled(stored);
        assertThat(chain.fabric.walkTables(FlowKey.of(stored), false).wires())
                .last()
                .matches(wire -> wire.to().getDomain().equals(storedDomain));
    }

    /** Both forms of the stream have a copy in one ingress entry, which is on the switch of the boundary port. */
    @Test
    void streamInBothFormsGivesABystanderNoFault() {
        start(true);
        FlowSpec bystander =
                chain.putFlow(chain.createFlow("a", "b").setSource(SOURCE).setDestination(IN_B), 1_000);
        FlowSpec stored = chain.putFlow(createStream(6_000, IN_C), 1_000);
        saveBackup();
        chain.cluster.getGroup("west").saveBackup();
        FlowSpec later = chain.putFlow(createStream(6_000).setDestination(IN_B), 6_000);
        chain.cluster.getGroup("west").loseDisks(true, SECOND_NS);
        chain.cluster.getGroup("a").loseDisks(false, SECOND_NS);
        restoreParent();
        assertThat(List.of(Receivers.listFlows(stored).get(0), later)).allMatch(chain::isForwarding);

        chain.startTraffic(bystander);
        chain.startTraffic(later);
        chain.runForMs(40_000);
        assertThat(chain.getRecord(bystander).getHealth().getCause()).isEqualTo(FlowHealth.Cause.NONE);
        chain.fabric
                .getEndpointSwitch(SOURCE)
                .getPort(chain.fabric.getNetwork().getEndpoint(SOURCE).port())
                .setSpeedKbps(10_000);
        chain.runForMs(33_000);
        assertThat(chain.getRecord(bystander).getHealth().getCause()).isEqualTo(FlowHealth.Cause.NONE);
    }

    private void start(boolean hasRegions) {
        chain = new ChainFixture(
                Conditions.FAST, hasRegions ? Map.of("a", "west", "b", "west", "c", "east") : Map.of(), "200 a b c");
    }

    private static FlowSpec.Builder createStream(int bandwidthKbps, String... receivers) {
        return FlowSpec.newBuilder()
                .setId("samples")
                .setSource(SOURCE)
                .addAllDestinations(List.of(receivers))
                .setGroupIp(239 << 24 | 1)
                .setPort(4713)
                .setBandwidthKbps(bandwidthKbps)
                .setMaxLatencyUs(50_000);
    }

    private void watchReceivers(FlowSpec stream) {
        chain.repeatTask(5, () -> assertThat(Receivers.listFlows(stream)).allMatch(chain::isForwarding));
    }

    private void saveBackup() {
        chain.cluster.getGroup(Network.PARENT_GROUP).saveBackup();
    }

    private void restoreParent() {
        chain.cluster.getGroup(Network.PARENT_GROUP).restoreBackup(SECOND_NS);
        chain.runForMs(12_000);
    }

    private void assertInstalled(FlowSpec stream) {
        assertThat(Receivers.listFlows(stream))
                .allMatch(chain::isForwarding)
                .map(flow -> chain.getRecord(flow).getState())
                .containsOnly(FlowState.INSTALLED);
        assertThat(new OrphanClient(chain).listOrphans()).map(Orphan::getId).isEmpty();
    }
}
