package io.bulkhead.simulator;

import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.protocol.AlarmRecord;
import io.bulkhead.protocol.DomainStatus;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.Evidence;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.GetAlarms;
import io.bulkhead.protocol.GetOverview;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.LinkStatus;
import io.bulkhead.protocol.Overview;
import io.bulkhead.protocol.SetQuarantine;
import io.bulkhead.simulator.OperationsClient.Target;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What operators see of domains, links and alarms. */
class OverviewTest {
    private final PlanFixture fixture = new PlanFixture(1);
    private final Simulation simulation = fixture.simulation;

    @Test
    void marksDrainedDomainsAndLinksOfDrainedSrlg() {
        OperationsClient client = new OperationsClient(simulation);
        client.setDrain(new Target(Element.Kind.SRLG, "duct", null), true);
        client.setDrain(new Target(Element.Kind.DOMAIN, "d", null), true);

        Overview overview = getOverview();

        assertThat(overview.getLinksList()).filteredOn(LinkStatus::getDrained).hasSize(2);
        assertThat(overview.getDomainsList())
                .filteredOn(DomainStatus::getDrained)
                .hasSize(1);
    }

    @Test
    void newEvidenceIsKeptWholeAndRaisesNewAlarm() {
        quarantineDomain("planned work");
        long firstId = getAlarmId("domain_quarantined");
        quarantineDomain("planned work");
        assertThat(getAlarmId("domain_quarantined")).isEqualTo(firstId);

        quarantineDomain("x".repeat(500));

        assertThat(getOverview().getDomainsList())
                .flatMap(DomainStatus::getEvidenceList)
                .map(Evidence::getDetail)
                .containsExactly("x".repeat(500));
        assertThat(getAlarmId("domain_quarantined")).isGreaterThan(firstId);
    }

    private void quarantineDomain(String reason) {
        sendRequest(GatewayMessage.newBuilder()
                .setSetQuarantine(SetQuarantine.newBuilder()
                        .setDomain("b")
                        .setQuarantined(true)
                        .setReason(reason)));
    }

    private Overview getOverview() {
        return sendRequest(GatewayMessage.newBuilder().setGetOverview(GetOverview.getDefaultInstance()))
                .getOverview();
    }

    private long getAlarmId(String kind) {
        return sendRequest(GatewayMessage.newBuilder().setGetAlarms(GetAlarms.getDefaultInstance()))
                .getAlarmList()
                .getAlarmsList()
                .stream()
                .filter(alarm -> alarm.getKind().equals(kind) && alarm.getClearedAtMs() == 0)
                .mapToLong(AlarmRecord::getId)
                .findAny()
                .orElseThrow();
    }

    private LeaderMessage sendRequest(GatewayMessage.Builder request) {
        List<LeaderMessage> replies = new ArrayList<>();
        simulation.getOperator().sendRequest(request, replies::add);
        simulation.scheduler().runFor(SECOND_NS);
        return replies.get(0);
    }
}
