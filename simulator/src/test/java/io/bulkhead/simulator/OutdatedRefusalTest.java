package io.bulkhead.simulator;

import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.Element;
import io.bulkhead.simulator.OperationsClient.Target;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The plan for the SRLG "duct" refuses a flow of priority 7 while f-c is out of service, and fills c with priority 1. */
class OutdatedRefusalTest {
    private static final int FLOW_KBPS = 50;
    private static final int FLOW_COUNT = 60;

    private final PlanFixture fixture = new PlanFixture(1, FLOW_COUNT * FLOW_KBPS, WIDE_KBPS, 20);
    private FlowSpec critical;

    @BeforeEach
    void installLowPriorityFlows() {
        fixture.simulation.checker().setPacketInterval(SECOND_NS);
        for (int index = 0; index < FLOW_COUNT; index++) {
            fixture.addFlow(createFlow("a", 1));
        }
        fixture.waitUntilPlanned();
    }

    @Test
    void flowWhoseDetourWasUndrainedPrecedesLowerPriorities() {
        OperationsClient client = new OperationsClient(fixture.simulation);
        Target detour = new Target(Element.Kind.LINK, fixture.getLinkId("f-c"), null);
        client.setDrain(detour, true);
        installCriticalFlow();
        client.setDrain(detour, false);

        cutDuctAfter(3_000);

        assertThat(fixture.getRecord(critical).getState()).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    void flowWhoseDetourWasRepairedPrecedesLowerPriorities() {
        fixture.cutLinks("f-c");
        installCriticalFlow();
        repairLink("f-c");

        cutDuctAfter(3_000);

        assertThat(fixture.getRecord(critical).getState()).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    void flowWhoseDetourWasRepairedBesideAFlappingLinkPrecedesLowerPriorities() {
        fixture.cutLinks("f-c");
        flapInteriorLink();
        installCriticalFlow();
        repairLink("f-c");

        cutDuctAfter(3_000);

        assertThat(fixture.getRecord(critical).getState()).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    void renewedRefusalWithholdsNoEntry() {
        fixture.cutLinks("f-c");
        installCriticalFlow();
        fixture.cutLinks("d");

        cutDuctAfter(3_000);

        assertThat(fixture.getParentMetric("plan_commits_total")).isEqualTo(FLOW_COUNT);
    }

    @Test
    void flappingLinkWithholdsNoEntry() {
        fixture.cutLinks("f-c");
        flapInteriorLink();
        installCriticalFlow();
        fixture.cutLinks("d");

        cutDuctAfter(300);

        assertThat(fixture.getParentMetric("plan_commits_total")).isEqualTo(FLOW_COUNT);
    }

    private FlowSpec.Builder createFlow(String sourceDomain, int priority) {
        return fixture.createFlow(sourceDomain)
                .setBandwidthKbps(FLOW_KBPS)
                .setPriority(priority)
                .addExcludeDomains("d");
    }

    private void installCriticalFlow() {
        critical = fixture.addFlow(createFlow("f", 7));
        fixture.waitUntilPlanned();
    }

    private void repairLink(String name) {
        fixture.simulation.fabric().setLinkCut(fixture.getLinkId(name), false, MILLISECOND_NS);
    }

    /** No flow uses the link inside d. */
    private void flapInteriorLink() {
        for (int index = 0; index < 4; index++) {
            fixture.cutLinks("d");
            fixture.simulation.scheduler().runFor(2 * SECOND_NS);
            repairLink("d");
            fixture.simulation.scheduler().runFor(5 * SECOND_NS);
        }
    }

    private void cutDuctAfter(int delayMs) {
        fixture.simulation.scheduler().runFor(delayMs * MILLISECOND_NS);
        fixture.cutLinks("a-b", "f-b");
        fixture.waitUntilResolved();
    }
}
