package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.Report;
import io.bulkhead.simulator.ScriptedLiar.Script;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegionGrantOrderTest {
    /**
     * Domains p and q form a region, through which one flow fits. Both urgent flows try b, which has room for one and answers late. The other then finds the region's bottleneck held
     * by a less urgent flow.
     */
    @ParameterizedTest
    @CsvSource({"0/100 p, 200 p q", "0/1000 p, 200/100 p q"})
    void urgentRequestDisplacesAnAnsweredRequestOfTheTopGroup(String interior, String innerLink) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                Map.of("p", "middle", "q", "middle"),
                "0/100 b",
                interior,
                "100 a z",
                "200 a b z",
                "1000 a p",
                innerLink,
                "1000 q z");
        List<FlowSpec> flows = List.of(
                fixture.putFlow(fixture.createFlow("a", "z").setPriority(7), 0),
                fixture.putFlow(fixture.createFlow("a", "z").setPriority(7), 0),
                fixture.putFlow(fixture.createFlow("a", "z").addExcludeDomains("b"), 1_000));
        delayAnswers(fixture, "b");

        fixture.cutLink("a-z");
        fixture.runForMs(3_000);

        assertThat(flows).map(fixture::isForwarding).containsExactly(true, true, false);
    }

    /** The region hands the urgent flow up only once it has found d full. The top group could grant the detour before that. */
    @Test
    void flowThatLeavesItsRegionPrecedesALessUrgentOneOfTheTopGroup() {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                Map.of("a", "west", "b", "west", "d", "west"),
                "0/50 d",
                "100 a b e",
                "200 a d b",
                "900/100 a c b");
        List<FlowSpec> flows = List.of(
                fixture.putFlow(fixture.createFlow("a", "b").setPriority(7), 0),
                fixture.putFlow(fixture.createFlow("a", "e").addExcludeDomains("d"), 3_000));
        delayAnswers(fixture, "d");

        fixture.cutLink("a-b");
        fixture.runForMs(3_000);

        checkState(flows.stream().filter(fixture::isForwarding).count() == 1);
        assertThat(flows).map(fixture::isForwarding).containsExactly(true, false);
    }

    private static void delayAnswers(ChainFixture fixture, String domainId) {
        Script late = fixture.liar.getScript(domainId);
        late.reportFilter = report -> {
            fixture.scheduler.schedule(
                    100 * MS, () -> late.sendReport(Report.newBuilder().addAllReplies(report.getRepliesList())));
            return report.toBuilder().clearReplies().build();
        };
        // Without the domain's cuts, its parent cannot know which flows fit there.
        Report.Builder openCuts = Report.newBuilder();
        for (int index = 0; index < 64; index++) {
            openCuts.addCutsBuilder().setIndex(index).setGroups(ByteString.EMPTY);
        }
        late.sendReport(openCuts);
        fixture.runForMs(50);
    }
}
