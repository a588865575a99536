package io.bulkhead.simulator;

import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.cluster.Group;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The takeover of an orphan ends its source's session, since the parent needs another survey. */
class RepeatedSurveyTest {
    private final ChainFixture chain = new ChainFixture("200 a b");
    private final Group source = chain.cluster.getGroup("a");
    private FlowSpec orphan;

    @BeforeEach
    void createOrphan() {
        Group parent = chain.cluster.getGroup(Network.PARENT_GROUP);
        parent.saveBackup();
        orphan = chain.putFlow(chain.createFlow("a", "b"), 1_000);
        parent.restoreBackup(SECOND_NS);
        chain.runForMs(12_000);
    }

    @Test
    void slowSourceRaisesNoAlarm() {
        source.setMessageDelay(1_200 * ChainFixture.MS);
        chain.repeatTask(50, () -> assertThat(hasAlarm()).isFalse());

        chain.putFlow(orphan.toBuilder(), 6_000);

        assertThat(new OrphanClient(chain).listOrphans()).isEmpty();
    }

    @Test
    void sourceThatDiesBeforeItsHelloRaisesTheAlarm() {
        source.setMessageDelay(1_200 * ChainFixture.MS);
        chain.putFlow(orphan.toBuilder(), 1_000);

        source.injectFault(Group.Fault.KILL, 60 * SECOND_NS, true);

        assertThat(chain.measureMsUntil(this::hasAlarm)).isLessThan(11_000);
    }

    private boolean hasAlarm() {
        return Objects.requireNonNull(chain.cluster.getOperator().findOverview()).getAlarmsList().stream()
                .anyMatch(alarm -> alarm.getKind().equals("domain_unreachable"));
    }
}
