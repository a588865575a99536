package io.bulkhead.simulator;

import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.TestNetworks.createFlow;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.OperationCommand;
import io.bulkhead.protocol.SetDrain;
import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Operator;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Thousands of flows lose their standby to domain e, whose other entry is full. They must not delay a flow that fits. */
class RetryBacklogTest {
    private static final int FLOW_COUNT = 3_000;
    private static final int FLOW_KBPS = 16;

    private final Scheduler scheduler = new Scheduler(1, null);
    private Fabric fabric;
    private Cluster cluster;
    private Operator operator;
    private String standbyLink;
    private String narrowEntryLink;

    @BeforeEach
    void installFlows() {
        NetworkBuilder builder = new NetworkBuilder();
        Switch source = builder.addDomain("a", 1).get(0);
        List<Switch> destination = builder.addDomain("e", 2);
        builder.addLink(source, destination.get(1), 100, WIDE_KBPS, List.of());
        standbyLink = builder.addLink(source, destination.get(1), 200, WIDE_KBPS, List.of());
        narrowEntryLink = builder.addLink(source, destination.get(0), 300, WIDE_KBPS, List.of());
        builder.addLink(destination.get(0), destination.get(1), 100, FLOW_KBPS / 2, List.of());
        // The checkers of a Simulation would take minutes for this many flows on one switch.
        fabric = new Fabric(scheduler, builder.build().withPlanBudget(0));
        cluster = new Cluster(scheduler, fabric, Map.of(), DomainWrapper.NONE, ParentMode.MODEL);
        operator = cluster.getOperator();
        scheduler.runFor(5 * SECOND_NS);
        IntStream.rangeClosed(1, FLOW_COUNT)
                .mapToObj(port -> createFlow(port, FLOW_KBPS).toBuilder()
                        .setPriority(7)
                        .addDiversity(Diversity.LINK)
                        .build())
                .forEach(operator::putFlow);
        scheduler.runFor(2 * SECOND_NS);
    }

    /** Rounds take as long as on a saturated parent. The flow needs ten messages in turn, so one more round would make it late. */
    @Test
    void flowThatFitsIsInstalledWithinTwoSeconds() {
        setEntryDrained(true);
        FlowSpec narrow = createFlow(FLOW_COUNT + 1, FLOW_KBPS / 2).toBuilder()
                .addDiversity(Diversity.LINK)
                .build();
        cutStandbyLink();
        operator.putFlow(narrow);
        scheduler.runFor(2 * SECOND_NS);
        cluster.getGroup(Network.PARENT_GROUP).setMessageDelay(180 * MILLISECOND_NS);

        setEntryDrained(false);

        assertThat(operator.findState(narrow.getId())).isEqualTo(FlowState.INSTALLED);
    }

    private void setEntryDrained(boolean isDrained) {
        SetDrain change = OperationsClient.createChange(
                new OperationsClient.Target(Element.Kind.LINK, narrowEntryLink, null), isDrained);
        operator.sendRequest(
                GatewayMessage.newBuilder()
                        .setCommand(OperationCommand.newBuilder().setSetDrain(change)),
                reply -> {});
        scheduler.runFor(2 * SECOND_NS);
    }

    private void cutStandbyLink() {
        fabric.setLinkCut(standbyLink, true, 0);
        scheduler.runFor(3 * SECOND_NS);
        assertThat(operator.findState("flow-" + FLOW_COUNT)).isEqualTo(FlowState.REFUSED);
    }
}
