package io.bulkhead.lab.judge;

import static io.bulkhead.lab.evidence.PacketRecord.Outcome.DELIVERED;
import static io.bulkhead.lab.evidence.PacketRecord.Outcome.DROPPED;
import static io.bulkhead.lab.evidence.PacketRecord.Outcome.LINK_DOWN;
import static io.bulkhead.lab.evidence.PacketRecord.Outcome.NO_RULE;
import static io.bulkhead.lab.judge.RunBuilder.END_MS;
import static io.bulkhead.lab.judge.RunBuilder.VIA_A;
import static io.bulkhead.lab.judge.RunBuilder.VIA_B;
import static io.bulkhead.lab.judge.RunBuilder.VIA_C;
import static io.bulkhead.lab.judge.RunBuilder.createFlow;
import static io.bulkhead.lab.judge.RunBuilder.createPath;
import static io.bulkhead.model.FlowState.DELETED;
import static io.bulkhead.model.FlowState.INSTALLED;
import static io.bulkhead.model.FlowState.PENDING;
import static io.bulkhead.model.FlowState.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.lab.evidence.PathRecord.TablePath;
import io.bulkhead.lab.evidence.StateRecord;
import io.bulkhead.lab.workload.Action;
import io.bulkhead.lab.workload.Change;
import io.bulkhead.lab.workload.Target;
import io.bulkhead.model.Diversity;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ViolationsTest {
    private static final TablePath HALF_OF_VIA_A = new TablePath("1", List.of("sa"), false);

    /** A correct run, until a test adds to it. */
    private final RunBuilder run = new RunBuilder().install(createFlow("f"), VIA_A, null);

    @ParameterizedTest
    @EnumSource
    void catchesEachKindOfViolation(Violation kind) {
        assertThat(run.judge().hasViolations()).isFalse();

        Report report = addViolation(kind).judge();

        assertThat(report.getViolationCounts()).containsKey(kind);
        assertThat(report.format()).contains("FAIL");
    }

    @Test
    void acceptsLossesAndRemovalsThatACutCauses() {
        run.cut(5000, "at")
                .addPacket("f", 5001, "1", LINK_DOWN, "sa", "at")
                .setPaths("f", 5100, HALF_OF_VIA_A, null)
                .addPacket("f", 5101, "1", NO_RULE, "sa")
                .setPaths("f", 5200, null, null)
                .addPacket("f", 5300, null, NO_RULE)
                .setPaths("f", 5400, VIA_B, null)
                .addPacket("f", 5401, "2", DELIVERED, "sb", "bt");

        assertThat(run.judge().getViolationCounts()).isEmpty();
    }

    @Test
    void acceptsTheRestorationOfBothPathsInOneMicrosecond() {
        run.cut(1000, "at")
                .setPaths("f", 1100, HALF_OF_VIA_A, null)
                .addEvent(1200, new Action.Repair(new Target.Links(List.of("at"))))
                .setPaths("f", 5000, HALF_OF_VIA_A, VIA_B)
                .setPaths("f", 5000, VIA_A, VIA_B);
        assertThat(run.judge().getViolationCounts()).doesNotContainKey(Violation.PATH_INCOMPLETE);

        run.setPaths("f", 5001, HALF_OF_VIA_A, VIA_B).setPaths("f", 5001, VIA_A, VIA_B);
        assertThat(run.judge().getViolationCounts()).containsKey(Violation.PATH_INCOMPLETE);
    }

    @Test
    void allowsForThePacketsTimeInFlight() {
        RunBuilder intercontinental = new RunBuilder().install(createFlow("f").setMaxLatencyUs(400_000), VIA_A, null);
        intercontinental.linkLatencyUs = 150_000;
        intercontinental
                .cut(6000, "at")
                .addPacket("f", 5860, "1", LINK_DOWN, "sa", "at")
                .addEvent(7000, new Action.Repair(new Target.Links(List.of("at"))))
                .addPacket("f", 6860, "1", DELIVERED, "sa", "at");
        assertThat(intercontinental.judge().getViolationCounts()).isEmpty();

        intercontinental.addPacket("f", 5600, "1", LINK_DOWN, "sa", "at");
        assertThat(intercontinental.judge().getViolationCounts())
                .containsOnlyKeys(Violation.UNEXPLAINED_LOSS, Violation.BYSTANDER_PACKET_LOST);
    }

    @Test
    void doesNotExpectTheSampleRateOfASlowFlow() {
        run.install(createFlow("g").setBandwidthKbps(1), VIA_B, null);
        run.packets.removeIf(packets -> packets.flowId().equals("g"));
        run.addPacket("g", 1000, "2", DELIVERED, "sb", "bt");

        assertThat(run.judge().getViolationCounts()).isEmpty();
    }

    @Test
    void repairedPathIsHealthyAgain() {
        run.cut(5000, "at")
                .addEvent(5500, new Action.Repair(new Target.Links(List.of("at"))))
                .setPaths("f", 8000, null, null)
                .addPacket("f", 8100, null, NO_RULE)
                .setPaths("f", 8200, VIA_B, null);

        assertThat(run.judge().getViolationCounts())
                .containsOnlyKeys(Violation.HEALTHY_PATH_REMOVED, Violation.UNEXPLAINED_LOSS);
    }

    @Test
    void acceptsADeleteAndTheReuseOfItsCapacity() {
        run.change("f", 5000, 2, null)
                .setPaths("f", 5010, null, null)
                .addPacket("f", 5011, null, NO_RULE)
                .removeState("f", END_MS)
                .setState("f", 5020, 2, DELETED);
        run.change("g", 5000, 1, createFlow("g"))
                .setPaths("g", 5010, VIA_A, null)
                .setState("g", END_MS, 1, INSTALLED);

        assertThat(run.judge().getViolationCounts()).isEmpty();
    }

    @Test
    void acceptsARefusalForCapacityLatencyOrDiversity() {
        run.refuse(createFlow("capacity").addExcludeDomains("b").addExcludeDomains("c"))
                .refuse(createFlow("latency").setMaxLatencyUs(199))
                .refuse(createFlow("srlg")
                        .setBandwidthKbps(1)
                        .addExcludeDomains("c")
                        .addDiversity(Diversity.SRLG));

        Report report = run.judge();

        assertThat(report.getViolationCounts()).isEmpty();
        assertThat(report.getUndeterminedCounts()).isEmpty();
    }

    @Test
    void catchesAFalseRefusalAtTime0ThatIsLaterInstalled() {
        run.refuse(createFlow("g")).setPaths("g", 9000, VIA_B, null).setState("g", END_MS, 1, INSTALLED);

        assertThat(run.judge().getViolationCounts()).containsOnlyKeys(Violation.FALSE_REFUSAL);
    }

    @Test
    void acceptsARequestThatTheEndOfTheRunInterrupts() {
        run.change("g", END_MS - 1000, 1, createFlow("g")).setState("g", END_MS, 1, PENDING);

        assertThat(run.judge().getViolationCounts()).isEmpty();
    }

    @Test
    void pendingFlowIsUndeterminedWithoutItsControllers() {
        run.addEvent(1000, new Action.Fail("t", Action.Failure.KILL, Action.ReplicaSelector.ALL));
        run.change("g", 2000, 1, createFlow("g")).setState("g", END_MS, 1, PENDING);

        Report report = run.judge();

        assertThat(report.getViolationCounts()).isEmpty();
        assertThat(report.getUndeterminedCounts()).containsOnlyKeys(Violation.FLOW_PENDING);
    }

    @Test
    void compromiseExemptsOnlyTheFlowsThatCrossTheDomain() {
        run.install(createFlow("g"), VIA_B, null)
                .addEvent(5000, new Action.Compromise("a", Behavior.BLACKHOLE, null, Lie.Costs.NEAR_ZERO))
                .addPacket("f", 5100, "1", DROPPED, "sa");
        assertThat(run.judge().getViolationCounts()).isEmpty();

        run.addPacket("g", 5100, "2", DROPPED, "sb");
        assertThat(run.judge().getViolationCounts())
                .containsOnlyKeys(Violation.UNEXPLAINED_LOSS, Violation.BYSTANDER_PACKET_LOST);
    }

    private RunBuilder addViolation(Violation kind) {
        return switch (kind) {
            case REQUEST_NOT_SENT -> apply(() -> run.changes.add(Change.delete(1000, "f")));
            case REQUEST_SENT_LATE ->
                apply(() -> run.change("f", 5000, 2, null).changes.set(0, Change.delete(1000, "f")));
            case REQUEST_NOT_IN_WORKLOAD ->
                apply(() -> run.change("f", 5000, 2, null).changes.clear());
            case UNRESOLVED_AT_TIME_0 -> run.removeState("f", -400);
            case FLOW_MISSING -> run.removeState("f", END_MS);
            case FLOW_PENDING -> run.setState("f", END_MS, 1, PENDING);
            case REVISION_LOST -> run.change("f", 5000, 2, createFlow("f"));
            case REVISION_NOT_INCREASING ->
                run.change("f", 5000, 1, createFlow("f").setPriority(1));
            case REVISION_NOT_REQUESTED -> run.setState("f", END_MS, 7, INSTALLED);
            case STATE_CONTRADICTS_REQUEST -> run.setState("f", END_MS, 1, DELETED);
            case REFUSED_WITHOUT_REASON -> apply(() -> run.states.add(new StateRecord(1, "f", 1, REFUSED, null)));
            case DELETED_FLOW_HAS_PATH -> run.change("f", 5000, 2, null).setState("f", END_MS, 2, DELETED);
            case PATH_MISSING -> run.install(createFlow("g").addDiversity(Diversity.LINK), VIA_B, null);
            case PATH_DOWN -> run.cut(5000, "at");
            case WRONG_ENDPOINTS ->
                run.change("f", 5000, 2, createFlow("f").setDestination("other"))
                        .setState("f", END_MS, 2, INSTALLED);
            case LATENCY_EXCEEDED -> run.install(createFlow("g").setMaxLatencyUs(199), VIA_B, null);
            case EXCLUDED_DOMAIN -> run.install(createFlow("g").addExcludeDomains("b"), VIA_B, null);
            case PATHS_NOT_DIVERSE ->
                run.install(createFlow("g").setBandwidthKbps(1).addDiversity(Diversity.SRLG), VIA_A, VIA_B);
            case WRONG_PROTECTION -> run.install(ProtectedFlowsTest.createProtectedFlow("g"), VIA_B, VIA_C);
            case COPY_MISSING ->
                run.install(ProtectedFlowsTest.createProtectedFlow("g"), VIA_C, ProtectedFlowsTest.COPY_VIA_B);
            case ACTIVE_OVERLOAD ->
                run.install(createFlow("g"), VIA_B, null)
                        .cut(5000, "bt")
                        .setPaths("g", 5010, VIA_A, null)
                        .setPaths("g", 5011, VIA_C, null);
            case RESERVATION_OVERLOAD -> run.install(createFlow("g").addDiversity(Diversity.LINK), VIA_C, VIA_A);
            case PATH_ID_REUSED -> run.setPaths("f", 5000, createPath("1", "sb", "bt"), null);
            case PATH_LOOP -> run.setPaths("f", 5000, createPath("2", "sa", "ab", "sb", "sc", "ct"), null);
            case PATH_NOT_CONTIGUOUS -> run.setPaths("f", 5000, createPath("2", "sa", "bt"), null);
            case PATH_INCOMPLETE -> run.setPaths("f", 5000, HALF_OF_VIA_A, null).setPaths("f", 5001, VIA_A, null);
            case HEALTHY_PATH_REMOVED -> run.setPaths("f", 5000, null, null).setPaths("f", 5001, VIA_A, null);
            case INSTALLED_BEFORE_PATH ->
                run.change("g", 5000, 1, createFlow("g").setPort(99)).setState("g", 5100, 1, INSTALLED);
            case PACKET_LINKS_MISMATCH -> run.addPacket("f", 5000, "1", DELIVERED, "sa", "ab", "bt");
            case PACKET_PATH_NOT_ACTIVE -> run.addPacket("f", 5000, "2", DELIVERED, "sb", "bt");
            case PACKET_CROSSED_FAILED_LINK -> run.cut(5000, "sa").addPacket("f", 6000, "1", DELIVERED, "sa", "at");
            case UNEXPLAINED_LOSS -> run.addPacket("f", 5000, "1", LINK_DOWN, "sa");
            case TOO_FEW_PACKETS -> apply(run.packets::clear);
            case BYSTANDER_PATH_CHANGED -> run.setPaths("f", 5000, VIA_B, null);
            case BYSTANDER_PACKET_LOST -> run.addPacket("f", 5000, "1", NO_RULE, "sa");
            case FALSE_REFUSAL -> run.refuse(createFlow("g").addDiversity(Diversity.SRLG));
            case PREEMPTED_WITHOUT_CONSENT ->
                apply(() -> run.states.add(new StateRecord(5_000_000, "f", 1, REFUSED, "preempted")));
            case PREEMPTED_WITHOUT_NEED ->
                apply(() -> run.install(createFlow("g").setPreemptible(true), VIA_B, null)
                        .states
                        .add(new StateRecord(5_000_000, "g", 1, REFUSED, "preempted")));
            case PREEMPTION_MISSED ->
                run.install(createFlow("g").setPreemptible(true), VIA_B, null)
                        .refuse(createFlow("h").setPriority(1).addExcludeDomains("c"));
            case DIRECTIONS_DIFFER ->
                run.install(createFlow("g").setBidirectional(true), VIA_B, null).setReversePath("g", -500, VIA_C);
            case GROUP_NOT_DIVERSE ->
                run.install(createFlow("g").setBandwidthKbps(1).setDiversityGroup("pair"), VIA_A, null)
                        .install(createFlow("h").setDiversityGroup("pair"), VIA_B, null);
            case SLOW_REROUTE -> run.cut(5000, "at").setPaths("f", 7001, VIA_B, null);
            case FALSE_REFUSAL_DURING_RUN ->
                run.change("g", 1000, 1, createFlow("g"))
                        .setState("g", 1100, 1, REFUSED)
                        .setPaths("g", 5100, VIA_B, null)
                        .setState("g", 5101, 1, INSTALLED)
                        .setState("g", END_MS, 1, INSTALLED);
        };
    }

    private RunBuilder apply(Runnable change) {
        change.run();
        return run;
    }
}
