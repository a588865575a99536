package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.Report;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A recovery revives no route whose hops were about to be removed. */
class RetiredRouteTest {
    /** The source confirms a delete that it has not made, and is honest again once it has lost its disks. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void entryThatALiarHasKeptEndsWithItsRoute(boolean hasRegion, boolean destinationLosesDisks) {
        ChainFixture chain = new ChainFixture(Conditions.FAST, hasRegion ? Map.of("b", "east") : Map.of(), "200 a b");
        FlowSpec flow = chain.putFlow(chain.createFlow("a", "b"), 1_000);
        withholdRemoval(chain, flow, () -> chain.deleteFlow(flow, 500));
        assertThat(chain.getRecord(flow).getState()).isEqualTo(FlowState.DELETED);

        loseDisksAndRestoreParent(chain, destinationLosesDisks);

        assertThat(chain.fabric.walkTables(FlowKey.of(flow), false)).isNull();
        assertThat(new OrphanClient(chain).listOrphans()).isEmpty();
        assertThat(chain.getParentMetric("bulkhead_boundary_reserved_kbps")).isZero();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void entryThatALiarHasKeptOnARouteInUseBecomesNoOrphan() {
        ChainFixture chain = new ChainFixture("200 a b");
        FlowSpec flow = chain.putFlow(chain.createFlow("a", "b"), 1_000);
        FlowSpec other = chain.putFlow(chain.createFlow("a", "b"), 1_000);
        checkState(chain.getRouteLabel(flow) == chain.getRouteLabel(other), "the flows have different routes");
        withholdRemoval(chain, flow, () -> chain.deleteFlow(flow, 500));

        loseDisksAndRestoreParent(chain, false);

        checkState(chain.isForwarding(other), "flow %s does not forward", other.getId());
        assertThat(chain.fabric.walkTables(FlowKey.of(flow), false)).isNull();
        assertThat(new OrphanClient(chain).listOrphans()).isEmpty();
    }

    /** Domain a confirms the removal of {@code flow} that {@code request} causes, and keeps its entry. */
    private static void withholdRemoval(ChainFixture chain, FlowSpec flow, Runnable request) {
        ScriptedLiar.Script source = chain.liar.getScript("a");
        source.commandFilter = commands -> {
            if (commands.getRemovedFlowsCount() > 0) {
                chain.scheduler.schedule(
                        ChainFixture.MS,
                        () -> source.sendReport(
                                Report.newBuilder().addAllRemovedFlows(commands.getRemovedFlowsList())));
            }
            return commands.toBuilder().clearRemovedFlows().clearDeletions().build();
        };
        request.run();
        checkState(chain.isForwarding(flow), "the entry of flow %s is gone", flow.getId());
        source.commandFilter = UnaryOperator.identity();
    }

    private static void loseDisksAndRestoreParent(ChainFixture chain, boolean destinationLosesDisks) {
        chain.cluster.getGroup("a").loseDisks(false, SECOND_NS);
        if (destinationLosesDisks) {
            chain.cluster.getGroup("b").loseDisks(false, SECOND_NS);
        }
        Group parent = chain.cluster.getGroup(Network.PARENT_GROUP);
        parent.saveBackup();
        parent.restoreBackup(SECOND_NS);
        chain.runForMs(20_000);
    }
}
