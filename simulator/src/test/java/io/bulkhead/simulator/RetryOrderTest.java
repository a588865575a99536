package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.ChainFixture.MS;
import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Switch;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * After the cut of a duct, an urgent flow and the standby of a flow of priority 1 both need the link h-z, which has room for one.
 * A failed set-up throws no AssertionError.
 */
class RetryOrderTest {
    private static final int FLOW_KBPS = 1_000;

    /** Of the messages of one domain. Its rounds stay far below the deadline. */
    private static final long DELAY_MS = 100;

    private final NetworkBuilder builder = new NetworkBuilder();
    private final Switch destination = builder.addDomain("z", 1).get(0);
    private final Switch hub = builder.addDomain("h", 1).get(0);
    private final Switch urgentSource = builder.addDomain("u", 1).get(0);
    private final List<String> ductLinks = new ArrayList<>();
    private final FlowSpec lessUrgent =
            createFlow(1, "l", 1).addDiversity(Diversity.LINK).build();
    private ContainmentFixture fixture;

    @Test
    void refusedStandbyGetsFreedCapacityBeforeALowerPriority() {
        assertStandbyGetsFreedCapacity(0);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void refusedStandbyWithSlowerRoundsGetsFreedCapacityBeforeALowerPriority() {
        assertStandbyGetsFreedCapacity(DELAY_MS);
    }

    @Test
    void disconnectedFlowWithSlowerRoundsPrecedesAStandby() {
        assertDisconnectedFlowPrecedesStandby(false);
    }

    @Test
    void disconnectedFlowThatHasMetAHoldPrecedesAStandby() {
        assertDisconnectedFlowPrecedesStandby(true);
    }

    @Test
    void disconnectedFlowThatNeedsTwoRoundsPrecedesAStandby() {
        assertSecondRoundPrecedesStandby(DELAY_MS);
    }

    /** A round takes 1.6 s, and the standby waits for 1 s. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void disconnectedFlowThatNeedsTwoLateRoundsPrecedesAStandby() {
        assertSecondRoundPrecedesStandby(800);
    }

    /** A third flow has h-z until its delete. */
    private void assertStandbyGetsFreedCapacity(long delayMs) {
        builder.addLink(urgentSource, destination, 100, FLOW_KBPS, List.of());
        startNetwork();
        FlowSpec blocker = createFlow(2, "h", 0).build();
        FlowSpec urgent = createFlow(3, "u", 6).addDiversity(Diversity.LINK).build();
        List.of(blocker, urgent, lessUrgent).forEach(fixture::installFlow);
        cutDuct(delayMs);
        checkState(!isInstalled(urgent) && !isInstalled(lessUrgent));

        fixture.simulation.getOperator().deleteFlow(blocker.getId());
        fixture.runForMs(5_000);

        assertGotTheLink(urgent);
    }

    /** A flow of priority 7 from w holds h-z for one round, until w answers that its interior link is too narrow. */
    private void assertDisconnectedFlowPrecedesStandby(boolean hasHold) {
        List<Switch> narrowDomain = addNarrowDomain();
        builder.addLink(narrowDomain.get(1), hub, 500, WIDE_KBPS, List.of());
        startNetwork();
        if (hasHold) {
            fixture.installFlow(createFlow(2, "w", 7).build());
        }
        FlowSpec urgent = createFlow(3, "u", 5).build();
        List.of(urgent, lessUrgent).forEach(fixture::installFlow);
        fixture.simulation.cluster().getGroup("w").setMessageDelay(DELAY_MS * MS);

        cutDuct(DELAY_MS);

        assertGotTheLink(urgent);
    }

    /** The urgent flow starts in w, and first tries a shorter detour over its interior link, which is too narrow. */
    private void assertSecondRoundPrecedesStandby(long delayMs) {
        List<Switch> narrowDomain = addNarrowDomain();
        // This link exceeds the flow's latency bound. Without it, w's cuts would steer the first search to h-z.
        builder.addLink(narrowDomain.get(0), narrowDomain.get(1), 60_000, WIDE_KBPS, List.of());
        builder.addLink(narrowDomain.get(0), hub, 500, WIDE_KBPS, List.of());
        builder.addLink(narrowDomain.get(1), destination, 300, WIDE_KBPS, List.of());
        startNetwork();
        FlowSpec urgent = createFlow(3, "w", 7).build();
        List.of(urgent, lessUrgent).forEach(fixture::installFlow);
        fixture.simulation.cluster().getGroup("w").setMessageDelay(delayMs * MS);

        cutDuct(0);
        fixture.runForMs(5_000);

        assertGotTheLink(urgent);
    }

    private List<Switch> addNarrowDomain() {
        List<Switch> switches = builder.addDomain("w", 2);
        builder.addLink(switches.get(0), switches.get(1), 100, FLOW_KBPS / 2, List.of());
        addDuctLink(switches.get(0));
        return switches;
    }

    private void startNetwork() {
        Switch lessUrgentSource = builder.addDomain("l", 1).get(0);
        builder.addLink(lessUrgentSource, destination, 100, FLOW_KBPS, List.of());
        for (Switch source : List.of(urgentSource, lessUrgentSource)) {
            addDuctLink(source);
            builder.addLink(source, hub, 500, WIDE_KBPS, List.of());
        }
        builder.addLink(hub, destination, 100, FLOW_KBPS, List.of());
        fixture = new ContainmentFixture(builder.build().withPlanBudget(0));
    }

    private void addDuctLink(Switch source) {
        ductLinks.add(builder.addLink(source, destination, 200, FLOW_KBPS, List.of("duct")));
    }

    private void cutDuct(long urgentSourceDelayMs) {
        fixture.simulation.cluster().getGroup("u").setMessageDelay(urgentSourceDelayMs * MS);
        ductLinks.forEach(link -> fixture.simulation.fabric().setLinkCut(link, true, 0));
        fixture.runForMs(5_000);
    }

    private void assertGotTheLink(FlowSpec urgent) {
        checkState(isInstalled(urgent) != isInstalled(lessUrgent), "exactly one flow must have the link h-z");
        assertThat(fixture.getRecord(urgent).getState()).isEqualTo(FlowState.INSTALLED);
    }

    private boolean isInstalled(FlowSpec flow) {
        return fixture.getRecord(flow).getState() == FlowState.INSTALLED;
    }

    private static FlowSpec.Builder createFlow(int port, String sourceDomain, int priority) {
        return TestNetworks.createFlow(port, FLOW_KBPS).toBuilder()
                .setSource(getEndpointId(sourceDomain, 0))
                .setDestination(getEndpointId("z", 0))
                .setPriority(priority);
    }
}
