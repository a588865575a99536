package io.bulkhead.controller.domain;

import static io.bulkhead.controller.domain.DomainFixture.CAPACITY_KBPS;
import static io.bulkhead.controller.domain.DomainFixture.DESTINATION;
import static io.bulkhead.controller.domain.DomainFixture.SOURCE;
import static io.bulkhead.controller.domain.DomainFixture.WEST;
import static io.bulkhead.controller.domain.DomainFixture.createLocalIngress;
import static io.bulkhead.controller.domain.DomainFixture.createMatch;
import static io.bulkhead.controller.domain.DomainFixture.createPath;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.domain.FakeDataPlane.IngressRule;
import io.bulkhead.controller.domain.state.Damper;
import io.bulkhead.controller.domain.state.SwitchResources;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.RuleId;
import io.bulkhead.openflow.SwitchCapacity;
import io.bulkhead.openflow.SwitchCapacity.RejectedRule;
import io.bulkhead.protocol.Bottleneck;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.Inspection;
import io.bulkhead.protocol.LegQuery;
import io.bulkhead.protocol.LivePath;
import io.bulkhead.protocol.Report;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LocalRoutingTest {
    private static final long KEY = 1;

    private final DomainFixture domain = new DomainFixture();

    @Test
    void inspectionOmitsLocalPathUntilTheOneThatItReplacesIsGone() {
        long legId = domain.reserve(KEY, 600, DomainFixture.SOURCE, DomainFixture.DESTINATION)
                .get(0);
        domain.apply(createLocalIngress(KEY, 1, 600).addPaths(DomainFixture.createPath(1, legId, DataPlane.NO_LABEL)));
        domain.send(Commands.newBuilder().addIngresses(createLocalIngress(KEY, 2, 700)));
        for (int count = 0; count < 100 && domain.getRule(KEY).active().version() == 1; count++) {
            domain.dataPlane.confirmNextFlush();
            domain.runUntilIdle(true, false);
        }

        domain.send(Commands.newBuilder()
                .addInspections(
                        Inspection.newBuilder().addLegs(LegQuery.newBuilder().setFirstLegId(legId))));
        domain.runFor(1_000_000_000);

        assertThat(domain.collect(Report::getInspectionRepliesList)
                        .get(0)
                        .getLegs(0)
                        .getBottlenecksList())
                .map(Bottleneck::getAvailableKbps)
                .containsOnly((long) DomainFixture.CAPACITY_KBPS);
    }

    @Test
    void removalWaitsForFencedSwitchThatIsBeingSynchronized() {
        domain.apply(createLocalIngress(KEY, 1, 100));
        DataPlane.Listener listener = domain.dataPlane.getListener();
        listener.onSwitchUnavailable(0, "is disconnected");
        IntStream.rangeClosed(1, 3).forEach(branch -> listener.onPortStatus(branch, 1, false));
        domain.settle();

        listener.onTablesRead(0, () -> {
            throw new AssertionError("the log is current, so no rule is adopted");
        });
        domain.apply(Commands.newBuilder().addRemovedFlows(KEY));
        assertThat(domain.collect(Report::getRemovedFlowsList)).isEmpty();

        listener.onSwitchReady(0);
        domain.settle();
        assertThat(domain.collect(Report::getRemovedFlowsList)).containsExactly(KEY);
    }

    @Test
    void removalWaitsWhileNoReadySwitchLiesOnThePath() {
        domain.apply(createLocalIngress(KEY, 1, 100));
        DataPlane.Listener listener = domain.dataPlane.getListener();
        for (int branch = 1; branch < DomainFixture.LAST_SWITCH; branch++) {
            listener.onPortStatus(branch, 1, false);
            listener.onPortStatus(branch, DomainFixture.LAST_SWITCH + 1, false);
        }
        IntStream.rangeClosed(0, DomainFixture.LAST_SWITCH)
                .forEach(number -> listener.onSwitchUnavailable(number, "is disconnected"));
        domain.settle();

        domain.apply(Commands.newBuilder().addRemovedFlows(KEY));
        assertThat(domain.collect(Report::getFencedFlowsList)).isEmpty();

        listener.onSwitchReady(DomainFixture.LAST_SWITCH);
        domain.settle();
        assertThat(domain.collect(Report::getFencedFlowsList)).containsExactly(KEY);
        assertThat(domain.collect(Report::getRemovedFlowsList)).isEmpty();

        listener.onSwitchReady(0);
        domain.settle();
        assertThat(domain.collect(Report::getRemovedFlowsList)).containsExactly(KEY);
    }

    @Test
    void switchWhoseLinksWereJustRepairedDoesNotSeemDead() {
        domain.apply(DomainFixture.createIngress(KEY, 1, 100));
        IntStream.rangeClosed(1, 3).forEach(branch -> domain.setBranchUp(branch, false));
        IntStream.rangeClosed(1, 3).forEach(branch -> domain.setBranchUp(branch, true));
        domain.dataPlane.getListener().onSwitchUnavailable(0, "is disconnected");
        domain.settle();

        domain.apply(Commands.newBuilder().addRemovedFlows(KEY));

        assertThat(domain.collect(Report::getRemovedFlowsList)).isEmpty();
    }

    @Test
    void changesQueueClassWithPriority() {
        domain.apply(createLocalIngress(KEY, 1, 100));
        assertThat(domain.getRule(KEY).queueClass()).isEqualTo(QueueClasses.BULK);

        Ingress.Builder raised = createLocalIngress(KEY, 2, 100);
        raised.getSpecBuilder().setPriority(7);
        domain.apply(raised);

        assertThat(domain.getRule(KEY).queueClass()).isEqualTo(QueueClasses.EXPEDITED);
    }

    @Test
    void keepsPathWhoseNewQueueTheSwitchRejects() {
        domain.apply(createLocalIngress(KEY, 1, 100));
        IngressRule rule = domain.getRule(KEY);
        RuleId id = new RuleId.IngressId(createMatch(KEY), rule.active().version());
        List<RejectedRule> rules = List.of(new RejectedRule(id, "BAD_ACTION/BAD_QUEUE", false, true));

        domain.dataPlane.getListener().onSwitchCapacity(0, new SwitchCapacity(100, 100, 100, 100, rules));
        domain.settle();

        assertThat(domain.getRule(KEY)).isEqualTo(rule);
    }

    @Test
    void keepsOldRevisionWhileSwitchRejectsItsReplacement() {
        domain.apply(createLocalIngress(KEY, 1, 100));
        IngressRule oldRule = domain.getRule(KEY);
        domain.send(Commands.newBuilder().addIngresses(createLocalIngress(KEY, 2, 200)));
        for (int count = 0; count < 100 && domain.getRule(KEY).equals(oldRule); count++) {
            domain.dataPlane.confirmNextFlush();
            domain.runUntilIdle(true, false);
        }
        RuleId id = new RuleId.IngressId(
                createMatch(KEY), domain.getRule(KEY).active().version());
        List<RejectedRule> rules = List.of(new RejectedRule(id, "METER_MOD_FAILED/BAD_RATE", false, true));

        domain.dataPlane.getListener().onSwitchCapacity(0, new SwitchCapacity(100, 100, 100, 100, rules));
        assertThat(domain.getRule(KEY)).isEqualTo(oldRule);
        domain.dataPlane.getListener().onSwitchCapacity(0, SwitchCapacity.UNLIMITED);
        domain.runFor(SwitchResources.REJECTION_TIMEOUT_NS / 2);
        assertThat(domain.getRule(KEY)).isEqualTo(oldRule);
        assertThat(domain.getStatus(KEY).getRefusal().getReason()).isEqualTo(RefusalReason.NO_CAPACITY);
        assertThat(domain.collect(Report::getIngressesList)).allMatch(status -> status.getRevision() == 1);

        domain.runFor(SwitchResources.REJECTION_TIMEOUT_NS);
        assertThat(domain.getRule(KEY).rateKbps()).isEqualTo(200);
    }

    @Test
    void reportsOnlyFinalStatusOfNewFlow() {
        domain.apply(createLocalIngress(KEY, 1, 100, Diversity.NODE));

        assertThat(domain.collect(Report::getIngressesList)).hasSize(1);
        assertThat(domain.getStatus(KEY).getPathsList())
                .extracting(LivePath::getLatencyUs)
                .containsExactly(200, 400);
        assertThat(domain.getRule(KEY).active().start().endpoint()).isEqualTo(DESTINATION);
    }

    @Test
    void keepsSurvivorAndReplacesStandbyWithoutParent() {
        domain.apply(createLocalIngress(KEY, 1, 100, Diversity.NODE));
        long standbyVersion = domain.getStatus(KEY).getPaths(1).getVersion();
        domain.controller.getParentHandler().onDisconnected(domain.parent);
        domain.setBranchUp(1, false);
        domain.settle();

        IngressRule rule = domain.getRule(KEY);
        assertThat(rule.active().version()).isEqualTo(standbyVersion);
        assertThat(domain.traceOutPorts(Objects.requireNonNull(rule.standby()).start()))
                .containsExactly(4, 5);
    }

    @Test
    void givesDisconnectedFlowOnePathAndNewFlowNone() {
        domain.apply(createLocalIngress(KEY, 1, 100, Diversity.LINK));
        domain.setBranchUp(1, false);
        domain.setBranchUp(2, false);
        domain.apply(createLocalIngress(2, 1, 100, Diversity.LINK));

        assertThat(domain.traceActiveBranch(KEY)).isEqualTo(3);
        assertThat(domain.getStatus(KEY).getRefusal().getReason()).isEqualTo(RefusalReason.NO_DIVERSE_PATH);
        assertThat(domain.getStatus(2).getRefusal().getReason()).isEqualTo(RefusalReason.NO_DIVERSE_PATH);
        assertThat(domain.dataPlane.ingresses).containsOnlyKeys(createMatch(KEY));
    }

    @Test
    void keepsOldRevisionForwardingWhenNewOneIsRefused() {
        domain.apply(createLocalIngress(KEY, 1, 100, Diversity.LINK));
        domain.apply(createLocalIngress(KEY, 2, 2 * CAPACITY_KBPS, Diversity.LINK));
        assertThat(domain.getStatus(KEY)).returns(2L, IngressStatus::getEpoch).returns(1L, IngressStatus::getRevision);
        assertThat(domain.getStatus(KEY).getRefusal().getReason()).isEqualTo(RefusalReason.NO_CAPACITY);

        domain.setBranchUp(1, false);
        domain.settle();
        assertThat(domain.traceActiveBranch(KEY)).isEqualTo(2);
        assertThat(domain.getRule(KEY).rateKbps()).isEqualTo(100);
    }

    @Test
    void givesLastCapacityToHighestPriority() {
        Ingress.Builder urgent = createLocalIngress(2, 1, CAPACITY_KBPS);
        urgent.getSpecBuilder().setPriority(7);
        domain.apply(createLocalIngress(KEY, 1, CAPACITY_KBPS));
        domain.apply(urgent);
        domain.setBranchUp(1, false);
        domain.setBranchUp(2, false);
        domain.settle();

        assertThat(domain.traceActiveBranch(2)).isEqualTo(3);
        assertThat(domain.getStatus(KEY).getRefusal().getReason()).isEqualTo(RefusalReason.NO_CAPACITY);
    }

    @Test
    void leavesFreedCapacityToTheParentAndRetriesRefusedFlowWithoutIt() {
        for (long key = 1; key <= 4; key++) {
            domain.apply(createLocalIngress(key, 1, CAPACITY_KBPS));
        }
        domain.runFor(1_000_000_000);
        assertThat(domain.collect(Report::getIngressesList))
                .filteredOn(IngressStatus::hasRefusal)
                .hasSize(1);

        domain.apply(Commands.newBuilder().addRemovedFlows(2));
        domain.runFor(200_000_000);
        assertThat(domain.getStatus(4).hasRefusal()).isTrue();

        domain.controller.getParentHandler().onDisconnected(domain.parent);
        domain.runFor(200_000_000);
        assertThat(domain.traceActiveBranch(4)).isEqualTo(2);
        domain.welcome(2);
        domain.runFor(200_000_000);
        assertThat(domain.getStatus(4).hasRefusal()).isFalse();
    }

    @Test
    void usesRepairedLinkAfterDelayThatGrowsWithFlaps() {
        domain.setBranchUp(2, false);
        domain.setBranchUp(3, false);
        domain.apply(createLocalIngress(KEY, 1, 100));
        for (long delayNs = Damper.INITIAL_DELAY_NS; delayNs <= 4 * Damper.INITIAL_DELAY_NS; delayNs *= 2) {
            domain.setBranchUp(1, false);
            domain.settle();
            domain.setBranchUp(1, true);
            domain.runFor(delayNs - 20_000_000);
            assertThat(domain.dataPlane.ingresses).isEmpty();
            domain.runFor(20_000_000);
            assertThat(domain.traceActiveBranch(KEY)).isOne();
        }
    }

    @Test
    void repairsOfferedPathLocallyWhenItsRouteFails() {
        Ingress.Builder ingress = createLocalIngress(KEY, 1, 100);
        domain.apply(ingress.addPaths(
                createPath(1, domain.reserve(KEY, 100, SOURCE, WEST).get(0), 100)));
        assertThat(domain.getRule(KEY).active().start().outPort()).isEqualTo(WEST);

        domain.apply(Commands.newBuilder().addFailedRoutes(100));
        assertThat(domain.traceActiveBranch(KEY)).isOne();
    }

    @Test
    void refusesFlowWithinOneSwitchWhenThatSwitchDies() {
        Ingress.Builder ingress = createLocalIngress(KEY, 1, 100, Diversity.NODE);
        ingress.getSpecBuilder().setDestination(ingress.getSpec().getSource());
        domain.apply(ingress);
        assertThat(domain.getStatus(KEY).getPathsList()).hasSize(1);

        domain.dataPlane.getListener().onSwitchUnavailable(0, "connection closed");
        for (int branch = 1; branch < DomainFixture.LAST_SWITCH; branch++) {
            domain.dataPlane.getListener().onPortStatus(branch, 1, false);
        }
        domain.settle();
        assertThat(domain.getStatus(KEY).getPathsList()).isEmpty();
        assertThat(domain.getStatus(KEY).getRefusal().getDetail()).endsWith("is down");
    }

    @Test
    void refusesFlowThatExcludesItsOwnDomain() {
        Ingress.Builder ingress = createLocalIngress(KEY, 1, 100);
        ingress.getSpecBuilder().addExcludeDomains("grid");
        domain.apply(ingress);

        assertThat(domain.getStatus(KEY).getRefusal().getDetail()).contains("exclude_domains", "grid");
    }
}
