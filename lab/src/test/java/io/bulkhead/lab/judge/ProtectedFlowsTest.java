package io.bulkhead.lab.judge;

import static io.bulkhead.lab.judge.RunBuilder.VIA_A;
import static io.bulkhead.lab.judge.RunBuilder.VIA_B;
import static io.bulkhead.lab.judge.RunBuilder.VIA_C;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.lab.evidence.PacketRecord;
import io.bulkhead.lab.evidence.PacketRecord.Outcome;
import io.bulkhead.lab.evidence.PathRecord.TablePath;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Protection;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The judge's checks of the flows whose two paths both carry packets. */
class ProtectedFlowsTest {
    static final TablePath COPY_VIA_B = new TablePath("2", VIA_B.links(), true, true);

    private final RunBuilder run = new RunBuilder();

    @Test
    void acceptsCopiesOnBothPaths() {
        installWithCopies();

        assertThat(findViolations()).isEmpty();
    }

    @Test
    void reportsLossOfSecondCopy() {
        installWithCopies();
        run.addPacket("f", 1_000, "2", Outcome.NO_RULE, "sb");

        assertThat(findViolations()).containsExactly(Violation.UNEXPLAINED_LOSS, Violation.BYSTANDER_PACKET_LOST);
    }

    @Test
    void reportsSecondCopyThatStopsWithinARecordOfTheFirst() {
        installWithCopies();
        run.packets.add(new PacketRecord("f", "1", 200, 5_000_000, 9_900_000, VIA_A.links(), Outcome.DELIVERED));
        run.packets.add(new PacketRecord("f", "2", 1, 5_000_000, 5_000_000, VIA_B.links(), Outcome.DELIVERED));

        assertThat(findViolations()).containsExactly(Violation.COPY_MISSING);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsRemovalOfTheSurvivingCopy(boolean keepsCutPath) {
        installWithCopies();
        run.cut(6_000, "at")
                .setPaths("f", 6_200, keepsCutPath ? VIA_A : null, null)
                .setPaths("f", 6_500, VIA_C, COPY_VIA_B);

        assertThat(findViolations()).containsExactly(Violation.HEALTHY_PATH_REMOVED);
    }

    @Test
    void acceptsRemovalOfTheCutCopy() {
        installWithCopies();
        run.cut(6_000, "at").setPaths("f", 6_200, VIA_B, null).setPaths("f", 6_500, VIA_C, COPY_VIA_B);

        assertThat(findViolations()).isEmpty();
    }

    @Test
    void countsSecondCopyAsActiveLoad() {
        installWithCopies();
        run.install(RunBuilder.createFlow("g"), RunBuilder.createPath("4", "sb", "bt"), null);

        assertThat(findViolations()).contains(Violation.ACTIVE_OVERLOAD);
    }

    @Test
    void expectsPacketsOfAReceiverOnlyWhileItHasAPath() {
        FlowSpec stream = RunBuilder.createFlow("f")
                .clearDestination()
                .addDestinations("destination")
                .setGroupIp(239 << 24 | 1)
                .build();
        run.load(stream.toBuilder())
                .setPaths("f/destination", -500, VIA_A, null)
                .setState("f/destination", -400, 1, FlowState.INSTALLED)
                .cut(2_000, "sa", "sb", "sc")
                .setPaths("f/destination", 2_100, null, null)
                .setState("f/destination", 2_200, 1, FlowState.REFUSED)
                .setState("f/destination", RunBuilder.END_MS, 1, FlowState.REFUSED);
        run.packets.add(new PacketRecord("f/destination", "1", 20, 0, 950_000, VIA_A.links(), Outcome.DELIVERED));
        assertThat(findViolations()).containsExactly(Violation.TOO_FEW_PACKETS);

        run.packets.add(
                new PacketRecord("f/destination", "1", 19, 1_000_000, 1_900_000, VIA_A.links(), Outcome.DELIVERED));
        assertThat(findViolations()).isEmpty();
    }

    private void installWithCopies() {
        run.install(createProtectedFlow("f"), VIA_A, COPY_VIA_B);
        run.packets.add(new PacketRecord("f", "2", 200, 0, 4_900_000, VIA_B.links(), Outcome.DELIVERED));
    }

    static FlowSpec.Builder createProtectedFlow(String id) {
        return RunBuilder.createFlow(id).addDiversity(Diversity.LINK).setProtection(Protection.ONE_PLUS_ONE);
    }

    private Set<Violation> findViolations() {
        return run.judge().getViolationCounts().keySet();
    }
}
