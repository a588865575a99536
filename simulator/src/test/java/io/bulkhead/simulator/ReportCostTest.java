package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.PortStatus;
import io.bulkhead.protocol.Report;
import io.bulkhead.simulator.ScriptedLiar.Script;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A child's allowance counts bytes, so no message may cost the parent's thread far more than another of its size. Each
 * test compares the CPU times of two such messages.
 */
class ReportCostTest {
    private static final int ELEMENT_COUNT = 100_000;
    private static final int MAX_COST_RATIO = 5;
    private static final long TOLERANCE_NS = 500 * MS;

    private static long measureCpuTimeNs(ChainFixture fixture, long durationMs) {
        long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        fixture.runForMs(durationMs);
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
    }

    @ParameterizedTest
    @ValueSource(strings = {"hops", "ingresses", "adopted_flows", "unread_ports", "unread_endpoints", "drained_legs"})
    void collidingKeysCostNoMoreThanOthers(String field) {
        long ordinaryNs = measureHelloNs(field, false);

        assertThat(measureHelloNs(field, true)).isLessThan(MAX_COST_RATIO * ordinaryNs + TOLERANCE_NS);
    }

    private long measureHelloNs(String field, boolean hasCollisions) {
        ChainFixture fixture = new ChainFixture("200 a x");
        Script liar = fixture.liar.getScript("x");
        Hello.Builder extra = Hello.newBuilder();
        for (int index = 1; index <= ELEMENT_COUNT; index++) {
            long key = hasCollisions ? HashCommon.invMix((long) index << 32) : HashCommon.murmurHash3((long) index);
            int number = hasCollisions ? HashCommon.invMix(Integer.rotateRight(index, 12)) : (int) key;
            switch (field) {
                case "hops" ->
                    extra.addHopsBuilder().setRouteLabel((int) (key >>> 32)).setEntryPort((int) key);
                case "ingresses" ->
                    extra.getReportBuilder().addIngressesBuilder().setFlowKey(key);
                case "adopted_flows" -> extra.addAdoptedFlowsBuilder().setFlowKey(key);
                case "unread_ports" -> extra.addUnreadPorts(number);
                case "unread_endpoints" -> extra.addUnreadEndpoints(number);
                default -> extra.getReportBuilder().getDrainedLegsBuilder().addLegIds(key);
            }
        }
        liar.helloFilter =
                message -> message.toBuilder().mergeHello(extra.build()).build();
        // The liar's own controller runs on the measured thread too.
        liar.commandFilter =
                commands -> commands.toBuilder().clearHops().clearRemovedFlows().build();
        liar.getConnection().close("reconnecting");
        return measureCpuTimeNs(fixture, 2_000);
    }

    @Test
    void repeatedStatusOfAnAdoptedFlowGetsOneAssignment() {
        ChainFixture chain = new ChainFixture("200 x e");
        Script source = chain.liar.getScript("x");
        List<Ingress> requests = new ArrayList<>();
        AtomicInteger assignmentCount = new AtomicInteger();
        source.commandFilter = commands -> {
            requests.addAll(commands.getIngressesList());
            assignmentCount.addAndGet(commands.getAssignmentsCount());
            return commands.toBuilder().clearAssignments().build();
        };
        chain.putFlow(chain.createFlow("x", "e"), 500);
        source.helloFilter = message -> {
            ChildMessage.Builder forged = message.toBuilder();
            Report.Builder report =
                    forged.getHelloBuilder().addAdoptedFlows(requests.get(0)).getReportBuilder();
            report.addAllIngresses(Collections.nCopies(1_000, report.getIngresses(0)));
            return forged.build();
        };

        source.getConnection().close("reconnecting");
        chain.runForMs(1_000);

        assertThat(assignmentCount).hasValue(1);
    }

    /** Returns a network with 256 routes through the first port of x. */
    private static ChainFixture createStar() {
        List<String> chains = new ArrayList<>(List.of("200 h x"));
        List<String> suffixes = List.of("abcdefghijklmnop".split("", 16));
        suffixes.forEach(suffix -> chains.addAll(List.of("200 s" + suffix + " h", "200 x d" + suffix)));
        ChainFixture star = new ChainFixture(chains.toArray(String[]::new));
        for (String source : suffixes) {
            suffixes.forEach(destination -> star.putFlow(star.createFlow("s" + source, "d" + destination), 0));
        }
        star.runForMs(2_000);
        return star;
    }

    /** Each scan of the link's routes ends in a request to repeat the failure. */
    @Test
    void latePortFailuresCauseLimitedScans() {
        ChainFixture star = createStar();
        Script transit = star.liar.getScript("x");
        AtomicInteger scanCount = new AtomicInteger();
        transit.commandFilter = commands -> {
            scanCount.addAndGet(commands.getRepeatsFailures() ? 1 : 0);
            return commands.toBuilder().clearRepeatsFailures().build();
        };

        for (int count = 0; count < 2_000; count++) {
            transit.sendReport(Report.newBuilder()
                    .setReceivedSequence(1)
                    .addPorts(transit.helloReport.getPorts(0).toBuilder().setDown(true)));
            star.runForMs(1);
        }
        star.runForMs(100);

        assertThat(scanCount.get()).isBetween(1, 400);
    }

    @Test
    void repeatedPortFailureCostsNoMoreThanRepeatedPortStatus() {
        ChainFixture star = createStar();
        Script transit = star.liar.getScript("x");
        PortStatus entryPort = transit.helloReport.getPorts(0);
        long[] costsNs = new long[2];

        for (int index = 0; index < costsNs.length; index++) {
            PortStatus status = entryPort.toBuilder().setDown(index == 1).build();
            transit.sendReport(Report.newBuilder()
                    .setReceivedSequence(1)
                    .addAllPorts(Collections.nCopies(10 * ELEMENT_COUNT, status)));
            costsNs[index] = measureCpuTimeNs(star, 100);
        }

        assertThat(costsNs[1]).isLessThan(MAX_COST_RATIO * costsNs[0] + TOLERANCE_NS);
    }
}
