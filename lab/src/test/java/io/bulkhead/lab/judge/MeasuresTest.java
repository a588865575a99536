package io.bulkhead.lab.judge;

import static io.bulkhead.lab.judge.RunBuilder.END_MS;
import static io.bulkhead.lab.judge.RunBuilder.VIA_A;
import static io.bulkhead.lab.judge.RunBuilder.VIA_B;
import static io.bulkhead.lab.judge.RunBuilder.VIA_C;
import static io.bulkhead.lab.judge.RunBuilder.createFlow;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.lab.evidence.PacketRecord.Outcome;
import io.bulkhead.lab.workload.Action;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MeasuresTest {
    private final RunBuilder run = new RunBuilder();

    @Test
    void outageEndsWithTheSwitchoverAndRerouteWithTheNewStandby() {
        run.install(createFlow("f").addDiversity(Diversity.LINK), VIA_A, VIA_B)
                .cut(5000, "at")
                .setPaths("f", 5020, VIA_B, null)
                .setPaths("f", 5300, VIA_B, VIA_C);

        Measures.Cut cut = measureCut();

        assertThat(cut.outageWithStandby().getPercentileMs(100)).isEqualTo(20);
        assertThat(cut.reroute().getPercentileMs(100)).isEqualTo(300);
    }

    @Test
    void secondCutAffectsAPathThatIsStillDown() {
        run.install(createFlow("f"), VIA_A, null)
                .cut(5000, "at")
                .cut(5100, "sa")
                .setPaths("f", 5300, VIA_B, null);

        assertThat(run.judge().getMeasures().cuts())
                .extracting(cut -> cut.reroute().getPercentileMs(100))
                .containsExactly(300.0, 200.0);
    }

    @Test
    void rightfulRefusalStopsTheTimer() {
        refuseAfterCut("sa", "sb", "sc");

        assertThat(measureCut().reroute().getPercentileMs(100)).isEqualTo(40);
        assertThat(measureCut().refusedCount()).isEqualTo(1);
    }

    @Test
    void falseRefusalDoesNotStopTheTimer(@TempDir Path directory) throws IOException {
        refuseAfterCut("sa");

        assertThat(measureCut().reroute().getPercentileMs(100)).isInfinite();
        run.judge().writeMeasures(directory);
        assertThat(directory.resolve("measures.json")).content().contains("\"inf\"", "false_refusal");
    }

    @Test
    void briefRefusalDoesNotStopTheTimer() {
        refuseAfterCut("sa");
        run.setPaths("f", 5900, VIA_B, null)
                .setState("f", 5901, 1, FlowState.INSTALLED)
                .setState("f", END_MS, 1, FlowState.INSTALLED);

        assertThat(measureCut().reroute().getPercentileMs(100)).isEqualTo(900);
    }

    @Test
    void measuresRequestsAndTheInitialLoad() {
        run.install(createFlow("f"), VIA_A, null)
                .change("f", 3000, 2, createFlow("f"))
                .setState("f", 3030, 2, FlowState.INSTALLED);

        Measures measures = run.judge().getMeasures();

        assertThat(measures.initialLoadUs()).isEqualTo(1_000_000);
        assertThat(measures.requestToAcknowledged().getPercentileMs(50)).isEqualTo(5);
        assertThat(measures.requestToInstalled().selectAll().getPercentileMs(50))
                .isEqualTo(30);
    }

    @Test
    void separatesRequestsBeforeTheCutFromThoseInTheStorm() {
        run.install(createFlow("f"), VIA_A, null).cut(5000, "at").setPaths("f", 5300, VIA_B, null);
        for (int timeMs : new int[] {4000, 5100, 6000}) {
            String id = "g" + timeMs;
            run.change(id, timeMs, 1, createFlow(id)).setState(id, timeMs + timeMs / 100, 1, FlowState.REFUSED);
        }
        Measures measures = run.judge().getMeasures();

        assertThat(measures.selectRequestsBeforeCut().getPercentileMs(100)).isEqualTo(40);
        assertThat(measures.selectRequestsDuringStorm(measures.cuts().get(0)).format())
                .isEqualTo("p50 51.0 ms, p99 51.0 ms, max 51.0 ms (n = 1)");
    }

    @Test
    void plotRisesWhenTheFlowIsRerouted() {
        run.install(createFlow("f"), VIA_A, null).cut(5000, "at").setPaths("f", 5300, VIA_B, null);

        // The time axis ends at 400 ms, so 300 ms is at x = 80 + 480.
        assertThat(RestorationPlot.formatSvg(measureCut())).contains("558,340 560,80");
    }

    @Test
    void measuresTheTimeToLeaveABlackhole() {
        run.install(createFlow("f"), VIA_A, null)
                .addEvent(5000, new Action.Compromise("a", Behavior.BLACKHOLE, null, Lie.Costs.NEAR_ZERO))
                .addPacket("f", 5100, "1", Outcome.DROPPED, "sa")
                .setPaths("f", 5700, VIA_B, null);

        Measures.Compromise compromise = run.judge().getMeasures().compromises().get(0);

        assertThat(compromise.transitCount()).isEqualTo(1);
        assertThat(compromise.timeToLeave().getPercentileMs(100)).isEqualTo(700);
    }

    @Test
    void percentilesAreNearestRank() {
        Durations durations = new Durations(LongStream.rangeClosed(1, 150).map(value -> 1000 * value));

        assertThat(durations.getPercentileMs(50)).isEqualTo(75);
        assertThat(durations.getPercentileMs(99)).isEqualTo(149);
    }

    private void refuseAfterCut(String... links) {
        run.install(createFlow("f"), VIA_A, null)
                .cut(5000, links)
                .setState("f", 5040, 1, FlowState.REFUSED)
                .setState("f", END_MS, 1, FlowState.REFUSED);
    }

    private Measures.Cut measureCut() {
        return run.judge().getMeasures().cuts().get(0);
    }
}
