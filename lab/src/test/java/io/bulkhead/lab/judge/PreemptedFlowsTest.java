package io.bulkhead.lab.judge;

import static io.bulkhead.lab.judge.RunBuilder.END_MS;
import static io.bulkhead.lab.judge.RunBuilder.VIA_A;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.lab.evidence.PacketRecord.Outcome;
import io.bulkhead.lab.evidence.StateRecord;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Both flows can only take the path through a, which has room for one. */
class PreemptedFlowsTest {
    private final RunBuilder run = new RunBuilder();

    @Test
    void acceptsPreemptionForMoreUrgentFlow() {
        preemptVictim(true);
        installUrgentFlow(7);

        assertThat(findViolations()).isEmpty();
    }

    @Test
    void reportsPreemptionOfOrdinaryFlow() {
        preemptVictim(false);
        installUrgentFlow(7);

        assertThat(findViolations())
                .contains(
                        Violation.PREEMPTED_WITHOUT_CONSENT,
                        Violation.HEALTHY_PATH_REMOVED,
                        Violation.BYSTANDER_PATH_CHANGED);
    }

    @Test
    void reportsPreemptionForEqualPriority() {
        preemptVictim(true);
        installUrgentFlow(3);

        assertThat(findViolations()).containsExactly(Violation.PREEMPTED_WITHOUT_NEED);
    }

    @Test
    void reportsRemovalOfPreemptibleFlowThatShowsNoPreemption() {
        run.install(createFlow("victim", 3).setPreemptible(true), VIA_A, null).setPaths("victim", 6_000, null, null);

        assertThat(findViolations()).contains(Violation.HEALTHY_PATH_REMOVED, Violation.BYSTANDER_PATH_CHANGED);
    }

    @Test
    void acceptsPreemptionThatIsTooLateForTheClientToSeeOnlyForAnUrgentFlow() {
        run.install(createFlow("victim", 3).setPreemptible(true), VIA_A, null)
                .setPaths("victim", END_MS - 100, null, null);
        assertThat(findViolations()).contains(Violation.HEALTHY_PATH_REMOVED, Violation.BYSTANDER_PATH_CHANGED);

        run.change("urgent", END_MS - 200, 2, createFlow("urgent", 7)).setState("urgent", END_MS, 2, FlowState.PENDING);
        assertThat(findViolations()).isEmpty();
    }

    @Test
    void reportsRefusalThatPreemptionWouldLiftSinceADelete() {
        run.install(createFlow("victim", 3).setBandwidthKbps(500).setPreemptible(true), VIA_A, null)
                .install(createFlow("deleted", 3).setBandwidthKbps(500), RunBuilder.createPath("4", "sa", "at"), null)
                .refuse(createFlow("urgent", 4))
                .change("deleted", 5_000, 2, null)
                .setPaths("deleted", 5_100, null, null)
                .setState("deleted", 5_200, 2, FlowState.DELETED)
                .removeState("deleted", END_MS);

        assertThat(findViolations()).containsExactly(Violation.PREEMPTION_MISSED);
    }

    @Test
    void reportsRefusalThatPreemptionWouldLift() {
        run.install(createFlow("victim", 3).setPreemptible(true), VIA_A, null).refuse(createFlow("equal", 3));
        assertThat(findViolations()).isEmpty();

        run.refuse(createFlow("urgent", 4));
        assertThat(findViolations()).containsExactly(Violation.PREEMPTION_MISSED);
    }

    private void preemptVictim(boolean isPreemptible) {
        run.install(createFlow("victim", 3).setPreemptible(isPreemptible), VIA_A, null)
                .setPaths("victim", 6_000, null, null)
                .addPacket("victim", 6_010, null, Outcome.NO_RULE)
                .setState("victim", END_MS, 1, FlowState.REFUSED);
        run.states.add(new StateRecord(6_100_000, "victim", 1, FlowState.REFUSED, "preempted"));
    }

    private void installUrgentFlow(int priority) {
        run.change("urgent", 5_900, 2, createFlow("urgent", priority))
                .setPaths("urgent", 6_200, RunBuilder.createPath("5", "sa", "at"), null)
                .setState("urgent", 6_250, 2, FlowState.INSTALLED)
                .setState("urgent", END_MS, 2, FlowState.INSTALLED)
                .addPacket("urgent", 7_000, "5", Outcome.DELIVERED, "sa", "at");
    }

    private static FlowSpec.Builder createFlow(String id, int priority) {
        return RunBuilder.createFlow(id)
                .setPriority(priority)
                .addExcludeDomains("b")
                .addExcludeDomains("c");
    }

    private Set<Violation> findViolations() {
        return run.judge().getViolationCounts().keySet();
    }
}
