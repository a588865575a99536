package io.bulkhead.simulator;

import static io.bulkhead.simulator.ContainmentFixture.createDiamond;
import static io.bulkhead.simulator.ContainmentFixture.createFlow;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.Findings;
import io.bulkhead.protocol.FlowFinding;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.ImpairedLeg;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.Report;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A domain that lies in its findings. */
class FalseFindingsTest {
    private static final FlowSpec FLOW = createFlow(1, "a", "e");
    private static final FlowHealth DOWN = FlowHealth.newBuilder()
            .setLevel(FlowHealth.Level.DOWN)
            .setCause(FlowHealth.Cause.RULE_MISSING)
            .build();

    private final ContainmentFixture fixture = new ContainmentFixture(createDiamond(500, 1));
    private FlowRecord installed;

    @BeforeEach
    void installFlow() {
        fixture.installFlow(FLOW);
        installed = fixture.getRecord(FLOW);
    }

    @Test
    void domainOffThePathChangesNothing() {
        PathRecord path = installed.getPaths(0);
        Findings.Builder findings = accuseEndpointsAndFlow().addLegs(createLossyLeg(path.getFirstLegId()));
        path.getRoute().getLegIdsList().forEach(legId -> findings.addLegs(createLossyLeg(legId)));
        sendFindings("c", findings, 3_000);

        assertThat(fixture.getRecord(FLOW)).isEqualTo(installed);
    }

    @Test
    void transitDomainSpeaksOnlyOfItsOwnLeg() {
        PathRecord path = installed.getPaths(0);
        sendFindings("b", accuseEndpointsAndFlow().addLegs(createLossyLeg(path.getFirstLegId())), 3_000);
        assertThat(fixture.getRecord(FLOW)).isEqualTo(installed);

        sendFindings(
                "b",
                Findings.newBuilder().addLegs(createLossyLeg(path.getRoute().getLegIds(0))),
                3_000);
        assertThat(fixture.getRecord(FLOW).getHealth().getCause()).isEqualTo(FlowHealth.Cause.PACKET_LOSS);
    }

    @Test
    void undefinedHealthIsIgnored() {
        Findings.Builder findings = accuseFlow(
                        DOWN.toBuilder().setLevelValue(99).build())
                .mergeFrom(
                        accuseFlow(DOWN.toBuilder().setCauseValue(99).build()).build())
                .addLegs(createLossyLeg(installed.getPaths(0).getFirstLegId()).setCauseValue(99));
        sendFindings("a", findings, 3_000);

        assertThat(fixture.getRecord(FLOW)).isEqualTo(installed);
    }

    @Test
    void flappingFindingsAreLoggedAtALimitedRateAndTheLastApplies() {
        for (int count = 0; count <= 400; count++) {
            sendFindings("a", count % 2 == 0 ? accuseFlow(DOWN) : Findings.newBuilder(), 50);
        }
        fixture.runForMs(3_000);

        assertThat(fixture.getRecord(FLOW).getSequence() - installed.getSequence())
                .isLessThan(25);
        assertThat(fixture.getRecord(FLOW).getHealth()).isEqualTo(DOWN);
    }

    private Findings.Builder accuseFlow(FlowHealth health) {
        return Findings.newBuilder()
                .addFlows(FlowFinding.newBuilder().setHealth(health).addFlowKeys(installed.getKey()));
    }

    private Findings.Builder accuseEndpointsAndFlow() {
        Findings.Builder findings = accuseFlow(DOWN);
        IntStream.range(-1, 20)
                .forEach(number -> findings.addDownEndpoints(number).addDisconnectedEndpoints(number));
        return findings;
    }

    private static ImpairedLeg.Builder createLossyLeg(long legId) {
        return ImpairedLeg.newBuilder().setLegId(legId).setCause(FlowHealth.Cause.PACKET_LOSS);
    }

    private void sendFindings(String domainId, Findings.Builder findings, long durationMs) {
        fixture.compromiseDomain(domainId).sendReport(Report.newBuilder().setFindings(findings));
        fixture.runForMs(durationMs);
    }
}
