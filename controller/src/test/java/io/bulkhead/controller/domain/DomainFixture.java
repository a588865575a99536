package io.bulkhead.controller.domain;

import io.bulkhead.controller.Controller;
import io.bulkhead.controller.DomainSettings;
import io.bulkhead.controller.domain.FakeDataPlane.IngressRule;
import io.bulkhead.controller.domain.FakeDataPlane.SegmentKey;
import io.bulkhead.controller.domain.FakeDataPlane.SegmentRule;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.SwitchEntry;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.HeldLeg;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.IngressPath;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.protocol.PortStatus;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.SideRequest;
import io.bulkhead.protocol.Welcome;
import io.bulkhead.protocol.allocation.ReserveWriter;
import io.bulkhead.routing.Ranks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/**
 * A domain controller between a scripted parent and a fake data plane. Switches 0 and 4 are joined by three branches
 * of increasing latency, through switches 1, 2 and 3. The port that leads to switch {@code n} is {@code n + 1}.
 */
public final class DomainFixture {
    static final int CAPACITY_KBPS = 1000;
    static final int LAST_SWITCH = 4;

    /** Boundary ports: one on switch 0 and two on switch 4. Each is also the number of its switch port. */
    public static final int WEST = 10;

    public static final int EAST = 11;
    static final int SOUTH = 12;

    /** Endpoints on switches 0 and 4. Each is also the number of its switch port and its IP address. */
    static final int SOURCE = 20;

    static final int DESTINATION = 21;

    static final class ParentConnection implements Connection<ChildMessage> {
        final List<ChildMessage> messages = new ArrayList<>();
        boolean isWritable = true;
        boolean isClosed;

        @Override
        public void send(ChildMessage message) {
            messages.add(message);
        }

        @Override
        public boolean isWritable() {
            return isWritable;
        }

        @Override
        public void close(String reason) {
            isClosed = true;
        }
    }

    static final DomainInventory INVENTORY = createInventory();

    final FakeEnvironment environment = new FakeEnvironment();
    FakeDataPlane dataPlane = new FakeDataPlane();
    ParentConnection parent = new ParentConnection();
    DomainController controller = createController();
    long sequence;

    public DomainFixture() {
        connectSwitches(0, 1, 2, 3, 4);
        welcome(1);
        settle();
    }

    private static DomainInventory createInventory() {
        DomainInventory.Builder inventory = DomainInventory.newBuilder().setId("grid");
        for (int number = 0; number <= LAST_SWITCH; number++) {
            inventory.addSwitches(SwitchEntry.newBuilder().setNumber(number).setId("s" + number));
        }
        for (int branch = 1; branch < LAST_SWITCH; branch++) {
            for (int end : new int[] {0, LAST_SWITCH}) {
                inventory.addLinks(InteriorLink.newBuilder()
                        .setNumber(inventory.getLinksCount())
                        .setSwitchA(end)
                        .setPortA(branch + 1)
                        .setSwitchB(branch)
                        .setPortB(end + 1)
                        .setLatencyUs(100 * branch)
                        .setCapacityKbps(CAPACITY_KBPS));
            }
        }
        for (int port : new int[] {WEST, EAST, SOUTH}) {
            inventory.addPorts(BoundaryPort.newBuilder()
                    .setNumber(port)
                    .setSwitchNumber(port == WEST ? 0 : LAST_SWITCH)
                    .setSwitchPort(port));
        }
        for (int endpoint : new int[] {SOURCE, DESTINATION}) {
            inventory.addEndpoints(AccessPort.newBuilder()
                    .setNumber(endpoint)
                    .setId("host-" + endpoint)
                    .setSwitchNumber(endpoint == SOURCE ? 0 : LAST_SWITCH)
                    .setSwitchPort(endpoint)
                    .setIp(endpoint));
        }
        return inventory.build();
    }

    private DomainController createController() {
        environment.startTerm();
        return new DomainController(INVENTORY, environment, environment, dataPlane);
    }

    /** Replaces the leader. No switch is connected to the new one. */
    void failOver() {
        dataPlane = new FakeDataPlane();
        controller = createController();
    }

    void connectSwitches(int... switchNumbers) {
        for (int switchNumber : switchNumbers) {
            for (int port = 1; port <= DESTINATION; port++) {
                dataPlane.getListener().onPortStatus(switchNumber, port, true);
            }
            dataPlane.getListener().onSwitchReady(switchNumber);
        }
    }

    /** Reports the link between switch 0 and {@code branch}, from switch 0 only. */
    public void setBranchUp(int branch, boolean isUp) {
        dataPlane.getListener().onPortStatus(0, branch + 1, isUp);
    }

    void welcome(long parentTerm) {
        parent = new ParentConnection();
        sequence = 0;
        Welcome.Builder welcome = Welcome.newBuilder().setParentTerm(parentTerm);
        controller
                .getParentHandler()
                .onMessage(
                        parent, ParentMessage.newBuilder().setWelcome(welcome).build());
    }

    /** Delivers {@code commands} and runs one step, with no commit or confirmation. */
    void send(Commands.Builder commands) {
        ParentMessage message = ParentMessage.newBuilder()
                .setCommands(commands.setSequence(++sequence).setAwaited(commands.getReleasedHoldsCount() > 0))
                .build();
        controller.getParentHandler().onMessage(parent, message);
        controller.step();
    }

    void apply(Commands.Builder commands) {
        send(commands);
        settle();
    }

    public void apply(Ingress.Builder ingress) {
        apply(Commands.newBuilder().addIngresses(ingress));
    }

    void receiveFrame(int port, NeighbourMessage.Builder message) {
        if (message.getFailedRoutesCount() > 0) {
            message.setReceivedToken(getPortStatus(port).getSentToken()).setReceiverTimeNs(environment.getTimeNs());
        }
        dataPlane.getListener().onNeighbourMessage(port, message.build().toByteArray());
    }

    /** Steps, commits and confirms until nothing is in flight. Time passes only while a batch is being paced. */
    public void settle() {
        runUntilIdle(true, true);
    }

    void runUntilIdle(boolean commitsAppends, boolean confirmsFlushes) {
        boolean isBusy = true;
        long waitedNs = 0;
        while (isBusy) {
            isBusy = controller.step();
            isBusy |= commitsAppends && environment.commitNextAppend();
            isBusy |= confirmsFlushes && dataPlane.confirmNextFlush();
            if (!isBusy
                    && waitedNs < DomainSettings.DEFAULTS.maxBatchDelayNs() + DomainSettings.DEFAULTS.batchIntervalNs()
                    && getMetric("batch_open") == 1) {
                environment.advanceTime(DomainSettings.DEFAULTS.batchIntervalNs());
                isBusy = true;
                waitedNs += DomainSettings.DEFAULTS.batchIntervalNs();
            } else if (isBusy) {
                waitedNs = 0;
            }
        }
    }

    void runFor(long durationNs) {
        long endNs = environment.getTimeNs() + durationNs;
        settle();
        while (environment.getTimeNs() < endNs) {
            environment.advanceTime(Controller.MAX_STEP_INTERVAL_NS);
            settle();
        }
    }

    /** Reserves one leg for each pair of terminals, as diverse sides, and returns the legs' IDs. */
    public List<Long> reserve(long flowKey, int bandwidthKbps, int... terminals) {
        send(Commands.newBuilder()
                .setReserves(ReserveWriter.packReserves(List.of(createReserve(flowKey, bandwidthKbps, terminals)))));
        return getLast(collect(Report::getRepliesList)).getAnswers(0).getLegsList().stream()
                .map(HeldLeg::getId)
                .toList();
    }

    static Reserve createReserve(long flowKey, int bandwidthKbps, int... terminals) {
        LegRequest.Builder request = LegRequest.newBuilder().setBandwidthKbps(bandwidthKbps);
        for (int index = 0; index < terminals.length; index += 2) {
            request.addSides(SideRequest.newBuilder()
                    .addTerminals(encodeTerminal(terminals[index]))
                    .addTerminals(encodeTerminal(terminals[index + 1]))
                    .setTargetUs(10_000)
                    .setLimitUs(10_000));
        }
        return Reserve.newBuilder()
                .setFlowKey(flowKey)
                .setRank(Ranks.REPAIR_COUNT)
                .setRequest(request)
                .build();
    }

    private static int encodeTerminal(int portOrEndpoint) {
        return 2 * portOrEndpoint + (portOrEndpoint >= SOURCE ? 1 : 0);
    }

    /** Installs a hop from the west port to the east port. */
    public Hop installTransitHop(int routeLabel, int rateKbps) {
        long legId = reserve(routeLabel, rateKbps, WEST, EAST).get(0);
        Hop hop = createHop(routeLabel, legId, rateKbps);
        apply(Commands.newBuilder().addHops(hop).addReleasedHolds(routeLabel));
        return hop;
    }

    static Hop createHop(int routeLabel, long legId, int rateKbps) {
        return Hop.newBuilder()
                .setRouteLabel(routeLabel)
                .setEntryPort(WEST)
                .setLegId(legId)
                .setRateKbps(rateKbps)
                .build();
    }

    /** Creates an Ingress whose revision is {@code epoch}, and whose match has {@code flowKey} as its port. */
    static Ingress.Builder createIngress(long flowKey, long epoch, int bandwidthKbps) {
        return Ingress.newBuilder()
                .setFlowKey(flowKey)
                .setEpoch(epoch)
                .setRevision(epoch)
                .setDestinationIp(DESTINATION)
                .setSpec(FlowSpec.newBuilder()
                        .setId("flow-" + flowKey)
                        .setSource("host-" + SOURCE)
                        .setDestination("remote")
                        .setPort((int) flowKey)
                        .setBandwidthKbps(bandwidthKbps)
                        .setMaxLatencyUs(10_000));
    }

    public static Ingress.Builder createLocalIngress(
            long flowKey, long epoch, int bandwidthKbps, Diversity... diversity) {
        Ingress.Builder ingress = createIngress(flowKey, epoch, bandwidthKbps).setDelegated(true);
        ingress.getSpecBuilder().setDestination("host-" + DESTINATION).addAllDiversity(List.of(diversity));
        return ingress;
    }

    static IngressPath createPath(long version, long legId, int routeLabel) {
        return IngressPath.newBuilder()
                .setVersion(version)
                .setFirstLegId(legId)
                .setRouteLabel(routeLabel)
                .build();
    }

    static FlowMatch createMatch(long flowKey) {
        return new FlowMatch(SOURCE, DESTINATION, IpProtocol.UDP, (int) flowKey);
    }

    IngressRule getRule(long flowKey) {
        return Objects.requireNonNull(dataPlane.ingresses.get(createMatch(flowKey)), "no ingress rule");
    }

    /** Follows the segments from switch 0, and returns the output port at each switch that forwards by one. */
    List<Integer> traceOutPorts(LegStart start) {
        List<Integer> outPorts = new ArrayList<>(List.of(start.outPort()));
        int label = start.segmentLabel();
        while (label != DataPlane.NO_LABEL) {
            SegmentKey key = new SegmentKey(getLast(outPorts) - 1, label);
            SegmentRule rule = Objects.requireNonNull(dataPlane.segments.get(key), () -> "no rule for " + key);
            outPorts.add(rule.outPort());
            label = rule.nextLabel();
        }
        return outPorts;
    }

    int traceActiveBranch(long flowKey) {
        return traceOutPorts(getRule(flowKey).active().start()).get(0) - 1;
    }

    List<Hello> getHellos() {
        return parent.messages.stream()
                .filter(ChildMessage::hasHello)
                .map(ChildMessage::getHello)
                .toList();
    }

    List<Report> getReports() {
        return parent.messages.stream()
                .map(message -> message.hasHello() ? message.getHello().getReport() : message.getReport())
                .toList();
    }

    /** Concatenates one repeated field of all reports of the session. */
    <T> List<T> collect(Function<Report, List<T>> field) {
        return getReports().stream().flatMap(field.andThen(List::stream)).toList();
    }

    long getAppliedSequence() {
        return getLast(getReports()).getAppliedSequence();
    }

    IngressStatus getStatus(long flowKey) {
        return getLast(collect(Report::getIngressesList).stream()
                .filter(status -> status.getFlowKey() == flowKey)
                .toList());
    }

    PortStatus getPortStatus(int port) {
        return getLast(collect(Report::getPortsList).stream()
                .filter(status -> status.getPort() == port)
                .toList());
    }

    long getMetric(String name) {
        Map<String, Double> metrics = new HashMap<>();
        controller.collectMetrics(metrics::put);
        return Objects.requireNonNull(metrics.get("bulkhead_domain_" + name)).longValue();
    }

    static <T> T getLast(List<T> values) {
        return values.get(values.size() - 1);
    }
}
