package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.FlowHealth.Cause;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.Wire;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fault that has ended does not show in a flow's health. */
class StaleHealthTest {
    private final ChainFixture fixture = new ChainFixture("200 a b e");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dropsOfAnEarlierOutageAreNoFaultForTheNextLeader(boolean restoresBackup) {
        FlowSpec flow = fixture.startFlow("a", "e");
        fixture.runForMs(25_000);
        fixture.startFlow("a", "e");
        fixture.cluster.getGroup("b").saveBackup();
        Wire wire = fixture.getWire("b");
        fixture.cutLink("b");
        fixture.runForMs(500);
        wire.to().getPort(wire.toPort()).addReceiveDrop(true);
        fixture.repairLink("b");
        fixture.runForMs(25_000);

        if (restoresBackup) {
            fixture.cluster.getGroup("b").restoreBackup(500 * MS);
        } else {
            fixture.cluster.getGroup("b").injectFault(Group.Fault.KILL, 500 * MS, false);
        }

        for (int count = 0; count < 100; count++) {
            fixture.runForMs(200);
            assertThat(getCause(flow)).isNotEqualTo(Cause.FRAMES_DROPPED);
        }
    }

    private Cause getCause(FlowSpec flow) {
        return fixture.getRecord(flow).getHealth().getCause();
    }
}
