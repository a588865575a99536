package io.bulkhead.simulator;

import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.adversary.RewritingHandler;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.controller.Settings;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.protocol.PlanCommand;
import io.bulkhead.protocol.PlanReport;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.allocation.ReserveReader;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A checked simulation with a plan for every risk. The source domains a and f reach e through b, c or d, with increasing
 * latency. The links a-b and f-b share the SRLG "duct".
 */
final class PlanFixture implements DomainWrapper {
    static final int FLOW_KBPS = 1_000;

    /** A message between the parent and a domain, as the domain sends or receives it. */
    enum Step {
        FAILURE_REPORT,
        ACTIVATE,
        READY,
        GO,
        /** The parent closes the plan once it has settled the activation. */
        CLOSE
    }

    final Simulation simulation;
    final List<FlowSpec> flows = new ArrayList<>();

    private final Map<String, String> linkIds = new HashMap<>();
    private final Map<Step, Runnable> actions = new EnumMap<>(Step.class);
    private int legRequestCount;
    private int pingCount;

    /** The domains send no probe and answer no ping, as if their exit switches were silent. */
    boolean dropsProbes;

    PlanFixture(long seed) {
        this(seed, WIDE_KBPS, WIDE_KBPS, 20);
    }

    /** The capacities are those of the link inside c, and of the link c-e. */
    PlanFixture(long seed, int interiorKbps, int boundaryKbps, int planEntriesPerFlow) {
        this(seed, interiorKbps, boundaryKbps, planEntriesPerFlow, "bcd");
    }

    /** @param transitOrder the IDs of the three transit domains, by increasing latency */
    PlanFixture(long seed, int interiorKbps, int boundaryKbps, int planEntriesPerFlow, String transitOrder) {
        NetworkBuilder builder = new NetworkBuilder();
        Map<String, List<Switch>> domains = new HashMap<>();
        for (String id : List.of("a", "f", "e", "b", "c", "d")) {
            List<Switch> switches = builder.addDomain(id, 2);
            domains.put(id, switches);
            int latencyUs = 100 + 500 * (transitOrder.indexOf(id) + 1);
            int capacityKbps = id.equals("c") ? interiorKbps : WIDE_KBPS;
            linkIds.put(id, builder.addLink(switches.get(0), switches.get(1), latencyUs, capacityKbps, List.of()));
        }
        for (String name : List.of("a-b", "f-b", "b-e", "a-c", "f-c", "c-e", "a-d", "f-d", "d-e")) {
            linkIds.put(
                    name,
                    builder.addLink(
                            domains.get(name.substring(0, 1)).get(1),
                            domains.get(name.substring(2)).get(0),
                            500,
                            name.equals("c-e") ? boundaryKbps : WIDE_KBPS,
                            name.endsWith("-b") ? List.of("duct") : List.of()));
        }
        Scheduler scheduler = new Scheduler(seed, null);
        scheduler.setConditions(Conditions.FAST.withSettings(Settings.DEFAULTS.withPlans(3, 1)));
        simulation = Simulation.start(scheduler, builder.build().withPlanBudget(planEntriesPerFlow), this);
        simulation.checker().setPacketInterval(10 * MILLISECOND_NS);
    }

    @Override
    public PeerHandler<ParentMessage, ChildMessage> wrapParentHandler(
            String domainId, PeerHandler<ParentMessage, ChildMessage> handler) {
        return RewritingHandler.of(handler, this::observeCommands, this::observeReport);
    }

    private ParentMessage observeCommands(ParentMessage message) {
        for (Reserve reserve : ReserveReader.listReserves(message.getCommands())) {
            legRequestCount += reserve.getPlan() == 0 ? 1 : 0;
        }
        for (PlanCommand command : message.getCommands().getPlansList()) {
            runActionIf(command.hasActivate(), Step.ACTIVATE);
            runActionIf(!command.getGoSlots().isEmpty(), Step.GO);
            runActionIf(command.getCloses(), Step.CLOSE);
        }
        pingCount += message.getCommands().getCounterRequest().getPingsSwitches() ? 1 : 0;
        if (!dropsProbes || !message.hasCommands()) {
            return message;
        }
        Commands.Builder commands = message.getCommands().toBuilder().clearProbes();
        if (commands.hasCounterRequest()) {
            commands.getCounterRequestBuilder().clearPingsSwitches();
        }
        return message.toBuilder().setCommands(commands).build();
    }

    private ChildMessage observeReport(ChildMessage message) {
        for (PlanReport report : message.getReport().getPlansList()) {
            runActionIf(report.getState() == PlanReport.State.FAILED, Step.FAILURE_REPORT);
            runActionIf(report.hasReady(), Step.READY);
        }
        return message;
    }

    private void runActionIf(boolean isReached, Step step) {
        Runnable action = isReached ? actions.remove(step) : null;
        if (action != null) {
            action.run();
        }
    }

    /** Runs {@code action} once, {@code delayNs} after the next message of {@code step}. */
    void scheduleAction(Step step, long delayNs, Runnable action) {
        actions.put(step, () -> simulation.scheduler().schedule(delayNs, action));
    }

    FlowSpec.Builder createFlow(String sourceDomain) {
        return TestNetworks.createFlow(flows.size() + 1, FLOW_KBPS).toBuilder()
                .setSource(getEndpointId(sourceDomain, 1))
                .setDestination(getEndpointId("e", 0));
    }

    FlowSpec addFlow(FlowSpec.Builder builder) {
        FlowSpec spec = builder.build();
        flows.add(spec);
        simulation.getOperator().putFlow(spec);
        return spec;
    }

    /** Gives each source domain two flows with one path, and then one with a standby through c. Three are bidirectional. */
    void installPlannedFlows() {
        for (String source : List.of("a", "f")) {
            addFlow(createFlow(source).setSource(getEndpointId(source, 0)));
            addFlow(createFlow(source).setDestination(getEndpointId("e", 1)).setBidirectional(true));
            addFlow(createFlow(source).addDiversity(Diversity.LINK).setBidirectional(source.equals("f")));
        }
        waitUntilPlanned();
    }

    /** Waits until no plan has been added for 3 s and all entries are ready, and resets the count of leg requests. */
    void waitUntilPlanned() {
        waitUntilResolved();
        long deadlineNs = simulation.scheduler().getNowNs() + 30 * SECOND_NS;
        long planCount;
        do {
            assertThat(simulation.scheduler().getNowNs())
                    .as("the time at which the plans are still not ready")
                    .isLessThan(deadlineNs);
            planCount = getParentMetric("plans");
            simulation.scheduler().runFor(3 * SECOND_NS);
        } while (planCount != getParentMetric("plans")
                || getParentMetric("plan_entries_ready") < getParentMetric("plan_entries"));
        legRequestCount = 0;
    }

    void waitUntilResolved() {
        simulation.scheduler().runFor(SECOND_NS);
        simulation.quiescence().waitUntilResolved();
        assertThat(actions.keySet()).as("the steps that were not reached").isEmpty();
    }

    /** A name is a domain's ID for its interior link, or like "a-b" for a boundary link. */
    String getLinkId(String name) {
        return Objects.requireNonNull(linkIds.get(name));
    }

    void cutLinks(String... names) {
        for (String name : names) {
            simulation.fabric().setLinkCut(getLinkId(name), true, MILLISECOND_NS);
        }
    }

    void killLeader(String groupId) {
        simulation.cluster().getGroup(groupId).injectFault(Group.Fault.KILL, 0, false);
    }

    /** Deletes all flows, and checks that neither they nor their plans leave anything behind. */
    void deleteFlows() {
        flows.forEach(flow -> simulation.getOperator().deleteFlow(flow.getId()));
        simulation.quiescence().waitUntilEmpty();
    }

    /** Returns the number of leg requests outside any plan since {@link #waitUntilPlanned}. */
    int getLegRequestCount() {
        return legRequestCount;
    }

    /** Returns the number of pings that the parent has requested, including the dropped ones. */
    int getPingCount() {
        return pingCount;
    }

    FlowRecord getRecord(FlowSpec flow) {
        return Objects.requireNonNull(simulation.getOperator().findRecord(flow.getId()));
    }

    String findTransitDomain(FlowSpec flow) {
        return TestNetworks.getActiveWires(simulation, flow).stream()
                .map(wire -> wire.to().getDomain())
                .filter("bcd"::contains)
                .findFirst()
                .orElseThrow();
    }

    long getParentMetric(String name) {
        Map<String, Double> metrics =
                simulation.cluster().getGroup(Network.PARENT_GROUP).collectMetrics();
        return Objects.requireNonNull(metrics.get("bulkhead_" + name)).longValue();
    }
}
