package io.bulkhead.simulator.check;

import static io.bulkhead.simulator.check.Violation.Invariant.ABSTRACTION;
import static io.bulkhead.simulator.check.Violation.Invariant.CONTAINMENT;
import static io.bulkhead.simulator.check.Violation.Invariant.NO_OVERLOAD;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Lists;
import com.google.protobuf.Message;
import io.bulkhead.controller.parent.state.FlowRecords;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.cluster.Operator;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.network.Walk;
import io.bulkhead.simulator.network.Wire;
import io.bulkhead.simulator.runtime.Host;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the safety invariants as a run proceeds, from the switches' tables, real packets and the operator's view. It
 * throws a {@link Violation} from the event that breaks one.
 */
public final class Checker implements Fabric.Listener, Operator.Listener {
    /** Every switch ID and interior link ID contains this, so that one search finds any of them in a message. */
    public static final String INTERIOR_MARKER = "interior-";

    private static final long STATUS_INTERVAL_NS = 250 * MILLISECOND_NS;

    private final Scheduler scheduler;
    private final Fabric fabric;
    private final Cluster cluster;
    private final Map<String, RequestHistory> histories = new LinkedHashMap<>();
    private final Map<FlowKey, FlowMonitor> monitors = new LinkedHashMap<>();
    private final DecisionClocks clocks;
    private final StatusChecker statuses;

    private long packetIntervalNs = 100 * MILLISECOND_NS;
    private long lastTableChangeNs;
    private long tableChangeCount;
    private boolean hasPreemptibleFlows;

    public Checker(Scheduler scheduler, Fabric fabric, Cluster cluster) {
        this.scheduler = scheduler;
        this.fabric = fabric;
        this.cluster = cluster;
        Network network = fabric.getNetwork();
        Stream.concat(
                        network.switches().stream().map(Switch::id),
                        network.links().stream()
                                .filter(link -> !network.isBoundary(link))
                                .map(Link::id))
                .filter(id -> !id.contains(INTERIOR_MARKER))
                .findFirst()
                .ifPresent(id -> {
                    throw new IllegalArgumentException("id " + id + " does not contain " + INTERIOR_MARKER);
                });
        clocks = new DecisionClocks(fabric, cluster);
        statuses = new StatusChecker(
                fabric, cluster, this, scheduler.getConditions().settings());
        Host host = new Host(scheduler, "checker");
        host.repeat(DecisionClocks.TICK_NS, () -> {
            clocks.advanceClocks(scheduler.getNowNs());
            monitors.values().forEach(FlowMonitor::recordOutages);
            recordDisconnectedFlows();
        });
        host.repeat(STATUS_INTERVAL_NS, () -> statuses.checkDelays(STATUS_INTERVAL_NS));
        fabric.addListener(this);
        cluster.getOperator().addListener(this);
        cluster.setParentInputListener(Checker::checkAbstraction);
        scheduler.schedule(0, this::sendPackets);
    }

    /** Sets how often each flow sends a packet, apart from those sent just before its ingress switch changes. */
    public void setPacketInterval(long intervalNs) {
        packetIntervalNs = intervalNs;
    }

    private static void checkAbstraction(Message message) {
        if (new String(message.toByteArray(), ISO_8859_1).contains(INTERIOR_MARKER)) {
            throw new Violation(ABSTRACTION, "the parent received an interior ID in " + message);
        }
    }

    private void recordDisconnectedFlows() {
        if (hasPreemptibleFlows) {
            int priority = monitors.values().stream()
                    .mapToInt(FlowMonitor::findDisconnectedPriority)
                    .max()
                    .orElse(-1);
            monitors.values()
                    .forEach(monitor ->
                            monitor.maxDisconnectedPriority = Math.max(monitor.maxDisconnectedPriority, priority));
        }
    }

    private void sendPackets() {
        monitors.values().forEach(FlowMonitor::sendPacket);
        scheduler.schedule(packetIntervalNs, this::sendPackets);
    }

    /** The last packet on an old path is the one that a short drain time would lose. */
    @Override
    public void beforeTableChanges(SwitchNode node) {
        for (FlowMonitor monitor : monitors.values()) {
            if (monitor.ingress.equals(node)) {
                monitor.sendPacket();
            }
        }
    }

    @Override
    public void onTableChange(SwitchNode node) {
        lastTableChangeNs = scheduler.getNowNs();
        tableChangeCount++;
        boolean isPathChanged = false;
        for (FlowMonitor monitor : monitors.values()) {
            isPathChanged |= monitor.dependsOn(node) && monitor.checkTables(node);
        }
        if (isPathChanged) {
            checkActiveLoad();
            FlowRuleChecks.checkGroups(monitors.values(), this::isOfferedAsRegular);
        }
    }

    /** A commit is logged before any switch has it, and its path may end before a record shows it. */
    private boolean isOfferedAsRegular(long version) {
        return cluster.findReplicatedParent() == null
                && FlowRecords.readRecords(
                                cluster.getGroup(Network.PARENT_GROUP).copyStore())
                        .stream()
                        .filter(record -> !record.getProvisionalVersionsList().contains(version))
                        .flatMap(record -> record.getOfferedPathsList().stream())
                        .anyMatch(path -> path.getVersion() == version);
    }

    private void checkActiveLoad() {
        long[] loadsKbps = new long[fabric.getWires().size()];
        for (FlowMonitor monitor : monitors.values()) {
            Walk active = monitor.active;
            if (active == null) {
                continue;
            }
            for (Wire wire : active.wires().subList(0, active.loadedWireCount())) {
                // What a liar sends is bounded by the next domain's meter, not by any table.
                if (!fabric.isUp(wire) || wire.from().wasCompromised()) {
                    break;
                }
                loadsKbps[wire.index()] += monitor.getBandwidthKbps(active);
                if (loadsKbps[wire.index()] > wire.link().reservableKbps()) {
                    throw new Violation(
                            NO_OVERLOAD,
                            "active paths put %d kbps on link %s from %s, whose capacity is %d kbps"
                                    .formatted(
                                            loadsKbps[wire.index()],
                                            wire,
                                            wire.from(),
                                            wire.link().reservableKbps()));
                }
            }
        }
    }

    @Override
    public void onRequest(String flowId, @Nullable FlowSpec spec) {
        RequestHistory history = histories.computeIfAbsent(flowId, RequestHistory::new);
        history.addRequest(spec);
        for (FlowMonitor monitor : monitors.values()) {
            monitor.isBystander &= !monitor.history.equals(history);
        }
        if (spec != null) {
            for (FlowKey key : FlowKey.listKeys(spec)) {
                FlowMonitor monitor = monitors.computeIfAbsent(
                        key, absent -> new FlowMonitor(scheduler, fabric, clocks, key, history));
                monitor.isRetired = false;
            }
            hasPreemptibleFlows |= spec.getPreemptible();
            recordDisconnectedFlows();
        }
    }

    @Override
    public void onAcknowledged(String flowId, Outcome outcome) {
        Objects.requireNonNull(histories.get(flowId)).addAcknowledgement(outcome);
    }

    @Override
    public void onRecord(FlowRecord record) {
        scheduler.trace(() -> "record of %s: key %d, %s %s at revision %d, versions %s, health %s"
                .formatted(
                        record.getSpec().getId(),
                        record.getKey(),
                        record.getState(),
                        record.hasRefusal() ? record.getRefusal().getReason() : "",
                        record.getRevision(),
                        Lists.transform(record.getPathsList(), path -> Long.toHexString(path.getVersion())),
                        record.getHealth().getCause()));
        RequestHistory history =
                Objects.requireNonNull(histories.get(record.getSpec().getId()));
        history.addRecord(record);
        statuses.checkRecord(history, record);
        if (record.getRefusal().getReason() == RefusalReason.PREEMPTED
                && !record.getSpec().getPreemptible()) {
            throw new Violation(CONTAINMENT, "flow " + history.flowId + " is preempted, but not preemptible");
        }
        boolean isOrphan = record.getRefusal().getReason() == RefusalReason.ORPHAN;
        if (isOrphan || record.getState() == FlowState.INSTALLED) {
            monitors.values().stream()
                    .filter(monitor -> monitor.history.equals(history))
                    .forEach(monitor -> monitor.setOrphan(isOrphan));
        }
        if (!record.getSpec().getDiversityGroup().isEmpty()) {
            FlowRuleChecks.checkGroups(monitors.values(), this::isOfferedAsRegular);
        }
    }

    boolean hasPreemptibleFlows() {
        return hasPreemptibleFlows;
    }

    void checkSettledRecords(boolean allowsEndedLoss) {
        statuses.checkSettledRecords(allowsEndedLoss);
    }

    void checkLatencies() {
        statuses.checkLatencies();
    }

    boolean hasEndpointInLiar(RequestHistory history) {
        return history.hasSpec(
                spec -> fabric.getEndpointSwitch(spec.getSource()).wasCompromised()
                        || fabric.getEndpointSwitch(spec.getDestination()).wasCompromised());
    }

    void markQuiescent(Operator operator) {
        for (FlowMonitor monitor : monitors.values()) {
            monitor.markQuiescent(operator.findState(monitor.history.flowId) == FlowState.INSTALLED);
        }
    }

    /** An operator has asked for flows to move. Until the next quiescence they may, but must still lose no packet. */
    public void permitMoves() {
        monitors.values().forEach(monitor -> monitor.isBystander = false);
    }

    /** As {@link #permitMoves()}, but only for the flows whose source is in one of {@code sourceDomainIds}. */
    public void permitMoves(List<String> sourceDomainIds) {
        for (FlowMonitor monitor : monitors.values()) {
            monitor.isBystander &= !monitor.history.hasSpec(spec -> sourceDomainIds.contains(
                    fabric.getEndpointSwitch(spec.getSource()).getDomain()));
        }
    }

    /** Lets one flow show {@code revision} again, which a backup of the top group has. */
    public void permitRollback(String flowId, long revision) {
        Objects.requireNonNull(histories.get(flowId)).permitRollback(revision);
    }

    /** Returns the active path that the tables give a match that was requested. */
    public @Nullable Walk findActivePath(FlowSpec spec) {
        return getMonitor(spec).active;
    }

    public long countDeliveredPackets() {
        return monitors.values().stream()
                .mapToLong(monitor -> monitor.deliveredCount)
                .sum();
    }

    public long getTableChangeCount() {
        return tableChangeCount;
    }

    /** Returns the monitor of each direction, the forward one first. */
    List<FlowMonitor> listMonitors(FlowSpec spec) {
        return FlowKey.listKeys(spec).stream()
                .map(key -> Objects.requireNonNull(monitors.get(key)))
                .toList();
    }

    FlowMonitor getMonitor(FlowSpec spec) {
        return Objects.requireNonNull(monitors.get(FlowKey.of(spec)));
    }

    Collection<FlowMonitor> getMonitors() {
        return monitors.values();
    }

    Collection<RequestHistory> getHistories() {
        return histories.values();
    }

    long getLastTableChangeNs() {
        return lastTableChangeNs;
    }
}
