package io.bulkhead.simulator;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;

import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.ReplicatedParent;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.runtime.Host;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** Injects faults of a few kinds, chosen per run, so that rare combinations are not drowned by the others. */
final class RandomFaults {
    private static final long MAX_DURATION_NS = 2_500 * MILLISECOND_NS;
    private static final long MAX_LONG_DURATION_NS = 25_000 * MILLISECOND_NS;
    private static final long MAX_MESSAGE_DELAY_NS = 700 * MILLISECOND_NS;
    private static final long SILENT_DETECTION_NS = 150 * MILLISECOND_NS;

    private final Scheduler scheduler;
    private final Fabric fabric;
    private final Cluster cluster;
    private final List<Runnable> enabledFaults = new ArrayList<>();
    private long lastEndNs;

    RandomFaults(Simulation simulation, Profile profile) {
        scheduler = simulation.scheduler();
        fabric = simulation.fabric();
        cluster = simulation.cluster();
        List<Runnable> faults = List.of(
                this::failParent,
                () -> failGroup(scheduler.drawElement(cluster.getGroups())),
                () -> scheduler.drawElement(cluster.getGroups()).closeConnections(),
                this::cutLinks,
                this::rebootSwitch,
                () -> disconnectSwitch(this::drawFaultDuration));
        while (enabledFaults.isEmpty()) {
            faults.stream().filter(fault -> scheduler.drawChance(0.5)).forEach(enabledFaults::add);
        }
        fabric.setControlFrameFaultRate(scheduler.drawChance(0.5) ? 0.2 : 0);
        if (profile != Profile.BASIC) {
            enableFault(0.4, () -> scheduler.drawElement(cluster.getGroups()).slowDown(drawFaultDuration()));
            enableFault(0.2, () -> loseDisks(drawDomain()));
            List<Group> regions = cluster.getGroups().stream()
                    .filter(group -> !group.getId().equals(Network.PARENT_GROUP)
                            && !cluster.listDomainIds(group.getId()).contains(group.getId()))
                    .toList();
            if (!regions.isEmpty()) {
                enableFault(0.15, () -> loseDisks(scheduler.drawElement(regions)));
            }
            enableFault(0.06, this::startLongOutage);
            enableFault(
                    0.25,
                    () -> scheduler
                            .drawElement(cluster.getGroups())
                            .isolateLeaderFrom(
                                    scheduler.drawElement(List.of(Group.Peers.values())),
                                    drawFaultDuration(MAX_DURATION_NS / 10, 2 * MAX_DURATION_NS)));
        }
        if (profile == Profile.MAINTENANCE) {
            enableFault(0.3, () -> drawChild().restoreBackup(drawFaultDuration()));
            enableFault(
                    0.7,
                    () -> drawChild()
                            .delayMessages(
                                    scheduler.drawDuration(50 * MILLISECOND_NS, MAX_MESSAGE_DELAY_NS),
                                    drawFaultDuration(MAX_DURATION_NS / 2, 4 * MAX_DURATION_NS)));
        }
    }

    private void enableFault(double probability, Runnable fault) {
        if (scheduler.drawChance(probability)) {
            enabledFaults.add(fault);
        }
    }

    private Group drawChild() {
        return scheduler.drawElement(cluster.getGroups().stream()
                .filter(group -> !group.getId().equals(Network.PARENT_GROUP))
                .toList());
    }

    private Group drawDomain() {
        return cluster.getGroup(
                scheduler.drawElement(fabric.getNetwork().domains()).id());
    }

    /** The old disks are from the first quiescence, or from any instant of a later update or fault. */
    private void loseDisks(Group group) {
        if (scheduler.drawChance(0.25)) {
            cluster.getGroups().forEach(Group::saveBackup);
        } else {
            group.loseDisks(scheduler.drawChance(0.67), drawFaultDuration());
        }
    }

    /** Outlasts every timeout of the controllers. */
    private void startLongOutage() {
        long durationNs = drawFaultDuration(MAX_DURATION_NS, MAX_LONG_DURATION_NS);
        if (scheduler.drawChance(0.5)) {
            drawDomain().injectFault(scheduler.drawElement(List.of(Group.Fault.values())), durationNs, true);
        } else {
            disconnectSwitch(() -> durationNs);
        }
    }

    void injectFault() {
        scheduler.drawElement(enabledFaults).run();
    }

    /** Returns when the last fault ends, apart from the cuts that stay. */
    long getLastEndNs() {
        return lastEndNs;
    }

    private long drawFaultDuration() {
        return drawFaultDuration(10 * MILLISECOND_NS, MAX_DURATION_NS);
    }

    private long drawFaultDuration(long minNs, long maxNs) {
        long durationNs = scheduler.drawDuration(minNs, maxNs);
        lastEndNs = Math.max(lastEndNs, scheduler.getNowNs() + durationNs + SILENT_DETECTION_NS);
        return durationNs;
    }

    private long drawDetectionTime() {
        return scheduler.drawChance(0.3) ? SILENT_DETECTION_NS : MILLISECOND_NS;
    }

    private void failParent() {
        ReplicatedParent replicas = cluster.findReplicatedParent();
        if (replicas != null) {
            replicas.injectFault(drawFaultDuration());
        } else {
            failGroup(cluster.getGroup(Network.PARENT_GROUP));
        }
    }

    private void failGroup(Group group) {
        group.injectFault(
                scheduler.drawElement(List.of(Group.Fault.values())), drawFaultDuration(), scheduler.drawChance(0.25));
    }

    private void cutLinks() {
        Link link = scheduler.drawElement(fabric.getNetwork().links());
        List<Link> links = link.srlgs().isEmpty()
                ? List.of(link)
                : fabric.getNetwork().getSrlgLinks(link.srlgs().get(0));
        long detectionNs = drawDetectionTime();
        long durationNs = drawFaultDuration();
        links.forEach(member -> fabric.setLinkCut(member.id(), true, detectionNs));
        if (scheduler.drawChance(0.6)) {
            scheduler.schedule(
                    durationNs, () -> links.forEach(member -> fabric.setLinkCut(member.id(), false, detectionNs)));
        }
    }

    private void rebootSwitch() {
        SwitchNode node = scheduler.drawElement(fabric.getSwitches());
        long detectionNs = drawDetectionTime();
        fabric.setSwitchDown(node, true, detectionNs);
        scheduler.schedule(drawFaultDuration(), () -> fabric.setSwitchDown(node, false, detectionNs));
    }

    /** The switch goes on forwarding. */
    private void disconnectSwitch(LongSupplier durationNs) {
        Host host = scheduler.drawElement(fabric.getSwitches()).getHost();
        boolean isReset = scheduler.drawChance(0.5);
        scheduler.trace(() -> "isolate " + host + (isReset ? " and reset its connections" : ""));
        if (isReset) {
            host.closeConnections();
        }
        // The delay lets the reset reach the controllers first.
        long startNs = isReset ? scheduler.drawDuration(MILLISECOND_NS / 10, 5 * MILLISECOND_NS) : 0;
        scheduler.schedule(startNs, () -> host.setIsolated(true));
        scheduler.schedule(durationNs.getAsLong(), () -> {
            scheduler.trace(() -> "reconnect " + host);
            host.setIsolated(false);
        });
    }
}
