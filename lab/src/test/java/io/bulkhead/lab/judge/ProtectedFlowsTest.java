package io.bulkhead.lab.judge;

import static io.bulkhead.lab.judge.RunBuilder.VIA_A;
import static io.bulkhead.lab.judge.RunBuilder.VIA_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.lab.evidence.PacketRecord;
import io.bulkhead.lab.evidence.PacketRecord.Outcome;
import io.bulkhead.lab.evidence.PathRecord.TablePath;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.Protection;
import java.util.Set;
import org.junit.jupiter.api.Test;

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
    void countsSecondCopyAsActiveLoad() {
        installWithCopies();
        run.install(RunBuilder.createFlow("g"), RunBuilder.createPath("4", "sb", "bt"), null);

        assertThat(findViolations()).contains(Violation.ACTIVE_OVERLOAD);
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
