package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.cluster.Group;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of updates while a new leader of the parent waits for its children. */
class WarmUpPriorityTest {
    private static final long TOLERANCE_MS = 300;

    /**
     * A link is cut while the parent has no leader, and the detour has capacity for one of two flows. The urgent flow starts
     * in a and needs t for transit. The other flow needs neither.
     */
    @ParameterizedTest
    @ValueSource(strings = {"a", "t"})
    void repairThatNeedsALateDomainPrecedesLowerPriorities(String lateDomainId) {
        ChainFixture fixture = new ChainFixture("200 a t m z", "900/100 m c z");
        FlowSpec urgent = fixture.putFlow(fixture.createFlow("a", "z").setPriority(7), 1_000);
        FlowSpec other = fixture.putFlow(fixture.createFlow("m", "z").setPriority(0), 1_000);
        fixture.cluster.getGroup(lateDomainId).injectFault(Group.Fault.PAUSE, 1_500 * MS, true);
        fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 500 * MS, true);

        fixture.cutLink("m-z");
        fixture.runForMs(10_000);

        assertThat(fixture.isForwarding(urgent)).isTrue();
        assertThat(fixture.isForwarding(other)).isFalse();
    }

    @Test
    void urgentFlowThatNeedsAnAbsentDomainDelaysNoUnrelatedUpdate() {
        long controlMs = measureInstallationMsAfterFailover(0, "x");
        checkState(controlMs < measureInstallationMsAfterFailover(0) + TOLERANCE_MS);

        assertThat(measureInstallationMsAfterFailover(7, "x")).isLessThan(controlMs + TOLERANCE_MS);
    }

    @Test
    void twoAbsentDomainsOfSixDelayNoUnrelatedUpdate() {
        long controlMs = measureInstallationMsAfterFailover(0, "x");

        assertThat(measureInstallationMsAfterFailover(0, "x", "f")).isLessThan(controlMs + TOLERANCE_MS);
    }

    /** The measured flow has priority 0 and crosses a, h and e. The other flow crosses b, x and f. */
    private static long measureInstallationMsAfterFailover(int otherPriority, String... absentDomainIds) {
        ChainFixture fixture = new ChainFixture("200 a h e", "200 b x f", "200 x h");
        for (String id : absentDomainIds) {
            fixture.cluster.getGroup(id).injectFault(Group.Fault.KILL, 60_000 * MS, true);
        }
        fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 500 * MS, true);
        fixture.putFlow(fixture.createFlow("b", "f").setPriority(otherPriority), 0);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e").setPriority(0), 0);
        // The election takes a random time of up to 500 ms, which would hide or feign a delay.
        fixture.measureMsUntil(fixture.cluster.getGroup(Network.PARENT_GROUP)::hasReachableLeader);
        long elapsedMs = fixture.measureMsUntil(() -> fixture.isForwarding(flow));
        checkState(fixture.isForwarding(flow));
        return elapsedMs;
    }
}
