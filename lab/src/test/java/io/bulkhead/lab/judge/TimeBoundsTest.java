package io.bulkhead.lab.judge;

import static io.bulkhead.lab.judge.RunBuilder.END_MS;
import static io.bulkhead.lab.judge.RunBuilder.VIA_A;
import static io.bulkhead.lab.judge.RunBuilder.VIA_B;
import static io.bulkhead.lab.judge.RunBuilder.createFlow;
import static io.bulkhead.model.FlowState.INSTALLED;
import static io.bulkhead.model.FlowState.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.lab.evidence.PacketRecord.Outcome;
import io.bulkhead.lab.workload.Action;
import io.bulkhead.lab.workload.Target;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimeBoundsTest {
    private final RunBuilder run = new RunBuilder().install(createFlow("f"), VIA_A, null);

    @Test
    void acceptsRerouteInTwoSeconds() {
        run.cut(5000, "at").setPaths("f", 7000, VIA_B, null);

        assertThat(run.judge().getViolationCounts()).isEmpty();
    }

    @Test
    void namesTheCutThatMissesTheBound() {
        Report report = run.cut(5000, "at").setPaths("f", 8000, VIA_B, null).judge();

        assertThat(report.getViolationCounts()).containsOnlyKeys(Violation.SLOW_REROUTE);
        assertThat(report.format()).contains("slow_reroute", "cut at 5,000.0 ms", "p99 3,000.0 ms", "FAIL");
    }

    @Test
    void boundsNoFlowThatStartsInACompromisedDomain() {
        run.addEvent(4000, new Action.Compromise("s", Behavior.BLACKHOLE, null, Lie.Costs.NEAR_ZERO))
                .cut(5000, "at")
                .setPaths("f", 8000, VIA_B, null);

        assertThat(run.judge().getViolationCounts()).isEmpty();
    }

    @Test
    void untimedRunReportsTheMissAndFailsOnlyOnOtherViolations() {
        run.timeBounds = TimeBounds.REPORTED;
        Report report = run.cut(5000, "at").setPaths("f", 8000, VIA_B, null).judge();

        assertThat(report.getViolationCounts()).isEmpty();
        assertThat(report.format()).contains("Undetermined slow_reroute", "p99 3,000.0 ms");
        assertThat(run.refuse(createFlow("g")).judge().getViolationCounts()).containsOnlyKeys(Violation.FALSE_REFUSAL);
    }

    @Test
    void acceptsRefusalThatEndsSoonAfterItsCause() {
        refuseUntilAfterRepair(5900);

        assertThat(run.judge().getViolationCounts()).isEmpty();
    }

    @Test
    void countsALateRetryOnce() {
        refuseUntilAfterRepair(9900);

        assertThat(run.judge().getViolationCounts())
                .containsOnlyKeys(Violation.FALSE_REFUSAL_DURING_RUN)
                .containsValue(1);
    }

    /** Flow g fits from 3,950 ms on. */
    private void refuseUntilAfterRepair(long installedMs) {
        run.cut(500, "bt", "ct")
                .addEvent(3950, new Action.Repair(new Target.Links(List.of("bt", "ct"))))
                .change("g", 1000, 1, createFlow("g"))
                .setState("g", 1100, 1, REFUSED)
                .setPaths("g", installedMs, VIA_B, null)
                .setState("g", installedMs, 1, INSTALLED)
                .setState("g", END_MS, 1, INSTALLED)
                .addPacket("g", installedMs + 1, "2", Outcome.DELIVERED, "sb", "bt");
    }
}
