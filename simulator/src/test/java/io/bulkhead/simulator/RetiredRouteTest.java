package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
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
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery revives no route whose hops were about to be removed, and no entry whose removal its source has confirmed. */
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

    @ParameterizedTest
    @CsvSource({
        "'', b, false, false",
        "'', b, false, true",
        "'', b, true, false",
        "'', a, false, false",
        "b, b, false, true",
        "a, b, false, false",
        "a, b, true, true",
        "a, a, false, false",
        "a b, b, false, false"
    })
    void entryThatALiarHasKeptOnARouteInUseBecomesNoOrphan(
            String regionDomains, String destination, boolean changesMatch, boolean destinationLosesDisks) {
        ChainFixture chain = new ChainFixture(
                Conditions.FAST,
                Maps.toMap(Splitter.on(' ').omitEmptyStrings().split(regionDomains), unused -> "west"),
                "200 a b c");
        FlowSpec flow = chain.putFlow(chain.createFlow("a", destination), 1_000);
        FlowSpec other = chain.putFlow(chain.createFlow("a", destination), 1_000);
        assertThat(chain.getRouteLabel(flow)).isEqualTo(chain.getRouteLabel(other));
        withholdRemoval(chain, flow, () -> {
            if (changesMatch) {
                chain.putFlow(flow.toBuilder().setPort(999), 500);
            } else {
                chain.deleteFlow(flow, 500);
            }
        });

        loseDisksAndRestoreParent(chain, destinationLosesDisks);

        assertThat(chain.isForwarding(other)).isTrue();
        assertThat(chain.isForwarding(flow.toBuilder().setPort(999).build())).isEqualTo(changesMatch);
        assertThat(chain.fabric.walkTables(FlowKey.of(flow), false)).isNull();
        assertThat(new OrphanClient(chain).listOrphans()).isEmpty();
    }

    /** The parent's backup has the record of the delete, and lacks the put that has followed. */
    @ParameterizedTest
    @CsvSource({"b, false", "b, true", "a, false", "a, true"})
    void lostSuccessorOfARemovedFlowKeepsForwarding(String destination, boolean sourceLosesDisks) {
        ChainFixture chain = new ChainFixture("200 a b");
        FlowSpec flow = chain.putFlow(chain.createFlow("a", destination), 1_000);
        chain.putFlow(chain.createFlow("a", destination), 1_000);
        chain.deleteFlow(flow, 1_000);
        Group parent = chain.cluster.getGroup(Network.PARENT_GROUP);
        parent.saveBackup();
        chain.putFlow(flow.toBuilder(), 1_000);

        if (sourceLosesDisks) {
            chain.cluster.getGroup("a").loseDisks(false, SECOND_NS);
        }
        parent.restoreBackup(SECOND_NS);
        chain.runForMs(20_000);

        assertThat(chain.isForwarding(flow)).isTrue();
        assertThat(new OrphanClient(chain).listOrphans()).hasSize(1);
    }

    /** The kept entry has the match of a stored flow, which replaces it. */
    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void successorReplacesTheEntryThatALiarHasKept(String destination) {
        ChainFixture chain = new ChainFixture("200 a b");
        FlowSpec flow = chain.putFlow(chain.createFlow("a", destination), 1_000);
        chain.putFlow(chain.createFlow("a", destination), 1_000);
        withholdRemoval(chain, flow, () -> chain.deleteFlow(flow, 500));
        chain.liar.getScript("a").commandFilter =
                commands -> commands.toBuilder().clearIngresses().build();
        chain.putFlow(flow.toBuilder().setBandwidthKbps(200), 100);
        chain.liar.getScript("a").commandFilter = UnaryOperator.identity();

        loseDisksAndRestoreParent(chain, false);

        assertThat(chain.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(chain.getRecord(flow).getPaths(0).getBandwidthKbps()).isEqualTo(200);
        assertThat(chain.isForwarding(flow)).isTrue();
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
