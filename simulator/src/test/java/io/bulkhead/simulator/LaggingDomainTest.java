package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.Report;
import io.bulkhead.simulator.cluster.Group;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A domain with a backlog reports regularly, and acknowledges late. The flows that start or end in it only wait. */
class LaggingDomainTest {
    private final ChainFixture fixture = new ChainFixture("200 a b c e", "2000 a y e", "200 b f", "200 b g");

    @ParameterizedTest
    @CsvSource({"a, 2000", "a, 4000", "a, 8000", "e, 2000", "e, 4000", "e, 8000", "a e, 2000", "a e, 4000"})
    void flowIsInstalledWithoutARefusal(String domainIds, int lagMs) {
        for (String id : domainIds.split(" ", -1)) {
            delayReports(id, lagMs);
        }
        fixture.runForMs(lagMs);

        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 0);
        Set<String> refusals = recordRefusals(flow);
        fixture.runForMs(6 * lagMs);

        assertThat(refusals).isEmpty();
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(fixture.getParentMetric("bulkhead_failed_routes_total")).isZero();
        assertThat(fixture.isRoutedThrough(flow, "c")).isTrue();
    }

    /** The flow is refused after one deadline, since a liar looks the same. Its retry then waits. */
    @ParameterizedTest
    @ValueSource(ints = {1_200, 2_000, 4_000})
    void flowThatNeedsALaggingTransitDomainIsInstalled(int lagMs) {
        delayReports("c", lagMs);
        fixture.runForMs(lagMs);

        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e").addExcludeDomains("y"), 4_000 + 4 * lagMs);

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "e"})
    void flowIsRefusedOnceTheDomainFallsSilent(String domainId) {
        delayReports(domainId, 4_000);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 500);

        fixture.cluster.getGroup(domainId).injectFault(Group.Fault.PAUSE, 60_000 * MS, true);
        // The delayed reports still arrive.
        fixture.runForMs(4_000 + 3_500);

        assertThat(fixture.getRecord(flow).getRefusal().getReason()).isEqualTo(RefusalReason.DOMAIN_UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "e"})
    void domainThatOnlyReportsCannotKeepAFlowPending(String domainId) {
        delayReports(domainId, 3_600_000);

        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 25_000);

        assertThat(fixture.getRecord(flow).getRefusal().getReason()).isEqualTo(RefusalReason.DOMAIN_UNAVAILABLE);
    }

    /** An empty report takes the position of each delayed one. */
    private void delayReports(String domainId, long delayMs) {
        ScriptedLiar.Script script = fixture.liar.getScript(domainId);
        script.reportFilter = report -> {
            fixture.scheduler.schedule(delayMs * MS, () -> script.sendReport(report.toBuilder()));
            return Report.getDefaultInstance();
        };
    }

    private Set<String> recordRefusals(FlowSpec flow) {
        Set<String> details = new TreeSet<>();
        fixture.repeatTask(10, () -> {
            FlowRecord record = fixture.getRecord(flow);
            if (record != null && record.hasRefusal()) {
                details.add(record.getRefusal().getDetail());
            }
        });
        return details;
    }
}
