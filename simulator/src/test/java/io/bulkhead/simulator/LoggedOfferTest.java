package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.bulkhead.controller.parent.state.FlowRecords;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.simulator.cluster.Group;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A commit is logged while its probes travel. Here the source sends no probe until {@link #sendsProbes} is set. */
class LoggedOfferTest {
    private final ChainFixture fixture = new ChainFixture("200 a b e", "600 a c e");
    private final Group parent = fixture.cluster.getGroup(Network.PARENT_GROUP);
    private final List<Ingress> ingresses = new ArrayList<>();
    private boolean sendsProbes;
    private FlowSpec flow;

    @BeforeEach
    void requestFlow() {
        fixture.liar.getScript("a").commandFilter = commands -> {
            ingresses.addAll(commands.getIngressesList());
            return sendsProbes ? commands : commands.toBuilder().clearProbes().build();
        };
        flow = fixture.putFlow(fixture.createFlow("a", "e"), 300);
    }

    private FlowRecord readStoredRecord() {
        return Iterables.getOnlyElement(FlowRecords.readRecords(parent.copyStore()));
    }

    @Test
    void commitIsLoggedBeforeItsProbeArrivesAndSentAfterwards() {
        long loggedVersion = Iterables.getOnlyElement(readStoredRecord().getOfferedPathsList())
                .getVersion();
        assertThat(ingresses).isEmpty();

        sendsProbes = true;
        fixture.runForMs(500);

        assertThat(Iterables.getOnlyElement(ingresses).getPaths(0).getVersion()).isEqualTo(loggedVersion);
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    void newLeaderSendsNoUnverifiedCommit() {
        assertThat(readStoredRecord().getOfferedPathsCount()).isEqualTo(1);

        parent.injectFault(Group.Fault.KILL, 100 * MS, true);
        fixture.runForMs(3_000);
        assertThat(ingresses).allMatch(ingress -> ingress.getPathsCount() == 0);

        sendsProbes = true;
        fixture.runForMs(10_000);
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    void cancelledUpdateLeavesNoOfferInTheLog() {
        assertThat(readStoredRecord().getOfferedPathsCount()).isEqualTo(1);

        // Without the destination, no other update follows.
        fixture.cluster.getGroup("e").injectFault(Group.Fault.KILL, 60_000 * MS, true);
        fixture.runForMs(200);

        assertThat(readStoredRecord().getOfferedPathsList()).isEmpty();
    }
}
