package io.bulkhead.simulator;

import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;

import io.bulkhead.adversary.BatchEdits;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.DomainStatus;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.InspectionReply;
import io.bulkhead.protocol.Report;
import io.bulkhead.simulator.ScriptedLiar.Script;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.Packet;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.network.Walk;
import io.bulkhead.simulator.network.Wire;
import io.bulkhead.simulator.runtime.Scheduler;
import io.bulkhead.softswitch.pipeline.Frame;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/** A simulation with scripted domains. Its checker fails a test in which a flow that crosses no liar is disturbed. */
final class ContainmentFixture {
    /** The byte of an MPLS frame that has the traffic class, and the bit that marks a probe. */
    static final int TRAFFIC_CLASS_OFFSET = 16;

    static final int PROBE_BIT = 2;

    private static final int LABEL_OFFSET = 14;

    final ScriptedLiar liar = new ScriptedLiar();
    final Scheduler scheduler = new Scheduler(1, null);
    final Simulation simulation;

    ContainmentFixture(Network network) {
        this(network, Map.of());
    }

    ContainmentFixture(Network network, Map<String, String> regionIds) {
        this(network, regionIds, ParentMode.MODEL);
    }

    private ContainmentFixture(Network network, Map<String, String> regionIds, ParentMode mode) {
        simulation = Simulation.start(scheduler, network, regionIds, liar, mode);
    }

    /** The inventory, and so the contract, gives each interior link of domain b 1 us. The wires keep their latency. */
    static ContainmentFixture createWithHiddenDelay(Network real) {
        return createWithHiddenDelay(real, ParentMode.MODEL);
    }

    static ContainmentFixture createWithHiddenDelay(Network real, ParentMode mode) {
        List<Link> links = real.links().stream()
                .map(link -> isInDomainB(real, link)
                        ? new Link(
                                link.id(),
                                link.a(),
                                link.b(),
                                1,
                                link.reservableKbps(),
                                link.srlgs(),
                                link.portA(),
                                link.portB())
                        : link)
                .toList();
        ContainmentFixture fixture = new ContainmentFixture(
                new Network(real.domains(), real.switches(), links, real.endpoints()), Map.of(), mode);
        for (Wire wire : fixture.simulation.fabric().getWires()) {
            fixture.simulation
                    .fabric()
                    .setExtraLatency(
                            wire,
                            1_000L
                                    * (real.getLink(wire.link().id()).latencyUs()
                                            - wire.link().latencyUs()));
        }
        return fixture;
    }

    static boolean isInDomainB(Network network, Link link) {
        return !network.isBoundary(link) && network.getSwitch(link.a()).domain().equals("b");
    }

    /** Domains a and e, joined through b by {@code linkCount} links on each side, and through c in 3 ms. */
    static Network createDiamond(int latencyOfBUs, int linkCount) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> source = builder.addDomain("a", 2);
        List<Switch> destination = builder.addDomain("e", 2);
        builder.addLink(source.get(0), source.get(1), 100, WIDE_KBPS, List.of());
        builder.addLink(destination.get(0), destination.get(1), 100, WIDE_KBPS, List.of());
        for (String id : List.of("b", "c")) {
            List<Switch> transit = builder.addDomain(id, 2);
            builder.addLink(
                    transit.get(0), transit.get(1), id.equals("b") ? latencyOfBUs : 2_000, WIDE_KBPS, List.of());
            for (int index = 0; index < (id.equals("b") ? linkCount : 1); index++) {
                builder.addLink(source.get(1), transit.get(0), 500, WIDE_KBPS, List.of());
                builder.addLink(transit.get(1), destination.get(0), 500, WIDE_KBPS, List.of());
            }
        }
        return builder.build();
    }

    static FlowSpec createFlow(int port, String sourceDomain, String destinationDomain) {
        return TestNetworks.createFlow(port, 1_000).toBuilder()
                .setSource(getEndpointId(sourceDomain, 0))
                .setDestination(getEndpointId(destinationDomain, 1))
                .setMaxLatencyUs(10_000)
                .build();
    }

    Script compromiseDomain(String domainId) {
        simulation.fabric().getDomainSwitches(domainId).forEach(SwitchNode::markCompromised);
        return liar.getScript(domainId);
    }

    /** Makes the domain advertise and confirm 1 us between its ports. */
    void falsifyCosts(String domainId) {
        falsifyCosts(compromiseDomain(domainId));
        runForMs(100);
    }

    static void falsifyCosts(Script script) {
        script.reportFilter = report -> lowerLatencies(report).build();
        script.sendReport(lowerLatencies(
                Report.newBuilder().setCosts(script.helloReport.getCosts()).build()));
    }

    private static Report.Builder lowerLatencies(Report report) {
        Report.Builder lowered = report.toBuilder().clearFindings();
        if (report.hasCosts()) {
            lowered.getCostsBuilder()
                    .clearPortLatenciesUs()
                    .addAllPortLatenciesUs(Collections.nCopies(report.getCosts().getPortLatenciesUsCount(), 1));
        }
        lowered.getRepliesBuilderList()
                .forEach(batch -> batch.getAnswersBuilderList().stream()
                        .flatMap(answer -> answer.getLegsBuilderList().stream())
                        .forEach(leg -> leg.setLatencyUs(1)));
        lowered.getInspectionRepliesBuilderList().forEach(InspectionReply.Builder::clearLegs);
        return lowered;
    }

    /** Makes the domain find legs whatever their latency, as it must to confirm false costs. */
    void ignoreLatencyLimits(String domainId) {
        compromiseDomain(domainId).commandFilter = commands -> BatchEdits.editReserves(
                commands,
                reserve -> reserve.getRequestBuilder()
                        .getSidesBuilderList()
                        .forEach(side -> side.setTargetUs(1_000_000).setLimitUs(1_000_000)));
    }

    /** Drops every frame on the matching wires, except probes. */
    void dropData(Predicate<Wire> isLossy) {
        simulation
                .fabric()
                .setFrameFilter((wire, frame) ->
                        !isLossy.test(wire) || (frame.toByteArray()[TRAFFIC_CLASS_OFFSET] & PROBE_BIT) != 0);
    }

    static int getTopLabel(Frame frame) {
        return ByteBuffer.wrap(frame.toByteArray()).getInt(LABEL_OFFSET) >>> 12;
    }

    void runForMs(long durationMs) {
        scheduler.runFor(durationMs * MILLISECOND_NS);
    }

    void installFlow(FlowSpec spec) {
        TestNetworks.installFlow(simulation, spec);
    }

    /** Does not wait for quiescence, whose checks assume honest domains. */
    void putFlow(FlowSpec spec, long durationMs) {
        simulation.getOperator().putFlow(spec);
        runForMs(durationMs);
    }

    boolean isRoutedThrough(FlowSpec spec, String domainId) {
        Walk walk = simulation.checker().findActivePath(spec);
        return walk != null
                && walk.wires().stream().anyMatch(wire -> wire.to().getDomain().equals(domainId));
    }

    boolean deliversPacket(FlowSpec spec) {
        AtomicBoolean isDelivered = new AtomicBoolean();
        simulation
                .fabric()
                .sendPacket(FlowKey.of(spec), (wires, outcome) -> isDelivered.set(outcome.equals(Packet.DELIVERED)));
        runForMs(100);
        return isDelivered.get();
    }

    FlowRecord getRecord(FlowSpec spec) {
        return Objects.requireNonNull(simulation.getOperator().findRecord(spec.getId()));
    }

    int getRouteLabel(FlowSpec spec) {
        return getRecord(spec).getPaths(0).getRoute().getLabel();
    }

    int getFirstPort(FlowSpec spec) {
        return getRecord(spec).getPaths(0).getRoute().getLinks(0) / 2;
    }

    DomainStatus getDomainStatus(String domainId) {
        int number = simulation.fabric().getNetwork().domains().stream()
                .map(domain -> domain.id())
                .toList()
                .indexOf(domainId);
        return Objects.requireNonNull(simulation.getOperator().findOverview()).getDomains(number);
    }

    long getParentMetric(String name) {
        return Objects.requireNonNull(simulation
                        .cluster()
                        .getGroup(Network.PARENT_GROUP)
                        .collectMetrics()
                        .get(name))
                .longValue();
    }
}
