package io.bulkhead.simulator;

import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.StaleWelcome;
import io.bulkhead.simulator.cluster.Group;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The top group has lost state, and some of its children cannot tell. It must still remove nothing. */
class UnnoticedLossTest {
    private final ChainFixture fixture = new ChainFixture("200 a b c d");
    private final Group parent = fixture.cluster.getGroup(Network.PARENT_GROUP);

    @ParameterizedTest
    @CsvSource({"a, false", "a, true", "b, false", "d, true"})
    void childThatLostStateTooKeepsItsRules(String childId, boolean hasOldDisks) {
        fixture.cluster.getGroups().forEach(Group::saveBackup);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "d"), 2_000);

        fixture.cluster.getGroup(childId).loseDisks(hasOldDisks, SECOND_NS);
        parent.loseDisks(hasOldDisks, 3 * SECOND_NS);
        fixture.runForMs(15_000);

        assertThat(fixture.isForwarding(flow)).isTrue();
    }

    /** This looks like a new deployment on switches that have an earlier one's rules. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void flowsStayWhenEveryGroupLosesItsDisks() {
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "d"), 2_000);

        fixture.cluster.getGroups().forEach(group -> group.loseDisks(false, SECOND_NS));
        fixture.runForMs(15_000);

        assertThat(fixture.isForwarding(flow)).isTrue();
    }

    @Test
    void transitDomainsKeepTheHopsOfALostCommit() {
        fixture.liar.getScript("b").commandFilter = commands -> {
            if (commands.getHopsCount() > 0) {
                parent.saveBackup();
            }
            return commands;
        };
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "d"), 0);
        fixture.measureMsUntil(() -> fixture.isForwarding(flow));

        parent.loseDisks(true, SECOND_NS);
        fixture.runForMs(15_000);

        assertThat(fixture.isForwarding(flow)).isTrue();
        assertThat(Objects.requireNonNull(fixture.cluster.getOperator().findOverview())
                        .getAlarmsList())
                .map(Alarm::getKind)
                .contains("parent_state_lost");
    }

    @Test
    void falseRejectionDoesNotKeepAnotherDomainFromRecovering() {
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "b"), 2_000);
        fixture.liar.getScript("d").helloFilter = hello -> ChildMessage.newBuilder()
                .setStaleWelcome(StaleWelcome.getDefaultInstance())
                .build();

        fixture.cluster.getGroup("a").loseDisks(false, SECOND_NS);
        parent.injectFault(Group.Fault.KILL, 3 * SECOND_NS, true);
        fixture.runForMs(8_000);
        fixture.deleteFlow(flow, 2_000);

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.DELETED);
    }
}
