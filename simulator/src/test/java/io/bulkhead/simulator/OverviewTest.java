package io.bulkhead.simulator;

import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.AlarmRecord;
import io.bulkhead.protocol.DomainStatus;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.Evidence;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.GetAlarms;
import io.bulkhead.protocol.GetOverview;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.LinkStatus;
import io.bulkhead.protocol.MemberStatus;
import io.bulkhead.protocol.Overview;
import io.bulkhead.protocol.SetQuarantine;
import io.bulkhead.simulator.OperationsClient.Target;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What operators see of domains, links and alarms. */
class OverviewTest {
    private Simulation simulation = new PlanFixture(1).simulation;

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
    void marksDrainedDomainOfARegion() {
        simulation = new ContainmentFixture(
                        ContainmentFixture.createDiamond(500, 1),
                        Map.of("a", "west", "b", "west", "c", "east", "e", "east"))
                .simulation;
        OperationsClient client = new OperationsClient(simulation);
        Target target = new Target(Element.Kind.DOMAIN, "b", null);

        client.setDrain(target, true);
        assertThat(getOverview().getMembersList())
                .filteredOn(member -> member.getStatus().getDrained())
                .map(MemberStatus::getId)
                .containsExactly("b");

        client.setDrain(target, false);
        assertThat(getOverview().getMembersList())
                .noneMatch(member -> member.getStatus().getDrained());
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cutThatReplacesAnotherRaisesNewAlarm(boolean isInRegion) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> switches = builder.addDomain("a", 2);
        builder.addLink(switches.get(0), builder.addDomain("b", 1).get(0), 100, WIDE_KBPS, List.of());
        builder.addLink(switches.get(0), builder.addDomain("c", 1).get(0), 100, WIDE_KBPS, List.of());
        List<String> links = Stream.generate(
                        () -> builder.addLink(switches.get(0), switches.get(1), 100, WIDE_KBPS, List.of()))
                .limit(3)
                .toList();
        simulation = Simulation.start(
                new Scheduler(1, null),
                builder.build(),
                isInRegion ? Map.of("a", "r1", "b", "r1") : Map.of(),
                DomainWrapper.NONE,
                ParentMode.MODEL);
        simulation.fabric().setLinkCut(links.get(0), true, MILLISECOND_NS);
        simulation.fabric().setLinkCut(links.get(1), true, MILLISECOND_NS);
        simulation.scheduler().runFor(3 * SECOND_NS);
        long firstId = getAlarmId("interior_link_down");

        simulation.fabric().setLinkCut(links.get(1), false, MILLISECOND_NS);
        simulation.cluster().getGroup("a").injectFault(Group.Fault.KILL, SECOND_NS, false);
        simulation.scheduler().runFor(15 * SECOND_NS);
        assertThat(getAlarmId("interior_link_down"))
                .as("after a repair and a failover")
                .isEqualTo(firstId);

        simulation.cluster().getGroup("a").injectFault(Group.Fault.KILL, SECOND_NS, true);
        simulation.fabric().setLinkCut(links.get(0), false, MILLISECOND_NS);
        simulation.fabric().setLinkCut(links.get(2), true, MILLISECOND_NS);
        simulation.scheduler().runFor(15 * SECOND_NS);

        assertThat(getAlarmId("interior_link_down")).isGreaterThan(firstId);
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
