package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.ChainFixture.MS;
import static io.bulkhead.simulator.TestNetworks.createFlow;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Operator;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Flows lose their standby, and a third link has room for all of them. A round takes 200 ms, as in a storm, and no step takes CPU time.
 * A failed set-up throws no AssertionError.
 */
class RetryRateTest {
    private static final int LARGE_FLOW_COUNT = 8_000;
    private static final int FLOW_KBPS = 16;
    private static final long BOUND_MS = 2_000;

    private final Scheduler scheduler = new Scheduler(1, null);
    private Fabric fabric;
    private Cluster cluster;
    private Operator operator;
    private String standbyLink;
    private List<FlowSpec> flows;

    @Test
    void thousandsOfRepairsEndWithinTwoSeconds() {
        installFlows(LARGE_FLOW_COUNT);
        slowDownRounds();

        fabric.setLinkCut(standbyLink, true, 0);
        scheduler.runFor(BOUND_MS * MS);

        assertThat(countFlows(FlowState.INSTALLED)).isEqualTo(flows.size());
        assertThat(flows).allMatch(flow -> fabric.isWorking(fabric.walkTables(FlowKey.of(flow), true)));
    }

    @Test
    void fewRefusedFlowsThatFitAreInstalledWithinTwoSeconds() {
        assertRetriesEndInTime(100);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void thousandsOfRefusedFlowsThatFitAreInstalledWithinTwoSeconds() {
        assertRetriesEndInTime(LARGE_FLOW_COUNT);
    }

    /** One wide flow fills the third link until its delete. */
    private void assertRetriesEndInTime(int flowCount) {
        installFlows(flowCount);
        FlowSpec blocker = createFlow(flowCount + 1, flowCount * FLOW_KBPS);
        operator.putFlow(blocker);
        scheduler.runFor(1_000 * MS);
        fabric.setLinkCut(standbyLink, true, 0);
        scheduler.runFor(3_000 * MS);
        checkState(countFlows(FlowState.REFUSED) == flowCount);
        slowDownRounds();

        operator.deleteFlow(blocker.getId());
        for (int elapsedMs = 0; operator.findState(blocker.getId()) != FlowState.DELETED; elapsedMs += 10) {
            checkState(elapsedMs < BOUND_MS, "the delete has not ended after %s ms", elapsedMs);
            scheduler.runFor(10 * MS);
        }
        scheduler.runFor(BOUND_MS * MS);
        long installedCount = countFlows(FlowState.INSTALLED);

        scheduler.runFor(3 * BOUND_MS * MS);
        checkState(countFlows(FlowState.INSTALLED) == flowCount, "not all flows fit");
        assertThat(installedCount).isEqualTo(flowCount);
    }

    private void installFlows(int flowCount) {
        NetworkBuilder builder = new NetworkBuilder();
        Switch source = builder.addDomain("a", 1).get(0);
        Switch destination = builder.addDomain("e", 2).get(1);
        builder.addLink(source, destination, 100, flowCount * FLOW_KBPS, List.of());
        standbyLink = builder.addLink(source, destination, 200, flowCount * FLOW_KBPS, List.of());
        builder.addLink(source, destination, 300, flowCount * FLOW_KBPS, List.of());
        // The checkers of a Simulation would take minutes for this many flows on one switch.
        fabric = new Fabric(scheduler, builder.build().withPlanBudget(0));
        cluster = new Cluster(scheduler, fabric, Map.of(), DomainWrapper.NONE, ParentMode.MODEL);
        operator = cluster.getOperator();
        scheduler.runFor(5_000 * MS);
        flows = IntStream.rangeClosed(1, flowCount)
                .mapToObj(port -> createFlow(port, FLOW_KBPS).toBuilder()
                        .addDiversity(Diversity.LINK)
                        .build())
                .toList();
        flows.forEach(operator::putFlow);
        scheduler.runFor(3_000 * MS);
        checkState(countFlows(FlowState.INSTALLED) == flowCount);
    }

    private void slowDownRounds() {
        cluster.getGroup(Network.PARENT_GROUP).setMessageDelay(100 * MS);
        scheduler.runFor(1_000 * MS);
    }

    private long countFlows(FlowState state) {
        return flows.stream()
                .filter(flow -> operator.findState(flow.getId()) == state)
                .count();
    }
}
