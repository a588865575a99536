package io.bulkhead.simulator;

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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A recovery revives no route whose hops were about to be removed. */
class RetiredRouteTest {
    /** The source confirms a delete that it has not made, and is honest again once it has lost its disks. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void entryThatALiarHasKeptEndsWithItsRoute(boolean hasRegion, boolean destinationLosesDisks) {
        ChainFixture chain = new ChainFixture(Conditions.FAST, hasRegion ? Map.of("b", "east") : Map.of(), "200 a b");
        FlowSpec flow = chain.putFlow(chain.createFlow("a", "b"), 1_000);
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
        chain.deleteFlow(flow, 500);
        assertThat(chain.getRecord(flow).getState()).isEqualTo(FlowState.DELETED);
        assertThat(chain.isForwarding(flow)).isTrue();

        source.commandFilter = UnaryOperator.identity();
        chain.cluster.getGroup("a").loseDisks(false, SECOND_NS);
        if (destinationLosesDisks) {
            chain.cluster.getGroup("b").loseDisks(false, SECOND_NS);
        }
        Group parent = chain.cluster.getGroup(Network.PARENT_GROUP);
        parent.saveBackup();
        parent.restoreBackup(SECOND_NS);
        chain.runForMs(20_000);

        assertThat(chain.fabric.walkTables(FlowKey.of(flow), false)).isNull();
        assertThat(new OrphanClient(chain).listOrphans()).isEmpty();
        assertThat(chain.getParentMetric("bulkhead_boundary_reserved_kbps")).isZero();
    }
}
