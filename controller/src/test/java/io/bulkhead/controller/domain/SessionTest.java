package io.bulkhead.controller.domain;

import static io.bulkhead.controller.domain.DomainFixture.EAST;
import static io.bulkhead.controller.domain.DomainFixture.LAST_SWITCH;
import static io.bulkhead.controller.domain.DomainFixture.SOUTH;
import static io.bulkhead.controller.domain.DomainFixture.WEST;
import static io.bulkhead.controller.domain.DomainFixture.createLocalIngress;
import static io.bulkhead.controller.domain.DomainFixture.getLast;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.DomainSettings;
import io.bulkhead.controller.domain.DomainFixture.ParentConnection;
import io.bulkhead.controller.domain.FakeDataPlane.RouteKey;
import io.bulkhead.controller.domain.state.Damper;
import io.bulkhead.controller.uplink.Uplink;
import io.bulkhead.model.Diversity;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.Probe;
import io.bulkhead.protocol.Report;
import org.junit.jupiter.api.Test;

class SessionTest {
    private final DomainFixture domain = new DomainFixture();

    @Test
    void restoresIdenticalRulesAndReportsThemInHello() {
        Hop hop = domain.installTransitHop(100, 100);
        domain.apply(createLocalIngress(1, 1, 100, Diversity.LINK));
        IngressStatus status = domain.getStatus(1);
        FakeDataPlane previous = domain.dataPlane;

        domain.failOver();
        assertThat(domain.dataPlane.segments).isEqualTo(previous.segments);
        assertThat(domain.dataPlane.hops).isEqualTo(previous.hops);
        assertThat(domain.dataPlane.ingresses).isEqualTo(previous.ingresses);

        domain.connectSwitches(0, 1, 2, 3, 4);
        domain.welcome(1);
        domain.runFor(1_000_000_000);
        Hello hello = getLast(domain.getHellos());
        assertThat(hello.getChildTerm()).isEqualTo(2);
        assertThat(hello.getHopsList()).containsExactly(hop);
        assertThat(hello.getReport().getIngressesList()).containsExactly(status);
        assertThat(domain.dataPlane.segments).isEqualTo(previous.segments);
        assertThat(domain.dataPlane.ingresses).isEqualTo(previous.ingresses);
    }

    @Test
    void sendsHelloWithoutSwitchThatNeverConnects() {
        domain.failOver();
        domain.welcome(1);
        domain.runFor(2 * DomainSettings.DEFAULTS.connectTimeoutNs());
        domain.connectSwitches(0, 1, 2, 3);
        domain.runFor(DomainSettings.DEFAULTS.connectTimeoutNs() / 2);
        assertThat(domain.getHellos()).isEmpty();

        domain.runFor(DomainSettings.DEFAULTS.connectTimeoutNs() / 2);
        assertThat(domain.getPortStatus(EAST).getDown()).isFalse();
        assertThat(domain.getPortStatus(EAST).getSentToken()).isZero();

        domain.connectSwitches(LAST_SWITCH);
        domain.settle();
        assertThat(domain.getPortStatus(EAST).getSentToken()).isNotZero();
        assertThat(getLast(domain.getReports()).hasCosts()).isTrue();
    }

    @Test
    void raisesAlarmUntilSwitchThatRejectedChangeIsReady() {
        domain.dataPlane.getListener().onSwitchUnavailable(1, DataPlane.Listener.REJECTED_CHANGE + "TABLE_FULL");
        domain.settle();
        assertThat(getLast(domain.getReports()).getAlarms().getAlarmsList())
                .filteredOn(alarm -> alarm.getKind().equals("switch_rejected_change"))
                .singleElement()
                .returns("interior", alarm -> alarm.getSubject())
                .satisfies(alarm -> assertThat(alarm.getDetail()).endsWith("TABLE_FULL"));

        domain.connectSwitches(1);
        domain.settle();
        assertThat(getLast(domain.getReports()))
                .matches(Report::hasAlarms)
                .returns(0, report -> report.getAlarms().getAlarmsCount());
    }

    @Test
    void sendsNoHelloWithoutCommit() {
        domain.welcome(2);
        domain.runUntilIdle(false, true);

        assertThat(domain.parent.messages).isEmpty();
    }

    @Test
    void rejectsLowerParentTermAfterFailover() {
        domain.welcome(5);
        domain.settle();
        domain.failOver();
        domain.connectSwitches(0, 1, 2, 3, 4);
        domain.welcome(4);
        domain.apply(createLocalIngress(1, 1, 100));

        assertThat(domain.parent.messages)
                .map(message -> message.getStaleWelcome().getHighestParentTerm())
                .containsExactly(5L);
        assertThat(domain.dataPlane.ingresses).isEmpty();
    }

    @Test
    void dropsHoldsButNoRuleWhenSessionIsReplaced() {
        domain.installTransitHop(100, 100);
        domain.reserve(1, 100, WEST, SOUTH);
        ParentConnection previous = domain.parent;
        domain.welcome(2);
        domain.runFor(1_000_000_000);

        assertThat(previous.isClosed).isTrue();
        assertThat(domain.getMetric("holds")).isZero();
        assertThat(domain.dataPlane.hops).hasSize(1);
    }

    @Test
    void closesSessionWhenBacklogExceedsLimit() {
        domain.parent.isWritable = false;
        for (int count = 0; count <= Uplink.MAX_BACKLOG; count++) {
            assertThat(domain.parent.isClosed).isFalse();
            domain.send(Commands.newBuilder());
        }
        assertThat(domain.parent.isClosed).isTrue();
    }

    @Test
    void sendsProbesAndReportsAllButBackgroundArrivals() {
        domain.dataPlane.getListener().onProbe(7);
        domain.dataPlane.getListener().onProbe(0);
        domain.apply(Commands.newBuilder()
                .addProbes(Probe.newBuilder().setRouteLabel(100).setExitPort(EAST)));

        assertThat(domain.dataPlane.sentProbes).containsExactly(new RouteKey(EAST, 100));
        assertThat(domain.collect(Report::getReceivedProbesList)).containsExactly(7L);
    }

    @Test
    void exchangesTokensAndRenewsThemWhenPortReturns() {
        long firstToken = domain.getPortStatus(EAST).getSentToken();
        domain.receiveFrame(EAST, NeighbourMessage.newBuilder().setToken(42).setReplyRequested(true));
        domain.settle();
        assertThat(domain.getPortStatus(EAST).getReceivedToken()).isEqualTo(42);
        assertThat(getLast(domain.dataPlane.sentFrames).message().getToken()).isEqualTo(firstToken);

        domain.dataPlane.getListener().onPortStatus(LAST_SWITCH, EAST, false);
        domain.settle();
        assertThat(domain.getPortStatus(EAST).getDown()).isTrue();
        domain.dataPlane.getListener().onPortStatus(LAST_SWITCH, EAST, true);
        domain.settle();
        assertThat(domain.getPortStatus(EAST).getSentToken()).isZero();
        domain.runFor(Damper.INITIAL_DELAY_NS);
        assertThat(domain.getPortStatus(EAST).getSentToken()).isNotIn(0L, firstToken);
        assertThat(domain.getPortStatus(EAST).getReceivedToken()).isZero();
    }

    @Test
    void renewsTokenAfterFlapWithinOneStep() {
        long firstToken = domain.getPortStatus(EAST).getSentToken();

        domain.dataPlane.getListener().onPortStatus(LAST_SWITCH, EAST, false);
        domain.dataPlane.getListener().onPortStatus(LAST_SWITCH, EAST, true);
        domain.settle();

        assertThat(domain.getPortStatus(EAST).getDown()).isFalse();
        assertThat(domain.getPortStatus(EAST).getSentToken()).isZero();
        domain.runFor(Damper.INITIAL_DELAY_NS);
        assertThat(domain.getPortStatus(EAST).getSentToken()).isNotIn(0L, firstToken);
    }

    @Test
    void limitsRateOfNeighbourFramesAndOfTokenReports() {
        int reportCount = domain.getReports().size();
        domain.dataPlane.getListener().onNeighbourMessage(EAST, new byte[] {-1});
        assertThat(domain.getMetric("dropped_neighbour_frames_total")).isOne();
        for (int token = 1; token < 3000; token++) {
            domain.receiveFrame(EAST, NeighbourMessage.newBuilder().setToken(token));
            domain.settle();
        }
        assertThat(domain.getMetric("dropped_neighbour_frames_total")).isEqualTo(2001);
        assertThat(domain.getReports()).hasSize(reportCount + 1);
    }

    @Test
    void repeatsFailureOnlyAfterItsSwitchHasAnswered() {
        domain.installTransitHop(100, 100);
        domain.setBranchUp(1, false);
        domain.settle();
        domain.parent.messages.clear();

        domain.send(Commands.newBuilder().setRepeatsFailures(true));
        domain.runUntilIdle(true, false);
        domain.setBranchUp(1, true);
        domain.runFor(100_000_000);

        assertThat(domain.collect(Report::getFailedRoutesList)).isEmpty();
        assertThat(domain.getAppliedSequence()).isEqualTo(domain.sequence);
    }

    @Test
    void repeatsNoFailureOfABoundaryPortWhoseSwitchIsDisconnected() {
        domain.installTransitHop(100, 100);
        domain.dataPlane.getListener().onPortStatus(0, DomainFixture.WEST, false);
        domain.settle();
        domain.dataPlane.getListener().onSwitchUnavailable(0, "is disconnected");
        domain.settle();
        domain.parent.messages.clear();

        domain.apply(Commands.newBuilder().setRepeatsFailures(true));

        assertThat(domain.collect(Report::getFailedRoutesList)).isEmpty();
        assertThat(domain.getPortStatus(DomainFixture.WEST).getDown()).isFalse();
    }
}
