package io.bulkhead.simulator;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.SetQuarantine;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.Packet;
import io.bulkhead.simulator.network.Walk;
import io.bulkhead.simulator.network.Wire;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Scheduler;
import io.bulkhead.softswitch.pipeline.Frame;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Domains of two switches, without the checker, whose time is quadratic in the number of flows. Links enter a domain at
 * its first switch and leave by its second.
 */
final class ChainFixture {
    static final long MS = 1_000_000;

    /** A second endpoint on the first switch of the first domain. */
    static final String TWIN_ENDPOINT = "twin";

    final ScriptedLiar liar = new ScriptedLiar();
    final Scheduler scheduler = new Scheduler(2, null);
    final Fabric fabric;
    final Cluster cluster;

    private final Map<String, List<Switch>> switchesByDomain = new LinkedHashMap<>();
    private final Map<String, String> linkIds = new HashMap<>();
    private final Map<String, Integer> interiorLatenciesUs;
    private final Map<String, Integer> interiorCapacitiesKbps = new HashMap<>();
    private final Map<String, List<String>> interiorSrlgs = new HashMap<>();
    private int flowCount;

    /** A chain is a latency in microseconds, an optional capacity in kbit/s and SRLG, and the domains that such links join: "200/5000/duct a b e". */
    ChainFixture(String... chains) {
        this(Conditions.FAST, chains);
    }

    ChainFixture(Conditions conditions, String... chains) {
        this(conditions, Map.of(), chains);
    }

    ChainFixture(Conditions conditions, Map<String, String> regionIds, String... chains) {
        this(conditions, regionIds, Map.of(), chains);
    }

    /** {@code extraEndpointCounts} gives domains more endpoints on their second switch, with indexes from 2. */
    ChainFixture(
            Conditions conditions,
            Map<String, String> regionIds,
            Map<String, Integer> extraEndpointCounts,
            String... chains) {
        this(conditions, regionIds, extraEndpointCounts, ParentMode.MODEL, chains);
    }

    ChainFixture(
            Conditions conditions,
            Map<String, String> regionIds,
            Map<String, Integer> extraEndpointCounts,
            ParentMode mode,
            String... chains) {
        this(conditions, regionIds, extraEndpointCounts, mode, Map.of(), chains);
    }

    /** {@code interiorLatenciesUs} replaces the 100 microseconds of some domains' interior links. */
    ChainFixture(
            Conditions conditions,
            Map<String, String> regionIds,
            Map<String, Integer> extraEndpointCounts,
            ParentMode mode,
            Map<String, Integer> interiorLatenciesUs,
            String... chains) {
        this(conditions, regionIds, extraEndpointCounts, mode, interiorLatenciesUs, unused -> {}, chains);
    }

    /** {@code beforeStart} runs before any simulated time passes. */
    ChainFixture(
            Conditions conditions,
            Map<String, String> regionIds,
            Map<String, Integer> extraEndpointCounts,
            ParentMode mode,
            Map<String, Integer> interiorLatenciesUs,
            Consumer<ChainFixture> beforeStart,
            String... chains) {
        this.interiorLatenciesUs = interiorLatenciesUs;
        scheduler.setConditions(conditions);
        NetworkBuilder builder = new NetworkBuilder();
        for (String chain : chains) {
            String[] words = chain.split(" ", -1);
            String[] numbers = (words[0] + "/1000000").split("/", -1);
            List<String> srlgs = numbers.length > 3 ? List.of(numbers[2]) : List.of();
            // A chain of one domain sets the capacity and the SRLG of its interior link, and must precede the domain's
            // other chains.
            if (words.length == 2) {
                interiorCapacitiesKbps.put(words[1], Integer.parseInt(numbers[1]));
                interiorSrlgs.put(words[1], srlgs);
            }
            for (int index = 2; index < words.length; index++) {
                Switch from = getOrAddDomain(builder, words[index - 1]).get(1);
                Switch to = getOrAddDomain(builder, words[index]).get(0);
                linkIds.put(
                        words[index - 1] + "-" + words[index],
                        builder.addLink(from, to, Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]), srlgs));
            }
        }
        builder.addEndpoint(
                TWIN_ENDPOINT, switchesByDomain.values().iterator().next().get(0));
        switchesByDomain.forEach((id, switches) -> {
            for (int index = 0; index < extraEndpointCounts.getOrDefault(id, 0); index++) {
                builder.addEndpoint(NetworkBuilder.getEndpointId(id, 2 + index), switches.get(1));
            }
        });
        fabric = new Fabric(scheduler, builder.buildWithoutHeadroom());
        cluster = new Cluster(scheduler, fabric, regionIds, liar, mode);
        beforeStart.accept(this);
        runForMs(4_000);
    }

    private List<Switch> getOrAddDomain(NetworkBuilder builder, String id) {
        return switchesByDomain.computeIfAbsent(id, unused -> {
            List<Switch> switches = builder.addDomain(id, 2);
            linkIds.put(
                    id,
                    builder.addLink(
                            switches.get(0),
                            switches.get(1),
                            interiorLatenciesUs.getOrDefault(id, 100),
                            interiorCapacitiesKbps.getOrDefault(id, 1_000_000),
                            interiorSrlgs.getOrDefault(id, List.of())));
            return switches;
        });
    }

    /** {@code name} is a domain's ID for its interior link, or like "a-b" for a boundary link. */
    Wire getWire(String name) {
        return fabric.getWires().get(2 * fabric.getNetwork().getLinkIndex(linkIds.get(name)));
    }

    void cutLink(String name) {
        fabric.setLinkCut(linkIds.get(name), true, MS);
    }

    void repairLink(String name) {
        fabric.setLinkCut(linkIds.get(name), false, MS);
    }

    FlowSpec.Builder createFlow(String sourceDomain, String destinationDomain) {
        return ContainmentFixture.createFlow(++flowCount, sourceDomain, destinationDomain).toBuilder()
                .setBandwidthKbps(100)
                .setMaxLatencyUs(50_000);
    }

    FlowSpec putFlow(FlowSpec.Builder flow, long durationMs) {
        cluster.getOperator().putFlow(flow.build());
        runForMs(durationMs);
        return flow.build();
    }

    void deleteFlow(FlowSpec flow, long durationMs) {
        cluster.getOperator().deleteFlow(flow.getId());
        runForMs(durationMs);
    }

    void quarantineDomain(String id) {
        cluster.getOperator()
                .sendRequest(
                        GatewayMessage.newBuilder()
                                .setSetQuarantine(
                                        SetQuarantine.newBuilder().setDomain(id).setQuarantined(true)),
                        reply -> {});
    }

    void repeatTask(long intervalMs, Runnable task) {
        task.run();
        scheduler.schedule(intervalMs * MS, () -> repeatTask(intervalMs, task));
    }

    void runForMs(long durationMs) {
        scheduler.runFor(durationMs * MS);
    }

    /** Returns the time until {@code condition} holds, or a minute. */
    long measureMsUntil(BooleanSupplier condition) {
        long elapsedMs = 0;
        for (; elapsedMs < 60_000 && !condition.getAsBoolean(); elapsedMs += 5) {
            runForMs(5);
        }
        return elapsedMs;
    }

    boolean isForwarding(FlowSpec flow) {
        Walk walk = fabric.walkTables(FlowKey.of(flow), false);
        return walk != null && walk.isComplete() && walk.wires().stream().allMatch(fabric::isUp);
    }

    FlowRecord getRecord(FlowSpec flow) {
        return cluster.getOperator().findRecord(flow.getId());
    }

    int getRouteLabel(FlowSpec flow) {
        return getRecord(flow).getPaths(0).getRoute().getLabel();
    }

    static boolean isProbe(Frame frame) {
        return (frame.toByteArray()[ContainmentFixture.TRAFFIC_CLASS_OFFSET] & ContainmentFixture.PROBE_BIT) != 0;
    }

    void dropPackets(boolean passesProbes, Predicate<Wire> isLossy) {
        fabric.setFrameFilter((wire, frame) -> !isLossy.test(wire) || (passesProbes && isProbe(frame)));
    }

    /** Installs a flow that sends 50 packets a second. */
    FlowSpec startFlow(String sourceDomain, String destinationDomain) {
        FlowSpec flow = putFlow(createFlow(sourceDomain, destinationDomain), 300);
        startTraffic(flow);
        return flow;
    }

    /** Sends 50 packets a second, and returns the count of those that are delivered. */
    AtomicInteger startTraffic(FlowSpec flow) {
        AtomicInteger deliveredCount = new AtomicInteger();
        repeatTask(
                20,
                () -> fabric.sendPacket(
                        FlowKey.of(flow),
                        (wires, outcome) -> deliveredCount.addAndGet(outcome.equals(Packet.DELIVERED) ? 1 : 0)));
        return deliveredCount;
    }

    boolean isRoutedThrough(FlowSpec flow, String domainId) {
        Walk walk = fabric.walkTables(FlowKey.of(flow), false);
        return walk != null
                && walk.wires().stream().anyMatch(wire -> wire.to().getDomain().equals(domainId));
    }

    TrustState getTrustState(String domainId) {
        return Objects.requireNonNull(cluster.getOperator().findOverview())
                .getDomains(List.copyOf(switchesByDomain.keySet()).indexOf(domainId))
                .getState();
    }

    long getParentMetric(String name) {
        return cluster.getGroup(Network.PARENT_GROUP).collectMetrics().get(name).longValue();
    }
}
