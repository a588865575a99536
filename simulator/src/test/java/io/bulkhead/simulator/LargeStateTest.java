package io.bulkhead.simulator;

import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.EthernetHeader;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.MultipartConnection;
import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** State that exceeds what one message or one key can hold. */
class LargeStateTest {
    /** The request of each receiver's flow repeats all of these. */
    private static final List<String> RECEIVERS = IntStream.range(0, Receivers.MAX_COUNT)
            .mapToObj(index -> "r".repeat(62) + (10 + index))
            .toList();

    private static final int STREAM_COUNT = 220;

    /** The survey is too large for one message. */
    @ParameterizedTest
    @ValueSource(strings = {"parent", "west"})
    void restoredGroupOpensASessionWithADomainOfWideStreams(String restoredGroup) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> switches = builder.addDomain("a", 2);
        builder.addLink(switches.get(0), switches.get(1), 100, 1_000_000, List.of());
        builder.addLink(switches.get(1), builder.addDomain("e", 2).get(1), 100, 1_000_000, List.of());
        RECEIVERS.forEach(id -> builder.addEndpoint(id, switches.get(1)));
        Scheduler scheduler = new Scheduler(1, null);
        scheduler.setConditions(Conditions.FAST);
        Cluster cluster = new Cluster(
                scheduler,
                new Fabric(scheduler, builder.buildWithoutHeadroom()),
                restoredGroup.equals("west") ? Map.of("a", "west", "e", "east") : Map.of(),
                new ScriptedLiar(),
                ParentMode.MODEL);
        List<ChildMessage> messages = new ArrayList<>();
        cluster.setParentInputListener(input -> {
            if (input instanceof ChildMessage message) {
                messages.add(message);
            }
        });
        scheduler.runFor(4 * SECOND_NS);
        List<FlowSpec> streams = IntStream.range(0, STREAM_COUNT)
                .mapToObj(LargeStateTest::createStream)
                .toList();
        streams.forEach(cluster.getOperator()::putFlow);
        scheduler.runFor(3 * SECOND_NS);

        cluster.getGroup(restoredGroup).saveBackup();
        cluster.getGroup(restoredGroup).restoreBackup(SECOND_NS);
        scheduler.runFor(2 * SECOND_NS);
        FlowSpec later = ContainmentFixture.createFlow(1, "a", "e");
        cluster.getOperator().putFlow(later);
        for (int second = 0;
                second < 30 && cluster.getOperator().findState(later.getId()) != FlowState.INSTALLED;
                second++) {
            scheduler.runFor(SECOND_NS);
        }

        assertThat(Stream.concat(streams.stream(), Stream.of(later))
                        .flatMap(request -> Receivers.listFlows(request).stream()))
                .map(flow -> cluster.getOperator().findState(flow.getId()))
                .containsOnly(FlowState.INSTALLED);
        assertThat(messages)
                .map(ChildMessage::getSerializedSize)
                .allMatch(size -> size <= MultipartConnection.MAX_WHOLE_BYTES);
        assertThat(messages.stream()
                        .mapToLong(message -> message.getPart().getData().size())
                        .sum())
                .isGreaterThan(MultipartConnection.MAX_WHOLE_BYTES);
    }

    @Test
    void switchForwardsFromMoreThan4096Endpoints() {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, Map.of(), Map.of("a", 4_100), "200 a b");
        List<FlowSpec> flows = IntStream.of(2, 3, 4_098, 4_099)
                .mapToObj(index -> fixture.putFlow(
                        fixture.createFlow("a", "b")
                                .setSource(getEndpointId("a", index))
                                .setPort(1),
                        300))
                .toList();
        fixture.cluster.getGroup("a").injectFault(Group.Fault.KILL, 0, false);
        fixture.runForMs(2_000);

        assertThat(flows).allMatch(fixture::isForwarding);
    }

    private static FlowSpec createStream(int index) {
        return FlowSpec.newBuilder()
                .setId("s".repeat(60) + index)
                .setSource(getEndpointId("a", 0))
                .addAllDestinations(RECEIVERS)
                .setEthernet(EthernetHeader.newBuilder()
                        .setDestinationMac(0x010c_cd01_0000L + index)
                        .setEtherType(0x88b8))
                .setBandwidthKbps(16)
                .setMaxLatencyUs(50_000)
                .build();
    }
}
